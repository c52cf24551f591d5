package authority

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/oldfolder"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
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

// importFolder reads the replicated log of an earlier release, if there is one that no leader has taken over whole.
func (r *Replica) importFolder() error {
	plan := r.standby.plan
	if !leftoverFeed(plan).IsOld() {
		return nil
	}
	folder, err := oldfolder.Read(r.config.FS, r.env.Clock.Wall(), r.statementsIn(bindsFor))
	if folder == nil || err != nil {
		return err
	}
	if plan.Ballot.IsOld() {
		r.importPlan(folder)
	}
	for i := range folder.Changes {
		c := &folder.Changes[i]
		c.Seq, c.AsOf, c.First, c.Promised = uint64(i+1), folder.Last, folder.Last-min(folder.Last, cosign.Window), folder.Unranked
	}
	r.standby.leftovers = &wire.Taken{First: 1, Last: uint64(len(folder.Changes)), Changes: folder.Changes}
	return nil
}

// importPlan makes a plan of a folder. Version 6 lodged every statement before it stamped that, so a claim finds them.
// Those of version 5 may be known only here. They have the lowest ballot, so those of an old disk outrank nothing.
func (r *Replica) importPlan(folder *oldfolder.Folder) {
	folder.Orders.Revision = r.env.Rand.Uint64()
	data, s := folder.Orders.Bytes(), &r.standby
	s.plan = &wire.Plan{Rank: wire.Rank{Serial: folder.Progress}, Edition: wire.Edition{Rank: folder.Rank}, Orders: cosign.DigestOf(data), Unranked: folder.Unranked, Average: folder.Average}
	s.orders = folder.Orders
	if r.blobs.put(s.plan.Orders, data); !folder.Unranked {
		return
	}
	s.plan.Head = folder.Last - uint64(len(folder.Open))
	for _, open := range folder.Open {
		statement, err := cosign.ParseStatement(open.Bytes)
		if err != nil || len(s.plan.Pending) == wire.MaxPending {
			return
		}
		s.plan.Pending = append(s.plan.Pending, wire.Planned{Bytes: open.Bytes})
		r.keepPayload(statement.Changes, r.importPayload(statement.Changes, open.Inline))
		if batch := r.importPayload(statement.Batch, open.Batch); batch != nil {
			r.blobs.put(statement.Batch, batch)
		}
	}
}

// importPayload returns one part of a payload, from its own file or from its changes. Without either it must be fetched.
func (r *Replica) importPayload(d cosign.Digest, changes []wire.Change) []byte {
	data := r.blobs.get(d)
	if data != nil {
		return data
	}
	for _, c := range changes {
		data = append(append(data, c.Data...), r.blobs.get(c.Stored)...)
	}
	if cosign.DigestOf(data) != d {
		return nil
	}
	return data
}

// hasFolders reports whether a claim has heard enough replicas for what version 5 kept only in their folders. Until some leader
// has taken that over, it needs all. Then it needs most, until the changes are published. A ballot alone shows neither.
func (r *Replica) hasFolders(f *paxos.Findings) bool {
	plan := &f.Newest.Plan
	traceless := plan.Rank == wire.Rank{} && f.Edition.Ballot == wire.Ballot{} && r.head.Number > 0
	if !plan.Unranked && !traceless || r.leading != nil || r.config.Rebuild {
		return true
	}
	listed := r.config.Replicas
	missing := slices.DeleteFunc(slices.Clone(listed), func(p core.Peer) bool {
		return slices.ContainsFunc(f.Standings, func(s paxos.Standing) bool { return s.Peer == p })
	})
	if len(missing) == 0 || !plan.Ballot.IsOld() && paxos.IsMost(len(listed)-len(missing), len(listed)) {
		return true
	}
	if r.now.Sub(r.claim.Began) > restampEvery {
		r.complain("before any replica can lead, the log waits for the folders of " + addresses(missing) + ": start those replicas, or take any that is gone for good out of authorities")
	}
	return false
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
