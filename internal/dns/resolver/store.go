package resolver

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The file of a position is a sealed header, and then the snapshot. Like the
// client's mark beside it, it is checked for damage but otherwise trusted.
const (
	snapshotFile   = "snapshot"
	snapshotFormat = "halden-resolver/v1"
)

type header struct {
	Number         uint64
	Time           int64 // Unix milliseconds
	Root, Snapshot cosign.Hash
}

func (h header) seal() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, h) // cannot fail: its size is fixed
	return disk.Seal(snapshotFormat, data)
}

func store(fsys disk.FS, at position) error {
	return disk.WriteStream(fsys, snapshotFile, func(w io.Writer) error {
		if _, err := w.Write(header{at.Number, at.time.UnixMilli(), at.Root, at.snapshot.Root()}.seal()); err != nil {
			return err
		}
		_, err := at.snapshot.WriteTo(w)
		return err
	})
}

func load(fsys disk.FS, origin string) (position, error) {
	file, err := fsys.Open(snapshotFile)
	if err != nil {
		return position{}, err
	}
	defer file.Close()
	r := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	var h header
	data := h.seal()
	if _, err := io.ReadFull(r, data); err != nil {
		return position{}, err
	}
	if data, err = disk.Unseal(snapshotFormat, data); err != nil {
		return position{}, err
	}
	if _, err := binary.Decode(data, binary.BigEndian, &h); err != nil {
		return position{}, err
	}
	s, err := snapshot.Read(r)
	if err != nil {
		return position{}, err
	}
	if s.Root() != h.Snapshot {
		return position{}, disk.ErrCorrupt
	}
	return position{cosign.Checkpoint{Origin: origin, Number: h.Number, Root: h.Root}, time.UnixMilli(h.Time), s}, nil
}
