package snapshot

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

// soundRuns remembers which bytes have which hash, for the runs that this process has written or read. A version is read
// several times on its way, and to hash it again is most of the work of reading it. Of each run it keeps a keyed checksum
// of 32 bits, so damage is as likely to pass as it is with any other file's CRC. What it has forgotten is hashed.
// The zero value remembers nothing.
type soundRuns struct {
	slots atomic.Pointer[[]atomic.Uint64] // a power of two; each has the last two checksums of the hashes that begin with its number
}

// bytesPerSlot of a snapshot are about one run, so the slots take under 1% of its size.
const bytesPerSlot = 2 << 10

var soundSeed = maphash.MakeSeed()

// growFor makes room for a snapshot of that size.
func (s *soundRuns) growFor(size int) {
	old, want := s.slots.Load(), 1<<bits.Len(uint(size/bytesPerSlot))
	if old != nil && len(*old) >= want {
		return
	}
	slots := make([]atomic.Uint64, want)
	for i := 0; old != nil && i < want; i++ {
		slots[i].Store((*old)[i%len(*old)].Load())
	}
	s.slots.CompareAndSwap(old, &slots)
}

// find returns a run's slot, or nil, and its checksum, which is never 0.
func (s *soundRuns) find(hash Hash, entries []byte) (*atomic.Uint64, uint32) {
	slots := s.slots.Load()
	if slots == nil {
		return nil, 0
	}
	sum := uint32(maphash.Bytes(soundSeed, entries)) ^ le.Uint32(hash[8:])
	return &(*slots)[le.Uint64(hash[:])%uint64(len(*slots))], max(sum, 1)
}

func (s *soundRuns) has(hash Hash, entries []byte) bool {
	slot, sum := s.find(hash, entries)
	return slot != nil && isIn(slot.Load(), sum)
}

func (s *soundRuns) add(hash Hash, entries []byte) {
	if slot, sum := s.find(hash, entries); slot != nil && !isIn(slot.Load(), sum) {
		slot.Store(slot.Load()<<32 | uint64(sum))
	}
}

func isIn(slot uint64, sum uint32) bool { return uint32(slot) == sum || uint32(slot>>32) == sum }
