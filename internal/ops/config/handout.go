package config

import (
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
)

// HandOut gives every witness of a new network the first statement's batch, as if
// it had been sent already. On one machine they can share the file. Each checks it
// all the same.
func (n *Network) HandOut(batch []byte) error {
	name := payload.BatchFile(cosign.DigestOf(batch))
	first, err := disk.OpenFolder(n.Witnesses[0].Data)
	if err != nil {
		return err
	}
	defer first.Close()
	err = disk.WriteFile(first, name, batch)
	for _, m := range n.Witnesses[1:] {
		if err == nil {
			err = os.Link(filepath.Join(n.Witnesses[0].Data, name), filepath.Join(m.Data, name))
		}
	}
	return err
}
