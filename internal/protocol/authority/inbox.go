package authority

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

var (
	// ErrUnavailable means that the request may or may not take effect, and is
	// worth repeating, at this replica or another.
	ErrUnavailable = errors.New("the authority cannot take this now")
	// ErrConflict means that the request contradicts an earlier one.
	ErrConflict = orders.ErrConflict
	// ErrInvalid means that the request can never be granted.
	ErrInvalid = orders.ErrInvalid

	errCatchingUp = fmt.Errorf("%w: this replica is catching up", ErrUnavailable)
	errWaiting    = fmt.Errorf("%w: too few of the replicas or the witnesses answered in time", ErrUnavailable)
	errKeyUsed    = fmt.Errorf("%w: this idempotency key was used for a different change", ErrConflict)
	errTooOld     = fmt.Errorf("%w: this replica cannot tell what has happened since the request was sent: send it again", ErrUnavailable)
)

const (
	maxRequests    = 2 * maxBacklogChanges
	maxRepeats     = 64              // of one change
	requestTimeout = 4 * time.Second // a change waits for up to a second for its tick, and is then due in three
	// copyPerByte is the time that a large request gets to reach the other replicas.
	copyPerByte = 30 * time.Microsecond
	// sweepEvery is how often all requests are looked at, while any has yet to reach the leader. New ones go at most every forwardEvery.
	sweepEvery, forwardEvery = 25 * time.Millisecond, time.Millisecond
	// restFor is how long sweeps pass over a change that the leader has taken. Its receipt ends it, and a new leader wakes it.
	restFor = 500 * time.Millisecond
)

// An inbox is the requests that have come to this replica. Each is sent to whoever leads until it has an answer, so
// a fail-over needs no special case. There may be thousands, and the replica steps for every packet.
type inbox struct {
	changes  []*request              // oldest first; some may have ended
	fresh    []*request              // those of them that have not been looked at yet
	queued   [][16]byte              // the IDs that the leader has just queued, of those that asked to be told
	byID     map[[16]byte][]*request // all that have not ended
	byNumber map[uint64]*request     // the same, and the orders
	orders   []*request
	last     uint64 // the number of the last request; no other process begins near it

	intake.Load                        // of the changes that the leader has not taken yet
	byToken     map[string]intake.Load // likewise
	pace        gatePace               // at which the leader takes them
	rate        *rate.Limiter          // see [newIntake]

	sweepAt, forwardAt time.Time
	addressee          addressee
	marks              []mark // oldest first
}

// An addressee is the leader, as far as it matters to the requests.
type addressee struct {
	leader  core.Peer
	feed    wire.Ballot
	settled bool // it takes new changes
}

// A mark says that the head was so far at some moment.
type mark struct {
	at   time.Time
	head uint64
}

// A request is a change or an order.
type request struct {
	number  uint64
	change  wire.Change // zero for an order
	order   *wire.Order // nil for a change
	data    []byte      // a blob that the leader must have first, or nil
	forHead bool        // see [Replica.ConfirmHead]
	early   bool        // see [Submission]
	done    func(error) // nil once it has ended

	forms        []intake.Print // see [Submission]
	raisesSerial bool           // likewise
	conflicts    bool           // see [wire.Forward]

	deadline time.Time     // when an outcome that is not final becomes the answer
	sendAt   time.Time     // when it is next sent
	restsTo  time.Time     // see [restFor]
	sends    int           // to this leader
	taken    bool          // the leader's feed has a change with its ID
	cameAt   time.Time     // for a change
	ahead    int           // how many changes waited for the gate then
	verdict  *wire.Verdict // the leader's last, or nil
}

func newInbox(now time.Time, life uint64) inbox {
	return inbox{last: life >> 8, byID: map[[16]byte][]*request{}, byNumber: map[uint64]*request{}, byToken: map[string]intake.Load{}, rate: newIntake(), marks: []mark{{at: now}}}
}

// mark notes the head. A request is dated by statements, which no clock and no lost disk can take back.
func (b *inbox) mark(now time.Time, head uint64) {
	if last := &b.marks[len(b.marks)-1]; head > last.head {
		b.marks = append(b.marks, mark{now, head})
	}
	for len(b.marks) > 1 && now.Sub(b.marks[1].at) > keptFor {
		b.marks = b.marks[1:]
	}
}

// headAt returns a statement that was published by some time, if the replica remembers one.
func (b *inbox) headAt(t time.Time) (head uint64, known bool) {
	i := sort.Search(len(b.marks), func(i int) bool { return b.marks[i].at.After(t) })
	if i == 0 {
		return 0, false
	}
	return b.marks[i-1].head, true
}

func (b *inbox) count(q *request, sign int) {
	own := b.byToken[q.change.Token]
	b.Load.Add(&q.change, sign)
	own.Add(&q.change, sign)
	if b.byToken[q.change.Token] = own; own.Count == 0 {
		delete(b.byToken, q.change.Token)
	}
}

func (b *inbox) setTaken(q *request, taken bool) {
	if taken != q.taken {
		q.taken = taken
		b.count(q, 1-2*rank(taken))
	}
}

func (r *Replica) enter(q *request) {
	b := &r.inbox
	b.last++
	q.number, q.deadline = b.last, r.now.Add(requestTimeout+time.Duration(len(q.data))*copyPerByte)
	b.byNumber[q.number] = q
	r.again()
}

func (r *Replica) end(q *request, err error) {
	b, done := &r.inbox, q.done
	if delete(b.byNumber, q.number); q.order == nil {
		b.setTaken(q, true)
		if b.byID[q.change.ID] = slices.DeleteFunc(slices.Clone(b.byID[q.change.ID]), func(o *request) bool { return o == q }); len(b.byID[q.change.ID]) == 0 {
			delete(b.byID, q.change.ID)
		}
	}
	q.done = nil
	done(err)
}

func (r *Replica) addChange(q *request) {
	b, id := &r.inbox, q.change.ID
	switch final, err := r.outcomeOf(q); {
	case final:
		q.done(err)
	case len(b.byID[id]) >= maxRepeats:
		q.done(fmt.Errorf("%w: the same request is waiting %d times already", ErrUnavailable, maxRepeats))
	case len(b.byNumber) >= maxRequests+maxRequests/2*rank(r.isFavoured(&q.change)):
		q.done(fmt.Errorf("%w: %d requests are waiting at this replica", ErrBusy, maxRequests))
	default:
		r.enter(q)
		q.change.Seq = q.number
		q.cameAt = r.now
		q.ahead = b.pace.unreached(b.Count)
		b.changes, b.fresh, b.byID[id] = append(b.changes, q), append(b.fresh, q), append(b.byID[id], q)
		b.count(q, 1)
	}
}

// outcomeOf returns what to say of a change now, and whether to say it before the deadline.
func (r *Replica) outcomeOf(q *request) (final bool, err error) {
	holder, number, known := r.receipt(q.change.ID)
	switch {
	case number != 0 && slices.ContainsFunc(q.forms, holder.IsOf):
		return true, nil
	case number != 0 && !r.isOldKey(q.change.ID):
		return true, errKeyUsed
	case number != 0: // the key may be forgotten before the last copy comes, so the leader must refuse them all
		q.conflicts = true
	case known && holder.Sum == q.change.Sum && holder.KeepsItsSum() && r.backlog.Find(q.change.ID) != nil:
		return q.early, ErrPending
	}
	return false, errWaiting // another with its key may yet be lost, and this one be taken in its place
}

// answerChanges ends the requests with an ID, if they have their outcome.
func (r *Replica) answerChanges(id [16]byte) {
	for _, q := range r.inbox.byID[id] {
		if final, err := r.outcomeOf(q); final && q.done != nil {
			r.end(q, err)
		}
	}
}

// noteTaken is called for each change that comes into the backlog.
func (r *Replica) noteTaken(c *intake.Change) {
	b := &r.inbox
	for i, q := range b.byID[c.ID] {
		if i == 0 {
			b.pace.noteTaken(q, r.now)
		}
		b.setTaken(q, true)
		if q.early {
			b.queued = append(b.queued, c.ID)
		}
	}
	r.noteChange()
	if r.dnssec.watch.Past.Taken(c); c.IsBatch() {
		r.blobs.name(c.Stored)
		r.choresAt = time.Time{}
	}
}

func (r *Replica) tendRequests() {
	b := &r.inbox
	if to := (addressee{r.leader(), r.backlog.Feed, r.standby.plan.Settled != 0}); to != b.addressee {
		b.addressee, b.sweepAt = to, time.Time{}
		b.pace = gatePace{ledSince: r.now}
		for _, q := range slices.Concat(b.changes, b.orders) {
			q.sendAt, q.restsTo, q.sends = time.Time{}, time.Time{}, 0
		}
	}
	queued := b.queued
	b.queued = nil
	for _, id := range queued {
		r.answerChanges(id)
	}
	r.tendOrders()
	if len(b.changes) == 0 {
		return
	}
	if !r.now.Before(b.sweepAt) {
		b.fresh, b.changes = nil, slices.DeleteFunc(b.changes, func(q *request) bool { return q.done == nil })
		r.forward(slices.Clone(b.changes))
		b.pace.measure(b.changes)
		if b.sweepAt = r.now.Add(sweepEvery); b.Count == 0 {
			b.sweepAt = r.now.Add(choresEvery)
		}
	} else if len(b.fresh) > 0 && (r.leading != nil || !r.now.Before(b.forwardAt)) {
		fresh := b.fresh
		b.fresh, b.forwardAt = nil, r.now.Add(forwardEvery)
		r.forward(fresh)
	}
	if b.Count > 0 {
		b.sweepAt = core.Earliest(b.sweepAt, r.now.Add(sweepEvery))
		r.due(b.sweepAt)
	}
	if len(b.fresh) > 0 {
		r.due(b.forwardAt)
	}
}

// forward ends the changes that have their outcome or are out of time, and sends the leader those that are due.
func (r *Replica) forward(changes []*request) {
	m, size := &wire.Forward{Sent: r.peers.Stamp()}, 0
	for _, q := range changes {
		if q.done == nil || q.taken && r.now.Before(q.restsTo) {
			continue
		}
		q.restsTo = core.Earliest(r.now.Add(restFor), q.deadline)
		if final, err := r.outcomeOf(q); final || !r.now.Before(q.deadline) {
			r.end(q, err)
			continue
		}
		r.inbox.setTaken(q, r.backlog.Find(q.change.ID) != nil)
		if q.taken || !r.isDue(q) {
			continue
		}
		if size >= pieceBytes || size > 0 && (q.raisesSerial != m.RaisesSerial || q.conflicts != m.Conflicts) {
			r.sendToLeader(m)
			m, size = &wire.Forward{Sent: m.Sent}, 0
		}
		m.RaisesSerial, m.Conflicts = q.raisesSerial, q.conflicts
		m.Changes = append(m.Changes, q.change)
		size += intake.WireSize(&q.change)
	}
	if len(m.Changes) > 0 {
		r.sendToLeader(m)
	}
}

// isDue reports whether to send q now, and then counts it as sent. The leader and most of the replicas in touch must have its blob, or be about to.
func (r *Replica) isDue(q *request) bool {
	leader := r.leader()
	if q.data != nil {
		if q.change.Stored.Size == 0 {
			q.change.Stored = cosign.DigestOf(q.data)
		}
		it := r.blobs.put(q.change.Stored, q.data)
		r.spread(it)
		if !r.holds(leader, it) || !r.mostHold(it) && !r.mayJudgeEarly(&q.change, it) {
			return false
		}
	}
	if leader == "" || r.now.Before(q.sendAt) {
		return false
	}
	// The first few copies do not wait to see whether one was lost: the leader may be far.
	wait := 50*time.Millisecond + time.Duration(len(q.change.Data))*5*time.Microsecond
	if wait <<= min(q.sends/2, 3); q.order == nil {
		wait = max(wait, time.Duration(r.inbox.Count)*time.Second/maxRate) // it may be queued behind the others, and copies would only slow the gate
	}
	q.sendAt = r.now.Add(wait)
	q.sends++
	return true
}

func (r *Replica) sendToLeader(m wire.Message) {
	if r.leading != nil {
		r.fromReplica(r.env.Self, m)
	} else if leader := r.leader(); leader != "" {
		r.env.Net.Send(m, leader)
	}
}

// onVerdict takes the leader's answer, unless that has been long on its way.
func (r *Replica) onVerdict(m *wire.Verdict) {
	q := r.inbox.byNumber[m.Request]
	switch {
	case q == nil || r.peers.When(m.Echo, requestTimeout).IsZero():
	case q.order == nil && m.Outcome >= wire.Invalid:
		r.onRefusal(q, errorOf(m))
	case q.order == nil:
		r.end(q, errorOf(m))
	case q.verdict == nil || q.verdict.Outcome == wire.InEffect:
		q.verdict = m
		r.again()
	}
}

func (r *Replica) onRefusal(q *request, err error) {
	if q.conflicts && r.receipts.has(q.change.ID) {
		err = errKeyUsed
	}
	r.counters.Refused++
	r.end(q, err)
}
