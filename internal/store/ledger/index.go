package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
)

// The index is an array of places, with a slot for each number and kind. It is sparse,
// so a hole costs nothing.
const (
	placeSize   = 8
	pageSize    = 4096
	pageNumbers = pageSize / placeSize / indexedKinds
	volumeSlots = indexedKinds << 16 // 2 MiB, or 18 hours at a statement a second
)

type slot uint64

func slotOf(k kind, n uint64) slot { return slot(n*indexedKinds + uint64(k)) }

func (s slot) number() uint64 { return uint64(s / indexedKinds) }
func (s slot) volume() string { return fmt.Sprint(volumePrefix, uint64(s/volumeSlots)) }
func (s slot) offset() int64  { return int64(s%volumeSlots) * placeSize }

// note needs s.mu, unless the store is being opened.
func (s *store) note(r record, at place) {
	if r.kind >= indexedKinds {
		return
	}
	i := slotOf(r.kind, r.number)
	indexed := r.number >= s.floor || s.duty.Load().owes(r.number)
	if indexed {
		s.places[i] = at
	}
	if !indexed || s.kept[i] != 0 {
		s.kept[i] = at
	}
}

// unindexed reports whether a record was added since the index was last saved.
func (s *store) unindexed(k kind, n uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.places[slotOf(k, n)] != 0
}

// find returns 0 if there is no such record.
func (s *store) find(i slot) (place, error) {
	s.mu.RLock()
	at, below := s.places[i], i.number() < s.floor
	pruned := below && s.duty.Load() == nil // otherwise it may be of the share under any roster so far
	if pruned || below && s.kept[i] != 0 {
		at = s.kept[i]
	}
	s.mu.RUnlock()
	if at != 0 || pruned {
		return at, nil
	}
	return s.indexed(i)
}

// indexed returns the place that the index on disk has in a slot, or 0.
func (s *store) indexed(i slot) (place, error) {
	f, err := s.fsys.Open(i.volume())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	var data [placeSize]byte
	if _, err := f.ReadAt(data[:], i.offset()); err != nil && err != io.EOF {
		return 0, err
	}
	return place(be.Uint64(data[:])), nil
}

// saveIndex makes places durable in the index.
func (s *store) saveIndex(places map[slot]place) error {
	for slots := slices.Sorted(maps.Keys(places)); len(slots) > 0; {
		n, _ := slices.BinarySearch(slots, (slots[0]/volumeSlots+1)*volumeSlots)
		if err := s.saveVolume(slots[:n], places); err != nil {
			return err
		}
		slots = slots[n:]
	}
	return s.fsys.Sync()
}

func (s *store) saveVolume(slots []slot, places map[slot]place) error {
	f, err := s.fsys.Create(slots[0].volume())
	if err != nil {
		return err
	}
	defer f.Close()
	const perPage = pageSize / placeSize
	for page := make([]byte, pageSize); len(slots) > 0; {
		first := slots[0] / perPage * perPage
		clear(page)
		used, err := f.ReadAt(page, first.offset())
		if err != nil && err != io.EOF {
			return err
		}
		for ; len(slots) > 0 && slots[0] < first+perPage; slots = slots[1:] {
			at := int(slots[0]-first) * placeSize
			be.PutUint64(page[at:], uint64(places[slots[0]]))
			used = max(used, at+placeSize)
		}
		if _, err := f.WriteAt(page[:used], first.offset()); err != nil {
			return err
		}
	}
	return f.Sync()
}

// forget drops places from memory, once they are saved.
func (s *store) forget(saved map[slot]place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := map[slot]place{} // a new map, since maps do not shrink
	for i, at := range s.places {
		if saved[i] != at {
			left[i] = at
		}
	}
	s.places = left
}

// noteShortVolumes lists as holes the numbers up to the saved head that no volume reaches. Those
// are holes already, unless a volume has been deleted or cut short.
func (l *Ledger) noteShortVolumes() error {
	for n := l.Floor(); n <= l.head.Number; {
		volume := slotOf(0, n) / volumeSlots * volumeSlots
		size, err := l.store.volumeSize(volume)
		if err != nil {
			return err
		}
		next := (volume + volumeSlots).number()
		reached, last := (volume + slot(size/placeSize)).number(), min(next-1, l.head.Number)
		for lack := range l.holes {
			l.holes[lack].add(max(n, reached), last)
		}
		n = next
	}
	return nil
}

func (s *store) volumeSize(i slot) (int64, error) {
	f, err := s.fsys.Open(i.volume())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}
