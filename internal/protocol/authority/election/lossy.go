package election

import (
	"math/bits"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/timing"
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

// Shuns reports whether the replica takes no beat, plan or summons from another.
func (e *Elector) Shuns(now time.Time, p core.Peer) bool {
	return p == e.beats.watched && now.Before(e.beats.shunUntil)
}

// CountBeat takes the number of one from the leader that the replica follows, and reports whether it begins to shun that leader.
func (e *Elector) CountBeat(now time.Time, from core.Peer, number uint64) (shuns bool) {
	switch w := &e.beats; {
	case number == 0:
	case from != w.watched || number+16 < w.number || now.Sub(w.heardAt) > listenFor:
		*w = beatWatch{watched: from, number: number, heardAt: now}
	case number <= w.number:
		w.missed &^= 1 << (w.number - number)
	default:
		w.missed = afterGap(w.missed, number-w.number)
		w.number = number
		w.heardAt = now
		return now.Sub(w.shunUntil) > listenFor && e.look().shunIf(tooManyMissed)
	}
	return false
}

// afterGap returns the bits of missed once a beat has come that is gap later than the last.
// One silence counts for no more than it takes to stand, since this replica may have been cut off itself.
func afterGap(missed uint16, gap uint64) uint16 {
	return missed<<gap | (1<<min(gap-1, uint64(timing.Silence/timing.Beat))-1)<<1
}

// Answers is a leader's count of the beats that its standbys have answered. Only that shows a loss on the way back quickly.
// It goes by their numbers, so a stall at either end is no loss.
type Answers struct {
	beats  uint64          // how many there have been
	stamps []time.Duration // of the last 64
	of     map[core.Peer]answered
}

type answered struct {
	number uint64 // of the last
	missed uint16 // as in a [beatWatch]
}

// NoteBeat takes the stamp of the leader's next beat, and returns its number.
func (g *Answers) NoteBeat(stamp time.Duration) uint64 {
	g.beats++
	g.stamps = append(g.stamps[max(0, len(g.stamps)-63):], stamp)
	return g.beats
}

// Count takes the echo in a standby's message. One that is just short of a beat's stamp shows that the answer to that beat has left, and has not come.
func (g *Answers) Count(from core.Peer, echo time.Duration) {
	i, lost := slices.Index(g.stamps, echo), uint16(0)
	if i < 0 {
		i, lost = slices.Index(g.stamps, echo+1), 1
	}
	if i < 0 {
		return
	}
	if g.of == nil {
		g.of = map[core.Peer]answered{}
	}
	number := g.beats - uint64(len(g.stamps)-1-i)
	switch a := g.of[from]; {
	case a.number == 0:
		g.of[from] = answered{number, 0}
	case number > a.number:
		g.of[from] = answered{number, afterGap(a.missed, number-a.number) | lost}
	case lost == 0: // it was only overtaken
		g.of[from] = answered{a.number, a.missed &^ (1 << (a.number - number))}
	}
}

// lostAnswers returns how many round trips in 16 the leader's best link loses. A standby that has long been silent shows nothing.
func (m moment) lostAnswers() int {
	g := m.Answers
	if g == nil {
		return 0
	}
	var lost []int
	for _, p := range m.Others {
		if a := g.of[p]; a.number != 0 && a.number+16 > g.beats {
			lost = append(lost, bits.OnesCount16(a.missed))
		}
	}
	if lost == nil {
		return 0
	}
	return slices.Min(lost)
}

// NoteSuccessor is for when another standby has given the leader up. Half the evidence is then enough, or each might wait for the other's luck.
// It reports whether this replica begins to shun the leader.
func (e *Elector) NoteSuccessor(from core.Peer) (shuns bool) {
	m, w := e.look(), &e.beats
	return from != w.watched && w.watched == m.Leader && m.Now.Sub(w.heardAt) < shunFor && m.shunIf(tooManyMissed/2)
}

// shunIf shuns the leader if its link has lost so many more of 16 than the links to a majority without
// it. If those are as bad, the fault may be this replica's own, and a successor would not help.
func (m moment) shunIf(excess int) (shuns bool) {
	w, better := &m.beats, 1
	for _, n := range m.inTouch() {
		// Between replicas so far apart, a hand-down costs more than the loss does, and able paths lose a fifth by themselves.
		needed := n.Missed + excess + tooManyMissed*rank(n.Trip > timing.Silence)
		better += rank(n.Peer != w.watched && bits.OnesCount16(w.missed) >= needed)
	}
	if m.Patience() == 0 && better > 1 && paxos.IsMost(better, len(m.Replicas)) { // the list may have no other, while the leader is being removed
		w.shunUntil = m.Now.Add(shunFor)
		return true
	}
	return false
}
