package authority

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// Version 5 wrote no escrow. So if the witnesses hold one that outranks a folder of version 5, either the
// folder is an old backup, or it has gone on since a rollback and the escrow is old. Nothing shows which.
// A leader goes on by itself only if both have the same orders.

// An OrderSource says whose orders hold.
type OrderSource string

// The sources, as the operator names them.
const (
	Undecided     OrderSource = ""
	FromFolder    OrderSource = "folder"
	FromWitnesses OrderSource = "witnesses"
)

var tooManyNames = fmt.Sprintf("the tokens have over %d MiB of names, which the witnesses need not keep: revoke some", fsm.MaxTokenBytes>>20)

// sourceOfOrders chooses between the log and an escrow that outranks it, or asks the operator to.
func (r *Replica) sourceOfOrders(escrowed *fsm.State) OrderSource {
	if !r.log.Imported() {
		return FromWitnesses
	}
	differences := r.differencesFrom(escrowed)
	if len(differences) == 0 {
		return FromWitnesses
	}
	if r.config.Orders == Undecided {
		r.complain(fmt.Sprintf("the data folder is of version 5, and its orders differ from the witnesses' in %d places (%s): "+
			"restart the replicas with --orders witnesses if the folder is an old backup, or with --orders folder if it is the newer",
			len(differences), strings.Join(differences[:min(len(differences), 8)], "; ")))
	}
	return r.config.Orders
}

func (r *Replica) differencesFrom(escrowed *fsm.State) (differences []string) {
	for _, entry := range r.state.Towards(escrowed) {
		switch e := entry.(type) {
		case *fsm.SetToken:
			if e.Revokes() {
				differences = append(differences, "only the folder has the token "+e.Name)
			} else if e.IsNamed() {
				differences = append(differences, "only the witnesses have the token "+e.ID())
			}
		case *fsm.Proposed:
			differences = append(differences, "the proposed roster")
		case *fsm.SetReplicas:
			if !slices.Equal(e.Replicas, r.replicas()) {
				differences = append(differences, "the witnesses list the replicas "+consensus.Addresses(e.Replicas))
			}
		}
	}
	return differences
}
