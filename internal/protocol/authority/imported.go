package authority

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/oldfolder"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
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

var tooManyNames = fmt.Sprintf("the tokens have over %d MiB of names, which the witnesses need not keep: revoke some", orders.MaxTokenBytes>>20)

// importFolder reads the replicated log of an earlier release, if there is one. Its statements make no plan,
// since those of an old disk could outrank a lodged draft. Their changes wait again.
func (r *Replica) importFolder() error {
	folder, err := oldfolder.Read(r.config.FS, r.env.Clock.Wall(), r.statementsIn(bindsFor))
	if folder == nil || err != nil {
		return err
	}
	folder.Orders.Revision = r.env.Rand.Uint64()
	data, s := folder.Orders.Bytes(), &r.standby
	s.plan = &wire.Plan{Rank: wire.Rank{Serial: folder.Progress}, Edition: wire.Edition{Rank: folder.Rank}, Orders: cosign.DigestOf(data), Unranked: folder.Unranked, Average: folder.Average}
	s.orders = folder.Orders
	r.blobs.put(s.plan.Orders, data)
	for i := range folder.Changes {
		c := &folder.Changes[i]
		c.Seq, c.AsOf, c.First = 0, folder.Last, folder.Last-min(folder.Last, cosign.Window)
	}
	r.backlog.Receive(&wire.Taken{Changes: folder.Changes}, r.receipts.has)
	return nil
}

// chooseOrders chooses between a folder of version 5 and an escrow that outranks it, and reports whether it could without the operator.
func (r *Replica) chooseOrders(f *paxos.Findings) bool {
	if !f.Newest.Plan.Unranked || f.OwnOrders || !f.Edition.Ballot.IsOld() {
		return true
	}
	own := r.ordersOf(&f.Newest.Plan, f.Newest.Peer)
	differences := differences(own, f.Orders)
	if r.config.Orders == FromFolder {
		f.Orders = own
	}
	if len(differences) > 0 && r.config.Orders == Undecided {
		r.complain(fmt.Sprintf("the data folder is of version 5, and its orders differ from the witnesses' in %d places (%s): "+
			"restart the replicas with --orders witnesses if the folder is an old backup, or with --orders folder if it is the newer",
			len(differences), strings.Join(differences[:min(len(differences), 8)], "; ")))
		return false
	}
	return true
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
		all = append(all, "the witnesses list the replicas "+addresses(escrowed.Replicas))
	}
	return all
}
