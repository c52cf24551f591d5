package scenario

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

// pin keeps one delegation below each parent out of a signed zone's traffic. So no empty
// non-terminal ever ends, and the markers have a delegation below which they can be glue.
func (t *Traffic) pin() {
	pinned := map[snapshot.Name]bool{}
	t.names = slices.DeleteFunc(t.names, func(name snapshot.Name) bool {
		if pinned[name.Parent()] {
			return false
		}
		pinned[name.Parent()], t.pinned = true, name
		return true
	})
}

// sign gives submissions, in their order, the links and signatures that the zone needs after each.
func (t *Traffic) sign(all []Submission) {
	s := signer.New(t.scenario.Changes.Signed, t.scenario.Seed, t.zone, t.absent)
	var changes []*[]snapshot.Edit
	for i := range all {
		if all[i].resign {
			s.Complete(changes)
			all[i].Edits, changes = s.Resign(), nil
		} else {
			changes = append(changes, &all[i].Edits)
		}
	}
	s.Complete(changes)
}

// order works out which signed submissions must follow which. Two that edit no name in common leave a true chain
// in either order, since the coming or going of a link edits the one before it. A re-signing edits all that is signed.
func order(all []Submission) {
	last := map[snapshot.Name]int{} // to edit each name
	var resigning, since []int      // the last re-signing, if any, and those with signatures after it
	for i := range all {
		s := &all[i]
		if s.resign {
			s.after, resigning, since = append(since, resigning...), []int{i}, nil
			continue
		}
		for _, e := range s.Edits {
			if before, edited := last[e.Name]; edited && before != i {
				s.after = append(s.after, before)
			}
			last[e.Name] = i
		}
		if slices.ContainsFunc(s.Edits, func(e snapshot.Edit) bool { return e.Type == dns.TypeRRSIG }) {
			s.after, since = append(s.after, resigning...), append(since, i)
		}
		slices.Sort(s.after)
		s.after = slices.Compact(s.after)
	}
}
