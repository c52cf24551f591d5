package node

import (
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// Hooks let a test or the lab stand between a machine and the world. The
// released program passes none, and each may be nil.
type Hooks struct {
	// Env may wrap the clock, the network and the rest, before the machine is
	// made with them.
	Env func(env core.Env, raw RawSender) core.Env

	// Machine may wrap the machine, before it is driven.
	Machine func(core.Machine) core.Machine

	// Disk may wrap the data folder, before the machine is made with it.
	Disk func(disk.FS) disk.FS
}

// A RawSender sends bytes as if they were an encoded message, whatever their
// content and size.
type RawSender interface {
	SendRaw(lane wire.Lane, data []byte, to ...core.Peer)
}
