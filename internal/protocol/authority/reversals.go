package authority

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
)

// An order that does not say when it was sent may be a copy that is ten minutes old. It can do harm only if
// another copy was confirmed, and a later order has reversed that. So a replica remembers for that long what has been
// taken back. An order that takes back always leaves an entry. One that adds need not, but then its reversal does.

var errMayBeLate = fmt.Errorf("%w: the same order was reversed in the last ten minutes, and this may be a late copy: say with Halden-Sent when it was sent, or wait", ErrUnavailable)

// An Aim is what an order is to bring about. The same order has the same aim.
type Aim struct {
	kind    byte
	subject string // a token's name or ID, a replica, or a roster's ID; "" stands for any
}

const (
	tokenAdded = iota
	tokenRevoked
	replicaAdded
	replicaRemoved
	rosterProposed
	rosterWithdrawn
)

// ToAddToken is the aim of [Replica.AddToken].
func ToAddToken(t fsm.Token) Aim { return Aim{tokenAdded, t.ID()} }

// ToRevokeToken is the aim of [Replica.RevokeToken].
func ToRevokeToken(name string) Aim { return Aim{tokenRevoked, name} }

// ToAddReplica is the aim of [Replica.AddReplica].
func ToAddReplica(address string) Aim { return Aim{replicaAdded, string(core.Replica(address))} }

// ToRemoveReplica is the aim of [Replica.RemoveReplica] and [Replica.ExpelReplica].
func ToRemoveReplica(address string) Aim { return Aim{replicaRemoved, string(core.Replica(address))} }

// ToProposeRoster is the aim of [Replica.ProposeRoster].
func ToProposeRoster(next *cosign.Roster) Aim {
	if next == nil {
		return Aim{kind: rosterWithdrawn}
	}
	return proposalOf(next.ID())
}

func proposalOf(roster cosign.Hash) Aim { return Aim{rosterProposed, string(roster[:])} }

// AdmitsUndated is for after [Replica.CatchUp]. It returns an error if an order that gives no time might undo a later one.
// A revocation always passes: to refuse a true one would leave a stolen token working.
func (r *Replica) AdmitsUndated(a Aim) error {
	name, _, _ := strings.Cut(a.subject, " ")
	late := r.hasMet(a) || r.hasMet(Aim{kind: a.kind}) || a.kind == tokenAdded && r.hasMet(Aim{tokenAdded, name})
	if late && !r.meets(a) && a.kind != tokenRevoked {
		return errMayBeLate
	}
	return nil
}

func (r *Replica) hasMet(a Aim) bool {
	at, ok := r.met[a]
	return ok && r.env.Clock.Now().Sub(at) < keptFor
}

func (r *Replica) meets(a Aim) bool {
	switch p := r.state.Proposed; a.kind {
	case tokenAdded:
		return r.state.HasToken(a.subject)
	case tokenRevoked:
		return r.state.Token(a.subject) == nil
	case replicaAdded, replicaRemoved:
		return slices.Contains(r.replicas(), core.Peer(a.subject)) == (a.kind == replicaAdded)
	case rosterProposed:
		return p != nil && proposalOf(p.Roster) == a
	default:
		return p == nil
	}
}

// noteAims is called before an entry is applied. It notes the aims that the entry takes back, or meets by taking back. One that finds nothing to take
// back is meant for an order that is still on its way, and its entry may not say which.
func (r *Replica) noteAims(entry fsm.Entry) {
	var aims []Aim
	switch e := entry.(type) {
	case *fsm.SetToken:
		if e.Revision == r.state.Revision && e.Hash == (fsm.Token{}).Hash {
			aims = append(aims, ToRevokeToken(e.Name))
			if old := r.state.Token(e.Name); old != nil {
				aims = append(aims, ToAddToken(*old))
			} else {
				aims = append(aims, Aim{tokenAdded, e.Name})
			}
		}
	case *fsm.SetReplicas:
		if e.Revision != r.state.Revision {
			break
		}
		if slices.Equal(e.Replicas, r.replicas()) {
			aims = append(aims, Aim{kind: replicaRemoved}, Aim{kind: replicaAdded})
		}
		for _, p := range r.replicas() {
			if !slices.Contains(e.Replicas, p) {
				aims = append(aims, Aim{replicaAdded, string(p)}, Aim{replicaRemoved, string(p)})
			}
		}
	case *fsm.Proposed:
		if e.Revision == r.state.Revision && e.File.Size == 0 {
			aims = append(aims, ToProposeRoster(nil))
		}
		if old := r.state.Proposed; e.Revision == r.state.Revision && old != nil {
			aims = append(aims, proposalOf(old.Roster))
		} else if len(aims) > 0 {
			aims = append(aims, Aim{kind: rosterProposed})
		}
	}
	if len(aims) == 0 {
		return
	}
	now := r.env.Clock.Now()
	if maps.DeleteFunc(r.met, func(_ Aim, at time.Time) bool { return now.Sub(at) >= keptFor }); r.met == nil {
		r.met = map[Aim]time.Time{}
	}
	for _, a := range aims {
		r.met[a] = now
	}
}
