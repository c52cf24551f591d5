package authority

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/peers"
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
)

// A poll asks a sample of witnesses for the time, while there is reason to wonder
// whether this replica is the trouble. Two replicas whose clocks disagree cannot
// tell which is wrong, but the witnesses' opinion is the one that counts. And how
// many answer shows whether another replica reaches more of them. Their certificates
// and promises show whether the log goes on under a leader that this replica cannot reach.
type poll struct {
	nonce   uint64          // an answer counts only if it repeats this
	sentAt  time.Time       // zero while there is no reason to ask
	silent  []core.Peer     // those asked that have not answered
	offsets []time.Duration // one for each answer
	repeats bool            // it follows another
	earlier int             // answers to the poll before
	enough  int             // answers that stand for a threshold
	reach   time.Duration   // how long it took to have honest answers, in this poll or the one before; 0 if that is not known
	honest  int             // see [honestAnswers]

	findings
}

// findings outlast a poll.
type findings struct {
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
func (p *findings) period() time.Duration { return max(pollEvery, p.trip*3/2) }

// isAnswered reports whether one of the last two polls has been.
func (p *findings) isAnswered(now time.Time) bool {
	return now.Sub(p.answeredAt) <= p.period()+max(pollEvery, p.trip)
}

// hearLate takes an answer to a poll that has ended. Liars alone are too few to slow the polls down.
func (p *findings) hearLate(from core.Peer, nonce uint64, now time.Time) {
	i := slices.IndexFunc(p.lapsed, func(l lapsedPoll) bool { return l.nonce == nonce })
	if i < 0 {
		return
	}
	l := &p.lapsed[i]
	if l.silent = slices.DeleteFunc(l.silent, func(w core.Peer) bool { return w == from }); 4*len(l.silent) < 3*l.size {
		p.trip, p.lapsed = min(now.Sub(l.sentAt), maxLapsed*pollEvery), nil
	}
}

func (p *findings) moved(now time.Time) {
	if now.After(p.movedAt) {
		p.movedAt = now
	}
}

// saw takes a valid certificate.
func (p *findings) saw(now time.Time, c *cosign.Certificate) {
	if c.Number > p.highest {
		p.highest, p.certified, p.ballots = c.Number, c.Time, 0
		p.moved(now)
	}
}

// published takes the ledger's new head.
func (p *findings) published(now time.Time, head *ledger.Tip, wall time.Time) {
	if head.Number > p.highest {
		p.highest, p.certified, p.ballots = head.Number, wall.UnixMilli(), 0
		p.moved(now)
	}
}

// stillFor returns for how long the witnesses have shown nothing new.
func (p *findings) stillFor(now time.Time) time.Duration {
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

func (p *poll) answers() int { return max(len(p.offsets), p.earlier) }

// overAQuarter reports whether so many answers show enough witnesses to hold a certificate.
func (p *poll) overAQuarter(answers int) bool { return 4*answers > len(p.silent)+len(p.offsets) }

// stuck reports whether the leader, whoever it is, is kept waiting by the witnesses.
func (r *Replica) stuck() bool {
	return r.stalledFor() > 500*time.Millisecond || r.claim != nil && !r.claim.IsHandDown() && r.now.Sub(r.claim.Began) > overdueAfter ||
		slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Claims && !n.Led })
}

func (r *Replica) pollWitnesses() {
	p := &r.poll
	if r.leaderMayBeOutdone() {
		p.moved(r.now) // its pause is for another replica
	}
	watches := (r.claim == nil || r.claim.IsHandDown()) && (!r.led() || r.leading != nil && r.lacksSet())
	// A leader whose statement is overdue may have turned slow since its last poll.
	hurries := watches && len(p.offsets) >= max(p.enough/2, 1) || r.leading != nil && r.stuck() && len(p.offsets) >= p.enough && p.reach < watchEvery
	if age := r.now.Sub(p.sentAt); age < p.period() && (!hurries || age < watchEvery) {
		return
	}
	wrong := p.offset.Abs() > clockTolerance
	disputed := slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Offset.Abs() > clockTolerance+n.Trip/2 })
	if !wrong && !disputed && !r.stuck() && !watches && !r.mayBeOutdone() && !r.leaderMayBeOutdone() && !r.resignation.cutOff {
		*p = poll{findings: p.findings}
		return
	}
	if wrong && r.leading != nil {
		// Liars can bring this about, so only [Replica.clockIsWrong] makes it the replica's problem.
		r.logProblem("this replica's clock disagrees with the witnesses': set it", "ahead_by", p.offset)
	}
	if !p.sentAt.IsZero() && p.answeredAt != p.sentAt {
		p.moved(r.now.Add(pollEvery)) // after an outage, a leader gets the time to make a stamp
		p.trip = 0
		p.lapsed = append(p.lapsed[max(0, len(p.lapsed)+1-maxLapsed):], lapsedPoll{p.nonce, p.sentAt, p.silent, len(p.silent) + len(p.offsets)})
	}
	if len(p.offsets) < p.honest {
		p.reach = 0
	}
	roster := r.head.Roster
	size := min(pollSize, len(roster.Witnesses))
	*p = poll{nonce: r.env.Rand.Uint64(), sentAt: r.now, repeats: !p.sentAt.IsZero(), earlier: len(p.offsets), reach: p.reach, enough: size * roster.Threshold / len(roster.Witnesses), findings: p.findings}
	p.honest = honestAnswers(len(roster.Witnesses), roster.Threshold)
	// Every replica draws the same sample, so that luck has no part in comparing them.
	draw := rand.New(rand.NewPCG(r.head.Number, uint64(r.env.Clock.Wall().Unix()/16)))
	if watches && len(r.inTouch()) == 0 {
		draw = r.env.Rand
	}
	for _, i := range draw.Perm(len(roster.Witnesses))[:size] {
		p.silent = append(p.silent, core.Witness(roster, i))
	}
	r.env.Net.Send(&wire.AskPending{Nonce: p.nonce, Published: max(r.head.Number, p.highest*uint64(rank(!r.seeks())))}, slices.Clone(p.silent)...)
}

func (r *Replica) onPolled(from core.Peer, m *wire.Pending) {
	if !r.poll.hear(from, m, r.env.Clock) {
		return
	}
	if w := m.Promised; w.Ballot.Above(r.candidacy.highest) && w.SignedBy(r.head.Roster) {
		r.sawBallot(w.Ballot)
	}
	if len(m.Certificate) > 0 {
		r.hearCertificate(from, m.Certificate)
	}
}

// hear reports whether the answer was awaited.
func (p *poll) hear(from core.Peer, m *wire.Pending, clock core.Clock) bool {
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
	if p.offsets = append(p.offsets, offset); len(p.offsets) == p.honest {
		p.reach = clock.Now().Sub(p.sentAt)
	}
	all := append(slices.Repeat([]time.Duration{p.offset}, len(p.silent)), p.offsets...)
	slices.Sort(all)
	if p.offset = all[len(all)/2]; p.overAQuarter(len(p.offsets)) && p.answeredAt != p.sentAt {
		p.answeredAt, p.lapsed, p.trip = p.sentAt, nil, min(p.trip, clock.Now().Sub(p.sentAt))
	}
	return true
}
