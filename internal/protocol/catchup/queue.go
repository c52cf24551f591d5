package catchup

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A question that cannot be afforded at once waits, since a refusal would cost its asker a round
// trip. The askers take turns, a question each, and each pays as if it had been answered at once.
const (
	maxWaiting = 8 // questions of one peer
	maxWait    = time.Second
	turnEvery  = 4 * time.Millisecond
)

// A waiting question has not been answered or refused yet.
type waiting struct {
	message
	since time.Time // when it came
}

// serve answers a question now, or when its turn comes.
func (v *server) serve(from core.Peer, question message) {
	now := v.env.Clock.Now()
	v.takeTurns(now)
	own := v.waiting[from]
	if len(own) == 0 && v.tryAnswer(now, from, question) {
		return
	}
	if len(own) == maxWaiting || !v.mayWait(from, question) {
		v.refuse(from, question)
		return
	}
	if len(own) == 0 {
		v.turns = append(v.turns, from)
	}
	v.waiting[from] = append(own, waiting{question, now})
}

// mayWait reports whether a question may. On a paced link that is only one for shards, which leave at once.
// Any other answer its asker can hold back, and liars are to get no more of those than an idle moment allows.
// But none may pass those who wait, so while any do, all may join them, or liars who ask for shards would shut out the rest.
func (v *server) mayWait(from core.Peer, question message) bool {
	return !v.paces(from) || sharded(question) || len(v.turns) > 0
}

// takeTurns answers what can be afforded, and refuses what has waited for too long.
func (v *server) takeTurns(now time.Time) time.Time {
	if len(v.turns) > 0 && !now.Before(v.turnAt) {
		v.turnAt, v.linkFull = now.Add(turnEvery), false
		for v.takeTurn(now) {
		}
	}
	if len(v.turns) == 0 {
		v.linkFull = false
		return core.Never
	}
	return v.turnAt
}

// takeTurn gives each peer one turn, and reports whether any was answered. Those go to the back.
func (v *server) takeTurn(now time.Time) (answered bool) {
	var again []core.Peer
	v.turns = slices.DeleteFunc(v.turns, func(p core.Peer) bool {
		own := v.waiting[p]
		switch {
		case now.Sub(own[0].since) > maxWait:
			v.refuse(p, own[0].message)
		case v.tryAnswer(now, p, own[0].message):
			answered = true
		default:
			return false
		}
		v.waiting[p] = slices.Delete(own, 0, 1)
		if len(own) > 1 {
			again = append(again, p)
		} else {
			delete(v.waiting, p)
		}
		return true
	})
	v.turns = append(v.turns, again...)
	return answered
}

// refuse says that this node is busy, unless the link has no room even for that.
func (v *server) refuse(from core.Peer, question message) {
	v.status.Refused++
	if !v.paces(from) || v.pacer.Ready(pacer.Batch) {
		v.send(v.headed(&wire.Unavailable{Busy: true}, question), from)
	}
}
