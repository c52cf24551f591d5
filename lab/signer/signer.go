// Package signer is the lab's DNSSEC signer. It signs a root zone of delegations with ECDSA P-256,
// and gives each later change its signatures and its links of the chain. All that it makes follows from
// a seed. It shares only the order of names with the verifier, which is among the things under test.
//
// Begin at [New].
package signer

import (
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

const root snapshot.Name = "\x00"

const (
	ttl = 86400
	// wave is how many names are signed before their edits are applied and let go.
	wave = 1 << 17
)

// A Signer follows one zone through its changes.
type Signer struct {
	chain Chain
	key   key
	zone  *snapshot.Snapshot // after the changes so far; its signatures and links are not kept up
	links []link             // in the chain's order
}

// New returns the signer of a zone without glue, which is unsigned or as [Sign] left it. Changes may
// delegate the further names. They must neither make nor end an empty non-terminal.
func New(chain Chain, seed int64, z *snapshot.Snapshot, further []snapshot.Name) *Signer {
	names := slices.AppendSeq(make([]snapshot.Name, 0, z.Len()+len(further)), z.Names())
	names = slices.DeleteFunc(names, func(name snapshot.Name) bool { return name[0] == 32 && has(z.Lookup(name), dns.TypeNSEC3) })
	empty := map[snapshot.Name]bool{} // of each name above another, whether it lacks records
	for _, name := range names {
		for above := name.Parent(); chain == NSEC3 && above != root; above = above.Parent() {
			if _, seen := empty[above]; seen {
				break
			}
			if empty[above] = z.Lookup(above) == nil; empty[above] {
				names = append(names, above)
			}
		}
	}
	names = append(names, further...)
	links := make([]link, len(names))
	each(len(names), func(i int) {
		links[i] = chain.linkOf(names[i])
		links[i].in = empty[names[i]] || chain.holds(names[i], z.Lookup(names[i]))
	})
	sortLinks(links)
	return &Signer{chain, newKey(seed), z, links}
}

// Sign returns a zone without glue, signed.
func Sign(chain Chain, seed int64, z *snapshot.Snapshot) *snapshot.Snapshot {
	top := []snapshot.Edit{replace(root, dns.TypeDNSKEY, newKey(seed).dnskey)}
	if chain == NSEC3 {
		top = append(top, replace(root, dns.TypeNSEC3PARAM, []byte{dns.SHA1, 0, 0, 0, 0}))
	}
	s := New(chain, seed, testnet.Must(zone.Apply(z, top)), nil)
	for first := 0; first < len(s.links); first += wave {
		s.apply(gather(min(wave, len(s.links)-first), func(i int) (edits []snapshot.Edit) {
			for _, rrset := range s.signedAt(first + i) {
				edits = append(edits, rrset, s.key.sign(rrset))
			}
			return edits
		}))
	}
	return s.zone
}

// Complete adds their links and signatures to changes of delegations, which follow each other and all earlier
// ones. Their edits must replace whole RRsets or remove whole names.
func (s *Signer) Complete(changes []*[]snapshot.Edit) {
	var unsigned []*snapshot.Edit // each is a copy of an RRset, in the place of its signature
	for _, edits := range changes {
		*edits = append(*edits, s.relink(*edits)...)
		signatures := len(*edits)
		for _, e := range *edits {
			if e.Type == dns.TypeDS || isLink(e.Type) {
				*edits = append(*edits, e)
			}
		}
		for i := signatures; i < len(*edits); i++ {
			unsigned = append(unsigned, &(*edits)[i])
		}
	}
	each(len(unsigned), func(i int) { *unsigned[i] = s.key.sign(*unsigned[i]) })
}

// Resign returns the edits that replace every signature of the zone as it now is.
func (s *Signer) Resign() []snapshot.Edit {
	s.key.inception = s.key.inception.Add(time.Second)
	return gather(len(s.links), func(i int) []snapshot.Edit {
		edits := s.signedAt(i)
		for j := range edits {
			edits[j] = s.key.sign(edits[j])
		}
		return edits
	})
}

func (s *Signer) apply(edits []snapshot.Edit) { s.zone = testnet.Must(zone.Apply(s.zone, edits)) }

// relink applies edits, and returns what they do to the chain.
func (s *Signer) relink(edits []snapshot.Edit) (relinked []snapshot.Edit) {
	before := s.zone
	s.apply(edits)
	var altered []int
	for _, e := range edits {
		i, found := slices.BinarySearchFunc(s.links, s.chain.linkOf(e.Name), byOwner)
		if !found {
			continue // it is glue
		}
		l, records := &s.links[i], s.zone.Lookup(e.Name)
		if in := s.chain.holds(e.Name, records); in != l.in {
			l.in, altered = in, append(altered, i, s.neighbour(i, -1))
		} else if has(records, dns.TypeDS) != has(before.Lookup(e.Name), dns.TypeDS) {
			altered = append(altered, i)
		}
	}
	slices.Sort(altered)
	for _, i := range slices.Compact(altered) {
		if s.links[i].in {
			relinked = append(relinked, s.recordAt(i))
		} else if s.chain == NSEC3 { // an NSEC record has gone with its name
			relinked = append(relinked, snapshot.Edit{Op: snapshot.Remove, Name: s.links[i].owner})
		}
	}
	return relinked
}

// neighbour returns the nearest link in one direction that is in the chain. That of the apex always is.
func (s *Signer) neighbour(i, direction int) int {
	for {
		if i = (i + direction + len(s.links)) % len(s.links); s.links[i].in {
			return i
		}
	}
}

func (s *Signer) recordAt(i int) snapshot.Edit {
	return s.chain.record(s.links[i], s.links[s.neighbour(i, +1)], s.zone.Lookup(s.links[i].name))
}

// signedAt returns the RRsets of a link and its name that need a signature.
func (s *Signer) signedAt(i int) []snapshot.Edit {
	if !s.links[i].in {
		return nil
	}
	name, rrsets := s.links[i].name, []snapshot.Edit{s.recordAt(i)}
	for _, r := range s.zone.Lookup(name) {
		switch last := &rrsets[len(rrsets)-1]; {
		case r.Type == dns.TypeRRSIG, isLink(r.Type), r.Type == dns.TypeNS && name != root:
		case r.Type == last.Type:
			last.Records = append(last.Records, r)
		default:
			rrsets = append(rrsets, snapshot.Edit{Op: snapshot.Replace, Name: name, Type: r.Type, Records: []snapshot.Record{r}})
		}
	}
	return rrsets
}

func isLink(kind uint16) bool { return kind == dns.TypeNSEC || kind == dns.TypeNSEC3 }

func replace(name snapshot.Name, kind uint16, data []byte) snapshot.Edit {
	return snapshot.Edit{Op: snapshot.Replace, Name: name, Type: kind, Records: []snapshot.Record{{Type: kind, TTL: ttl, Data: data}}}
}
