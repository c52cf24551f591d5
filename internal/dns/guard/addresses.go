package guard

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is the part of rule 2 that says which addresses a server's name has, beyond its glue.
//
// The guard reads them in the replies that pass it, as the resolver does. For a name in a guarded zone, only the log counts, or
// a server to which the name's present delegation leads. The resolver does not, since it may have heard a former server.

// maxAliases are followed from a server's name.
const maxAliases = 4

// An origin says where addresses were read. The resolver may use those of any origin, so none replaces another.
type origin uint8

const (
	fromAnswer origin = iota
	fromGlue
	fromResolver
	origins
)

type addressKey struct {
	name   snapshot.Name
	rrtype uint16
	origin origin
}

// An addressEntry does not change.
type addressEntry struct {
	addresses []netip.Addr
	alias     snapshot.Name // whose addresses count too, or ""
	expires   time.Time
	warrant   // zero unless a child's server gave it
}

type addressBook struct {
	cache[addressKey, *addressEntry]
}

func (b *addressBook) keep(key addressKey, entry *addressEntry) {
	b.put(key, entry, len(key.name)+len(entry.alias)+addressBytes*len(entry.addresses))
}

var addressTypes = []uint16{dns.TypeA, dns.TypeAAAA}

func typeOf(address netip.Addr) uint16 {
	if address.Is4() {
		return dns.TypeA
	}
	return dns.TypeAAAA
}

// entryIn returns what some records say of one name's addresses. They may lead there by aliases.
func entryIn(records []dns.RR, rrtype uint16) *addressEntry {
	entry, life := new(addressEntry), maxTTL
	for _, rr := range records {
		life = min(life, lifetime(rr.Header().Ttl))
		address, isAddress := addressOf(rr)
		if isAddress && rr.Header().Rrtype == rrtype && len(entry.addresses) < maxAddresses {
			entry.addresses = append(entry.addresses, address)
		}
		if alias, ok := rr.(*dns.CNAME); ok {
			entry.alias = nameOf(alias.Target)
		}
	}
	if len(entry.addresses) > 0 {
		entry.alias = ""
	}
	entry.expires = time.Now().Add(life)
	return entry
}

// addressesIn yields the addresses in a reply's answer, and those of the servers that it names.
func addressesIn(r *request, reply *message) iter.Seq2[addressKey, *addressEntry] {
	return func(yield func(addressKey, *addressEntry) bool) {
		isForAddresses := slices.Contains(addressTypes, r.rrtype)
		if isForAddresses && len(reply.Answer) > 0 && !yield(addressKey{r.name, r.rrtype, fromAnswer}, entryIn(reply.Answer, r.rrtype)) {
			return
		}
		glue, servers := map[addressKey][]dns.RR{}, reply.serverNames()
		for _, rr := range reply.Extra {
			if _, ok := addressOf(rr); ok && servers[ownerOf(rr)] {
				key := addressKey{ownerOf(rr), rr.Header().Rrtype, fromGlue}
				glue[key] = append(glue[key], rr)
			}
		}
		for key, records := range glue {
			if !yield(key, entryIn(records, key.rrtype)) {
				return
			}
		}
	}
}

// learnAddresses takes a screened reply by a server of a set.
func (g *Guard) learnAddresses(r *request, by *serverSet, reply *message) {
	for key, entry := range addressesIn(r, reply) {
		z := g.zoneOf(key.name)
		if z == nil || !isBelow(by.cut, z.apex) {
			continue // it is of a guarded zone within the child
		}
		entry.warrant = by.warrant
		entry.expires = earlier(entry.expires, by.expires)
		g.addresses.keep(key, entry)
	}
}

// learnOutside takes a screened reply about a name in no guarded zone. The guard does not know for which zone the resolver has asked
// that server, but the zone holds the question's name, and so all names below it.
func (g *Guard) learnOutside(r *request, reply *message) {
	for key, entry := range addressesIn(r, reply) {
		if key.name.Within(r.name) && g.zoneOf(key.name) == nil && !g.hasParent(entry.addresses) {
			g.addresses.keep(key, entry)
		}
	}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// known returns what counts of a server's addresses, for a set with a warrant. The last name is the one at which any aliases end.
func (g *Guard) known(name snapshot.Name, rrtype uint16, own warrant) (entries []*addressEntry, last snapshot.Name) {
	for range maxAliases {
		last, name = name, ""
		z := g.zoneOf(last)
		for origin := range origins {
			entry := g.addresses.get(addressKey{last, rrtype, origin})
			if entry == nil || time.Now().After(entry.expires) {
				continue
			}
			if z != nil && (origin == fromResolver || entry.warrant != own && !z.upholds(entry.warrant)) {
				continue
			}
			entries = append(entries, entry)
			name = cmp.Or(name, entry.alias)
		}
		if name == "" {
			break
		}
	}
	return entries, last
}

// mayHave reports whether a name had an address, or is suspected to have it.
func (b *addressBook) mayHave(name snapshot.Name, address netip.Addr) bool {
	for origin := range origins {
		entry := b.get(addressKey{name, typeOf(address), origin})
		if entry != nil && slices.Contains(entry.addresses, address) {
			return true
		}
	}
	return false
}

// suspect notes an address from any reply as an expired one. It counts for nothing, but is a reason to look the name up.
func (b *addressBook) suspect(name snapshot.Name, address netip.Addr) {
	key := addressKey{name, typeOf(address), fromResolver}
	if entry := b.get(key); entry == nil || time.Now().After(entry.expires) {
		b.keep(key, &addressEntry{addresses: []netip.Addr{address}})
	}
}
