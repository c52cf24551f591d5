package guard

import "sync"

// generation is how many entries a cache takes before it forgets those that were not used meanwhile.
const generation = 50_000

// A cache is a map of bounded size, for any number of goroutines. The zero value is empty.
type cache[K comparable, V any] struct {
	mu         sync.Mutex
	young, old map[K]V
}

// get returns the zero value for a key that is not there.
func (c *cache[K, V]) get(key K) V {
	c.mu.Lock()
	defer c.mu.Unlock()
	value, ok := c.young[key]
	if ok {
		return value
	}
	value, ok = c.old[key]
	if ok {
		c.store(key, value)
	}
	return value
}

func (c *cache[K, V]) put(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.store(key, value)
}

func (c *cache[K, V]) store(key K, value V) {
	if c.young == nil || len(c.young) >= generation {
		c.old, c.young = c.young, map[K]V{}
	}
	c.young[key] = value
}

func (c *cache[K, V]) forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.young, key)
	delete(c.old, key)
}
