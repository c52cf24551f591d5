package zone

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is the oracle: the same rules as [Verified.Next], on the whole zone at once and with no index.

func plainVerify(s *snapshot.Snapshot) error {
	apex, seals := FindApex(s), SealsOf(s)
	if seals.Any() && s.Check() != nil {
		return s.Check()
	}
	if seals.DNSSEC {
		keys, nodes := keysOf(s, apex), nodesOf(s, apex)
		for _, n := range nodes {
			for _, rrtype := range n.signed() {
				if err := verifyRRset(n.name, n.records, rrtype, keys, nil); err != nil {
					return err
				}
			}
		}
		if err := verifyDenials(s, nodes, apex); err != nil {
			return err
		}
	}
	if seals.ZONEMD {
		return verifyDigest(s, apex)
	}
	return nil
}

// plainDates returns what [Verified.Expiry], [Verified.Lapse] and [Verified.Inception] should.
func plainDates(s *snapshot.Snapshot, now time.Time) (expiry, lapse, inception time.Time) {
	apex := FindApex(s)
	keys := keysOf(s, apex)
	for _, n := range nodesOf(s, apex) {
		for _, rrtype := range n.signed() {
			var ends, begins time.Time
			usable := keys
			if n.name == apex && rrtype == dns.TypeDNSKEY && signKeys(entryKeys(s, apex), s, apex) {
				usable = entryKeys(s, apex)
			}
			for _, r := range decode[*dns.RRSIG](n.name, n.records, dns.TypeRRSIG) {
				made := func(k key) bool { return k.KeyTag() == r.KeyTag && k.Algorithm == r.Algorithm && !k.revoked() }
				if r.TypeCovered != rrtype || !slices.ContainsFunc(usable, made) {
					continue
				}
				end := time.Unix(int64(r.Expiration), 0)
				if rrtype != dns.TypeDNSKEY {
					expiry = Sooner(expiry, end)
				}
				if end.After(ends) {
					ends = end
				}
				if !end.Before(now) {
					begins = Sooner(begins, time.Unix(int64(r.Inception), 0))
				}
			}
			if lapse = Sooner(lapse, ends); begins.After(now) && begins.After(inception) {
				inception = begins
			}
		}
	}
	return Sooner(expiry, lapse), lapse, inception
}

// optional reports whether opt-out may leave n out, for all that its own records say.
func (n node) optional() bool { return !n.answers() || n.cut && !has(n.records, dns.TypeDS) }

func (n node) hides() bool { return n.cut || has(n.records, dns.TypeDNAME) }

func nodesOf(s *snapshot.Snapshot, apex snapshot.Name) (all []node) {
	hides := map[snapshot.Name]bool{}
	for name, records := range s.All() {
		n := node{name: name, records: records, cut: name != apex && has(records, dns.TypeNS), hidden: !name.Within(apex)}
		if all = append(all, n); n.hides() {
			hides[name] = true
		}
	}
	for i, n := range all {
		for name := n.name; !n.hidden && name != apex; {
			name = name.Parent()
			if !hides[name] {
				continue
			}
			all[i].hidden = true
			all[i].linked = chainAt(s.Lookup(apex)) == nsec && slices.ContainsFunc(nsec.links(s.Lookup(name), apex), func(l link) bool {
				return len(l.next) > len(name) && l.next.Within(name)
			})
		}
	}
	return all
}

// owner returns where the record stands that describes a name.
func (c chain) owner(name, apex snapshot.Name) snapshot.Name {
	if c == nsec {
		return name
	}
	return snapshot.Name("\x20"+strings.ToLower(dns.HashName(name.String(), c[0], uint16(c.iterations()), fmt.Sprintf("%x", string(c[5:]))))) + apex
}

// A ring is the records of one chain, by their owners.
type ring map[snapshot.Name][]link

// closes checks that the records lead from each owner to the next in canonical order,
// and from the last to the first. That holds if one walk takes in all, and turns back once.
func (r ring) closes(kind chain, start snapshot.Name) error {
	at, turns := start, 0
	for steps := 1; ; steps++ {
		next := r[at][0].next
		if _, found := r[next]; !found {
			return fmt.Errorf("the %s record of %v leads to %v, which has none", kind, at, next)
		}
		if Compare(next, at) <= 0 {
			turns++
		}
		if turns > 1 || (next == start) != (steps == len(r)) {
			return fmt.Errorf("the chain of %s records skips names, or is out of order", kind)
		}
		if at = next; at == start {
			return nil
		}
	}
}

// verifyDenials checks the chain that the zone names. Unbound denies by any NSEC record that it has, also
// below a delegation or beside NSEC3. So where [WithoutSpares] cannot leave those out, they must be a whole chain, or none, but for hidden ones without signatures.
func verifyDenials(s *snapshot.Snapshot, nodes []node, apex snapshot.Name) error {
	c := chainAt(s.Lookup(apex))
	if err := verifyChain(c, nodes, apex); err != nil || !SealsOf(s).ZONEMD {
		return err
	}
	chained := false
	for _, n := range nodes {
		if has(n.records, dns.TypeNSEC) {
			if chained = chained || !n.hidden; n.isPassedBy() && slices.Collect(signaturesOf(n.records, dns.TypeNSEC)) != nil {
				return fmt.Errorf("%v has an NSEC record, though a delegation or a DNAME record hides it", n.name)
			}
		}
	}
	if c == nsec || !chained {
		return nil
	}
	return verifyChain(nsec, nodes, apex)
}

func verifyChain(c chain, nodes []node, apex snapshot.Name) error {
	if err := c.check(); err != nil {
		return err
	}
	r := ring{}
	for _, n := range nodes {
		if links := c.links(n.records, apex); links != nil && !(n.isPassedBy() && c == nsec) {
			r[n.name] = links
		}
	}
	owners, stray := slices.SortedFunc(maps.Keys(r), Compare), maps.Clone(r)
	for _, e := range existingNames(nodes, apex) {
		if c == nsec && !e.answers() {
			continue
		}
		owner := c.owner(e.name, apex)
		delete(stray, owner)
		if c != nsec && r[owner] == nil && e.mayLack && len(owners) > 0 {
			// A validator looks for opt-out at the highest name that is left out.
			highest := r[c.owner(e.name.Parent(), apex)] != nil
			if next, _ := slices.BinarySearchFunc(owners, owner, Compare); !highest || r[owners[(next+len(owners)-1)%len(owners)]][0].optOut {
				continue
			}
		}
		if err := e.checkLinks(c, r[owner]); err != nil {
			return err
		}
	}
	for _, n := range nestedCutsOf(nodes) {
		owner := c.owner(n.name, apex)
		if len(r[owner]) == 1 && slices.Contains([]string{"[2]", "[2 43]"}, fmt.Sprint(r[owner][0].types())) { // NS, or NS and DS
			delete(stray, owner)
		}
	}
	// With a record left over, no proof can be made that its name is absent.
	for _, owner := range owners {
		if _, found := stray[owner]; found {
			return fmt.Errorf("the NSEC3 record of %v belongs to no name of the zone", owner)
		}
	}
	return r.closes(c, c.owner(apex, apex))
}

// An existing is a name that must not be denied. It has no records if it is an empty non-terminal.
type existing struct {
	node
	mayLack bool // opt-out may leave it out: it is a delegation without DS records, or leads only to such
}

func existingNames(nodes []node, apex snapshot.Name) (all []existing) {
	index := map[snapshot.Name]int{}
	for _, n := range nodes {
		if n.answers() {
			index[n.name] = len(all)
			all = append(all, existing{n, n.optional()})
		}
	}
	for _, e := range all { // not those that are added here
		for name := e.name; name != apex; {
			name = name.Parent()
			if i, found := index[name]; found {
				all[i].mayLack = all[i].mayLack && e.mayLack
			} else {
				index[name] = len(all)
				all = append(all, existing{node{name: name}, e.mayLack})
			}
		}
	}
	return all
}

// nestedCutsOf returns the delegations directly below an unsigned one that is not hidden, and after its wildcard.
func nestedCutsOf(nodes []node) (all []node) {
	unsigned := map[snapshot.Name]bool{}
	for _, n := range nodes {
		unsigned[n.name] = n.cut && !n.hidden && !has(n.records, dns.TypeDS)
	}
	for _, n := range nodes {
		if n.cut && unsigned[n.name.Parent()] && string(n.name[1:1+n.name[0]]) > "*" {
			all = append(all, n)
		}
	}
	return all
}

func plainWithoutSpares(s *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if SealsOf(s) != (Seals{DNSSEC: true}) {
		return s, nil
	}
	apex := FindApex(s)
	c := chainAt(s.Lookup(apex))
	var edits []snapshot.Edit
	for _, n := range nodesOf(s, apex) {
		if spares := n.spares(c); spares != nil {
			edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: n.name, Records: spares})
		}
	}
	if edits == nil {
		return s, nil
	}
	return Apply(s, edits)
}
