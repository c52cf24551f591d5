package directory

import (
	"crypto/ed25519"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// forgottenAfter allows for one lost hello, and for the spread of the next.
	forgottenAfter = 2 * helloEvery * 5 / 4
	// tryEvery is the most full certificates that a witness misses once it answers again.
	tryEvery = 3
	// unknownTrip stands in until a witness has measured its own: about the furthest on Earth.
	unknownTrip = 300 * time.Millisecond
)

// An Entry is what a replica knows of one witness.
type Entry struct {
	Peer  core.Peer
	Index int // in the roster that signs, or -1 if it is only in the next

	// Missed counts the rounds in a row that it has not answered. The leader's tree
	// keeps it, and on a standby it is 0.
	Missed   int
	answered time.Time // when the last round that it answered was closed
	heard    time.Time // when its last hello came
	called   time.Time // when it was last asked for one
	keyless  keyless   // from its last [wire.Keyless]

	contactKey ed25519.PublicKey // that has signed Contact; nil if no roster lists it

	listed      wire.Contact      // what the book has: see [Server.list]
	listedKey   ed25519.PublicKey // that has signed it, or nil if there is none
	listedUntil time.Time         // its address stays until then

	// The rest is from that hello, and may be false.
	Contact      wire.Contact // its Address is "" until the first
	boot, serial uint64       // order its hellos: which start, and which hello since
	able         bool         // it could sign
	caughtUp     bool         // its ledger was within [maxLag] of this replica's
	head         uint64
	wholeTo      uint64 // it lacked nothing up to here
	shareTo      uint64 // or nothing of its share, if it had thinned
	keepsAll     bool   // it had no limits
	nextKey      []byte
	release      wire.Release
	deaf         bool          // it did not hear this replica
	RoundTrip    time.Duration // 0 until it has been measured, and kept across a restart
}

// Boot differs after each start of the witness.
func (e *Entry) Boot() uint64 { return e.boot }

// Head is the length of its log, by its last hello.
func (e *Entry) Head() uint64 { return e.head }

func (e *Entry) hear(h *wire.Hello, now time.Time) {
	e.Contact = h.Contact
	e.boot = h.Boot
	e.serial = h.Serial
	e.able = h.Able
	e.nextKey = h.NextKey
	e.heard = now
	e.head = h.Head
	e.release = h.Release
	e.deaf = h.Deaf
	e.wholeTo = h.WholeTo
	e.shareTo = h.ShareTo
	e.keepsAll = h.KeepsAll
	if h.Able {
		e.ShowedLife()
	}
	if h.RoundTrip > 0 {
		e.RoundTrip = h.RoundTrip
	}
}

func (e *Entry) heardLately(now time.Time) bool {
	return e.Contact.Address != "" && now.Sub(e.heard) < forgottenAfter
}

// Answered notes that the witness has taken part in a round. So it is able, even if the hello that said so was lost.
func (e *Entry) Answered(now time.Time) {
	e.answered = now
	e.Missed = 0
	e.able = true
}

// ShowedLife notes that the witness is worth one more ask: it says that it can sign, or has sent a piece, however late.
func (e *Entry) ShowedLife() { e.Missed = min(e.Missed, 1) }

// Reachable reports whether the witness has lately said hello or signed, and has answered
// one of the last two rounds. To miss one takes only a lost packet.
func (e *Entry) Reachable(now time.Time) bool { return e.Missed < 2 && e.seenLately(now) }

func (e *Entry) seenLately(now time.Time) bool {
	return e.heardLately(now) || e.Contact.Address != "" && now.Sub(e.answered) < forgottenAfter
}

// WorthATry reports whether the next round should ask a witness that has missed the last ones. It may only have been
// slow or unlucky, and its next hello can be 25 s away. So it gets every round at first, and then one in [tryEvery].
func (e *Entry) WorthATry(now time.Time) bool {
	return e.able && e.seenLately(now) && (e.Missed <= tryEvery || (e.Missed+e.Index)%tryEvery == 0)
}

// MayRun reports whether the witness is reachable, or has lately said hello although it answers no round.
func (e *Entry) MayRun(now time.Time) bool { return e.Reachable(now) || e.heardLately(now) }

// Expected reports whether the witness is likely to sign the next statement.
func (e *Entry) Expected(now time.Time) bool { return e.able && e.Reachable(now) }

// Trip returns the round trip that the witness claims, or a guess.
func (e *Entry) Trip() time.Duration {
	if e.RoundTrip == 0 {
		return unknownTrip
	}
	return e.RoundTrip
}
