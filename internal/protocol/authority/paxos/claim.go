package paxos

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// withheldAfter is how long those who report a stamp have to give its changes, with ten seconds more for each megabyte.
// With up to a quarter of liars an honest witness has them, and the wait decides nothing.
const withheldAfter = 30 * time.Second

// A Source is what a claim needs of its replica. Its methods send for what is missing.
type Source interface {
	// Extend returns the tip after a reported statement, or nil until all its payload is at hand.
	Extend(before *ledger.Tip, o *Report) (*ledger.Tip, error)
	// Escrowed returns the orders that a label names, or nil until they are at hand. If it is void they never count.
	Escrowed(l *wire.Label, holders []core.Peer) (o *orders.Orders, void bool)
	// Planned returns the orders of a replica's plan, or nil until those are at hand.
	Planned(p *wire.Plan, holder core.Peer) *orders.Orders
	// Denied reports whether those replicas have all said that they lack the payload of a statement.
	Denied(o *Report, by []Standing) bool
}

// A Claim gathers the answers to one ballot. With a sub-ballot it is a hand-down, which asks no witness.
type Claim struct {
	// BesideEarlyService is the replica's word that another runs 0.8.0: see [Claim.MayCertifyAgain].
	BesideEarlyService bool

	Ballot, Renews wire.Ballot
	Roster         *cosign.Roster
	Began          time.Time
	// Candidates are the processes that may be of the set: those that ran when the claim began, or in a hand-down the set itself.
	Candidates []wire.Member

	Nonce    uint64     // an answer counts only if it repeats this
	Answered cosign.Set // the witnesses that have
	Refused  cosign.Set // those that have shown a higher ballot
	knew     wire.Rank  // the last recall that was known when they were asked
	enoughAt time.Time  // since when a threshold of answers have counted; or zero

	reports   []*Report
	labels    []*escrowed // highest first
	standings []Standing  // at most one for each replica
}

// A Report is a statement that is stamped, or kept as a draft.
type Report struct {
	Statement *cosign.Statement
	Bytes     []byte
	Changes   []byte        // what a holder has enclosed, if that is all its changes
	Holders   []core.Peer   // who may have its payload
	Planned   *wire.Planned // nil unless the newest plan has it
	Tip       *ledger.Tip   // the log after it, once it has been tried

	ballot  wire.Ballot // the highest under which it was drafted, or [stamped]
	namedBy []int       // the witnesses among Holders
	misfit  *ledger.Tip // a statement that it does not follow, or nil
	sought  time.Time   // since when its payload has been asked for; or zero
}

// stamped stands for the ballot of a statement whose stamp has been seen. It outranks every draft.
var stamped = wire.Ballot{Generation: math.MaxUint64}

type escrowed struct {
	label   wire.Label
	holders []core.Peer
	namedBy []int
}

// A Standing is a replica's promise.
type Standing struct {
	*wire.Standing
	Peer core.Peer
}

// NewClaim returns a claim that nobody has answered. knew is the last recall that the replica knows of.
func NewClaim(ballot, renews wire.Ballot, roster *cosign.Roster, candidates []wire.Member, knew wire.Rank, now time.Time) *Claim {
	c := &Claim{Ballot: ballot, Renews: renews, Roster: roster, Began: now, Candidates: candidates, Nonce: ballot.Random, Refused: cosign.NewSet(len(roster.Witnesses))}
	c.askAgain(knew)
	return c
}

// askAgain counts only the answers from now on. What the earlier ones have shown stays true.
func (c *Claim) askAgain(knew wire.Rank) {
	c.Nonce = c.Nonce + 1
	c.Answered = cosign.NewSet(len(c.Roster.Witnesses))
	c.knew = knew
	c.enoughAt = time.Time{}
}

// IsHandDown reports whether c takes over from a leader of its own claim.
func (c *Claim) IsHandDown() bool { return c.Ballot.Sub > 0 }

// Awaits reports whether an answer with that nonce from a witness would be news.
func (c *Claim) Awaits(witness int, nonce uint64) bool {
	return nonce == c.Nonce && !c.Answered.Has(witness)
}

// Hear takes a witness's answer, whose certificate has been dealt with. It ignores all that no statement past head needs.
// One that shows a higher ballot is a refusal, and it returns that ballot.
func (c *Claim) Hear(env core.Env, witness int, m *wire.Promise, head uint64) (higher wire.Ballot) {
	peer := core.Witness(c.Roster, witness)
	for _, p := range m.Stamped {
		if p.Stamp.Number <= head || p.Stamp.Statement != cosign.LeafHash(p.Statement) || p.Stamp.Roster != c.Roster.ID() {
			continue
		}
		if o := c.find(p.Statement); (o == nil || o.ballot != stamped) && env.Crypto.CheckStamp(c.Roster, &p.Stamp) != nil {
			return c.silence(witness) // to check all that 500 liars can list would take 6 s
		}
		c.note(p.Statement, p.Changes, stamped, peer, witness)
	}
	for _, d := range m.Drafts {
		s, err := cosign.ParseStatement(d.Statement)
		if err != nil || s.Number <= head || s.Roster != c.Roster.ID() {
			continue
		}
		if o := c.find(d.Statement); (o == nil || d.Ballot.Above(o.ballot) || d.Ballot.Above(c.Ballot)) && !d.SignedBy(c.Roster) {
			return c.silence(witness)
		}
		if d.Ballot.Above(c.Ballot) {
			c.Refused.Add(witness)
			return d.Ballot
		}
		c.note(d.Statement, d.Changes, d.Ballot, peer, witness)
	}
	for _, l := range m.Orders {
		if l.Ballot.Above(c.Ballot) {
			c.Refused.Add(witness)
			if !l.SignedBy(c.Roster) {
				return wire.Ballot{}
			}
			return l.Ballot
		}
		c.noteLabel(l, peer, witness)
	}
	c.Answered.Add(witness)
	return wire.Ballot{}
}

// silence has a witness that lies count as one that has refused.
func (c *Claim) silence(witness int) wire.Ballot {
	c.Refused.Add(witness)
	return wire.Ballot{}
}

func (c *Claim) find(statement []byte) *Report {
	if i := slices.IndexFunc(c.reports, func(o *Report) bool { return bytes.Equal(o.Bytes, statement) }); i >= 0 {
		return c.reports[i]
	}
	return nil
}

// report returns that of a statement, or nil if it is malformed.
func (c *Claim) report(statement []byte) *Report {
	o := c.find(statement)
	if o != nil {
		return o
	}
	if s, err := cosign.ParseStatement(statement); err == nil {
		o = &Report{Statement: s, Bytes: statement}
		c.reports = append(c.reports, o)
	}
	return o
}

// note takes a witness's word that it has a statement. The authority has signed that ballot, or a higher one.
func (c *Claim) note(statement, changes []byte, ballot wire.Ballot, peer core.Peer, witness int) {
	o := c.report(statement)
	if o == nil {
		return
	}
	if ballot.Above(o.ballot) {
		o.ballot = ballot
	}
	o.Holders, o.namedBy = append(o.Holders, peer), append(o.namedBy, witness)
	if d := o.Statement.Changes; o.Changes == nil && len(changes) > 0 && d.Size == len(changes) && d == cosign.DigestOf(changes) {
		o.Changes = changes
	}
}

func (c *Claim) noteLabel(l wire.Label, peer core.Peer, witness int) {
	i, found := slices.BinarySearchFunc(c.labels, &l, func(e *escrowed, l *wire.Label) int {
		return cmp.Or(l.JudgedEdition().Compare(e.label.JudgedEdition().Rank), bytes.Compare(wire.Marshal(l), wire.Marshal(&e.label)))
	})
	if !found {
		c.labels = slices.Insert(c.labels, i, &escrowed{label: l})
	}
	e := c.labels[i]
	e.holders, e.namedBy = append(e.holders, peer), append(e.namedBy, witness)
}

// HearReplica takes a replica's promise, in place of any that it has given before.
func (c *Claim) HearReplica(from core.Peer, m *wire.Standing) {
	c.ForgetReplicas(func(s Standing) bool { return s.Peer == from })
	c.standings = append(c.standings, Standing{m, from})
}

// ForgetReplicas takes back promises, so that no plan is waited for whose holder has gone.
func (c *Claim) ForgetReplicas(gone func(Standing) bool) {
	c.standings = slices.DeleteFunc(c.standings, gone)
}

// HasHeard reports whether that process has promised.
func (c *Claim) HasHeard(m wire.Member) bool {
	return slices.ContainsFunc(c.standings, func(s Standing) bool { return string(s.Peer) == m.Name && s.Life == m.Life })
}

// Ahead returns the replicas that have promised, and have a newer plan than own.
func (c *Claim) Ahead(own wire.Rank) (ahead []core.Peer) {
	for _, s := range c.standings {
		if s.Plan.Above(own) {
			ahead = append(ahead, s.Peer)
		}
	}
	return ahead
}

// Set returns the candidates that have promised.
func (c *Claim) Set() []wire.Member {
	return slices.DeleteFunc(slices.Clone(c.Candidates), func(m wire.Member) bool { return !c.HasHeard(m) })
}

// IsLost reports whether a threshold have answered or refused, and too few can still answer. Nobody claims again
// before, so a claimant that reaches few witnesses disturbs a leader once.
func (c *Claim) IsLost() bool {
	heard := slices.Clone(c.Answered)
	for i := range c.Refused.All() {
		heard.Add(i)
	}
	return heard.Count() >= c.Roster.Threshold && c.Answered.Count() < c.Roster.Threshold
}

// Findings are what a leader must take over.
type Findings struct {
	Chain  []*Report // the statements after the head, each with its tip
	Lodged uint64    // up to here they may have been stamped, and need no lodging

	Edition    wire.Edition
	Orders     *orders.Orders
	OwnOrders  bool       // they are those of Newest, and no witness has higher ones
	Newest     Standing   // has the newest plan
	Standings  []Standing // all that count
	Set        []wire.Member
	Firm       bool
	Straggled  bool // it had to wait for more witnesses, who did not come
	Unanswered int
}

// Resolve returns the findings once the claim is done, and otherwise nil. head is that of the ledger. listed is for orders that list no replica.
func (c *Claim) Resolve(src Source, head *ledger.Tip, listed []core.Peer, now time.Time) *Findings {
	f := &Findings{Standings: c.standings, Set: c.Set()}
	f.Newest = slices.MaxFunc(c.standings, func(a, b Standing) int { return a.Plan.Compare(b.Plan.Rank) })
	plan, counted := &f.Newest.Plan, slices.Clone(c.Answered)
	f.Edition, f.Orders, f.OwnOrders = plan.Edition, src.Planned(plan, f.Newest.Peer), true
	if f.Orders == nil {
		return nil
	}
	c.findOrders(src, f, counted)
	if !askedInTime(c.knew, f.Edition) && !c.IsHandDown() {
		c.askAgain(f.Edition.Recall)
		return nil
	}
	if head.Number+c.MayCertifyAgain(now) < plan.Head || head.Number < f.Edition.Head || !c.findChain(src, f, head, counted, now) {
		return nil
	}
	if c.IsHandDown() {
		if !hasSucceeded(c.Candidates, len(f.Set), plan.Ballot, c.Ballot) {
			return nil
		}
		f.Set = c.Candidates
		return f
	}
	if !claimIsDone(c.Roster, counted.Count()) {
		return nil
	}
	if c.enoughAt.IsZero() {
		c.enoughAt = now
	}
	if len(f.Orders.Replicas) > 0 {
		listed = f.Orders.Replicas
	}
	heard := slices.DeleteFunc(slices.Clone(f.Set), func(m wire.Member) bool { return !slices.Contains(listed, core.Peer(m.Name)) })
	wide, heardMost := isWide(c.Roster, counted.Count()), IsMost(len(heard), len(listed))
	f.Firm = isFirm(wide, heardMost)
	f.Straggled = needsStragglers(wide, !c.Renews.IsOld(), heardMost)
	f.Unanswered = len(c.Roster.Witnesses) - counted.Count()
	if f.Straggled && now.Sub(c.enoughAt) < stragglersFor {
		return nil
	}
	return f
}

// findOrders takes the highest orders that are at hand. The witnesses that name higher ones do not count.
func (c *Claim) findOrders(src Source, f *Findings, counted cosign.Set) {
	for _, e := range c.labels {
		if !e.label.JudgedEdition().Above(f.Edition.Rank) {
			return
		}
		switch o, void := src.Escrowed(&e.label, e.holders); {
		case o != nil:
			f.Edition = e.label.JudgedEdition()
			f.Orders = o
			f.OwnOrders = false
		case !void:
			for _, i := range e.namedBy {
				counted.Remove(i)
			}
		}
	}
}

// findChain is rule 4. It starts from all that is known to be stamped, and then adopts the highest draft at each next number,
// until one is missing or does not follow. It reports false while it must wait. The witnesses that name a higher draft than is at hand do not count.
func (c *Claim) findChain(src Source, f *Findings, head *ledger.Tip, counted cosign.Set, now time.Time) bool {
	f.Lodged = head.Number
	for before := head; before.Roster.ID() == head.Roster.ID() || f.Newest.Plan.Lodged > before.Number; {
		var next *Report
		for _, o := range c.rivalsAt(before.Number+1, f) {
			tip, follows := c.try(src, before, o.Report)
			if tip != nil {
				next = o.Report
			} else if !follows && o.ballot == stamped {
				continue // only a thief stamps that
			} else if follows {
				if c.awaits(src, f, o, now) {
					return false
				}
				for _, i := range o.namedBy {
					counted.Remove(i)
				}
				continue
			}
			if tip != nil && o.ballot == stamped {
				f.Lodged = tip.Number
			}
			break
		}
		if next == nil {
			break
		}
		f.Chain, before = append(f.Chain, next), next.Tip
	}
	return true
}

// awaits reports whether the claim cannot end without the payload of o. Full disks can take a plan, and not its batch.
// The draft then counts for as much as if those disks were lost: if it was lodged, witnesses name it.
func (c *Claim) awaits(src Source, f *Findings, o rival, now time.Time) bool {
	if o.Planned == nil {
		return o.ballot == stamped && !o.withheld(now)
	}
	return o.ballot == stamped || c.IsHandDown() || !src.Denied(o.Report, f.Standings)
}

// A rival is a report with the ballot that it has once the newest plan is counted.
type rival struct {
	*Report
	ballot wire.Ballot
}

// rivalsAt returns the statements with that number that neither the orders nor that plan hide, highest ballot first.
func (c *Claim) rivalsAt(number uint64, f *Findings) (rivals []rival) {
	plan := &f.Newest.Plan
	var planned *Report
	if number > plan.Head && number <= plan.Top() {
		planned = c.report(plan.Pending[number-plan.Head-1].Bytes)
	}
	for _, o := range c.reports {
		if o.Statement.Number != number {
			continue
		}
		ballot := o.ballot
		o.Planned = nil
		if o == planned {
			o.Planned = &plan.Pending[number-plan.Head-1]
			if number <= plan.Lodged {
				ballot = stamped
			} else if plan.Ballot.Above(ballot) {
				ballot = plan.Ballot
			}
		}
		if (o == planned || len(o.namedBy) > 0) && !hides(f.Edition.Ballot, ballot) && !hides(plan.Ballot, ballot) {
			rivals = append(rivals, rival{o, ballot})
		}
	}
	slices.SortStableFunc(rivals, func(a, b rival) int {
		return cmp.Or(b.ballot.Compare(a.ballot), cmp.Compare(len(b.namedBy), len(a.namedBy)))
	})
	return rivals
}

// try returns the log after o, if that is at hand. One whose payload does not give its root does not follow.
func (c *Claim) try(src Source, before *ledger.Tip, o *Report) (tip *ledger.Tip, follows bool) {
	if o.Statement.History != before.Root || o.misfit != nil && o.misfit.Root == before.Root {
		return nil, false
	}
	if o.Tip == nil {
		var err error
		o.Tip, err = src.Extend(before, o)
		if err != nil {
			o.misfit = before
			return nil, false
		}
	}
	return o.Tip, true
}

// withheld reports whether the holders of o have had their time.
func (o *Report) withheld(now time.Time) bool {
	if o.sought.IsZero() {
		o.sought = now
	}
	return now.Sub(o.sought) > withheldAfter+time.Duration(o.Statement.PayloadSize())*10*time.Microsecond
}
