package migrate

import (
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/migrate/oldfolder"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// Replica turns the replicated log of version 5 or 6 into a journal. The result ranks below all that any later leader has written.
// draw gives a random number.
func Replica(folder disk.FS, now time.Time, interval time.Duration, draw func() uint64) error {
	names, err := folder.List()
	if err != nil || !oldfolder.IsAmong(names) {
		return err
	}
	old, err := oldfolder.Read(folder, now, authority.RefusalsBindFor(interval))
	if err != nil {
		return err
	}
	if old != nil {
		old.Orders.Revision = draw()
		if err := convertedFrom(old, folder).Write(folder); err != nil {
			return fmt.Errorf("converting the folder of an earlier release: %w", err)
		}
	}
	return oldfolder.Remove(folder)
}

func convertedFrom(old *oldfolder.Folder, folder disk.FS) authority.Converted {
	orders := old.Orders.Bytes()
	c := authority.Converted{Payloads: [][]byte{orders}, Leftovers: old.Changes}
	c.Plan = wire.Plan{
		Rank: wire.Rank{Serial: old.Progress}, Edition: wire.Edition{Rank: old.Rank},
		Orders: cosign.DigestOf(orders), Unranked: old.Unranked, Average: old.Average,
	}
	for i := range c.Leftovers {
		change := &c.Leftovers[i]
		change.Seq = uint64(i + 1)
		change.AsOf = old.Last
		change.First = old.Last - min(old.Last, cosign.Window)
		change.Promised = old.Unranked
	}
	if !old.Unranked {
		return c // version 6 lodged every statement before it stamped that, so a claim finds them
	}
	c.Plan.Head = old.Last - uint64(len(old.Open))
	for _, open := range old.Open {
		statement, err := cosign.ParseStatement(open.Bytes)
		if err != nil || len(c.Plan.Pending) == wire.MaxPending {
			break
		}
		c.Plan.Pending = append(c.Plan.Pending, wire.Planned{Bytes: open.Bytes})
		if data := join(folder, statement.Changes, open.Inline); data != nil {
			c.Payloads = append(c.Payloads, data)
		}
		if data := join(folder, statement.Batch, open.Batch); data != nil {
			c.Batches = append(c.Batches, data)
		}
	}
	return c
}

// join returns one part of a payload, from its own file or from its changes. With nil, the replica must fetch it.
func join(folder disk.FS, d cosign.Digest, changes []wire.Change) []byte {
	if data := authority.ReadStored(folder, d); data != nil {
		return data
	}
	var data []byte
	for _, c := range changes {
		data = append(data, c.Data...)
		data = append(data, authority.ReadStored(folder, c.Stored)...)
	}
	if cosign.DigestOf(data) != d {
		return nil
	}
	return data
}
