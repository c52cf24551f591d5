package gate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// A bench is a gate whose background works only when told, with the leader that it serves.
type bench struct {
	copying       Copying
	limit, stated snapshot.Limit

	*Gate
	disk.FS
	published *snapshot.Snapshot
	backlog   intake.Backlog
	orders    orders.Orders
	average   wire.Average
	refused   []wire.Attempt
	verdicts  []string // the keys of the changes, with "no " before those that were refused
	keys      map[[16]byte]string
	work      []func()
	watch     Watch
}

func newBench(published *snapshot.Snapshot) *bench {
	b := &bench{published: published, keys: map[[16]byte]string{}}
	b.Gate = New(core.Env{Clock: testworld.New(1)}, b, b, Policy{})
	return b
}

func (b *bench) Ahead() (*snapshot.Snapshot, []*intake.Change) {
	return b.published, b.backlog.Waiting()
}
func (b *bench) Data(c *intake.Change) []byte           { return c.Data }
func (b *bench) Average() wire.Average                  { return b.average }
func (b *bench) Token(id string) *orders.Token          { return b.orders.TokenByID(id) }
func (b *bench) Watch() *Watch                          { return &b.watch }
func (b *bench) Limit() snapshot.Limit                  { return b.limit }
func (b *bench) StateLimit(l snapshot.Limit)            { b.stated = l }
func (b *bench) MayFollow(_, _ *snapshot.Snapshot) bool { return true }

func (b *bench) Take(c *intake.Change, average wire.Average) bool {
	b.verdicts, b.average = append(b.verdicts, b.keys[c.ID]), average
	b.backlog.Take(c)
	return true
}

func (b *bench) Refuse(c *intake.Change, _ error) {
	b.verdicts, b.refused = append(b.verdicts, "no "+b.keys[c.ID]), append(b.refused, c.Attempt)
}

func (b *bench) Copying(*intake.Change) Copying { return b.copying }

func (b *bench) KeepTrial(*intake.Change, *snapshot.Prepared) {}

func (b *bench) PutOff(*intake.Change, error) {}

func (b *bench) Decided(c *intake.Change) bool {
	return b.backlog.Find(c.ID) != nil || slices.Contains(b.refused, c.Attempt)
}

func changeOf(data []byte) *intake.Change {
	f := intake.FingerprintOf(data)
	return &intake.Change{Change: wire.Change{Fingerprint: f, Attempt: intake.AttemptOf(f, false), Data: data}}
}

func (b *bench) Background(work func()) *disk.Job {
	job := new(disk.Job)
	b.work = append(b.work, func() { work(); job.Finish() })
	return job
}

func (b *bench) offer(key string, data []byte) {
	id := snapshot.ChangeID(key)
	copy(data, id[:])
	b.keys[id] = key
	b.Offer(changeOf(data))
	b.Wake()
}

// finishOne ends the work that is in the background now.
func (b *bench) finishOne() {
	b.work[0]()
	b.work = b.work[1:]
	b.Wake()
}

func (b *bench) want(t *testing.T, verdicts ...string) {
	t.Helper()
	if !slices.Equal(b.verdicts, verdicts) {
		t.Fatalf("the verdicts are %q, not %q", b.verdicts, verdicts)
	}
}

func blob(name string, rrtype, size int) string {
	return fmt.Sprintf(`add %s.test. TYPE%d \# %d %s`, name, rrtype, size, strings.Repeat("00", size))
}

func TestSmallChangesPassALargeOneButDoNotStarveIt(t *testing.T) {
	b := newBench(testzone.New(10))
	b.offer("large", parse(blob("a", 65280, 60000), blob("b", 65280, 60000), "add c.test. CNAME example."))
	b.offer("small", parse("add c.test. TXT first"))
	b.want(t, "small")
	b.finishOne()
	b.want(t, "small", "no large")

	// Here they might not both fit one name, so the large one is examined again, and none may pass.
	b = newBench(testzone.New(10))
	b.offer("large", parse(blob("a", 65280, 60000), blob("b", 65280, 60000)))
	b.offer("small", parse(blob("a", 65281, 6000)))
	b.finishOne()
	b.offer("later", parse("add d.test. TXT x"))
	b.want(t, "small")
	b.finishOne()
	b.want(t, "small", "no large", "later")
}

func TestTooManyEdits(t *testing.T) {
	change := append(binary.AppendUvarint(make([]byte, 16), snapshot.MaxEdits+1), bytes.Repeat([]byte{byte(snapshot.Remove), 0, 0, 0}, snapshot.MaxEdits+1)...)
	wantError(t, forced.Check(snapshot.Empty(), change), "send it in smaller changes")
}

func TestAChangeThatNeedsALimitHasTheLogStateIt(t *testing.T) {
	b := newBench(testzone.New(0))
	b.policy, b.limit = forced, snapshot.MaxSize
	change := append(binary.AppendUvarint(make([]byte, 16), snapshot.MaxEdits+1), bytes.Repeat([]byte{byte(snapshot.Remove), 0, 0, 0}, snapshot.MaxEdits+1)...)
	b.keys[[16]byte{}] = "many"
	b.Offer(changeOf(change))
	b.Wake()
	b.finishOne()
	b.want(t, "many")
	if b.stated != snapshot.MaxSize {
		t.Errorf("the log states %d", b.stated)
	}
}

func TestTheZoneStaysWithinItsBoundInWhicheverOrderChangesArePublished(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it takes 600 MB")
	}
	full, record := testzone.New(0), []snapshot.Record{{Type: 65280, Data: make([]byte, 60000)}}
	for i := 0; full.Size()+60100 < snapshot.MaxSize; i++ {
		name := testnet.Must(snapshot.ParseName(fmt.Sprintf("n%d.test.", i)))
		full = testnet.Must(full.Apply(encode([]snapshot.Edit{{Op: snapshot.Add, Name: name, Records: record}})))
	}
	b := newBench(full)
	offer := func(key string, lines ...string) {
		for b.offer(key, parse(lines...)); len(b.work) > 0; {
			b.finishOne()
		}
	}
	grow := []string{blob("a", 65280, 60000), blob("b", 65280, 60000)}
	offer("too much", grow...)
	offer("room", "remove n0.test.", "remove n1.test.")
	offer("fits later", grow...)
	b.want(t, "no too much", "room")

	b.published, b.backlog = testnet.Must(full.Apply(b.backlog.Waiting()[0].Data)), intake.Backlog{}
	offer("fits later", grow...)
	b.want(t, "no too much", "room", "fits later")
}

func TestAVerdictWaitsForTheCopiesButNotForEver(t *testing.T) {
	for outcome, verdicts := range map[Copying][]string{Copied: {"small", "large", "later"}, NotCopied: {"small"}} {
		b := newBench(testzone.New(10))
		b.offer("large", parse(blob("a", 65280, 60000), blob("b", 65280, 60000)))
		b.offer("small", parse("add c.test. TXT first"))
		b.copying = BeingCopied
		b.finishOne()
		if b.Wake() || b.Examining() == nil {
			t.Fatal("the gate does not rest while it waits")
		}
		b.want(t, "small")
		b.copying = outcome
		b.Wake()
		b.offer("later", parse("add d.test. TXT second"))
		if b.want(t, verdicts...); b.Unjudged() > 0 {
			t.Errorf("%d changes still wait", b.Unjudged())
		}
	}
}

func TestAVerdictThatWaitsForTheCopiesHoldsUpNoOtherChange(t *testing.T) {
	b := newBench(testzone.New(10))
	b.offer("large", parse(blob("a", 65280, 60000), blob("b", 65280, 60000)))
	b.copying = BeingCopied
	b.finishOne()
	b.offer("other", parse(blob("c", 65280, 60000), blob("d", 65280, 60000)))
	b.Wake()
	b.copying = Copied
	b.finishOne()
	b.want(t, "other")
}
