package catchup

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/snapshot"
)

// lying reports whether p is one of the nearest third.
func lying(p core.Peer) bool { return slices.Contains([]core.Peer{"w1", "w2", "w3", "w4"}, p) }

// forged returns a certificate that claims the right signers, who did not sign.
func forged(n uint64) []byte {
	c := *sample().Certificates[n]
	c.Aggregate.Signature = sample().Certificates[n%240+1].Aggregate.Signature
	return c.Bytes()
}

func TestLiarsOnlyCostTime(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := sample()
	lies := map[string]func(*world, wire.Message) wire.Message{
		"a flipped bit": func(w *world, m wire.Message) wire.Message {
			data := wire.Encode(m)
			data[w.Rand.IntN(len(data))] ^= 1 << w.Rand.IntN(8)
			m, _ = wire.Decode(data)
			return m
		},
		"forged certificates": func(_ *world, m wire.Message) wire.Message {
			forge := func(data *[]byte) {
				for n, c := range g.Certificates[1:] {
					if slices.Equal(c.Bytes(), *data) {
						*data = forged(uint64(n + 1))
					}
				}
			}
			switch m := m.(type) {
			case *wire.Entries:
				forge(&m.Certificate)
			case *wire.Anchor:
				forge(&m.Certificate)
			case *wire.Certificates:
				for i := range m.List {
					forge(&m.List[i])
				}
			}
			return m
		},
		"other payloads": func(w *world, m wire.Message) wire.Message {
			if m, ok := m.(*wire.Entries); ok {
				m.List[0].Payload = ledgertest.Changes(w.Rand, 1, 1)
			}
			return m
		},
		"always busy, and far ahead": func(_ *world, m wire.Message) wire.Message {
			if m, ok := m.(message); ok {
				return &wire.Unavailable{Call: wire.Call{ID: m.Header().ID, Head: 1 << 50}, Busy: true}
			}
			return nil
		},
		"one part":      partsLie(1),
		"tiny parts":    partsLie(snapshot.MaxParts),
		"parts in odds": partsLie(3),
		"every part is too large": func(_ *world, m wire.Message) wire.Message {
			if m, ok := m.(*wire.Part); ok {
				m.Data = nil
			}
			return m
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			for _, head := range []uint64{70, 160} {
				w := newWorld(t, 3, head)
				w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
					if lying(from) {
						return lie(w, m)
					}
					return m
				}
				w.reach(head, 10*time.Second)
				w.mend()
			}
		})
	}
}

func partsLie(parts int) func(*world, wire.Message) wire.Message {
	return func(_ *world, m wire.Message) wire.Message {
		if m, ok := m.(*wire.Anchor); ok && m.Parts > 0 {
			m.Parts = parts
		}
		return m
	}
}

// Even a threshold's signatures must not take a node off its own log.
func TestCertifiedForkIsNotFollowed(t *testing.T) {
	fork := ledgertest.New(testnet.New(witnesses, 7))
	fork.Grow(5)
	for _, head := range []uint64{20, 110} {
		w := newWorld(t, 0, head)
		n := w.nodes[self]
		testnet.Must(0, fork.Publish(n.ledger, 5))
		n.Reach(head, "")
		w.Wake(self)
		if w.Run(30 * time.Second); n.number() != 5 {
			t.Errorf("it went on to %d", n.number())
		}
	}
}

func TestOldSnapshotIsGivenUp(t *testing.T) {
	w := newWorld(t, 0, 240)
	for _, p := range []core.Peer{"w1", "w2"} {
		w.start(p, sample().Tips[0].Roster, 110)
	}
	w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Part); ok && (from == "w1" || from == "w2") && w.Rand.IntN(4) > 0 {
			return nil
		}
		return m
	}
	w.nodes[self].Hint(240, "w1")
	w.await(240, 10*time.Second)
}

func TestFalseHintsCostLittle(t *testing.T) {
	w := newWorld(t, 10, 10)
	n := w.nodes[self]
	for i := range 10_000 {
		n.Hint(11+w.Rand.Uint64N(1<<(i%40)), witness(1+i%11))
		w.Wake(self)
		w.Run(time.Millisecond)
	}
	if n.Behind() || w.questions() > 100 || w.asked[replica] > 0 {
		t.Errorf("in ten seconds it asked %v", w.asked)
	}
	w.mend()
}

func TestFloodLeavesRoomForOthers(t *testing.T) {
	w := newWorld(t, 10, 30)
	for i := 2; i < witnesses; i++ {
		w.Kill(witness(i))
	}
	w.Kill(replica)
	server, sent := w.nodes["w1"], 0
	w.tamper = func(_, to core.Peer, m wire.Message) wire.Message {
		if to != self {
			sent += len(wire.Encode(m))
		}
		return m
	}
	for ms := range 1000 {
		for i := 2; i < 8; i++ {
			server.Receive(witness(i), &wire.AskPart{Number: 30, Index: ms % 32, Parts: 32})
		}
		if w.Run(time.Millisecond); ms == 200 {
			w.nodes[self].Reach(30, "w1")
			w.Wake(self)
		}
	}
	if w.nodes[self].number() != 30 || sent > witnessRate*12/10 || server.Status().Refused == 0 {
		t.Errorf("the honest peer is at %d, and the flood got %d bytes", w.nodes[self].number(), sent)
	}
}

// The replica's own budget is 40 MiB a second, and its link may have only 100 Mbit/s.
func TestAnswersDoNotFillAReplicasLink(t *testing.T) {
	w := newWorld(t, 30, 30)
	server, sent := w.nodes[replica], 0
	server.server.pacer = pacer.New(server.env)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		sent += len(wire.Encode(m))
		return nil
	}
	for ms := range 1000 {
		for i := range witnesses {
			server.Receive(witness(i), &wire.AskPart{Number: 30, Index: ms % 4, Parts: 4})
		}
		w.Run(time.Millisecond)
	}
	if sent < 5e6 || sent > 100e6/8 {
		t.Errorf("it sent %d bytes in a second", sent)
	}
}

// FuzzMessages puts any message in the place of one of a real exchange.
func FuzzMessages(f *testing.F) {
	play := func(t testing.TB, far bool, replace func(wire.Message) wire.Message) {
		own, head := uint64(115), uint64(125)
		if far {
			own = 20
		}
		w := &world{World: testworld.New(1), t: t, log: sample(), nodes: map[core.Peer]*node{}}
		w.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) { return replace(m), trip / 2 }
		w.start(self, sample().Tips[0].Roster, own)
		w.start("w1", sample().Tips[0].Roster, head)
		w.nodes[self].Reach(head, "w1")
		w.Wake(self)
		w.Run(8 * time.Second)
		w.check()
	}
	for _, far := range []bool{false, true} {
		count, seen := uint8(0), map[byte]bool{}
		play(f, far, func(m wire.Message) wire.Message {
			if data := wire.Encode(m); !seen[data[0]] {
				seen[data[0]] = true
				f.Add(far, count, data)
			}
			count++
			return m
		})
	}
	f.Fuzz(func(t *testing.T, far bool, at uint8, data []byte) {
		other, err := wire.Decode(data)
		if err != nil {
			return
		}
		play(t, far, func(m wire.Message) wire.Message {
			if at--; at == 255 {
				return other
			}
			return m
		})
	})
}

// A liar asks for every snapshot, again and again. A large one takes longer to fetch than it stays recent.
func TestALiarCannotTakeEveryPin(t *testing.T) {
	w := newWorld(t, 0, 160)
	server := w.nodes["w1"]
	var answer wire.Message
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message { answer = m; return nil }
	for head := uint64(160); head <= 240; head++ {
		testnet.Must(0, sample().Publish(server.ledger, head))
		for n := uint64(150); n <= head; n++ {
			server.server.pin(w.Now(), n)
		}
		w.Wake("w1")
		w.Run(time.Second)
		if len(server.server.pins) > 1+pinnedSurely+maxPins {
			t.Fatalf("%d snapshots are kept", len(server.server.pins))
		}
	}
	server.Receive(self, &wire.AskPart{Number: 180, Parts: 1})
	if _, ok := answer.(*wire.Part); !ok {
		t.Errorf("the snapshot of a minute ago is gone: %+v", answer)
	}
}

// The nearest witnesses say of every run that it is beyond a handover. There is none.
func TestAFalseHandoverCostsOneRoundTrip(t *testing.T) {
	w := newWorld(t, 62, 110)
	w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
		if e, ok := m.(*wire.Entries); ok && lying(from) && len(e.List) > 0 {
			last := &e.List[len(e.List)-1]
			s := testnet.Must(cosign.ParseStatement(last.Statement))
			if s.Number > 62+runLength {
				s.Roster[0]++
				last.Statement = s.Bytes()
			}
		}
		return m
	}
	if w.reach(110, 6*trip); w.nodes[self].Status().WrongAnswers == 0 {
		t.Error("nobody was caught")
	}
}

// The nearest witnesses say so of each run but the next, in a log that takes many runs.
func TestFalseHandoversDoNotMakeReplaySerial(t *testing.T) {
	const end = 31
	g := busyLog(end-1, 150)
	took := func(liars ...core.Peer) time.Duration {
		w := worldOf(t, g, 1, end)
		w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
			if e, ok := m.(*wire.Entries); ok && slices.Contains(liars, from) && len(e.List) > 0 {
				last := &e.List[len(e.List)-1]
				s := testnet.Must(cosign.ParseStatement(last.Statement))
				if first := s.Number + 1 - uint64(len(e.List)); first > w.nodes[self].number()+1 {
					s.Roster[0]++
					last.Statement = s.Bytes()
				}
			}
			return m
		}
		began := w.Now()
		w.reach(end, time.Minute)
		return w.Now().Sub(began)
	}
	if honest, lied := took(), took("w1", "w2", "w3"); lied > 2*honest+4*trip {
		t.Errorf("it took %v, and %v without liars", lied, honest)
	}
}
