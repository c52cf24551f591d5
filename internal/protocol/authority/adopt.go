package authority

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A leader whose log lacks published statements reads back their changes, so that one submitted
	// again is recognised: all after [Replica.forgettable], and up to adoptDepth statements if the state has room.
	adoptDepth = 3600
	// It goes no further back than it can get: nodes may have pruned the rest. It
	// concludes that once nothing has come for so long, while the witnesses were answering.
	adoptTimeout = 5 * time.Second

	adoptAtOnce = 32
)

// depth is the search for the first statement to adopt.
type depth struct {
	from     uint64        // all from here to the head is in the ledger or [unstored]; 0 before the search
	root     cosign.Hash   // of the log before from
	changes  int           // they have at least so many
	direct   bool          // the ledger will not take the rest, so what it lacks goes to [unstored]
	fetched  int           // the most bytes that have been on their way since from last fell
	waited   time.Duration // since either last moved, while the witnesses were answering
	lookedAt time.Time     // when that was last added to
}

// unstored holds, by number, the entries for statements that the ledger does not keep. Neither its limits nor its disk
// may shorten the memory of keys, so those are fetched all the same, and their payloads let go.
type unstored map[uint64]*fsm.Adopt

// adoptPublished enters in the replicated state the published statements that it lacks.
func (r *Replica) adoptPublished() {
	first, found := r.firstToAdopt()
	if !found {
		return
	}
	if first > r.matched+1 && !r.retractUnmatched() || !r.drop(r.state.Foresee(r.leading.proposed)) {
		return
	}
	for n := first; n <= min(r.head.Number, first+adoptAtOnce); n++ {
		e, err := r.adoptionAt(n)
		if err != nil {
			r.catchup.Want(n)
			r.leading.depth = depth{}
			return
		}
		if !r.adopt(e, r.replacedBy(e)) {
			return
		}
	}
}

// adoptionAt returns the entry for a published statement that is at hand.
func (r *Replica) adoptionAt(number uint64) (*fsm.Adopt, error) {
	if e := r.leading.unstored[number]; e != nil {
		return e, nil
	}
	statement, err := r.ledger.Statement(number)
	payload, payloadErr := r.ledger.Payload(number)
	if err := errors.Join(err, payloadErr); err != nil {
		return nil, err
	}
	return adoption(statement, payload, true)
}

// adoption returns the entry for a statement that has been checked against its payload.
func adoption(statement, payload []byte, published bool) (*fsm.Adopt, error) {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return nil, err
	}
	fingerprints, err := fingerprintsOf(s, payload)
	return &fsm.Adopt{Number: s.Number, Bytes: statement, Fingerprints: fingerprints[:min(len(fingerprints), fsm.MaxChanges)], Published: published}, err
}

// retractUnmatched reports whether the state has no statement left that has not been found in the ledger. To adopt a later one
// would release such a statement, and confirm its changes. So a void one is adopted in its place, which no ledger ever takes.
func (r *Replica) retractUnmatched() bool {
	s := r.state.Statement(r.matched + 1)
	if s == nil || len(s.Bytes) == 0 {
		return true
	}
	if r.propose(&fsm.Adopt{Number: s.Number}) {
		r.leading.adopting = s.Number
	}
	return false
}

// fingerprintsOf returns those of the changes in the payload of s.
func fingerprintsOf(s *cosign.Statement, payload []byte) ([]fsm.Fingerprint, error) {
	if s.Handover != nil {
		payload = payload[s.Batch.Size:]
	}
	return fsm.Fingerprints(payload)
}

// drop abandons changes, the last first, since each was judged with those before it. It reports whether it could.
func (r *Replica) drop(changes []*fsm.Change) bool {
	for _, c := range slices.Backward(changes) {
		if c.Seq == 0 {
			continue
		}
		if !r.propose(&fsm.Abandon{Seq: c.Seq}) {
			return false
		}
		r.leading.dropping[c.Seq] = true
	}
	return true
}

// foresees reports whether [fsm.State.Foresee] is right about the leader's log. Until it is, no statement is made and
// no verdict given. A change that is dropped loses its receipt, and if a statement took it, would be published twice.
func (g *leaderState) foresees() bool { return len(g.dropping) == 0 && g.adopting == 0 }

// firstToAdopt looks down from the head, and reports whether it has gone far enough.
func (r *Replica) firstToAdopt() (first uint64, found bool) {
	d, head := &r.leading.depth, r.head.Number
	if d.from == 0 {
		*d = depth{from: head + 1, root: r.head.Root, lookedAt: r.now}
	}
	fetched, _ := r.fetcher.Progress()
	timeout := adoptTimeout
	if d.direct {
		var awaited bool
		if fetched, awaited = r.catchup.ReadBackBytes(); awaited {
			timeout = withheldAfter // some node has the statement, so its payload is more likely slow than pruned
		}
	}
	if r.poll.answers() >= r.poll.enough {
		d.waited += min(r.now.Sub(d.lookedAt), pollEvery) // the leader's own pauses do not count
	}
	if d.lookedAt = r.now; fetched > d.fetched {
		d.fetched, d.waited = fetched, 0
	}
	for d.from > r.matched+1 && (d.from > r.forgettable(head)+1 || head+1-d.from < adoptDepth && d.changes < fsm.Retention) {
		s, changes := r.lookBack(d)
		switch late := d.waited >= timeout; {
		case s != nil:
			d.from, d.root, d.changes = s.Number, s.History, d.changes+changes
		case !d.direct && (late || d.from <= r.ledger.Floor()): // if it is late, the disk may have refused it
			d.direct = true
		case !late || d.from > head:
			return 0, false
		default:
			return d.from, true
		}
		d.fetched, d.waited = 0, 0
	}
	return max(d.from, r.matched+1), true
}

// lookBack returns the statement before d, which has at least so many changes. If that is not at hand it asks for it, and returns nil.
func (r *Replica) lookBack(d *depth) (s *cosign.Statement, changes int) {
	g, number := r.leading, d.from-1
	s, err := r.ledger.Parsed(number)
	if err != nil || number < r.ledger.Floor() || r.ledger.Lacks(ledger.Statements, number) {
		if g.unstored[number] == nil && d.direct {
			r.fetchUnstored(number, d.root)
		} else if g.unstored[number] == nil {
			r.catchup.Want(number)
		}
		e := g.unstored[number]
		if e == nil {
			return nil, 0
		}
		s, _ = cosign.ParseStatement(e.Bytes) // see [adoption]
		return s, len(e.Fingerprints)
	}
	// A batch is too large to read here, and has few changes for its size.
	if d.changes < fsm.Retention && s.Batch.Size == 0 && s.Changes.Size > 0 {
		fingerprints, _ := r.changesIn(number)
		changes = len(fingerprints)
	}
	return s, changes
}

// fetchUnstored adds a statement to [unstored] if it has come. root is that of the log up to it.
func (r *Replica) fetchUnstored(number uint64, root cosign.Hash) {
	entry, next := r.catchup.ReadBack(number, root, r.matched+1)
	if r.due(next); entry == nil {
		return
	}
	// A copy, or it would keep in memory the payloads that came with it.
	if e, err := adoption(slices.Clone(entry.Statement), entry.Payload, true); err == nil {
		if r.leading.unstored == nil {
			r.leading.unstored = unstored{}
		}
		r.leading.unstored[number] = e
	}
}
