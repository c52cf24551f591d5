package readapi

import (
	"io"
	"net/http"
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
	large    chan struct{}
	time     *rate.Limiter
	wants    *rate.Limiter
}

func newBudget(l Limits) *budget {
	return &budget{
		limits: l,
		large:  make(chan struct{}, l.Large),
		time:   rate.NewLimiter(rate.Limit(l.Cores*1e6), burst),
		wants:  rate.NewLimiter(20, 20),
	}
}

// A request is an HTTP request with its share of the budget.
type request struct {
	*http.Request
	budget  *budget
	isLarge bool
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
	if r.isLarge {
		<-r.budget.large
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
	if r.isLarge {
		return nil
	}
	select {
	case r.budget.large <- struct{}{}:
		r.isLarge = true
		return nil
	case <-r.Context().Done():
	case <-time.After(longestQueue):
	}
	return errBusy
}

// writer returns where to write a response of about size bytes. A reader that
// takes under 250 kB a second loses it, or a few could hold every turn for ever.
func (r *request) writer(w http.ResponseWriter, size int) io.Writer {
	deadline := time.Now().Add(10*time.Second + time.Duration(size)*4*time.Microsecond)
	_ = http.NewResponseController(w).SetWriteDeadline(deadline) // only a recorder has none
	if size <= largeSize {
		r.budget.owe(size / bytesAMicrosecond)
		return w
	}
	return meteredWriter{w, r}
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
			n, err = m.w.Write(data[:n])
			written, data = written+n, data[n:]
		}
	}
	// What is left has been read from the disk and hashed, although its reader has gone.
	for cost := len(data) / bytesAMicrosecond; cost > 0; cost -= burst {
		m.r.budget.owe(min(cost, burst))
	}
	return written, err
}
