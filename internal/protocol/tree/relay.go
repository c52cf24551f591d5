package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A report costs the relay a pairing and the leader a packet, so a piece waits
	// reportAfter for others. That is about the jitter of one hop. It doubles
	// after every second report, so pieces that trickle in cost ten pairings at most.
	reportAfter = 8 * time.Millisecond

	// refreshEvery is how often a relay looks up the members that do not answer, in case
	// they have moved. Until then the leader asks them itself.
	refreshEvery = 30 * time.Second
)

// relay is what a member keeps of its work as a relay. It needs none of it to begin.
type relay struct {
	jobs      []*job                 // oldest first; at most maxRounds
	draftJobs []*draftJob            // oldest first; at most a window
	distrusts map[core.Peer]*penalty // members whose pieces it leaves to the leader
	refreshAt time.Time
	announced uint64 // the number of the last certificate that it has passed down
}

// A job is a relay's part in one round.
type job struct {
	*sum
	round    wire.Round
	proposal *wire.Proposal    // as the members get it
	leader   core.Peer         // to whom it reports
	began    time.Time         // when the proposal came
	reached  []core.Peer       // the members to whom it has sent the proposal
	unknown  []core.Peer       // the others, whose addresses it is looking up
	waiting  map[core.Peer]int // the members that it has yet to hear from, with their indices

	fresh []*part // the pieces that have come since the last report
	schedule
}

// A schedule says when a relay reports.
type schedule struct {
	reportAt time.Time // when the next report is due
	reports  int       // so far
}

// noteNews has an answer wait for others, unless it is the last.
func (s *schedule) noteNews(now time.Time, last bool) {
	s.reportAt = core.Earliest(s.reportAt, now.Add(reportAfter<<(s.reports/2)))
	if last {
		s.reportAt = now
	}
}

func (s *schedule) noteReport() {
	s.reportAt = core.Never
	s.reports++
}

// carry sends a proposal on before the relay has judged it itself. Every member does
// that anyway, and a relay that cannot sign can still relay.
func (m *Member) carry(leader core.Peer, p *wire.Proposal) {
	round := wire.RoundOf(&p.Stamp)
	roster := m.directory.Roster()
	now := m.env.Clock.Now()
	if j := m.findJob(round); j != nil {
		m.turnTo(j, leader)
		return
	}
	down := *p
	down.Group = nil
	j := &job{
		sum: newSum(m.env.Crypto, roster, &p.Stamp), round: round, proposal: &down, leader: leader, began: now,
		waiting: make(map[core.Peer]int, len(p.Group)), schedule: schedule{reportAt: core.Never},
	}
	for _, i := range p.Group {
		if i >= len(roster.Witnesses) {
			return
		}
		member := core.Witness(roster, i)
		if member != m.env.Self {
			j.unknown = append(j.unknown, member)
		}
		if distrust := m.distrusts[member]; distrust == nil || !distrust.holds(now) {
			j.waiting[member] = i
		}
	}
	m.passProposal(j)
	m.sendSum(j)

	m.directory.Locate(j.unknown...)
	if n := len(m.jobs); n > 0 && !now.Before(m.refreshAt) {
		m.refreshAt = now.Add(refreshEvery)
		last := m.jobs[n-1]
		m.directory.Locate(slices.DeleteFunc(slices.Clone(last.reached), func(p core.Peer) bool { return !last.awaits(p) })...)
	}
	m.jobs = slices.DeleteFunc(m.jobs, func(j *job) bool { return now.Sub(j.began) > roundLasts })
	m.jobs = append(m.jobs[max(0, len(m.jobs)+1-maxRounds):], j)
}

// turnTo has a job report to the last leader that has asked for it, beginning with all that it has.
func (m *Member) turnTo(j *job, leader core.Peer) {
	if leader == j.leader {
		return
	}
	j.leader = leader
	m.sendSum(j)
}

// passProposal sends the proposal to the members whose addresses have come to be known.
// So a new relay is of use in its first round.
func (m *Member) passProposal(j *job) {
	before := len(j.reached)
	j.unknown = slices.DeleteFunc(j.unknown, func(p core.Peer) bool {
		known := m.directory.Known(p)
		if known {
			j.reached = append(j.reached, p)
		}
		return known
	})
	if len(j.reached) > before {
		m.env.Net.Send(j.proposal, j.reached[before:]...)
	}
}

func (j *job) awaits(p core.Peer) bool {
	_, ok := j.waiting[p]
	return ok
}

func (m *Member) findJob(round wire.Round) *job {
	for _, j := range slices.Backward(m.jobs) {
		if j.round == round {
			return j
		}
	}
	return nil
}

// gather takes a member's first piece of a round.
func (m *Member) gather(from core.Peer, piece *wire.Piece) {
	j, now := m.findJob(piece.Round), m.env.Clock.Now()
	// After sweepFrom the leader asks for itself, and a pairing here would only add to the load.
	if j == nil || !j.awaits(from) || now.Sub(j.began) > sweepFrom {
		return
	}
	j.fresh = append(j.fresh, newPiece(j.waiting[from], piece.Signature))
	delete(j.waiting, from)
	j.noteNews(now, len(j.waiting) == 0)
}

// identity is the sum of valid pieces whose keys cancel, as liars' may. It never verifies.
var identity = cosign.Signature{0xc0}

// report sends up all that the relay has so far. It has verified that, so a report that
// is wrong convicts the relay.
func (m *Member) report(j *job, now time.Time) {
	before, fresh := j.count, take(&j.fresh)
	j.noteReport()
	if j.add(fresh) != nil {
		for _, p := range j.addSingly(fresh) {
			m.distrustOf(core.Witness(j.roster, p.from)).impose(now, distrustFor)
		}
	}
	if j.count > before {
		m.sendSum(j)
	}
}

// sendSum sends what has been verified. An empty report says that the relay is alive.
func (m *Member) sendSum(j *job) {
	if j.count == 0 {
		m.env.Net.Send(&wire.Report{Round: j.round}, j.leader)
		return
	}
	if a := j.aggregate(); a.Signature != identity {
		m.env.Net.Send(&wire.Report{Round: j.round, Signers: slices.Collect(a.Signers.All()), Signature: a.Signature}, j.leader)
	}
}

func (m *Member) distrustOf(p core.Peer) *penalty {
	if m.distrusts == nil {
		m.distrusts = map[core.Peer]*penalty{}
	}
	if m.distrusts[p] == nil {
		m.distrusts[p] = new(penalty)
	}
	return m.distrusts[p]
}

// passCertificate sends a certificate to the relay's last group, unverified. It came from
// the authority itself, and every member verifies it.
func (m *Member) passCertificate(certificate []byte) {
	if c, err := cosign.PeekCheckpoint(certificate); err == nil && c.Number != m.announced && len(m.jobs) > 0 {
		m.announced = c.Number
		m.env.Net.Send(&wire.Published{Certificate: certificate}, m.jobs[len(m.jobs)-1].reached...)
	}
}
