package guard

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A delegation may lie several labels below the apex, and a resolver asks for the DS record of each name in between. If the zone's
// NSEC3 chain opts that name out, the resolver takes all below it for unsigned. That is false if a signed domain is below it, which
// a light resolver cannot see. So the guard lets the resolver have such a denial or that domain's answers, and never both.
// Each side notes itself before it looks for the other.

const (
	// denialLingers is how long a resolver may go by a denial that has a TTL of 0. PowerDNS does until it has answered its client.
	denialLingers = time.Minute
	// maxSignedBelow of the signed domains below one name are kept.
	maxSignedBelow = 16
)

var errOptedOut = errors.New("the zone's chain opts out a name above a signed domain")

// optOuts are by the name in between.
type optOuts struct {
	denied cache[snapshot.Name, time.Time] // when it was last opted out

	mu          sync.Mutex // held to change an entry of signedBelow
	signedBelow cache[snapshot.Name, signedDomains]
}

// signedDomains have been asked lately. The resolver may validate their answers at any time while it has those.
type signedDomains struct {
	cuts    []snapshot.Name // with more than maxSignedBelow, some are missing
	askedAt time.Time
}

func (o *optOuts) noteSigned(above, cut snapshot.Name) {
	o.mu.Lock()
	defer o.mu.Unlock()
	cuts := o.signedBelow.get(above).cuts
	if len(cuts) <= maxSignedBelow && !slices.Contains(cuts, cut) {
		cuts = append(slices.Clip(cuts), cut)
	}
	o.signedBelow.put(above, signedDomains{cuts, time.Now()}, len(above)+len(cuts)*len(cut))
}

// admitDomain comes before a question to a delegation's servers.
func (z *zone) admitDomain(d *delegation) error {
	if d.isUnsigned {
		return nil
	}
	for name := d.zone.Parent(); name != z.apex; name = name.Parent() {
		z.optOuts.noteSigned(name, d.zone)
		deniedAt := z.optOuts.denied.get(name)
		if deniedAt.IsZero() {
			continue
		}
		if time.Since(deniedAt) < denialLingers {
			return errOptedOut
		}
		m, err := z.ask(name, dns.TypeDS, true, logTimeout)
		if err != nil || optsOut(m, name) {
			return cmp.Or(err, errOptedOut)
		}
		z.optOuts.denied.forget(name)
	}
	return nil
}

// admitDenial comes before the resolver gets an answer from the log.
func (z *zone) admitDenial(r *request, m *message) error {
	if r.rrtype != dns.TypeDS || !optsOut(m, r.name) {
		return nil
	}
	z.optOuts.denied.put(r.name, time.Now(), len(r.name))
	below := z.optOuts.signedBelow.get(r.name)
	if time.Since(below.askedAt) >= maxTTL {
		return nil
	}
	mayBeSigned := func(cut snapshot.Name) bool {
		ds, err := z.ask(cut, dns.TypeDS, true, logTimeout)
		return err != nil || len(ds.Answer) > 0 || ds.referral() != ""
	}
	if len(below.cuts) > maxSignedBelow || slices.ContainsFunc(below.cuts, mayBeSigned) {
		return errOptedOut
	}
	z.optOuts.signedBelow.forget(r.name)
	return nil
}

// optsOut reports whether a light resolver's answer has NSEC3 records, and none that a resolver would take for the name's own.
func optsOut(m *message, name snapshot.Name) bool {
	isOwn := func(rr dns.RR) bool {
		nsec3, ok := rr.(*dns.NSEC3)
		if !ok || nsec3.Iterations > maxIterations {
			return false
		}
		matches, _ := locate(nsec3, name)
		return matches
	}
	return slices.ContainsFunc(m.Ns, isType(dns.TypeNSEC3)) && m.has(isUnchecked) && !slices.ContainsFunc(m.Ns, isOwn)
}
