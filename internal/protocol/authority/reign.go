package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/agenda"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/stream"
)

// A reign is what a leader knows beyond the agenda. It ends with its term.
type reign struct {
	pace
	term      uint64
	forwarded map[cosign.Hash]bool // entries that it has proposed for others, and not yet applied
	proposed  []*agenda.Change     // the changes in its log that are not applied yet, in order
	gate      *gate.Gate
	issuer
	holders  []core.Peer    // who were the first to hold the last certificate
	sender   *stream.Sender // see [Replica.sender]
	inquiry  *inquiry
	adopting uint64 // the last number that it has proposed to adopt, until that is applied
	succession
	complainAt time.Time
}

// noteReign begins or ends a reign, as Raft has decided.
func (r *Replica) noteReign() {
	if r.reign != nil && (!r.log.Elected() || r.reign.term != r.log.Term()) {
		r.env.Log.Info("this replica no longer leads")
		r.reign = nil
		r.directory.Lead(false)
		r.root.Lead(false)
		for _, l := range r.links {
			l.attempt = attempt{}
		}
	}
	if r.reign != nil {
		return
	}
	if changes, ready := r.inheritance(); ready {
		r.env.Log.Info("this replica leads", "term", r.log.Term())
		r.reign = &reign{term: r.log.Term(), proposed: changes, forwarded: map[cosign.Hash]bool{}}
		r.reign.gate = gate.New(r.env, r.config.FS, gated{r}, r.config.Policy)
		r.directory.Lead(true)
		r.root.Lead(true)
		r.counters.Reigns++
	}
}

// inheritance reports whether this replica has been elected and can begin. It need
// not wait a round trip for the last leader's entries to be committed, if it can
// tell what they will come to. It returns the changes among them.
func (r *Replica) inheritance() (changes []*agenda.Change, ready bool) {
	if !r.log.Elected() || !r.log.Leading() && !r.log.CaughtUp() {
		return nil, false
	}
	for _, data := range r.log.Inherited() {
		entry, _ := agenda.Decode(data)
		switch e := entry.(type) {
		case *agenda.Change:
			changes = append(changes, e)
		case *agenda.Certify:
		default:
			return nil, false
		}
	}
	return changes, true
}

// propose offers an entry to the replicated log, and reports whether it was taken.
func (r *Replica) propose(e agenda.Entry) bool {
	taken := r.log.Propose(agenda.Encode(e), true)
	if taken {
		r.again()
	}
	return taken
}

// complain logs what keeps a leader from publishing, now and then.
func (r *Replica) complain(problem string, args ...any) {
	if !r.now.Before(r.reign.complainAt) {
		r.reign.complainAt = r.now.Add(30 * time.Second)
		r.env.Log.Error(problem, args...)
	}
}
