package resolver

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	mirrorFile   = "shown"
	mirrorFormat = "halden-resolver-shown/v1"
	nextFile     = "next"
	nextFormat   = "halden-resolver-next/v1"
)

// A mirror names the zone that was last served at an address, in a folder that no restore reaches. So it can show
// that the data folder is no old one, which the log cannot while the policy is unmet. It may be lost at any time, and then
// shows nothing. But it must never name a zone that has been replaced. A nil mirror is one that is always lost.
type mirror struct {
	folder  *disk.Folder
	written []byte // by this process; nil if it is not sure of the file
}

// openMirror returns nil if there is no folder for one.
func openMirror(c Config) (*mirror, error) {
	if c.Mirror == "" {
		return nil, nil
	}
	owner := sha256.Sum256(fmt.Append(nil, "resolver ", c.Roster.Origin, " ", c.Listen))
	folder, err := disk.OpenVolatile(filepath.Join(c.Mirror, fmt.Sprintf("%x", owner[:8])))
	if err != nil {
		return nil, fmt.Errorf("the mirror needs a folder that it can write: %w", err)
	}
	return &mirror{folder: folder}, nil
}

func (m *mirror) close() {
	if m != nil {
		m.folder.Close()
	}
}

// names reports whether no zone was served after s: it was the last, or was about to take the place of that.
func (m *mirror) names(s *snapshot.Snapshot) bool {
	last, root := m.load(mirrorFile, mirrorFormat), s.Root()
	return len(last) >= len(root) &&
		(bytes.HasPrefix(last, root[:]) || bytes.Equal(m.load(nextFile, nextFormat), slices.Concat(last[:len(root)], root[:])))
}

// load returns nil for a file that is absent or damaged.
func (m *mirror) load(name, format string) []byte {
	if m == nil {
		return nil
	}
	sealed, _ := disk.ReadFile(m.folder, name)
	data, err := disk.Unseal(format, sealed)
	if err != nil {
		return nil
	}
	return data
}

// replace writes a file, or failing that deletes it. It reports whether the file was written.
func (m *mirror) replace(name, format string, data []byte) (bool, error) {
	err := disk.WriteFile(m.folder, name, disk.Seal(format, data))
	if err == nil {
		return true, nil
	}
	if stays := m.folder.Remove(name); stays != nil {
		return false, errors.Join(err, stays)
	}
	return false, nil
}

// announce has the mirror name v beside the zone that was last served, so that a crash may leave either on disk.
// It must come before each [mirror.note]. After an error, v must not be served.
func (m *mirror) announce(v *version) error {
	if m == nil || v == nil {
		return nil
	}
	root := v.snapshot.Root()
	if bytes.HasPrefix(m.written, root[:]) {
		return nil
	}
	last := m.load(mirrorFile, mirrorFormat)
	_, err := m.replace(nextFile, nextFormat, slices.Concat(last[:min(len(last), len(root))], root[:]))
	return err
}

// read reports whether v is the zone that was last served, and returns what was noted beside it.
func (m *mirror) read(v *version) (serials []byte, named bool) {
	root := v.snapshot.Root()
	return bytes.CutPrefix(m.load(mirrorFile, mirrorFormat), root[:])
}

// note has the mirror name v, or failing that nothing. After an error, v must not be served.
// serials is as from [follower.resumable].
func (m *mirror) note(v *version, serials []byte) error {
	if m == nil || v == nil {
		return nil
	}
	root := v.snapshot.Root()
	data := append(root[:], serials...)
	if bytes.Equal(m.written, data) {
		return nil
	}
	written, err := m.replace(mirrorFile, mirrorFormat, data)
	if m.written = nil; written {
		m.written = data
	}
	return err
}

// clear has the mirror name nothing, before answers are given that come from no whole zone.
func (m *mirror) clear() error {
	if m == nil {
		return nil
	}
	return m.folder.Remove(mirrorFile)
}

// supersede is for a start. A resolver whose mirror names nothing may take the place of one at another address, as a light one
// does for BIND. So it clears those in dir that no running resolver holds.
func (m *mirror) supersede(dir string) error {
	if m == nil || m.load(mirrorFile, mirrorFormat) != nil {
		return nil
	}
	others, err := fs.Glob(os.DirFS(dir), "*/"+mirrorFile)
	for _, file := range others {
		if folder, held := disk.OpenVolatile(filepath.Join(dir, filepath.Dir(file))); held == nil {
			err = errors.Join(err, folder.Remove(mirrorFile))
			folder.Close()
		}
	}
	return err
}
