package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/stream"
)

// leaderState is what a leader knows beyond the replicated state. It ends with its term.
type leaderState struct {
	pace
	term          uint64                    // in which it was elected
	since         time.Time                 // when it began
	inherited     uint64                    // the last statement that an earlier leader issued
	given         uint64                    // see [Replica.given]
	forwarded     map[cosign.Hash]fsm.Entry // entries that it has proposed for others, and not yet applied
	proposed      []*fsm.Change             // the changes in its log that are not applied yet, in order
	proposedBytes int                       // of the small ones among those, but for any that it inherited
	gate          *gate.Gate                // judges changes before they are proposed
	withheld      map[fsm.Attempt]bool      // what the gate would have refused in an outage: see [Replica.withhold]
	dropping      map[uint64]bool           // the Seq of each change that it has proposed to abandon, until that is applied
	issuer
	lodger
	sender     *stream.Sender // see [Replica.sender]
	hearsay    hearsay        // see hearsay.go
	inquiry    *inquiry       // nil unless its log is in doubt
	adopting   uint64         // the last number that it has proposed to adopt, until that is applied
	depth      depth          // how far back it can adopt
	unstored   unstored       // what it has read back for that, and the ledger lacks
	orders     escrowing      // see escrow.go
	proposal   cosign.Hash    // the proposed roster that it has checked, or zero
	proposalBy uint64         // an index by which the log had that
	transferTimers
	standstill    standstill // see [Replica.mayHaveRival]
	putBackUntil  time.Time  // only a put-back is taken before this: see [gated.MayFollow]
	minoritySince time.Time  // see [Replica.awaitsMajority]
	complainAt    time.Time  // no problem is logged before this

	complaint      string    // what last stopped it
	complaintUntil time.Time // that has passed, unless it is met again before this
}

// noteRole starts or stops leading, as Raft has decided.
func (r *Replica) noteRole() {
	if r.leading != nil && (!r.log.Elected() || r.leading.term != r.log.Term()) {
		r.env.Log.Info("this replica no longer leads")
		r.leading = nil
		r.dropHearsay()
		r.directory.Lead(false)
		r.root.Lead(false)
		for _, l := range r.pending {
			l.attempt = attempt{}
		}
	}
	if r.leading != nil {
		return
	}
	if changes, ready := r.inheritance(); ready {
		r.env.Log.Info("this replica leads", "term", r.log.Term())
		r.leading = &leaderState{term: r.log.Term(), since: r.now, inherited: r.state.Last(), given: r.state.Last(), proposed: changes, forwarded: map[cosign.Hash]fsm.Entry{}}
		r.leading.withheld, r.leading.dropping = map[fsm.Attempt]bool{}, map[uint64]bool{}
		r.leading.gate = gate.New(r.env, r.config.FS, gated{r}, r.config.Policy)
		r.directory.Lead(true)
		r.root.Lead(true)
		r.counters.TermsLed++
	}
}

// inheritance reports whether this replica has been elected and can begin. It need
// not wait a round trip for the last leader's entries to be committed, if it can
// tell what they will come to. It returns the changes among them.
func (r *Replica) inheritance() (changes []*fsm.Change, ready bool) {
	if !r.log.Elected() || !r.log.Leading() && !r.log.CaughtUp() {
		return nil, false
	}
	for _, data := range r.log.Inherited() {
		entry, _ := fsm.Decode(data)
		switch e := entry.(type) {
		case *fsm.Change:
			changes = append(changes, e)
		case *fsm.Certify:
		default:
			return nil, false
		}
	}
	return changes, true
}

// propose offers an entry to the replicated log, and reports whether it was taken.
func (r *Replica) propose(e fsm.Entry) bool {
	taken := r.log.Propose(fsm.Encode(e), true)
	if taken {
		r.again()
	}
	return taken
}

// complaintLasts spans several inquiries, since some problems are met only at the end of each.
const complaintLasts = 3 * time.Second

// complain reports what stops a leader: in the log, and as its problem for as long as it is repeated.
func (r *Replica) complain(problem string, args ...any) {
	r.leading.complaint, r.leading.complaintUntil = problem, r.now.Add(complaintLasts)
	r.logProblem(problem, args...)
}

// logProblem logs at most every 30 s.
func (r *Replica) logProblem(problem string, args ...any) {
	if !r.now.Before(r.leading.complainAt) {
		r.leading.complainAt = r.now.Add(30 * time.Second)
		r.env.Log.Error(problem, args...)
	}
}
