package gate

import (
	"testing"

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
