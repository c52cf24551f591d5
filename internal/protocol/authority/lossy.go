package authority

import (
	"math/bits"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
)

// A leader that loses half of its packets is heard too often to count as silent, needs seconds for a statement, and may not
// hear enough to resign. So it numbers its beats, and a standby that misses too many shuns it. If most do, one of them succeeds it.
const (
	// tooManyMissed of the last 16 beats is the loss at which a leader's ticks begin to be late.
	tooManyMissed = 6
	// shunFor is long enough for the other standbys to come to the same view, and for a hand-down.
	shunFor = time.Second
	// listenFor is how long a standby that nobody has joined then follows, before it tries again.
	listenFor = 4 * shunFor
)

// A beatWatch is a standby's count of one leader's beats.
type beatWatch struct {
	watched   core.Peer
	number    uint64    // the highest that has come
	heardAt   time.Time // when it did
	missed    uint16    // one bit for each number up to that, with the latest lowest
	shunUntil time.Time
}

// shuns reports whether the replica takes no beat, plan or summons from another.
func (r *Replica) shuns(p core.Peer) bool {
	return p == r.beats.watched && r.now.Before(r.beats.shunUntil)
}

// countBeat takes the number of one from the leader that the replica follows.
func (r *Replica) countBeat(from core.Peer, number uint64) {
	switch w := &r.beats; {
	case number == 0:
	case from != w.watched || number+16 < w.number || r.now.Sub(w.heardAt) > listenFor:
		*w = beatWatch{watched: from, number: number, heardAt: r.now}
	case number <= w.number:
		w.missed &^= 1 << (w.number - number)
	default:
		w.missed, w.number, w.heardAt = afterGap(w.missed, number-w.number), number, r.now
		if r.now.Sub(w.shunUntil) > listenFor {
			r.shunIf(tooManyMissed)
		}
	}
}

// afterGap returns the bits of missed once a beat has come that is gap later than the last.
// One silence counts for no more than it takes to stand, since this replica may have been cut off itself.
func afterGap(missed uint16, gap uint64) uint16 {
	return missed<<gap | (1<<min(gap-1, uint64(silenceFor/beatEvery))-1)<<1
}

// answers is a leader's count of the beats that one standby has answered. Only that shows a loss on the way back quickly.
// It goes by their numbers, so a stall at either end is no loss.
type answers struct {
	number uint64 // of the last
	missed uint16 // as in a [beatWatch]
}

// countAnswer takes the echo in a standby's message. One that is just short of a beat's stamp shows that the answer to that beat has left, and has not come.
func (g *followers) countAnswer(from core.Peer, echo time.Duration) {
	i, lost := slices.Index(g.stamps, echo), uint16(0)
	if i < 0 {
		i, lost = slices.Index(g.stamps, echo+1), 1
	}
	if i < 0 {
		return
	}
	if g.answers == nil {
		g.answers = map[core.Peer]answers{}
	}
	number := g.beats - uint64(len(g.stamps)-1-i)
	switch a := g.answers[from]; {
	case a.number == 0:
		g.answers[from] = answers{number, 0}
	case number > a.number:
		g.answers[from] = answers{number, afterGap(a.missed, number-a.number) | lost}
	case lost == 0: // it was only overtaken
		g.answers[from] = answers{a.number, a.missed &^ (1 << (a.number - number))}
	}
}

// lostAnswers returns how many round trips in 16 the leader's best link loses. A standby that has long been silent shows nothing.
func (r *Replica) lostAnswers() int {
	g := r.leading
	if g == nil {
		return 0
	}
	var lost []int
	for _, p := range r.others {
		if a := g.answers[p]; a.number != 0 && a.number+16 > g.beats {
			lost = append(lost, bits.OnesCount16(a.missed))
		}
	}
	if lost == nil {
		return 0
	}
	return slices.Min(lost)
}

// noteSuccessor is for when another standby has given the leader up. Half the evidence is then enough, or each might wait for the other's luck.
func (r *Replica) noteSuccessor(from core.Peer) {
	if w := &r.beats; from != w.watched && w.watched == r.leader() && r.now.Sub(w.heardAt) < shunFor {
		r.shunIf(tooManyMissed / 2)
	}
}

// shunIf shuns the leader if its link has lost so many more of 16 than the links to a majority without
// it. If those are as bad, the fault may be this replica's own, and a successor would not help.
func (r *Replica) shunIf(excess int) {
	w, better := &r.beats, 1
	for _, n := range r.inTouch() {
		// Between replicas so far apart, a hand-down costs more than the loss does, and able paths lose a fifth by themselves.
		needed := n.Missed + excess + tooManyMissed*rank(n.Trip > silenceFor)
		better += rank(n.Peer != w.watched && bits.OnesCount16(w.missed) >= needed)
	}
	if r.patience() == 0 && better > 1 && paxos.IsMost(better, len(r.replicas())) { // the list may have no other, while the leader is being removed
		w.shunUntil, r.standby.ledUntil = r.now.Add(shunFor), core.Earliest(r.standby.ledUntil, r.now)
		r.again()
	}
}
