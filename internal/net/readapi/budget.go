package readapi

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Limits keep readers from taking the time and the memory that signing needs.
type Limits struct {
	// Requests bounds those in progress, most of which are followers that wait.
	// The server should accept no more connections than that.
	Requests int
	// Large bounds the responses in progress that may take megabytes.
	Large int
	// Cores is the processor time that readers may have, by an estimate.
	Cores float64
}

// A witness's readers are guests. A replica is there to be read.
var (
	WitnessLimits = Limits{Requests: 256, Large: 2, Cores: 0.2}
	ReplicaLimits = Limits{Requests: 16384, Large: 32, Cores: 2}
)

// The estimate of what readers cost, in microseconds.
const (
	requestCost       = 100 // to parse one, and write a small answer
	readCost          = 10  // for each further item read from the ledger
	bytesAMicrosecond = 500 // hashed or copied, and sent
	burst             = 100_000
)

const (
	// largeSize is the size from which a response counts as large.
	largeSize = 64 << 10
	// longestQueue is the longest that a request waits for its turn.
	longestQueue = 5 * time.Second
)

// A budget makes readers wait rather than turning them away. A refusal costs as
// much as a small answer and brings the next request at once; a reader that is
// asleep costs nothing.
type budget struct {
	limits   Limits
	requests atomic.Int64
	large    *turns
	time     *rate.Limiter
	wants    *rate.Limiter
}

func newBudget(l Limits) *budget {
	return &budget{
		limits: l,
		large:  newTurns(l.Large),
		time:   rate.NewLimiter(rate.Limit(l.Cores*1e6), burst),
		wants:  rate.NewLimiter(20, 20),
	}
}

// A request is an HTTP request with its share of the budget.
type request struct {
	*http.Request
	budget *budget
	turn   *turn // nil unless it is large
}

// admit returns a request that must be released, even with an error.
func (b *budget) admit(hr *http.Request) (*request, error) {
	r := &request{Request: hr, budget: b}
	if b.requests.Add(1) > int64(b.limits.Requests) {
		return r, errBusy
	}
	return r, r.spend(requestCost)
}

func (r *request) release() {
	r.budget.requests.Add(-1)
	if r.turn != nil {
		r.turn.release()
	}
}

// spend waits until the budget has that many microseconds.
func (r *request) spend(cost int) error {
	if r.budget.time.WaitN(r.Context(), min(cost, burst)) != nil {
		return errBusy
	}
	return nil
}

// owe charges the budget without waiting, so later requests wait instead. It is for small
// costs of a request that has had its turn: a follower must not queue again once its statement
// is there.
func (b *budget) owe(cost int) { b.time.ReserveN(time.Now(), cost) }

// enlarge waits for a turn at making a large response.
func (r *request) enlarge() error {
	if r.turn != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), longestQueue)
	defer cancel()
	if r.turn = r.budget.large.take(ctx, r.address()); r.turn == nil {
		return errBusy
	}
	return nil
}

// address returns whom a request is charged to. One subscriber may have all IPv6 addresses that share 48 bits.
func (r *request) address() string {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	address := from.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 48))
	return prefix.String()
}

// writer returns where to write a response of about size bytes, and what to call after that.
// A reader that takes under 250 kB a second loses it, as does one that loses its turn.
func (r *request) writer(w http.ResponseWriter, size int) (_ io.Writer, done func()) {
	setDeadline := func(at time.Time) { _ = http.NewResponseController(w).SetWriteDeadline(at) } // only a recorder has none
	setDeadline(time.Now().Add(10*time.Second + time.Duration(size)*4*time.Microsecond))
	if r.turn != nil {
		return meteredWriter{w, r}, r.turn.watch(func() { setDeadline(time.Now()) })
	}
	if size > largeSize {
		return meteredWriter{w, r}, func() {}
	}
	r.budget.owe(size / bytesAMicrosecond)
	return w, func() {}
}

// A meteredWriter pays for a large response as it goes.
type meteredWriter struct {
	w io.Writer
	r *request
}

func (m meteredWriter) Write(data []byte) (written int, err error) {
	for len(data) > 0 && err == nil {
		n := min(len(data), largeSize)
		if err = m.r.spend(n / bytesAMicrosecond); err == nil {
			n, err = m.timed(data[:n])
			written, data = written+n, data[n:]
		}
	}
	// What is left has been read from the disk and hashed, although its reader has gone.
	for cost := len(data) / bytesAMicrosecond; cost > 0; cost -= burst {
		m.r.budget.owe(min(cost, burst))
	}
	return written, err
}

// timed lets the request's turn see how long its reader keeps a write waiting.
func (m meteredWriter) timed(data []byte) (int, error) {
	if t := m.r.turn; t != nil {
		t.writing.Store(new(time.Now()))
		defer t.writing.Store(nil)
	}
	return m.w.Write(data)
}
