package gate

import (
	"slices"
	"testing"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testzone"
)

func TestANewDelegationWaitsForNoIndexAtANewLeaderOrAfterABatch(t *testing.T) {
	t.Parallel()
	b := watchedBench(testzone.New(2 * tickNames))
	b.watch.Tend(b, Policy{}, b.published, start)
	b.offer("first", parse("add a.test. 60 NS x."))
	b.want(t, "first")
	b.offer("batch", parse(append(each(tickNames+1, "add c%d.test. 60 NS ns.test."), "add ns.test. 60 A 192.0.2.1")...))
	b.offer("beside", parse("add b.test. 60 NS x."))
	b.finishAll()
	b.offer("after", parse("add c.test. 60 NS x."))
	b.want(t, "first", "beside", "batch", "after")
	b.offer("address", parse("remove ns.test."))
	b.finishAll()
	b.want(t, "first", "beside", "batch", "after", "no address")
}

// F2652
func TestAHosterLosesOneOfTwoAddressesAtOnce(t *testing.T) {
	t.Parallel()
	on := testzone.Edit(testzone.New(0), append(each(2*quickNames, "add d%d.test. NS a.h.test.\nadd d%[1]d.test. NS b.h.test."), "add a.h.test. A 192.0.2.1", "add b.h.test. A 192.0.2.2")...)
	if x := indexed(on).examine(core.Work{}, Policy{}, parse("remove a.h.test."), true); x.err != nil || x.inquiry.read > 2 {
		t.Errorf("%d names are read: %v", x.inquiry.read, x.err)
	}
	wantForcible(t, Policy{}, on, parse("remove a.h.test.", "remove b.h.test."), "over 4000 delegations would lose")
}

// Each customer has a server of its own, beside the hoster's. The second examination is one that no change may pass.
func TestBugCustomersWithServersOfTheirOwnHoldUpOtherChanges(t *testing.T) {
	if knownbug.Open(t, "F2652", "no change may pass") {
		return
	}
	b := watchedBench(testzone.Edit(testzone.New(0), append(each(2*quickNames, "add d%d.test. NS h.test.\nadd d%[1]d.test. NS ns.d%[1]d.test.\nadd ns.d%[1]d.test. A 192.0.2.1"), "add h.test. A 192.0.2.2")...))
	b.offer("address", parse("remove h.test."))
	b.offer("first", parse("add a.test. 60 TXT x"))
	b.finishOne()
	if b.offer("second", parse("add b.test. 60 TXT x")); !slices.Contains(b.verdicts, "second") {
		t.Error("no change may pass while the customers are read")
	}
}
