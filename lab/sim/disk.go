package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// The errors that this file ignores cannot happen: the node is down, and so its
// disk is in memory and has no faults.

// onWrite decides the fate of each call that changes the node's disk.
func (n *node) onWrite(op disk.Op) disk.Fault {
	if n.job != nil && n.job.abandoned {
		return disk.Lost
	}
	if n.fuse > 0 {
		if n.fuse--; n.fuse == 0 {
			panic(blownFuse{op})
		}
	}
	if op.Kind == "sync" {
		n.wait(syncWait + n.extraSync + time.Duration(syncCost*float64(n.unsynced)))
		n.unsynced = 0
		n.giveWay()
	}
	if !n.world.chance(n.diskFails) {
		return disk.Works
	}
	n.world.note("%s fails to %s %q", n, op.Kind, op.Name)
	if n.diskFails < 1 && n.world.chance(0.5) {
		return disk.Hidden
	}
	if n.lost++; n.lost%2 == 0 {
		return disk.Dropped
	}
	return disk.Lost
}

// keep is the disk's [disk.Memory.Keep].
func (n *node) keep(data []byte) []byte {
	data = n.world.shared.bytes(data[:firstPiece(data)])
	n.unsynced += len(data)
	n.spend(time.Duration(writeCost * float64(len(data))))
	return data
}

func (n *node) loseLedger() {
	for _, name := range testnet.Must(n.disk.List()) {
		if strings.HasPrefix(name, "ledger.") {
			n.disk.Remove(name)
		}
	}
	n.disk.Sync()
}

// corrupt changes one byte that is in use, in the ledger or in a log. If it is in
// the last vote, that looks like a write which never finished, so the witness is
// no longer held to remember its votes.
func (n *node) corrupt() {
	n.past.remembers, n.past.highest = nil, 0
	names := slices.DeleteFunc(testnet.Must(n.disk.List()), func(name string) bool { return !strings.Contains(name, ".") })
	if len(names) == 0 {
		return
	}
	name := names[n.world.rand.IntN(len(names))]
	data := bytes.TrimRight(testnet.Must(disk.ReadFile(n.disk, name)), "\x00")
	if len(data) == 0 {
		return
	}
	at, f := n.world.rand.IntN(len(data)), testnet.Must(n.disk.Open(name))
	n.world.note("%s has byte %d of %d in %q changed", n, at, len(data), name)
	f.WriteAt([]byte{^data[at]}, int64(at))
	f.Sync()
}
