package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
)

// An order that does not say when it was sent may be a copy that is ten minutes old. It can do harm only if
// another copy was confirmed, and a later order has reversed that. So an entry that takes something back also leaves a refusal
// of the order that would bring it about again. That is kept like the gate's (refusals.go): in the state, and in escrow.
// An order that takes back always leaves an entry. One that adds need not, but then its reversal does.

const (
	// A refusal is dated by the last statement. If the next comes over datedWithin later, that dates a reversal once more.
	datedWithin             = 2 * time.Second
	reversed, reversedAgain = "an order was reversed", "an order was reversed before this statement"
)

var errMayBeLate = fmt.Errorf("%w: the same order may have been reversed in the last ten minutes, and this may be a late copy: say with Halden-Sent when it was sent, or wait", ErrUnavailable)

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

// attempt stands for the aim among the refusals. No change has it, since the sum is not of bytes that begin with the ID.
func (a Aim) attempt() fsm.Attempt {
	sum := sha256.Sum256(fmt.Appendf(nil, "aim %d %s", a.kind, a.subject))
	return fsm.Attempt{Fingerprint: fsm.Fingerprint{Sum: [16]byte(sum[:])}}
}

// AdmitsUndated is for after [Replica.CatchUp]. It returns an error if an order that gives no time might undo a later one.
// A revocation always passes: to refuse a true one would leave a stolen token working.
func (r *Replica) AdmitsUndated(a Aim) error {
	name, _, _ := strings.Cut(a.subject, " ")
	late := r.mayBeReversed(a) || r.mayBeReversed(Aim{kind: a.kind}) || a.kind == tokenAdded && r.mayBeReversed(Aim{tokenAdded, name})
	if late && a.kind != tokenRevoked && !r.meets(a) {
		return errMayBeLate
	}
	return nil
}

// mayBeReversed is also true if the replica has lost refusals, and cannot tell which.
func (r *Replica) mayBeReversed(a Aim) bool {
	e := r.memory.refused[a.attempt()]
	return e != nil && r.state.Age(e.Refuse) <= keptFor+datedWithin || r.remembered(r.memory.lost) || r.state.MayHaveRefused(a.attempt())
}

func (r *Replica) meets(a Aim) bool {
	switch p := r.state.Proposed; a.kind {
	case tokenAdded:
		return r.state.HasToken(a.subject)
	case replicaAdded, replicaRemoved:
		return slices.Contains(r.replicas(), core.Peer(a.subject)) == (a.kind == replicaAdded)
	case rosterProposed:
		return p != nil && proposalOf(p.Roster) == a
	default:
		return p == nil
	}
}

// reversalsBy is called before an entry is applied, and returns the refusals that it leaves.
func (r *Replica) reversalsBy(entry fsm.Entry) (reversals []*fsm.Refuse) {
	for _, a := range r.aimsOf(entry) {
		reversals = append(reversals, &fsm.Refuse{Attempt: a.attempt(), Reason: reversed})
	}
	if s, ok := entry.(*fsm.Issue); ok && s.Number == r.state.Last()+1 && time.Duration(s.Tick-r.state.Tick).Abs() > datedWithin {
		for _, e := range r.freshReversals() {
			reversals = append(reversals, &fsm.Refuse{Attempt: e.Attempt, Reason: reversedAgain})
		}
	}
	return reversals
}

// freshReversals returns those since the last statement.
func (r *Replica) freshReversals() []*fsm.Refuse {
	return slices.DeleteFunc(r.state.Refusals(), func(e *fsm.Refuse) bool { return e.Reason != reversed || r.state.Age(e) > 0 })
}

// reversalsInAnOutage dates those by the clock, for an escrow. It may confirm their orders before the next statement dates them.
// What comes back from an escrow binds for a minute more than it must, which covers a shorter outage.
func (r *Replica) reversalsInAnOutage() (entries [][]byte) {
	if now := r.env.Clock.Wall().UnixNano(); time.Duration(now-r.state.Tick) > (fsm.RefusalLife-keptFor)/2 {
		for _, e := range r.freshReversals() {
			entries = append(entries, e.Escrowed(now))
		}
	}
	return entries
}

// aimsOf returns the aims that an entry takes back, or meets by taking back. One that finds nothing to take
// back is meant for an order that is still on its way, and its entry may not say which.
func (r *Replica) aimsOf(entry fsm.Entry) (aims []Aim) {
	switch e := entry.(type) {
	case *fsm.SetToken:
		if e.Revision == r.state.Revision && e.Revokes() {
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
	return aims
}
