package guard

import (
	"errors"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A delegation may lie several labels below the apex, and a resolver asks for the DS record of each name in between. If the zone's
// NSEC3 chain opts that name out, the resolver takes all below it for unsigned. That is false if a signed domain is below it, which
// a light resolver cannot see. So the guard lets the resolver have such a denial or that domain's answers, and never both.
// Each side notes itself before it looks for the other.

// denialLingers is how long a resolver may go by a denial that has a TTL of 0.
const denialLingers = 5 * time.Second

var errOptedOut = errors.New("the zone's chain opts out a name above a signed domain")

// optOuts are by the name in between.
type optOuts struct {
	signedBelow cache[snapshot.Name, time.Time] // when a signed domain below it was last asked
	denied      cache[snapshot.Name, time.Time] // when it was last opted out
}

// admitDomain comes before a question to a delegation's servers.
func (z *zone) admitDomain(d *delegation) error {
	if d.isUnsigned {
		return nil
	}
	var err error
	for name := d.zone.Parent(); name != z.apex; name = name.Parent() {
		z.optOuts.signedBelow.put(name, time.Now(), len(name))
		if time.Since(z.optOuts.denied.get(name)) < denialLingers {
			err = errOptedOut
		}
	}
	return err
}

// admitDenial comes before the resolver gets an answer from the log.
func (z *zone) admitDenial(r *request, m *message) error {
	isOwn := func(rr dns.RR) bool {
		nsec3, ok := rr.(*dns.NSEC3)
		if !ok || nsec3.Iterations > maxIterations {
			return false
		}
		matches, _ := locate(nsec3, r.name)
		return matches
	}
	if r.rrtype != dns.TypeDS || !slices.ContainsFunc(m.Ns, isType(dns.TypeNSEC3)) || !m.has(isUnchecked) || slices.ContainsFunc(m.Ns, isOwn) {
		return nil
	}
	// The resolver may validate an answer at any time while it has that.
	isAboveSigned := func() bool { return time.Since(z.optOuts.signedBelow.get(r.name)) < maxTTL }
	if isAboveSigned() {
		return errOptedOut
	}
	z.optOuts.denied.put(r.name, time.Now(), len(r.name))
	if isAboveSigned() {
		return errOptedOut
	}
	return nil
}
