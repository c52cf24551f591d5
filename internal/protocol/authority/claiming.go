package authority

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/canvass"
	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/standby"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// resolveEvery bounds the looks at the answers.
	resolveEvery = 5 * time.Millisecond
	// calmFor is how long a renewal that is done waits for the old ballot's lodging, which it would have to repeat.
	calmFor = time.Second
)

// claiming is a replica's progress with a [paxos.Claim].
type claiming struct {
	*canvass.Canvass
	fetchAt   time.Time // when witnesses are next asked for a batch that they have reported
	resolveAt time.Time // when the answers are next looked at
	doneAt    time.Time // since when only the replicas or the calm have been waited for; or zero
	labels    map[*wire.Label]*reading
	leftovers *wire.Taken // see leftovers.go; or nil
}

// A reading is the fetching of the orders that one label names.
type reading struct {
	reader *escrow.Reader // nil if they do not open
	orders *orders.Orders // nil until they have come
	void   bool

	unreadable error // the key has sealed them, and this release does not understand them
}

func (r *Replica) beginClaim() {
	roster, s := r.head.Roster, r.standby
	var renews wire.Ballot
	if r.leading != nil {
		renews = r.leading.term.Ballot
	}
	b := wire.Ballot{Generation: roster.Generation, Count: termOf(r.election.Highest()) + 1, Random: r.env.Rand.Uint64() >> 8}
	candidates := []wire.Member{r.peers.Member()}
	for _, n := range r.peers.InTouch(peers.Union(r.others, r.config.Replicas)) {
		if len(candidates) < wire.MaxReplicas && (r.leading == nil || slices.Contains(r.others, n.Peer)) {
			candidates = append(candidates, n.Member())
		}
	}
	r.claim = r.newClaiming(paxos.NewClaim(b, renews, roster, candidates, s.Plan.Edition.Recall, r.now))
	r.env.Log.Info("this replica claims the lead", "ballot", b, "renews", renews != wire.Ballot{})
}

func (r *Replica) newClaiming(c *paxos.Claim) *claiming {
	config := canvass.Config{Env: r.env, Pacer: r.pacer, Peers: r.peers, Signer: r.signer, Due: r.due}
	return &claiming{Canvass: canvass.New(config, c), labels: map[*wire.Label]*reading{}}
}

// termOf returns a number that rises with each leader.
func termOf(b wire.Ballot) uint64 { return b.Count + b.Sub }

// beginHandDown takes the next sub-ballot that is this process's: each belongs to one member of the set, in turn.
// It promises that last of all, so that a replica which alone has lost the leader disturbs nobody.
func (r *Replica) beginHandDown() {
	set, b := r.standby.Plan.Set, r.election.Highest()
	for b.Sub++; set[b.Sub%uint64(len(set))] != r.peers.Member(); {
		b.Sub++
	}
	r.claim = r.newClaiming(paxos.NewClaim(b, wire.Ballot{}, r.head.Roster, set, wire.Rank{}, r.now))
}

// resumeHandDown takes the dropped one up again, if a standby's answer to it has come in good time, or the leader has gone after all.
// That standby cannot go back to the leader, and would wait for its own turn.
func (r *Replica) resumeHandDown(answered wire.Ballot) {
	c := r.dropped
	if c == nil || r.claim != nil || r.leading != nil || r.led() && r.now.Sub(c.Began) > election.HandDownFor {
		return
	}
	if c.Ballot == answered && c.Ballot == r.election.Highest() && c.Ballot.Above(r.standby.Promised) {
		r.claim = c
	}
}

func (r *Replica) tendClaim() {
	c := r.claim
	switch outbid := r.election.Highest().Above(c.Ballot); {
	case c.Roster != r.head.Roster:
		r.beginClaim()
		c = r.claim
	case outbid && (c.IsHandDown() || c.IsLost() || c.Answered.Count() >= c.Roster.Threshold && r.now.Sub(c.Began) > timing.Restamp):
		r.loseClaim()
		r.again()
		return
	}
	if !c.IsHandDown() {
		if !r.seals.Ready(c.Roster) && r.signer.State(c.Roster) != signer.Varies || !c.Sign() {
			return // nobody is disturbed by a claimant whose signer is dead
		}
		r.promise(r.standby.Claimed(c.Ballot, c.Renews))
		r.askWitnesses(c)
	}
	c.Summon(r.now)
	if r.now.Before(c.resolveAt) {
		r.due(c.resolveAt)
		return
	}
	c.resolveAt = r.now.Add(resolveEvery)
	r.due(r.now.Add(canvass.SummonEvery))
	if f := r.resolve(c); f != nil {
		r.claim = nil
		r.takeOver(c, f)
	}
}

// askWitnesses is for a claim that is signed.
func (r *Replica) askWitnesses(c *claiming) {
	priority := pacer.Draft
	if r.leading != nil && r.stalledFor() < timing.Overdue && c.Roster == r.leading.term.Roster {
		priority = pacer.Change // the ticks go on, and come first
	}
	c.AskWitnesses(r.now, priority, r.answerTime.leastGap(), r.head.Number, r.standby.Plan.Edition.Rank)
	if c.CouriersAreDue(r.now) && r.election.StandsStill() { // none go while another replica publishes
		c.SendCouriers(r.now)
	}
	if r.leading != nil {
		return
	}
	if forgetful := c.LacksForgetful(r.now); forgetful > 0 { // no replica can readmit them before it leads
		r.complain(fmt.Sprintf(`no replica can lead, because %d witnesses are forgetful, and too few others answer: bring back any that are down, or else see "halden witness end-sit-out"`, forgetful))
	}
}

func (r *Replica) onStanding(from core.Peer, m *wire.Standing) {
	if !standby.IsWellFormed(&m.Plan) {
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
	c.HearReplica(r.env.Self, r.standby.Standing(c.Ballot))
	c.BesideEarlyService = r.spoken.version == servesEarly
	f := c.Resolve(source{r, c}, r.head, r.config.Replicas, r.now)
	if f == nil || r.headIsUnheldCertificate() || !r.coversKnown(c, f) || !r.hasFolders(f) || !r.chooseOrders(f) {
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
	waited := r.now.Sub(c.doneAt)
	if silent && (waited < canvass.ReplicasFor+trip || f.Edition.Ballot.IsOld()) || g != nil && r.awaitsLodging(waited) {
		return nil
	}
	return f
}

// awaitsLodging reports whether a renewal that has been done for so long still waits for the old ballot's lodging.
// On slow paths one is always under way, so the best moment is when one has ended and the next has just begun.
func (r *Replica) awaitsLodging(waited time.Duration) bool {
	t, slow := r.leading.term, min(r.answerTime.ifSlow(), longestLodging)
	if !t.Lodging() || t.Waited() < slow/8 || r.election.LacksSet() {
		return false
	}
	return t.Waited() < timing.Overdue+slow && waited < calmFor+slow
}

// coversKnown reports whether the findings lead to the newest statement that is known to be certified.
// Within a window of that, the statements may be at hand only as reports: whoever showed it need not give the rest.
// If they do not, the ledger must get there, even if that statement is pending: later orders may hide the plan that has it.
func (r *Replica) coversKnown(c *claiming, f *paxos.Findings) bool {
	if r.head.Number >= r.known || min(r.head.Number+c.MayCertifyAgain(r.now), f.Lodged) >= r.known {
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
	r.standby.Keep(r.now, o.Statement.Changes, o.Changes)
	from := func() []core.Peer { return append(escrow.Draw(r.env.Rand, o.Holders), r.neighbours()...) }
	if it := r.blobs.Find(o.Statement.Batch); it != nil && it.Data() == nil && len(o.Holders) > 0 && !r.now.Before(r.fetchAt) {
		it.Hurry() // the plan and the backlog name it too, and ask only replicas
		r.fetchAt = r.now.Add(blobs.RefetchAfter)
	}
	return r.extend(before, o.Bytes, o.Statement, from)
}

func (r source) Planned(p *wire.Plan, holder core.Peer) *orders.Orders {
	if p.Rank == r.standby.Plan.Rank && p.Orders == r.standby.Plan.Orders {
		return r.standby.Orders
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
	if w.reader != nil && w.orders == nil && !w.void && w.unreadable == nil {
		r.read(w, l, holders)
	}
	if w.unreadable != nil && !w.void {
		r.complain("the witnesses hold orders that this release of halden cannot read: run the newer release that wrote them; if there is none, the key is stolen: declare that", "error", w.unreadable)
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
	if err != nil {
		w.void = true
		r.env.Log.Error("the authority's key has sealed orders that make no sense, so somebody else has it: change it", "error", err)
		return
	}
	if !whole {
		return
	}
	if l.Ballot.IsOld() && r.config.Converter != nil {
		w.orders, w.unreadable = r.config.Converter.Read(entries, r.env.Clock.Wall(), max(r.head.Number, r.known)+r.statementsIn(bindsFor))
	} else {
		w.orders, w.unreadable = orders.FromEntries(entries)
	}
	w.void = w.unreadable != nil && r.config.Rebuild
}
