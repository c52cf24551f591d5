package watch

import (
	"slices"
	"sync"

	"halden.example/halden/client"
)

// SplitStore returns the stores for a monitor's client and for its place, both within one.
//
// A client reads no further while it cannot save, so a full disk would hide every change. Its files therefore wait in
// memory, and the place is saved only after them. A crash then leaves what one would have left when the disk filled up.
func SplitStore(store client.Store) (forClient, forPlace client.Store) {
	b := &backlog{store: store}
	return clientStore{b}, placeStore{b}
}

// A backlog has the client's files that could not be saved, in the order in which they must be.
type backlog struct {
	store client.Store

	mu      sync.Mutex
	waiting []waitingFile
}

type waitingFile struct {
	name string
	data []byte
}

func (b *backlog) Lock(name string) (unlock func(), err error) { return client.Lock(b.store, name) }

func (b *backlog) Load(name string) ([]byte, error) {
	b.mu.Lock()
	i := slices.IndexFunc(b.waiting, func(f waitingFile) bool { return f.name == name })
	if i < 0 {
		b.mu.Unlock()
		return b.store.Load(name)
	}
	defer b.mu.Unlock()
	return slices.Clone(b.waiting[i].data), nil
}

// flush stops at the first file that cannot be saved.
func (b *backlog) flush() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.waiting) > 0 {
		err := b.store.Save(b.waiting[0].name, b.waiting[0].data)
		if err != nil {
			return err
		}
		b.waiting = b.waiting[1:]
	}
	return nil
}

type clientStore struct{ *backlog }

func (s clientStore) Save(name string, data []byte) error {
	s.mu.Lock()
	s.waiting = slices.DeleteFunc(s.waiting, func(f waitingFile) bool { return f.name == name })
	s.waiting = append(s.waiting, waitingFile{name, slices.Clone(data)})
	s.mu.Unlock()
	s.flush() // if it fails, so does the next saving of the place, and the owner hears of that
	return nil
}

type placeStore struct{ *backlog }

func (s placeStore) Save(name string, data []byte) error {
	err := s.flush()
	if err != nil {
		return err
	}
	return s.store.Save(name, data)
}
