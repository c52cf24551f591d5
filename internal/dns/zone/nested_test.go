package zone

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// harmOfChain knows nothing of the rules for hidden names. It plays a validator that has kept all links
// of the zone's chain (RFC 8198), and says what that concludes of some name in a registrant's zone.
func harmOfChain(s *snapshot.Snapshot) error {
	apex := FindApex(s)
	c, nodes, r := chainAt(s.Lookup(apex)), nodesOf(s, apex), ring{}
	for _, n := range nodes {
		links := c.links(n.records, apex)
		if links != nil && !(n.isPassedBy() && c == nsec) {
			r[n.name] = links
		}
	}
	for _, domain := range nodes {
		if !domain.cut || domain.hidden {
			continue
		}
		tops := []snapshot.Name{domain.name}
		for _, n := range nodes {
			for name := n.name; name != domain.name && name.Within(domain.name); name = name.Parent() {
				tops = append(tops, name)
			}
		}
		for _, top := range tops {
			for _, name := range []snapshot.Name{top, "\x02ns" + top, "\x03www" + top, "\x01\xff" + top} {
				if name == domain.name || !name.Valid() {
					continue
				}
				verdict := r.verdictOn(c, name, apex, has(domain.records, dns.TypeDS))
				if verdict != "" {
					return fmt.Errorf("a validator %s %v", verdict, name)
				}
			}
		}
	}
	return nil
}

// verdictOn returns what a validator concludes of a name in a domain, or "" if it must ask that domain's servers.
func (r ring) verdictOn(c chain, name, apex snapshot.Name, isSigned bool) string {
	own := r[c.owner(name, apex)]
	switch {
	case own != nil && !own[0].delegates():
		return "denies the records of"
	case own != nil && isSigned && !slices.Contains(own[0].types(), dns.TypeDS):
		return "takes for unsigned"
	case own != nil || c != nsec:
		return ""
	}
	span, denies := r.spanOver(name)
	if span.To != name && span.To.Within(name) {
		return "takes for an empty non-terminal"
	}
	if !denies {
		return ""
	}
	if isSigned {
		return "answers from the domain's wildcard for"
	}
	encloser := name
	for !span.From.Within(encloser) && !span.To.Within(encloser) {
		encloser = encloser.Parent()
	}
	_, denies = r.spanOver(WildcardAt(encloser))
	if denies || r[WildcardAt(encloser)] != nil {
		return "denies"
	}
	return ""
}

// spanOver returns the span that covers a name. That of a delegation denies nothing below it (RFC 6840, section 4.1).
func (r ring) spanOver(name snapshot.Name) (_ Span, denies bool) {
	for owner, links := range r {
		span := Span{From: owner, To: links[0].next}
		if span.Covers(name) {
			return span, !name.Within(owner) || !links[0].delegates()
		}
	}
	return Span{From: name, To: name}, false
}

func (l link) delegates() bool {
	return slices.Contains(l.types(), dns.TypeNS) && !slices.Contains(l.types(), dns.TypeSOA)
}

// bankForger has the unsigned domain bank.test., and those lines.
func bankForger(c chain, lines ...string) *forger {
	f := newForger(newRegistry(1, 0, false), c)
	f.delegate(0, 4)
	for _, line := range append(lines, "bank.test. 60 NS ns.example.") {
		f.lines[line] = true
	}
	return f
}

const (
	shopsNS = "shop.bank.test. 60 NS ns.example."
	banksDS = "bank.test. 60 DS 1 13 200 00"
)

// F5072, F5075: PowerDNS keeps a delegation below another in its chain.
func TestAChainMayLeadThroughHiddenNames(t *testing.T) {
	for _, c := range []chain{nsec, unsalted} {
		f := bankForger(c, shopsNS, "www.bank.test. 60 NS ns.example.", "www.bank.test. 60 DS 1 13 200 00", "ns.bank.test. 60 A 192.0.2.1")
		passing := f.chained(f.zone(), false)
		f.nested = 4
		entering := f.chained(f.zone(), false)
		delete(f.lines, shopsNS)
		stale := withTypes(f.chained(f.zone(), false), entering, dns.TypeNSEC3)

		s := f.signed(entering)
		if must(Publishable(s, nil)) != s || must(Publishable(s, f.signed(passing))) != s {
			t.Errorf("%v: a link is dropped", c)
		}
		v := judge(t, judge(t, nil, f.signed(passing), time.Unix(0, 0)), s, time.Unix(0, 0))
		if v == nil {
			t.Fatalf("%v: it is refused", c)
		}
		owner := c.owner("\x04shop\x04bank"+testApex, testApex)
		if judge(t, v, must(Apply(s, []snapshot.Edit{{Op: snapshot.Remove, Name: owner, Type: dns.TypeRRSIG}})), time.Unix(0, 0)) != nil {
			t.Errorf("%v: the link of a hidden name passes without a signature", c)
		}
		if c != nsec && judge(t, v, f.signed(stale), time.Unix(0, 0)) != nil {
			t.Error("the link of a hidden name passes after that name has gone")
		}
	}
}

// F5360, F5370. Each zone follows one whose chain leads through shop.bank.test., so that a change at the domain alone can do the harm.
func TestNoLinkSpeaksForARegistrantsZone(t *testing.T) {
	delegation := []uint16{dns.TypeNS}
	for what, design := range map[string]struct {
		owner string
		types []uint16
		lines []string
	}{
		"no records":          {`\000.bank.test.`, nil, nil},
		"glue":                {"www.bank.test.", []uint16{dns.TypeA}, []string{"www.bank.test. 60 A 192.0.2.1"}},
		"glue as a cut":       {"www.bank.test.", delegation, []string{"www.bank.test. 60 A 192.0.2.1"}},
		"a cut without NS":    {"shop.bank.test.", nil, nil},
		"a cut as an apex":    {"shop.bank.test.", []uint16{dns.TypeNS, dns.TypeSOA}, nil},
		"a signed domain":     {"shop.bank.test.", delegation, []string{banksDS}},
		"and a signed cut":    {"shop.bank.test.", []uint16{dns.TypeNS, dns.TypeDS}, []string{banksDS}},
		"before the wildcard": {`\000.bank.test.`, delegation, []string{`\000.bank.test. 60 NS ns.example.`}},
		"at the wildcard":     {"*.bank.test.", delegation, []string{"*.bank.test. 60 NS ns.example."}},
		"further down":        {"a.www.bank.test.", delegation, []string{"a.www.bank.test. 60 NS ns.example."}},
		"below a DNAME":       {"a.alias.test.", []uint16{dns.TypeA}, []string{"alias.test. 60 DNAME bank.test.", "a.alias.test. 60 A 192.0.2.1"}},
	} {
		for _, c := range []chain{nsec, unsalted} {
			t.Run(fmt.Sprint(what, ", ", c), func(t *testing.T) {
				f := bankForger(c, shopsNS)
				f.nested = 4
				last := f.signed(f.chained(f.zone(), false))
				v := must(nothingVerified.Next(last))
				for _, line := range design.lines {
					f.lines[line] = true
				}
				s := f.signed(f.chained(f.zone(), false, intruder(must(snapshot.ParseName(design.owner)), design.types...)))
				judge(t, v, s, time.Unix(0, 0))
				_, err := v.Next(s)
				if err == nil || design.lines != nil && !strings.Contains(err.Error(), "remove the records of "+design.owner) {
					t.Errorf("the verdict is %v", err)
				}
				if must(Publishable(s, last)) != s {
					t.Error("the chain is cut, and could be accepted so")
				}
			})
		}
	}
}
