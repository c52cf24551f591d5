package gate

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func numbered(count int, format string) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprintf(format, i))
	}
	return lines
}

func withOwnServers(lines ...string) *snapshot.Snapshot {
	return testzone.Edit(testzone.New(100), append(lines, "replace test. 60 NS ns1.test.", "replace test. 60 NS ns2.test.", "add ns1.test. 60 A 192.0.2.1")...)
}

// overtakes reports whether the last change that was taken may be published before the others.
func (b *bench) overtakes() bool {
	waiting := b.backlog.Waiting()
	return intake.Queue{Changes: waiting}.MayGoFirst(waiting[len(waiting)-1:])
}

// F2098: each second change but the last passes only because of the first.
func TestAChangeDoesNotOvertakeOneThatLetItPass(t *testing.T) {
	on := withOwnServers("add alias.test. 60 DNAME example.", "add www.shop.test. 60 TXT x")
	for _, c := range []struct{ first, second []string }{
		{[]string{"add ns2.test. 60 A 192.0.2.2"}, []string{"remove ns1.test.", "remove test. NS ns1.test."}},
		{[]string{"add ns1.test. 60 AAAA ::1"}, []string{"remove ns1.test. A"}},
		{[]string{"add ns3.test. 60 A 192.0.2.3"}, []string{"add test. 60 NS ns3.test."}},
		{[]string{"remove alias.test. DNAME"}, []string{"add www.alias.test. 60 TXT x"}},
		{[]string{"remove www.shop.test."}, []string{"add shop.test. 60 DNAME example."}},
		{[]string{"replace test. 60 NS ns.example."}, []string{"remove ns1.test."}},
		{numbered(100, "add n%d.test. 60 NS ns.example."), removals(0, 15)},
		{numbered(100, "add n%d.test. 60 NS ns.example."), removals(0, 1)},
	} {
		b := newBench(on)
		for _, lines := range [][]string{c.first, c.second} {
			b.offer(lines[0], parse(lines...))
			b.finishAll()
		}
		b.want(t, c.first[0], c.second[0])
		if alone := (Policy{}).CheckAt(start, on, parse(c.second...)); b.overtakes() != (alone == nil) {
			t.Errorf("%q may overtake: %v; alone it gets: %v", c.second[0], b.overtakes(), alone)
		}
	}
}

// F2099
func TestADifferenceKeepsItsPlace(t *testing.T) {
	b := newBench(testzone.New(10))
	b.offer("before", parse("add a.test. TXT x"))
	difference := changeOf(parse("add b.test. TXT x"))
	difference.Base, b.keys[difference.ID] = b.snapshot.Root(), "difference"
	b.Offer(difference)
	if b.Wake(); b.overtakes() {
		t.Error("it may overtake")
	}
	if b.offer("after", parse("add c.test. TXT x")); b.overtakes() {
		t.Error("it may be overtaken")
	}
	b.want(t, "before", "difference", "after")
}

// F2100: in either order the second is refused.
func TestALargeChangeIsHeldToTheRulesAfterThoseThatHavePassedIt(t *testing.T) {
	for _, size := range []int{2, 10} {
		for large, small := range map[string]string{
			"remove ns3.test.":                     "add test. 60 NS ns3.test.",
			"replace test. 60 SOA a. b. 2 1 1 1 1": "advance test.",
			"add test. 60 NS ns3.test.":            "remove ns3.test.",
		} {
			b := newBench(withOwnServers("add ns2.test. 60 A 192.0.2.2", "add ns3.test. 60 A 192.0.2.3"))
			b.offer(large, parse(append(numbered(size, blob("b%d", 65280, 30000)), large)...))
			b.offer(small, parse(small))
			b.finishAll()
			b.want(t, small, "no "+large)
		}
	}
}

// F2074: the replica's goroutine moved it, and was silent for so long that the leader was replaced.
func TestALargeChangeIsMovedPastOthersInTheBackground(t *testing.T) {
	b := newBench(testzone.New(10))
	b.offer("large", parse(numbered(10, blob("b%d", 65280, 60000))...))
	for i := 0; len(b.work) > 0; i++ {
		b.offer(fmt.Sprint(i), parse(fmt.Sprintf("add s%d.test. TXT x", i)))
		b.finishOne()
	}
	if !slices.Equal(b.verdicts, []string{"0", "1", "large", "2"}) {
		t.Errorf("the verdicts are %q", b.verdicts)
	}
}

// F5083: the replica's goroutine looked up every name that a batch had moved. Allocations count its work, whatever the machine's speed.
func TestTheReplicaDoesNotWaitWhileEachMovedNameIsLookedUp(t *testing.T) {
	const names = 3000
	for _, isPassed := range []bool{false, true} {
		b := newBench(testzone.New(names))
		b.offer("batch", parse(numbered(names, "replace d%d.test. 60 NS elsewhere.")...))
		if isPassed {
			b.offer("small", parse("add s.test. TXT x"))
		}
		for !slices.Contains(b.verdicts, "batch") {
			b.work[0]()
			b.work = b.work[1:]
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			b.Wake()
			runtime.ReadMemStats(&after)
			if count := after.Mallocs - before.Mallocs; count > names {
				t.Errorf("passed by another change: %v: the replica made %d allocations for %d names", isPassed, count, names)
			}
		}
	}
}
