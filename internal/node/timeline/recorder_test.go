package timeline

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// idle is a machine and a network that do nothing.
type idle struct{ core.Net }

func (idle) Receive(core.Peer, wire.Message) {}
func (idle) Wake() time.Time                 { return core.Never }
func (idle) Send(wire.Message, ...core.Peer) {}

// A stage is a recorder whose node is played by the test. Its head is at 100.
type stage struct {
	core.Machine
	core.Net
	*testing.T
	recorder *Recorder
	head     *ledger.Tip
	path     string
}

func newStage(t *testing.T, self core.Peer) *stage {
	s := &stage{T: t, path: filepath.Join(t.TempDir(), "timeline")}
	var err error
	if s.recorder, err = Open(s.path, self); err != nil {
		t.Fatal(err)
	}
	s.moveTo(100)
	s.Machine = s.recorder.Machine(idle{}, func() *ledger.Tip { return s.head })
	s.Net = s.recorder.Net(idle{})
	return s
}

func (s *stage) moveTo(number uint64) {
	roster := &cosign.Roster{Witnesses: []cosign.Witness{{Name: "ann"}, {Name: "bob"}, {Name: "cy"}}}
	s.head = &ledger.Tip{Checkpoint: cosign.Checkpoint{Number: number}, Roster: roster}
}

// expect ends the recording, and compares its events without their times.
func (s *stage) expect(want ...string) []Event {
	s.Wake()
	s.recorder.Close()
	file, _ := os.ReadFile(s.path)
	events := Parse(file)
	var got []string
	for _, e := range events {
		got = append(got, fmt.Sprint(e.Step, " ", e.Number, " ", e.Witnesses))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("got %q, want %q", got, want)
	}
	return events
}

func draft(number, nonce uint64) wire.Lodge {
	s := cosign.Statement{Origin: "example.org/log", Number: number}
	return wire.Lodge{Draft: wire.Draft{Statement: s.Bytes()}, Nonce: nonce}
}

func TestAWitnessRecordsEachStepOnce(t *testing.T) {
	const syncTakes = 5 * time.Millisecond
	s := newStage(t, "ann")
	slow := disk.AroundSyncs(new(disk.Memory), func(func() error) error { time.Sleep(syncTakes); return nil })
	for range 2 {
		s.Receive("bob", new(draft(101, 7)))
		s.Receive("bob", new(draft(1_000_000, 8)))
		s.recorder.Disk(slow).Sync()
		s.Send(&wire.KeeperTag{Nonce: 7}, "bob")
	}
	s.recorder.Released(101)
	s.moveTo(101)
	events := s.expect("got-draft 101 []", "kept 101 []", "signed 101 []", "served 101 []")
	if spent := events[1].Since(events[0].Spent); spent.Disk < syncTakes {
		t.Errorf("a sync of %v counted as %v", syncTakes, spent.Disk)
	}
}

func TestALeaderRecordsEachWitnessOnce(t *testing.T) {
	s := newStage(t, core.Replica("a"))
	s.Send(&wire.RelayDraft{Lodge: draft(101, 7)}, "ann")
	s.Receive("ann", &wire.KeeperTags{Nonce: 7, Tags: []wire.MemberTag{{Member: 1}}})
	s.Receive("ann", &wire.Report{Round: wire.Round{Number: 101}, Signers: []int{0, 3, 60_000}})
	s.Wake()
	s.Receive("ann", &wire.Report{Round: wire.Round{Number: 101}, Signers: []int{0, 1, 2}})
	s.expect("drafted 101 []", "heard-kept 101 [bob]", "heard-signed 101 [ann]", "heard-signed 101 [bob cy]")
}

func TestTornLinesAreLeftOut(t *testing.T) {
	e := Event{Step: Kept, Number: 5, At: time.UnixMicro(1e15), Spent: Spent{1000, 2000, 3000, 4000}, Waking: 5000}
	line := string(e.Append(nil))
	got := Parse([]byte(line[:9] + "\n" + line + line[:len(line)-1]))
	if len(got) != 1 || string(got[0].Append(nil)) != line {
		t.Errorf("got %v from %q", got, line)
	}
}
