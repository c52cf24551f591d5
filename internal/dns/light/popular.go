package light

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/snapshot"
)

// So many names of up to so many bytes are kept. That is about 20 MB of delegations, and answers three quarters of the questions about a million.
const popularNames, popularBytes = 1 << 16, 8 << 10

// popular keeps the decoded records of the names that are asked for most. To read a name from a snapshot on disk takes some
// 30 µs, which is more than the rest of an answer. The zero value is ready, and safe for concurrent use.
type popular struct {
	once  sync.Once
	seed  maphash.Seed
	slots []atomic.Pointer[popularName] // each name has one, by its hash
}

type popularName struct {
	name    snapshot.Name
	region  snapshot.Hash // the records are the name's in any snapshot that has this [snapshot.Snapshot.Region] for it
	records []snapshot.Record
	used    atomic.Bool // since another name last wanted its slot
}

// lookup is [snapshot.Snapshot.Lookup], but the result is shared.
func (p *popular) lookup(s *snapshot.Snapshot, name snapshot.Name) []snapshot.Record {
	p.once.Do(func() {
		p.seed = maphash.MakeSeed()
		p.slots = make([]atomic.Pointer[popularName], popularNames)
	})
	slot, region := &p.slots[maphash.String(p.seed, string(name))%popularNames], s.Region(name)
	kept := slot.Load()
	if kept != nil && kept.name == name && kept.region == region {
		if !kept.used.Load() {
			kept.used.Store(true)
		}
		return kept.records
	}
	records := s.Lookup(name)
	if kept != nil && kept.name != name && kept.used.Load() {
		kept.used.Store(false)
		return records
	}
	size := 0
	for _, r := range records {
		size += len(r.Data)
	}
	if size > popularBytes {
		return records
	}
	data := make([]byte, 0, size) // so that they do not hold their whole page in memory
	for i, r := range records {
		data = append(data, r.Data...)
		records[i].Data = slices.Clip(data[len(data)-len(r.Data):])
	}
	slot.Store(&popularName{name: name, region: region, records: records})
	return records
}
