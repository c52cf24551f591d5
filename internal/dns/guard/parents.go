package guard

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A parent is a server of a guarded zone, or of a zone above it. The resolver expects a referral from a parent, and an answer
// from any other address. Both come from the log or from a server that it leads to, so a mistake here cannot let a lie in.

// surveyEvery is the least time between two searches for a zone's parents.
const surveyEvery = time.Minute

// A survey is one search for a zone's parents.
type survey struct {
	next time.Time // when another may begin
	done chan struct{}
}

func (z *zone) noteParent(address netip.Addr) { z.parents.put(address, time.Now(), 0) }

func (z *zone) isParent(address netip.Addr) bool {
	return address == stubAddress || time.Since(z.parents.get(address)) < maxTTL
}

// StubAddress is where a resolver's stub zone may point, so that the zone needs no referral from above and is exempt from
// forwarding. It is the dummy address of RFC 7600, and the guard sends nothing there.
const StubAddress = "192.0.0.8"

var stubAddress = netip.MustParseAddr(StubAddress)

// inPlaceOf returns one of the zone's own servers for the stub's address, and any other address as it is.
func (z *zone) inPlaceOf(address netip.Addr) (server netip.Addr, ok bool) {
	if address != stubAddress {
		return address, true
	}
	own := z.own.Load()
	if own == nil || len(*own) == 0 {
		return netip.Addr{}, false
	}
	return (*own)[rand.IntN(len(*own))], true
}

// hasParent reports whether one of the addresses is a parent of any guarded zone.
func (g *Guard) hasParent(addresses []netip.Addr) bool {
	return slices.ContainsFunc(g.zones, func(z *zone) bool { return slices.ContainsFunc(addresses, z.isParent) })
}

// suspectParents notes the names that a reply gives to parents, since a child may have such a name for a server.
func (g *Guard) suspectParents(reply *message) {
	for rr := range reply.records() {
		address, ok := addressOf(rr)
		if ok && g.hasParent([]netip.Addr{address}) {
			g.addresses.suspect(ownerOf(rr), address)
		}
	}
}

// surveyParents searches for them, unless that was done lately, and returns a channel that is closed when the search has ended.
func (g *Guard) surveyParents(z *zone) <-chan struct{} {
	last := z.surveyed.Load()
	if last != nil && time.Now().Before(last.next) {
		return last.done
	}
	s := &survey{time.Now().Add(surveyEvery), make(chan struct{})}
	if !z.surveyed.CompareAndSwap(last, s) {
		return z.surveyed.Load().done
	}
	go func() {
		defer close(s.done)
		var searches sync.WaitGroup
		for name, more := z.apex, true; more; name, more = name.Parent(), name != name.Parent() {
			searches.Go(func() {
				if !g.noteServersOf(z, name) {
					z.surveyed.Store(&survey{time.Now().Add(freshFor), s.done})
				}
			})
		}
		searches.Wait()
	}()
	return s.done
}

// noteServersOf notes the servers of the zone or of an ancestor as parents, and reports whether it could ask for them.
func (g *Guard) noteServersOf(z *zone, name snapshot.Name) bool {
	from := g.lookups.resolver
	if name == z.apex {
		from = z.log
	}
	m, err := from.ask(name, dns.TypeNS, false, lookupTimeout)
	if err != nil || m.isFailure() {
		return false
	}
	var (
		searches sync.WaitGroup
		mu       sync.Mutex
		all      []netip.Addr
	)
	note := func(addresses []netip.Addr) {
		mu.Lock()
		defer mu.Unlock()
		all = append(all, addresses...)
		for _, address := range addresses {
			z.noteParent(address)
		}
	}
	for _, s := range serversIn(m, name, name).servers {
		note(s.glue)
		for _, rrtype := range addressTypes {
			searches.Go(func() {
				if entry := g.lookups.resolve(s.name, rrtype); entry != nil {
					g.addresses.keep(addressKey{s.name, rrtype, fromResolver}, entry)
					note(entry.addresses)
				}
			})
		}
	}
	searches.Wait()
	if name == z.apex {
		z.own.Store(new(askable(all)))
	}
	return true
}
