package guard

import (
	"hash/maphash"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is rule 2: which servers a cosigned delegation leads to.

const (
	// maxTTL bounds how long anything is believed, as it does in the resolvers.
	maxTTL = 24 * time.Hour
	// minTTL lets a set with a TTL of 0 serve the question that brought it.
	minTTL = 5 * time.Second
	// maxServers of a set are kept, and maxAddresses of each. The log has no larger set.
	maxServers, maxAddresses = 100, 32
)

// A serverSet is a zone's NS records, with their glue. It does not change.
type serverSet struct {
	zone    snapshot.Name
	servers []server
	expires time.Time
	warrant
}

// A warrant names the cosigned delegation that led to a server. Under any other delegation, what that server said is void.
type warrant struct {
	cut   snapshot.Name
	basis uint64 // the digest of its NS records and glue
}

type server struct {
	name snapshot.Name
	glue []netip.Addr
}

func lifetime(ttl uint32) time.Duration {
	return min(max(time.Duration(ttl)*time.Second, minTTL), maxTTL)
}

// serversIn returns the servers that a message names for a zone, with the glue that lies within a bailiwick.
func serversIn(m *message, zone, bailiwick snapshot.Name) *serverSet {
	set := &serverSet{zone: zone}
	for rr := range m.records() {
		if ns, ok := rr.(*dns.NS); ok && len(set.servers) < maxServers && ownerOf(ns) == zone {
			set.servers = append(set.servers, server{name: nameOf(ns.Ns)})
			set.expires = time.Now().Add(lifetime(ns.Hdr.Ttl))
		}
	}
	for _, rr := range m.Extra {
		address, ok := addressOf(rr)
		if !ok {
			continue
		}
		owner := ownerOf(rr)
		i := slices.IndexFunc(set.servers, func(s server) bool { return s.name == owner })
		if i >= 0 && owner.Within(bailiwick) && len(set.servers[i].glue) < maxAddresses {
			set.servers[i].glue = append(set.servers[i].glue, address)
		}
	}
	return set
}

func (s *serverSet) bytes() int {
	sum := len(s.zone)
	for _, server := range s.servers {
		sum += len(server.name) + addressBytes*(2+len(server.glue))
	}
	return sum
}

var digestSeed = maphash.MakeSeed()

// digest does not depend on the order of the records.
func (s *serverSet) digest() (sum uint64) {
	type glue struct {
		name    snapshot.Name
		address netip.Addr
	}
	for _, server := range s.servers {
		sum += maphash.Comparable(digestSeed, server.name)
		for _, address := range server.glue {
			sum += maphash.Comparable(digestSeed, glue{server.name, address})
		}
	}
	return sum
}

// A learnedKey names a set that a child's server gave. A zone's own servers and its parent's may give different ones.
type learnedKey struct {
	zone     snapshot.Name
	byParent bool
}

// learn keeps the addresses, and the NS records on the way to the request's name, from a screened reply by a server of a set.
func (g *Guard) learn(r *request, by *serverSet, reply *message) {
	g.learnAddresses(r, by, reply)
	i := slices.IndexFunc(reply.Answer, isType(dns.TypeNS))
	section := reply.Answer
	if i < 0 {
		i, section = slices.IndexFunc(reply.Ns, isType(dns.TypeNS)), reply.Ns
	}
	if i < 0 {
		return
	}
	owner := ownerOf(section[i])
	if !r.name.Within(owner) {
		return
	}
	set := serversIn(reply, owner, by.zone)
	set.warrant = by.warrant
	// Or a server that was once slipped in could keep naming itself for ever.
	set.expires = earlier(set.expires, by.expires)
	g.learned.put(learnedKey{owner, reply.referral() != ""}, set, set.bytes())
}

// setsFor returns the servers that a delegation leads to on the way to the request's name, the highest zone first.
func (g *Guard) setsFor(r *request, d *delegation) []*serverSet {
	var sets []*serverSet
	now := time.Now()
	for name := r.name; len(name) >= len(d.zone) && name != name.Parent(); name = name.Parent() {
		for _, byParent := range []bool{false, true} {
			set := g.learned.get(learnedKey{name, byParent})
			if set != nil && set.warrant == d.warrant && now.Before(set.expires) && r.isFor(name) {
				sets = append(sets, set)
			}
		}
	}
	sets = append(sets, d.serverSet)
	slices.Reverse(sets)
	return sets
}

// setOf returns the first of the sets of which an address is known to be a server, or nil. If only a child's server has
// vouched for the address, the result expires with that word, so that the address cannot vouch for itself for longer.
func (g *Guard) setOf(address netip.Addr, sets []*serverSet) *serverSet {
	for _, set := range sets {
		if slices.ContainsFunc(set.servers, func(s server) bool { return slices.Contains(s.glue, address) }) {
			return set
		}
		for _, s := range set.servers {
			entries, _ := g.known(s.name, typeOf(address), set.warrant)
			if slices.ContainsFunc(entries, func(e *addressEntry) bool { return slices.Contains(e.addresses, address) }) {
				return set.limitedBy(entries)
			}
		}
	}
	return nil
}

func (s *serverSet) limitedBy(entries []*addressEntry) *serverSet {
	limited := *s
	for _, entry := range entries {
		if entry.cut != "" {
			limited.expires = earlier(limited.expires, entry.expires)
		}
	}
	return &limited
}

// mayBeServer reports whether an address was, or is suspected to be, one of the sets' servers.
func (g *Guard) mayBeServer(address netip.Addr, sets []*serverSet) bool {
	return slices.ContainsFunc(sets, func(set *serverSet) bool {
		return slices.ContainsFunc(set.servers, func(s server) bool { return g.addresses.mayHave(s.name, address) })
	})
}

// addressesOf returns the known addresses of the sets' servers, in a random order.
func (g *Guard) addressesOf(sets []*serverSet) []netip.Addr {
	var all []netip.Addr
	for _, set := range sets {
		for _, s := range set.servers {
			all = append(all, s.glue...)
			for _, rrtype := range addressTypes {
				entries, _ := g.known(s.name, rrtype, set.warrant)
				for _, entry := range entries {
					all = append(all, entry.addresses...)
				}
			}
		}
	}
	return askable(all)
}

// askable returns those of the addresses that a resolver would ask, in a random order.
func askable(all []netip.Addr) []netip.Addr {
	// Glue may name this machine, or a whole link, which no resolver would ask.
	all = slices.DeleteFunc(all, func(a netip.Addr) bool { return !a.IsGlobalUnicast() || a.Is4In6() })
	slices.SortFunc(all, netip.Addr.Compare)
	all = slices.Compact(all)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}
