package resolver

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"halden.example/halden/internal/store/disk"
)

const (
	mirrorFile   = "shown"
	mirrorFormat = "halden-resolver-shown/v1"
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

// names reports whether v is the zone that was last served.
func (m *mirror) names(v *version) bool {
	_, named := m.read(v)
	return named
}

// read is [mirror.names], and also returns what was noted beside v.
func (m *mirror) read(v *version) (serials []byte, named bool) {
	if m == nil || v == nil {
		return nil, false
	}
	root := v.snapshot.Root()
	sealed, _ := disk.ReadFile(m.folder, mirrorFile)
	data, err := disk.Unseal(mirrorFormat, sealed)
	serials, named = bytes.CutPrefix(data, root[:])
	return serials, named && err == nil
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
	m.written = data
	err := disk.WriteFile(m.folder, mirrorFile, disk.Seal(mirrorFormat, data))
	if err == nil {
		return nil
	}
	m.written = nil
	if stays := m.folder.Remove(mirrorFile); stays != nil {
		return errors.Join(err, stays)
	}
	return nil
}

// clear has the mirror name nothing, before answers are given that come from no whole zone.
func (m *mirror) clear() error {
	if m == nil {
		return nil
	}
	return m.folder.Remove(mirrorFile)
}
