package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// This file says who stands for the lead, and when. None of it bears on safety.
const (
	// turnFor parts the turns of two replicas, with two round trips.
	turnFor = 250 * time.Millisecond
	// handDownFor is how long a successor tries before it claims from the witnesses.
	handDownFor = 700 * time.Millisecond
	// stillFor is how long a minority waits for the log to move. It doubles whenever that is outbid.
	stillFor = 1300 * time.Millisecond
	// overdueAfter is when a leader believes a higher ballot: nobody yields to one witness.
	overdueAfter = 600 * time.Millisecond
	// deafAfter is when a leader that does not hear its set releases them. They may hear it, and would wait for ever.
	deafAfter = 2 * silenceFor
	// renewEvery parts the renewals that only make the set larger. A ballot that is not firm tries less often.
	renewEvery, firmEvery = 2 * time.Second, 10 * time.Second
	// resignsWithin is how long a leader takes to give way to a standby that hears more witnesses. A poll is no older than that.
	resignsWithin = 3500 * time.Millisecond
	// forgiveAfter is when earlier defeats no longer count.
	forgiveAfter = time.Minute
)

type candidacy struct {
	highest     wire.Ballot // that it has seen
	promisedAt  time.Time   // when it last promised another's claim
	outrun      wire.Ballot // the last claim under which it has led, and met a certificate of another's statement
	defeats     int         // how often it has lately been outbid
	defeatAt    time.Time
	notBefore   time.Time // it does not claim before this
	asideUntil  time.Time // it has resigned, and stands last until then
	inVainSince time.Time // see [Replica.isLedInVain]; or zero
	dropped     *claiming // the hand-down that it last gave up because it heard the leader again; or nil
	unlisted    bool      // its claim has found that the orders do not list it
}

// sawBallot notes one that the authority's key has signed, or that a replica has promised.
func (r *Replica) sawBallot(b wire.Ballot) {
	if c := &r.candidacy; b.Above(c.highest) && ballot.Possible(b, r.env.Clock.Wall()) {
		r.poll.ballots++
		if c.highest = b; b != r.standby.Promised || r.claim == nil {
			r.poll.moved(r.now)
		}
	}
}

func (r *Replica) onOutbid(from core.Peer, w wire.Warrant) {
	roster := r.head.Roster
	if w.Ballot.Above(r.candidacy.highest) {
		if !w.SignedBy(roster) {
			r.budget.Fine(from, budget.Trifle)
			return
		}
		r.sawBallot(w.Ballot)
	}
	if i, listed := roster.Index(string(from)); listed && r.claim != nil && r.claim.Roster == roster && w.Ballot.Above(r.claim.Ballot) {
		r.claim.Refused.Add(i)
	}
}

func (r *Replica) onKeepalive(from core.Peer, m *wire.Keepalive) {
	if last, _ := r.peers.Last(from); last.Life != m.Life {
		r.blobs.forget(from)
	}
	r.peers.Receive(from, m)
	if r.sawBallot(m.Promised); !r.Current() {
		r.choresAt = time.Time{}
	}
}

// stand begins a claim if it is time for one, and goes on with it.
func (r *Replica) stand() {
	switch {
	case r.keyFor(r.head.Roster) == nil || r.standby.Promised.Generation > r.head.Roster.Generation:
		r.claim = nil
	case r.leading != nil && r.head.Number > r.leading.term.Lodged && r.leading.term.Waited() > restampEvery && r.mayBeOutdone():
		r.stepDown("another leader has published")
	case r.leading != nil && r.claim == nil:
		r.considerRenewal()
	case r.leading == nil && (r.claim == nil || r.claim.IsHandDown() && r.now.Sub(r.claim.Began) > handDownFor+r.exchange()):
		r.considerStanding()
	}
	if r.claim != nil {
		r.tendClaim()
	}
}

func (r *Replica) considerStanding() {
	s, c := &r.standby, &r.candidacy
	if r.now.Before(s.ledUntil) {
		r.due(s.ledUntil)
		if !r.isLedInVain() {
			c.inVainSince = time.Time{}
			return
		}
		c.inVainSince = cmp.Or(c.inVainSince, r.now)
		if r.now.Sub(c.inVainSince) > resignsWithin {
			c.inVainSince = time.Time{}
			r.beginClaim()
		}
		return
	}
	c.inVainSince = time.Time{}
	listed := slices.Contains(r.replicas(), r.env.Self)
	if c.unlisted || !listed && s.followed {
		return
	}
	r.due(r.now.Add(beatEvery / 4))
	since := s.ledUntil
	if c.promisedAt.After(since) {
		since = c.promisedAt.Add(turnFor + r.exchange())
	}
	if r.now.Before(since.Add(time.Duration(r.turn())*(turnFor+r.exchange()))) || r.now.Before(c.notBefore) {
		return
	}
	if r.claim == nil && listed && r.mayHandDown() {
		r.beginHandDown()
		return
	}
	if slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Led && !r.followsInVain(n) || n.Claims }) || r.isMeeting() || !r.mayBegin() {
		return
	}
	if listed && r.hasMajority() && !r.mayBeOutdone() || r.standsStill(stillFor) {
		r.beginClaim()
	}
}

// isLedInVain reports whether the log stands still under a leader that hears too few witnesses. If it does not hear this replica, it cannot resign.
// Its beats show only that it runs. Whether the log moves, only the witnesses say.
func (r *Replica) isLedInVain() bool {
	leader, _ := r.peers.Last(r.leader())
	if !r.led() || !r.followsInVain(leader) || r.now.Before(r.candidacy.notBefore) {
		return false
	}
	return slices.Contains(r.replicas(), r.env.Self) && !slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Claims })
}

// followsInVain reports whether the log stands still, and another replica could not succeed its leader as well as this one. That leader cannot resign to one that it does not hear.
func (r *Replica) followsInVain(n peers.Neighbour) bool {
	return n.Answers < r.poll.enough && r.poll.answers() >= r.poll.enough && r.standsStill(r.config.Interval+2*stillFor)
}

// turn returns how many replicas stand before this one. One that has just started knows few addresses, and its claim would take seconds.
func (r *Replica) turn() (before int) {
	heir, list := core.Peer(r.standby.beat.Heir), r.replicas()
	merit := func(m wire.Member, f wire.Fitness) []int {
		p := core.Peer(m.Name)
		return []int{rank(f.Able), rank(slices.Contains(r.standby.plan.Set, m)), rank(f.Greeted), rank(p == heir), rank(f.Head+cosign.Window >= r.known), -slices.Index(list, p)}
	}
	own := merit(r.member(), wire.Fitness{Able: r.inability() == "", Greeted: r.directory.Greeted(), Head: r.head.Number})
	for _, n := range r.inTouch() {
		if gone := n.Peer == r.standby.leader && (r.standby.beat.Resigns || r.shuns(n.Peer) || n.HeardAt.Before(r.standby.ledUntil)); !gone && slices.Compare(merit(n.Member(), n.Fitness), own) > 0 {
			before++
		}
	}
	if r.now.Before(r.candidacy.asideUntil) {
		before += 4
	}
	return before
}

func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}

// hasMajority reports whether most of the listed replicas are in touch just now, this one among them.
func (r *Replica) hasMajority() bool {
	count := rank(slices.Contains(r.replicas(), r.env.Self))
	for _, n := range r.inTouch() {
		count += rank(n.Fresh(r.now))
	}
	return paxos.IsMost(count, len(r.replicas()))
}

// mayBegin reports whether the log is known to have had a ballot, or else every replica is in touch. The first orders must be chosen from all their folders.
func (r *Replica) mayBegin() bool {
	if !r.candidacy.highest.IsOld() || r.config.Rebuild {
		return true
	}
	missing := slices.DeleteFunc(slices.Clone(r.config.Replicas), func(p core.Peer) bool {
		_, inTouch := r.peers.Last(p)
		return inTouch || p == r.env.Self
	})
	if len(missing) > 0 && r.now.Sub(r.standby.ledUntil) > 3*time.Second {
		r.complain("before any replica can lead, the log waits for every replica in authorities: start or upgrade " + addresses(missing) + ", or take any that is gone for good off that list")
	}
	return len(missing) == 0
}

// mayHandDown reports whether this process is of the last leader's set, most of which may still run.
// If it was that set by itself, it would learn nothing of why it stepped down.
func (r *Replica) mayHandDown() bool {
	s, running := &r.standby, 0
	for _, m := range s.plan.Set {
		n, inTouch := r.peers.Last(core.Peer(m.Name))
		silent := n.Peer == s.leader && !s.beat.Resigns && n.HeardAt.Before(s.ledUntil)
		running += rank(m == r.member() || inTouch && n.Life == m.Life && !silent)
	}
	return len(s.plan.Set) > 1 && slices.Contains(s.plan.Set, r.member()) && paxos.IsMost(running, len(s.plan.Set)) &&
		r.candidacy.highest.Claim() == s.plan.Ballot.Claim() && r.candidacy.outrun != s.plan.Ballot.Claim() && s.plan.Ballot.Generation == r.head.Roster.Generation
}

func (r *Replica) member() wire.Member {
	return wire.Member{Name: string(r.env.Self), Life: r.peers.Life}
}

// standsStill reports whether witnesses answer, and show that a tick has gone unserved for that long. Only then does a minority claim.
func (r *Replica) standsStill(wait time.Duration) bool {
	c := &r.candidacy
	if r.now.Sub(c.defeatAt) > forgiveAfter {
		c.defeats = 0
	}
	due := r.env.Clock.Wall().Add(-turnFor).UnixNano()
	due -= due % int64(r.config.Interval)
	return r.poll.stillFor(r.now) >= wait<<min(c.defeats, 3)+r.patience() && (r.poll.certified < due/1e6 || r.config.Interval <= stillFor)
}

// considerRenewal has the leader claim anew if its ballot cannot go on, or could do more.
func (r *Replica) considerRenewal() {
	g, c := r.leading, &r.candidacy
	t, age := g.term, r.now.Sub(g.term.Began)
	outbid := c.highest.Above(r.standby.Promised) && (g.refused || t.Waited() > overdueAfter || g.book.waited(r.now) > 2*overdueAfter)
	switch {
	case outbid && c.highest.Claim() == t.Ballot.Claim() && r.lostAnswers() >= tooManyMissed/2:
		r.resign("it has a successor", core.Peer(t.Set[c.highest.Sub%uint64(len(t.Set))].Name)) // a standby may still follow it
	case outbid && c.highest.Claim() == t.Ballot.Claim():
		r.stepDown("it has a successor")
	case outbid && slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Head > t.Lodged }): // its own empty drafts may be the same
		r.stepDown("another leader has published")
	case outbid && (!r.hasMajority() || r.mayBeOutdone()):
		r.stepDown("a higher ballot holds it up")
		r.promise(r.standby.Claimed(c.highest, wire.Ballot{})) // so its standbys hear of that ballot, and none succeeds it
		r.defeated()
	case r.now.Before(c.notBefore):
		r.due(c.notBefore)
	case r.head.Roster != t.Roster, outbid, t.Waited() > restampEvery && r.head.Number > t.Lodged:
		r.beginClaim()
	case r.lacksSet(): // standbys that still run get the time for a hand-down, which a claim would undo
		if r.hasMajority() && r.setIsOutdated() || r.setIsSilent(deafAfter+shunFor*time.Duration(min(len(r.inTouch()), 1))) && (r.goesOnWithHalf() || r.standsStill(stillFor*3/4)) {
			r.beginClaim()
		}
	case t.Ballot.Sub > 0 && r.quorumTrip() >= slowPaths && len(r.inTouch()) == 1 && r.directory.Greeted(): // in a set of two, nothing waits for the slow one
		r.beginClaim()
	case t.Ballot.Sub > 0 && !r.hasMajority() && t.Checked(nil).IsZero(): // the others may have a leader, until the witnesses admit this one
	case r.head.Number < t.Adopted || r.handingOver() || r.stalledFor() > restampEvery: // a claim that is stuck would rule out a hand-down
	case t.Ballot.Sub > 0, r.standby.Promised != t.Ballot, age > renewEvery && r.setIsOutdated(),
		!t.Firm && age > firmEvery && r.directory.Reachable() >= paxos.Wide(t.Roster):
		r.beginClaim()
	}
}

func (r *Replica) lacksSet() bool { return r.setIsSilent(silenceFor) }

// goesOnWithHalf reports whether the leader hears half of its set, and knows of no rival. It then publishes, so the log never
// stands still. But it serves nobody until it has renewed.
func (r *Replica) goesOnWithHalf() bool {
	return !r.mayHaveRival() && !r.leading.term.MostOfSet(func(c *paxos.Copy) bool { return r.now.Sub(c.HeardAt) >= silenceFor+r.quorumTrip() })
}

// mayHaveRival reports whether a higher ballot has been seen. One of which most replicas know nothing has died with its process.
func (r *Replica) mayHaveRival() bool {
	promised := func(n peers.Neighbour) bool { return n.Promised.Above(r.standby.Promised) }
	return r.candidacy.highest.Above(r.standby.Promised) && (!r.hasMajority() || slices.ContainsFunc(r.inTouch(), promised))
}

// setIsSilent reports whether most of the leader's set have not answered for so long, and a round trip, or answer too late for a lease.
func (r *Replica) setIsSilent(limit time.Duration) bool {
	g, limit := r.leading, limit+r.quorumTrip()+r.patience()
	return !r.hasStalled() && r.now.Sub(g.busyUntil) > limit && !g.term.MostOfSet(func(c *paxos.Copy) bool {
		n, _ := r.peers.Last(c.Peer)
		return r.now.Sub(c.HeardAt) < limit && !n.TooFar
	})
}

// setIsOutdated reports whether the set lacks a process that follows the leader, or has a replica that is no longer listed.
func (r *Replica) setIsOutdated() bool {
	t := r.leading.term
	return slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Led && !slices.Contains(t.Set, n.Member()) }) ||
		r.leading.book.isSafe() && slices.ContainsFunc(t.Set, func(m wire.Member) bool { return m != r.member() && !slices.Contains(r.replicas(), core.Peer(m.Name)) })
}

// loseClaim gives up the claim, because another has outbid it.
func (r *Replica) loseClaim() {
	r.claim = nil
	r.peers.Hurry()
	r.defeated()
}

// defeated has the replica wait a little longer each time, so that a duel ends. One defeat is usual: an empty disk knows no count.
func (r *Replica) defeated() {
	c := &r.candidacy
	if r.now.Sub(c.defeatAt) > forgiveAfter {
		c.defeats = 0
	}
	c.notBefore = r.now.Add(time.Duration(r.env.Rand.Int64N(int64(turnFor)*(1<<min(c.defeats, 3)-1) + 1)))
	c.defeats, c.defeatAt = c.defeats+1, r.now
}

func (r *Replica) quorumTrip() time.Duration { return r.peers.QuorumTrip(r.others) }

// exchange returns the time for two round trips to a majority.
func (r *Replica) exchange() time.Duration { return 2*r.quorumTrip() + r.patience()/2 }

// keepalive returns what the replica tells the others, and who those are.
func (r *Replica) keepalive() (wire.Keepalive, []core.Peer) {
	var m wire.Keepalive
	if r.leading != nil {
		m = r.ownWord()
	}
	m.Promised, m.Claims, m.Led, m.Fitness = r.standby.Promised, r.claim != nil && r.claim.Ballot == r.standby.Promised, r.led(), r.fitness()
	m.Signing = r.signingTold()
	audience := union(r.others, r.peers.Speaking())
	if !m.Led {
		audience = union(audience, r.config.Replicas)
	}
	return m, slices.DeleteFunc(audience, func(p core.Peer) bool { return p == r.env.Self })
}
