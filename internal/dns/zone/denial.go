package zone

import (
	"fmt"

	"halden.example/halden/snapshot"
)

// This file has the rules that both kinds of chain share. Those of NSEC3 alone are in nsec3.go.

// linksAt returns the records of the zone's chain that stand at n.
func (v view) linksAt(n node) []link {
	if n.isPassedBy() && v.chain == nsec {
		return nil
	}
	return v.chain.links(n.records, v.apex)
}

// checkOwner checks what the links that stand at n show without the rest of the zone.
func (v view) checkOwner(n node, links []link) error {
	switch {
	case v.chain == nsec && n.answers():
		return n.checkLinks(nsec, links)
	case len(links) == 0:
		return nil
	case len(links) > 1:
		return fmt.Errorf("%v has %d %v records of one chain, and may have one", n.name, len(links), v.chain)
	case v.chain == nsec && n.nested && listsDelegation(typesKey(links[0].types()...)):
		return nil
	case v.chain == nsec:
		return hiddenLinkError(nsec, n.name, v.hiderOf(n.name))
	}
	if _, ok := hashIn(n.name, v.apex); !ok {
		return strayError(n.name)
	}
	return nil
}

// place returns the shortest key for an owner in the chain.
func (v view) place(owner snapshot.Name) string {
	if v.chain == nsec {
		return nameKey(owner)
	}
	hash, _ := hashIn(owner, v.apex)
	return hash
}

func (v view) ownerAt(place string) snapshot.Name {
	if v.chain == nsec {
		return nameAt(place)
	}
	return hashedName([]byte(place), v.apex)
}

// checkChain checks that the links of v match its names, and lead from each owner to the next
// in canonical order, and from the last to the first.
func (s *step) checkChain(v *Verified) error {
	if err := s.checkHashes(v); err != nil {
		return err
	}
	for place := range v.tables[looseEnds].from("") {
		if owner := v.ownerAt(place); v.linksAt(v.lookup(owner)) == nil && !s.excused.forChain("no link at "+place) {
			return fmt.Errorf("an %v record leads to %v, which has none", v.chain, owner)
		}
	}
	for place, count := range v.tables[looseEnds].from("") {
		if count > 0 && !s.excused.forChain("skips "+place) { // the counts add up to 0, so if there are any, there is such a one
			return fmt.Errorf("the chain of %v records skips %v", v.chain, v.ownerAt(place))
		}
	}
	turned := 0
	if t := v.tables[turns]; t != nil {
		turned = t.size
	}
	if turned != 1 && !s.excused.forChain(fmt.Sprint("turns ", turned)) {
		return fmt.Errorf("the chain of %v records is out of order", v.chain)
	}
	return nil
}
