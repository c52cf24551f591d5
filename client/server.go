package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
)

// A server is one try at getting an answer from one URL.
type server struct {
	*Client
	ctx  context.Context
	url  string
	over <-chan struct{} // closed when the answer is no longer wanted

	heard func(bytes int) // is told as a body comes; may be nil
	also  string          // the header Halden-Also, unless it is empty
	waits bool            // it sends the header Halden-Wait
	early *earlyRequest   // may have been made for this try already; or nil

	enclosed map[string][]byte    // by their paths, bodies that came along with another, and are as unchecked
	bridged  [2]cosign.Checkpoint // a log, and one that this try has proved to extend it
}

// addServer keeps a URL's user and password apart from the rest, which is in logs, errors and entries.
func (c *Client) addServer(base string) error {
	u, err := url.Parse(base)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("server %q must be a URL such as http://host:port", base[strings.LastIndex(base, "@")+1:])
	}
	login := u.User
	if u.User = nil; login != nil {
		base = u.String()
	}
	base = strings.TrimSuffix(base, "/")
	c.servers, c.logins[base] = append(c.servers, base), cmp.Or(c.logins[base], login)
	return nil
}

// withoutRedirects keeps a server from sending the client to URLs of its choice. The
// client follows only those that [archiveIn] allows.
func withoutRedirects(c http.Client) *http.Client {
	c.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &c
}

var defaultHTTP = &http.Client{Transport: NewTransport()}

// NewTransport returns a transport like the one that a client uses if [Config.HTTP] is nil.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: 30 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 128, // or most of the requests that run together would each take a new connection
		TLSHandshakeTimeout: patience, IdleConnTimeout: 90 * time.Second, ForceAttemptHTTP2: true,
		// To give a request up closes no connection of HTTP/2. Only pings show that one is dead.
		HTTP2: &http.HTTP2Config{SendPingTimeout: patience / 2, PingTimeout: patience / 2},
	}
}

var (
	errNotYet  = errors.New("nothing new has been published there")
	errLate    = errors.New("another server answered first")
	errArchive = errors.New("its archive")
)

// open returns a body that fails after limit bytes.
func (s server) open(path string, limit int) (io.ReadCloser, error) {
	if body := s.early.take(s, path, limit); body != nil {
		return body, nil
	}
	return s.openAt(s.url, path, limit, maxRedirects)
}

// A server that has pruned a part of the log names an archive, which may do the same.
const maxRedirects = 3

// archiveIn returns the base URL of the server to which a response sends the reader. It
// is empty unless path is history, and is to be asked for there just as it was here.
func archiveIn(response *http.Response, path string) string {
	kind, _, _ := strings.Cut(path[1:], "/")
	to, err := response.Location()
	if err != nil || response.StatusCode != http.StatusTemporaryRedirect || !slices.Contains(history, kind) {
		return ""
	}
	base, same := strings.CutSuffix(to.String(), path)
	if !same || strings.ContainsAny(base, "?#@") {
		return ""
	}
	return base
}

var history = []string{"entry", "entries", "payload", "certificate", "statement", "consistency", "handover"}

func (s server) openAt(base, path string, limit, redirects int) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, base+path, nil)
	if err != nil {
		return nil, err
	}
	request.URL.User = s.logins[base]
	// Whatever a server makes the client hold, it must have sent. Gzip would give it a thousand for one.
	request.Header.Set("Accept-Encoding", "identity")
	if s.also != "" {
		request.Header.Set("Halden-Also", s.also)
	}
	if s.waits {
		request.Header.Set(waitHeader, "1")
	}
	response, err := s.config.HTTP.Do(request)
	if u, ok := errors.AsType[*url.Error](err); ok {
		err = u.Err // the caller names the server
	}
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	if response.StatusCode == http.StatusOK {
		return http.MaxBytesReader(nil, watchedBody{response.Body, s.heard}, int64(limit)), nil
	}
	defer response.Body.Close()
	if archive := archiveIn(response, path); archive != "" && redirects > 0 {
		body, err := s.openAt(archive, path, limit, redirects-1)
		if err != nil {
			return nil, fmt.Errorf("%w %s: %w", errArchive, archive, err)
		}
		return body, nil
	}
	if response.StatusCode == http.StatusNoContent {
		return nil, errNotYet
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	return nil, &statusError{path, response.StatusCode, reason}
}

// A statusError is a server's refusal.
type statusError struct {
	path   string
	code   int
	reason []byte
}

func (e *statusError) Error() string {
	return fmt.Sprintf("GET %s: status %d: %q", e.path, e.code, e.reason)
}

// isRefusal reports whether a server has answered, but not with what was asked for.
func isRefusal(err error) bool {
	_, refused := errors.AsType[*statusError](err)
	return refused || errors.Is(err, errArchive) || errors.Is(err, errNotYet)
}

func hasStatus(err error, code int) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.code == code
}

func (s server) get(path string, limit int) ([]byte, error) {
	if data, ok := s.enclosed[path]; ok {
		return data, nil
	}
	body, err := s.open(path, limit)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := readAll(body, limit)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	select {
	case <-s.over:
		return nil, errLate // which saves verifying it
	default:
		return data, nil
	}
}

// readAll reads a body of up to limit bytes. Once a sixteenth of a large limit has come, or 16 MiB, it
// takes the memory for all. To grow by steps would take twice that, and a payload can be gigabytes.
func readAll(body io.Reader, limit int) ([]byte, error) {
	if limit < bulk.Large {
		return io.ReadAll(body)
	}
	earnest := min(limit/16, 16<<20)
	start, err := io.ReadAll(io.LimitReader(body, int64(earnest)))
	if err != nil || len(start) < earnest {
		return start, err
	}
	whole := bulk.Make(limit + 1) // so that the body must show its end, or its excess
	n, err := bulk.Fill(whole[bulk.Copy(whole, start):], body)
	if err == io.EOF {
		err = nil
	}
	return whole[:len(start)+n], err
}

// maxSingle bounds the excerpt of one statement, with its certificate and a small payload or a proof.
const maxSingle = 512 << 10

// excerpt fetches a statement, and has open check its certificate. It does not
// hold it against the mark. Its payload is its attachment, unchecked.
func (s server) excerpt(path string, open func([]byte) (*cosign.Certificate, error)) ([]*Entry, error) {
	data, err := s.get(path, maxSingle)
	if err != nil {
		return nil, err
	}
	return openExcerpt(data, s.url, open)
}

func openExcerpt(data []byte, server string, open func([]byte) (*cosign.Certificate, error)) ([]*Entry, error) {
	x, err := cosign.ParseExcerpt(data)
	if err != nil {
		return nil, err
	}
	certificate, err := open(x.Certificate)
	if err != nil {
		return nil, err
	}
	leaves, err := x.Leaves(certificate)
	if err != nil {
		return nil, err
	}
	return entriesOf(x, leaves, certificate, server), nil
}

func entriesOf(x *cosign.Excerpt, leaves []cosign.Leaf, certificate *cosign.Certificate, server string) []*Entry {
	entries, log := make([]*Entry, len(leaves)), x.Before
	for i, e := range x.Entries {
		entries[i] = &Entry{Leaf: leaves[i], Bytes: e.Statement, Certificate: certificate, Payload: e.Attachment, Server: server, before: log}
		log = log.Append(cosign.LeafHash(e.Statement))
	}
	return entries
}

// head fetches a certified statement, and returns its attachment apart.
func (s server) head(path string) (head *Entry, attachment []byte, err error) {
	data, err := s.get(path, maxSingle)
	if err != nil {
		return nil, nil, err
	}
	return s.openHead(data)
}

func (s server) openHead(data []byte) (head *Entry, attachment []byte, err error) {
	entries, err := openExcerpt(data, s.url, s.openCertificate)
	if err != nil {
		return nil, nil, err
	}
	head = entries[len(entries)-1]
	attachment, head.Payload = head.Payload, nil
	return head, attachment, nil
}
