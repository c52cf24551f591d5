package election

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	pollSize  = 21
	pollEvery = time.Second
	// watchEvery is the pace while the replica waits to see whether the log moves without it.
	watchEvery = 300 * time.Millisecond
	// The answers to so many polls that have ended with too few are still counted, to learn how long one must last.
	maxLapsed = 4
	// clockTolerance is far inside what witnesses accept: a clock that is behind
	// makes every tick late by as much, and one that is ahead makes it early.
	clockTolerance = 250 * time.Millisecond
)

// A Poll asks a sample of witnesses for the time, while there is reason to wonder
// whether this replica is the trouble. Two replicas whose clocks disagree cannot
// tell which is wrong, but the witnesses' opinion is the one that counts. And how
// many answer shows whether another replica reaches more of them. Their certificates
// and promises show whether the log goes on under a leader that this replica cannot reach.
type Poll struct {
	nonce   uint64          // an answer counts only if it repeats this
	sentAt  time.Time       // zero while there is no reason to ask
	silent  []core.Peer     // those asked that have not answered
	offsets []time.Duration // one for each answer
	repeats bool            // it follows another
	earlier int             // answers to the poll before
	enough  int             // answers that stand for a threshold
	reach   time.Duration   // how long it took to have honest answers, in this poll or the one before; 0 if that is not known
	honest  int             // see [honestAnswers]

	pollResults
}

// pollResults outlast a poll.
type pollResults struct {
	offset time.Duration // how far this clock is ahead

	highest    uint64    // the newest number that is known to have a certificate
	certified  int64     // the time of that, in Unix milliseconds
	ballots    int       // how many the replica has seen since
	movedAt    time.Time // when the replica last learned of a new certificate, or of another's claim
	answeredAt time.Time // when the last poll was sent that over a quarter have answered: one is honest, and fewer could hold no certificate

	trip   time.Duration // the least that has taken since it last outlasted a poll; or 0
	lapsed []lapsedPoll  // oldest first
}

type lapsedPoll struct {
	nonce  uint64
	sentAt time.Time
	silent []core.Peer
	size   int
}

// period returns how long a poll lasts.
func (p *pollResults) period() time.Duration { return max(pollEvery, p.trip*3/2) }

// isAnswered reports whether one of the last two polls has been.
func (p *pollResults) isAnswered(now time.Time) bool {
	return now.Sub(p.answeredAt) <= p.period()+max(pollEvery, p.trip)
}

// hearLate takes an answer to a poll that has ended. Liars alone are too few to slow the polls down.
func (p *pollResults) hearLate(from core.Peer, nonce uint64, now time.Time) {
	i := slices.IndexFunc(p.lapsed, func(l lapsedPoll) bool { return l.nonce == nonce })
	if i < 0 {
		return
	}
	l := &p.lapsed[i]
	l.silent = slices.DeleteFunc(l.silent, func(w core.Peer) bool { return w == from })
	if 4*len(l.silent) < 3*l.size {
		p.trip, p.lapsed = min(now.Sub(l.sentAt), maxLapsed*pollEvery), nil
	}
}

func (p *pollResults) moved(now time.Time) {
	if now.After(p.movedAt) {
		p.movedAt = now
	}
}

// Saw takes a valid certificate.
func (p *pollResults) Saw(now time.Time, c *cosign.Certificate) {
	if c.Number > p.highest {
		p.highest = c.Number
		p.certified = c.Time
		p.ballots = 0
		p.moved(now)
	}
}

// Published takes the ledger's new head.
func (p *pollResults) Published(now time.Time, head *ledger.Tip, wall time.Time) {
	if head.Number > p.highest {
		p.highest = head.Number
		p.certified = wall.UnixMilli()
		p.ballots = 0
		p.moved(now)
	}
}

// stillFor returns for how long the witnesses have shown nothing new.
func (p *pollResults) stillFor(now time.Time) time.Duration {
	if !p.isAnswered(now) {
		return 0
	}
	return p.answeredAt.Sub(p.movedAt)
}

// honestAnswers returns how many answers to a poll liars cannot give alone: a third of a whole roster, or most of a sample.
func honestAnswers(witnesses, threshold int) int {
	if witnesses <= pollSize {
		return (threshold + 1) / 2
	}
	return pollSize/2 + 1
}

// Answers returns how many witnesses have answered this poll or the one before.
func (p *Poll) Answers() int { return max(len(p.offsets), p.earlier) }

// Reach returns how long the answers of honest witnesses take, or 0 if that is not known.
func (p *Poll) Reach() time.Duration { return p.reach }

// Offset returns how far the replica's clock is ahead of the witnesses'.
func (p *Poll) Offset() time.Duration { return p.offset }

// Highest returns the newest number that is known to have a certificate.
func (p *Poll) Highest() uint64 { return p.highest }

// Ballots returns how many higher ballots the replica has seen since that certificate.
func (p *Poll) Ballots() int { return p.ballots }

// overAQuarter reports whether so many answers show enough witnesses to hold a certificate.
func (p *Poll) overAQuarter(answers int) bool { return 4*answers > len(p.silent)+len(p.offsets) }

// IsStuck reports whether the leader, whoever it is, is kept waiting by the witnesses.
func (e *Elector) IsStuck() bool { return e.look().stuck() }

func (m moment) stuck() bool {
	return m.StalledFor > 500*time.Millisecond || m.Claim != nil && !m.Claim.IsHandDown() && m.Now.Sub(m.Claim.Began) > timing.Overdue ||
		slices.ContainsFunc(m.inTouch(), func(n peers.Neighbour) bool { return n.Claims && !n.Led })
}

// TendPoll is one of the chores. seeks says that the ledger takes certificates on a witness's word.
func (e *Elector) TendPoll(seeks bool) {
	m, p := e.look(), &e.Poll
	if m.leaderMayBeOutdone() {
		p.moved(m.Now) // its pause is for another replica
	}
	watches := (m.Claim == nil || m.Claim.IsHandDown()) && (!m.led() || m.leads() && m.lacksSet())
	// A leader whose statement is overdue may have turned slow since its last poll.
	hurries := watches && len(p.offsets) >= max(p.enough/2, 1) || m.leads() && m.stuck() && len(p.offsets) >= p.enough && p.reach < watchEvery
	if age := m.Now.Sub(p.sentAt); age < p.period() && (!hurries || age < watchEvery) {
		return
	}
	wrong := p.offset.Abs() > clockTolerance
	disputed := slices.ContainsFunc(m.inTouch(), func(n peers.Neighbour) bool { return n.Offset.Abs() > clockTolerance+n.Trip/2 })
	if !wrong && !disputed && !m.stuck() && !watches && !m.mayBeOutdone() && !m.leaderMayBeOutdone() && !m.resignation.cutOff {
		*p = Poll{pollResults: p.pollResults}
		return
	}
	if wrong && m.leads() {
		// Liars can bring this about, so only [moment.clockIsWrong] makes it the replica's problem.
		m.config.LogProblem("this replica's clock disagrees with the witnesses': set it", "ahead_by", p.offset)
	}
	if !p.sentAt.IsZero() && p.answeredAt != p.sentAt {
		p.moved(m.Now.Add(pollEvery)) // after an outage, a leader gets the time to make a stamp
		p.trip = 0
		p.lapsed = append(p.lapsed[max(0, len(p.lapsed)+1-maxLapsed):], lapsedPoll{p.nonce, p.sentAt, p.silent, len(p.silent) + len(p.offsets)})
	}
	if len(p.offsets) < p.honest {
		p.reach = 0
	}
	roster := m.Head.Roster
	size := min(pollSize, len(roster.Witnesses))
	*p = Poll{nonce: m.env.Rand.Uint64(), sentAt: m.Now, repeats: !p.sentAt.IsZero(), earlier: len(p.offsets), reach: p.reach, enough: size * roster.Threshold / len(roster.Witnesses), pollResults: p.pollResults}
	p.honest = honestAnswers(len(roster.Witnesses), roster.Threshold)
	// Every replica draws the same sample, so that luck has no part in comparing them.
	draw := rand.New(rand.NewPCG(m.Head.Number, uint64(m.env.Clock.Wall().Unix()/16)))
	if watches && len(m.inTouch()) == 0 {
		draw = m.env.Rand
	}
	for _, i := range draw.Perm(len(roster.Witnesses))[:size] {
		p.silent = append(p.silent, core.Witness(roster, i))
	}
	m.env.Net.Send(&wire.AskPending{Nonce: p.nonce, Published: max(m.Head.Number, p.highest*uint64(rank(!seeks)))}, slices.Clone(p.silent)...)
}

// Hear takes a witness's answer, and reports whether it was awaited.
func (p *Poll) Hear(from core.Peer, m *wire.Pending, clock core.Clock) bool {
	i := slices.Index(p.silent, from)
	if m.Nonce != p.nonce || i < 0 {
		p.hearLate(from, m.Nonce, clock.Now())
		return false
	}
	p.silent = slices.Delete(p.silent, i, i+1)
	// The witness read its clock at some time since the question. Only what that
	// cannot explain counts as an offset.
	offset := clock.Wall().Sub(time.UnixMilli(m.Wall))
	if offset > 0 {
		offset = max(0, offset-clock.Now().Sub(p.sentAt))
	}
	// The silent count for the last verdict. So it takes a majority of those asked to move it,
	// and not of those who answer first, as liars can.
	p.offsets = append(p.offsets, offset)
	if len(p.offsets) == p.honest {
		p.reach = clock.Now().Sub(p.sentAt)
	}
	all := append(slices.Repeat([]time.Duration{p.offset}, len(p.silent)), p.offsets...)
	slices.Sort(all)
	p.offset = all[len(all)/2]
	if p.overAQuarter(len(p.offsets)) && p.answeredAt != p.sentAt {
		p.answeredAt = p.sentAt
		p.lapsed = nil
		p.trip = min(p.trip, clock.Now().Sub(p.sentAt))
	}
	return true
}

// clockIsWrong reports whether the witnesses find this clock wrong, and no witness could have made that
// up: another replica must disagree with it too, the same way. With none in touch there is nobody to give way to.
func (m moment) clockIsWrong() bool {
	if m.Poll.offset.Abs() <= clockTolerance {
		return false
	}
	others := m.inTouch()
	return len(others) == 0 || slices.ContainsFunc(others, func(n peers.Neighbour) bool {
		return n.Offset.Abs() > clockTolerance/2+n.Trip/2 && n.Offset < 0 == (m.Poll.offset > 0)
	})
}
