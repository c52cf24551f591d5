package sim

import (
	"fmt"
	"slices"
	"time"
)

// A comeback is a start of a witness after time 0, and how long it then took to reach the
// newest certificate and to sign. Each is [never] until it has.
type comeback struct{ at, caughtUp, signed time.Duration }

func (n *node) noteStart() {
	if w := n.world; !n.isReplica() && w.zero > 0 && w.now >= w.zero {
		n.comeback = &comeback{w.now, never, never}
		w.comebacks = append(w.comebacks, n.comeback)
	}
}

func (n *node) noteHead(number uint64) {
	if c := n.comeback; c != nil && number+1 >= uint64(len(n.world.clients.roots)) {
		c.caughtUp = min(c.caughtUp, n.time()-c.at)
	}
}

func (n *node) noteSignature() {
	if c := n.comeback; c != nil {
		c.signed = min(c.signed, n.time()-c.at)
	}
}

// describeComebacks is for the report. There must have been one.
func (w *world) describeComebacks() string {
	spread := func(of func(*comeback) time.Duration) string {
		var all []time.Duration
		for _, c := range w.comebacks {
			all = append(all, of(c))
		}
		slices.Sort(all)
		ms := func(share float64) string {
			if d := all[int(share*float64(len(all)-1))]; d < never {
				return fmt.Sprint(d.Milliseconds(), " ms")
			}
			return "never"
		}
		return fmt.Sprintf("p50 %s, p90 %s, max %s", ms(0.5), ms(0.9), ms(1))
	}
	return fmt.Sprintf("Witnesses started again %d times. They had caught up after %s, and signed after %s.", len(w.comebacks),
		spread(func(c *comeback) time.Duration { return c.caughtUp }), spread(func(c *comeback) time.Duration { return c.signed }))
}
