// Package bulk gives memory for the bytes of a whole zone, which a node may have no room for. It is backed by
// nameless files, so the system can take it away and bring it back, as it does with its cache.
//
// To its user it is any other slice: the collector owns it, and the file goes when nothing refers to any part of it.
// It is plain memory before [Use], on systems other than Linux on amd64 or arm64, and on a disk that lacks the room.
//
// A disk can change bytes, so check them after they are used: by a [Piece], a digest or a snapshot's root.
package bulk

import "sync/atomic"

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

// Mapped returns the bytes that are in files. The collector counts them as live.
func Mapped() int64 { return mapped.Load() }

// Grown has a value once [Mapped] has risen. It is for whoever paces the collector.
func Grown() <-chan struct{} { return grown }
