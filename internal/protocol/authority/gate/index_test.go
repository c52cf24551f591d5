package gate

import (
	"testing"

	"halden.example/halden/internal/protocol/core"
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

// F2652: each customer has a server of its own, beside the hoster's.
func TestCustomersWithServersOfTheirOwnAreReadOnce(t *testing.T) {
	t.Parallel()
	b := watchedBench(testzone.Edit(testzone.New(0), append(each(2*quickNames, "add d%d.test. NS h.test.\nadd d%[1]d.test. NS ns.d%[1]d.test.\nadd ns.d%[1]d.test. A 192.0.2.1"), "add h.test. A 192.0.2.2")...))
	b.watch.Tend(b, Policy{}, b.published, start)
	b.offer("address", parse("remove h.test."))
	b.offer("first", parse("add a.test. 60 TXT x"))
	b.offer("glue", parse("remove ns.d7.test."))
	b.finishOne()
	b.offer("second", parse("add b.test. 60 TXT x"))
	b.want(t, "first", "glue", "address", "second")
}

// Each of the changes that pass is harmless while the hoster has its address.
func TestChangesThatPassALongReadingCountForIt(t *testing.T) {
	t.Parallel()
	const limit = (quickNames + 100) / 10
	customers := append(each(quickNames+100, "add d%d.test. NS h.test.\nadd d%[1]d.test. NS ns.d%[1]d.test.\nadd ns.d%[1]d.test. A 192.0.2.1"), "add h.test. A 192.0.2.2")
	for name, c := range map[string]struct{ before, passing []string }{
		"their own glue goes":     {nil, each(limit+1, "remove ns.d%d.test.")},
		"their own server goes":   {nil, each(limit+1, "replace d%d.test. NS h.test.")},
		"new customers come":      {nil, each(2*limit, "add n%d.test. 60 NS h.test.")},
		"one more than the limit": {each(limit, "remove ns.d%d.test."), []string{"remove ns.d1000.test."}},
		"a second hoster goes":    {append(each(2*limit, "add n%d.test. NS h.test.\nadd n%[1]d.test. NS g.test."), "add g.test. A 192.0.2.3"), []string{"remove g.test."}},
		"a detour ends": {append(each(2*limit, "add n%d.test. NS h.test.\nadd n%[1]d.test. NS ns.g.test."), "add g.test. NS h.test.", "add g.test. NS a.g.test.", "add a.g.test. A 192.0.2.3"),
			[]string{"remove a.g.test."}},
		"a cut above them goes": {append(each(2*limit, "add n%d.c.test. NS h.test."), "add c.test. NS elsewhere."), []string{"remove c.test."}},
	} {
		on := testzone.Edit(testzone.New(0), append(customers, c.before...)...)
		x := indexed(on).examine(core.Work{}, Policy{}, parse("remove h.test."), false)
		if x.err != nil || x.inquiry.mostStranded == nil {
			t.Fatalf("%s: it is refused alone, or is no long reading: %v", name, x.err)
		}
		passed := testzone.Edit(on, c.passing...)
		if indexed(passed).examine(core.Work{}, Policy{}, parse("remove h.test."), false).err == nil {
			t.Fatalf("%s: it strands too few to show anything", name)
		}
		if x.moveTo(core.Work{}, passed) == nil {
			t.Errorf("%s: the change passes", name)
		}
	}
}
