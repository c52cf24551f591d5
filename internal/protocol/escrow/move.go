package escrow

import (
	"errors"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// Export returns a stopped witness's escrow as a file for [Import], or nil if it has never been asked to keep one.
func Export(fsys disk.FS) ([]byte, error) {
	k, err := OpenKeeper(core.Env{}, fsys, nil)
	if err != nil {
		return nil, err
	}
	if k.saved.promised.Ballot == 0 {
		return nil, k.Close()
	}
	return disk.Seal(keptFormat, wire.Marshal(k.saved)), k.Close()
}

// Import puts that in the folder of a witness that has moved. Until a leader asks it again, no other could.
func Import(fsys disk.FS, file []byte) error {
	if _, err := disk.Unseal(keptFormat, file); err != nil {
		return err
	}
	k, err := OpenKeeper(core.Env{}, fsys, nil)
	if err != nil {
		return err
	}
	return errors.Join(k.log.Rewrite(file), k.Close())
}
