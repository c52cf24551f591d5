package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

var (
	// ErrUnavailable means that the request may or may not take effect, and is
	// worth repeating, at this replica or another.
	ErrUnavailable = errors.New("the authority cannot take this now")
	// ErrConflict means that the request contradicts an earlier one.
	ErrConflict = errors.New("conflict")
	// ErrInvalid means that the request can never be granted.
	ErrInvalid = errors.New("refused")

	errCatchingUp = fmt.Errorf("%w: this replica is catching up", ErrUnavailable)
)

const (
	maxRequests    = 2 * maxBacklogChanges
	maxRepeats     = 64              // of one request
	requestTimeout = 4 * time.Second // a change waits for up to a second for its tick, and is then due in three
	// copyPerByte is the time that a large request gets to reach the other replicas.
	copyPerByte = 30 * time.Microsecond

	// A look at the requests is followed by a millisecond without one for every so many that
	// still wait. Each new one, and each that is due to be sent again, calls for a look at
	// all, so otherwise a backlog would cost its square when the replica can least afford it.
	requestsPerRest = 100
)

// inbox is the requests that wait. There may be thousands, and the replica steps
// for every packet, so they are looked at only when there can be news.
type inbox struct {
	requests []*request          // all but those in entered
	entered  []*request          // small changes with a verdict, which wait for a statement; oldest first
	byEntry  map[string]*request // all of both, by [request.key]
	storing  int                 // the bytes of their blobs
	coming   int                 // the bytes of the entries that are not in the replicated state yet
	intake   *rate.Limiter       // see [newIntake]
	tendAt   time.Time           // when they are next looked at, if nothing else changes
	restsTo  time.Time           // there is no look before this
	tended   progress            // as of the last look
}

// progress is what the requests wait for, besides time and the blob store.
type progress struct {
	term, applied, secured, published uint64    // Raft's term; indexes in its log; a statement's number
	leader                            core.Peer // "" if none is known
	leading                           bool      // this replica is that leader
}

// A request is an entry that this replica wants to see in the replicated state. It is sent
// to whoever leads until it shows up there, so a fail-over needs no special case.
type request struct {
	entry []byte      // encoded
	base  cosign.Hash // see [fsm.Change]
	// outcome looks in the replicated state, and returns errWaiting until the entry is there.
	outcome func() error
	// instead, unless it is nil, returns what to send for the entry: see [Replica.orRefusal].
	instead func(entry []byte) []byte
	done    []func(error) // one for each time that it was made
	early   bool          // see [Submission]
	age     time.Duration // when it came

	sent     time.Time // by its client
	came     time.Time // the last time that it was made here
	deadline time.Time // when an outcome that is not final becomes the answer
	applied  bool      // this very entry has been, since the request was made
	refused  bool      // it has waited for a refusal to become final, and so renews none

	// The entry may name a blob that a majority must store first.
	digest cosign.Digest // zero if it names none
	data   []byte
	stored []core.Peer // the other replicas that have it on disk

	sendAt time.Time // when it is next sent
	sends  int       // in this term
	term   uint64    // in which it was last forwarded
}

var errWaiting = fmt.Errorf("%w: too few of the replicas or the witnesses answered in time", ErrUnavailable)

// waits reports whether an outcome is the answer only at the request's deadline.
func (q *request) waits(outcome error) bool {
	return outcome == errWaiting || outcome == ErrNotSafe || outcome == errRefusing || outcome == ErrPending && !q.early
}

// key is the same for requests that can share an answer.
func (q *request) key() string {
	if q.early {
		return "\x00" + string(q.entry) // no entry is of kind 0
	}
	return string(q.entry)
}

// look returns the outcome, unless the request is too old to have one.
func (r *Replica) look(q *request) error {
	if q.sent.Before(r.horizon().at) {
		return errTooOld
	}
	return q.outcome()
}

// request sees q's entry into the replicated state, after storing its data.
func (r *Replica) request(q *request) {
	r.now = r.env.Clock.Now()
	q.sent, q.came = r.now.Add(-q.age), r.now
	done, same := q.done[0], r.byEntry[q.key()]
	switch err := r.look(q); {
	case !q.waits(err):
		done(err)
	case same != nil && len(same.done) < maxRepeats:
		same.done, same.came = append(same.done, done), r.now // clients repeat what is slow, and must not crowd out new requests that way
	case same != nil:
		done(fmt.Errorf("%w: the same request is waiting %d times already", ErrUnavailable, maxRepeats))
	case len(r.byEntry) >= maxRequests:
		done(fmt.Errorf("%w: %d requests are waiting at this replica", ErrBusy, maxRequests))
	default:
		q.deadline = r.now.Add(requestTimeout + time.Duration(len(q.data))*copyPerByte)
		r.requests, r.byEntry[q.key()], r.storing, r.tendAt = append(r.requests, q), q, r.storing+len(q.data), r.now
		if err == errWaiting {
			r.coming += len(q.entry)
		}
		r.again()
	}
}

func (r *Replica) tendRequests() {
	now := progress{r.log.Term(), r.log.Applied(), r.log.Secured(), min(r.matched, r.head.Number), r.log.Leader(), r.leading != nil}
	if now == r.tended && r.now.Before(r.tendAt) {
		return
	}
	if r.now.Before(r.restsTo) {
		r.tendAt = r.restsTo
		return
	}
	// Those that have entered wait in the order of the log, so unless that has changed or a
	// statement has come, none can be decided behind the first that is not.
	all := now.term != r.tended.term || now.published != r.tended.published
	requests, entered := r.requests, r.entered
	r.coming = 0
	r.requests, r.entered, r.tendAt, r.tended = nil, nil, core.Never, now // done may make new requests
	for len(entered) > 0 && r.tend(entered[0], all) {
		entered = entered[1:]
	}
	if len(r.entered) == 0 {
		r.entered = entered
	} else {
		r.entered = append(r.entered, entered...)
	}
	for _, q := range requests {
		r.tend(q, true)
	}
	r.restsTo = r.now.Add(time.Duration(len(r.requests)/requestsPerRest) * time.Millisecond)
}

// tend answers q or puts it back in the inbox. Unless told to, it does not put back one that
// has entered the replicated state, and then it reports false.
func (r *Replica) tend(q *request, putBack bool) bool {
	err := r.look(q)
	if !q.waits(err) || !r.now.Before(q.deadline) {
		delete(r.byEntry, q.key())
		r.storing -= len(q.data)
		for _, done := range q.done {
			done(err)
		}
		return true
	}
	switch r.tendAt = core.Earliest(r.tendAt, q.deadline); {
	case err == errWaiting:
		r.advance(q)
		r.coming += len(q.entry)
		r.requests, r.tendAt = append(r.requests, q), core.Earliest(r.tendAt, q.sendAt)
	case q.data != nil || err == ErrNotSafe: // its deadline is out of order, or it waits for no statement
		r.requests = append(r.requests, q)
	case putBack:
		r.entered = append(r.entered, q)
	default:
		return false
	}
	return true
}

func (r *Replica) advance(q *request) {
	if q.data != nil && !r.isStored(q) {
		if !r.now.Before(q.sendAt) {
			q.sendAt = r.now.Add(choresEvery)
			r.env.Net.Send(&wire.Store{Digest: q.digest}, r.others...)
		}
		return
	}
	leader := r.log.Leader()
	if leader == "" || leader == r.env.Self && r.leading == nil {
		q.sendAt = q.deadline
		return
	}
	if q.term != r.log.Term() {
		q.term, q.sends, q.sendAt = r.log.Term(), 0, r.now
	}
	if r.now.Before(q.sendAt) && q.sendAt != q.deadline {
		return
	}
	// The first few copies do not wait to see whether one was lost: the leader may be far.
	wait := 50*time.Millisecond + time.Duration(len(q.entry))*5*time.Microsecond
	q.sendAt = r.now.Add(wait << min(q.sends/2, 3))
	q.sends++
	m := &wire.Forward{Entry: q.entry, Term: q.term, Applied: r.log.Applied(), Base: q.base, Last: r.state.Last()}
	if q.instead != nil {
		m.Entry = q.instead(m.Entry)
	}
	if leader == r.env.Self {
		r.onForward(m)
	} else {
		r.env.Net.Send(m, leader)
	}
}

// isStored reports whether a majority of the voters have a request's blob on disk.
// The leader must be one, since it can let no change pass one that it has not seen.
func (r *Replica) isStored(q *request) bool {
	own := r.blobs.put(q.digest, q.data)
	has := func(p core.Peer) bool { return p == r.env.Self && own.durable || slices.Contains(q.stored, p) }
	voters, have := 0, 0
	for _, m := range r.log.Members() {
		if m.Voter {
			if voters++; has(m.Peer) {
				have++
			}
		}
	}
	return have > voters/2 && has(r.log.Leader())
}

func (r *Replica) onStored(from core.Peer, d cosign.Digest) {
	if it := r.blobs.find(d); it != nil {
		it.offered = r.now
	}
	for _, q := range r.requests {
		if q.digest == d && !slices.Contains(q.stored, from) {
			q.stored, r.tendAt = append(q.stored, from), r.now
		}
	}
}

// onForward takes a change or an old refusal to the gate, and proposes an operator's entry, which the sender has checked.
//
// The sender knew of no verdict on the entry when it sent the message. That may be long ago, so the
// leader must remember all verdicts since.
func (r *Replica) onForward(m *wire.Forward) {
	if r.leading == nil || m.Term != r.leading.term || !r.horizon().precedes(m) {
		return
	}
	entry, err := fsm.Decode(m.Entry)
	if err != nil {
		return
	}
	switch e := entry.(type) {
	case *fsm.Change:
		e.Base, e.AsOf = m.Base, r.releasedBefore(func(k mark) bool { return k.index > m.Applied })
		if !r.backlogFull(len(e.Data), r.leading.proposedBytes) {
			r.leading.gate.Offer(e)
			r.judge()
		}
		return
	case *fsm.Refuse:
		_, _, taken := r.receipt(e.ID)
		if old := r.memory.refused[e.Attempt]; !taken && (old == nil || r.lapsed(old)) {
			r.leading.gate.Renew(e)
		}
		return
	case *fsm.Proposed:
		if r.handingOver() {
			return
		}
	case *fsm.SetReplicas, *fsm.Approve, *fsm.SetToken, *fsm.SetSerial, *fsm.AbandonHistory:
	default:
		return // the others are the leader's alone to make
	}
	if !r.mayLackOrders() {
		r.proposeOnce(m.Entry, entry)
	}
}

// proposeOnce proposes an entry, unless the same bytes are on their way already.
func (r *Replica) proposeOnce(data []byte, entry fsm.Entry) {
	if key := cosign.LeafHash(data); r.leading.forwarded[key] == nil && r.log.Propose(data, false) {
		r.leading.forwarded[key] = entry
		r.again()
	}
}
