package writeapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

const (
	// A replica that takes this much longer than probes have lately taken may be paused or
	// cut off, so the next is asked as well. Every request is idempotent, so that is safe.
	hedgeAfter = 150 * time.Millisecond
	// lately spans two statements. To hedge each change while all are slow would double the load just
	// when the authority is weakest. It is also how long one replica gets to answer a question about a queued change.
	lately = 2 * time.Second
	// hedgePerByte allows for copying a large request to the other replicas.
	hedgePerByte = 4 * time.Microsecond

	attemptLimit = 5 * time.Second
	retryPause   = 100 * time.Millisecond
	maxAnswer    = 32 << 20
)

// A Client talks to whichever replica answers. Its methods keep trying until
// they succeed, get a [*Refusal], or their context ends. It is safe for
// concurrent use.
type Client struct {
	Servers []string // the replicas' URLs
	Token   string
	HTTP    *http.Client // nil means [http.DefaultClient]
	// Force exempts its changes from the gate's policy, so that a large removal or a broken signature that is meant can be
	// published; there is no figure for that. It is off because the same would let a truncated zone through. Set it for
	// one change, once you have read why that was refused. See journal/a-gate-in-front-of-the-log.md.
	Force bool
	// OpenSerial leaves the serial to the authority, which advances it, or refuses a change that no DNS server would fetch.
	OpenSerial bool
	// Waiting, if not nil, is told each time that the authority asks the client to wait.
	Waiting func(*Busy)
	// Queued, if not nil, is told each time that a change is said to be queued, and not yet published.
	Queued func(key string)
	// PlainHTTP lets the token go unencrypted to another host.
	//
	// That saves setting up TLS. It is off because whoever reads the token can change the zone. Set it only on a network
	// that is private or encrypted by other means. The gain was not measured, and there is no journal entry.
	PlainHTTP bool

	favourite atomic.Int32 // the server that answered last
	down      sync.Map     // by server, the last [dialFailure]
	lanes     sync.Map     // by server, its *lane
	slowest   peak         // of the times that a replica took to answer a probe: see probe.go
	clocks    clocks
}

// A peak is the longest of some durations, until a later one finds it older than [lately].
type peak struct {
	mu      sync.Mutex
	longest time.Duration
	at      time.Time
}

func (p *peak) note(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d >= p.longest || time.Since(p.at) > lately {
		p.longest, p.at = max(d, 0), time.Now()
	}
}

func (p *peak) get() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.at) > lately+p.longest { // and none has come since, though another as slow would have
		return 0
	}
	return p.longest
}

// A dialFailure is the answer to all requests for that server during the next retryPause.
// A busy client has a thousand that would each dial again.
type dialFailure struct {
	err error
	at  time.Time
}

// Busy is the answer of an authority that has more changes than it can soon publish.
type Busy struct {
	Reason string
	Wait   time.Duration // before the client asks again
}

func (b *Busy) Error() string { return b.Reason }

// busy reads a 429. It adds up to half to the wait, so that not all come back at once.
func busy(response *http.Response, reason string) *Busy {
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	wait := time.Duration(min(max(seconds, 1), 60)) * time.Second
	return &Busy{reason, wait + rand.N(wait/2)}
}

// Submit makes edits as one change, and leaves the serial to them unless c.OpenSerial is set.
// Without an error that is published, and with a [*Refusal] it
// never will be. After any other error it is not known. One call makes its change only once,
// however long it lasts, and so do calls with the same key within 600 statements.
func (c *Client) Submit(ctx context.Context, key string, edits []snapshot.Edit) (Receipt, error) {
	for _, e := range edits {
		if err := e.Check(); err != nil {
			return Receipt{}, &Refusal{http.StatusBadRequest, err.Error()}
		}
	}
	req := request{method: "POST", path: "/changes", key: key, body: snapshot.AppendEdits(nil, edits), copies: new(copies)}
	query := url.Values{}
	if c.Force {
		query.Set("force", "1")
	}
	if !c.OpenSerial && !slices.ContainsFunc(edits, isAdvance) {
		query.Set("serial", "keep")
	}
	if len(req.body) > 0 && len(req.body) <= maxBundled {
		req.item = &item{Key: key, Binary: req.body, Force: c.Force, Serial: query.Get("serial")}
	}
	if len(query) > 0 {
		req.path += "?" + query.Encode()
	}
	for {
		var receipt Receipt
		err := c.call(ctx, req, &receipt)
		queued, isQueued := errors.AsType[*queuedError](err)
		if !isQueued {
			return confirmed(receipt, err)
		}
		if c.Queued != nil {
			c.Queued(key)
		}
		req.mayBeTaken = true
		number, err := c.wait(ctx, key, queued.sum, req.copies)
		if _, refused := errors.AsType[*Refusal](err); refused {
			continue // it was dropped with its leader, or its token is no longer taken
		}
		if err != nil {
			return Receipt{}, err
		}
		return c.finalReceipt(ctx, req, edits, number), nil
	}
}

// confirmed lets no answer to a change pass for a yes but a receipt with a number.
func confirmed(receipt Receipt, err error) (Receipt, error) {
	if err == nil && receipt.Number == 0 {
		return Receipt{}, errors.New("the answer to the change is not a Halden replica's: it names no statement")
	}
	return receipt, err
}

// finalReceipt returns that of a change whose number a question has found. Only a repeat is told which removals found nothing.
func (c *Client) finalReceipt(ctx context.Context, req request, edits []snapshot.Edit, number uint64) Receipt {
	receipt := Receipt{Key: req.key, Number: number, Warning: zone.ExpiryWarning(expiryOf(edits), time.Now())}
	if !mayMiss(req.key, edits) {
		return receipt
	}
	for ; ; time.Sleep(retryPause) {
		var final Receipt
		err := c.call(ctx, req, &final)
		if _, behind := errors.AsType[*queuedError](err); behind {
			continue
		}
		if err == nil && final.Number != 0 {
			return final
		}
		receipt.warn(cannotTell)
		return receipt
	}
}

// Wait returns the number of the statement that publishes a change with that key, whichever it is.
func (c *Client) Wait(ctx context.Context, key string) (uint64, error) {
	return c.wait(ctx, key, "", new(copies))
}

func (c *Client) wait(ctx context.Context, key, sum string, sent *copies) (uint64, error) {
	// Dots are escaped too, or the keys "." and ".." would be cleaned out of the path.
	path := "/changes/" + strings.ReplaceAll(url.PathEscape(key), ".", "%2E") + "?wait=1&sum=" + url.QueryEscape(sum)
	req := request{method: "GET", path: path, patience: lately, item: &item{Key: key, Ask: true, Sum: sum}}
	for {
		var receipt Receipt
		asked := time.Now()
		err := c.call(ctx, req, &receipt)
		if err != nil || receipt.Number != 0 {
			return receipt.Number, err
		}
		sent.unpublishedAt(asked)
	}
}

// Read returns a small answer from the read API, unverified.
func (c *Client) Read(ctx context.Context, path string) ([]byte, error) {
	return c.race(ctx, request{method: "GET", path: path})
}

// Payload returns that of a statement, unverified.
func (c *Client) Payload(ctx context.Context, number uint64) ([]byte, error) {
	return c.race(ctx, request{method: "GET", path: fmt.Sprint("/payload/", number), longest: math.MaxInt32, patience: lately})
}

type request struct {
	method, path, key string
	body              []byte
	patience          time.Duration // how much longer than usual the answer may take
	longest           int64         // of its answer, if that is not [maxAnswer]
	mayBeTaken        bool          // an earlier copy may have been
	copies            *copies       // nil unless it is a change
	item              *item         // the same request as a line of a bundle, or nil if it must go alone
}

// call decodes the first good answer into result, unless that is nil.
func (c *Client) call(ctx context.Context, req request, result any) error {
	body, err := c.race(ctx, req)
	if err != nil || result == nil {
		return err
	}
	if err := json.Unmarshal(body, result); err != nil {
		return fmt.Errorf("the answer to %s is not a Halden replica's: %w", req.path, err)
	}
	return nil
}

// race asks one more server whenever the others fail or keep it waiting.
//
// The gate's refusals are the same at every replica. But each has a main token of its own and its own view of the
// others, and a server may be no replica at all. Such a refusal is the answer only if no other copy may have been taken.
func (c *Client) race(ctx context.Context, req request) ([]byte, error) {
	n := len(c.Servers)
	if n == 0 {
		return nil, errors.New("no replica to ask: give the URL of at least one")
	}
	if err := c.CheckServers(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		server int
		body   []byte
		err    error
	}
	answers, copying := make(chan answer), time.Duration(len(req.body))*hedgePerByte
	var open atomic.Int32 // copies that are under way, or that may have been taken; negative once there may be no more
	var awaited unanswered
	persist := func(server int) {
		for {
			began := time.Now()
			if open.Add(1) < 0 {
				return
			}
			if req.key != "" {
				awaited.Store(server, began)
			}
			body, err := c.attempt(ctx, c.Servers[server], req, awaited.since())
			if _, refused := errors.AsType[*Refusal](err); !refused || req.isLocal(err) {
				awaited.Delete(server)
			}
			if didNothing(err) {
				open.Add(-1)
			}
			select {
			case answers <- answer{server, body, err}:
				if req.isLocal(err) {
					return
				}
				if busy, ok := errors.AsType[*Busy](err); ok {
					time.Sleep(busy.Wait)
				} else {
					time.Sleep(retryPause)
				}
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				return
			}
		}
	}

	first, asked, turnedAway := int(c.favourite.Load()), 0, 0
	var awaits watch // of the server that was asked last, while only its silence would have the next one asked
	defer awaits.end()
	next := time.NewTimer(0)
	defer next.Stop()
	failure := errors.New("the answer had not come")
	for {
		select {
		case <-ctx.Done():
			if req.method != "GET" && req.key == "" { // with a key, the caller knows better what to say
				failure = fmt.Errorf("%w; the request may take effect all the same", failure)
			}
			return nil, fmt.Errorf("%w: %w", ctx.Err(), failure)
		case <-next.C:
			if asked == n {
				continue
			}
			if awaits.prober != nil {
				// One probe may have to end before the next can vouch for the change.
				left := awaits.trustLeft() + 2*c.slowest.get() + copying
				if left > 0 {
					next.Reset(left)
					continue
				}
			}
			server := (first + asked) % n
			asked++
			awaits.end()
			go persist(server)
			if req.key != "" && copying < hedgeAfter && c.lane(c.Servers[server]).prober.silent.Load() {
				next.Reset(0)
				continue
			}
			if req.key != "" && asked < n {
				awaits.begin(c, c.Servers[server])
			}
			next.Reset(c.slowest.get() + hedgeAfter + copying + req.patience)
		case a := <-answers:
			if req.isLocal(a.err) && req.method != "GET" && (req.mayBeTaken || !open.CompareAndSwap(0, math.MinInt32)) {
				if turnedAway++; turnedAway == n {
					return nil, fmt.Errorf("an earlier copy of the request may take effect, but now: %v", a.err)
				}
				failure = errors.New(a.err.Error()) // and no longer a refusal
				awaits.end()
				next.Reset(0)
				continue
			}
			if endsRace(a.err) {
				c.favourite.Store(int32(a.server))
				c.lane(c.Servers[a.server]).prober.silent.Store(false)
				return a.body, a.err
			}
			if ctx.Err() == nil {
				failure = a.err
			}
			if busy, ok := errors.AsType[*Busy](a.err); !ok {
				awaits.end()
				next.Reset(0)
			} else if next.Stop(); c.Waiting != nil { // the other replicas would say the same
				c.Waiting(busy)
			}
		}
	}
}

// endsRace reports whether no other server need be asked after an attempt that ended so.
func endsRace(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	_, queued := errors.AsType[*queuedError](err)
	return err == nil || refused || queued || err == ErrNotSafe
}

// isLocal reports whether err is a refusal that another server might not give. Only those of
// a change bind every copy: an order is refused by how things stand when it comes.
func (req request) isLocal(err error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return refused && (req.key == "" || !slices.Contains([]int{http.StatusConflict, http.StatusPreconditionFailed, http.StatusUnprocessableEntity}, r.Status))
}

// didNothing reports whether an attempt that ended so is sure to have had no effect.
func didNothing(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	_, busy := errors.AsType[*Busy](err)
	op, _ := errors.AsType[*net.OpError](err)
	return refused || busy || op != nil && op.Op == "dial"
}

// limitOfAttempt is how long a server gets to answer a request with a body of that size.
func limitOfAttempt(size int) time.Duration {
	limit := attemptLimit + 10*time.Duration(size)*hedgePerByte
	if isLarge(int64(size)) {
		limit += queuedWait
	}
	return limit
}

func (c *Client) attempt(ctx context.Context, server string, req request, sent time.Time) (_ []byte, err error) {
	if last, ok := c.down.Load(server); ok && time.Since(last.(dialFailure).at) < retryPause {
		return nil, last.(dialFailure).err
	}
	limit := limitOfAttempt(len(req.body))
	if req.method != "GET" && req.key == "" {
		limit += authority.EscrowTimeout // it is an order
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, req.method, strings.TrimSuffix(server, "/")+req.path, bytes.NewReader(req.body))
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, err.Error()}
	}
	if c.Token != "" {
		r.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if req.key != "" {
		if err := checkKey(req.key); err != nil {
			return nil, err
		}
		r.Header.Set(keyHeader, req.key)
		r.GetBody = nil // or net/http would repeat it, and a failure to dial for that copy would pass for the first one's
		r.Header.Set("Content-Type", binaryType)
	}
	if req.method != "GET" {
		if err := c.readClock(ctx, server); err != nil {
			return nil, err
		}
		if req.key == "" {
			sent = time.Now() // or it might seem older than the order before it
		}
		c.clocks.stamp(r, sentHeader, server, sent)
	}
	if req.copies != nil {
		if first := req.copies.add(); !first.IsZero() {
			c.clocks.stamp(r, firstSentHeader, server, first)
		}
		defer func() {
			if didNothing(err) {
				req.copies.remove()
			}
		}()
	}
	response, err := c.carry(r, server, req.item)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, cmp.Or(req.longest, maxAnswer)))
	if err != nil || response.StatusCode/100 == 2 {
		return body, err
	}
	reason, _, _ := strings.Cut(string(body[:min(len(body), 1000)]), "\n")
	if reason == "404 page not found" { // from net/http, where a replica would have had a handler
		reason = server + " is not a replica of the authority: witnesses and caches only serve the log"
	} else if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") { // a proxy's error page
		reason = response.Status
	}
	if response.StatusCode == http.StatusTooManyRequests {
		return nil, busy(response, reason)
	}
	if sum := response.Header.Get(queuedHeader); sum != "" {
		return nil, &queuedError{sum}
	}
	if response.Header.Get(orderHeader) == inEffect {
		return nil, ErrNotSafe
	}
	if response.StatusCode/100 == 4 {
		return nil, &Refusal{response.StatusCode, reason}
	}
	return nil, fmt.Errorf("%s: %s", server, cmp.Or(reason, response.Status))
}

// send notes whether the server is down, and what its clock says.
func (c *Client) send(r *http.Request, server string) (*http.Response, error) {
	client := *cmp.Or(c.HTTP, http.DefaultClient)
	if c.Token != "" {
		// It would take the token along, even from https to http.
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	response, err := client.Do(r)
	if err == nil {
		c.clocks.note(response, server)
	} else if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && r.Context().Err() == nil {
		c.down.Store(server, dialFailure{err, time.Now()})
	}
	return response, err
}

// CheckServers returns a [*Refusal] if the token would cross a network in the clear, or a URL has a password besides, which errors would show.
func (c *Client) CheckServers() error {
	for _, server := range c.Servers {
		u, err := url.Parse(server)
		if err != nil || c.Token == "" {
			continue
		}
		if _, ok := u.User.Password(); ok {
			return &Refusal{http.StatusBadRequest, fmt.Sprintf("the token is sent in place of a password: leave that out of the URL of %s", u.Host)}
		}
		if address, _ := netip.ParseAddr(u.Hostname()); !c.PlainHTTP && u.Scheme == "http" && !address.IsLoopback() && u.Hostname() != "localhost" {
			return &Refusal{http.StatusBadRequest, fmt.Sprintf("the token would go to %s unencrypted: use https://, or --plain-http if that network is private", u.Host)}
		}
	}
	return nil
}

func checkKey(key string) error {
	if key == "" || len(key) > 255 || strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' }) {
		return &Refusal{http.StatusBadRequest, "a change needs an " + keyHeader + " of 1 to 255 printable ASCII characters"}
	}
	return nil
}
