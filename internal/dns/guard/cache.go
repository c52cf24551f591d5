package guard

import "sync"

const (
	// generation is how many bytes a cache takes in before it forgets the entries that were not used meanwhile. It holds twice that at most.
	generation = 32 << 20
	// entryBytes is about what an entry takes without its names and addresses.
	entryBytes = 200
	// addressBytes is the size of a netip.Addr.
	addressBytes = 24
)

// A cache is a map of bounded size, for any number of goroutines. The zero value is empty.
type cache[K comparable, V any] struct {
	mu         sync.Mutex
	young, old map[K]sized[V]
	bytes      int // of the young entries
}

type sized[V any] struct {
	value V
	bytes int
}

// get returns the zero value for a key that is not there.
func (c *cache[K, V]) get(key K) V {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.young[key]
	if ok {
		return entry.value
	}
	entry, ok = c.old[key]
	if ok {
		c.store(key, entry)
	}
	return entry.value
}

// put takes the bytes of the names and addresses that the key and the value hold.
func (c *cache[K, V]) put(key K, value V, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store(key, sized[V]{value, entryBytes + bytes})
}

func (c *cache[K, V]) store(key K, entry sized[V]) {
	if c.young == nil || c.bytes >= generation {
		c.old, c.young = c.young, map[K]sized[V]{}
		c.bytes = 0
	}
	c.bytes += entry.bytes - c.young[key].bytes
	c.young[key] = entry
}

func (c *cache[K, V]) forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= c.young[key].bytes
	delete(c.young, key)
	delete(c.old, key)
}
