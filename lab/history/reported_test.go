package history

import "testing"

func TestARepeatedViolationHidesNoOtherOfItsPromise(t *testing.T) {
	c := &checker{reported: map[string]int{}}
	for i := range 2 * maxReported {
		c.violate(Durable, "change %d waits", i)
	}
	c.violate(Durable, "change %d is published twice", 1)
	if got := c.findings.Violations; len(got) != maxReported+2 || got[len(got)-1].Detail != "change 1 is published twice" {
		t.Errorf("the violations are %v", got)
	}
}
