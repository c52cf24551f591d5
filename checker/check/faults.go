package check

import (
	"fmt"
	"slices"

	"halden.example/review/format"
)

// This file checks what nodes must refrain from during a fault, and after one.

const (
	onset   = 2 * second // how long the lab may take to bring a fault about
	copying = second     // how far from its age the lab may copy a folder for a rollback
)

// checkAbstentions holds each honest witness's pieces against its faults. An audit
// log has only the stamp's time, so the piece may have left up to 5 s later.
func (c *checker) checkAbstentions() {
	drift := c.authorityDrift()
	for _, f := range c.Faults {
		barred := c.barred(f)
		for _, victim := range f.Victims {
			var w int
			if _, err := fmt.Sscanf(victim, "w%d", &w); err != nil || c.liar(victim, 0, never) {
				continue
			}
			barred := min(barred, c.barredBySeat(f, w))
			for _, r := range c.Releases {
				if !r.has(w) || r.Time-drift < f.From+onset {
					continue
				}
				again := slices.ContainsFunc(c.releases[r.Number], func(o Release) bool { return o.has(w) && o.Time < r.Time })
				// A clock that is a little slow may take a stamp that has been held up.
				wrongClock := f.Offset > freshness+drift || f.Offset < -calm-drift
				outside := !f.throughout(r.Time-drift, r.Time+freshness)
				if wrongClock {
					c.require("pieces held against a wrong clock", outside, NothingHidden, "%s signed statement %d despite its skew", victim, r.Number)
				}
				if f.Do == "disk_full" && !again {
					c.require("pieces held against a full disk", outside, Durable, "%s signed statement %d despite its full disk", victim, r.Number)
				}
				if f.Do == "wipe" && !c.unwiped(victim, f.From, r.Time+freshness) {
					c.require("pieces held against a sit-out", r.Number > barred, OneStatement, "%s signed statement %d, while it had to sit out", victim, r.Number)
				}
			}
		}
	}
}

// unwiped reports whether, by some time, a node had come back with a disk from before
// its wipe. That disk has a signing record, and knows of no sit-out: limit L1.
func (c *checker) unwiped(node string, wiped, by int64) bool {
	return slices.ContainsFunc(c.faultsOf[node], func(f Fault) bool {
		return f.Do == "rollback" && f.From-f.Age-copying < wiped && wiped < f.From && f.Until != 0 && f.Until <= by
	})
}

// barred returns the last number that a witness may not sign, if the fault wiped it:
// two windows past the first that was stamped over 15 s after its return.
func (c *checker) barred(f Fault) uint64 {
	barred := uint64(never)
	for _, r := range c.Releases {
		if f.Until != 0 && r.Time > f.Until+3*freshness {
			barred = min(barred, r.Number+2*window)
		}
	}
	return barred
}

// barredBySeat is [checker.barred] for a witness that has asked for its seat: the last number before
// a whole window has followed a statement that has its request, and that nobody had signed at its return.
func (c *checker) barredBySeat(f Fault, w int) uint64 {
	name := c.log[0].roster.Names[w]
	for number := uint64(1); f.Do == "wipe" && f.Until != 0 && number <= c.head(); number++ {
		asking, _ := format.SplitSeats(c.log[number].changes)
		isOlder := slices.ContainsFunc(c.releases[number], func(r Release) bool { return r.Time < f.Until })
		if !isOlder && slices.Contains(asking, slices.Index(c.log[number-1].roster.Names, name)) {
			return number + window - 1
		}
	}
	return never
}

// authorityDrift returns the most that a replica's clock was ever off.
func (c *checker) authorityDrift() (most int64) {
	for _, f := range c.Faults {
		if f.Victims[0][0] == 'r' {
			most = max(most, f.Offset, -f.Offset)
		}
	}
	return most
}

// checkStamps requires that no honest witness with a sound clock signed a stamp from
// long before the statement's changes were sent, even if no certificate came of it.
func (c *checker) checkStamps(number uint64, root format.Hash, sent int64) {
	for _, r := range c.Releases {
		if r.Number != number || hashOf(r.Root) != root {
			continue
		}
		stale := false
		for w := 0; w < len(c.Run.Witnesses) && r.Time < sent-freshness; w++ {
			excused := slices.ContainsFunc(c.faultsOf[fmt.Sprint("w", w)], func(f Fault) bool { return f.Do == "lie" || f.Offset < 0 })
			stale = stale || r.has(w) && !excused
		}
		c.require("times of stamps that were signed", !stale, NothingHidden, "witnesses signed a stale stamp of statement %d, dated %s", number, clock(r.Time))
	}
}
