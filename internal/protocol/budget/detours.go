package budget

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	fullPacket = 1280 // bytes on the link
	// longestTrain is the longest message, with its parity.
	longestTrain = (wire.MaxDetourPackets + 1) * fullPacket
	// trainLasts is the time within which the packets of one message arrive.
	trainLasts = 250 * time.Millisecond
	// savesFor is how long a witness's own allowance takes to fill, from a debt of one packet.
	savesFor = wire.DetourBurst + 1300*time.Millisecond
	// One in luckyOdds of the senders that run out may borrow even above the ceiling. A try takes
	// savesFor, so 500 liars get 90 KB a second in that way, and only until their debts have built up.
	luckyOdds = 32
)

// Detours rations the packets that a replica passes from one witness to another, at the rate
// of [wire.Detours]. They are sealed, so it cannot see where a message ends, and part of one is of no use.
//
// So a sender that runs out may borrow for the rest of its train of packets, while all
// detours together stay under [wire.DetourCeiling]. It then waits until its own allowance has
// paid that back and is full again. Nobody's mean rate is any higher for it.
//
// Liars who know when a witness sends can reach the ceiling just then. So a few loans go by lot.
type Detours struct {
	*Share
	lots   *rand.Rand
	spare  *rate.Limiter       // what the packets that were passed on have left of the ceiling
	trains map[core.Peer]train // the last of each sender, so the rosters bound it
}

// A train is the packets that come from one sender within trainLasts.
type train struct {
	began     time.Time
	bytes     int       // that have come
	owedUntil time.Time // zero until the sender has run out; no other train begins before this
	lucky     bool      // it may borrow above the ceiling
	broken    bool      // a packet was refused, so the rest are too
}

// NewDetours returns a ration of which nothing has been spent. Senders must not be able to foresee the lots.
func NewDetours(lots *rand.Rand) *Detours {
	return &Detours{NewShare(wire.Detours, wire.DetourBurst), lots, rate.NewLimiter(wire.DetourCeiling, 2*longestTrain), map[core.Peer]train{}}
}

// Pass reports whether a packet that takes so many bytes of the link may be passed on, and if so charges for it.
func (d *Detours) Pass(from core.Peer, bytes int, now time.Time) bool {
	t := d.trains[from]
	if now.Sub(t.began) > trainLasts {
		if now.Before(t.owedUntil) {
			return false
		}
		t = train{began: now}
	}
	if t.owedUntil.IsZero() {
		if bill, ok := d.Open(from, now); ok {
			bill.Pay(bytes)
		} else {
			t.owedUntil, t.lucky = now.Add(savesFor), d.lots.IntN(luckyOdds) == 0
		}
	}
	spare := int(d.spare.TokensAt(now))
	if t.lucky {
		spare = bytes // which others' loans must then wait for
	}
	t.bytes += bytes
	if !t.owedUntil.IsZero() {
		t.broken = t.broken || t.bytes > longestTrain || bytes > spare
		if !t.broken {
			t.owedUntil = t.owedUntil.Add(time.Duration(float64(bytes) / wire.Detours.Sure * float64(time.Second)))
		}
	}
	d.trains[from] = t
	if !t.broken {
		take(d.spare, min(bytes, spare), now)
	}
	return !t.broken
}
