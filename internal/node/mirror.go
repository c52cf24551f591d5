package node

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// openMirror opens the part of the mirror's folder that belongs to one witness of one log. It returns nil
// if there is no such folder, or if one that merely lies beside the data has no such part and takes none:
// that may be somebody else's.
func openMirror(c *config.Witness, first *cosign.Roster, name string, log *slog.Logger) (*disk.Folder, error) {
	if dir := c.Mirror(); dir != "" {
		own := partOf(dir, first, name)
		open := disk.OpenFolder // in memory its syncs cost nothing, and on a second disk they make it outlast a boot
		if dir == config.MirrorBeside(c.Data) {
			open = disk.OpenVolatile
		}
		folder, err := open(own)
		if err == nil {
			return folder, nil
		}
		if _, absent := os.Lstat(own); absent == nil || os.Getenv(config.MirrorVariable) != "" {
			return nil, fmt.Errorf("the mirror of the signing record needs a folder that it can write (%s names one): %w", config.MirrorVariable, err)
		}
	}
	log.Info("keeping no mirror of the signing record, so every restore must be declared", "to_keep_one_set", config.MirrorVariable)
	return nil, nil
}

// mirrorNote is the file in a witness's data folder that says where its mirror is, and after a
// NUL in which boot. The unit tells only the running witness. The mirror has the note too.
const mirrorNote = "mirror-path"

// bootID is the same in all containers of a machine. It is "" where the system has none.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// LeaveMirror is for an export. A mirror that is missing within its boot may only be out of sight, as from another
// container.
func LeaveMirror(data disk.FS) error {
	missing, err := retireMirror(data)
	if missing {
		return fmt.Errorf("the mirror of the signing record is out of sight: run this where the witness ran, with the same mounts, or if that mirror is deleted, delete the file %q in the data folder too", mirrorNote)
	}
	return err
}

// retireMirror is for one who is about to use a witness's record without the mirror that it last had.
// That mirror will lack what the key signs next, so it must not vouch for a backup any more.
func retireMirror(data disk.FS) (missingWithinItsBoot bool, err error) {
	note, err := disk.ReadFile(data, mirrorNote)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	path, boot, _ := strings.Cut(string(note), "\x00")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return boot != "" && boot == bootID(), nil
	}
	if err := unmarkMirror(path); err != nil {
		return false, fmt.Errorf("the last mirror of the signing record cannot be retired: %w: delete that folder, or if it is another witness's, the file %q in the data folder", err, mirrorNote)
	}
	return false, nil
}

func runWithoutLastMirror(data disk.FS) error {
	missing, err := retireMirror(data)
	if missing {
		return witness.MirrorIsMissing(data)
	}
	return err
}

func unmarkMirror(path string) error {
	mirror, err := disk.OpenFolder(path)
	if errors.Is(err, disk.ErrInUse) {
		return nil // by the original of a folder that was copied, which keeps it up to date
	} else if err != nil {
		return err
	}
	return errors.Join(disk.Unmark(mirror), mirror.Close())
}

// switchMirror leaves the last mirror, unless it is this one, and notes this one. mirror may be nil.
// After [witness.ErrNotRenewed] it has noted nothing, so the next start finds the last mirror missing too.
func switchMirror(data disk.FS, mirror *disk.Folder, log *slog.Logger) error {
	if mirror == nil {
		return runWithoutLastMirror(data)
	}
	path, err := filepath.Abs(mirror.Path())
	if err != nil {
		return err
	}
	noteOf := func(folder disk.FS) string {
		note, _ := disk.ReadFile(folder, mirrorNote)
		return string(note)
	}
	// With another note, an export may not have found the mirror, or have taken it for lost in a boot.
	note := path + "\x00" + bootID()
	if noteOf(mirror) != note {
		if err := disk.Unmark(mirror); err != nil {
			return err
		}
	}
	if noteOf(data) != note {
		err = runWithoutLastMirror(data)
	} else if noteOf(mirror) != note && bootID() != "" {
		err = witness.MirrorIsMissing(data) // it may be on a disk that is not mounted
	}
	if errors.Is(err, witness.ErrNotRenewed) {
		return cmp.Or(mirror.Remove(mirrorNote), err) // no export could find this mirror
	}
	if err != nil {
		return err
	}
	for _, folder := range []disk.FS{data, mirror} {
		if noteOf(folder) == note {
			continue
		}
		if err := disk.WriteFile(folder, mirrorNote, []byte(note)); err != nil {
			log.Warn("cannot note where the mirror is: make room on the disk, and restart", "error", err)
			return mirror.Remove(mirrorNote)
		}
	}
	return nil
}

// openReplicaMirror returns nil if no folder is named, or that cannot be used. It holds only evidence that
// the disk has refused, so a replica goes on without it.
func openReplicaMirror(first *cosign.Roster, name string, log *slog.Logger) *disk.Folder {
	dir := os.Getenv(config.MirrorVariable)
	if dir == "" {
		return nil
	}
	folder, err := disk.OpenVolatile(partOf(dir, first, name))
	if err != nil {
		log.Warn("keeping no mirror for evidence that the disk refuses", "because", err)
		return nil
	}
	return folder
}

// partOf returns the part of the mirror's folder that belongs to one node of one log.
func partOf(dir string, first *cosign.Roster, name string) string {
	owner := sha256.Sum256(fmt.Append(nil, first.ID(), " ", name))
	return filepath.Join(dir, fmt.Sprintf("%x", owner[:8]))
}
