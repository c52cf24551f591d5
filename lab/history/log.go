package history

import (
	"cmp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// A replayed is a statement, as the checker's own replay found it. The replay uses
// only the public packages, and none of the code by which nodes keep the log.
type replayed struct {
	leaf     cosign.Hash
	frontier cosign.Frontier
	snapshot *snapshot.Snapshot
	roster   *cosign.Roster // signs the next statement
	// born is a time before which the statement cannot have existed: the newest
	// change up to it had not been sent.
	born int64
}

func (c *checker) head() uint64 { return uint64(len(c.log) - 1) }

// rosterAt returns the roster that must have signed statement n.
func (c *checker) rosterAt(n uint64) *cosign.Roster {
	return c.log[min(max(n, 1)-1, c.head())].roster
}

func (c *checker) index() {
	c.documents = map[ID][]byte{}
	for _, d := range c.Documents {
		c.documents[d.ID] = d.Data
	}
	c.faultsOf = map[Node][]*Fault{}
	for i := range c.Faults {
		for _, n := range c.Faults[i].Victims {
			c.faultsOf[n] = append(c.faultsOf[n], &c.Faults[i])
		}
	}
	c.submissions = map[[16]byte]*Submission{}
	for i := range c.Submissions {
		c.submissions[snapshot.ChangeID(c.Submissions[i].Key)] = &c.Submissions[i]
	}
}

// replay rebuilds the log from the entries, as far as they go.
func (c *checker) replay(first *cosign.Roster) {
	type parsed struct {
		*cosign.Statement
		Entry
	}
	var entries []parsed
	for _, e := range c.Entries {
		s, err := cosign.ParseStatement(e.Statement)
		if err != nil {
			c.violate(NothingHidden, "a statement was served that does not parse: %v", err)
			continue
		}
		entries = append(entries, parsed{s, e})
	}
	slices.SortStableFunc(entries, func(a, b parsed) int { return cmp.Compare(a.Number, b.Number) })

	c.log = []replayed{{snapshot: snapshot.Empty(), roster: first}}
	c.numberOf = map[[16]byte]uint64{}
	for _, e := range entries {
		switch {
		case e.Number > c.head()+1:
			c.violate(Incomplete, "the entries go from statement %d to %d", c.head(), e.Number)
			return
		case e.Number == c.head()+1:
			c.extend(e.Statement, e.Entry)
		case c.log[e.Number].leaf != tlog.RecordHash(e.Entry.Statement):
			c.violate(OneStatement, "two statements were served at number %d", e.Number)
		}
	}
}

// extend adds a statement to the log, even a bad one, so that the checks go on.
func (c *checker) extend(s *cosign.Statement, e Entry) {
	next := c.log[c.head()]
	if s.History != next.frontier.Root() {
		c.violate(NothingHidden, "statement %d does not extend the one before", s.Number)
	}
	if s.Roster != next.roster.ID() || s.Origin != next.roster.Origin {
		c.violate(Threshold, "statement %d names another roster than the one in force", s.Number)
	}
	next.leaf = tlog.RecordHash(e.Statement)
	next.frontier = next.frontier.Append(next.leaf)

	batch, changes, err := s.SplitPayload(e.Payload)
	if err != nil {
		c.violate(NothingHidden, "statement %d: %v", s.Number, err)
	}
	if s.Handover != nil {
		next.roster, batch = c.handOver(next.roster, s, batch), nil
	}
	loading := len(c.numberOf) == 0
	for _, list := range [][]byte{batch, changes} {
		applied, err := next.snapshot.Apply(list)
		if err != nil {
			c.violate(NothingHidden, "statement %d: %v", s.Number, err)
			continue
		}
		next.snapshot = applied
		next.born = max(next.born, c.noteChanges(s.Number, list, loading))
	}
	if next.snapshot.Root() != s.Snapshot {
		c.violate(NothingHidden, "the changes of statement %d do not give its snapshot", s.Number)
	}
	c.log = append(c.log, next)
}

// handOver returns the roster that s installs.
func (c *checker) handOver(old *cosign.Roster, s *cosign.Statement, file []byte) *cosign.Roster {
	next, err := old.ParseSuccessor(file)
	if err != nil || next.ID() != s.Handover.Roster {
		c.violate(Threshold, "statement %d hands over to a roster that it does not carry: %v", s.Number, err)
		return old
	}
	if err := old.CheckApprovals(s.Handover); err != nil {
		c.violate(Threshold, "statement %d: %v", s.Number, err)
	}
	return next
}
