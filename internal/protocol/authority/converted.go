package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// This file is the door for package migrate, which converts the folders of earlier releases before a replica starts.

// Converted is such a folder in the terms of a journal. Its plan has no ballot, so any leader's outranks it.
type Converted struct {
	Plan      wire.Plan
	Payloads  [][]byte     // the plan's orders, and the small changes of its statements
	Batches   [][]byte     // of those statements
	Leftovers wire.Changes // numbered from 1: see leftovers.go
}

// Write adds c to a folder. A plan that is there already stays the newest. It may be repeated after a crash.
func (c Converted) Write(fs disk.FS) error {
	for _, data := range c.Batches {
		if err := disk.WriteFile(fs, blobs.FileName(cosign.DigestOf(data)), data); err != nil {
			return err
		}
	}
	return journal.Prepend(fs, c.records)
}

// records returns those that c adds to a journal.
func (c Converted) records(existing [][]byte) [][]byte {
	leftovers := &wire.Taken{First: 1, Last: uint64(len(c.Leftovers)), Changes: c.Leftovers}
	records := [][]byte{journal.Record(journal.TakenRecord, wire.Marshal(leftovers))}
	if !slices.ContainsFunc(existing, func(data []byte) bool { return data[0] == journal.PlanRecord }) {
		for _, data := range c.Payloads {
			records = append(records, journal.Record(journal.PayloadRecord, data))
		}
		records = append(records, journal.Record(journal.PlanRecord, wire.Marshal(&c.Plan)))
	}
	return records
}

// ReadStored returns a large change that a folder has, or nil.
func ReadStored(fs disk.FS, d cosign.Digest) []byte {
	data, err := disk.ReadFile(fs, blobs.FileName(d))
	if err != nil || cosign.DigestOf(data) != d {
		return nil
	}
	return data
}

// RefusalsBindFor returns for how many statements a refusal binds the copies of a change.
func RefusalsBindFor(interval time.Duration) uint64 { return statementsIn(bindsFor, interval) }

// A Converter reads the orders that witnesses hold from before the log's first ballot.
type Converter interface {
	// Read takes their entries. Refusals that are recent at that time bind until a statement.
	Read(entries [][]byte, now time.Time, until uint64) (*orders.Orders, error)
	// Choose takes either them, or those of a folder that has no rank among them. Its error says what the operator must decide.
	Choose(folder, escrowed *orders.Orders) (*orders.Orders, error)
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
	if r.now.Sub(r.claim.Began) > timing.Restamp {
		r.complain("before any replica can lead, the log waits for the folders of " + addresses(missing) + ": start those replicas, or take any that is gone for good out of authorities")
	}
	return false
}

// chooseOrders chooses between a folder of version 5 and an escrow that outranks it, and reports whether it could without the operator.
func (r *Replica) chooseOrders(f *paxos.Findings) bool {
	if !f.Newest.Plan.Unranked || f.OwnOrders || !f.Edition.Ballot.IsOld() {
		return true
	}
	chosen, err := r.config.Converter.Choose(r.ordersOf(&f.Newest.Plan, f.Newest.Peer), f.Orders)
	if err != nil {
		r.complain(err.Error())
		return false
	}
	f.Orders = chosen
	return true
}
