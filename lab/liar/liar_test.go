package liar

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// What the lies achieve against the real machines is tested in package sim.
// These tests are of what needs real BLS, and of the wrapping itself.

var keys = testnet.New(4, 3)

// A stage is the world of one liar, and the machine that it wraps: a witness that
// signs whatever it receives.
type stage struct {
	core.Net
	liar   *Liar
	index  int
	inner  core.Env
	outer  core.Machine
	ledger *ledger.Ledger
	now    time.Time
	sent   []wire.Message
}

func newStage(index int) *stage {
	s := &stage{liar: NewWitness(Keys{Signer: keys.Keys[index], Transport: keys.TransportKeys[index]}), index: index, now: time.UnixMilli(1e12)}
	s.ledger = testnet.Must(ledger.Open(new(disk.Memory), keys.Roster, ledger.Config{}))
	env := core.Env{Self: core.Witness(keys.Roster, index), Clock: s, Net: s, Crypto: new(core.BLS), Rand: rand.New(rand.NewPCG(1, 2))}
	s.inner, s.outer = s.liar.WrapEnv(env, s), s.liar.WrapMachine(s)
	return s
}

func (s *stage) Now() time.Time                      { return s.now }
func (s *stage) Wall() time.Time                     { return s.now }
func (s *stage) Send(m wire.Message, _ ...core.Peer) { s.sent = append(s.sent, m) }
func (s *stage) Ledger() *ledger.Ledger              { return s.ledger }
func (s *stage) Wake() time.Time                     { return core.Never }

func (s *stage) Receive(from core.Peer, m wire.Message) {
	if p, ok := m.(*wire.Proposal); ok {
		s.inner.Net.Send(&wire.Piece{Round: wire.RoundOf(&p.Stamp), Signature: keys.Keys[s.index].Sign(p.Stamp.Message())}, from)
	}
}

var proposal = &wire.Proposal{Stamp: keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 1}, cosign.Hash{}, keys.Roster.ID(), 1e12)}

// verifies reports whether the sum of the witnesses' pieces does, under those orders.
func verifies(o Orders, witnesses ...int) bool {
	sum := cosign.Aggregate{Signers: cosign.NewSet(4)}
	var pieces []cosign.Signature
	for _, i := range witnesses {
		s := newStage(i)
		s.liar.Set(o)
		s.outer.Receive("@a", proposal)
		sum.Signers.Add(i)
		pieces = append(pieces, s.sent[0].(*wire.Piece).Signature)
	}
	sum.Signature = testnet.Must(cosign.Add(pieces)) // even wrong pieces are well formed
	return keys.Roster.Verify(proposal.Stamp.Message(), sum) == nil
}

func TestPieces(t *testing.T) {
	cancel := Orders{How: Cancel, Accomplices: []int{1, 3}}
	got := []bool{verifies(Orders{}, 1), verifies(Orders{How: BadSignature}, 1), verifies(cancel, 1), verifies(cancel, 3), verifies(cancel, 1, 3)}
	if want := []bool{true, false, false, false, true}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestStallThenHonesty(t *testing.T) {
	s := newStage(0)
	s.liar.Set(Orders{How: Stall})
	s.outer.Receive("@a", proposal)
	if s.now = s.outer.Wake(); len(s.sent) != 0 {
		t.Fatal("it answered at once")
	}
	if s.outer.Wake(); len(s.sent) != 1 {
		t.Fatal("it never answered")
	}
	s.liar.Set(Orders{Skew: time.Minute})
	if s.outer.Receive("@a", proposal); len(s.sent) != 2 {
		t.Error("it went on stalling")
	}
	if clock := s.inner.Clock; clock.Wall().Sub(s.now) != time.Minute || clock.Now() != s.now {
		t.Error("a skew must move the date, and only the date")
	}
}
