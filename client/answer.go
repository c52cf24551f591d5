package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// An Answer is all the records that the zone holds for a name. None means that it
// is proved to hold none, but the name may exist all the same: see [Client.Cover].
type Answer struct {
	Name    snapshot.Name
	Records []snapshot.Record
	Proof   []byte
	Head    *Entry
}

// String returns the records as lines of a zone file.
func (a *Answer) String() string {
	if len(a.Records) == 0 {
		return fmt.Sprintf("; the zone has no records for %v", a.Name)
	}
	lines := make([]string, len(a.Records))
	for i, r := range a.Records {
		lines[i] = fmt.Sprintf("%v %v", a.Name, r)
	}
	return strings.Join(lines, "\n")
}

// Has reports whether the name has a record of that type.
func (a *Answer) Has(rrtype uint16) bool {
	return slices.ContainsFunc(a.Records, func(r snapshot.Record) bool { return r.Type == rrtype })
}

// Cover returns the records of the name that speaks for an answer's name in DNS, or
// nil if there is none. That is the highest delegation or DNAME above it: "nl." for
// "www.example.nl." in the root zone. Failing that, for a name without records, it
// is the nearest wildcard. (DNS ignores the wildcard if a name in between has
// descendants, which no proof can show.)
//
// It makes up to two lookups for each label, each with a head of its own.
func (c *Client) Cover(ctx context.Context, a *Answer) (*Answer, error) {
	var cut, wildcard *Answer
	for absent := len(a.Records) == 0; !a.Has(dns.TypeSOA) && a.Name != a.Name.Parent(); {
		var err error
		if a, err = c.Lookup(ctx, a.Name.Parent()); err != nil {
			return nil, err
		}
		if a.Has(dns.TypeDNAME) || a.Has(dns.TypeNS) && !a.Has(dns.TypeSOA) {
			cut = a
		}
		if absent && cut == nil && wildcard == nil {
			if wildcard, err = c.Lookup(ctx, "\x01*"+a.Name); err != nil {
				return nil, err
			}
			if len(wildcard.Records) == 0 {
				wildcard = nil
			}
		}
		absent = absent && len(a.Records) == 0
	}
	if cut != nil {
		return cut, nil
	}
	return wildcard, nil
}
