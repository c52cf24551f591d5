package gate

import (
	"fmt"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/snapshot"
)

// CheckScope returns why a token may not make a change, if there is a reason. Any token may advance the serial
// by one, or DNS servers would not notice its changes. None with a scope may add a record
// that could stop everyone else's from reaching those servers.
func CheckScope(t *orders.Token, edits []snapshot.Edit, force bool) error {
	if force && !t.MayForce {
		return fmt.Errorf("the token %s cannot force a change: that takes the main token, or one that was made with --may-force", t.Name)
	}
	if len(t.Scope) == 0 {
		return nil
	}
	advanced, scope := false, scopeOf(t)
	for _, e := range edits {
		if e.Op == snapshot.Advance && !advanced {
			advanced = true
		} else if !within(e.Name, scope) {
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

// checkAdvance refuses the one advance that [CheckScope] lets by, unless it is of the apex. Another name's history would list it.
func checkAdvance(t *orders.Token, s *snapshot.Snapshot, change []byte) (err error) {
	if !isLimited(t) {
		return nil
	}
	apex, scope := zone.FindApex(s), sync.OnceValue(func() map[snapshot.Name]bool { return scopeOf(t) })
	snapshot.EditedNames(change, func(name []byte, op snapshot.Op) {
		if op == snapshot.Advance && snapshot.Name(name) != apex && !within(snapshot.Name(name), scope()) {
			err = fmt.Errorf("the token %s may not edit %v: advance the zone's own name, or leave that edit out", t.Name, snapshot.Name(name))
		}
	})
	return err
}

// isLimited reports whether t, which may be nil, is for some names only.
func isLimited(t *orders.Token) bool { return t != nil && len(t.Scope) > 0 }

func scopeOf(t *orders.Token) map[snapshot.Name]bool {
	scope := make(map[snapshot.Name]bool, len(t.Scope))
	for _, name := range t.Scope {
		scope[name] = true
	}
	return scope
}

func within(name snapshot.Name, scope map[snapshot.Name]bool) bool {
	for !scope[name] && len(name) > 1 {
		name = name.Parent()
	}
	return scope[name]
}

// allows reports whether t, which may be nil, may make an encoded change. The replica that received it has checked that
// too, but the token may since have been revoked, and added again with the same secret and a narrower scope.
func allows(t *orders.Token, data []byte, force bool) bool {
	if t == nil || len(t.Scope) == 0 {
		return t != nil && CheckScope(t, nil, force) == nil
	}
	changes, err := snapshot.ParseChanges(data)
	return err == nil && len(changes) == 1 && CheckScope(t, changes[0].Edits, force) == nil
}
