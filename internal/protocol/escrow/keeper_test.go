package escrow

import (
	"crypto"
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

// A bench is one keeper, and what it has answered.
type bench struct {
	core.Net
	keys    *testnet.Network
	disk    *disk.Memory
	keeper  *Keeper
	answers []*wire.Escrowed
}

func (b *bench) Now() time.Time  { return time.Unix(1e9, 0) }
func (b *bench) Wall() time.Time { return b.Now() }

func (b *bench) Send(m wire.Message, _ ...core.Peer) {
	if answer, ok := m.(*wire.Escrowed); ok {
		b.answers = append(b.answers, answer)
	}
}

// restart cuts the power.
func (b *bench) restart() {
	b.disk.Crash(rand.New(rand.NewPCG(1, 2)))
	env := core.Env{Self: "w", Clock: b, Net: b, Log: slog.New(slog.DiscardHandler)}
	b.keeper = testnet.Must(OpenKeeper(env, b.disk, fetch.New(env, fetch.Config{})))
}

// label returns a claim, or with a serial the label of pages that the keeper can fetch.
func (b *bench) label(ballot, serial uint64) wire.Label {
	l, all := wire.Label{Generation: b.keys.Roster.Generation, Ballot: ballot, Serial: serial}, blobs{}
	if serial > 0 {
		l.Contents = new(key).paginate([][]byte{{byte(ballot), byte(serial)}}, all)
	}
	for _, data := range all {
		b.keeper.fetcher.Put(data)
	}
	copy(l.Signature[:], testnet.Must(b.keys.Authority.Sign(nil, signed(b.keys.Roster.Origin, l), crypto.Hash(0))))
	return l
}

// ask returns the answer, or nil.
func (b *bench) ask(l wire.Label) *wire.Escrowed {
	b.answers = nil
	b.keeper.Receive("@r", &wire.Escrow{Label: l}, b.keys.Roster)
	if b.keeper.Wake(); len(b.answers) == 0 {
		return nil
	}
	return b.answers[0]
}

func TestAKeeperStandsByItsWordAcrossPowerCuts(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
	b.restart()
	first := b.label(1, 5)
	if a := b.ask(first); a == nil || a.Serial != 5 {
		t.Fatalf("the first escrow: %+v", a)
	}
	b.restart()
	if a := b.ask(b.label(1, 4)); a == nil || a.Serial != 5 {
		t.Errorf("an older one: %+v", a)
	}
	if a := b.ask(b.label(2, 0)); a == nil || len(a.Other) != 1 || a.Other[0].Serial != 5 || b.keeper.Find(first.Contents) == nil {
		t.Errorf("a claim: %+v", a)
	}
	b.restart()
	if a := b.ask(b.label(1, 6)); a == nil || a.Serial != 0 || len(a.Other) != 1 || a.Other[0].Ballot != 2 {
		t.Errorf("the leader that was outbid: %+v", a)
	}
	forged := b.label(2, 7)
	if forged.Ballot = 3; b.ask(forged) != nil {
		t.Error("a label that the authority has not signed is answered")
	}
}

func TestAFurtherEscrowTakesOneSyncAndNoChangeOfTheFolder(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
	b.restart()
	b.ask(b.label(1, 5))
	var ops []string
	b.disk.OnWrite(func(op disk.Op) disk.Fault {
		ops = append(ops, op.Kind)
		return disk.Works
	})
	if a := b.ask(b.label(1, 6)); a == nil || a.Serial != 6 || !slices.Equal(ops, []string{"write", "sync"}) {
		t.Errorf("the answer %+v took %v", a, ops)
	}
}

func TestAKeeperStopsFetchingForALeaderThatIsOutbid(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
	b.restart()
	lost := b.label(1, 5)
	b.keeper.fetcher.Drop(lost.Contents)
	if b.ask(lost); b.keeper.fetcher.AskedAt(lost.Contents).IsZero() {
		t.Fatal("it does not fetch the escrow")
	}
	if b.ask(b.label(2, 0)); !b.keeper.fetcher.AskedAt(lost.Contents).IsZero() {
		t.Error("it still fetches the escrow of the earlier ballot")
	}
}

// The keeper shares its fetcher with the witness, which needs that roster to sign the handover.
func TestAKeeperThatGivesUpLeavesTheFetchOfAProposedRosterAlone(t *testing.T) {
	file := cosign.DigestOf([]byte("a roster"))
	for _, hasPages := range []bool{false, true} {
		b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
		b.restart()
		b.keeper.fetcher.Fetch(file, 7, []core.Peer{"near"})
		l := b.label(1, 5)
		l.File = file
		copy(l.Signature[:], testnet.Must(b.keys.Authority.Sign(nil, signed(b.keys.Roster.Origin, l), crypto.Hash(0))))
		if !hasPages {
			b.keeper.fetcher.Drop(l.Contents)
		}
		b.keeper.Receive("@r", &wire.Escrow{Label: l, File: true}, b.keys.Roster)
		if b.keeper.Wake(); b.keeper.Holds() != hasPages || b.keeper.asked == nil {
			t.Fatal("the keeper is not fetching")
		}
		if b.ask(b.label(2, 0)); b.keeper.fetcher.AskedAt(file).IsZero() {
			t.Errorf("with the pages %v: the witness's fetch is gone", hasPages)
		}
	}
}

func TestAKeeperThatHasMovedStandsByItsWord(t *testing.T) {
	b := &bench{keys: testnet.New(4, 3), disk: new(disk.Memory)}
	b.restart()
	if file := testnet.Must(Export(b.disk)); file != nil {
		t.Error("there is a file of no escrow")
	}
	first := b.label(1, 5)
	b.ask(first)
	file := testnet.Must(Export(b.disk))
	if b.disk = new(disk.Memory); Import(b.disk, file[1:]) == nil || Import(b.disk, file) != nil {
		t.Fatal("it takes a damaged file, or not a whole one")
	}
	b.restart()
	if a := b.ask(b.label(2, 0)); a == nil || len(a.Other) != 1 || a.Other[0].Serial != 5 || b.keeper.Find(first.Contents) == nil {
		t.Errorf("a claim: %+v", a)
	}
}
