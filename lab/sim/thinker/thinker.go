// Package thinker is an authority that tries to break promise 2, against real witnesses.
//
// The simulator's other liars follow a script. This one watches what each witness has
// signed, and who has restarted, and chooses from that and from its seed. It
// knows no signing rule and no attack, only that a witness which knows less refuses less.
// So it shows a certificate only to get a piece that it cannot get without, and lets a
// starting witness hear only those peers who know least.
//
// It holds the keys of as many witnesses as the threshold tolerates, owns the network,
// and says when witnesses crash. It keeps the threat model's assumptions: every restore is
// declared, and honest clocks are within 5 s of the true time. It owes nobody progress, so it
// needs none of the simulator's links and costs.
//
// Begin at [Try]. moves.go is what it can do, log.go how it gets pieces and certificates,
// and witnesses.go the network that it plays against.
package thinker

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
)

// An Outcome is what came of one seed.
type Outcome struct {
	Broken    string // how promise 2 was broken, or ""
	Certified int    // statements
	Returned  int    // witnesses that lost their memory, and signed again
}

// A thinker is one run.
type thinker struct {
	Outcome
	world  *testworld.World
	rand   *rand.Rand
	crypto fakebls.Crypto
	trace  io.Writer
	began  time.Time

	rosters   *rosters
	net       core.Net // the authority's
	contacts  map[string]wire.Contact
	witnesses []*member // of both rosters; the liars come first
	honest    []*member

	top        *statement                 // the highest that has a certificate
	statements map[cosign.Hash]*statement // all that it has made, by root
	handoverAt uint64                     // the number of the handover, or 0
	order      []*member                  // in which honest witnesses are asked; the last may hear nothing for long
	restarted  *member                    // the last to do so
	givesSeats bool                       // it enters requests for seats. Otherwise sit-outs end by the clock
	requests   map[core.Peer]wire.Notice  // the last of each witness, until it is entered
	open       bool                       // witnesses can talk to each other freely
}

// Try plays the authority that a seed stands for. If trace is not nil, it gets a line for
// each move, piece and certificate.
func Try(seed uint64, trace io.Writer) Outcome {
	t := &thinker{
		world: testworld.New(seed), rand: rand.New(rand.NewPCG(seed, 0x7468696e6b)),
		trace: trace, contacts: map[string]wire.Contact{}, statements: map[cosign.Hash]*statement{},
	}
	t.began = t.world.Now()
	t.givesSeats = seed%2 == 1
	t.requests = map[core.Peer]wire.Notice{}
	t.rosters = pick(t, threeOfFour, threeOfFour, fiveOfSeven)()
	t.top = &statement{Tip: ledger.Genesis(t.rosters.first.Roster)}
	if !t.odds(3) {
		t.handoverAt = 1 + t.rand.Uint64N(2*cosign.Window)
	}
	t.startNetwork()

	// Any attack makes some witness sign, forget, and sign otherwise. So the moves come
	// in that order, over and over, and any of them may be left out.
	t.reorder()
	for range 2 {
		for _, move := range []func(){t.postdate, t.advance, t.split, t.wait, t.strikeAndSeat, t.wait, t.restamp, t.tempt, t.reorder} {
			if t.Broken == "" && !t.odds(8) {
				move()
			}
		}
	}
	return t.Outcome
}

func pick[T any](t *thinker, from ...T) T { return from[t.rand.IntN(len(from))] }

func (t *thinker) odds(in int) bool { return t.rand.IntN(in) == 0 }

func (t *thinker) note(format string, args ...any) {
	if t.trace != nil {
		fmt.Fprintf(t.trace, "%8.3f %s\n", t.world.Now().Sub(t.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// win notes the first way in which the promise is broken.
func (t *thinker) win(format string, args ...any) {
	t.note("VIOLATION "+format, args...)
	if t.Broken == "" {
		t.Broken = fmt.Sprintf(format, args...)
	}
}
