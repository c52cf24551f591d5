package authority

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	pollSize  = 21
	pollEvery = time.Second
)

// A poll asks a sample of witnesses for the time, while there is reason to wonder
// whether this replica is the trouble. Two replicas whose clocks disagree cannot
// tell which is wrong, but the witnesses' opinion is the one that counts. And how
// many answer shows whether another replica reaches more of them.
type poll struct {
	nonce   uint64          // an answer counts only if it repeats this
	sentAt  time.Time       // zero while there is no reason to ask
	silent  []core.Peer     // those asked that have not answered
	offsets []time.Duration // one for each answer
	earlier int             // answers to the poll before
	enough  int             // answers that stand for a threshold

	offset time.Duration // the verdict: how far this clock is ahead
}

func (p *poll) answers() int { return max(len(p.offsets), p.earlier) }

// stuck reports whether the leader, whoever it is, is kept waiting by the witnesses.
func (r *Replica) stuck() bool {
	return r.stalledFor() > 500*time.Millisecond || r.log.Doubt() && r.log.Leader() != ""
}

func (r *Replica) pollWitnesses() {
	p := &r.poll
	if r.now.Sub(p.sentAt) < pollEvery {
		return
	}
	wrong := p.offset.Abs() > clockTolerance
	disputed := slices.ContainsFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return n.Offset.Abs() > clockTolerance+n.Trip/2 })
	if !wrong && !disputed && !r.stuck() {
		*p = poll{offset: p.offset}
		return
	}
	if wrong && r.leading != nil {
		// Liars can bring this about, so only [Replica.clockIsWrong] makes it the replica's problem.
		r.logProblem("this replica's clock disagrees with the witnesses': set it", "ahead_by", p.offset)
	}
	roster := r.head.Roster
	size := min(pollSize, len(roster.Witnesses))
	*p = poll{nonce: r.env.Rand.Uint64(), sentAt: r.now, earlier: len(p.offsets), enough: size * roster.Threshold / len(roster.Witnesses), offset: p.offset}
	// Every replica draws the same sample, so that luck has no part in comparing them.
	draw := rand.New(rand.NewPCG(r.head.Number, uint64(r.env.Clock.Wall().Unix()/16)))
	for _, i := range draw.Perm(len(roster.Witnesses))[:size] {
		p.silent = append(p.silent, core.Witness(roster, i))
	}
	r.env.Net.Send(&wire.AskPending{Nonce: p.nonce}, slices.Clone(p.silent)...)
}

func (p *poll) hear(from core.Peer, m *wire.Pending, clock core.Clock) {
	i := slices.Index(p.silent, from)
	if m.Nonce != p.nonce || i < 0 {
		return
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
	all := append(slices.Repeat([]time.Duration{p.offset}, len(p.silent)), p.offsets...)
	slices.Sort(all)
	p.offset = all[len(all)/2]
}
