package election

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// TurnFor parts the turns of two replicas, with two round trips.
	TurnFor = 250 * time.Millisecond
	// HandDownFor is how long a successor tries before it claims from the witnesses.
	HandDownFor = 700 * time.Millisecond
	// stillFor is how long a minority waits for the log to move. It doubles whenever that is outbid.
	stillFor = 1300 * time.Millisecond
	// deafAfter is when a leader that does not hear its set releases them. They may hear it, and would wait for ever.
	deafAfter = 2 * timing.Silence
	// renewEvery parts the renewals that only make the set larger. A ballot that is not firm tries less often.
	renewEvery, firmEvery = 2 * time.Second, 10 * time.Second
	// resignsWithin is how long a leader takes to give way to a standby that hears more witnesses. A poll is no older than that.
	resignsWithin = 3500 * time.Millisecond
	// forgiveAfter is when earlier defeats no longer count.
	forgiveAfter = time.Minute
)

type candidacy struct {
	highest         wire.Ballot // that it has seen
	promisedAt      time.Time   // when it last promised another's claim
	supersededClaim wire.Ballot // the last claim under which it has led, and met a certificate of another's statement
	defeats         int         // how often it has lately been outbid
	defeatAt        time.Time
	notBefore       time.Time // it does not claim before this
	asideUntil      time.Time // it has resigned, and stands last until then
	inVainSince     time.Time // see [moment.isLedInVain]; or zero
}

// Highest returns the highest ballot that the replica has seen.
func (e *Elector) Highest() wire.Ballot { return e.candidacy.highest }

// SawBallot notes one that the authority's key has signed, or that a replica has promised. own says that this replica is claiming it.
func (e *Elector) SawBallot(now time.Time, b wire.Ballot, own bool) {
	if c := &e.candidacy; b.Above(c.highest) && ballot.Possible(b, e.env.Clock.Wall()) {
		e.Poll.ballots++
		c.highest = b
		if !own {
			e.Poll.moved(now)
		}
	}
}

// NotePromise says that the replica has promised another's claim, which then gets the time to end.
func (e *Elector) NotePromise(now time.Time) { e.candidacy.promisedAt = now }

// NoteSuperseded says that a leader of ballot b has met the certificate of another's statement. No hand-down of that claim can help.
func (e *Elector) NoteSuperseded(b wire.Ballot) { e.candidacy.supersededClaim = b.Claim() }

// Decide returns what the replica is to do about the lead, and when to ask again at the latest.
func (e *Elector) Decide() (d Decision, next time.Time) {
	m := e.look()
	next = core.Never
	switch {
	case m.leads() && m.Head.Number > m.Term.Lodged && m.Term.Waited() > timing.Restamp && m.mayBeOutdone():
		d = Decision{Step: StepDown, Reason: "another leader has published"}
	case m.leads() && m.Claim == nil:
		d, next = m.considerRenewal()
	case m.leads():
	case m.Claim != nil && (!m.Claim.IsHandDown() || m.Now.Sub(m.Claim.Began) <= HandDownFor+m.exchange()):
	case m.Now.Before(m.LedUntil):
		d.Step, next = m.considerLeader()
	default:
		d.Step, next = m.considerStanding()
	}
	return m.check(d), next
}

// considerLeader is for a standby whose leader does not count as silent yet. The heir begins a hand-down as soon as it suspects the leader.
func (m moment) considerLeader() (step Step, next time.Time) {
	c := &m.candidacy
	next = m.LedUntil
	if !m.suspects() {
		next = m.suspectsAt()
	} else if m.Claim == nil && !m.Now.Before(c.notBefore) && m.isListed() && m.turn() == 0 && m.mayHandDown() {
		step = HandDown
	}
	if !m.isLedInVain() {
		c.inVainSince = time.Time{}
		return step, next
	}
	c.inVainSince = cmp.Or(c.inVainSince, m.Now)
	if m.Now.Sub(c.inVainSince) > resignsWithin {
		c.inVainSince = time.Time{}
		step = Claim
	}
	return step, next
}

// considerStanding is for a replica that has no leader.
func (m moment) considerStanding() (step Step, next time.Time) {
	c, listed := &m.candidacy, m.isListed()
	c.inVainSince = time.Time{}
	if m.Unlisted || !listed && m.HasFollowed {
		return Stay, core.Never
	}
	since := m.LedUntil
	if c.promisedAt.After(since) {
		since = c.promisedAt.Add(TurnFor + m.exchange())
	}
	isAhead := func(n peers.Neighbour) bool { return n.Led && !m.followsInVain(n) || n.Claims }
	switch turnAt := since.Add(time.Duration(m.turn()) * (TurnFor + m.exchange())); {
	case m.Now.Before(turnAt) || m.Now.Before(c.notBefore):
	case m.Claim == nil && listed && m.mayHandDown():
		step = HandDown
	case slices.ContainsFunc(m.inTouch(), isAhead) || !m.config.MayClaim():
	case m.Now.Sub(since) < slowClaim && m.wouldClaimSlowly():
	case listed && m.hasMajority() && !m.mayBeOutdone() || m.standsStill(stillFor):
		step = Claim
	}
	return step, m.Now.Add(timing.Beat / 4)
}

// slowClaim is how long a claim takes if the witnesses have yet to tell the replica their addresses.
const slowClaim = 2 * time.Second

// wouldClaimSlowly reports whether this replica knows too few witnesses, and another knows enough. That one would wait for this one's claim.
func (m moment) wouldClaimSlowly() bool {
	isReady := func(n peers.Neighbour) bool { return n.Fresh(m.Now) && n.Able && n.Greeted }
	return slices.ContainsFunc(m.inTouch(), isReady) && !m.config.Directory.Greeted()
}

// isLedInVain reports whether the log stands still under a leader that hears too few witnesses. If it does not hear this replica, it cannot resign.
// Its beats show only that it runs. Whether the log moves, only the witnesses say.
func (m moment) isLedInVain() bool {
	leader, _ := m.peers.Last(m.Leader)
	if !m.led() || !m.followsInVain(leader) || m.Now.Before(m.candidacy.notBefore) {
		return false
	}
	return m.isListed() && !slices.ContainsFunc(m.inTouch(), func(n peers.Neighbour) bool { return n.Claims })
}

// followsInVain reports whether the log stands still, and another replica could not succeed its leader as well as this one. That leader cannot resign to one that it does not hear.
func (m moment) followsInVain(n peers.Neighbour) bool {
	return n.Answers < m.Poll.enough && m.Poll.Answers() >= m.Poll.enough && m.standsStill(m.config.Interval+2*stillFor)
}

// turn returns how many replicas stand before this one. One that has just started knows few addresses, and its claim would take seconds.
func (m moment) turn() (before int) {
	heir, list := core.Peer(m.Beat.Heir), m.Replicas
	merit := func(member wire.Member, f wire.Fitness) []int {
		p := core.Peer(member.Name)
		return []int{rank(f.Able), rank(slices.Contains(m.Plan.Set, member)), rank(f.Greeted), rank(p == heir), rank(f.Head+cosign.Window >= m.Known), -slices.Index(list, p)}
	}
	own := merit(m.peers.Member(), wire.Fitness{Able: m.config.IsAble(), Greeted: m.config.Directory.Greeted(), Head: m.Head.Number})
	for _, n := range m.inTouch() {
		if gone := n.Peer == m.Followed && (m.Beat.Resigns || m.Shuns(m.Now, n.Peer) || n.HeardAt.Before(m.LedUntil)); !gone && slices.Compare(merit(n.Member(), n.Fitness), own) > 0 {
			before++
		}
	}
	if m.Now.Before(m.candidacy.asideUntil) {
		before += 4
	}
	return before
}

// hasMajority reports whether most of the listed replicas are in touch just now, this one among them.
func (m moment) hasMajority() bool {
	count := rank(m.isListed())
	for _, n := range m.inTouch() {
		count += rank(n.Fresh(m.Now))
	}
	return paxos.IsMost(count, len(m.Replicas))
}

// mayHandDown reports whether this process is of the last leader's set, most of which may still run.
// If it was that set by itself, it would learn nothing of why it stepped down.
func (m moment) mayHandDown() bool {
	running := 0
	for _, member := range m.Plan.Set {
		n, inTouch := m.peers.Last(core.Peer(member.Name))
		silent := n.Peer == m.Followed && !m.Beat.Resigns && n.HeardAt.Before(m.LedUntil)
		running += rank(member == m.peers.Member() || inTouch && n.Life == member.Life && !silent)
	}
	return len(m.Plan.Set) > 1 && slices.Contains(m.Plan.Set, m.peers.Member()) && paxos.IsMost(running, len(m.Plan.Set)) &&
		m.candidacy.highest.Claim() == m.Plan.Ballot.Claim() && m.candidacy.supersededClaim != m.Plan.Ballot.Claim() && m.Plan.Ballot.Generation == m.Head.Roster.Generation
}

// StandsStill reports whether the witnesses show that the log does.
func (e *Elector) StandsStill() bool { return e.look().standsStill(stillFor) }

// standsStill reports whether witnesses answer, and show that a tick has gone unserved for that long. Only then does a minority claim.
func (m moment) standsStill(wait time.Duration) bool {
	c := &m.candidacy
	if m.Now.Sub(c.defeatAt) > forgiveAfter {
		c.defeats = 0
	}
	due := m.env.Clock.Wall().Add(-TurnFor).UnixNano()
	due -= due % int64(m.config.Interval)
	return m.Poll.stillFor(m.Now) >= wait<<min(c.defeats, 3)+m.Patience() && (m.Poll.certified < due/1e6 || m.config.Interval <= stillFor)
}

// considerRenewal has the leader claim anew if its ballot cannot go on, or could do more.
func (m moment) considerRenewal() (d Decision, next time.Time) {
	c, t := &m.candidacy, m.Term
	age := m.Now.Sub(t.Began)
	outbid := c.highest.Above(m.Promised) && (m.Refused || t.Waited() > timing.Overdue || m.OrdersWaited > 2*timing.Overdue)
	switch {
	case outbid && c.highest.Claim() == t.Ballot.Claim() && m.lostAnswers() >= tooManyMissed/2:
		d = Decision{Step: Resign, Reason: "it has a successor", Heir: core.Peer(t.Set[c.highest.Sub%uint64(len(t.Set))].Name)} // a standby may still follow it
	case outbid && c.highest.Claim() == t.Ballot.Claim():
		d = Decision{Step: StepDown, Reason: "it has a successor"}
	case outbid && slices.ContainsFunc(m.inTouch(), func(n peers.Neighbour) bool { return n.Head > t.Lodged }): // its own empty drafts may be the same
		d = Decision{Step: GiveWay, Reason: "another leader has published"}
	case outbid && (!m.hasMajority() || m.mayBeOutdone()):
		d = Decision{Step: GiveWay, Reason: "a higher ballot holds it up", Defeat: true}
	case m.Now.Before(c.notBefore):
		return d, c.notBefore
	case m.Head.Roster != t.Roster, outbid, t.Waited() > timing.Restamp && m.Head.Number > t.Lodged:
		d.Step = Claim
	case m.lacksSet(): // standbys that still run get the time for a hand-down, which a claim would undo
		if m.hasMajority() && m.setIsOutdated() || m.setIsSilent(deafAfter+shunFor*time.Duration(min(len(m.inTouch()), 1))) && (m.goesOnWithHalf() || m.standsStill(stillFor*3/4)) {
			d.Step = Claim
		}
	case m.waitsForOneStandby() && m.config.Directory.Greeted(): // in a set of two, nothing waits for that one
		d.Step = Claim
	case t.Ballot.Sub > 0 && !m.hasMajority() && t.Checked(nil).IsZero(): // the others may have a leader, until the witnesses admit this one
	case m.Head.Number < t.Adopted || m.HandingOver || m.StalledFor > timing.Restamp: // a claim that is stuck would rule out a hand-down
	case t.Ballot.Sub > 0, m.Promised != t.Ballot, age > renewEvery && m.setIsOutdated(),
		!t.Firm && age > firmEvery && m.config.Directory.Reachable() >= paxos.Wide(t.Roster):
		d.Step = Claim
	}
	return d, core.Never
}

// waitsForOneStandby reports whether the only other replica in touch is slow to copy a leader's plans, or does not get them at all.
func (m moment) waitsForOneStandby() bool {
	t := m.Term
	if len(m.inTouch()) != 1 {
		return false
	}
	return t.Ballot.Sub > 0 && m.quorumTrip() >= timing.SlowPaths || len(t.Set) > 2 && m.Now.Sub(t.Began) > longestCopy && m.planIsOverdue()
}

// LacksSet reports whether most of a leader's set have been silent for as long as standbys wait for a leader.
func (e *Elector) LacksSet() bool { return e.look().lacksSet() }

// IsDeaf reports whether a leader has lacked its set for so long that it must release them.
func (e *Elector) IsDeaf() bool { return e.look().setIsSilent(deafAfter) }

func (m moment) lacksSet() bool { return m.setIsSilent(timing.Silence) }

// goesOnWithHalf reports whether the leader hears half of its set, and knows of no rival. It then publishes, so the log never
// stands still. But it serves nobody until it has renewed.
func (m moment) goesOnWithHalf() bool {
	return !m.mayHaveRival() && !m.Term.MostOfSet(func(c *paxos.Copy) bool { return m.Now.Sub(c.HeardAt) >= timing.Silence+m.quorumTrip() })
}

// mayHaveRival reports whether a higher ballot has been seen. One of which most replicas know nothing has died with its process.
func (m moment) mayHaveRival() bool {
	promised := func(n peers.Neighbour) bool { return n.Promised.Above(m.Promised) }
	return m.candidacy.highest.Above(m.Promised) && (!m.hasMajority() || slices.ContainsFunc(m.inTouch(), promised))
}

// setIsSilent reports whether most of the leader's set have not answered for so long, and a round trip, or answer too late for a lease.
func (m moment) setIsSilent(limit time.Duration) bool {
	limit += m.quorumTrip() + m.Patience()
	return !m.HasStalled && m.Now.Sub(m.BusyUntil) > limit && !m.Term.MostOfSet(func(c *paxos.Copy) bool {
		n, _ := m.peers.Last(c.Peer)
		return m.Now.Sub(c.HeardAt) < limit && !n.TooFar
	})
}

// setIsOutdated reports whether the set lacks a process that follows the leader, or has a replica that is no longer listed.
func (m moment) setIsOutdated() bool {
	t := m.Term
	isRemoved := func(p wire.Member) bool {
		return p != m.peers.Member() && !slices.Contains(m.Replicas, core.Peer(p.Name))
	}
	return slices.ContainsFunc(m.inTouch(), func(n peers.Neighbour) bool { return n.Led && !slices.Contains(t.Set, n.Member()) }) ||
		m.SafeOrders && slices.ContainsFunc(t.Set, isRemoved)
}

// NoteDefeat has the replica wait a little longer each time, so that a duel ends. One defeat is usual: an empty disk knows no count.
func (e *Elector) NoteDefeat(now time.Time) {
	c := &e.candidacy
	if now.Sub(c.defeatAt) > forgiveAfter {
		c.defeats = 0
	}
	c.notBefore = now.Add(time.Duration(e.env.Rand.Int64N(int64(TurnFor)*(1<<min(c.defeats, 3)-1) + 1)))
	c.defeats, c.defeatAt = c.defeats+1, now
}

// exchange returns the time for two round trips to a majority.
func (m moment) exchange() time.Duration { return 2*m.quorumTrip() + m.Patience()/2 }

// MayBeOutdone reports whether this replica hears too few witnesses directly, and cannot ask every other whether it does better.
func (e *Elector) MayBeOutdone() bool { return e.look().mayBeOutdone() }

func (m moment) mayBeOutdone() bool {
	p, inTouch := &m.Poll, m.inTouch()
	if len(inTouch) == len(m.Others) {
		return false
	}
	// With no answers at all it may be an outage, unless another replica has them.
	known := p.earlier > 0 || p.repeats && slices.ContainsFunc(inTouch, func(n peers.Neighbour) bool { return n.Answers >= p.enough })
	return m.leads() && m.Term.ByCouriers || known && p.Answers() < p.enough
}

// leaderMayBeOutdone is that of the leader. Its standbys then poll, so that they know their own reach before they stand.
func (m moment) leaderMayBeOutdone() bool {
	n, inTouch := m.peers.Last(m.Leader)
	return inTouch && !n.Greeted && len(m.inTouch()) < len(m.Others)
}
