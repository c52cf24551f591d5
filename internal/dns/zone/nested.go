package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// PowerDNS leads its chain through hidden names. A link there is the registry's word on a name that is not the registry's, and a validator
// that has kept it applies it to the registrant's zone. So a hidden name may have a link only where nothing follows from that:
//
//   - The domain is unsigned. In a signed one, a link can make a name unsigned, or have the domain's wildcard answer for it.
//   - The name is a delegation, and its link lists no more. Such a link denies no type but DS, and nothing below its owner.
//   - It is directly below the domain, and sorts after the domain's wildcard. An NSEC record there covers the domain's other names.
//     But their denial also needs that of the wildcard, which only the domain's own link covers, and that is a delegation's.

// isNested reports whether a hidden name may have a link. hiding are the records of the name that hides it.
func isNested(name snapshot.Name, records []snapshot.Record, hider snapshot.Name, hiding []snapshot.Record) bool {
	return isUnsignedCut(hiding) && has(records, dns.TypeNS) && name.Parent() == hider && Compare(WildcardAt(hider), name) < 0
}

func isUnsignedCut(records []snapshot.Record) bool {
	return has(records, dns.TypeNS) && !has(records, dns.TypeDS) && !has(records, dns.TypeSOA)
}

// listsDelegation reports whether a [typesKey] is that of a delegation's link.
func listsDelegation(types string) bool {
	return types == typesKey(dns.TypeNS) || types == typesKey(dns.TypeNS, dns.TypeDS)
}

func hiddenLinkError(c chain, name, hider snapshot.Name) error {
	return fmt.Errorf("the %v record for %v could make validators give false answers for the names of %v, which hides it: remove the records of %v, and sign the zone again", c, name, hider, name)
}

// MayLinkBelow reports whether the chain leads below a name that hides others, and one of those has an NSEC record that can do no harm.
func (d *Denier) MayLinkBelow(hider snapshot.Name, hiding []snapshot.Record, name snapshot.Name, records []snapshot.Record) bool {
	isHarmful := func(l link) bool {
		return !listsDelegation(typesKey(l.types()...)) || l.next.Within(hider) && l.next.Parent() != hider
	}
	span, ok := d.Span(hider, hiding)
	return ok && span.leadsBelow() && isNested(name, records, hider, hiding) && !slices.ContainsFunc(nsec.links(records, d.apex), isHarmful)
}
