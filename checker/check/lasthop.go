package check

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

const (
	// stale is the age at which halden resolver must stop calling itself ready.
	stale = 60 * second
	// trailing is how far halden resolver may be behind the head, while it has an honest server.
	trailing = 10 * second
)

// checkLastHop requires that each zone or answer which the DNS server gave out is of a sound snapshot of the
// log, and none older than the last. When the resolver was ready, the next must be of a fresh one.
func (c *checker) checkLastHop() {
	vouched := c.vouched(c.Policy)
	var held []uint64 // the statements whose snapshot the DNS server may last have had
	var ready int64   // when the resolver was asked, if it has just said that it is ready
	for _, e := range c.Exchanges {
		if e.Server == record.Resolver {
			if c.checkReadiness(e); vouchesForTheCopy(e) {
				ready = e.Began
			}
		}
		// The log may have gone on for a moment after the recording's last statement.
		if e.Server != record.DNSServer || e.Ended > c.lastFollowed-deadline {
			continue
		}
		if now, what := c.holders(e, ready != 0); what != "" {
			if !c.require(what+" of the DNS server", now != nil, LastHop, "at %s the DNS server answered %s from a zone that is no snapshot of the log", clock(e.Began), e.Path) {
				continue
			}
			if now = slices.DeleteFunc(now, func(n uint64) bool { return c.log[n].broken }); len(now) == 0 {
				c.violate(LastHop, "at %s the DNS server held a zone whose signatures are broken", clock(e.Began))
				continue
			}
			if last := now[len(now)-1]; held != nil && last < held[0] {
				c.violate(LastHop, "at %s the DNS server went back from statement %d to %d", clock(e.Began), held[0], last)
			} else if held != nil {
				now = slices.DeleteFunc(now, func(n uint64) bool { return n < held[0] })
			}
			held = now
			if c.Policy != nil {
				c.require("zones held against the policy", vouched[held[0]] <= e.Ended, LastHop, "at %s the DNS server held statement %d, which no certificate that meets the policy covered", clock(e.Began), held[0])
			}
			c.checkKeepingUp(e, held[len(held)-1], vouched)
		}
		if ready != 0 {
			fresh := slices.ContainsFunc(held, func(n uint64) bool { return c.log[n].seen > ready-stale-freshness && c.log[n].seen < e.Ended+freshness })
			c.require("times that the resolver was ready", fresh, LastHop, "at %s the resolver was ready, while the DNS server had no fresh snapshot", clock(ready))
		}
		ready = 0
	}
}

// holders lists the statements that a zone or an answer can be of, and
// says which of the two it is: neither, if the DNS server gave none.
func (c *checker) holders(e record.Exchange, ready bool) (numbers []uint64, what string) {
	if e.Status != http.StatusOK {
		return nil, ""
	}
	matches, what := func(p *published) bool { return p.snapshot.Root() == hashOf(e.Body) }, "zones"
	if kindOf(e) == "dns" {
		const nameError = 3
		reply, err := format.ParseReply(e.Body)
		if failed := err != nil || reply.Code != 0 && reply.Code != nameError; failed {
			c.require("failures of the DNS server", !ready || c.disturbed(record.DNSServer, e.Began-calm, e.Ended), LastHop, "at %s the resolver was ready, and the DNS server failed to answer %s", clock(e.Began), e.Path)
			return nil, ""
		}
		if c.signedZone {
			c.require("answers that had to be validated", reply.Validated, LastHop, "at %s the DNS server's answer to %s was not validated", clock(e.Began), e.Path)
		}
		name := format.WireName(strings.Split(e.Path, "/")[2])
		matches, what = func(p *published) bool { return answers(p.snapshot, name, numberOf(e), reply.Records) }, "answers"
	}
	for n := uint64(1); n <= c.head() && c.log[n].seen < e.Ended+freshness; n++ {
		if matches(c.log[n]) {
			numbers = append(numbers, n)
		}
	}
	return numbers, what
}

// answers reports whether a snapshot has just these records of one name and type, TTLs and order apart.
func answers(snapshot *format.Trie, name string, kind uint64, given []format.Record) bool {
	records, _ := snapshot.Lookup(name)
	records = slices.DeleteFunc(slices.Clone(records), func(r format.Record) bool { return r.Type != kind })
	return len(records) == len(given) && !slices.ContainsFunc(records, func(r format.Record) bool {
		return !slices.ContainsFunc(given, func(g format.Record) bool { return g.Type == kind && bytes.Equal(g.Data, r.Data) })
	})
}

// checkKeepingUp requires the DNS server to have each new serial within 10 s and one more for the
// transfer, unless it or the resolver has lately been stopped, or the zone is broken by then.
func (c *checker) checkKeepingUp(e record.Exchange, held uint64, vouched []int64) {
	from := e.Began - trailing - second
	if c.disturbed(record.Resolver, from-calm, e.Ended) || c.disturbed(record.DNSServer, from-calm, e.Ended) {
		return
	}
	// Only replicas serve full certificates.
	if c.Policy != nil && c.replicasFaulty(from, e.Ended) {
		return
	}
	due := c.headAt(from)
	for due > 0 && (c.Policy != nil && vouched[due] > from || c.log[due].broken) {
		due--
	}
	if due > 0 && c.log[due].snapshot.Serial() != c.log[1].snapshot.Serial() {
		c.require("times that the DNS server had to have kept up", held >= due || c.log[held].snapshot.Serial() == c.log[due].snapshot.Serial(),
			LastHop, "at %s the DNS server held statement %d, though %d had been out for over 11 s", clock(e.Began), held, due)
	}
}

// vouchesForTheCopy reports whether /readyz finds no fault with the DNS server's copy. A server that keeps one has no guard, which
// /readyz says first. It is held to the promise all the same if it says nothing besides.
func vouchesForTheCopy(e record.Exchange) bool {
	return e.Status == http.StatusOK || bytes.Contains(e.Body, []byte("resolver is guarded")) && !bytes.Contains(e.Body, []byte("\nbesides,"))
}

// checkReadiness requires that the resolver is not ready once the newest zone has been broken for 10 s.
func (c *checker) checkReadiness(e record.Exchange) {
	if e.Status != 0 && !vouchesForTheCopy(e) {
		c.Counts["times that the resolver was not ready"]++
	}
	since := c.log[c.headAt(e.Began-trailing) : c.headAt(e.Ended+second)+1]
	if e.Status != 0 && e.Ended < c.lastFollowed-deadline && !slices.ContainsFunc(since, func(p *published) bool { return !p.broken }) {
		c.require("times that the resolver had to report a broken zone", !vouchesForTheCopy(e), LastHop, "at %s the resolver was ready, while the newest zone was broken", clock(e.Began))
	}
}
