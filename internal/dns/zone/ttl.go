package zone

import (
	"fmt"
	"hash/maphash"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// An RRset has one TTL. Where a zone file gives it two, BIND takes the first if the records stand
// together under one owner, and so does [parser.join]. Otherwise it takes the first or the last,
// by what stands between them, and [ttlCheck] refuses the file.

// An rrsetType tells the RRsets of one owner apart.
type rrsetType struct{ rrtype, covers uint16 }

func rrsetOf(r snapshot.Record) rrsetType {
	if r.Type == dns.TypeSIG && len(r.Data) >= 2 {
		return rrsetType{r.Type, be.Uint16(r.Data)}
	}
	return rrsetType{r.Type, r.Covers()}
}

// join makes r the last record, and gives it the TTL of its RRset. Later records inherit that one.
func (p *parser) join(owner string, r *snapshot.Record) {
	if owner != p.owner || p.firstTTLs == nil {
		p.owner, p.firstTTLs = owner, map[rrsetType]uint32{}
	}
	if first, ok := p.firstTTLs[rrsetOf(*r)]; !ok {
		p.firstTTLs[rrsetOf(*r)] = r.TTL
	} else if r.TTL = first; !p.fixed {
		p.ttl = first
	}
}

// A ttlCheck has the TTL of each RRset so far. It knows them by a hash, since a zone can have millions.
type ttlCheck struct {
	seed maphash.Seed
	ttls map[uint64]uint32
}

func newTTLCheck() ttlCheck { return ttlCheck{maphash.MakeSeed(), map[uint64]uint32{}} }

func (c ttlCheck) check(name snapshot.Name, r snapshot.Record) error {
	type rrset struct {
		snapshot.Name
		rrsetType
	}
	key := maphash.Comparable(c.seed, rrset{name, rrsetOf(r)})
	if earlier, ok := c.ttls[key]; ok && earlier != r.TTL {
		return fmt.Errorf("the %v records of %v have the TTLs %d and %d: give them one", dns.Type(r.Type), name, earlier, r.TTL)
	}
	c.ttls[key] = r.TTL
	return nil
}
