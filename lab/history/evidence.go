package history

import (
	"slices"

	"halden.example/halden/cosign"
)

// splitFoundMS is how soon every witness must have proof of a split view.
const splitFoundMS = 5000

// checkEvidence requires proof where the authority cheated, and only there.
func (c *checker) checkEvidence() {
	cheated := int64(forever)
	for _, f := range c.Faults {
		if f.byAuthority() {
			cheated = min(cheated, f.From)
		}
	}
	verdicts := map[ID]error{}
	for _, p := range c.Polls {
		for _, id := range p.Evidence {
			if _, done := verdicts[id]; done {
				continue
			}
			verdicts[id] = c.openEvidence(c.documents[id])
			if verdicts[id] != nil && !c.lied(p.Server, 0, p.At) {
				c.violate(NothingHidden, "%s served evidence %s, which does not check: %v", p.Server, id, verdicts[id])
			} else if verdicts[id] == nil && cheated == forever {
				c.violate(FalseBlame, "%s served evidence %s against an authority that was honest", p.Server, id)
			}
		}
	}
	proves := func(p Poll) bool {
		return slices.ContainsFunc(p.Evidence, func(id ID) bool { return verdicts[id] == nil })
	}

	if split, ok := c.splitAt(); ok {
		c.requireProof(split, "the witnesses were split", proves)
	}
	for _, f := range c.Faults {
		if f.byAuthority() && (f.How == "fork" || f.How == "hidden_change") {
			if shown, ok := c.shownAt(f); ok {
				c.requireProof(shown, "the authority's "+f.How, proves)
			}
		}
	}
}

// requireProof tests the polls from 5 s after a lie was shown. It speaks only
// of a network that was well enough to carry the news, and of witnesses that
// have been free of faults since.
func (c *checker) requireProof(shown int64, what string, proves func(Poll) bool) {
	due := shown + splitFoundMS
	if due+2*c.Run.Interval > c.Run.End || !c.quiet(shown-DeadlineMS, due) {
		return
	}
	asked := false
	for _, p := range c.Polls {
		if p.At < due {
			continue
		}
		asked = true
		if !proves(p) && !c.faulty(p.Server, shown-CalmMS, p.At) {
			c.violate(NothingHidden, "%s had no evidence at %s, after %s at %s", p.Server, c.clock(p.At), what, c.clock(shown))
		}
	}
	if !asked {
		c.violate(Incomplete, "no witness was asked for evidence after %s at %s", what, c.clock(shown))
	}
}

// quiet reports whether, from one moment to another, faults other than lies hit
// at most a quarter of the witnesses.
func (c *checker) quiet(from, until int64) bool {
	hit := map[Node]bool{}
	for _, f := range c.Faults {
		if f.Do != "lie" && f.overlaps(from, until) {
			for _, n := range f.Victims {
				if !n.IsReplica() {
					hit[n] = true
				}
			}
		}
	}
	return 4*len(hit) <= len(c.Run.Witnesses)
}

// splitAt returns the first time by which two statements at one number had each
// been stamped for, and signed by, a witness that stayed free of faults until
// the news was due.
func (c *checker) splitAt() (at int64, ok bool) {
	at = forever
	byNumber := map[uint64][]Release{}
	for _, r := range c.Releases {
		byNumber[r.Number] = append(byNumber[r.Number], r)
	}
	for _, releases := range byNumber {
		for i, a := range releases {
			for _, b := range releases[:i] {
				both := max(a.Time, b.Time)
				if a.Statement != b.Statement && both < at && c.anyWell(a, both) && c.anyWell(b, both) {
					at = both
				}
			}
		}
	}
	return at, at != forever
}

func (c *checker) anyWell(r Release, split int64) bool {
	for w := range r.Witnesses.All() {
		if !c.faulty(Witness(w), r.Time, split+splitFoundMS) {
			return true
		}
	}
	return false
}

// shownAt returns when witnesses must have seen a lie: at its first tick, if it
// was told by every replica, for long enough, in a network that was publishing.
func (c *checker) shownAt(f Fault) (int64, bool) {
	shown := f.From + c.Run.Interval
	if len(f.Victims) < c.Run.Replicas || !f.overlaps(shown+DeadlineMS, forever) {
		return 0, false
	}
	return shown, slices.ContainsFunc(c.Ticks, func(t Tick) bool {
		return t.Covered && t.At < f.From && t.At >= f.From-DeadlineMS-c.Run.Interval
	})
}

// openEvidence checks evidence as a stranger would, offline, against any of the
// log's rosters.
func (c *checker) openEvidence(data []byte) error {
	e, err := cosign.ParseEvidence(data)
	if err != nil {
		return err
	}
	var line []*cosign.Roster
	for _, l := range c.log {
		line = append(line, l.roster)
	}
	_, err = cosign.Accused(slices.Compact(line), e)
	return err
}

// checkBlames requires that whoever was accused had lied.
func (c *checker) checkBlames() {
	cleared := map[Node]bool{}
	for _, b := range c.Blames {
		for _, w := range b.Witnesses {
			if !cleared[w] && !c.lied(w, 0, b.At) {
				cleared[w] = true
				c.violate(FalseBlame, "%s showed %s as a liar at %s, and it had always been honest", b.By, w, c.clock(b.At))
			}
		}
	}
}
