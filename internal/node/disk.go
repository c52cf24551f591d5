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
