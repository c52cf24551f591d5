package readapi

import (
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/net/shared"
)

// Limits keep readers from taking the time and the memory that signing needs.
type Limits struct {
	// Requests bounds those in progress, most of which are followers that wait.
	// One more gets 503.
	Requests int
	// Cores is the processor time that readers may have, by an estimate.
	Cores float64
}

// spareConnections are for the readers who are being told that there are too many, and for health checks.
const spareConnections = 768

// Connections returns how many the server should keep open.
func (l Limits) Connections() int { return l.Requests + spareConnections }

// A witness's readers are guests. A replica is there to be read.
var (
	WitnessLimits = Limits{Requests: 256, Cores: 0.2}
	ReplicaLimits = Limits{Requests: 16384, Cores: 2}
)

// The estimate of what readers cost, in microseconds.
const (
	requestCost       = 100 // to parse one, and write a small answer
	readCost          = 10  // for each further item read from the ledger
	bytesAMicrosecond = 500 // hashed or copied, and sent
	burst             = 100_000
	slice             = largeSize / bytesAMicrosecond // the most that a request takes at once
)

const (
	// largeSize is the size from which a response counts as large.
	largeSize = 64 << 10
	// A reader is cut off if it keeps one write of largeSize waiting this long: it must take 52 kbit/s.
	longestWrite = 10 * time.Second
	// An answer may take this long, and as long again as it would at 250 kB a second.
	longestAnswer = 5 * time.Minute
)

// A budget makes readers wait rather than turning them away. A refusal costs as
// much as a small answer and brings the next request at once; a reader that is
// asleep costs nothing.
type budget struct {
	limits   Limits
	requests atomic.Int64
	time     *rate.Limiter
	wants    *rate.Limiter
	turns    chan struct{} // has an element for each request that has its turn
}

func newBudget(l Limits) *budget {
	return &budget{
		limits: l,
		time:   rate.NewLimiter(rate.Limit(l.Cores*1e6), burst),
		wants:  rate.NewLimiter(20, 20),
		turns:  make(chan struct{}, int(math.Ceil(l.Cores))),
	}
}

// A request is an HTTP request with its share of the budget.
type request struct {
	*http.Request
	budget *budget

	word         *shared.Answer // see [api.askLeader]; or nil
	readWhenTold bool           // its last look at the ledger came after that answer
}

// admit returns a request that must be released, even with an error.
func (b *budget) admit(hr *http.Request) (*request, error) {
	r := &request{Request: hr, budget: b}
	if b.requests.Add(1) > int64(b.limits.Requests) {
		return r, errBusy
	}
	return r, r.spend(requestCost)
}

func (r *request) release() { r.budget.requests.Add(-1) }

// spend waits until the budget has that many microseconds. It queues anew for each slice,
// so a cheap request waits for one slice of each other, however dear those are.
func (r *request) spend(cost int) error {
	for ; cost > 0; cost -= slice {
		if r.budget.time.WaitN(r.Context(), min(cost, slice)) != nil {
			return errBusy
		}
	}
	return nil
}

// inTurn does work on one of the readers' cores. Work that takes longer than its estimate would otherwise
// pile up, with signing queued behind it. It must not wait for the reader or for the budget.
func inTurn[T any](r *request, work func() (T, error)) (none T, _ error) {
	select {
	case r.budget.turns <- struct{}{}:
		defer func() { <-r.budget.turns }()
		return work()
	case <-r.Context().Done():
		return none, errBusy
	}
}

// owe charges the budget without waiting, so later requests wait instead. It is for the costs
// of a request that has waited once: a follower must not queue again when its statement is there.
func (b *budget) owe(cost int) {
	for ; cost > 0; cost -= burst {
		b.time.ReserveN(time.Now(), min(cost, burst))
	}
}

// writer returns where to write a response of about size bytes.
func (r *request) writer(w http.ResponseWriter, size int) io.Writer {
	m := meteredWriter{w, r, time.Now().Add(longestAnswer + time.Duration(size)*4*time.Microsecond)}
	if m.extendDeadline(); size > largeSize {
		return m
	}
	r.budget.owe(size / bytesAMicrosecond)
	return w
}

// A meteredWriter pays for a large response as it goes.
type meteredWriter struct {
	w    http.ResponseWriter
	r    *request
	ends time.Time // the deadline of the whole
}

func (m meteredWriter) Write(data []byte) (written int, err error) {
	for len(data) > 0 && err == nil {
		n := min(len(data), largeSize)
		if err = m.r.spend(n / bytesAMicrosecond); err == nil {
			m.extendDeadline()
			n, err = m.w.Write(data[:n])
			written, data = written+n, data[n:]
		}
	}
	return written, err
}

func (m meteredWriter) extendDeadline() {
	deadline := time.Now().Add(min(longestWrite, time.Until(m.ends)))
	_ = http.NewResponseController(m.w).SetWriteDeadline(deadline) // only a recorder has none
}
