package node

import (
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A DiskStatus says how a node's ledger grows, and how much room it has.
type DiskStatus struct {
	ledger.Usage
	Free int64 `json:"free_bytes"`
}

func (n *node) diskStatus(l *ledger.Ledger) DiskStatus {
	free, _ := disk.Free(n.config.Data) // a disk that cannot say has no room
	return DiskStatus{l.Usage(), free}
}

// makeReserve takes room for evidence, once the machine has claimed the folder. A node can run without.
func (n *node) makeReserve() {
	if err := disk.MakeReserve(n.folder); err != nil {
		n.env.Log.Warn("cannot set room aside for evidence: make room on the disk, and restart", "error", err)
	}
}
