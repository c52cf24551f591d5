package authority

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
)

// An order is safe once a threshold of witnesses hold it: see package escrow. A leader first claims a
// ballot there. If the witnesses hold orders that outrank its log, it enters those. Then it marks its log
// with the ballot, and only then escrows. So a log whose marker is lower than an escrow's
// has missed it, whatever its revision. A leader in doubt takes no order and no change until it has set its marker.

const (
	// claimAfter is how long a new leader leaves the witnesses to the ticks, unless it has reason to hurry.
	claimAfter = 10 * time.Second
	// escrowEvery is how often it looks at an escrow that is not safe yet.
	escrowEvery = 20 * time.Millisecond

	// inheritFor is how long a change of the key waits for an escrow that a thief of the old key has spoilt,
	// perhaps for good. The new key then begins a new one at once. Any other escrow is waited for without a limit.
	inheritFor = time.Minute
	// An earlier leader can outbid this one once or twice. Whoever does it maxOutbids times
	// while the handover waits is using the key now, or has claimed a ballot that leaves no room.
	maxOutbids = 16

	restoreAtOnce = 256 // entries
	// fewApprovals fill about a page, so their order does not matter.
	fewApprovals = 32
)

// escrowing is a leader's progress with the orders.
type escrowing struct {
	writer  *escrow.Writer // nil until it first looks at all this
	claimAt time.Time      // when it begins without a reason to hurry
	tendAt  time.Time      // when it next looks at all this
	wakeAt  time.Time      // the same, if that is worth waking for; or else never

	claimed bool        // it has its ballot, and knows what the witnesses hold
	goal    *fsm.State  // the orders that it restores; or nil
	awaited cosign.Hash // the last entry that it has proposed for that, or for its marker
	settled bool        // its log has all that is safe
	marked  bool        // and the marker, so that it may escrow

	oversized bool // see [fsm.State.HasTooManyNames], as of the last escrow

	spoilt  bool // a writer for this roster has met a thief's work
	outbids int  // how often one was outbid, since the next roster has been approved and ready

	revision uint64      // of the state, when it began
	refusals int         // how many were too old to matter then
	since    uint64      // see [wire.Safe]
	wanted   uint64      // the highest index for which an order has waited
	wantedAt time.Time   // since when
	heldBack holdBack    // for a handover
	safe     wire.Safe   // what it last told the other replicas
	told     []core.Peer // those, also one that waits to confirm its own removal
	arrival  map[int]int // of each approver: how many had approved when it was first escrowed
}

// safety is what any replica knows of the leader's escrows.
type safety struct {
	safe     wire.Safe    // the leader's last word
	wanted   wire.AskSafe // the newest that an order here waits for
	askUntil time.Time    // that order is over by then

	approved            wire.AskSafe // since when the log has had
	revision, approvals uint64       // this revision, and so many approvals
}

// approvedAt returns an index by which the log had all its approvals. Whoever repeats one
// must not draw a new escrow by that.
func (r *Replica) approvedAt() wire.AskSafe {
	s, approvals := &r.safety, uint64(len(r.state.Approvals))
	if r.outdated(s.approved) || s.revision != r.state.Revision || s.approvals != approvals {
		s.approved, s.revision, s.approvals = r.applied(), r.state.Revision, approvals
	}
	return s.approved
}

func (r *Replica) applied() wire.AskSafe {
	return wire.AskSafe{Term: r.log.Term(), Index: r.log.Applied()}
}

// escrowed reports whether the witnesses hold the log up to some index, and a roster's file unless that is
// zero. If not, it asks for that.
func (r *Replica) escrowed(at wire.AskSafe, file cosign.Digest) bool {
	s := &r.safety
	if s.safe.Term == at.Term && s.safe.Index >= at.Index && !r.outdated(at) && (file.Size == 0 || s.safe.File == file) {
		return true
	}
	if s.askUntil = r.now.Add(requestTimeout); at.Term != s.wanted.Term || at.Index > s.wanted.Index {
		s.wanted = at
		r.askSafe()
	}
	return false
}

// outdated reports whether a restoration may have undone what the log had at some index.
func (r *Replica) outdated(at wire.AskSafe) bool {
	return at.Term != r.log.Term() || at.Term == r.safety.safe.Term && at.Index < r.safety.safe.Since
}

func (r *Replica) askSafe() {
	switch m, leader := r.safety.wanted, r.log.Leader(); {
	case !r.now.Before(r.safety.askUntil) || leader == "":
	case leader == r.env.Self:
		r.onAskSafe(leader, &m)
	default:
		r.env.Net.Send(&m, leader)
	}
}

func (r *Replica) onAskSafe(from core.Peer, m *wire.AskSafe) {
	if r.leading == nil || m.Term != r.leading.term {
		return
	}
	o := &r.leading.orders
	if index := min(m.Index, r.log.Applied()); index > o.wanted {
		o.wanted, o.wantedAt, o.tendAt = index, r.now, core.Earliest(o.tendAt, r.now.Add(escrowEvery))
		o.wakeAt = o.tendAt
		r.due(o.wakeAt)
	}
	if from != r.env.Self && o.safe.Index >= m.Index {
		r.env.Net.Send(new(o.safe), from)
	}
}

func (r *Replica) onSafe(m *wire.Safe) {
	if s := &r.safety; m.Term == r.log.Term() && *m != s.safe && (m.Term != s.safe.Term || m.Index >= s.safe.Index) {
		s.safe, r.tendAt = *m, r.now
	}
}

func (r *Replica) onEscrowed(from core.Peer, m *wire.Escrowed) {
	if r.leading != nil && r.leading.orders.writer != nil {
		r.leading.orders.writer.Receive(from, m)
	}
}

func (r *Replica) findEscrowed(d cosign.Digest) []byte {
	if r.leading == nil || r.leading.orders.writer == nil {
		return nil
	}
	return r.leading.orders.writer.Find(d)
}

// everOrdered reports whether the log or the inquiry shows any order. If not, a leader in
// doubt needs no ballot: a log with no marker outranks no escrow.
func (r *Replica) everOrdered() bool {
	q := r.leading.inquiry
	return r.state.Revision > 0 || q != nil && q.escrow
}

// mayLackOrders reports whether a leader must judge nothing by its orders, nor add to them. In doubt
// it may have all that are in escrow, and yet lack the handover that has carried one out.
func (r *Replica) mayLackOrders() bool {
	o := &r.leading.orders
	return r.log.Doubt() || !o.settled && o.goal != nil
}

// confirming reports whether an order is about to be safe. A leader that is being removed stays for that, but only for an [EscrowTimeout]: others can keep it so.
func (r *Replica) confirming() bool {
	o := &r.leading.orders
	return o.wanted > o.safe.Index && r.now.Sub(o.wantedAt) < requestTimeout
}

// ordersInherited reports whether the next roster could give a rebuilt authority its orders. That roster must be ready.
// Those that are not confirmed yet can follow, since from the handover on none is until both rosters hold it.
func (r *Replica) ordersInherited() bool {
	o := &r.leading.orders
	spoilt := o.spoilt || o.outbids >= maxOutbids
	givenUp := spoilt && r.next.Authority != r.head.Roster.Authority && r.now.Sub(r.nextReady.enoughSince) > inheritFor
	return o.marked && o.writer.Inherited(r.state.Proposed.File, r.state.Revision, o.safe.Index, len(r.state.Refusals()) > 0) || givenUp
}

func (r *Replica) tendEscrow() {
	if r.leading == nil || !r.log.Leading() || r.awaitsMajority() {
		return
	}
	o := &r.leading.orders
	if r.now.Before(o.tendAt) {
		r.due(o.wakeAt)
		return
	}
	r.renewWriter()
	if o.spoilt = o.spoilt || o.writer.Spoilt(); r.nextReady.enoughSince.IsZero() {
		o.outbids = 0
	}
	o.told = union(o.told, r.others)
	handingOver := r.next != nil && r.approved()
	_, marker := r.state.Marker()
	urgent := r.log.Doubt() && r.everOrdered() || o.wanted > 0 || r.state.Revision != o.revision || handingOver
	if !o.marked && (urgent || r.state.Revision > 0 && (marker == 0 || !r.now.Before(o.claimAt))) {
		r.settle()
	}
	if o.marked && r.knowsArrival() && r.knowsHandovers() {
		r.offerOrders()
	}
	if o.oversized {
		r.complain(tooManyNames)
	}
	o.tendAt, o.wakeAt = r.now.Add(choresEvery), core.Never
	if (o.marked || !o.settled) && o.writer.Send(r.log.Doubt(), handingOver) {
		o.tendAt, o.wakeAt = r.now.Add(escrowEvery), r.now.Add(escrowEvery)
	}
	r.due(o.wakeAt)
}

// renewWriter begins again for a new roster, or when another leader has claimed a higher ballot.
func (r *Replica) renewWriter() {
	o := &r.leading.orders
	next := escrowing{claimAt: r.now.Add(claimAfter), revision: r.state.Revision, since: r.log.Applied(), safe: o.safe, goal: o.goal, refusals: r.memory.dropped}
	var outbid uint64
	switch {
	case o.writer == nil:
		next.wanted = o.wanted
	case o.writer.Roster().ID() != r.head.Roster.ID():
		next.wanted = r.log.Applied()
	case o.writer.Outbid() != 0:
		next.spoilt, next.outbids = o.spoilt || o.writer.Spoilt(), o.outbids+1
		if outbid = o.writer.Outbid(); o.wanted > o.safe.Index {
			next.wanted = o.wanted
		}
	default:
		return
	}
	next.writer = escrow.NewWriter(r.env, escrow.Config{Directory: r.directory, Pacer: r.pacer, Fetcher: r.fetcher, Sign: r.sign, SignNext: r.signNext}, r.head.Roster, outbid)
	*o = next
}

// settle takes the next step towards a log that has all safe orders, and this leader's marker.
func (r *Replica) settle() {
	o := &r.leading.orders
	if !o.claimed && !r.claim() || r.leading.forwarded[o.awaited] != nil {
		return
	}
	ballot := o.writer.Ballot()
	if generation, marker := r.state.Marker(); generation == ballot.Generation && marker == ballot.Ballot {
		if o.goal != nil {
			o.since = r.log.Applied()
		}
		o.goal, o.settled, o.marked = nil, true, true
		return
	}
	entries := r.restore()
	if len(entries) == 0 {
		entries = append(entries, r.state.SetMarker(ballot.Generation, ballot.Ballot))
	}
	for _, e := range entries[:min(len(entries), restoreAtOnce)] {
		data := fsm.Encode(e)
		r.proposeOnce(data, e)
		if key := cosign.LeafHash(data); r.leading.forwarded[key] != nil {
			o.awaited = key
		} else {
			break
		}
	}
}

// claim reports whether the leader has its ballot. It then has a goal, if its log lacks orders.
func (r *Replica) claim() bool {
	// Disks that are only not mounted make a group too. It must not put its replicas into the escrow.
	if r.state.Last() == 0 && !r.config.Rebuild && r.log.Doubt() && (!r.inquire() || r.needsRebuild()) {
		return false
	}
	o := &r.leading.orders
	generation, marker := r.state.Marker()
	own := escrow.Rank{Generation: generation, Ballot: marker, Revision: r.state.Revision, Approvals: uint64(len(r.state.Approvals))}
	if !r.log.Doubt() {
		own.Approvals = math.MaxUint64 // it has all that was added to its revision, and refusals are among that
	}
	if next := r.guardingKey(own); next != nil && o.writer.Outranks(own) {
		if foreign, sure := o.writer.Foreign(next); !sure {
			r.complain("somebody else has escrowed orders, and only the authority's next key can tell whether that was a thief: give this replica that key, or its ssh-agent")
			return false
		} else if foreign {
			r.complain("somebody who lacks the authority's next key has escrowed orders: go on with the change of the key or, if that was a second set of replicas, withdraw the roster to take its orders over")
			o.spoilt = true
			return false
		}
	}
	newer, done := o.writer.Claim(own)
	if !done {
		return false
	}
	if r.log.Doubt() && o.writer.Misses(own) {
		r.complain("the witnesses hold orders that this replica's signer cannot open: bring back the ssh-agent that was used before, or start with --rebuild to go on without them, and then check the tokens and the replicas")
		if !r.config.Rebuild {
			return false
		}
	}
	if o.goal = nil; newer != nil {
		goal, err := fsm.ParseOrders(newer)
		if err != nil {
			r.complain("the witnesses hold orders that a newer release of halden has written: run that", "error", err)
			o.spoilt = o.spoilt || !r.log.Doubt() // a log that is not in doubt has all that its replicas have escrowed
			return false
		}
		if p := goal.Proposed; p != nil && p.From != r.head.Roster.ID() {
			goal.Proposed = nil // it has taken office
		}
		// A rebuild from nothing, or from a disk that has moved, has the replicas that the operator has named for it.
		// Those in the escrow may be gone for good.
		if r.state.Last() == 0 && r.config.Rebuild || r.log.HasMoved() {
			goal.Replicas = nil
		}
		// A log with the escrow's own marker has gone no other way, so it has every refusal from before its last statement.
		if found := o.writer.Found(); found.Generation == generation && found.Ballot == marker {
			goal.DropUnlistedBefore(r.state.Tick)
		}
		if r.log.Doubt() {
			r.state.ListLost(goal)
		}
		source := r.sourceOfOrders(goal)
		if source == Undecided {
			return false
		}
		if source == FromWitnesses && (!o.writer.OnlyAdds(own) || !r.hasOrdersOf(*goal)) {
			r.env.Log.Warn("taking over orders that only the witnesses remember", "entries", len(r.state.Towards(goal)))
			o.goal = goal
		}
	}
	o.claimed = true
	return true
}

// hasOrdersOf reports whether the log lacks nothing of an escrow of its own revision. Refusals let that outrank it all the same.
func (r *Replica) hasOrdersOf(goal fsm.State) bool {
	goal.Replicas = nil
	return len(r.state.Towards(&goal)) == 0
}

// guardingKey returns the roster whose key must have sealed any escrow that the leader takes over, or nil. A marked log that is not
// in doubt has all that its own replicas have escrowed. While it proposes a new key, any other replica shows itself by that key.
// An escrow without that seal is a thief's, and the leader neither takes it over nor replaces it.
func (r *Replica) guardingKey(own escrow.Rank) *cosign.Roster {
	if r.hasUnreadProposal() {
		r.tendRosters()
	}
	next := cmp.Or(r.next, r.peeked)
	if next == nil || next.Authority == r.head.Roster.Authority || own.Generation == 0 || r.mayLackOrders() {
		return nil
	}
	return next
}

// restore returns the next entries that bring the log to the goal. The marker goes first, so that a log
// which is left half way outranks no escrow.
func (r *Replica) restore() []fsm.Entry {
	goal := r.leading.orders.goal
	if goal == nil {
		return nil
	}
	if generation, _ := r.state.Marker(); generation != 0 {
		return []fsm.Entry{r.state.SetMarker(0, 0)}
	}
	return r.state.Towards(goal)
}

// knowsHandovers reports whether the leader can tell if the log is being handed over. Until then it escrows nothing,
// for it might replace the escrow that the next key opens with one that it does not.
func (r *Replica) knowsHandovers() bool {
	q := r.leading.inquiry
	return r.head.Number >= r.state.Released && (!r.log.Doubt() || q != nil && q.adopted)
}

// successor returns the roster of a pending handover, or else the proposed one, or nil.
// After a loss of disks, a log can have the handover without the proposal.
func (r *Replica) successor() *cosign.Roster {
	if next := r.top().Roster; next.ID() != r.head.Roster.ID() {
		return next
	}
	return r.next
}

// knowsArrival reports whether the leader may cut its pages. A new one first reads in which order the witnesses have
// the approvals, and keeps that. In any other, every witness would have to fetch them all again.
func (r *Replica) knowsArrival() bool {
	o := &r.leading.orders
	if o.arrival != nil || len(r.state.Approvals) < fewApprovals {
		return true
	}
	entries, done := o.writer.Commonest()
	if !done {
		return false
	}
	o.arrival = map[int]int{}
	if held, err := fsm.ParseOrders(entries); err == nil {
		for i, a := range held.Approvals {
			o.arrival[a.Witness] = i + 1
		}
	}
	return true
}

// ordersByArrival puts the newest approvals last, so that they change only the last pages. It names
// the replicas even if no order has changed them: a disk from before a rebuild has other founders.
func (r *Replica) ordersByArrival() [][]byte {
	o, st := &r.leading.orders, *r.state
	arrival := make(map[int]int, len(st.Approvals))
	for _, a := range st.Approvals {
		arrival[a.Witness] = cmp.Or(o.arrival[a.Witness], len(st.Approvals))
	}
	o.arrival, o.oversized, st.Replicas = arrival, st.HasTooManyNames(), r.replicas()
	st.Approvals = slices.SortedStableFunc(slices.Values(st.Approvals), func(a, b fsm.Approve) int { return arrival[a.Witness] - arrival[b.Witness] })
	return st.Orders(max(len(r.head.Roster.Witnesses), len(cmp.Or(r.successor(), r.head.Roster).Witnesses)))
}

// offerOrders escrows the state, and tells the other replicas how much of it is safe.
func (r *Replica) offerOrders() {
	o, st := &r.leading.orders, r.state
	// Refusals add to a revision as approvals do, and count as those.
	orders := escrow.Orders{
		Revision: st.Revision, Approvals: uint64(len(st.Approvals) + r.memory.seen() - o.refusals), Next: r.successor(), HandingOver: r.handingOver(),
		Entries: r.ordersByArrival, Applied: r.log.Applied(), Wanted: o.wanted,
	}
	if p := st.Proposed; p != nil && p.From == r.head.Roster.ID() {
		if orders.File = p.File; r.blobs.get(p.File) == nil {
			o.writer.FetchFile(p.File)
		}
	}
	o.writer.Offer(orders)
	safe := wire.Safe{Term: r.leading.term, Index: o.writer.Safe(r.head.Roster), Since: o.since, File: o.writer.SafeFile()}
	if orders.HandingOver {
		safe.Index = min(safe.Index, o.writer.Safe(orders.Next))
	} else if r.next != nil && r.next == o.heldBack.next {
		safe.Index = o.heldBack.confirmable(r.now, safe.Index, o.writer.Safe(r.next))
	}
	if safe.Index >= o.safe.Index && safe != o.safe && !r.mayLackOrders() {
		o.safe, r.safety.safe, r.tendAt = safe, safe, r.now
		r.env.Net.Send(&safe, o.told...)
	}
}
