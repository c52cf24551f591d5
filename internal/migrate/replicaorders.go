package migrate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/migrate/oldfolder"
	"halden.example/halden/internal/protocol/authority/orders"
)

// OldOrders converts the orders that witnesses kept for version 6. They are encrypted, so only a replica that claims the lead can read them.
// Its value is the operator's answer if they are at odds with a folder of version 5.
type OldOrders string

// The answers.
const (
	Undecided     OldOrders = ""
	FromFolder    OldOrders = "folder"
	FromWitnesses OldOrders = "witnesses"
)

// ParseOldOrders reads the value of --orders.
func ParseOldOrders(answer string) (OldOrders, error) {
	if !slices.Contains([]OldOrders{Undecided, FromFolder, FromWitnesses}, OldOrders(answer)) {
		return "", fmt.Errorf("--orders is %s or %s, not %q", FromFolder, FromWitnesses, answer)
	}
	return OldOrders(answer), nil
}

// Read implements [authority.Converter].
func (OldOrders) Read(entries [][]byte, now time.Time, until uint64) (*orders.Orders, error) {
	return oldfolder.Escrowed(entries, now, until)
}

// Choose implements [authority.Converter]. Version 5 gave the witnesses no orders. So either the folder is an
// old backup, or it has gone on since a rollback and the witnesses' orders are old. Only the operator can tell.
func (answer OldOrders) Choose(folder, escrowed *orders.Orders) (*orders.Orders, error) {
	if answer == FromFolder {
		return folder, nil
	}
	all := differences(folder, escrowed)
	if len(all) > 0 && answer == Undecided {
		return nil, fmt.Errorf("the data folder is of version 5, and its orders differ from the witnesses' in %d places (%s): "+
			"restart the replicas with --orders witnesses if the folder is an old backup, or with --orders folder if it is the newer",
			len(all), strings.Join(all[:min(len(all), 8)], "; "))
	}
	return escrowed, nil
}

func differences(folder, escrowed *orders.Orders) (all []string) {
	for _, t := range folder.Tokens {
		if escrowed.Token(t.Name) == nil {
			all = append(all, "only the folder has the token "+t.Name)
		}
	}
	for _, t := range escrowed.Tokens {
		if !t.Equal(folder.TokenByID(t.ID())) {
			all = append(all, "only the witnesses have the token "+t.ID())
		}
	}
	if a, b := folder.Proposal, escrowed.Proposal; (a == nil) != (b == nil) || a != nil && a.Roster != b.Roster {
		all = append(all, "the proposed roster")
	}
	if len(escrowed.Replicas) > 0 && !slices.Equal(folder.Replicas, escrowed.Replicas) {
		var addresses []string
		for _, p := range escrowed.Replicas {
			addresses = append(addresses, string(p[1:]))
		}
		all = append(all, "the witnesses list the replicas "+strings.Join(addresses, ", "))
	}
	return all
}
