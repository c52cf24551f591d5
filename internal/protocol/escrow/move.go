package escrow

import (
	"errors"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// Export returns a stopped witness's escrow as a file for [Import], or nil if it has never been asked to keep one.
func Export(fsys disk.FS) ([]byte, error) {
	k, _, err := OpenKeeper(core.Env{}, disk.Mirrored{FS: fsys}, nil)
	if err != nil {
		return nil, err
	}
	if k.saved.promised.Ballot == (wire.Ballot{}) && k.Held() == nil {
		return nil, k.Close()
	}
	return k.saved.bytes(), k.Close()
}

// Import puts that in the folder of a witness that has moved. Until a leader asks it again, no other could.
func Import(fsys disk.FS, file []byte) error {
	if _, err := parseKept(file); err != nil {
		return err
	}
	k, _, err := OpenKeeper(core.Env{}, disk.Mirrored{FS: fsys}, nil)
	if err != nil {
		return err
	}
	return errors.Join(k.log.Rewrite(file), k.Close())
}
