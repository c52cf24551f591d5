package history

import (
	"bytes"
	"cmp"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/snapshot"
)

// Guest is the one name, in wire form, that clients outside the lab may change
// during a run. The lab's own traffic never touches it.
const Guest snapshot.Name = "\x09lab-guest\x00"

func byGuest(change []byte) bool {
	parsed, _ := snapshot.ParseChanges(change)
	return len(parsed) == 1 && len(parsed[0].Edits) == 1 && parsed[0].Edits[0].Name == Guest
}

// noteChanges checks that each change in a statement is there for the first
// time, and is what a client sent. The first changes of all load the zone, and
// no client sent them. It returns when the newest was sent.
func (c *checker) noteChanges(number uint64, list []byte, loading bool) (newest int64) {
	changes, _ := snapshot.SplitChanges(seats.Without(list)) // they have just been applied
	for _, change := range changes {
		id := [16]byte(change)
		if before, ok := c.numberOf[id]; ok {
			c.violate(Durable, "change %x is in statement %d, and again in %d", id, before, number)
			continue
		}
		c.numberOf[id] = number
		s := c.submissions[id]
		switch {
		case s == nil && !loading && !byGuest(change):
			c.unsent = append(c.unsent, id)
		case s == nil:
		case s.Change != nil && !bytes.Equal(s.Change, change):
			c.violate(Durable, "statement %d has change %q, but not as it was submitted", number, s.Key)
		default:
			newest = max(newest, s.Sent)
		}
	}
	return newest
}

// streamingMS is how long the log may go on while a burst is on its way to the
// witnesses, before the burst counts as lost.
const streamingMS = 15_000

// streamedPerMS is the least pace of a burst beyond that, in bytes: a sixth of what the stream may take.
const streamedPerMS = 1000

// checkChanges looks for changes that were invented, or taken and not published,
// before any equivocation.
func (c *checker) checkChanges() {
	honest := c.honestLog()
	for _, id := range c.unsent {
		if number := c.numberOf[id]; number <= uint64(len(honest)) {
			c.violate(Durable, "statement %d has change %x, which nobody submitted", number, id)
		}
	}
	var missing []*Submission
	for i := range c.Submissions {
		s := &c.Submissions[i]
		number, published := c.numberOf[snapshot.ChangeID(s.Key)]
		published = published && c.inRun(c.findings.Published[number-1].At)
		if s.Number != 0 && s.Number <= c.head() && s.Number != number {
			c.violate(Durable, "change %q was said to be in statement %d, and is not", s.Key, s.Number)
		} else if s.Acked != 0 && !published {
			missing = append(missing, s)
		}
		if s.Refused != "" {
			c.violate(Refused, "change %q: %s", s.Key, s.Refused)
		}
		if s.Burst {
			submitted := s.Sent
			if s.Held {
				submitted = s.Due
			}
			c.findings.Bursts = append(c.findings.Bursts, c.waitFor(s.Key, submitted))
			if had := c.coveredToEnd(s.Sent); !published && s.Sent != 0 && had > streamingMS+int64(len(s.Change))/streamedPerMS {
				c.violate(Stalled, "batch %q was sent at %s, and was not published in the last %d ms, whose ticks were all covered", s.Key, c.clock(s.Sent), had)
			}
		} else if due := cmp.Or(s.Due, s.Sent); c.covered(due) {
			c.findings.Changes = append(c.findings.Changes, c.waitFor(cmp.Or(s.Within, s.Key), due))
		}
	}
	c.checkMissing(missing)
}

// checkMissing judges the changes that were taken, and that the run ended without. One may still
// be queued, until the log has moved past everything that could have been in flight before it. Beyond
// that it is late if it came out as the backlog drained, and lost if it did not. Each new leader may draft a window
// before it has judged what it inherits, which matters if a lie has left no time to drain.
func (c *checker) checkMissing(missing []*Submission) {
	honest := c.honestLog()
	grace := 2 * cosign.Window
	if slices.ContainsFunc(missing, func(s *Submission) bool { return s.Burst }) {
		grace += int(streamingMS / c.Run.Interval)
	}
	passed := func(s *Submission, log []Publication) bool {
		return len(log) >= grace && log[len(log)-grace].At > max(s.Acked, s.Inherited)
	}
	played := honest
	if i := slices.IndexFunc(honest, func(p Publication) bool { return !c.inRun(p.At) }); i >= 0 {
		played = honest[:i]
	}
	for _, s := range missing {
		number, published := c.numberOf[snapshot.ChangeID(s.Key)]
		if published && passed(s, played) {
			c.violate(OnTime, "change %q is late: it was taken at %s, and published only at %s, once the load had ended", s.Key, c.clock(s.Acked), c.clock(c.findings.Published[number-1].At))
		} else if !published && passed(s, honest) {
			c.violate(Durable, "change %q was taken at %s, and %d statements later it is not published%s", s.Key, c.clock(s.Acked), grace, c.afterDraining())
		}
	}
}

// inRun reports whether a time is before the wait for the backlog, if there was one. What
// is published during that wait is not lost, but it makes up for nothing that was due in the run.
func (c *checker) inRun(at int64) bool { return c.Run.Drained == 0 || at <= c.Run.End+DeadlineMS }

func (c *checker) afterDraining() string {
	if c.Run.Drained == 0 {
		return ""
	}
	return ", nor with no new load until " + c.clock(c.Run.Drained)
}

// waitFor returns the time from since until the probe had the change.
func (c *checker) waitFor(key string, since int64) int64 {
	if at := c.probed[c.numberOf[snapshot.ChangeID(key)]]; at != 0 {
		return max(at-since, 0)
	}
	return Never
}
