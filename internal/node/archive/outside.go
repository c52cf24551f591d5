package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
)

// An archive offers each new head to its outside witnesses (c2sp.org/tlog-witness), and adds their cosignatures to the full
// certificates that it serves. It checks only their form: readers have the keys, in their policies.

const (
	linesOfOne = 4 // a witness may have several keys
	maxOutside = cosign.MaxCosignatures / linesOfOne
	// A full certificate is cached for ever, so it waits this long for the witnesses that answered last time.
	outsideWait    = time.Second
	outsideTimeout = 10 * time.Second
)

// CheckOutside returns an error unless an archive can ask those witnesses.
func CheckOutside(urls []string) error {
	if len(urls) > maxOutside {
		return fmt.Errorf("an archive asks at most %d C2SP witnesses", maxOutside)
	}
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(text, "@?#$'\"\\") {
			return errors.New("--c2sp-witness takes a witness's URL without /add-checkpoint, such as https://witness.example, and with no password")
		}
	}
	return nil
}

type outsideWitness struct {
	url  string
	size uint64 // of the log, as the witness has it; only for its own goroutine
	// preceded says that another archive got to the witness first with the last statement. Likewise.
	preceded bool

	mu      sync.Mutex
	lines   map[uint64][]byte // by statement, for the last hour
	offered uint64            // the last statement that it has answered about, or has failed at
	prompt  bool              // it cosigned that one within outsideWait
	changed chan struct{}     // closed when those change
}

func newOutsideWitness(address string) *outsideWitness {
	address = strings.TrimSuffix(strings.TrimSuffix(address, "/"), "/add-checkpoint")
	return &outsideWitness{url: address, lines: map[uint64][]byte{}, prompt: true, changed: make(chan struct{})}
}

// keepOffering skips to the head if the witness is slow, since a later cosignature vouches for the earlier statements too.
func (a *Archive) keepOffering(ctx context.Context, w *outsideWitness) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for offered := uint64(0); ctx.Err() == nil; {
		changed := a.ledger.Changed()
		head, certificate := a.ledger.Latest()
		mark := a.client.Mark()
		if head.Number > offered && mark != nil && head.Number+cosign.Window > mark.Number {
			began := time.Now()
			lines, err := a.offer(ctx, w, head.Number, certificate)
			w.note(head.Number, lines, err == nil && time.Since(began) < outsideWait)
			if err == nil {
				offered = head.Number
			}
			if err == nil && lines == nil {
				err = errors.New("another archive has given it a later statement first: this one lags, or is too far from the witness")
			}
			if err != nil && ctx.Err() == nil {
				complaints.Do(func() { a.log.Warn("a C2SP witness does not cosign", "witness", w.url, "reason", err) })
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(time.Second):
		}
	}
}

// offer returns no lines if another archive has already taken the witness further.
func (a *Archive) offer(ctx context.Context, w *outsideWitness, number uint64, certificate []byte) (lines []byte, _ error) {
	roster, err := a.ledger.RosterAt(number)
	if err != nil {
		return nil, err
	}
	// The other will most likely be first again. To learn that from a 409 takes a round trip, and then it may be a statement further.
	if w.preceded {
		w.size = number
	}
	for range 3 {
		status, answer, err := a.addCheckpoint(ctx, w, number, certificate)
		switch {
		case err != nil:
			return nil, err
		case status == http.StatusOK:
			w.preceded = w.size == number
			w.size = number
			return wellFormed(roster, certificate, answer)
		case status == http.StatusConflict:
			size, _ := strconv.ParseUint(strings.TrimSpace(string(answer)), 10, 62)
			if size > number+cosign.Window {
				return nil, fmt.Errorf("it has cosigned a log of %d statements, and this archive has %d", size, number)
			}
			w.preceded = size >= number
			if size > number {
				return nil, nil
			}
			w.size = size
		case status == http.StatusForbidden || status == http.StatusNotFound:
			return nil, fmt.Errorf("it says %d: its operator must add the log %s, with the key %s", status, roster.Origin, roster.Authority)
		case status == http.StatusUnprocessableEntity:
			return nil, fmt.Errorf("it has cosigned a statement %d that is not this log's: ask its operator for that checkpoint, which may show a fork", w.size)
		default:
			return nil, fmt.Errorf("it says %d", status)
		}
	}
	return nil, errors.New("it keeps giving another size of the log")
}

// A redirect could send the archive's requests anywhere.
var outsideHTTP = &http.Client{Timeout: outsideTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func (a *Archive) addCheckpoint(ctx context.Context, w *outsideWitness, number uint64, certificate []byte) (status int, answer []byte, _ error) {
	proof, err := a.ledger.ProveTree(number, w.size)
	if err != nil {
		return 0, nil, err
	}
	body := fmt.Appendln(nil, "old", w.size)
	for _, hash := range proof {
		body = fmt.Appendln(body, hash)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url+"/add-checkpoint", bytes.NewReader(fmt.Appendf(body, "\n%s", certificate)))
	if err != nil {
		return 0, nil, err
	}
	response, err := outsideHTTP.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, 64<<10))
	return response.StatusCode, answer, err
}

// wellFormed returns the cosignatures in an answer. Anything else in it could spoil the certificate for every reader.
func wellFormed(roster *cosign.Roster, certificate, answer []byte) ([]byte, error) {
	plain, err := cosign.ParseCertificate(roster, certificate)
	if err != nil {
		return nil, err
	}
	cosigned, err := cosign.ParseCertificate(roster, append(plain.Bytes(), answer...))
	if err != nil {
		return nil, errors.New("its answer is malformed")
	}
	lines := cosigned.WithCosignatures()[len(plain.Bytes()):]
	if count := bytes.Count(lines, []byte("\n")); count == 0 || count > linesOfOne {
		return nil, fmt.Errorf("its answer has %d Ed25519 cosignatures", count)
	}
	return bytes.Clone(lines), nil
}

func (w *outsideWitness) note(number uint64, lines []byte, prompt bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines != nil {
		w.lines[number] = lines
	}
	if len(w.lines) > 2*int(fullKept) {
		maps.DeleteFunc(w.lines, func(old uint64, _ []byte) bool { return old+fullKept < number })
	}
	w.offered, w.prompt = number, prompt
	close(w.changed)
	w.changed = make(chan struct{})
}

// await returns once nothing more is to be expected soon of the witness about a statement.
func (w *outsideWitness) await(ctx context.Context, number uint64) {
	for {
		w.mu.Lock()
		settled, changed := w.offered >= number || !w.prompt, w.changed
		w.mu.Unlock()
		if settled {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			w.mu.Lock()
			w.prompt = false
			w.mu.Unlock()
			return
		}
	}
}

func (w *outsideWitness) cosignatures(number uint64) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lines[number]
}
