package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Memory is an [FS] for tests and the simulator. It does the worst that the
// package comment allows, and does it the same way for the same seed. The zero
// Memory is an empty folder.
type Memory struct {
	// Keep, if set, is given all that is written. It returns a copy of the first byte or
	// more, which nobody will change, and which other folders may hold too.
	Keep func(data []byte) []byte

	mu      sync.Mutex
	names   map[string]*inode
	renames []rename // since the last Sync, oldest first
	links   []rename // the same, since the last SyncArchive
	boot    int      // handles from before a crash are dead
	hook    func(Op) Fault
	reading func(Op) Fault
	counts  Counts
}

// A rename records how to undo a change to the folder: from is empty for a
// Create, and to for a Remove.
type rename struct {
	from, to        string
	moved, replaced *inode
}

// An Op is a call to a [Memory].
type Op struct {
	// Kind is "create", "rename", "remove", "link", "write", "truncate", "discard" or "sync" for a
	// write, and "open", "read", "size" or "list" for a read.
	Kind string
	Name string // of the file; for a sync of the folder, empty or [Archive]
}

// A Fault is what happens to an [Op].
type Fault int

const (
	Works   Fault = iota
	Lost          // it fails, and has no effect
	Hidden        // it takes effect, but reports failure
	Dropped       // as Lost, and if it is a file's sync, the pages that it did not write are dropped at once
)

// Counts says how much a [Memory] has been used.
type Counts struct{ Reads, BytesRead, Writes, BytesWritten, Syncs int }

// OnWrite has hook decide the fate of every later write, just before it happens.
// The hook may call [Memory.Clone]. With a nil hook, everything works.
func (m *Memory) OnWrite(hook func(Op) Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// OnRead is [Memory.OnWrite] for reads.
func (m *Memory) OnRead(hook func(Op) Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reading = hook
}

// DropPages does what a shortage of memory would: readers no longer see what a failed sync did not write.
func (m *Memory) DropPages() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.names {
		n.dropPages()
	}
}

// Counts returns the totals so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

func (m *Memory) keep(data []byte) []byte {
	if m.Keep == nil {
		return slices.Clone(data)
	}
	return m.Keep(data)
}

// decide asks a hook, if there is one. It needs m.mu.
func (m *Memory) decide(hook func(Op) Fault, op Op) Fault {
	if hook == nil {
		return Works
	}
	m.mu.Unlock()
	defer m.mu.Lock() // the hook may stop the machine with a panic
	return hook(op)
}

// look returns the error of a read, if the hook chooses one. It needs m.mu.
func (m *Memory) look(op Op) error {
	if m.decide(m.reading, op) != Works {
		return &fs.PathError{Op: op.Kind, Path: op.Name, Err: syscall.EIO}
	}
	return nil
}

// change runs do under the lock, and reports the fault that the hook chose.
func (m *Memory) change(op Op, do func(lost bool) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	fault := m.decide(m.hook, op)
	err := do(fault == Lost || fault == Dropped)
	if n := m.names[op.Name]; n != nil && op.Kind == "sync" && fault == Dropped {
		n.dropPages()
	}
	if err == nil && fault != Works {
		err = syscall.EIO
	}
	if err != nil {
		return &fs.PathError{Op: op.Kind, Path: op.Name, Err: err}
	}
	return nil
}

// Crash cuts the power. Of all that was not synced, r chooses what is kept: the
// oldest changes to the folder, and any sectors. A nil r keeps none of it. Open
// files stop working.
func (m *Memory) Crash(r *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.undo(r, m.renames)
	if len(m.links) > 0 {
		m.undo(r, m.links)
	}
	m.renames, m.links = nil, nil
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		m.names[name].crash(r)
	}
	m.boot++
}

func (m *Memory) undo(r *rand.Rand, changes []rename) {
	kept := 0
	if r != nil {
		kept = r.IntN(len(changes) + 1)
	}
	for _, u := range slices.Backward(changes[kept:]) {
		m.link(u.to, u.replaced)
		m.link(u.from, u.moved)
	}
}

// Clone returns an independent copy, with the same writes unsynced and no hook.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{}
	clone := func(n *inode) *inode {
		if n != nil && copies[n] == nil {
			copies[n] = n.clone()
		}
		return copies[n]
	}
	c := &Memory{}
	for name, n := range m.names {
		c.link(name, clone(n))
	}
	for _, u := range m.renames {
		c.renames = append(c.renames, rename{u.from, u.to, clone(u.moved), clone(u.replaced)})
	}
	for _, u := range m.links {
		c.links = append(c.links, rename{to: u.to, replaced: clone(u.replaced)})
	}
	return c
}

func (m *Memory) link(name string, n *inode) {
	switch {
	case name == "":
	case n == nil:
		delete(m.names, name)
	case m.names == nil:
		m.names = map[string]*inode{name: n}
	default:
		m.names[name] = n
	}
}

func (m *Memory) move(from, to string, n *inode) {
	m.renames = append(m.renames, rename{from, to, n, m.names[to]})
	m.link(from, nil)
	m.link(to, n)
}

// Open implements [FS].
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.look(Op{"open", name}); err != nil {
		return nil, err
	}
	if n := m.names[name]; n != nil {
		return &memoryFile{m, n, name, m.boot}, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// Create implements [FS].
func (m *Memory) Create(name string) (File, error) {
	if f, err := m.Open(name); !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	err := m.change(Op{"create", name}, func(lost bool) error {
		if !lost && m.names[name] == nil {
			m.move("", name, new(inode))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return m.Open(name)
}

// Adopt implements [FS].
func (*Memory) Adopt(string, []byte) bool { return false }

// Rename implements [FS].
func (m *Memory) Rename(from, to string) error {
	return m.change(Op{"rename", to}, func(lost bool) error {
		if m.names[from] == nil {
			return fs.ErrNotExist
		}
		if !lost {
			m.move(from, to, m.names[from])
		}
		return nil
	})
}

// Remove implements [FS].
func (m *Memory) Remove(name string) error {
	return m.change(Op{"remove", name}, func(lost bool) error {
		if n := m.names[name]; n != nil && !lost {
			m.move(name, "", n)
		}
		return nil
	})
}

// Link implements [FS].
func (m *Memory) Link(name, archived string) error {
	return m.change(Op{"link", archived}, func(lost bool) error {
		if m.names[name] == nil {
			return fs.ErrNotExist
		}
		if !lost {
			m.links = append(m.links, rename{to: archived, replaced: m.names[archived]})
			m.link(archived, m.names[name])
		}
		return nil
	})
}

// SyncArchive implements [FS].
func (m *Memory) SyncArchive() error {
	return m.change(Op{"sync", Archive}, func(lost bool) error {
		if len(m.links) > 0 {
			m.counts.Syncs++
		}
		if !lost {
			m.links = nil
		}
		return nil
	})
}

// List implements [FS].
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.look(Op{"list", ""}); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.names)), func(name string) bool { return strings.HasPrefix(name, Archive) }), nil
}

// Identity implements [FS]. A Memory is only ever copied whole, by [Memory.Clone], so one identity does for all files.
func (m *Memory) Identity(string) (Identity, error) {
	return Identity{Word: "0"}, nil
}

// Lock implements [FS].
func (*Memory) Lock(mu *sync.Mutex) { mu.Lock() }

// Background implements [FS].
func (m *Memory) Background(work func()) *Job {
	job := new(Job)
	work()
	job.Finish()
	return job
}

// Sync implements [FS].
func (m *Memory) Sync() error {
	return m.change(Op{"sync", ""}, func(lost bool) error {
		m.counts.Syncs++
		if !lost {
			m.renames = nil
		}
		return nil
	})
}
