package gate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// A lineage is the zones of a log, by their statements' numbers.
type lineage struct {
	History
	zones []*snapshot.Snapshot
}

func (l lineage) ZoneAt(number uint64) *snapshot.Snapshot { return l.zones[number] }

// follow has a watch do all that it would for the last zone.
func (l lineage) follow(w *Watch, fs disk.FS) {
	number := len(l.zones) - 1
	for range 3 {
		now := start.Add(time.Duration(number) * resaveAfter)
		w.Restore(fs, l, uint64(number), l.zones[number])
		w.Save(fs, l.zones[number], now)
		w.Tend(fs, Policy{}, l.zones[number], now)
	}
}

func pagerAbove(size int) *snapshot.Pager {
	return pages.Open(new(disk.Memory), nil, pages.Config{Large: size}).Pager
}

func answersOf(w *Watch) string {
	var customers []snapshot.Name
	for name := range w.index.last.Customers("\x04test\x00", true, func([]snapshot.Record) bool { return true }) {
		customers = append(customers, name)
	}
	return fmt.Sprint(w.Fault(), w.Expiry(), customers)
}

// F2701: sound, forged and unsigned zones are published, among restarts, statements that the watch misses, and damage.
func TestARestartedWatchReadsOnlyWhatHasChangedAndKnowsWhatANewOneDoes(t *testing.T) {
	t.Parallel()
	large, ds := pagerAbove(1000).Adopt, "d1.test. DS 1 13 2 "+strings.Repeat("00", 31)
	spared := 0
	for seed := range uint64(8) {
		r, fs, w := rand.New(rand.NewPCG(seed, 0)), new(disk.Memory), new(Watch)
		plain := testzone.Edit(testzone.New(60), "add "+ds+"00", "add h.test. A 192.0.2.1")
		log, intact := lineage{zones: []*snapshot.Snapshot{nil}}, false
		publish := func() (isSound bool) {
			plain = testzone.Edit(plain, fmt.Sprintf([]string{"add n%d.test. NS h.test.", "remove n%d.test."}[r.IntN(2)], r.IntN(6)))
			s, kind := plain, r.IntN(8)
			if seed > 0 {
				s = signOnly(plain)
			}
			if kind == 0 {
				s = testzone.Edit(s, "replace "+ds+"01")
			}
			log.zones = append(log.zones, large(s))
			return kind > 0 || seed == 0
		}
		for step := range 30 {
			isSound, restarts := publish(), r.IntN(3) == 0
			if restarts {
				w = new(Watch)
			}
			if name := []string{indexesFile, undoFile}[r.IntN(2)]; restarts && r.IntN(3) == 0 {
				data, _ := disk.ReadFile(fs, name)
				data = bytes.Clone(data[:len(data)-r.IntN(2)*r.IntN(len(data)+1)])
				if len(data) > 0 {
					data[r.IntN(len(data))]++
				}
				intact = disk.WriteFile(fs, name, data) != nil
			}
			w.Check = func(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error) {
				if intact && old == nil {
					t.Errorf("seed %d, step %d: the whole zone is read", seed, step)
				}
				return Check(old, s, trusted)
			}
			if restarts && intact {
				number := uint64(len(log.zones) - 1)
				w.Restore(fs, log, number, log.zones[number])
				if w.index.last == nil {
					t.Errorf("seed %d, step %d: no index is restored", seed, step)
				}
				spared++
			}
			log.follow(w, fs)
			fresh := new(Watch)
			fresh.Tend(new(disk.Memory), Policy{}, log.zones[len(log.zones)-1], start)
			if (w.Fault() == "") != isSound || isSound && answersOf(w) != answersOf(fresh) {
				t.Fatalf("seed %d, step %d: it says %s, and a new one %s", seed, step, answersOf(w), answersOf(fresh))
			}
			intact = isSound || intact && !restarts && w.saved.from != nil
		}
	}
	if spared < 20 {
		t.Errorf("only %d restarts were spared anything", spared)
	}
}

func TestTheGateWaitsForTheIndexesThatAreBeingRestored(t *testing.T) {
	t.Parallel()
	plain, fs := testzone.New(300), new(disk.Memory)
	first, second := pagerAbove(30_000).Adopt(signOnly(plain)), signOnly(testzone.Edit(plain, "add a.test. NS example.", "advance test."))
	log := lineage{zones: []*snapshot.Snapshot{nil, first}}
	log.follow(new(Watch), fs)
	b := newBench(first)
	b.FS = fs
	b.watch.Restore(b, log, 1, first)
	b.offer("second", encode(snapshot.Diff(first, second)))
	if len(b.work) != 1 {
		t.Fatal("the gate does not wait")
	}
	b.finishOne()
	b.watch.Restore(b, log, 1, first)
	b.Wake()
	b.finishOne()
	if b.want(t, "second"); b.verified.Read() > first.Size()/20 {
		t.Errorf("the gate read %d bytes of %d", b.verified.Read(), first.Size())
	}
}
