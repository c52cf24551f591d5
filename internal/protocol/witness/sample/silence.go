package sample

import (
	"sync/atomic"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// SilentAfter is how long the head may stand still, or the witness be out of touch, before the witness says so.
// After half of that it asks: while the log stands still, nobody else need speak to it.
const SilentAfter = 20 * time.Second

// silence tells a witness that is cut off from one whose log has stopped. It is noted at each turn of the chores.
type silence struct {
	replica bool                      // one has spoken since heardAt
	peers   map[core.Peer]bool        // those of the [Sample.Circle] that have
	heardAt atomic.Pointer[time.Time] // the last turn at which the witness was in touch
	movedAt time.Time                 // the last turn at which the head had moved
}

// WatchSilence is for each turn of the chores, which are counted. hasMoved says that the head has since the last.
func (k *Sampler) WatchSilence(now time.Time, turn int, hasMoved bool) {
	s := &k.silence
	if hasMoved {
		s.movedAt = now
	}
	// Peers that are cut off with it speak too, so it takes most of them, itself included.
	circle := k.present.Circle()
	if s.replica || s.movedAt.Equal(now) || len(s.peers) > 0 && 2*(len(s.peers)+1) > len(circle)+1 {
		s.replica = false
		clear(s.peers)
		s.heardAt.Store(new(now))
	}
	if now.Sub(*s.heardAt.Load()) < SilentAfter/2 {
		return
	}
	for i, m := range circle {
		if !s.peers[m.Peer] && (i+turn)%4 == 0 && k.directory.Known(m.Peer) {
			k.config.Ask(0, m.Peer)
		}
	}
}

// Hear notes that a node has spoken.
func (k *Sampler) Hear(from core.Peer) {
	if from.IsReplica() {
		k.silence.replica = true
	} else if k.present != nil {
		if i, drawn := k.present.index[from]; drawn && i < k.config.Rules.First {
			k.silence.peers[from] = true
		}
	}
}

// IsCutOff reports whether the witness has been out of touch for 20 s. It is safe for concurrent use.
// It reads the clock, since a witness whose disk hangs takes no more turns.
func (k *Sampler) IsCutOff() bool {
	return k.env.Clock.Now().Sub(*k.silence.heardAt.Load()) >= SilentAfter
}

// LogHasStopped reports whether the head has stood still for 20 s.
func (k *Sampler) LogHasStopped() bool {
	return k.env.Clock.Now().Sub(k.silence.movedAt) >= SilentAfter
}
