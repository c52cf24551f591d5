package reader

import (
	"cmp"
	"sync"
	"unique"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

// DefaultRoom passes take about 35 MB.
const DefaultRoom = 250_000

// A passCache holds checked passes. A new one waits among the unproven until it has led to an entry, so a flood of absent names
// displaces no pass of a name that exists.
type passCache struct {
	mu               sync.RWMutex
	proven, unproven pool
	changed          bool // since the last save
}

type passName struct {
	key  unique.Handle[private.Key]
	name snapshot.Name
}

// A pool makes room by dropping any other pass.
type pool struct {
	room   int
	passes map[passName]private.Pass
}

func (p *pool) put(of passName, pass private.Pass) {
	for other := range p.passes {
		if len(p.passes) < p.room {
			break
		}
		delete(p.passes, other)
	}
	p.passes[of] = pass
}

func (c *passCache) init(room int) {
	room = cmp.Or(room, DefaultRoom)
	c.proven = pool{room, map[passName]private.Pass{}}
	c.unproven = pool{room / 10, map[passName]private.Pass{}}
}

// keyPasses are those of a cache under one key.
type keyPasses struct {
	cache *passCache
	key   unique.Handle[private.Key]
}

func (c *passCache) under(key private.Key) keyPasses { return keyPasses{c, unique.Make(key)} }

func (k keyPasses) Get(name snapshot.Name) (private.Pass, bool) {
	k.cache.mu.RLock()
	defer k.cache.mu.RUnlock()
	pass, ok := k.cache.proven.passes[passName{k.key, name}]
	if !ok {
		pass, ok = k.cache.unproven.passes[passName{k.key, name}]
	}
	return pass, ok
}

func (k keyPasses) Opened(name snapshot.Name) {
	c, of := k.cache, passName{k.key, name}
	c.mu.RLock()
	pass, isNew := c.unproven.passes[of]
	c.mu.RUnlock()
	if !isNew {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.unproven.passes, of)
	c.proven.put(of, pass)
	c.changed = true
}

func (k keyPasses) add(name snapshot.Name, pass private.Pass) {
	k.cache.mu.Lock()
	defer k.cache.mu.Unlock()
	k.cache.unproven.put(passName{k.key, name}, pass)
	k.cache.changed = true
}

// Kept returns how many passes r has.
func (r *Reader) Kept() int {
	r.passes.mu.RLock()
	defer r.passes.mu.RUnlock()
	return len(r.passes.proven.passes) + len(r.passes.unproven.passes)
}

// KeptFor returns the passes that r has of a name, by their keys. The oracle may no longer give those of earlier keys.
func (r *Reader) KeptFor(name snapshot.Name) map[private.Key]private.Pass {
	r.passes.mu.RLock()
	defer r.passes.mu.RUnlock()
	kept := map[private.Key]private.Pass{}
	for _, p := range []pool{r.passes.proven, r.passes.unproven} {
		for of, pass := range p.passes {
			if of.name == name {
				kept[of.key.Value()] = pass
			}
		}
	}
	return kept
}
