package tree

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// One missed round is a lost packet. After this many in a row, a witness is
	// no longer waited for, nor asked directly while others will do.
	missesUntilGone = 2

	forgottenAfter   = 2*helloEvery + 5*time.Second
	liarShunnedFor   = 10 * time.Minute
	unknownRoundTrip = 300 * time.Millisecond
	longestRoundTrip = time.Second // a claim of more would only slow the deadlines
)

// A witness is what a replica knows of one.
type witness struct {
	peer  core.Peer
	index int // in the current roster, or -1 if it is only in the next

	// What it says of itself. None of it bears on what counts as signed.
	contact   wire.Contact
	boot      uint64
	serial    uint64
	able      bool
	head      uint64
	nextKey   []byte
	roundTrip time.Duration

	heard   time.Time
	sounded bool // a probe of [Root.sound] is unanswered
	misses  int
	state   State
	doubt   doubt
	caught  time.Time // last seen to lie
	failed  time.Time // last relieved as a relay

	group   *group        // nil until it is placed, and on a standby
	relay   *relay        // nil unless it is one
	planned time.Duration // its round trip when the groups were made, or 0
	greeted uint64        // the version of its group's relays that it was last told
}

func (w *witness) reachable(now time.Time) bool {
	return w.contact.Address != "" && now.Sub(w.heard) < forgottenAfter
}

// expected reports whether w is likely to sign the next round.
func (w *witness) expected(now time.Time) bool {
	return w.able && w.misses < missesUntilGone && w.reachable(now)
}

func (w *witness) trip() time.Duration {
	if w.roundTrip == 0 {
		return unknownRoundTrip
	}
	return min(w.roundTrip, longestRoundTrip)
}

func (w *witness) shunned(now time.Time) bool {
	return !w.caught.IsZero() && now.Sub(w.caught) < liarShunnedFor
}

// hear takes in a hello. What is not measured yet, after a restart, is kept
// from before: the witness is most likely where it was.
func (w *witness) hear(h *wire.Hello, now time.Time) {
	w.contact, w.boot, w.serial, w.able, w.head, w.heard = h.Contact, h.Boot, h.Serial, h.Able, h.Head, now
	w.nextKey = h.NextKey
	if h.Able {
		w.misses = min(w.misses, missesUntilGone-1)
	}
	if h.RoundTrip > 0 {
		w.roundTrip = h.RoundTrip
	}
}

// byTrip returns the witnesses, nearest first, in a new slice.
func byTrip(witnesses []*witness) []*witness {
	return slices.SortedStableFunc(slices.Values(witnesses), func(a, b *witness) int { return cmp.Compare(a.trip(), b.trip()) })
}

func peersOf(witnesses []*witness) []core.Peer {
	peers := make([]core.Peer, len(witnesses))
	for i, w := range witnesses {
		peers[i] = w.peer
	}
	return peers
}

func contactsOf(witnesses []*witness) []wire.Contact {
	contacts := make([]wire.Contact, len(witnesses))
	for i, w := range witnesses {
		contacts[i] = w.contact
	}
	return contacts
}

// those returns the witnesses that pass a test, in a new slice.
func those(witnesses []*witness, test func(*witness) bool) []*witness {
	var passed []*witness
	for _, w := range witnesses {
		if test(w) {
			passed = append(passed, w)
		}
	}
	return passed
}
