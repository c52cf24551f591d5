package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
)

// A change of leader can help only if another replica has for some time been clearly better in one of the [merits], and is
// not worse in any that comes before. So none passes the lead straight back. Where changes fail to help all the same, patience.go makes them rarer.
const (
	// slowFor is one keepalive, in which the others' news can come. A round trip is the least
	// of four, so it has been slow for a second already, and a statement is waiting.
	slowFor = 250 * time.Millisecond
	// Up to a round trip of finishesAt, a slow leader first publishes the statement that it has stamped. A successor would have to stamp it again.
	finishesAt = 1100 * time.Millisecond
	// longestCopy, and four round trips, is longer than any plan takes between replicas that are able.
	longestCopy = 1500 * time.Millisecond
	// tooManyLost more of 16 than another replica's is the loss at which a leader's ticks begin to be late.
	tooManyLost = 5
	// tooRemote, beyond twice another replica's round trip to the witnesses, is more than any two continents differ by.
	tooRemote = 250 * time.Millisecond
	// standAsideFor is long enough for the others to find a leader among themselves.
	standAsideFor = 5 * time.Second
)

// A merit is one respect in which a leader is compared with a replica that is able. Its function only looks.
type merit struct {
	lack    string
	compare func(c contest) edge
}

// A contest is a leader or claimant beside one other replica.
type contest struct {
	*Replica
	other peers.Neighbour
	able  int // how many others are
	onset
}

// An onset is when the other replica became better.
type onset struct {
	since time.Time
	head  uint64
}

// An edge is how the other replica compares. It counts once it has been better for longer than after.
type edge struct {
	better, worse bool
	after         time.Duration
	unripe        bool // and not yet even then
}

var merits = []merit{
	{"it is being removed", listing},
	{plansAreLost, copying},
	{cutOff, answering},
	{"it does not hear enough of the witnesses", greeting},
	{refusesWrites, room},
	{slowSigner, signing},
	{"its links lose too many packets", losing},
	{"its disk or its network is slow", lagging},
	{"another replica is much nearer to the witnesses", reaching},
	{"another replica is nearer to the rest", nearness},
}

const plansAreLost = "its plans do not reach the other replicas"

// A leader first makes its own removal safe, and confirms it.
func listing(c contest) edge {
	e := edge{better: c.leading != nil && !slices.Contains(c.replicas(), c.env.Self), after: EscrowTimeout}
	if e.better && c.leading.book.isSafe() {
		e.after = time.Second
	}
	return e
}

// A link may let beats through, and no plan.
func copying(c contest) edge {
	return edge{better: c.leading != nil && c.now.Sub(c.leading.awaitedAt) > longestCopy+4*c.quorumTrip() && paxos.IsMost(c.able, len(c.replicas()))}
}

// In an outage no replica does better. It takes longer if liars who answer only the other could explain it.
func answering(c contest) edge {
	own, enough := c.poll.answers(), c.poll.enough
	heldUp := c.stuck() && (c.leading == nil || c.now.Sub(c.leading.signed) > time.Second || c.lacksHolders())
	e := edge{better: heldUp && own < enough && c.other.Answers >= max(enough, own+2), after: 3 * time.Second}
	if own < enough/2 {
		e.after = pollEvery + 2*choresEvery
	}
	if !e.better && heldUp && !c.poll.overAQuarter(own) && c.poll.overAQuarter(c.other.Answers) && c.other.Answers >= own+2 {
		return edge{better: true, after: 3 * time.Second} // the other can go on by couriers
	}
	return e
}

// Relays and couriers can hide a cut, but batches and orders need a threshold of direct answers.
func greeting(c contest) edge {
	return having(c.directory.Greeted(), c.other.Greeted, 3*time.Second)
}

// A disk may take the journal and the ledger, and refuse a large change. The others get the time to try the same write.
func room(c contest) edge { return having(c.refusedWrite == nil, !c.other.Cramped, time.Second) }

func having(own, other bool, after time.Duration) edge {
	return edge{better: other && !own, worse: own && !other, after: after}
}

// A signer may work, but too slowly for every tick.
func signing(c contest) edge {
	return having(!c.signsSlowly(), c.other.Signing <= c.slowestSigning(), time.Second)
}

// Between replicas that are far apart, able paths lose a fifth by themselves.
func losing(c contest) edge {
	own := max(c.peers.Loss(c.others), c.lostAnswers()-tooManyLost/2)
	return edge{better: own >= c.other.Loss+tooManyLost+tooManyLost*rank(c.other.Quorum > silenceFor), after: slowFor + c.doubt()}
}

// News from before the onset does not count: the others may have turned as slow, and then a change is slower still.
func lagging(c contest) edge {
	return edge{
		better: c.quorumTrip() > c.other.Slowest*3/2+150*time.Millisecond, after: slowFor + c.doubt(),
		unripe: !c.other.AsOf.After(c.since) || c.other.Answers < c.poll.answers() || c.finishes(),
	}
}

// Two replicas are as far from each other both ways. Only the witnesses can tell whose link is slow. Among more, [lagging] tells that sooner.
func reaching(c contest) edge {
	return edge{
		better: c.other.Reach > 0 && c.poll.reach > 2*c.other.Reach+tooRemote, after: slowFor + c.doubt() + 2*pollEvery*time.Duration(rank(c.able > 1)),
		unripe: !c.other.AsOf.After(c.since) || c.isRenewing() || c.finishes(),
	}
}

// A small gain is taken between two statements.
func nearness(c contest) edge {
	return edge{better: c.quorumTrip() > c.other.Slowest*3/2+40*time.Millisecond, after: 3*time.Second + c.doubt(), unripe: len(c.pending) > 0}
}

// isRenewing reports whether a leader's claim is about to end. Until then there can be no hand-down, and a successor would have to claim as well.
func (c contest) isRenewing() bool {
	return c.leading != nil && c.claim != nil && c.now.Sub(c.claim.Began) < restampEvery
}

// doubt is added for the merits of a link, which can look bad for whoever leads.
func (c contest) doubt() time.Duration { return 4 * c.patience() }

// finishes reports whether the leader is about to publish the statement that was waiting at the onset. Over lossy links it is not.
func (c contest) finishes() bool {
	return c.leading != nil && c.Replica.head.Number == c.onset.head && len(c.pending) > 0 && !c.pending[0].restampAt.IsZero() &&
		c.quorumTrip() < finishesAt && c.stalledFor() < restampEvery && c.lostAnswers() < tooManyMissed
}

// resignation is a replica's state for deciding to give up its lead, or its claim.
type resignation struct {
	onsets      []onset   // of each merit; zero while no other is better
	unableUntil time.Time // it has resigned because its plans did not arrive
	cutOff      bool      // it has resigned to one that is unable, and too few witnesses have answered it since
}

// considerResigning is one of the chores. A replica that is unable gives way to any that is able.
func (r *Replica) considerResigning() {
	g, able := &r.resignation, r.successors()
	if g.cutOff = g.cutOff && r.leading == nil && r.poll.answers() < r.poll.enough; len(able) == 0 && r.leading != nil {
		r.considerLastResort()
	}
	if len(able) == 0 || r.leading == nil && (r.claim == nil || r.now.Sub(r.claim.Began) < pollEvery) {
		clear(g.onsets)
		return
	}
	reason := r.inability()
	if able[0].Proposal != r.fitness().Proposal { // it may lack the next key too, and would take the proposal only to resign as well
		reason = r.inabilityFor(nil)
	}
	if reason != "" {
		r.resign(reason, able[0].Peer)
		return
	}
	count := len(able)
	for i, m := range merits {
		c := contest{Replica: r, able: count, onset: cmp.Or(g.onsets[i], onset{r.now, r.head.Number})}
		var left []peers.Neighbour
		g.onsets[i] = onset{}
		for _, c.other = range able {
			e := m.compare(c)
			if !e.worse {
				left = append(left, c.other)
			}
			if !e.better {
				continue
			}
			if g.onsets[i] = c.onset; !e.unripe && r.now.Sub(c.since) >= e.after {
				r.resign(m.lack, c.other.Peer)
				return
			}
		}
		able = left
	}
}

// considerLastResort is for when no other replica is able. One that signs and hears the witnesses is still better than a leader
// that does not, whatever else is wrong with it.
func (r *Replica) considerLastResort() {
	if min(r.stalledFor(), r.now.Sub(r.leading.term.Began)) < restampEvery {
		return
	}
	own, enough := r.poll.answers(), r.poll.enough
	for _, n := range r.inTouch() {
		switch {
		case !signs(n.Signing) || n.Answers < enough:
		case !signs(r.signingTold()):
			r.resign(deadSigner, n.Peer)
			return
		case own < enough/2:
			r.resign(cutOff, n.Peer)
			r.resignation.cutOff = true
			return
		}
	}
}

// successors returns the other replicas that are able, the best first.
func (r *Replica) successors() []peers.Neighbour {
	others, enough := r.others, r.poll.enough
	if r.leading == nil && r.claim != nil {
		others = union(others, r.claim.Ahead(r.standby.plan.Rank)) // an old disk may not list them
	}
	var able []peers.Neighbour
	for _, p := range others {
		n, inTouch := r.peers.Last(p)
		if r.leading != nil && !inTouch { // a bad link lets more answers through than keepalives
			c := r.leading.term.Copy(p)
			inTouch = c != nil && c.Life == n.Life && r.now.Sub(c.HeardAt) < time.Second
		}
		if inTouch && n.Able {
			able = append(able, n)
		}
	}
	slices.SortStableFunc(able, func(a, b peers.Neighbour) int {
		return cmp.Or(cmp.Compare(min(b.Answers, enough), min(a.Answers, enough)), cmp.Compare(a.Quorum, b.Quorum))
	})
	return able
}

// resign leaves the lead to heir. Over a bad link it may not hear of that, but it will notice the silence.
func (r *Replica) resign(reason string, heir core.Peer) {
	r.env.Log.Warn("this replica transfers its leadership, because "+reason, "to", heir)
	if g := r.leading; g != nil {
		r.sendPlan()
		g.heir = heir
		r.beat(true)
	}
	r.stepDown("it has resigned")
	r.standby.ledUntil = r.now // its turn counts from now, even if it only claimed
	r.claim, r.candidacy.asideUntil = nil, r.now.Add(standAsideFor)
	if clear(r.resignation.onsets); reason == plansAreLost {
		r.resignation.unableUntil = r.candidacy.asideUntil
	}
	r.peers.Hurry()
}
