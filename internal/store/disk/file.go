package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"halden.example/halden/internal/bulk"
)

// WriteFile replaces a file atomically and durably. After a crash or an error
// the file is either the old one or the new one.
func WriteFile(fsys FS, name string, data []byte) error {
	if len(data) > bulk.Large && fsys.Adopt(draftOf(name), data) {
		return putInPlace(fsys, name, nil)
	}
	return WriteStream(fsys, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// WriteStream is [WriteFile] for contents that are too large to copy in memory.
func WriteStream(fsys FS, name string, write func(io.Writer) error) error {
	return putInPlace(fsys, name, overwrite(fsys, draftOf(name), write))
}

// draftOf is a fixed name, so that crashes leave at most one draft behind.
func draftOf(name string) string { return name + ".new" }

// putInPlace ends the writing of a draft, which has failed unless err is nil.
func putInPlace(fsys FS, name string, err error) error {
	draft := draftOf(name)
	if err == nil {
		err = fsys.Rename(draft, name)
	}
	if err != nil {
		fsys.Remove(draft) // on a full disk, give the space back
		return err
	}
	return fsys.Sync()
}

// overwrite gives a file new contents, durably but not atomically.
func overwrite(fsys FS, name string, write func(io.Writer) error) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(0); err != nil {
		return err
	}
	if err := write(&pacedWriter{f: f}); err != nil {
		return err
	}
	return f.Sync()
}

// syncEvery bytes, a large file is synced. On ext4 the sync of a vote can have to wait
// for all that another file has written.
const syncEvery = 4 << 20

type pacedWriter struct {
	f  File
	at int64
}

func (w *pacedWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = w.f.WriteAt(p[written:min(len(p), written+int(syncEvery-w.at%syncEvery))], w.at)
		if written, w.at = written+n, w.at+int64(n); err == nil && w.at%syncEvery == 0 {
			err = w.f.Sync()
		}
	}
	return written, err
}

// ReadFile returns the contents of a file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readAll(f)
}

func readAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	data := bulk.Make(int(size))
	_, err = f.ReadAt(data, 0)
	return data, err
}

// Numbered returns, in order, the numbers of those names that are a prefix and a number.
func Numbered(names []string, prefix string) (numbers []int) {
	for _, name := range names {
		if n, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 31); err == nil && name == fmt.Sprint(prefix, n) {
			numbers = append(numbers, int(n))
		}
	}
	slices.Sort(numbers)
	return numbers
}

// Checksum is the checksum of everything that Halden keeps on disk.
func Checksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// Seal puts a line that names a format, such as "halden-addresses/v1", before
// data, and a checksum after it.
func Seal(format string, data []byte) []byte {
	sealed := make([]byte, 0, len(format)+1+len(data)+4)
	sealed = append(append(append(sealed, format...), '\n'), data...)
	return binary.BigEndian.AppendUint32(sealed, Checksum(sealed))
}

// SealStream is [Seal] for data that is too large to copy in memory.
func SealStream(w io.Writer, format string, write func(io.Writer) error) error {
	sum := crc32.NewIEEE()
	both := io.MultiWriter(w, sum)
	if _, err := io.WriteString(both, format+"\n"); err != nil {
		return err
	}
	if err := write(both); err != nil {
		return err
	}
	_, err := w.Write(sum.Sum(nil))
	return err
}

// Unseal is the inverse of [Seal]. It fails with [ErrCorrupt] or [ErrVersion].
func Unseal(format string, sealed []byte) ([]byte, error) {
	n := len(sealed) - 4
	if n < 0 || binary.BigEndian.Uint32(sealed[n:]) != Checksum(sealed[:n]) {
		return nil, ErrCorrupt
	}
	found, data, _ := bytes.Cut(sealed[:n], []byte("\n"))
	if string(found) != format {
		return nil, fmt.Errorf("its format is %.40q, not %q: %w", found, format, ErrVersion)
	}
	return data, nil
}

const (
	identityFile   = "identity"
	identityFormat = "halden-data/v1"
)

// Claim makes sure that a folder holds the data of this owner (such as
// "witness alice" or "authority") in this log. It marks a new folder as theirs.
func Claim(fsys FS, origin, owner string) error {
	want := fmt.Sprintf("%s\norigin %s\nowner %s\n", identityFormat, origin, owner)
	data, err := ReadFile(fsys, identityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return RefusedAtStart(WriteFile(fsys, identityFile, []byte(want)))
	}
	if err != nil || string(data) == want {
		return err
	}
	// The file has no checksum, so whatever else it says may be damage.
	const orDamaged = `; but if this node and release used the folder last, its file "identity" is damaged: delete that file`
	lines := strings.Split(string(data), "\n")
	if lines[0] != identityFormat && strings.HasPrefix(lines[0], "halden-data/") {
		return fmt.Errorf("the data folder's format is %.40q, not %q: %w%s", lines[0], identityFormat, ErrVersion, orDamaged)
	}
	if len(lines) == 4 && lines[0] == identityFormat {
		otherOrigin, ok1 := strings.CutPrefix(lines[1], "origin ")
		otherOwner, ok2 := strings.CutPrefix(lines[2], "owner ")
		if ok1 && ok2 {
			return fmt.Errorf("the data folder belongs to %q of log %q, not to %q of log %q: choose another folder%s",
				otherOwner, otherOrigin, owner, origin, orDamaged)
		}
	}
	return fmt.Errorf("the data folder's file %q is %w: if the folder is this node's, delete that file", identityFile, ErrCorrupt)
}
