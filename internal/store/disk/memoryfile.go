package disk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// An inode is a file of a [Memory].
type inode struct {
	seen, synced rope // by readers, and on the disk
	// dirty has the sectors that the next sync will write. After one that failed it is
	// empty, although the disk may lack them: later ones will not try again.
	dirty []sectors
}

// sectors are those from first up to last.
type sectors struct{ first, last int }

func (n *inode) clone() *inode {
	return &inode{n.seen.clone(), n.synced.clone(), slices.Clone(n.dirty)}
}

// touch notes that the bytes from start to end are about to change.
func (n *inode) touch(start, end int) {
	s := sectors{start / sectorSize, (end + sectorSize - 1) / sectorSize}
	if i := len(n.dirty) - 1; i >= 0 && n.dirty[i].first <= s.first && s.first <= n.dirty[i].last {
		n.dirty[i].last = max(n.dirty[i].last, s.last)
	} else {
		n.dirty = append(n.dirty, s)
	}
}

func (n *inode) write(data []byte, at int, keep func([]byte) []byte) {
	var pieces []piece
	end := at
	for len(data) > 0 {
		p := piece{end, keep(data)}
		pieces, data, end = append(pieces, p), data[len(p.data):], p.end()
	}
	n.touch(at, end)
	n.seen.resize(max(end, n.seen.size))
	n.seen.replace(at, end, pieces...)
}

func (n *inode) sync(lost bool) {
	if !lost {
		n.synced.resize(n.seen.size)
		for _, s := range n.dirty {
			n.synced.copyFrom(&n.seen, s.first*sectorSize, s.last*sectorSize)
		}
	}
	n.dirty = n.dirty[:0]
}

// dropPages makes readers see what the disk holds, but for the dirty sectors and the size.
func (n *inode) dropPages() {
	seen := n.synced.clone()
	seen.resize(n.seen.size)
	for _, s := range n.dirty {
		seen.copyFrom(&n.seen, s.first*sectorSize, s.last*sectorSize)
	}
	n.seen = seen
}

func (n *inode) crash(r *rand.Rand) {
	chance := 0.0 // that one unsynced thing is kept
	if r != nil {
		chance = []float64{0, 0.5, 0.9, 1}[r.IntN(4)]
	}
	kept := func() bool { return chance > 0 && r.Float64() < chance }
	if kept() {
		n.synced.resize(n.seen.size)
	}
	slices.SortFunc(n.dirty, func(a, b sectors) int { return a.first - b.first })
	next := 0
	for _, s := range n.dirty {
		for next = max(next, s.first); next < s.last; next++ {
			if kept() {
				n.synced.copyFrom(&n.seen, next*sectorSize, (next+1)*sectorSize)
			}
		}
	}
	n.seen, n.dirty = n.synced.clone(), nil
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
		if !lost && len(p) > 0 {
			f.n.write(p, int(offset), f.m.keep)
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
			if int(size) < f.n.seen.size {
				f.n.touch(int(size), f.n.seen.size)
			}
			f.n.seen.resize(int(size))
		}
	})
}

func (f *memoryFile) Discard(offset, size int64) error {
	return f.change("discard", func(lost bool) {
		if size = min(size, int64(f.n.seen.size)-offset); !lost && size > 0 {
			f.n.write(make([]byte, size), int(offset), f.m.keep)
		}
	})
}

func (f *memoryFile) Uncache() error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	f.n.dropPages()
	return nil
}

func (f *memoryFile) Prefetch(offset, size int64) {}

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
	if err := f.m.look(Op{"read", f.name}); err != nil {
		return 0, err
	}
	n := f.n.seen.read(p, int(offset))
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
	if err := f.m.look(Op{"size", f.name}); err != nil {
		return 0, err
	}
	return int64(f.n.seen.size), nil
}

func (f *memoryFile) Close() error {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	f.boot = -1
	return nil
}
