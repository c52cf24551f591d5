// Package readapi serves the ledger over HTTP, alike on replicas and witnesses.
//
// Readers verify everything, so nothing here is secret or trusted, and it is all
// made to sit behind caches. A URL with a number in it never changes its meaning
// and may be kept for ever. Those of the head may be kept for a second. A follower
// makes one request a statement, to a URL that is the same for all followers and
// that answers the moment the statement is published, so a cache can collapse
// them into one.
//
// docs/spec.md lists the URLs and what they return.
//
// Begin with readapi.go, which has the routes.
package readapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/store/ledger"
)

// A Config connects the API to its node. The functions are called from many
// goroutines, and must not block.
type Config struct {
	Ledger *ledger.Ledger
	// Serving reports false while the node is catching up.
	Serving func() bool
	// Current, which may be nil, reports false while the node may have missed statements. It
	// then gives only the answers that hold for ever.
	Current  func() bool
	Evidence func() []*cosign.Evidence
	// Sure is for a node that has no leader's word, and so denies no statement: whatever it hears may have been long on
	// its way. It reports false while the node has no news, so that followers had better go elsewhere.
	Sure func() bool
	// Durable says that nothing but its own disk keeps the node's head from going back. While a crash could take
	// that back, it gives only the answers that hold for ever, and as its checkpoint the last one that is safe.
	Durable bool
	// Wall, which may be nil, is the node's clock. It shows when those followers have waited enough.
	Wall func() time.Time
	// Interval, which may be nil, returns the time between statements. A witness without news keeps followers waiting that long, and 3 s more.
	Interval func() time.Duration
	// ConfirmHead, which may be nil, blocks until the ledger has all that was published before the call: see confirm.go.
	ConfirmHead func(context.Context) error
	// Cosignatures, which may be nil, returns the lines of outside witnesses for a statement. /checkpoint has them too, since an outage leaves the head without a full certificate.
	Cosignatures func(number uint64) []byte
	// Stranded, which may be nil, reports that the node has waited in vain to catch up. It then
	// serves the statements that it holds, since those never change, and nothing else.
	Stranded func() bool
	// Held, which may be nil, returns the last statement that it may then serve, of those in its ledger.
	Held func() uint64
	// MayHaveSigned, which may be nil, reports whether a number past the head could
	// have been published with this node's signature.
	MayHaveSigned func(number uint64) bool
	// Published, which may be nil, returns a number that the node knows to be
	// published, though its ledger may not have got that far.
	Published func() uint64
	// Full is nil on a witness.
	Full Full
	// Want has the node ask others for a statement and its certificate.
	Want   func(number uint64)
	Limits Limits
	// Archive is the URL to which readers of what the ledger has pruned are sent.
	Archive string
	// Replica, which may be nil, returns a URL for those readers if there is no Archive, or "" if it knows of none that is likely to answer.
	Replica func() string
}

type api struct {
	Config
	*budget
	confirmations confirmations

	// A new statement wakes all followers at once, and they share one answer.
	mu     sync.Mutex
	newest struct {
		number uint64
		body   []byte
	}
	before atomic.Pointer[cosign.Frontier] // of the log without its head
	dated  atomic.Pointer[dated]
	shared sharedBodies
	prover light.Prover
	names  hot[nameKey]
	spans  hot[spanKey]

	subtrees hot[int64] // by the index of a stored hash
}

// Register adds the read API's URLs to mux.
func Register(mux *http.ServeMux, config Config) {
	a := &api{Config: config, budget: newBudget(config.Limits)}
	a.confirmations.open(config.ConfirmHead)
	a.shared.bodies = map[any]weak.Pointer[sharedBody]{}
	a.names, a.spans, a.subtrees = newHot[nameKey](config.Limits), newHot[spanKey](config.Limits), newHot[int64](config.Limits)
	for pattern, e := range map[string]endpoint{
		"/roster":                  a.currentRoster,
		"/roster/{g}":              a.roster,
		"/checkpoint":              a.checkpoint,
		"/certificate/{n}":         a.certificate,
		"/full/checkpoint":         a.fullCheckpoint,
		"/full/certificate/{n}":    a.fullCertificate,
		"/statement/{n}":           a.statement,
		"/payload/{n}":             a.payload,
		"/head":                    a.head,
		"/since/{mark}":            a.since,
		"/lookup/{name...}":        a.lookup,
		"/answer/{mark}/{name...}": a.answer,
		"/entry/{n}":               a.entry,
		"/entries/{first}/{last}":  a.entries,
		"/handover/{g}":            a.handover,
		"/consistency/{old}/{new}": a.consistency,
		"/snapshot/{n}":            a.snapshot,
		"/snapshot/{n}/proven":     a.provenSnapshot,
		"/tile/{level}/{index...}": a.tile,
	} {
		mux.Handle("GET "+pattern, a.handle(a.whenServing(a.confirmed(e, slices.Contains(ofTheHead, pattern)))))
	}
	// Evidence holds whatever the state of the node that has it.
	mux.Handle("GET /evidence", a.handle(a.evidence))
}

// ofTheHead are the URLs whose answers change with the head.
var ofTheHead = []string{"/roster", "/checkpoint", "/full/checkpoint", "/head", "/since/{mark}", "/lookup/{name...}", "/answer/{mark}/{name...}"}

// Values of Cache-Control and Content-Type.
const (
	forEver    = "public, max-age=31536000, immutable"
	forASecond = "public, max-age=1"
	never      = "no-store"

	text   = "text/plain; charset=utf-8"
	binary = "application/octet-stream"
)

// A response has a body, a stream or, if there is nothing to say yet, neither.
type response struct {
	cache, kind string
	body        []byte
	stream      io.WriterTo
	size        int  // that of the stream
	about       bool // the size is not exact
}

type endpoint func(*request) (response, error)

// A failure is an error with its own status.
type failure struct {
	status int
	text   string
}

func (f failure) Error() string { return f.text }

func notFound(format string, args ...any) error {
	return failure{http.StatusNotFound, fmt.Sprintf(format, args...)}
}

var (
	errCatchingUp = failure{http.StatusServiceUnavailable, "this node is catching up: ask another"}
	// Nobody's silence shows that a statement has no certificate.
	errUnconfirmed = failure{http.StatusServiceUnavailable, "this witness has signed that statement, and cannot learn whether it was published: ask another"}
	errUnsure      = failure{http.StatusServiceUnavailable, "this node has no news of the log, and cannot learn whether that was published: ask another"}
	errNotHere     = failure{http.StatusServiceUnavailable, "that has not reached this node, and only a replica can tell whether it is published: ask one, or again"}
	errUnsaved     = failure{http.StatusServiceUnavailable, "this node cannot store the newest statements: ask another"}
	errOldHead     = failure{http.StatusForbidden, "this node's head is older than Halden-Max-Age allows: ask another"}
	errBusy        = failure{http.StatusServiceUnavailable, "this node has too many readers: ask another, or a cache"}
)

func (a *api) whenServing(e endpoint) endpoint {
	return func(r *request) (response, error) {
		serving := a.Serving()
		if !serving && !a.holdsStranded(r) {
			return response{}, errCatchingUp
		} else if a.headIsTooOldFor(r) {
			return response{}, errOldHead
		}
		current := serving && (a.Current == nil || a.Current())
		sure := a.mayDeny()
		answer, err := e(r)
		if r.word != nil && a.isTold(r) {
			current, sure = serving, true
		}
		if !current && (err != nil || answer.cache != forEver) && !errors.Is(err, ledger.ErrPruned) {
			return response{}, errCatchingUp
		}
		if err == nil && answer.cache != forEver && a.Durable && a.Ledger.Durable() != nil {
			if answer.body = a.Ledger.DurableCertificate(); answer.body == nil || r.URL.Path != "/checkpoint" {
				return response{}, errUnsaved
			}
		}
		if errors.Is(err, ledger.ErrUnpublished) && !(sure && a.isTold(r)) {
			return response{}, a.noDenial()
		}
		return answer, err
	}
}

func (a *api) hasNews() bool { return (a.Sure == nil || a.Sure()) && (a.Current == nil || a.Current()) }

func (a *api) mayDeny() bool { return a.Sure == nil && a.hasNews() }

// noDenial returns what is said in place of one.
func (a *api) noDenial() error {
	if a.Sure != nil && a.Sure() {
		return errNotHere
	}
	return errUnsure
}

// holdsStranded reports whether the node is stranded, and r names a number, a tile or a generation that it has reached.
func (a *api) holdsStranded(r *request) bool {
	if a.Stranded == nil || !a.Stranded() {
		return false
	}
	reached := func(name string, newest uint64) bool {
		number, err := r.number(name)
		return err == nil && number <= newest
	}
	head := a.Ledger.Head()
	held, generation := head.Number, head.Roster.Generation
	if a.Held != nil {
		held = min(held, a.Held())
	}
	for ; held < head.Number && generation > 1; generation-- {
		if number, err := a.Ledger.Handover(generation); err == nil && number <= held {
			break
		}
	}
	if _, last, err := tileOf(r); err == nil {
		return last <= held
	}
	return reached("n", held) || reached("last", held) || reached("new", held) || reached("g", generation)
}

// holderFor returns the URL to which a reader is sent after an error, or "".
func (a *api) holderFor(err error) string {
	switch {
	case !errors.Is(err, ledger.ErrPruned):
		return ""
	case a.Archive == "" && a.Replica != nil && a.hasNews(): // in an outage, the reader's other witnesses are the better hope
		return a.Replica()
	}
	return a.Archive
}

// tooEarlyHeader asks for 425 in place of the 503 by which a sound witness says that it lacks a number.
// A cache can then pass those readers on, and still hold back the ones whom a node in trouble refuses.
const tooEarlyHeader = "Halden-Too-Early"

func (a *api) handle(e endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, hr *http.Request) {
		r, err := a.admit(hr)
		defer r.release()
		var answer response
		if err == nil {
			answer, err = e(r)
		}
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		if err == errBusy {
			header.Set("Connection", "close") // the spare connections must stay free
		}
		if holder := a.holderFor(err); holder != "" {
			// It is not for keeping, since the operator may name another archive.
			header.Set("Cache-Control", never)
			http.Redirect(w, hr, strings.TrimSuffix(holder, "/")+hr.URL.EscapedPath(), http.StatusTemporaryRedirect)
			return
		} else if err == errNotHere && hr.Header.Get(tooEarlyHeader) != "" {
			refuse(w, failure{http.StatusTooEarly, errNotHere.text})
			return
		} else if err != nil {
			refuse(w, err)
			return
		}
		header.Set("Cache-Control", answer.cache)
		if answer.kind == "" {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		header.Set("Content-Type", answer.kind)
		size := len(answer.body) + answer.size
		if !answer.about {
			header.Set("Content-Length", strconv.Itoa(size))
		} else if !hr.ProtoAtLeast(1, 1) {
			header.Set("Cache-Control", never) // without a length, HTTP/1.0 cannot show that an answer broke off
		}
		out := r.writer(w, size)
		if answer.stream == nil {
			_, _ = out.Write(answer.body) // if that fails, the length shows it
			return
		}
		// A stream without a length that fails must not be ended as if it were whole.
		if _, err := answer.stream.WriteTo(out); err != nil && answer.about {
			panic(http.ErrAbortHandler)
		}
	}
}

func refuse(w http.ResponseWriter, err error) {
	f, ok := errors.AsType[failure](err)
	switch {
	case ok:
	case errors.Is(err, ledger.ErrUnpublished):
		f = failure{http.StatusNotFound, "not known here to be published"}
	case errors.Is(err, ledger.ErrPruned): // by a witness that has thinned, or under limits that have since been lifted
		f = failure{http.StatusServiceUnavailable, "this node has pruned that part of the log: ask another"}
	case errors.Is(err, ledger.ErrMissing), errors.Is(err, context.Canceled):
		f = failure{http.StatusServiceUnavailable, "this node is still fetching that part of the log: ask another"}
	default:
		// The error may name the node's files, which are no business of a stranger's.
		f = failure{http.StatusInternalServerError, "this node cannot read that part of its log: ask another"}
	}
	if f.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Cache-Control", never)
	if err == errNoFull {
		// A cache has held all its readers on this one request, and must give them all the answer.
		w.Header().Set("Cache-Control", forASecond)
	}
	http.Error(w, f.text, f.status)
}

// number returns a part of the path. A number has only one spelling, so that a
// cache holds each thing once.
func (r *request) number(name string) (uint64, error) {
	value := r.PathValue(name)
	n, err := strconv.ParseUint(value, 10, 62)
	if err != nil || value[0] == '0' {
		return 0, notFound("%.30q is not a number from 1 up without leading zeros", value)
	}
	return n, nil
}
