package witness

import (
	"errors"
	"slices"
	"sort"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// Bounds on the candidates that the witness holds besides its own votes.
const (
	maxCandidates = 8 * cosign.Window
	maxAtNumber   = 4
)

// A candidate is a statement past the certified head that the authority has
// stamped. Being one promises nothing: only a vote binds the witness.
type candidate struct {
	wire.Proposal                   // Changes is nil until they are known
	statement     *cosign.Statement // parsed; never nil
	listed        *wire.Proposal    // one whose Parts are not all here yet, or nil
	from          core.Peer         // who last sent it, and may have what it lacks
	since         time.Time         // when it was first seen
	// live says that someone may have signed it: it came with a fresh stamp, or a
	// peer reported it.
	live bool

	// Once its parent and its payload are known, one of these is set.
	tip   *ledger.Tip
	fault error // why it can never be signed

	// asked is the stamp on which a piece is wanted, and held says what the
	// witness is waiting for before it can answer.
	asked *cosign.Stamp
	held  Refusal
}

func (c *candidate) number() uint64 { return c.Stamp.Number }

func (c *candidate) hasChanges() bool { return len(c.Changes) == c.statement.Changes.Size }

// A pool holds the candidates in order of number, and of arrival within one. With
// an honest authority they are one chain, perhaps with gaps.
type pool []*candidate

// at returns the candidates with that number.
func (p pool) at(number uint64) pool {
	first := sort.Search(len(p), func(i int) bool { return p[i].number() >= number })
	return p[first:p.upTo(number)]
}

// upTo counts the candidates with numbers up to number.
func (p pool) upTo(number uint64) int {
	return sort.Search(len(p), func(i int) bool { return p[i].number() > number })
}

// find returns the candidate that s is a stamp of, or nil.
func (p pool) find(s *cosign.Stamp) *candidate {
	for _, c := range p.at(s.Number) {
		if sameClaim(&c.Stamp, s) {
			return c
		}
	}
	return nil
}

// sameClaim reports whether two stamps of one number differ at most in their time.
func sameClaim(a, b *cosign.Stamp) bool {
	return a.Root == b.Root && a.Statement == b.Statement && a.Roster == b.Roster
}

// valid returns the valid candidate that brings the log to root, or nil.
func (p pool) valid(number uint64, root cosign.Hash) *candidate {
	for _, c := range p.at(number) {
		if c.tip != nil && c.tip.Root == root {
			return c
		}
	}
	return nil
}

// branch returns c, which must have been examined, after its ancestors past head.
func (p pool) branch(head *ledger.Tip, c *candidate) []*candidate {
	branch := make([]*candidate, c.number()-head.Number)
	for i := len(branch) - 1; i >= 0; i-- {
		if c == nil {
			return branch[i+1:] // only a faulty statement has no parent
		}
		branch[i], c = c, p.valid(c.number()-1, c.statement.History)
	}
	return branch
}

// admit makes a candidate of a proposal that is known to be the authority's. It
// returns nil if the statement is malformed or there is no room.
func (w *Witness) admit(from core.Peer, p *wire.Proposal) *candidate {
	c := w.pool.find(&p.Stamp)
	if c == nil {
		statement, err := cosign.ParseStatement(p.Statement)
		if err != nil {
			return nil
		}
		c = &candidate{statement: statement, since: w.env.Clock.Now()}
		c.Stamp, c.Statement = p.Stamp, p.Statement
		w.contradict(&p.Stamp)
		if !w.makeRoom(c) {
			return nil
		}
		w.pool = slices.Insert(w.pool, w.pool.upTo(c.number()), c)
	}
	w.takeChanges(c, from, p)
	c.from, w.eagerUntil = from, w.env.Clock.Now().Add(cosign.Freshness)
	return c
}

// makeRoom drops a candidate if c would break a bound, and reports whether c fits.
func (w *Witness) makeRoom(c *candidate) bool {
	spare := func(o *candidate) bool { return o.tip == nil && !w.votedFor(o) }
	among := w.pool.at(c.number())
	if len(among) < maxAtNumber {
		if len(w.pool) < maxCandidates+len(w.record.votes) {
			return true
		}
		among = w.pool
	}
	// A witness that is far behind has most use for the newest, so the oldest goes.
	i := slices.IndexFunc(among, spare)
	if i < 0 {
		return w.votedFor(c)
	}
	oldest := among[i]
	w.giveUp(oldest)
	w.pool = slices.DeleteFunc(w.pool, func(o *candidate) bool { return o == oldest })
	return true
}

// votedFor reports whether c is one of the witness's votes. The authority can stamp the same
// statement with any number of false roots, and those are not.
func (w *Witness) votedFor(c *candidate) bool {
	v := w.record.voted[c.number()]
	return v != nil && sameClaim(&v.Stamp, &c.Stamp)
}

// parentOf returns the state of the log that c says it extends. Right after the
// head there is only one that it may.
func (w *Witness) parentOf(c *candidate) *ledger.Tip {
	if c.number() == w.head.Number+1 {
		return w.head
	}
	if parent := w.pool.valid(c.number()-1, c.statement.History); parent != nil {
		return parent.tip
	}
	return nil
}

var errWrongStamp = errors.New("the stamp names a log or a roster that the statement does not")

// examine applies c to its parent, once, as soon as it has all that this takes.
// It reports whether c has been examined.
func (w *Witness) examine(c *candidate) bool {
	if c.tip != nil || c.fault != nil {
		return true
	}
	parent := w.parentOf(c)
	if parent == nil {
		// The log moves on while a witness catches up. Each statement whose changes were sent
		// for only at its turn would take round trips of its own.
		if c.asked != nil && w.catchup.Behind() && w.roomToHold(c) {
			w.gatherChanges(c)
		}
		return false
	}
	var batch ledger.Batch
	var ok bool
	if c.statement.History != parent.Root {
		c.fault = ledger.ErrFork // no need to wait for a payload
	} else if batch, ok = w.batchOf(c); !ok {
		return false
	} else if tip, err := parent.ExtendWith(c.Statement, batch, c.Changes); err != nil {
		c.fault = err
	} else if tip.Checkpoint != c.Stamp.Checkpoint || c.statement.Roster != c.Stamp.Roster {
		c.fault = errWrongStamp
	} else {
		c.tip = tip
	}
	if c.fault != nil {
		w.proveFault(c, parent, w.env.Work.Concat(batch.Data(), c.Changes))
		return true
	}
	if c.number() > w.lastStamp.Number {
		w.lastStamp = c.Stamp
	}
	if c.statement.Handover != nil {
		w.admitRosters(c.tip.Roster) // the newcomers will soon be sampling
	}
	return true
}

// prune drops the candidates that the head has passed, and takes the tips from
// those on a branch that lost, so that they are examined again and found out.
func (w *Witness) prune(head *ledger.Tip) {
	passed := w.pool[:w.pool.upTo(head.Number)]
	for _, c := range passed {
		w.giveUp(c)
		w.judgePassed(&c.Stamp)
	}
	w.pool = slices.Delete(w.pool, 0, len(passed))
	for _, c := range w.pool {
		if c.tip == nil {
			continue
		}
		if parent := w.parentOf(c); parent == nil || parent.Root != c.statement.History {
			c.tip = nil
		}
	}
}
