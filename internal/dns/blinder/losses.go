package blinder

import (
	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// checkLosses is for a blinder that lacks the version which the log shows, as after a start. Otherwise a restart would let a
// truncated zone through. It rebuilds that version from the entries that are about to change, and asks the policy about the step.
// An entry whose name is no longer known counts as a delegation.
func (e *editor) checkLosses(found []correction) error {
	apex := e.head.Zone
	// Without these the policy checks no signatures. The log has none, and the version's own have passed.
	next, err := zone.Apply(e.tree.Zone(), []snapshot.Edit{
		{Op: snapshot.Remove, Name: apex, Type: dns.TypeRRSIG},
		{Op: snapshot.Remove, Name: apex, Type: dns.TypeZONEMD},
	})
	if err != nil {
		return err
	}
	var back []snapshot.Edit
	for _, c := range found {
		back = append(back, e.undo(c)...)
	}
	old, err := zone.Apply(next, back)
	if err != nil {
		return err
	}
	change, _ := zone.Delta{Old: old, New: next}.Change([16]byte{})
	return e.policy.Within(snapshot.MaxLimit).Check(old, change.Bytes())
}

// undo returns the edits of the clear zone that bring back what the log shows.
func (e *editor) undo(c correction) (edits []snapshot.Edit) {
	if c.name == "" {
		standIn := c.Name[:1+c.Name[0]] + e.head.Zone
		return []snapshot.Edit{{Op: snapshot.Add, Name: standIn, Records: []snapshot.Record{{Type: dns.TypeNS, Data: []byte(e.logApex)}}}}
	}
	was, err := e.inUse.passes.of(c.name).Open(c.name, e.at.snapshot.Lookup(c.Name))
	if err != nil || was == nil && c.name == e.head.Zone {
		return nil
	}
	edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: c.name})
	if was == nil {
		return edits
	}
	for _, r := range was.Records {
		edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: c.name, Type: r.Type, Records: []snapshot.Record{r}})
	}
	for _, g := range was.Glue {
		edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: g.Owner, Type: g.Type, Records: []snapshot.Record{g.Record}})
	}
	return edits
}
