package guard

import (
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// lookupTimeout is how long the resolver may work on one of the guard's questions.
const lookupTimeout = 5 * time.Second

// An addressBook holds what the resolver says are the addresses of servers.
type addressBook struct {
	resolver source
	entries  cache[addressKey, *addressEntry]

	mu      sync.Mutex
	running map[addressKey]chan struct{} // each is closed when its lookup ends
}

type addressKey struct {
	name   snapshot.Name
	rrtype uint16
}

type addressEntry struct {
	addresses []netip.Addr
	readAt    time.Time
	expires   time.Time
}

func typeOf(address netip.Addr) uint16 {
	if address.Is4() {
		return dns.TypeA
	}
	return dns.TypeAAAA
}

// known returns the addresses that have not expired.
func (b *addressBook) known(name snapshot.Name, rrtype uint16) []netip.Addr {
	entry := b.entries.get(addressKey{name, rrtype})
	if entry == nil || time.Now().After(entry.expires) {
		return nil
	}
	return entry.addresses
}

// last returns the addresses even if they have expired.
func (b *addressBook) last(name snapshot.Name, rrtype uint16) []netip.Addr {
	if entry := b.entries.get(addressKey{name, rrtype}); entry != nil {
		return entry.addresses
	}
	return nil
}

// suspect notes an address from a reply as an expired one. It counts for nothing, but is a reason to ask the resolver.
func (b *addressBook) suspect(name snapshot.Name, address netip.Addr) {
	if b.known(name, typeOf(address)) == nil {
		b.put(addressKey{name, typeOf(address)}, &addressEntry{addresses: []netip.Addr{address}})
	}
}

var finished = func() chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}()

// lookUp asks the resolver, at most once a second for a name, and returns a channel that is closed when the answer is in.
func (b *addressBook) lookUp(name snapshot.Name, rrtype uint16) <-chan struct{} {
	key := addressKey{name, rrtype}
	b.mu.Lock()
	defer b.mu.Unlock()
	if done := b.running[key]; done != nil {
		return done
	}
	if entry := b.entries.get(key); entry != nil && time.Since(entry.readAt) < freshFor {
		return finished
	}
	done := make(chan struct{})
	b.running[key] = done
	go func() {
		b.read(key)
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.running, key)
		close(done)
	}()
	return done
}

func (b *addressBook) put(key addressKey, entry *addressEntry) {
	b.entries.put(key, entry, len(key.name)+addressBytes*len(entry.addresses))
}

func (b *addressBook) read(key addressKey) {
	m, err := b.resolver.ask(key.name, key.rrtype, false, lookupTimeout)
	entry := &addressEntry{readAt: time.Now()}
	if err != nil || m.isFailure() {
		if last := b.entries.get(key); last != nil {
			entry.addresses, entry.expires = last.addresses, last.expires
		}
		b.put(key, entry)
		return
	}
	life := maxTTL
	for _, rr := range m.Answer {
		life = min(life, lifetime(rr.Header().Ttl))
		if address, ok := addressOf(rr); ok && len(entry.addresses) < maxAddresses {
			entry.addresses = append(entry.addresses, address)
		}
	}
	entry.expires = entry.readAt.Add(life)
	b.put(key, entry)
}
