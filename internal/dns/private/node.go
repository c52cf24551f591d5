package private

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"

	"halden.example/halden/snapshot"
)

// A Node is all that a zone says at one name: a delegation, other records, or none
// if the name exists only for the names below it. It has no record that [IsLogged] refuses.
// The SOA record's serial is 0, since the [Head] has it.
type Node struct {
	Name     snapshot.Name
	Wildcard bool              // the name "*" right below it has a node
	Records  []snapshot.Record // by type, and then by data
	Glue     []Glue            // a delegation's addresses, by owner, type and data
}

// Glue is an A or AAAA record at or below a delegation.
type Glue struct {
	Owner snapshot.Name
	snapshot.Record
}

// IsLogged reports whether nodes hold records of a type. Those that a re-signing changes are left out.
func IsLogged(rrtype uint16) bool {
	switch rrtype {
	case dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNSEC3PARAM, dns.TypeZONEMD:
		return false
	}
	return true
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}

func isAddress(rrtype uint16) bool { return rrtype == dns.TypeA || rrtype == dns.TypeAAAA }

func delegates(records []snapshot.Record) bool {
	return has(records, dns.TypeNS) && !has(records, dns.TypeSOA)
}

// IsDelegation reports whether n has NS records and is not the apex.
func (n *Node) IsDelegation() bool { return delegates(n.Records) }

// IsApex reports whether n has an SOA record.
func (n *Node) IsApex() bool { return has(n.Records, dns.TypeSOA) }

// At returns the records that n has of a name, with its glue.
func (n *Node) At(owner snapshot.Name) (records []snapshot.Record) {
	if owner == n.Name {
		records = slices.Clone(n.Records)
	}
	for _, g := range n.Glue {
		if g.Owner == owner {
			records = append(records, g.Record)
		}
	}
	slices.SortFunc(records, compareRecords)
	return records
}

func compareRecords(a, b snapshot.Record) int {
	return cmp.Or(cmp.Compare(a.Type, b.Type), bytes.Compare(a.Data, b.Data))
}

func compareGlue(a, b Glue) int {
	return cmp.Or(cmp.Compare(a.Owner, b.Owner), compareRecords(a.Record, b.Record))
}

// An encoded node is padded with zeros to a multiple of padStep, and to at least padLeast.
const (
	padStep  = 64
	padLeast = 128
	maxNode  = (snapshot.MaxData - aes.BlockSize) / padStep * padStep

	recordOverhead = 2 + 4 + 1 + 2 // the type, the TTL and two lengths
)

func (n *Node) encode() []byte {
	plain := make([]byte, 1, 2*padLeast)
	if n.Wildcard {
		plain[0] = 1
	}
	add := func(below snapshot.Name, r snapshot.Record) {
		plain = binary.BigEndian.AppendUint16(plain, r.Type)
		plain = binary.BigEndian.AppendUint32(plain, r.TTL)
		plain = append(append(plain, byte(len(below))), below...)
		plain = append(binary.BigEndian.AppendUint16(plain, uint16(len(r.Data))), r.Data...)
	}
	for _, r := range n.Records {
		add("", r)
	}
	for _, g := range n.Glue {
		add(g.Owner[:len(g.Owner)-len(n.Name)], g.Record)
	}
	padded := max(padLeast, (len(plain)+padStep-1)/padStep*padStep)
	return append(plain, make([]byte, padded-len(plain))...)
}

// decode takes only the one encoding of a well-formed node, so that no two readers can differ over an entry.
func decode(name snapshot.Name, plain []byte) (*Node, error) {
	n := &Node{Name: name, Wildcard: plain[0] == 1}
	rest := cryptobyte.String(plain[1:])
	for {
		var r snapshot.Record
		var below, data cryptobyte.String
		if !rest.ReadUint16(&r.Type) || r.Type == 0 {
			break
		}
		if !rest.ReadUint32(&r.TTL) || !rest.ReadUint8LengthPrefixed(&below) || !rest.ReadUint16LengthPrefixed(&data) {
			return nil, ErrUnreadable
		}
		r.Data = data
		if isAddress(r.Type) && n.IsDelegation() {
			n.Glue = append(n.Glue, Glue{snapshot.Name(below) + name, r})
		} else {
			n.Records = append(n.Records, r)
		}
	}
	if !n.isWellFormed() || !bytes.Equal(n.encode(), plain) {
		return nil, ErrUnreadable
	}
	return n, nil
}

func (n *Node) isWellFormed() bool {
	isCut := n.IsDelegation()
	for i, r := range n.Records {
		inOrder := i == 0 || compareRecords(n.Records[i-1], r) < 0
		if !inOrder || !IsLogged(r.Type) || isCut && !belongsAtCut(r.Type) {
			return false
		}
	}
	for i, g := range n.Glue {
		inOrder := i == 0 || compareGlue(n.Glue[i-1], g) < 0
		if !inOrder || !isCut || !g.Owner.Valid() || !g.Owner.Within(n.Name) || g.Check() != nil {
			return false
		}
	}
	return snapshot.CheckRecords(n.Name, n.Records) == nil
}

// typeMalformedDS is a DS record that zone.Publishable has set aside.
const typeMalformedDS = 0xff00 + dns.TypeDS

func belongsAtCut(rrtype uint16) bool {
	return rrtype == dns.TypeNS || rrtype == dns.TypeDS || rrtype == typeMalformedDS
}
