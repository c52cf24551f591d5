package escrow

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// A bench is one store, and what it has answered.
type bench struct {
	core.Net
	keys    *testnet.Network
	disk    *disk.Memory
	store   *Store
	answers []wire.Message
}

func newBench() *bench {
	b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
	b.restart()
	return b
}

func (b *bench) Now() time.Time  { return time.Unix(1e9, 0) }
func (b *bench) Wall() time.Time { return b.Now() }

func (b *bench) Send(m wire.Message, _ ...core.Peer) {
	if _, is := m.(*wire.Escrowed); is {
		b.answers = append(b.answers, m)
	}
}

func (b *bench) env() core.Env {
	return core.Env{Self: "w", Clock: b, Net: b, Log: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2))}
}

// restart cuts the power.
func (b *bench) restart() {
	b.disk.Crash(rand.New(rand.NewPCG(1, 2)))
	var err error
	if b.store, _, err = OpenStore(b.env(), disk.Mirrored{FS: b.disk}, fetch.New(b.env(), fetch.Config{})); err != nil {
		panic(err)
	}
}

// labelOf returns that of pages which the store can fetch. Without a serial it has none.
func (b *bench) labelOf(ballot wire.Ballot, serial uint64) wire.Label {
	l, all := wire.Label{Edition: wire.Edition{Rank: wire.Rank{Ballot: ballot, Serial: serial}}}, blobs{}
	if serial > 0 {
		l.Contents = new(key).paginate([][]byte{fmt.Append(nil, ballot, serial)}, all)
	}
	for _, data := range all {
		b.store.fetcher.Put(data)
	}
	copy(l.Signature[:], l.Contents.Root[:]) // the witness checks it, and the store only compares it
	return l
}

func (b *bench) label(count, serial uint64) wire.Label {
	return b.labelOf(wire.Ballot{Generation: 1, Count: count}, serial)
}

func answerOf[M wire.Message](b *bench, receive func()) (m M) {
	b.answers = nil
	receive()
	if b.store.Wake(); len(b.answers) > 0 {
		m = b.answers[0].(M)
	}
	return m
}

// ask returns the answer, or nil.
func (b *bench) ask(l wire.Label) *wire.Escrowed {
	return answerOf[*wire.Escrowed](b, func() { b.store.Receive("@r", &wire.Escrow{Label: l}) })
}

// outbid is what the witness does when it promises another ballot.
func (b *bench) outbid() { b.store.Forbid(func(wire.Ballot) bool { return false }) }

func TestAKeeperStandsByItsWordAcrossPowerCuts(t *testing.T) {
	b := newBench()
	first := b.label(1, 5)
	if a := b.ask(first); a == nil || a.Rank != first.Rank {
		t.Fatalf("the first escrow: %+v", a)
	}
	b.restart()
	if a := b.ask(b.label(1, 4)); a == nil || a.Rank != first.Rank {
		t.Errorf("an older one: %+v", a)
	}
	second := b.label(1, 5)
	if second.Signature[0]++; b.ask(second) != nil {
		t.Error("it says that it keeps second orders under one ballot and serial")
	}
	if b.restart(); b.store.Held().Signature != first.Signature || b.store.Find(first.Contents) == nil {
		t.Errorf("it holds %+v", b.store.Held())
	}
}

func TestAKeeperSaysNothingOfWhatItsDiskRefuses(t *testing.T) {
	b := newBench()
	b.ask(b.label(1, 5))
	b.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	if a := b.ask(b.label(1, 6)); a != nil || b.store.Failure() == nil || b.store.Saved().Serial != 5 {
		t.Fatalf("the answer is %+v", a)
	}
	b.disk.OnWrite(nil)
	if a := b.ask(b.label(1, 6)); a == nil || a.Rank.Serial != 6 {
		t.Errorf("with room again: %+v", a)
	}
}

func TestAFurtherEscrowTakesOneSyncAndThenMovesItsMark(t *testing.T) {
	b := newBench()
	b.ask(b.label(1, 5))
	var ops []string
	b.disk.OnWrite(func(op disk.Op) disk.Fault {
		ops = append(ops, op.Kind)
		return disk.Works
	})
	if a := b.ask(b.label(1, 6)); a == nil || a.Rank.Serial != 6 || !slices.Equal(ops, []string{"write", "sync", "rename"}) {
		t.Errorf("the answer %+v took %v", a, ops)
	}
}

func TestAKeeperStopsFetchingForALeaderThatIsOutbid(t *testing.T) {
	b := newBench()
	lost := b.label(1, 5)
	b.store.fetcher.Drop(lost.Contents)
	if b.ask(lost); b.store.fetcher.AskedAt(lost.Contents).IsZero() {
		t.Fatal("it does not fetch the escrow")
	}
	if b.outbid(); !b.store.fetcher.AskedAt(lost.Contents).IsZero() {
		t.Error("it still fetches the escrow of the earlier ballot")
	}
}

// The store shares its fetcher with the witness, which needs that roster to sign the handover.
func TestAKeeperThatGivesUpLeavesTheFetchOfAProposedRosterAlone(t *testing.T) {
	file := cosign.DigestOf([]byte("a roster"))
	for _, hasPages := range []bool{false, true} {
		b := newBench()
		b.store.fetcher.Fetch(file, 7, []core.Peer{"near"})
		l := b.label(1, 5)
		l.File = file
		if !hasPages {
			b.store.fetcher.Drop(l.Contents)
		}
		b.store.Receive("@r", &wire.Escrow{Label: l, File: true})
		if b.store.Wake(); (b.store.Held() != nil) != hasPages || b.store.asked == nil {
			t.Fatal("the keeper is not fetching")
		}
		if b.outbid(); b.store.fetcher.AskedAt(file).IsZero() {
			t.Errorf("with the pages %v: the witness's fetch is gone", hasPages)
		}
	}
}

func FuzzKept(f *testing.F) {
	b := newBench()
	b.ask(b.label(1, 5))
	f.Add(wire.Marshal(b.store.saved))
	f.Fuzz(func(t *testing.T, data []byte) {
		parseContents(data)
		k, err := parseKept(disk.Seal(keptFormat, data))
		if err != nil {
			return
		}
		if again, err := parseKept(k.bytes()); err != nil || !bytes.Equal(again.bytes(), k.bytes()) {
			t.Errorf("%x is not read back: %v", data, err)
		}
	})
}
