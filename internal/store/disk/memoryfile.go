package disk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// An inode is a file of a [Memory]: what readers see, and how the disk differs.
type inode struct {
	data       []byte
	syncedSize int
	unsynced   map[int]oldSector
}

// An oldSector is what the disk holds where readers see something newer.
type oldSector struct {
	data      []byte // short for trailing zeros; never changed
	forgotten bool   // a sync failed, and later ones will not try again
}

func (n *inode) clone() *inode {
	return &inode{slices.Clone(n.data), n.syncedSize, maps.Clone(n.unsynced)}
}

// sector returns as much of sector i as is within the file.
func (n *inode) sector(i int) []byte {
	return n.data[min(i*sectorSize, len(n.data)):min((i+1)*sectorSize, len(n.data))]
}

// touch notes that the bytes from start to end are about to change.
func (n *inode) touch(start, end int) {
	if n.unsynced == nil {
		n.unsynced = map[int]oldSector{}
	}
	for i := start / sectorSize; i*sectorSize < end; i++ {
		old, ok := n.unsynced[i]
		if !ok {
			old.data = slices.Clone(n.sector(i))
		}
		n.unsynced[i] = oldSector{data: old.data}
	}
}

func (n *inode) resize(size int) {
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(0, size-len(n.data)))...)
}

func (n *inode) sync(lost bool) {
	for i, old := range n.unsynced {
		if lost {
			n.unsynced[i] = oldSector{old.data, true}
		} else if !old.forgotten {
			delete(n.unsynced, i)
		}
	}
	if !lost {
		n.syncedSize = len(n.data)
	}
}

func (n *inode) crash(r *rand.Rand) {
	chance := 0.0 // that one unsynced thing is kept
	if r != nil {
		chance = []float64{0, 0.5, 0.9, 1}[r.IntN(4)]
	}
	kept := func() bool { return chance > 0 && r.Float64() < chance }
	if !kept() {
		n.resize(n.syncedSize)
	}
	for _, i := range slices.Sorted(maps.Keys(n.unsynced)) {
		if old := n.unsynced[i]; old.forgotten || !kept() {
			clear(n.sector(i))
			copy(n.sector(i), old.data)
		}
	}
	n.unsynced, n.syncedSize = nil, len(n.data)
}

type memoryFile struct {
	m    *Memory
	n    *inode
	name string
	boot int // -1 once closed
}

func (f *memoryFile) change(kind string, do func(lost bool)) error {
	return f.m.change(Op{kind, f.name}, func(lost bool) error {
		if f.boot != f.m.boot {
			return fs.ErrClosed
		}
		do(lost)
		return nil
	})
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.change("write", func(lost bool) {
		f.m.counts.Writes++
		f.m.counts.BytesWritten += len(p)
		if start, end := int(offset), int(offset)+len(p); !lost && start < end {
			f.n.touch(start, end)
			f.n.resize(max(end, len(f.n.data)))
			copy(f.n.data[start:], p)
		}
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.change("truncate", func(lost bool) {
		if !lost {
			f.n.touch(int(size), len(f.n.data))
			f.n.resize(int(size))
		}
	})
}

func (f *memoryFile) Sync() error {
	return f.change("sync", func(lost bool) {
		f.m.counts.Syncs++
		f.n.sync(lost)
	})
}

func (f *memoryFile) WriteSectors(sectors []byte, offset int64) error {
	return writeAndSync(f, sectors, offset)
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if f.boot != f.m.boot {
		return 0, fs.ErrClosed
	}
	n := copy(p, f.n.data[min(offset, int64(len(f.n.data))):])
	f.m.counts.Reads++
	f.m.counts.BytesRead += n
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) Size() (int64, error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if f.boot != f.m.boot {
		return 0, fs.ErrClosed
	}
	return int64(len(f.n.data)), nil
}

func (f *memoryFile) Close() error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	f.boot = -1
	return nil
}
