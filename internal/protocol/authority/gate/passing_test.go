package gate

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testzone"
)

// passBy offers so many small changes, and ends the work in the background. It reports whether they had their verdicts before that.
func (b *bench) passBy(count int) (havePassed bool) {
	before := len(b.verdicts)
	for i := range count {
		key := fmt.Sprint("s", before+i)
		b.offer(key, parse("add "+key+".test. TXT x"))
	}
	havePassed = len(b.verdicts) == before+count
	b.finishOne()
	return havePassed
}

// F5094. The gate halted for the second move, however many changes had passed the first.
func TestChangesWaitForABatchOnlyOnceFewHavePassedItOrNoFewer(t *testing.T) {
	for _, passing := range [][]int{{2000, 1200, 700, fewPassed}, {1000, 700, 600}} {
		b := newBench(testzone.New(10))
		b.offer("large", parse(numbered(10, blob("b%d", 65280, 60000))...))
		for turn, count := range passing {
			if !b.passBy(count) {
				t.Fatalf("of %v, turn %d has waited", passing, turn)
			}
		}
		if b.passBy(1) || !slices.Contains(b.verdicts, "large") {
			t.Errorf("after %v, the batch has no verdict", passing)
		}
	}
}

// F5094. Allocations count the work of a move, whatever the machine's speed.
func TestMovingABatchPastAChangeLooksUpNoneOfItsNames(t *testing.T) {
	const names = 5000
	for about, edits := range map[string][]string{
		"servers elsewhere":   numbered(names, "replace d%d.test. 60 NS ns.another.example."),
		"servers in the zone": numbered(names, "replace d%d.test. 60 NS ns.hoster.test."),
		"and one removal":     append(numbered(names-1, "replace d%d.test. 60 NS ns.hoster.test."), fmt.Sprintf("remove d%d.test.", names-1)),
		"new delegations":     numbered(names, "add new%d.test. 60 NS ns.another.example."),
	} {
		if count := allocationsOfAMove(t, names, edits); count > names/2 {
			t.Errorf("%s: the move made %d allocations for %d names", about, count, names)
		}
	}
}

func TestMovingABatchLooksUpNoNameThatItRemoves(t *testing.T) {
	const names = 2000
	if count := allocationsOfAMove(t, 12*names, numbered(names, "remove d%d.test.")); count > names/2 {
		t.Errorf("the move made %d allocations for %d names", count, names)
	}
}

func TestBugMovingABatchLooksUpEachOfItsOwnServers(t *testing.T) {
	if knownbug.Open(t, "F5094", "^the move made [0-9]+ allocations") {
		return
	}
	const names = 2000
	edits := numbered(names, "replace d%[1]d.test. 60 NS ns.d%[1]d.test.\nadd ns.d%[1]d.test. 60 A 192.0.2.1")
	if count := allocationsOfAMove(t, names, edits); count > names/2 {
		t.Errorf("the move made %d allocations for %d names", count, names)
	}
}

// The lists of a batch's losses are cut short, and mended for each change that passes.
func TestABatchThatIsMovedIsRefusedIfItWouldBeWhenExaminedAnew(t *testing.T) {
	name := rapid.SampledFrom(strings.Fields("a.test. b.test. n.a.test. n.b.test. m.n.a.test."))
	edit := rapid.Custom(func(r *rapid.T) string {
		at, server := name.Draw(r, "name"), name.Draw(r, "server")
		return rapid.SampledFrom([]string{
			"replace " + at + " NS " + server, "replace " + at + " NS elsewhere.", "add " + at + " A 192.0.2.1", "remove " + at, "remove " + at + " A",
			strings.Join(numbered(6, "replace x%d."+at+" NS elsewhere."), "\n"), strings.Join(numbered(6, "replace c%d.test. NS "+server), "\n"),
		}).Draw(r, "edit")
	})
	policy := Policy{RemovalPercent: 0.01}
	rapid.Check(t, func(r *rapid.T) {
		old := testzone.Edit(testzone.New(1), rapid.SliceOfN(edit, 2, 8).Draw(r, "zone")...)
		batch := parse(rapid.SliceOfN(edit, 1, 3).Draw(r, "batch")...)
		examine := func() *examination {
			return state{snapshot: old, index: (*zone.Dependents)(nil).Of(old)}.examine(core.Work{}, policy, batch, false)
		}
		x := examine()
		if x.err == nil {
			x.lost.dropUnused(x.inquiry.index, zone.FindApex(old)) // as if it were large
		}
		for passers := 0; x.err == nil && passers < 4; passers++ {
			old = testzone.Edit(old, edit.Draw(r, "passer"))
			x.err = x.moveTo(core.Work{}, old)
			if anew := examine().err; x.err == nil && anew != nil {
				r.Fatalf("it passes, but examined anew: %v", anew)
			}
		}
	})
}

// allocationsOfAMove has one change pass a batch, in a zone of so many delegations.
func allocationsOfAMove(t *testing.T, delegations int, edits []string) uint64 {
	b := newBench(testzone.Edit(testzone.New(delegations), "add ns.hoster.test. 60 A 192.0.2.1"))
	b.offer("batch", parse(append(edits, numbered(5, blob("b%d", 65280, 60000))...)...))
	b.offer("small", parse("add s.test. TXT x"))
	b.finishOne()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	b.finishOne()
	runtime.ReadMemStats(&after)
	b.want(t, "small", "batch")
	return after.Mallocs - before.Mallocs
}

// A new cut with nothing below it is not looked at again, unless a change that passes it puts something there.
func TestDelegationsThatPassANewCutAboveThemCountAgainstIt(t *testing.T) {
	for _, size := range []int{2, 10} {
		b := newBench(testzone.New(20))
		b.offer("cut", parse(append(numbered(size, blob("b%d", 65280, 30000)), "add co.test. NS ns.example.")...))
		b.offer("below", parse(numbered(2*freeRemovals, "add n%d.co.test. NS ns.example.")...))
		b.finishAll()
		b.want(t, "below", "no cut")
	}
}

// Nor are names that move to a server with glue, unless a change that passes them takes that glue.
func TestGlueThatGoesWhileABatchMovesToItCountsAgainstIt(t *testing.T) {
	b := newBench(testzone.Edit(testzone.New(20), "add ns.hoster.test. 60 A 192.0.2.1", "add old.test. 60 A 192.0.2.2"))
	edits := append(numbered(15, "replace d%d.test. 60 NS ns.hoster.test."), "remove old.test.")
	b.offer("move", parse(append(edits, numbered(10, blob("b%d", 65280, 30000))...)...))
	b.offer("glue", parse("remove ns.hoster.test."))
	b.finishAll()
	b.want(t, "glue", "no move")
}

// A small change can take long too, if it has a hoster's customers read.
func TestASmallChangeThatManyHavePassedIsMovedInTheBackground(t *testing.T) {
	b := newBench(testzone.Edit(testzone.New(10), blob("large", 65280, 50000)))
	b.offer("slow", parse("add large.test. A 192.0.2.1"))
	b.passBy(2 * fewPassed)
	if slices.Contains(b.verdicts, "slow") {
		t.Fatal("the replica has waited for the move")
	}
	b.finishOne()
	if !slices.Contains(b.verdicts, "slow") {
		t.Error("it has no verdict")
	}
}

// A new leader's watch is still reading the batch that its predecessor has published.
func TestTheReplicaDoesNotReadABatchToLearnThatItsZoneVerifies(t *testing.T) {
	const names = 2 * quickNames
	first := signedZone(testzone.New(names), testzone.Expiry)
	b := watchedBench(first)
	b.published = testzone.Edit(first, numbered(names, "replace d%d.test. 60 NS ns.other.")...)
	b.offer("servers", parse("replace d2.test. 60 NS ns.third."))
	b.want(t)
	b.finishAll()
	b.want(t, "servers")
}

// Nor is a name that nobody relied on, unless a change that passes its removal comes to.
func TestDelegationsThatMoveToAServerWhileABatchRemovesItCountAgainstIt(t *testing.T) {
	b := newBench(testzone.Edit(testzone.New(20), "add ns.hoster.test. 60 A 192.0.2.1"))
	b.watch.Tend(b, Policy{}, b.published, start)
	b.finishAll()
	b.watch.index.collect()
	b.offer("removal", parse(append(numbered(10, blob("b%d", 65280, 30000)), "remove ns.hoster.test.")...))
	b.offer("move", parse(numbered(15, "replace d%d.test. 60 NS ns.hoster.test.")...))
	b.finishAll()
	b.want(t, "move", "no removal")
}
