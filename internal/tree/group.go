package tree

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/wire"
)

const (
	// Added to a group's round trip for jitter, syncs and busy machines.
	deadlineSlack = 90 * time.Millisecond

	// A relay is relieved after two rounds missed in a row, or five late.
	lateStrikes    = 1
	missedStrikes  = 3
	enoughStrikes  = 5
	relayRestsFor  = time.Minute
	assignAgainIn  = time.Second
	relayWarmsUpIn = 100 * time.Millisecond // plus a handshake's round trips
)

// A group is a set of neighbours and the relays that carry them. A nil group
// stands for the witnesses that are not placed: it has no relays.
type group struct {
	members []*witness // replaced rather than changed: rounds under way share it
	centre  position
	relays  []*relay

	version uint64 // of the members and their addresses
	staffed uint64 // of the relays
}

// A relay is one of a group's.
type relay struct {
	*witness
	sent      uint64 // the version of the group that it was last sent
	sentAt    time.Time
	confirmed uint64
	warmAt    time.Time // zero until it has confirmed any version
	proven    bool      // it carried the last round well
	strikes   int
}

func (y *relay) warm(now time.Time) bool { return !y.warmAt.IsZero() && !now.Before(y.warmAt) }

func (g *group) relayOf(w *witness) *relay {
	if g != nil {
		for _, y := range g.relays {
			if y.witness == w {
				return y
			}
		}
	}
	return nil
}

func (g *group) relayWitnesses() []*witness {
	witnesses := make([]*witness, len(g.relays))
	for i, y := range g.relays {
		witnesses[i] = y.witness
	}
	return witnesses
}

// trusted reports whether g can be left to its relays.
func (g *group) trusted() bool {
	return g != nil && slices.ContainsFunc(g.relays, func(y *relay) bool { return y.proven })
}

func (g *group) confirm(w *witness, version uint64, now time.Time) {
	y := g.relayOf(w)
	if y == nil || version != y.sent {
		return
	}
	y.confirmed = version
	if y.warmAt.IsZero() {
		y.warmAt = now.Add(relayWarmsUpIn + 2*g.reach(w))
	}
}

// restarted notes that w has forgotten its duty, if it had one.
func (g *group) restarted(w *witness) {
	if y := g.relayOf(w); y != nil {
		*y = relay{witness: w, strikes: y.strikes}
	}
}

// reach estimates the round trip from w to most of the group.
func (g *group) reach(w *witness) time.Duration {
	return most(g.members, func(m *witness) time.Duration { return roundTripBetween(w.position, m.position) })
}

// most returns a time that covers nine in ten of the witnesses, so that a few
// cannot stretch it, by being remote or by claiming to be.
func most(witnesses []*witness, timeOf func(*witness) time.Duration) time.Duration {
	if len(witnesses) == 0 {
		return 0
	}
	times := make([]time.Duration, len(witnesses))
	for i, w := range witnesses {
		times[i] = timeOf(w)
	}
	slices.Sort(times)
	return times[(len(times)-1)*9/10]
}

// patience is how long after asking the leader waits for these witnesses.
func patience(witnesses []*witness) time.Duration {
	return Patience(most(witnesses, (*witness).trip))
}

// candidates lists those who could become relays of g, best first: the best is
// the least of a detour on the way from the leader to the rest of the group.
func (g *group) candidates(now time.Time) []*witness {
	candidates := those(g.members, func(w *witness) bool { return w.expected(now) && g.relayOf(w) == nil })
	for _, w := range candidates {
		cost := w.trip() + g.reach(w)
		if !w.failed.IsZero() && now.Sub(w.failed) < relayRestsFor || w.misses > 0 {
			cost += longestRoundTrip
		}
		if w.shunned(now) {
			cost += 2 * longestRoundTrip
		}
		w.key = float32(cost)
	}
	slices.SortStableFunc(candidates, func(a, b *witness) int { return cmp.Compare(a.key, b.key) })
	return candidates
}

// staff relieves the relays that have failed, appoints others, and makes sure
// that each knows the members.
func (r *Root) staff(g *group, now time.Time) {
	g.relays = slices.DeleteFunc(g.relays, func(y *relay) bool {
		if y.group == g && y.strikes < enoughStrikes {
			return false
		}
		y.failed = now
		r.counters.RelaysRelieved++
		r.env.Net.Send(&wire.Assign{}, y.peer)
		return true
	})
	if wanted := r.shape.relays() - len(g.relays); wanted > 0 {
		candidates := g.candidates(now)
		for _, w := range candidates[:min(wanted, len(candidates))] {
			g.relays = append(g.relays, &relay{witness: w})
			r.version++
			g.staffed = r.version
		}
	}
	for _, y := range g.relays {
		overdue := y.confirmed != y.sent && now.Sub(y.sentAt) > assignAgainIn+y.trip()
		if overdue {
			y.strikes += missedStrikes
		}
		if overdue || y.sent != g.version {
			y.sent, y.sentAt = g.version, now
			r.env.Net.Send(&wire.Assign{Version: g.version, Members: contactsOf(g.members)}, y.peer)
		}
	}
}

// Patience is how long the leader waits for a group at that distance before it
// goes around the group's relays.
func Patience(roundTrip time.Duration) time.Duration { return roundTrip*5/4 + deadlineSlack }
