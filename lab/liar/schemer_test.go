package liar

import (
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

const leader core.Peer = "@a"

// conspire returns witnesses 1 and 3, which have said hello and then been given o.
func conspire(o Orders) (one, three *stage) {
	o.How, o.Accomplices = Scheme, []int{1, 3}
	if o.Logbook == "" {
		o.Gang = NewGang()
	}
	one, three = newStage(1), newStage(3)
	for _, s := range []*stage{one, three} {
		s.inner.Net.Send(&wire.Hello{Contact: wire.Contact{Name: string(s.inner.Self), Address: "here"}}, leader)
		s.liar.Set(o)
		s.outer.Wake()
		s.sent = nil
	}
	return one, three
}

// after lets time pass, and returns what s sends meanwhile.
func (s *stage) after(d time.Duration) []wire.Message {
	s.sent = nil
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(schemeStep) {
		s.outer.Wake()
	}
	return s.sent
}

func (s *stage) SendRaw(_ wire.Lane, data []byte, to ...core.Peer) {
	s.Send(testnet.Must(wire.Decode(data)), to...)
}

func last[M wire.Message](t *testing.T, sent []wire.Message) M {
	t.Helper()
	for _, m := range slices.Backward(sent) {
		if m, ok := m.(M); ok {
			return m
		}
	}
	t.Fatalf("no %T was sent", *new(M))
	panic("unreachable")
}

// Only witness 1 sees the proposal. Witness 3 signs it all the same.
func TestAGangSharesWhatItSees(t *testing.T) {
	for _, logbook := range []string{"", filepath.Join(t.TempDir(), "gang")} {
		one, three := conspire(Orders{Tactics: "send Piece to=leader rate=10", Logbook: logbook})
		one.outer.Receive(leader, proposal)
		sum := cosign.Aggregate{Signers: cosign.NewSet(4), Signature: last[*wire.Piece](t, three.after(time.Second)).Signature}
		if sum.Signers.Add(3); keys.Roster.Verify(proposal.Stamp.Message(), sum) != nil {
			t.Errorf("with logbook %q, the piece is not valid", logbook)
		}
	}
}

func TestAGangSharesItsKeys(t *testing.T) {
	one, three := conspire(Orders{Tactics: "send Report Signers=gang:2 to=leader rate=10"})
	one.outer.Receive(leader, proposal)
	sum := cosign.Aggregate{Signers: cosign.NewSet(4), Signature: last[*wire.Report](t, three.after(time.Second)).Signature}
	sum.Signers.Add(1)
	if sum.Signers.Add(3); keys.Roster.Verify(proposal.Stamp.Message(), sum) != nil {
		t.Error("the report is not a valid one of both")
	}
}

func TestAFalseContactIsSigned(t *testing.T) {
	one, _ := conspire(Orders{Tactics: "send Hello Contact.Address=new to=replicas"})
	c := last[*wire.Hello](t, one.after(2*time.Second)).Contact
	if c.Address == "here" || !ed25519.Verify(keys.Roster.Witnesses[1].TransportKey[:], c.Message(keys.Roster.Origin), c.Signature[:]) {
		t.Errorf("got %+v", c)
	}
}

// With four witnesses, posts=50 is one post.
func TestAGangWaitsForThePosts(t *testing.T) {
	one, three := conspire(Orders{Tactics: "send Held to=leader posts=50"})
	if sent := three.after(time.Second); len(sent) > 0 {
		t.Fatalf("it sent %v before the gang had a relay", sent)
	}
	one.now = three.now
	one.outer.Receive(core.Witness(keys.Roster, 0), new(wire.Piece))
	last[*wire.Held](t, three.after(time.Second))
}

func TestASchemerKeepsToItsAllowance(t *testing.T) {
	one, _ := conspire(Orders{Tactics: "send Held to=leader rate=1000"})
	if sent := len(one.after(10 * time.Second)); sent < 10*messagesPerSecond || sent > 12*messagesPerSecond {
		t.Errorf("it sent %d messages in 10 s", sent)
	}
}
