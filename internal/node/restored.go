package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// A restore may be declared while the restored disk is not mounted, and another record lies under its mount point. So
// the declaration also goes beside the data folder, as a random word. A folder has that word once it has been told.
const restoredNote = "restored"

func restoredNoteBeside(data string) string { return filepath.Clean(data) + "." + restoredNote }

// DeclareRestoreBeside makes a declaration reach any other folder that is mounted in the place of this one.
func DeclareRestoreBeside(path string, data disk.FS) error {
	word := []byte(rand.Text())
	f, err := os.Create(restoredNoteBeside(path))
	if err != nil {
		return err
	}
	_, err = f.Write(word)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return disk.WriteFile(data, restoredNote, word)
}

// heedRestore has a folder sit out that has not been told of the last such declaration.
func heedRestore(path string, data disk.FS) error {
	word, err := os.ReadFile(restoredNoteBeside(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if own, _ := disk.ReadFile(data, restoredNote); len(own) > 0 && bytes.Equal(own, word) || len(word) == 0 {
		return nil
	}
	if err := migrate.ForbidNewest(data); err != nil {
		return err
	}
	if err := witness.OweSitOut(data); err != nil {
		return err
	}
	_ = disk.WriteFile(data, restoredNote, word) // a full disk is told again at the next start
	return nil
}
