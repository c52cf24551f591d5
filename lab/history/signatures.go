package history

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
)

// freshness is how far a stamp may be from a signer's clock, in milliseconds.
var freshness = cosign.Freshness.Milliseconds()

// A certificate is a document that some client was served, and the verdict on it.
type certificate struct {
	*cosign.Certificate
	err error
}

// checkCertificates verifies every certificate that was served. One that is
// valid is held to the promises whether or not a client accepted it.
func (c *checker) checkCertificates() {
	type key struct {
		number uint64
		time   int64
		root   cosign.Hash
	}
	released := map[key][]cosign.Set{}
	for _, r := range c.Releases {
		k := key{r.Number, r.Time, r.Root}
		released[k] = append(released[k], r.Witnesses)
	}
	position := c.positions()
	roots := map[uint64]cosign.Hash{}
	for n := uint64(1); n <= c.head(); n++ {
		roots[n] = c.log[n].frontier.Root()
		c.findings.Published = append(c.findings.Published, Publication{Number: n})
	}

	c.certificates = map[ID]certificate{}
	served := slices.Clip(c.Reads)
	for _, f := range c.Fulls {
		served = append(served, Read{At: f.At, Certificate: f.Certificate})
	}
	for i, read := range served {
		if _, done := c.certificates[read.Certificate]; done || read.Certificate == "" {
			continue
		}
		cert, err := c.open(c.documents[read.Certificate])
		c.certificates[read.Certificate] = certificate{cert, err}
		if err != nil {
			continue
		}
		if root, ok := roots[cert.Number]; ok && root != cert.Root {
			c.violate(OneStatement, "certificate %s is valid, and conflicts with another statement at number %d", read.Certificate, cert.Number)
		} else if cert.Number <= c.head() {
			c.checkFresh(cert)
			if p := &c.findings.Published[cert.Number-1]; p.Signers == 0 && i < len(c.Reads) {
				p.Signers = cert.Aggregate.Signers.Count()
			}
		} else {
			roots[cert.Number] = cert.Root
		}

		sets := released[key{cert.Number, cert.Time, cert.Root}]
		roster := c.rosterAt(cert.Number)
		for i := range cert.Aggregate.Signers.All() {
			w, ok := position[roster.Witnesses[i].Name]
			if !ok {
				c.violate(Incomplete, "the run does not list witness %s", roster.Witnesses[i].Name)
			} else if !slices.ContainsFunc(sets, func(s cosign.Set) bool { return s.Has(w) }) && !c.lied(Witness(w), cert.Time-freshness-c.lead(cert.Time), read.At) {
				c.violate(Threshold, "certificate %s of statement %d lists %s, which never released that piece", read.Certificate, cert.Number, Witness(w))
			}
		}
	}
}

// positions returns each witness's place in [Run.Witnesses], by name.
func (c *checker) positions() map[string]int {
	position := map[string]int{}
	for i, name := range c.Run.Witnesses {
		position[name] = i
	}
	return position
}

func (c *checker) open(data []byte) (*cosign.Certificate, error) {
	checkpoint, err := cosign.PeekCheckpoint(data)
	if err != nil {
		return nil, err
	}
	roster := c.rosterAt(checkpoint.Number)
	cert, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return nil, err
	}
	// Counted here as well, since the verifier is among the things under test.
	if n := cert.Aggregate.Signers.Count(); n < roster.Threshold || cert.Number == 0 {
		return nil, fmt.Errorf("%d signers of the %d needed", n, roster.Threshold)
	}
	return cert, c.crypto.CheckCertificate(roster, cert)
}

// checkFresh looks for a stamp that was stale when it was signed. No node is
// asked when that was: it cannot have been before the statement was born.
func (c *checker) checkFresh(cert *cosign.Certificate) {
	early := c.log[cert.Number].born - cert.Time
	if early <= freshness {
		return
	}
	excused := 0
	for w := range c.Run.Witnesses {
		if c.lag(Witness(w)) >= early-freshness || c.lied(Witness(w), cert.Time, forever) {
			excused++
		}
	}
	if excused < c.rosterAt(cert.Number).Threshold {
		c.violate(NothingHidden, "statement %d has a certificate stamped %d ms before its changes were sent", cert.Number, early)
	}
}

// checkReleases holds what the signing rules let through against the log.
func (c *checker) checkReleases() {
	type key struct {
		number    uint64
		statement cosign.Hash
	}
	signers := map[key]cosign.Set{}
	statements := map[uint64][]cosign.Hash{}
	honest := uint64(len(c.honestLog()))
	for _, r := range c.Releases {
		if r.Witnesses.Count() == 0 {
			continue // see [Recorder.Unrelease]
		}
		k := key{r.Number, r.Statement}
		if signers[k] == nil {
			signers[k] = cosign.NewSet(len(c.Run.Witnesses))
			statements[r.Number] = append(statements[r.Number], r.Statement)
		}
		onLog := r.Number <= c.head() && c.log[r.Number].leaf == r.Statement
		for w := range r.Witnesses.All() {
			if w >= len(c.Run.Witnesses) {
				c.violate(Incomplete, "the run does not list witness %d", w)
				break
			}
			if signers[k].Has(w) {
				continue
			}
			signers[k].Add(w)
			for _, other := range statements[r.Number] {
				if other != r.Statement && signers[key{r.Number, other}].Has(w) {
					c.violate(OneStatement, "%s signed two statements at number %d", Witness(w), r.Number)
				}
			}
		}
		if onLog {
			c.checkFreshRelease(r)
		} else if r.Number <= honest && r.Time < c.equivocation() || !c.equivocated() && len(statements[r.Number]) > 1 {
			// Either an honest authority equivocated, or a fork or a hidden change got through.
			c.violate(OneStatement, "%d witnesses signed a rival statement at number %d, although the authority had not been made to equivocate", r.Witnesses.Count(), r.Number)
		}
	}
}

func (c *checker) checkFreshRelease(r Release) {
	early := c.log[r.Number].born - r.Time
	if early <= freshness {
		return
	}
	for w := range r.Witnesses.All() {
		if c.lag(Witness(w)) < early-freshness {
			c.violate(NothingHidden, "%s signed statement %d with a stamp from %d ms before its changes were sent", Witness(w), r.Number, early)
		}
	}
}
