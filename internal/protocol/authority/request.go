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
	maxRepeats     = 64 // of one request
	requestTimeout = 3 * time.Second
	// copyPerByte is the time that a large request gets to reach the other replicas.
	copyPerByte = 30 * time.Microsecond
	// maxAway is how long a request outlasts its replica's being cut off, paused or behind. In
	// twice that time, the others can publish a copy of a change and then forget it. This one
	// would have it made again.
	maxAway = fsm.Retention * time.Second / maxRate / 2

	// A look at the requests is followed by a millisecond without one for every so many that
	// still wait. Each new one, and each that is due to be sent again, calls for a look at
	// all, so otherwise a backlog would cost its square when the replica can least afford it.
	requestsPerRest = 100
)

// inbox is the requests that wait. There may be thousands, and the replica steps
// for every packet, so they are looked at only when there can be news.
type inbox struct {
	requests []*request          // those that are not in the replicated state yet, or are large
	entered  []*request          // the rest, which wait until that is safe; oldest first
	byEntry  map[string]*request // all of both
	storing  int                 // the bytes of their blobs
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
	entry []byte // encoded
	// outcome looks in the replicated state, and returns errWaiting until the entry is there.
	outcome  func() error
	done     []func(error) // one for each time that it was made
	deadline time.Time     // when an outcome that is not final becomes the answer
	inStep   time.Time     // the last look at which the replica had a leader, and all published statements

	// The entry may name a blob that a majority must store first.
	blob   *blob
	stored []core.Peer // the other replicas that have it on disk

	sendAt time.Time // when it is next sent
	sends  int       // in this term
	term   uint64    // in which it was last forwarded
}

// These outcomes are not final until the request's deadline.
var (
	errWaiting  = fmt.Errorf("%w: a majority of the replicas did not answer in time", ErrUnavailable)
	errInsecure = fmt.Errorf("%w: a replica is away, and the change has not been published yet", ErrUnavailable)
)

func undecided(outcome error) bool { return outcome == errWaiting || outcome == errInsecure }

// request sees an entry into the replicated state, after storing data if that is not nil.
func (r *Replica) request(e fsm.Entry, d cosign.Digest, data []byte, outcome func() error, done func(error)) {
	r.now = r.env.Clock.Now()
	if err := outcome(); !undecided(err) {
		done(err)
		return
	}
	// Clients repeat what is slow, and must not crowd out new requests that way.
	entry := fsm.Encode(e)
	if q := r.byEntry[string(entry)]; q != nil {
		if len(q.done) < maxRepeats {
			q.done = append(q.done, done)
		} else {
			done(fmt.Errorf("%w: the same request is waiting %d times already", ErrUnavailable, maxRepeats))
		}
		return
	}
	if len(r.byEntry) >= maxRequests {
		done(fmt.Errorf("%w: %d requests are waiting at this replica", ErrBusy, maxRequests))
		return
	}
	q := &request{entry: entry, outcome: outcome, done: []func(error){done}, inStep: r.now}
	q.deadline = r.now.Add(requestTimeout + time.Duration(len(data))*copyPerByte)
	if data != nil {
		if q.blob = r.blobs.name(d); q.blob.data == nil {
			q.blob.data, q.blob.retryAt = data, time.Time{}
		}
	}
	r.requests, r.byEntry[string(entry)], r.storing, r.tendAt = append(r.requests, q), q, r.storing+len(data), r.now
	r.again()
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
	err := q.outcome()
	if !undecided(err) || !r.now.Before(q.deadline) || r.now.Sub(q.inStep) > maxAway {
		if delete(r.byEntry, string(q.entry)); q.blob != nil {
			r.storing -= q.blob.digest.Size
		}
		for _, done := range q.done {
			done(err)
		}
		return true
	}
	if r.log.Leader() != "" && r.state.Last() >= r.known {
		q.inStep = r.now
	}
	switch r.tendAt = core.Earliest(r.tendAt, q.deadline); {
	case err == errWaiting:
		r.advance(q)
		r.requests, r.tendAt = append(r.requests, q), core.Earliest(r.tendAt, q.sendAt)
	case q.blob != nil: // its deadline is out of order
		r.requests = append(r.requests, q)
	case putBack:
		r.entered = append(r.entered, q)
	default:
		return false
	}
	return true
}

func (r *Replica) advance(q *request) {
	if q.blob != nil && !r.isStored(q) {
		if !r.now.Before(q.sendAt) {
			q.sendAt = r.now.Add(choresEvery)
			r.env.Net.Send(&wire.Store{Digest: r.blobs.name(q.blob.digest).digest}, r.others...)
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
	if leader == r.env.Self {
		r.onForward(q.entry)
	} else {
		r.env.Net.Send(&wire.Forward{Entry: q.entry}, leader)
	}
}

// isStored reports whether a majority of the voters have a request's blob on disk.
// The leader must be one, since it can let no change pass one that it has not seen.
func (r *Replica) isStored(q *request) bool {
	has := func(p core.Peer) bool { return p == r.env.Self && q.blob.durable || slices.Contains(q.stored, p) }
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
	for _, q := range r.requests {
		if q.blob != nil && q.blob.digest == d && !slices.Contains(q.stored, from) {
			q.stored, r.tendAt = append(q.stored, from), r.now
		}
	}
}

// onForward takes a change to the gate, and proposes an operator's entry, which the
// sender has checked.
func (r *Replica) onForward(data []byte) {
	entry, err := fsm.Decode(data)
	key := cosign.LeafHash(data)
	if err != nil || r.leading == nil || r.leading.forwarded[key] {
		return
	}
	switch e := entry.(type) {
	case *fsm.Change:
		if !r.backlogFull(0) {
			r.leading.gate.Offer(e)
			r.judge()
		}
		return
	case *fsm.SetReplicas, *fsm.Proposed, *fsm.Approve, *fsm.SetToken:
	default:
		return // the others are the leader's alone to make
	}
	if r.log.Propose(data, false) {
		r.leading.forwarded[key] = true
		r.again()
	}
}
