package guard

import (
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A light resolver's proof that a domain has no DS record has a TTL of 0, so the resolver needs it anew for each answer.
// The guard keeps it with the delegation, and gives it out while the log cannot be asked.

const (
	// recordBytes is about what a record of a proof takes.
	recordBytes = 300
	// soaLasts is how long the zone's SOA record is kept without asking again.
	soaLasts = time.Minute
)

// isUnchecked reports whether a cosigned record is a denial from a light resolver, which has not checked the zone's chain.
func isUnchecked(rr dns.RR) bool { return isDenial(rr) && rr.Header().Ttl == 0 }

// A signedSOA is what a denial needs besides its proof.
type signedSOA struct {
	records []dns.RR
	readAt  time.Time
}

// readSOA keeps the zone's SOA record, unless that was done lately.
func (z *zone) readSOA() {
	last := z.soa.Load()
	if last != nil && time.Since(last.readAt) < soaLasts {
		return
	}
	m, err := z.askAside(z.apex, dns.TypeSOA)
	if err == nil {
		m.capTTLs(0, anyRecord)
		z.soa.Store(&signedSOA{m.Answer, time.Now()})
	}
}

// lastNoDS returns the answer to a question for the DS record of a delegation that the log last gave without one, or nil.
func (z *zone) lastNoDS(r *request) *message {
	d, soa := z.cuts.get(r.name), z.soa.Load()
	if r.rrtype != dns.TypeDS || d == nil || d.noDS == nil || soa == nil || time.Now().After(d.expires) {
		return nil
	}
	m := &message{cosigned: true}
	m.Authoritative = true
	m.Ns = copies(slices.Concat(soa.records, d.noDS), anyRecord)
	return r.adopt(m)
}

// forgetNoDS follows the log's word that a name has a DS record.
func (z *zone) forgetNoDS(name snapshot.Name) {
	if d := z.cuts.get(name); d != nil && d.noDS != nil {
		z.cuts.forget(name)
	}
}

// copies returns those of the chosen records, since the records of a reply may yet be changed.
func copies(records []dns.RR, chosen func(dns.RR) bool) (result []dns.RR) {
	for _, rr := range records {
		if chosen(rr) {
			result = append(result, dns.Copy(rr))
		}
	}
	return result
}
