package authority

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// askClaimEvery is for a witness that has not answered, and summonEvery for a replica.
	askClaimEvery, summonEvery = 300 * time.Millisecond, 30 * time.Millisecond
	// resolveEvery bounds the looks at the answers.
	resolveEvery = 5 * time.Millisecond
	// replicasFor is how long a claim that is done waits for replicas that are in touch.
	replicasFor = 300 * time.Millisecond
	// calmFor is how long a renewal that is done waits for the old ballot's lodging, which it would have to repeat.
	calmFor = time.Second
)

// claiming is a replica's progress with a [paxos.Claim].
type claiming struct {
	*paxos.Claim
	question  wire.Claim  // its signature is zero until that is made
	askedAt   []time.Time // of each witness, for the question's nonce
	askAt     time.Time   // when any is next due
	summonAt  time.Time
	fetchAt   time.Time // when witnesses are next asked for a batch that they have reported
	summoned  int       // how often
	resolveAt time.Time // when the answers are next looked at
	doneAt    time.Time // since when only the replicas or the calm have been waited for; or zero
	labels    map[*wire.Label]*reading
	forgetful map[int]bool // the witnesses that have said so
	leftovers *wire.Taken  // see leftovers.go; or nil
	carrying
}

// A reading is the fetching of the orders that one label names.
type reading struct {
	reader *escrow.Reader // nil if they do not open
	orders *orders.Orders // nil until they have come
	void   bool
}

func (r *Replica) beginClaim() {
	roster, s := r.head.Roster, &r.standby
	var renews wire.Ballot
	if r.leading != nil {
		renews = r.leading.term.Ballot
	}
	b := wire.Ballot{Generation: roster.Generation, Count: termOf(r.candidacy.highest) + 1, Random: r.env.Rand.Uint64() >> 8}
	candidates := []wire.Member{r.member()}
	for _, n := range r.peers.InTouch(union(r.others, r.config.Replicas)) {
		if len(candidates) < wire.MaxReplicas && (r.leading == nil || slices.Contains(r.others, n.Peer)) {
			candidates = append(candidates, n.Member())
		}
	}
	r.claim = &claiming{Claim: paxos.NewClaim(b, renews, roster, candidates, s.plan.Edition.Recall, r.now), labels: map[*wire.Label]*reading{}, forgetful: map[int]bool{}}
	r.claim.question = wire.Claim{Ballot: b, Renews: renews}
	r.env.Log.Info("this replica claims the lead", "ballot", b, "renews", renews != wire.Ballot{})
}

// termOf returns a number that rises with each leader.
func termOf(b wire.Ballot) uint64 { return b.Count + b.Sub }

// beginHandDown takes the next sub-ballot that is this process's: each belongs to one member of the set, in turn.
// It promises that last of all, so that a replica which alone has lost the leader disturbs nobody.
func (r *Replica) beginHandDown() {
	set, b := r.standby.plan.Set, r.candidacy.highest
	for b.Sub++; set[b.Sub%uint64(len(set))] != r.member(); {
		b.Sub++
	}
	r.claim = &claiming{Claim: paxos.NewClaim(b, wire.Ballot{}, r.head.Roster, set, wire.Rank{}, r.now)}
}

// resumeHandDown takes the dropped one up again, if a standby's answer to it has come in good time.
// That standby cannot go back to the leader, and would wait for its own turn.
func (r *Replica) resumeHandDown(answered wire.Ballot) {
	c := r.candidacy.dropped
	if c == nil || r.claim != nil || r.leading != nil || r.now.Sub(c.Began) > handDownFor {
		return
	}
	if c.Ballot == answered && c.Ballot == r.candidacy.highest && c.Ballot.Above(r.standby.Promised) {
		r.claim = c
	}
}

func (r *Replica) tendClaim() {
	c := r.claim
	switch outbid := r.candidacy.highest.Above(c.Ballot); {
	case c.Roster != r.head.Roster:
		r.beginClaim()
		c = r.claim
	case outbid && (c.IsHandDown() || c.IsLost() || c.Answered.Count() >= c.Roster.Threshold && r.now.Sub(c.Began) > restampEvery):
		r.loseClaim()
		r.again()
		return
	}
	if !c.IsHandDown() {
		if !r.signClaim(c) {
			return // nobody is disturbed by a claimant whose signer is dead
		}
		r.promise(r.standby.Claimed(c.Ballot, c.Renews))
		r.askWitnesses(c)
		r.sendCouriers(c)
		r.blameForgetful(c)
	}
	r.summon(c)
	if r.now.Before(c.resolveAt) {
		r.due(c.resolveAt)
		return
	}
	c.resolveAt = r.now.Add(resolveEvery)
	r.due(r.now.Add(summonEvery))
	if f := r.resolve(c); f != nil {
		r.claim = nil
		r.takeOver(c, f)
	}
}

func (r *Replica) noteForgetful(from core.Peer) {
	if c := r.claim; c != nil && !c.IsHandDown() {
		if i, listed := c.Roster.Index(string(from)); listed {
			c.forgetful[i] = true
		}
	}
}

// blameForgetful says so if the claim lacks only witnesses that no replica can readmit before it leads.
func (r *Replica) blameForgetful(c *claiming) {
	if r.leading != nil || r.now.Sub(c.Began) < carryAfter {
		return
	}
	maps.DeleteFunc(c.forgetful, func(i int, _ bool) bool { return c.Answered.Has(i) })
	if short := c.Roster.Threshold - c.Answered.Count(); short > 0 && len(c.forgetful) >= short {
		r.complain(fmt.Sprintf(`no replica can lead, because %d witnesses are forgetful, and too few others answer: bring back any that are down, or else see "halden witness end-sit-out"`, len(c.forgetful)))
	}
}

// summon asks the replicas that have not promised, and now and then those that have: they may have let go of what they named.
func (r *Replica) summon(c *claiming) {
	c.ForgetReplicas(func(s paxos.Standing) bool {
		n, inTouch := r.peers.Last(s.Peer)
		return s.Peer != r.env.Self && (!inTouch || n.Life != s.Life) && r.now.Sub(c.Began) > replicasFor
	})
	if r.now.Before(c.summonAt) {
		r.due(c.summonAt)
		return
	}
	m := &wire.Summons{Ballot: c.Ballot, Renews: c.Renews}
	for _, n := range r.peers.InTouch(r.peers.Speaking()) {
		if !c.HasHeard(n.Member()) || c.summoned%16 == 0 {
			r.env.Net.Send(m, n.Peer)
		}
	}
	c.summonAt, c.summoned = r.now.Add(summonEvery), c.summoned+1
	r.due(c.summonAt)
}

func (r *Replica) onStanding(from core.Peer, m *wire.Standing) {
	if !isWellFormed(&m.Plan) {
		return
	}
	r.sawBallot(m.Promised)
	r.resumeHandDown(m.Ballot)
	if r.claim == nil || m.Ballot != r.claim.Ballot {
		return
	}
	if m.Promised != m.Ballot {
		r.loseClaim()
		return
	}
	r.claim.HearReplica(from, m)
	r.claim.resolveAt = time.Time{}
}

// signClaim reports whether the signer has done its part.
func (r *Replica) signClaim(c *claiming) bool {
	q := &c.question
	return (r.seals.Ready(c.Roster) || r.keyFor(c.Roster).seed.varies) && (q.Signature != [64]byte{} || copy(q.Signature[:], r.sign(c.Roster, new(q.Warrant()).Signed(c.Roster))) > 0)
}

// askWitnesses asks those whose turn has come.
func (r *Replica) askWitnesses(c *claiming) {
	q := &c.question
	if q.Nonce != c.Nonce {
		q.Nonce, c.askedAt, c.askAt = c.Nonce, make([]time.Time, len(c.Roster.Witnesses)), time.Time{}
	}
	if r.now.Before(c.askAt) {
		r.due(c.askAt)
		return
	}
	priority := pacer.Draft
	if r.leading != nil && r.stalledFor() < overdueAfter && c.Roster == r.leading.term.Roster {
		priority = pacer.Change // the ticks go on, and come first
	}
	q.Published, q.Orders, c.askAt = r.head.Number, r.standby.plan.Edition.Rank, r.now.Add(askClaimEvery)
	m := new(*q)
	for i, at := range c.askedAt {
		switch due := at.Add(askClaimEvery); {
		case c.Answered.Has(i):
		case due.After(r.now):
			c.askAt = core.Earliest(c.askAt, due)
		case !r.pacer.Ready(priority):
			c.askAt = r.pacer.ReadyAt(priority)
			r.due(c.askAt)
			return
		default:
			c.askedAt[i] = r.now
			r.pacer.Send(m, core.Witness(c.Roster, i))
		}
	}
	r.due(c.askAt)
}

func (r *Replica) onPromise(from core.Peer, m *wire.Promise) {
	c := r.claim
	if c == nil || c.IsHandDown() {
		return
	}
	// The witness leaves out all that its certificate covers, so its answer counts only if the replica knows that much to be published.
	if i, listed := c.Roster.Index(string(from)); listed && c.Awaits(i, m.Nonce) && (len(m.Certificate) == 0 || r.hearCertificate(from, m.Certificate)) && r.claim == c {
		r.sawBallot(c.Hear(r.env, i, m, r.head.Number))
	}
}

// resolve returns what the replica must take over, once it can begin.
func (r *Replica) resolve(c *claiming) *paxos.Findings {
	g := r.leading
	if g != nil && !r.sendPlan() {
		return nil
	}
	c.HearReplica(r.env.Self, r.standing(c.Ballot))
	f := c.Resolve(source{r, c}, r.head, r.config.Replicas, r.now)
	if f == nil || r.headIsHearsay() || !r.coversKnown(c, f) || !r.hasFolders(f) || !r.chooseOrders(f) {
		return nil
	}
	leftovers, ready := r.fetchLeftovers(f)
	if !ready {
		return nil
	}
	c.leftovers = leftovers
	if c.IsHandDown() {
		return f
	}
	c.doneAt = cmp.Or(c.doneAt, r.now)
	silent, trip := false, r.quorumTrip()
	for _, m := range c.Candidates {
		if n, inTouch := r.peers.Last(core.Peer(m.Name)); inTouch && n.Life == m.Life && !c.HasHeard(m) && n.Fresh(r.now) {
			silent, trip = true, max(trip, n.Trip*time.Duration(rank(g != nil))) // a renewal holds up no tick
		}
	}
	if waited := r.now.Sub(c.doneAt); silent && (waited < replicasFor+trip || f.Edition.Ballot.IsOld()) ||
		g != nil && g.term.Lodging() && g.term.Waited() < overdueAfter && !r.lacksSet() && waited < calmFor {
		return nil
	}
	return f
}

// coversKnown reports whether the findings lead to the newest statement that is known to be certified.
// Within a window of that, the statements may be at hand only as reports: whoever showed it need not give the rest.
// If they do not, the ledger must get there, even if that statement is pending: later orders may hide the plan that has it.
func (r *Replica) coversKnown(c *claiming, f *paxos.Findings) bool {
	if min(r.head.Number+c.MayCertifyAgain(r.now), f.Lodged) >= r.known {
		return true
	}
	i := r.known - r.head.Number - 1
	if i >= uint64(len(f.Chain)) || r.known <= r.vouched || r.shown == nil || f.Chain[i].Tip.Checkpoint != r.shown.Checkpoint {
		r.catchup.Reach(r.known, "")
		return false
	}
	f.Lodged = max(f.Lodged, r.known)
	return true
}

// source is a replica as its claim sees it.
type source struct {
	*Replica
	*claiming
}

func (r source) Extend(before *ledger.Tip, o *paxos.Report) (*ledger.Tip, error) {
	if l := r.pendingAt(o.Statement.Number); l != nil && bytes.Equal(l.Bytes, o.Bytes) {
		return l.tip, nil
	}
	r.keepPayload(o.Statement.Changes, o.Changes)
	from := func() []core.Peer { return append(escrow.Draw(r.env.Rand, o.Holders), r.neighbours()...) }
	if it := r.blobs.find(o.Statement.Batch); it != nil && it.data == nil && len(o.Holders) > 0 && !r.now.Before(r.fetchAt) {
		it.retryAt, r.fetchAt = time.Time{}, r.now.Add(refetchAfter) // the plan and the backlog name it too, and ask only replicas
	}
	return r.extend(before, o.Bytes, o.Statement, from)
}

func (r source) Planned(p *wire.Plan, holder core.Peer) *orders.Orders {
	if p.Rank == r.standby.plan.Rank && p.Orders == r.standby.plan.Orders {
		return r.standby.orders
	}
	r.release(p.Head, p.Feed, holder)
	r.gather(p, holder)
	return r.ordersOf(p, holder)
}

func (r source) Escrowed(l *wire.Label, holders []core.Peer) (_ *orders.Orders, void bool) {
	if !r.seals.Ready(r.Roster) {
		return nil, r.config.Rebuild // its signatures vary, so it can lead only with the orders of a plan
	}
	w := r.labels[l]
	if w == nil {
		w = &reading{reader: r.seals.Open(r.Roster, l)}
		w.void = w.reader == nil && (r.config.Rebuild || !l.SignedBy(r.Roster))
		r.labels[l] = w
	}
	if r.TheftIsDeclared() {
		if sealed, sure := r.seals.NextVouches(r.Roster.Origin, l); !sealed {
			return nil, sure
		}
	}
	if w.reader == nil && !w.void {
		r.complain("the witnesses hold orders that this replica's signer cannot open: bring back the ssh-agent that was used before, or start with --rebuild to go on without them, and then check the tokens and the replicas; if the key is stolen, declare that")
	}
	if w.reader != nil && w.orders == nil && !w.void {
		r.read(w, l, holders)
	}
	if w.orders == nil || w.void {
		return nil, w.void
	}
	if r.head.Number < l.Head {
		r.catchup.Hint(l.Head, holders[r.env.Rand.IntN(len(holders))])
		return nil, false
	}
	return w.orders, false
}

func (r source) read(w *reading, l *wire.Label, holders []core.Peer) {
	entries, whole, err := w.reader.Read(r.env, r.fetcher, holders)
	switch {
	case !whole || err != nil:
	case l.Ballot.IsOld() && r.config.Converter != nil:
		w.orders, err = r.config.Converter.Read(entries, r.env.Clock.Wall(), max(r.head.Number, r.known)+r.statementsIn(bindsFor))
	default:
		w.orders, err = orders.FromEntries(entries)
	}
	if w.void = err != nil; w.void {
		r.env.Log.Error("the authority's key has sealed orders that make no sense, so somebody else has it: change it", "error", err)
	}
}
