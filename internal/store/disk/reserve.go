package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
)

// A folder's reserve is room that is taken beforehand, for a few records that must not be lost
// when the disk is full. It is written in place, which takes no new block and no new name.
// Each record is a length and sealed bytes, and zeros follow the last. None is ever taken out.
const (
	reserveFile   = "reserve"
	reserveFormat = "halden-reserve/v1"
	reserveSize   = 320 << 10 // the longest message, and dozens of common ones
)

// A copiedOnWrite is a [File] that may need a new block for every write, unless it is told otherwise while it is empty.
type copiedOnWrite interface{ writeInPlace() }

// MakeReserve gives a folder a reserve, or what its reserve still lacks of its size.
func MakeReserve(fsys FS) error {
	f, err := fsys.Create(reserveFile)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size >= reserveSize {
		return err
	}
	if f, ok := f.(copiedOnWrite); ok && size == 0 {
		f.writeInPlace()
	}
	_, err = f.WriteAt(make([]byte, reserveSize-size), size)
	return errors.Join(err, f.Sync(), fsys.Sync())
}

// Reserved returns the records in the reserve, if there is one.
func Reserved(fsys FS) (records [][]byte, err error) {
	data, err := ReadFile(fsys, reserveFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for err == nil && len(data) >= 4 {
		end := 4 + int64(binary.BigEndian.Uint32(data))
		record, torn := Unseal(reserveFormat, data[4:min(end, int64(len(data)))])
		if torn != nil {
			break
		}
		records, data = append(records, record), data[min(end, int64(len(data))):]
	}
	return records, err
}

// AddToReserve makes a record durable in the reserve. It writes the earlier ones again as they
// are, which no crash can harm, because a sync of them may have failed.
func AddToReserve(fsys FS, record []byte) error {
	records, err := Reserved(fsys)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(records, func(r []byte) bool { return bytes.Equal(r, record) }) {
		records = append(records, record)
	}
	var data []byte
	for _, r := range records {
		sealed := Seal(reserveFormat, r)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(sealed))), sealed...)
	}
	if len(data) > reserveSize {
		return errors.New("the reserve has no room for it")
	}
	f, err := fsys.Open(reserveFile)
	if err != nil {
		return err
	}
	defer f.Close()
	return writeAndSync(f, data, 0)
}
