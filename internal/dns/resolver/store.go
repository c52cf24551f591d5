package resolver

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// The file of a position is a sealed header, and then the snapshot or the checkpoint of its pages. Like the
// client's mark beside it, it is checked for damage but otherwise trusted.
//
// A snapshot is written only when it changes. So a second file has a header alone: that of
// the last statement at which the last good zone was known to be the newest.
const (
	snapshotFile   = "snapshot"
	newestFile     = "newest"
	snapshotFormat = "halden-resolver/v1"
)

type header struct {
	Number         uint64
	Time           int64 // Unix milliseconds
	Root, Snapshot cosign.Hash
}

func (p position) header() header {
	return header{p.Number, p.time.UnixMilli(), p.Root, p.snapshot.Root()}
}

func (h header) position(origin string, s *snapshot.Snapshot) position {
	return position{cosign.Checkpoint{Origin: origin, Number: h.Number, Root: h.Root}, time.UnixMilli(h.Time), s}
}

func unseal(data []byte) (h header, err error) {
	if data, err = disk.Unseal(snapshotFormat, data); err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &h)
	}
	return h, err
}

func (h header) seal() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, h) // cannot fail: its size is fixed
	return disk.Seal(snapshotFormat, data)
}

func store(fsys disk.FS, large *pages.Store, at position) error {
	staged, err := large.Stage(at.snapshot)
	if err != nil {
		return err
	}
	err = disk.WriteStream(fsys, snapshotFile, func(w io.Writer) error {
		if _, err := w.Write(at.header().seal()); err != nil {
			return err
		}
		_, err := staged.WriteTo(w)
		return err
	})
	if err == nil {
		large.Saved(at.snapshot.Large())
	}
	return err
}

func load(fsys disk.FS, large *pages.Store, origin string) (position, error) {
	file, err := fsys.Open(snapshotFile)
	if err != nil {
		return position{}, err
	}
	defer file.Close()
	r := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	data := header{}.seal()
	if _, err := io.ReadFull(r, data); err != nil {
		return position{}, err
	}
	h, err := unseal(data)
	if err != nil {
		return position{}, err
	}
	s, err := large.Restore(r, large.Pager)
	if err != nil {
		return position{}, err
	}
	if s.Root() != h.Snapshot {
		return position{}, disk.ErrCorrupt
	}
	return h.position(origin, s), nil
}

func storeNewest(fsys disk.FS, at position) error {
	return disk.WriteFile(fsys, newestFile, at.header().seal())
}

// loadNewest returns the last position that is recorded for the snapshot of at, which may be at itself.
func loadNewest(fsys disk.FS, at position, mark *cosign.Certificate) position {
	data, _ := disk.ReadFile(fsys, newestFile) // without it, the zone only seems older
	h, err := unseal(data)
	newest := h.position(at.Origin, at.snapshot)
	if err != nil || h.Snapshot != at.snapshot.Root() || h.Number < at.Number || !newest.under(mark) {
		return at
	}
	return newest
}

// under reports whether a stored position is one that the client, with that mark, can have accepted.
func (p position) under(mark *cosign.Certificate) bool {
	return mark != nil && (p.Number < mark.Number || p.Checkpoint == mark.Checkpoint)
}
