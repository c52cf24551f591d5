// Package bulk gives memory for the bytes of a whole zone, which a node may have no room for. It is backed by
// nameless files, so the system can take it away and bring it back, as it does with its cache.
//
// To its user it is any other slice: the collector owns it, and the file goes when nothing refers to any part of it.
// It is plain memory before [Use], on systems other than Linux on amd64 or arm64, and on a disk that lacks the room.
//
// A disk can change bytes, so check them after they are used: by a [Piece], a digest or a snapshot's root.
package bulk

import (
	"io"
	"sync/atomic"
)

// Large is the size above which [Make] uses a file.
const Large = 64 << 20

var (
	folder atomic.Pointer[string]
	mapped atomic.Int64
	grown  = make(chan struct{}, 1)
)

// Use names the folder for the files, for the whole process.
func Use(dir string) { folder.Store(&dir) }

// Make returns so many zeros.
func Make(size int) []byte {
	if size <= Large {
		return make([]byte, size)
	}
	return allocate(size)
}

func allocate(size int) []byte {
	if dir := folder.Load(); dir != nil {
		if data := inFile(*dir, size); data != nil {
			select {
			case grown <- struct{}{}:
			default:
			}
			return data
		}
	}
	return make([]byte, size)
}

// Copy is like copy, for memory that may come from [Make]. That goes into the file by a system call,
// which takes a tenth of the time of the page faults. So give it 8 KiB or more at a time.
func Copy(dst, src []byte) int {
	n := min(len(dst), len(src))
	for at := 0; at < n; at += copiedAtOnce {
		to, from := dst[at:min(n, at+copiedAtOnce)], src[at:min(n, at+copiedAtOnce)]
		if Mapped() == 0 || !writeFile(to, from) {
			copy(to, from)
		}
	}
	return n
}

// copiedAtOnce is small, because Go cannot interrupt one copy. A collection would stop the whole process until that had ended.
const copiedAtOnce = 1 << 20

// Append is [Copy] to the end of dst, which must have the room.
func Append(dst, src []byte) []byte {
	whole := dst[:len(dst)+len(src)]
	Copy(whole[len(dst):], src)
	return whole
}

// Fill reads until dst is full or r fails, and returns how many bytes it has read. As for [io.Reader], the end is an error.
func Fill(dst []byte, r io.Reader) (n int, err error) {
	buffer := make([]byte, min(len(dst), copiedAtOnce))
	for n < len(dst) && err == nil {
		part, got := buffer[:min(len(buffer), len(dst)-n)], 0
		for got < len(part) && err == nil {
			var more int
			more, err = r.Read(part[got:])
			got += more
		}
		n += Copy(dst[n:], part[:got])
	}
	return n, err
}

// Mapped returns the bytes that are in files. The collector counts them as live.
func Mapped() int64 { return mapped.Load() }

// Grown has a value once [Mapped] has risen. It is for whoever paces the collector.
func Grown() <-chan struct{} { return grown }
