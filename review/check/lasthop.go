package check

import (
	"net/http"
	"slices"

	"halden.example/review/format"
	"halden.example/review/record"
)

// stale is the age at which halden resolver must stop calling itself ready.
const stale = 60 * second

// checkLastHop requires that each zone which the DNS server gave out is a snapshot of the log, and
// none older than the last. When the resolver was ready, the next such zone must be a fresh one.
func (c *checker) checkLastHop() {
	numbers := map[format.Hash][]uint64{} // of the statements that have a snapshot
	for n := uint64(1); n <= c.head(); n++ {
		numbers[c.log[n].snapshot.Root()] = append(numbers[c.log[n].snapshot.Root()], n)
	}
	var held []uint64 // the statements whose snapshot the DNS server last had
	var ready int64   // when the resolver was asked, if it has just said that it is ready
	for _, e := range c.Exchanges {
		if e.Server == record.Resolver && e.Status == http.StatusOK {
			ready = e.Began
		} else if e.Server == record.Resolver && e.Status != 0 {
			c.Counts["times that the resolver was not ready"]++
		}
		// The log may have gone on for a moment after the recording's last statement.
		if e.Server != record.DNSServer || e.Ended > c.lastFollowed-deadline {
			continue
		}
		if e.Status == http.StatusOK {
			now := numbers[hashOf(e.Body)]
			if !c.require("zones of the DNS server", now != nil, LastHop, "at %s the DNS server held a zone that is no snapshot of the log", clock(e.Began)) {
				continue
			}
			if held != nil && now[len(now)-1] < held[0] {
				c.violate(LastHop, "at %s the DNS server went back from statement %d to %d", clock(e.Began), held[0], now[len(now)-1])
			}
			held = now
			if c.Signers > 0 {
				c.require("zones held against the policy", c.vouched(held[0], e.Ended), LastHop, "at %s the DNS server held statement %d, which no certificate of %d signers covered", clock(e.Began), held[0], c.Signers)
			}
		}
		if ready != 0 {
			fresh := slices.ContainsFunc(held, func(n uint64) bool { return c.log[n].seen > ready-stale-freshness && c.log[n].seen < e.Ended+freshness })
			c.require("times that the resolver was ready", fresh, LastHop, "at %s the resolver was ready, while the DNS server had no fresh snapshot", clock(ready))
		}
		ready = 0
	}
}

// vouched reports whether, by some time, a certificate of that number or a later one had the policy's signers.
func (c *checker) vouched(number uint64, by int64) bool {
	return slices.ContainsFunc(c.log[number:], func(p *published) bool {
		return slices.ContainsFunc(p.certificates, func(cert *format.Certificate) bool { return len(cert.Signers) >= c.Signers && cert.Time <= by })
	})
}
