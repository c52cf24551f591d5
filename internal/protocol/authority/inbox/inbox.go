// Package inbox has the requests that have come to one replica: changes, orders, and questions about the head.
// Each is sent to whoever leads until it has an answer, so a fail-over needs no special case.
// There may be thousands, and the replica steps for every packet.
//
//	inbox.go     the requests, and when each is sent
//	changes.go   a change ends with its receipt, or with a refusal
//	ended.go     the leader is told of a change whose request has ended
//	orders.go    an order ends once the replica is as far as the leader's verdict
//	busy.go      when a sender is told to wait, for the stream's sake or by gatepace.go for the gate's
//
// Each request's function is called exactly once, now or within a few seconds. It may add requests.
package inbox

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

var (
	// ErrUnavailable means that the request may or may not take effect, and is worth repeating. The next four are such errors.
	ErrUnavailable = errors.New("the authority cannot take this now")

	ErrCatchingUp = fmt.Errorf("%w: this replica is catching up", ErrUnavailable)
	ErrWaiting    = fmt.Errorf("%w: too few of the replicas or the witnesses answered in time", ErrUnavailable)
	ErrBusy       = fmt.Errorf("%w: changes are coming faster than they can be published", ErrUnavailable)
	ErrPending    = fmt.Errorf("%w: the change is waiting, and it is not known yet whether it will be published", ErrUnavailable)

	// ErrKeyUsed is an [orders.ErrConflict].
	ErrKeyUsed = fmt.Errorf("%w: this idempotency key was used for a different change", orders.ErrConflict)

	errTooOld    = fmt.Errorf("%w: this replica cannot tell what has happened since the request was sent: send it again", ErrUnavailable)
	errNoRoom    = fmt.Errorf("%w: no replica can write the change to its disk: make room there, and send it again", ErrUnavailable)
	errAbandoned = fmt.Errorf("%w: the sender has hung up", ErrUnavailable)
)

const (
	maxRequests = 2 * maxBacklogChanges
	maxRepeats  = 64 // of one change
	// Timeout ends a request. A change waits for up to a second for its tick, and is then due in three.
	Timeout = 4 * time.Second
	// copyPerByte is the time that a large request gets to reach the other replicas.
	copyPerByte = 30 * time.Microsecond
	// sweepEvery is how often all requests are looked at, while any has yet to reach the leader. New ones go at most every forwardEvery.
	sweepEvery, forwardEvery = 25 * time.Millisecond, time.Millisecond
	// restFor is how long sweeps pass over a change that the leader has taken. Its receipt ends it, and a new leader wakes it.
	restFor = 500 * time.Millisecond
)

// Config is what an [Inbox] needs of its replica.
type Config struct {
	Interval time.Duration // between ticks
	Stream   Stream
	Peers    *peers.Peers
	Backlog  *intake.Backlog
	Receipts *receipts.Index
	Blobs    *blobs.Store

	Now  func() time.Time // of the replica's present step
	View func() View
	Due  func(time.Time)    // asks for a step by then
	Send func(wire.Message) // to the leader. If that is this replica, the answer may come before Send returns

	// For changes.
	IsWholeZone   func(*wire.Change) bool              // it is a difference, from a sender who may edit every name
	MayJudgeEarly func(*wire.Change, *blobs.Blob) bool // the leader need not wait until most replicas have its blob

	// For orders.
	IsAsFar        func(m *wire.Verdict, forHead bool) bool // the replica has all that the leader had at its verdict
	MayConfirmHead func() bool
	IsCurrent      func() bool
}

// A View is where the replica stands.
type View struct {
	Leader         core.Peer // or ""
	Leads          bool      // that is this replica
	Settled        bool      // the leader takes new changes
	Others         int       // how many other replicas are listed
	Head, SafeHead uint64    // the ledger's last statement, and the last that may be shown
}

// An Inbox is a deterministic part of a [core.Machine].
type Inbox struct {
	SweepAt time.Time // when it next looks at all its changes; others only read it

	config Config

	changes  []*Request              // oldest first; some may have ended
	fresh    []*Request              // those of them that have not been looked at yet
	queued   [][16]byte              // the IDs that the leader has just queued, of those that asked to be told
	ended    endings                 // of those that the leader has not taken
	byID     map[[16]byte][]*Request // all that have not ended
	byNumber map[uint64]*Request     // the same, and the orders
	orders   []*Request
	ordersAt time.Time // they are not looked at before this
	last     uint64    // the number of the last request; no other process begins near it

	untaken intake.Load            // of the changes that the leader has not taken yet
	byToken map[string]intake.Load // likewise
	byLane  map[lane]int           // how many those are
	pace    gatePace               // at which the leader takes them
	rate    *rate.Limiter          // see [Inbox.CountChange]

	lately    [fallenBehind]publication // oldest first
	waryUntil uint64                    // the statement from which the stream no longer counts as slow

	forwardAt   time.Time
	addressee   addressee
	headSamples []headSample // oldest first
}

// An addressee is the leader, as far as it matters to the requests.
type addressee struct {
	leader  core.Peer
	feed    wire.Ballot
	settled bool // it takes new changes
}

// A headSample says that the head was so far at some moment.
type headSample struct {
	at   time.Time
	head uint64
}

// A Request is a change or an order.
type Request struct {
	number  uint64
	change  wire.Change // zero for an order
	order   *wire.Order // nil for a change
	data    []byte      // a blob that the leader must have first, or nil
	forHead bool        // see [Inbox.AskHead]
	early   bool        // see [Change]
	done    func(error) // nil once it has ended

	forms        []intake.Print // see [Change]
	raisesSerial bool           // likewise
	hasHungUp    func() bool    // likewise
	conflicts    bool           // see [wire.Forward]

	deadline time.Time     // when an outcome that is not final becomes the answer
	sendAt   time.Time     // when it is next sent
	restsTo  time.Time     // see [restFor]
	sends    int           // to this leader
	taken    bool          // the leader's feed has a change with its ID
	cameAt   time.Time     // for a change
	ahead    int           // how many of its lane's changes waited for the gate then
	verdict  *wire.Verdict // the leader's last, or nil
	outcome  error         // what that verdict says
}

// New returns the inbox of a replica that has had no head since some time.
func New(c Config, since time.Time) *Inbox {
	return &Inbox{
		config: c, last: c.Peers.Life >> 8, rate: rate.NewLimiter(maxRate, maxBurst), headSamples: []headSample{{at: since}},
		byID: map[[16]byte][]*Request{}, byNumber: map[uint64]*Request{}, byToken: map[string]intake.Load{}, byLane: map[lane]int{},
	}
}

func (b *Inbox) now() time.Time { return b.config.Now() }

// Hurry has the next step look at all the changes.
func (b *Inbox) Hurry(now time.Time) { b.SweepAt = now }

// SampleHead notes the head. A request is dated by statements, which no clock and no lost disk can take back.
func (b *Inbox) SampleHead(now time.Time, head uint64) {
	if last := &b.headSamples[len(b.headSamples)-1]; head > last.head {
		b.headSamples = append(b.headSamples, headSample{now, head})
	}
	for len(b.headSamples) > 1 && now.Sub(b.headSamples[1].at) > receipts.KeptFor {
		b.headSamples = b.headSamples[1:]
	}
}

// HeadAt returns a statement that was published by some time, if the replica remembers one.
func (b *Inbox) HeadAt(t time.Time) (head uint64, known bool) {
	i := sort.Search(len(b.headSamples), func(i int) bool { return b.headSamples[i].at.After(t) })
	if i == 0 {
		return 0, false
	}
	return b.headSamples[i-1].head, true
}

func (b *Inbox) count(q *Request, sign int) {
	own := b.byToken[q.change.Token]
	b.untaken.Add(&q.change, sign)
	own.Add(&q.change, sign)
	b.byToken[q.change.Token] = own
	if own.Count == 0 {
		delete(b.byToken, q.change.Token)
	}
	l := laneOf(&q.change)
	b.byLane[l] += sign
	if b.byLane[l] == 0 {
		delete(b.byLane, l)
	}
}

func (b *Inbox) setTaken(q *Request, taken bool) {
	if taken != q.taken {
		q.taken = taken
		sign := 1
		if taken {
			sign = -1
		}
		b.count(q, sign)
	}
}

func (b *Inbox) enter(q *Request) {
	b.last++
	q.number, q.deadline = b.last, b.now().Add(Timeout+time.Duration(len(q.data))*copyPerByte)
	b.byNumber[q.number] = q
	b.config.Due(b.now())
}

func (b *Inbox) end(q *Request, err error) {
	if b.byNumber[q.number] != q {
		panic("inbox: a request ends once")
	}
	done := q.done
	delete(b.byNumber, q.number)
	if q.order == nil {
		if !q.taken && q.sends > 0 {
			b.noteEnded(q, err)
		}
		b.setTaken(q, true)
		b.byID[q.change.ID] = slices.DeleteFunc(slices.Clone(b.byID[q.change.ID]), func(o *Request) bool { return o == q })
		if len(b.byID[q.change.ID]) == 0 {
			delete(b.byID, q.change.ID)
		}
	}
	q.done = nil
	done(err)
}

// Tend sends what is due, and ends the requests that have their outcome or are out of time.
func (b *Inbox) Tend() {
	v := b.config.View()
	if to := (addressee{v.Leader, b.config.Backlog.Feed, v.Settled}); to != b.addressee {
		b.addressee, b.SweepAt = to, time.Time{}
		b.pace = gatePace{ledSince: b.now()}
		for _, q := range slices.Concat(b.changes, b.orders) {
			q.sendAt = time.Time{}
			q.restsTo = time.Time{}
			q.sends = 0
		}
	}
	b.reportEnded(v)
	queued := b.queued
	b.queued = nil
	for _, id := range queued {
		b.Answer(id)
	}
	b.tendOrders()
	if len(b.changes) == 0 {
		return
	}
	if !b.now().Before(b.SweepAt) {
		b.fresh, b.changes = nil, slices.DeleteFunc(b.changes, func(q *Request) bool { return q.done == nil })
		b.forward(slices.Clone(b.changes))
		b.pace.measure(b.changes, len(b.byLane))
		b.SweepAt = b.now().Add(sweepEvery)
		if b.untaken.Count == 0 {
			b.SweepAt = b.now().Add(timing.Chores)
		}
	} else if len(b.fresh) > 0 && (b.config.View().Leads || !b.now().Before(b.forwardAt)) {
		fresh := b.fresh
		b.fresh, b.forwardAt = nil, b.now().Add(forwardEvery)
		b.forward(fresh)
	}
	if b.untaken.Count > 0 {
		b.SweepAt = core.Earliest(b.SweepAt, b.now().Add(sweepEvery))
		b.config.Due(b.SweepAt)
	}
	if len(b.fresh) > 0 {
		b.config.Due(b.forwardAt)
	}
}

// isDue reports whether to send q now, and then counts it as sent. The leader and most of the replicas in touch must have its blob, or be about to.
func (b *Inbox) isDue(q *Request) bool {
	v := b.config.View()
	if q.data != nil {
		if q.change.Stored.Size == 0 {
			q.change.Stored = cosign.DigestOf(q.data)
		}
		it := b.config.Blobs.Put(q.change.Stored, q.data)
		b.config.Blobs.Spread(it)
		isCopied := b.config.Blobs.IsPublishable(it) || q.order != nil && b.config.Blobs.MostHold(it)
		if !b.config.Blobs.Holds(v.Leader, it) || !isCopied && !b.config.MayJudgeEarly(&q.change, it) {
			return false
		}
	}
	if v.Leader == "" || b.now().Before(q.sendAt) {
		return false
	}
	// The first few copies do not wait to see whether one was lost: the leader may be far.
	wait := 50*time.Millisecond + time.Duration(len(q.change.Data))*5*time.Microsecond
	wait <<= min(q.sends/2, 3)
	if q.order == nil {
		wait = max(wait, time.Duration(b.untaken.Count)*time.Second/maxRate) // it may be queued behind the others, and copies would only slow the gate
	}
	q.sendAt = b.now().Add(wait)
	q.sends++
	return true
}

// HearVerdict takes the leader's answer and what that says, unless it has been long on its way. It reports whether a change is refused.
func (b *Inbox) HearVerdict(m *wire.Verdict, outcome error) (refused bool) {
	q := b.byNumber[m.Request]
	switch {
	case q == nil || b.config.Peers.When(m.Echo, Timeout).IsZero():
	case q.order == nil:
		refused = m.Outcome >= wire.Invalid
		if refused && q.conflicts && b.config.Receipts.Has(q.change.ID) {
			outcome = ErrKeyUsed
		}
		b.end(q, outcome)
	case q.verdict == nil || q.verdict.Outcome == wire.InEffect:
		q.verdict, q.outcome = m, outcome
		b.config.Due(b.now())
	}
	return refused
}
