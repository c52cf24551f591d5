package check

import (
	"slices"

	"halden.example/review/format"
)

// checkTicks works out each tick's wait anew, and requires publishing to resume.
func (c *checker) checkTicks() {
	for n := uint64(2); n <= c.head() && c.log[n].seen != never; n++ {
		c.most("ms was the longest time between two statements", int(c.log[n].seen-c.log[n-1].seen))
	}
	// The recorder gets some answer or error twenty times a second, so a long silence means that its machine stood still.
	for i := 1; i < len(c.Exchanges); i++ {
		c.most("ms was the recorder's longest silence", int(c.Exchanges[i].Ended-c.Exchanges[i-1].Ended))
	}
	if c.Run.End == 0 {
		return
	}
	probed := map[uint64]int64{}
	for _, r := range c.Reads {
		if r.Client == "probe" && r.Error == "" {
			probed[r.Number] = r.At
		}
	}
	for _, t := range c.Ticks {
		if !t.Covered {
			c.require("ticks in outages", !c.surelyCovered(t.At), OnTime, "the tick at %s is said to be in an outage, which the faults do not bear out", clock(t.At))
			continue
		}
		waited := int64(never)
		if at, ok := probed[c.places[format.ChangeID(t.Marker)].number]; ok {
			waited = max(0, at-t.At)
		}
		c.Waits = append(c.Waits, waited)
		c.require("covered ticks", waited <= deadline, OnTime, "the tick at %s, %d s into the run, waited: %s", clock(t.At), (t.At-c.Run.Start)/second, wait(waited))
	}
	slices.Sort(c.Waits)

	end := c.Run.End
	witnesses, replicas := c.spared(func(f Fault) bool { return f.during(end-calm, end) })
	if c.first("equivocate") == never && witnesses >= c.log[0].roster.Threshold && replicas > 0 {
		n := c.head()
		for n > 1 && c.log[n].seen > c.loadEnded() {
			n--
		}
		last := c.log[n].seen
		c.require("endings that had to be publishing", last >= end-c.Run.Interval-deadline, OnTime, "the log stalled at %s", clock(last))
	}
}

// surelyCovered is a rule that covers fewer ticks than the lab's should: so a lab
// cannot hide late ticks by calling them an outage.
func (c *checker) surelyCovered(at int64) bool {
	witnesses, replicas := c.spared(func(f Fault) bool {
		return f.during(at-10*second, at+deadline) || (f.Do == "wipe" || f.Do == "rollback") && f.From <= at+deadline
	})
	lying := slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.byAuthority() && f.during(at-deadline, at+deadline) })
	enough := 4*witnesses >= 3*len(c.Run.Witnesses) && witnesses >= c.log[0].roster.Threshold && 2*replicas > c.Run.Replicas
	return enough && !lying && c.first("equivocate") > at+deadline
}

// spared counts the nodes that none of some faults hit.
func (c *checker) spared(counts func(Fault) bool) (witnesses, replicas int) {
	witnesses, replicas = len(c.Run.Witnesses), c.Run.Replicas
	for node, faults := range c.faultsOf {
		switch {
		case !slices.ContainsFunc(faults, counts):
		case node[0] == 'w':
			witnesses--
		default:
			replicas--
		}
	}
	return witnesses, replicas
}
