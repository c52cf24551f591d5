package check

import (
	"fmt"
	"net/http"
	"slices"

	"halden.example/review/format"
)

const (
	// fullDue is how soon after a statement some replica must serve its full certificate.
	fullDue = 5 * second
	// fullKept is how long a replica must serve a full certificate.
	fullKept = 3600 * second
	// refilled is how soon after a fault a replica must have them all again: an hour's
	// worth at two statements a second takes 144 s.
	refilled = 180 * second
	// mostLeftOut is how many full certificates in a row may lack a sound witness that signed
	// them all. Lying relays may keep it out of one in five, and it may lose a packet or two.
	mostLeftOut = 3
)

// checkFulls checks the full certificates: that they are valid and of the log, that one comes for
// each statement and is kept, and that they list those who answered.
func (c *checker) checkFulls() {
	fulls, seen := map[uint64]*format.Certificate{}, map[uint64]int64{}
	note := func(data []byte, server string, at int64, number uint64) {
		cert := c.certificate(data, server, at)
		if cert == nil || !c.require("full certificates", number == 0 || cert.Number == number, InOrder, "%s gave a certificate of %d as the full one of %d", server, cert.Number, number) {
			return
		}
		if fulls[cert.Number] == nil || at < seen[cert.Number] {
			fulls[cert.Number], seen[cert.Number] = cert, at
		}
	}
	for _, f := range c.Fulls {
		note(c.documents[f.Certificate], f.Server, f.At, f.Number)
	}
	for _, e := range c.Exchanges {
		if kindOf(e) == "full" && e.Status == http.StatusOK {
			note(e.Body, e.Server, e.Ended, numberOf(e))
		}
	}

	missing := map[uint64]bool{}
	for _, e := range c.Exchanges {
		number := numberOf(e)
		if kindOf(e) != "full" || number == 0 || number > c.head() || e.Status == 0 {
			continue
		}
		if e.Status == http.StatusServiceUnavailable && c.faulty(e.Server, e.Began-refilled, e.Ended) {
			continue
		}
		published := c.log[number].seen
		if published > e.Began || e.Ended-published > fullKept || c.liar(e.Server, e.Began-calm, e.Ended) {
			continue
		}
		if at, served := seen[number]; served && e.Status == http.StatusServiceUnavailable && c.mayBeLost(at, e.Began, e.Ended) {
			continue
		}
		// Once it has been served, no other fault excuses its loss. The release before took 5 s to save it, and one to sync.
		if at, served := seen[number]; served && at < e.Began-deadline && !(c.Mixed && c.replicasFaulty(at, at+6*second)) {
			kind := "full certificates that had to be kept"
			if e.Began-published > fullKept-60*second {
				kind += " for 59 minutes"
			}
			c.require(kind, e.Status == http.StatusOK, Full, "%s had no full certificate of %d at %s, though one was served at %s", e.Server, number, clock(e.Began), clock(at))
		} else if due := published + fullDue; (!served || at > due) && e.Status != http.StatusOK && c.ordinary(number) && !missing[number] && !c.faulty(e.Server, e.Began-calm, e.Ended) {
			missing[number] = true
			came := "it never came"
			if served {
				came = "it came late, at " + clock(at)
			}
			c.violate(Full, "no replica had a full certificate of %d, though none had a fault: %s", number, came)
		}
	}
	c.checkFullSigners(fulls)
}

// mayBeLost reports whether no replica need have a full certificate from began to ended. It was first served at the time served.
// That takes a moment at which each replica either loses its disk, or may never have had the certificate, or else is away at the request.
func (c *checker) mayBeLost(served, began, ended int64) bool {
	isLoss := func(f Fault) bool {
		return f.Victims[0][0] == 'r' && (f.Do == "wipe" || f.Do == "rollback") && served-deadline <= f.From && f.From <= ended
	}
	for _, last := range c.Faults {
		if !isLoss(last) {
			continue
		}
		_, keepers := c.spared(func(f Fault) bool {
			lost := isLoss(f) && f.during(last.From-refilled, last.From)
			return lost || f.during(served-calm, served+deadline) || f.during(began-refilled, ended)
		})
		if keepers == 0 {
			return true
		}
	}
	return false
}

func (c *checker) replicasFaulty(from, until int64) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.Victims[0][0] == 'r' && f.during(from, until) })
}

// ordinary reports whether a statement was published well inside a run, far from any replica's fault.
func (c *checker) ordinary(number uint64) bool {
	at := c.log[number].seen
	return at >= c.Run.Start && at < c.Run.End-deadline && !c.replicasFaulty(at-calm, at+deadline)
}

// checkFullSigners requires a full certificate to have the signers of the first, and not
// to go on lacking a witness whose audit log says that it signed that very stamp.
func (c *checker) checkFullSigners(fulls map[uint64]*format.Certificate) {
	leftOut := make([]int, len(c.Run.Witnesses))
	for number := uint64(1); number <= c.head(); number++ {
		full := fulls[number]
		if full == nil || !c.ordinary(number) {
			continue
		}
		listed := map[int]bool{}
		for _, signer := range full.Signers {
			listed[c.position(number, signer)] = true
		}
		for _, first := range c.log[number].firsts {
			lacks := slices.ContainsFunc(first.Signers, func(signer int) bool { return !listed[c.position(number, signer)] })
			c.require("full certificates held against the first", first.Time == full.Time && !lacks, Full, "the full certificate of %d has another stamp than the first, or lacks one of its signers", number)
		}
		for w := range leftOut {
			node := fmt.Sprint("w", w)
			signed := slices.ContainsFunc(c.releases[number], func(r Release) bool { return r.Time == full.Time && r.has(w) })
			if listed[w] {
				leftOut[w] = 0
			} else if signed && !c.liar(node, 0, full.Time+freshness) && !c.faulty(node, full.Time-calm, full.Time+freshness) {
				leftOut[w]++
				c.most("full certificates in a row lacked a sound witness that signed, at most", leftOut[w])
				c.require("pieces missing from full certificates", leftOut[w] != mostLeftOut+1, Full, "%s signed %d statements up to %d, and is in none of their full certificates", node, leftOut[w], number)
			}
		}
	}
}
