package election

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
)

// A change of leader can help only if another replica has for some time been clearly better in one of the [criteria], and is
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
	// Starved witnesses answer one replica's poll in time and miss another's, by luck. That does not last for starvedFor.
	starvedFor = 10 * time.Second
	// standAsideFor is long enough for the others to find a leader among themselves.
	standAsideFor = 5 * time.Second
)

// Reasons to resign that a replica's status gives too.
const (
	RefusesWrites = "its disk refuses writes"
	DeadSigner    = "its ssh-agent does not sign"
	SlowSigner    = "its signer is too slow for the ticks"
)

const (
	plansAreLost = "its plans do not reach the other replicas"
	cutOff       = "it cannot reach the witnesses"
)

// A Condition is how well a replica works, beyond what its [View] shows.
type Condition struct {
	// Inability says why it could not keep time as the leader, and that successor could; or "".
	Inability func(successor peers.Neighbour) string

	Cramped        bool          // its disk refuses some writes
	Signs          bool          // its signer gives signatures
	SignsSlowly    bool          // they take longer than
	SlowestSigning time.Duration // what the ticks leave for each

	Drafted bool // a statement is pending
	Stamped bool // the first that is has a stamp

	// These are a leader's.
	SignedAt     time.Time // when a statement last reached the threshold
	Starved      bool      // most witnesses answer, but later than able ones do
	LacksHolders bool      // too few witnesses say that they hold its next certificate
	IsOverdue    bool      // a statement, a batch or a write of the orders has long made no headway
}

// A criterion is one respect in which a leader is compared with a replica that is able. Its function only looks.
type criterion struct {
	lack    string
	compare func(c comparison) advantage
}

// A comparison is a leader or claimant beside one other replica.
type comparison struct {
	moment
	own   Condition
	other peers.Neighbour
	able  int // how many others are
	onset
}

// An onset is when the other replica became better.
type onset struct {
	since time.Time
	head  uint64
}

// An advantage is how the other replica compares. It counts once it has been better for longer than after.
type advantage struct {
	better, worse bool
	after         time.Duration
	unripe        bool // and not yet even then
}

var criteria = []criterion{
	{"it is being removed", listing},
	{plansAreLost, copying},
	{cutOff, answering},
	{"it does not hear enough of the witnesses", greeting},
	{RefusesWrites, room},
	{SlowSigner, signing},
	{noHeadway, publishing},
	{"its links lose too many packets", losing},
	{"its disk or its network is slow", lagging},
	{"another replica is much nearer to the witnesses", reaching},
	{"another replica is nearer to the rest", nearness},
}

// A leader first makes its own removal safe, and confirms it.
func listing(c comparison) advantage {
	e := advantage{better: c.leads() && !c.isListed(), after: timing.Escrow}
	if e.better && c.SafeOrders {
		e.after = time.Second
	}
	return e
}

// A link may let beats through, and no plan.
func copying(c comparison) advantage {
	return advantage{better: c.leads() && c.planIsOverdue() && paxos.IsMost(c.able, len(c.Replicas))}
}

// planIsOverdue reports whether a leader's plan should long have been copied.
func (m moment) planIsOverdue() bool {
	return m.Now.Sub(m.PlanSentAt) > longestCopy+4*m.quorumTrip()
}

// In an outage no replica does better. It takes longer if liars who answer only the other could explain it.
func answering(c comparison) advantage {
	own, enough := c.Poll.Answers(), c.Poll.enough
	heldUp := c.stuck() && (!c.leads() || c.Now.Sub(c.own.SignedAt) > time.Second || c.own.LacksHolders)
	e := advantage{better: heldUp && own < enough && c.other.Answers >= max(enough, own+2), after: 3 * time.Second}
	if own < enough/2 {
		e.after = pollEvery + 2*timing.Chores
	}
	if c.own.Starved {
		e.after = starvedFor
		return e
	}
	if !e.better && heldUp && !c.Poll.overAQuarter(own) && c.Poll.overAQuarter(c.other.Answers) && c.other.Answers >= own+2 {
		return advantage{better: true, after: 3 * time.Second} // the other can go on by couriers
	}
	return e
}

// Relays and couriers can hide a cut, but batches and orders need a threshold of direct answers.
func greeting(c comparison) advantage {
	return having(c.config.Directory.Greeted(), c.other.Greeted, 3*time.Second)
}

// A disk may take the journal and the ledger, and refuse a large change. The others get the time to try the same write.
func room(c comparison) advantage {
	return having(!c.own.Cramped, !c.other.Cramped, time.Second)
}

func having(own, other bool, after time.Duration) advantage {
	return advantage{better: other && !own, worse: own && !other, after: after}
}

// A signer may work, but too slowly for every tick.
func signing(c comparison) advantage {
	return having(!c.own.SignsSlowly, c.other.Signing <= c.own.SlowestSigning, time.Second)
}

// Between replicas that are far apart, able paths lose a fifth by themselves.
func losing(c comparison) advantage {
	own := max(c.peers.Loss(c.Others), c.lostAnswers()-tooManyLost/2)
	return advantage{better: own >= c.other.Loss+tooManyLost+tooManyLost*rank(c.other.Quorum > timing.Silence), after: slowFor + c.doubt()}
}

// News from before the onset does not count: the others may have turned as slow, and then a change is slower still.
func lagging(c comparison) advantage {
	return advantage{
		better: c.quorumTrip() > c.other.Slowest*3/2+150*time.Millisecond, after: slowFor + c.doubt(),
		unripe: !c.other.AsOf.After(c.since) || c.other.Answers < c.Poll.Answers() || c.finishes(),
	}
}

// Two replicas are as far from each other both ways. Only the witnesses can tell whose link is slow. Among more, [lagging] tells that sooner.
func reaching(c comparison) advantage {
	return advantage{
		better: c.other.Reach > 0 && c.Poll.reach > 2*c.other.Reach+tooRemote, after: slowFor + c.doubt() + 2*pollEvery*time.Duration(rank(c.able > 1)),
		unripe: !c.other.AsOf.After(c.since) || c.isRenewing() || c.finishes(),
	}
}

// A small gain is taken between two statements.
func nearness(c comparison) advantage {
	return advantage{better: c.quorumTrip() > c.other.Slowest*3/2+40*time.Millisecond, after: 3*time.Second + c.doubt(), unripe: c.own.Drafted}
}

// isRenewing reports whether a leader's claim is about to end. Until then there can be no hand-down, and a successor would have to claim as well.
func (c comparison) isRenewing() bool {
	return c.leads() && c.Claim != nil && c.Now.Sub(c.Claim.Began) < timing.Restamp
}

// doubt is added for the criteria of a link, which can look bad for whoever leads.
func (c comparison) doubt() time.Duration { return 4 * c.Patience() }

// finishes reports whether the leader is about to publish the statement that was waiting at the onset. Over lossy links it is not.
func (c comparison) finishes() bool {
	return c.leads() && c.Head.Number == c.onset.head && c.own.Stamped &&
		c.quorumTrip() < finishesAt && c.StalledFor < timing.Restamp && c.lostAnswers() < tooManyMissed
}

// resignation is a replica's state for deciding to give up its lead, or its claim.
type resignation struct {
	onsets      []onset   // of each criterion; zero while no other is better
	unableUntil time.Time // it has resigned because its plans did not arrive
	cutOff      bool      // it has resigned to one that is unable, and too few witnesses have answered it since
}

// Compare is one of the chores. It returns whether the replica is to resign. One that is unable gives way to any that is able.
func (e *Elector) Compare(own Condition) Decision {
	m, g := e.look(), &e.resignation
	able := m.successors()
	m.tendHeadway(own)
	g.cutOff = g.cutOff && !m.leads() && m.Poll.Answers() < m.Poll.enough
	switch {
	case len(able) == 0 && m.leads():
		clear(g.onsets)
		return m.check(cmp.Or(m.lastResort(own), m.tryUnable(own)))
	case len(able) == 0, !m.leads() && (m.Claim == nil || m.Now.Sub(m.Claim.Began) < pollEvery):
		clear(g.onsets)
		return Decision{}
	}
	if reason := own.Inability(able[0]); reason != "" {
		return m.check(resignTo(able[0], reason))
	}
	return m.check(m.compare(own, able))
}

func resignTo(heir peers.Neighbour, reason string) Decision {
	return Decision{Step: Resign, Reason: reason, Heir: heir.Peer}
}

// compare goes through the criteria, each time with the replicas that are not worse in any before it.
func (m moment) compare(own Condition, able []peers.Neighbour) Decision {
	g, count := &m.resignation, len(able)
	for i, criterion := range criteria {
		c := comparison{moment: m, own: own, able: count, onset: cmp.Or(g.onsets[i], onset{m.Now, m.Head.Number})}
		var worse []core.Peer
		g.onsets[i] = onset{}
		candidates := able
		if criterion.lack == noHeadway {
			candidates = m.inTurn(able)
		}
		for _, c.other = range candidates {
			e := criterion.compare(c)
			if e.worse {
				worse = append(worse, c.other.Peer)
			}
			if !e.better {
				continue
			}
			g.onsets[i] = c.onset
			if !e.unripe && m.Now.Sub(c.since) >= e.after {
				return resignTo(c.other, criterion.lack)
			}
		}
		able = slices.DeleteFunc(able, func(n peers.Neighbour) bool { return slices.Contains(worse, n.Peer) })
	}
	return Decision{}
}

// lastResort is for when no other replica is able. One that signs and hears the witnesses is still better than a leader
// that does not, whatever else is wrong with it.
func (m moment) lastResort(own Condition) Decision {
	if min(m.StalledFor, m.Now.Sub(m.Term.Began)) < timing.Restamp {
		return Decision{}
	}
	for _, n := range m.inTouch() {
		switch {
		case !signer.Signs(n.Signing) || n.Answers < m.Poll.enough:
		case !own.Signs:
			return resignTo(n, DeadSigner)
		case m.Poll.Answers() < m.Poll.enough/2:
			return Decision{Step: Resign, Reason: cutOff, Heir: n.Peer, cutOff: true}
		}
	}
	return Decision{}
}

// successors returns the other replicas that are able, the best first.
func (m moment) successors() []peers.Neighbour {
	others, enough := m.Others, m.Poll.enough
	if !m.leads() && m.Claim != nil {
		others = peers.Union(others, m.Claim.Ahead(m.Plan.Rank)) // an old disk may not list them
	}
	var able []peers.Neighbour
	for _, p := range others {
		n, inTouch := m.peers.Last(p)
		if m.leads() && !inTouch { // a bad link lets more answers through than keepalives
			c := m.Term.Copy(p)
			inTouch = c != nil && c.Life == n.Life && m.Now.Sub(c.HeardAt) < time.Second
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

// NoteResigned says that the replica has carried out a decision to resign.
func (e *Elector) NoteResigned(now time.Time, d Decision) {
	g := &e.resignation
	e.candidacy.asideUntil = now.Add(standAsideFor)
	clear(g.onsets)
	if d.Reason == plansAreLost {
		g.unableUntil = e.candidacy.asideUntil
	}
	if d.Reason == noHeadway {
		e.headway.noteGivingWay(now, e.look().Head.Number)
	}
	g.cutOff = g.cutOff || d.cutOff
}

// LosesPlans reports whether the replica has lately resigned because its plans did not arrive.
func (e *Elector) LosesPlans(now time.Time) bool { return now.Before(e.resignation.unableUntil) }

// Inability says why the replica could not keep time as the leader, if its links or its clock are the reason.
func (e *Elector) Inability() string {
	switch m := e.look(); {
	case e.LosesPlans(m.Now):
		return "its plans have not reached the other replicas"
	case m.Now.Before(e.headway.blamedUntil):
		return "its statements, batches or orders did not reach the witnesses when it last led"
	case e.resignation.cutOff:
		return cutOff
	case m.clockIsWrong():
		return "its clock is wrong"
	}
	return ""
}
