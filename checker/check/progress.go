package check

import "halden.example/review/format"

const (
	// stuck is for how long the log may move on without a change that is being sent all the while.
	stuck = 20 * second
	// later is how long after a change another must be sent, to have surely come after it. A paused replica keeps a try for 6 s.
	later = 7 * second
)

// checkProgress requires that later changes go on, whatever became of earlier ones. It follows each change
// that the recorder went on sending, for as long as that was not in the log. The log must not move for
// 20 s without any of the recorder's changes, which are all to one name, nor for 20 s after it has
// taken one that was sent later, unless this one was told to wait.
func (c *checker) checkProgress(own []*Submission) {
	newest := make([]int64, len(c.log)) // by statement: when the latest of the recorder's changes in it was sent
	for _, s := range own {
		number := c.places[format.ChangeID(s.Key)].number
		newest[number] = max(newest[number], s.Sent)
	}
	for _, s := range own {
		if s.lastTry == 0 {
			continue
		}
		var without, passed int64 // how long the log has moved
		overtaken, number := false, c.places[format.ChangeID(s.Key)].number
		for n := c.headAt(s.Sent) + 1; n <= c.head() && n != number && c.log[n].seen <= s.lastTry && without <= stuck && passed <= stuck; n++ {
			step := min(c.log[n].seen-max(c.log[n-1].seen, s.Sent), second) // an outage does not count
			if without += step; newest[n] != 0 {
				without = 0
			}
			if overtaken = overtaken || newest[n] > s.Sent+later && !s.deferred; overtaken {
				passed += step
			}
		}
		c.require("changes that had to get through", without <= stuck, Progress, "change %q was sent again and again from %s, while the log moved for 20 s with none of the recorder's", s.Key, clock(s.Sent))
		if passed > stuck {
			c.violate(Progress, "change %q was sent again and again from %s, while only later ones got through", s.Key, clock(s.Sent))
		}
	}
}
