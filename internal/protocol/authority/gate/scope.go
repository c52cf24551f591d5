package gate

import (
	"fmt"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/snapshot"
)

// CheckScope returns why a token may not make a change, if there is a reason. Any token may advance the serial
// by one, or DNS servers would not notice its changes. None with a scope may add a record
// that could stop everyone else's from reaching those servers.
func CheckScope(t *fsm.Token, edits []snapshot.Edit, force bool) error {
	if len(t.Scope) == 0 {
		return nil
	}
	if force {
		return fmt.Errorf("the token %s is limited to some names, and cannot force a change", t.Name)
	}
	advanced := false
	for _, e := range edits {
		if e.Op == snapshot.Advance && !advanced {
			advanced = true
		} else if !slices.ContainsFunc(t.Scope, e.Name.Within) {
			return fmt.Errorf("the token %s may not edit %v", t.Name, e.Name)
		}
		for _, r := range e.Records {
			if err := zone.CheckOrdinary(e.Name, r.Type); err != nil && e.Op != snapshot.Remove {
				return fmt.Errorf("%w, so the token %s may not add that at %v: send it with a token for the whole zone", err, t.Name, e.Name)
			}
		}
	}
	return nil
}

// authorized reports whether a change's token allows it now. The replica that received it has checked that too,
// but the token may since have been revoked, and added again with the same secret and a narrower scope.
func (g *Gate) authorized(c *fsm.Change) bool {
	if c.Token == "" {
		return true
	}
	t := g.log.State().TokenByID(c.Token)
	if t == nil || len(t.Scope) == 0 {
		return t != nil
	}
	changes, err := snapshot.ParseChanges(g.log.Data(c))
	return err == nil && len(changes) == 1 && CheckScope(t, changes[0].Edits, c.Force) == nil
}
