package reader

import (
	"fmt"
	"slices"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// FormatEdits spells what one statement's edits of a name's label put there, in [zone.EditSyntax].
// A blinder replaces or removes all that a label has. What other edits leave there depends on what was there before, so it is unreadable.
func FormatEdits(name snapshot.Name, pass private.Pass, edits []snapshot.Edit) []string {
	if len(edits) == 0 {
		return nil
	}
	clearsLabel := func(e snapshot.Edit) bool {
		return e.Type == 0 && (e.Op == snapshot.Replace || e.Op == snapshot.Remove && len(e.Records) == 0)
	}
	if !slices.ContainsFunc(edits, clearsLabel) {
		return []string{fmt.Sprintf("; %v: the name's entry is unreadable here, since only a part of it is edited. No blinder does that, so treat it as an attack", name)}
	}
	var node *private.Node
	after, err := (&client.Answer{Name: edits[0].Name}).After(edits)
	if err == nil {
		node, err = pass.Open(name, after.Records)
	}
	if err != nil {
		return []string{fmt.Sprintf("; %v: %v", name, private.ErrUnreadable)}
	}
	opened := []snapshot.Edit{{Op: snapshot.Remove, Name: name}}
	for _, owner := range ownersIn(node) {
		if records := node.At(owner); len(records) > 0 {
			opened = append(opened, snapshot.Edit{Op: snapshot.Add, Name: owner, Records: records})
		}
	}
	lines := zone.FormatEdits(opened)
	if node != nil && len(opened) == 1 {
		lines = append(lines, fmt.Sprintf("; %v has names below it", name))
	}
	if node != nil && node.Wildcard {
		lines = append(lines, fmt.Sprintf("; %v has a wildcard", name))
	}
	return lines
}
