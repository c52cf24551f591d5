package transport

import (
	"crypto/rand"
	"encoding/binary"
	"time"
)

// A life is one node's run of packets to another, which it counts from zero. It is
// named by the time at which it began, and by chance, so that no nonce repeats
// whatever the clock does.
type life [16]byte

func newLife(now time.Time) (l life) {
	binary.BigEndian.PutUint64(l[:], uint64(now.UnixNano()))
	rand.Read(l[8:])
	return l
}

func (l life) began() uint64 { return binary.BigEndian.Uint64(l[:]) }

// A guard keeps out packets of one peer that have been here before.
//
// A life that began later than all others is taken on sight: the peer has
// restarted. Any other is a recording, or the peer's clock has been set back, and
// it takes the answer to a ping to tell which.
//
// A node that has restarted itself remembers nothing, and so can be shown a
// recording until the peer next speaks. So can one that has forgotten an idle peer.
// Machines expect repeats, and what is said to or by a witness is signed, or names
// a nonce, or can cost only time. A replica's word is another matter, so between replicas no
// life is taken on sight.
type guard struct {
	life   life
	latest uint64 // the latest beginning of all
	floor  uint64 // counters below it are from before the life was proved
	seen   window
}

// admit reports whether a genuine packet is new. If it is of a life that has to be
// proved first, doubt is true.
func (g *guard) admit(l life, counter uint64, onSight bool) (fresh, doubt bool) {
	if l != g.life {
		if !onSight || l.began() <= g.latest {
			return false, true
		}
		g.follow(l, 0)
	}
	return counter >= g.floor && g.seen.admit(counter), false
}

// follow makes l the peer's life, from that counter on.
func (g *guard) follow(l life, counter uint64) {
	*g = guard{life: l, latest: max(g.latest, l.began()), floor: counter}
}

// A window remembers which of the latest counters have been seen.
type window struct {
	highest uint64
	bits    [16]uint64 // a ring, of which the word that holds highest is the newest
}

// admit reports whether counter is new, and not too old to tell.
func (w *window) admit(counter uint64) bool {
	const words = uint64(len(window{}.bits))
	word, newest := counter/64, w.highest/64
	if word+words <= newest {
		return false
	}
	for i := newest + 1; i <= min(word, newest+words); i++ {
		w.bits[i%words] = 0
	}
	w.highest = max(w.highest, counter)
	bits, bit := &w.bits[word%words], uint64(1)<<(counter%64)
	fresh := *bits&bit == 0
	*bits |= bit
	return fresh
}
