package check

import (
	"cmp"
	"fmt"
	"slices"

	"halden.example/review/format"
)

// checkReleases holds the audit logs against each other, the log and its certificates.
func (c *checker) checkReleases() {
	if !c.Audited {
		return
	}
	c.checkAbstentions()
	c.checkRetired()
	equivocated := c.first("equivocate")
	for number, releases := range c.releases {
		var unpublished format.Hash // what was first signed at a number that is still open
		for i, r := range releases {
			for w := range c.Run.Witnesses {
				if r.has(w) {
					twice := slices.ContainsFunc(releases[:i], func(o Release) bool {
						return o.has(w) && hashOf(o.Root) != hashOf(r.Root) && !c.liar(fmt.Sprint("w", w), 0, max(o.Time, r.Time)+freshness)
					})
					c.require("pieces in audit logs", !twice, OneStatement, "w%d signed two statements numbered %d", w, number)
				}
			}
			if i == 0 {
				unpublished = hashOf(r.Root)
			}
			want := unpublished
			if number <= c.head() {
				want = c.log[number].frontier.Root()
			}
			// A fork and a hidden change can be seen for what they are; only an equivocation can fool a witness.
			if hashOf(r.Root) != want && (equivocated == never || r.Time < equivocated-freshness) {
				c.violate(OneStatement, "witnesses signed a rival of statement %d, though the authority was not told to equivocate", number)
			}
		}
	}
	for _, p := range c.log {
		for _, cert := range p.certificates {
			releases := slices.DeleteFunc(slices.Clone(c.releases[cert.Number]), func(r Release) bool { return r.Time != cert.Time || hashOf(r.Root) != cert.Root })
			for _, signer := range cert.Signers {
				w := c.position(cert.Number, signer)
				released := w < 0 || slices.ContainsFunc(releases, func(r Release) bool { return r.has(w) })
				lying := !released && c.liar(fmt.Sprint("w", w), cert.Time-freshness, cert.Time+freshness)
				c.require("signers held against audit logs", released || lying, Threshold, "a certificate of %d lists w%d, which released no such piece", cert.Number, w)
			}
		}
	}
}

// skew returns how far the clocks of all the signers of a certificate can have
// been off, at some time: not at all, if one of them was right.
func (c *checker) skew(cert *format.Certificate, at int64) int64 {
	least := int64(never)
	for _, signer := range cert.Signers {
		var most int64
		for _, f := range c.faultsOf[fmt.Sprint("w", c.position(cert.Number, signer))] {
			if f.during(0, at) {
				most = max(most, f.Offset, -f.Offset)
			}
		}
		least = min(least, most)
	}
	return least
}

// checkFreshness bounds a certificate's time. Its signers cannot have signed before
// the statement's changes were sent, nor its first certificate after it was seen.
func (c *checker) checkFreshness(number uint64, sent int64) {
	p, earliest := c.log[number], int64(never)
	c.checkStamps(number, p.frontier.Root(), sent)
	for _, cert := range p.certificates {
		slack := freshness + c.skew(cert, p.seen)
		c.require("times of certificates", cert.Time >= sent-slack, NothingHidden, "statement %d is dated %s, but has a change that was sent at %s", number, clock(cert.Time), clock(sent))
		earliest = min(earliest, cert.Time-slack)
	}
	if len(p.certificates) > 0 && earliest > p.seen {
		c.violate(NothingHidden, "statement %d was served at %s, over 5 s before its time", number, clock(p.seen))
	}
}

// checkEvidence requires that evidence holds, that there is none against an honest
// authority, and that an authority which cheated in plain sight has left some.
func (c *checker) checkEvidence() {
	type poll struct {
		server string
		at     int64
		files  [][]byte
	}
	var polls []poll
	for _, p := range c.Polls {
		var files [][]byte
		for _, id := range p.Evidence {
			files = append(files, c.documents[id])
		}
		polls = append(polls, poll{p.Server, p.At, files})
	}
	for _, e := range c.Exchanges {
		if kindOf(e) == "evidence" && e.Status/100 == 2 {
			polls = append(polls, poll{e.Server, e.Began, format.SplitEvidence(e.Body)})
		}
	}

	cheated, due, kinds := c.first("equivocate", "fork", "hidden_change"), c.evidenceDue(), map[string]string{}
	for _, p := range polls {
		var has []string
		for _, file := range p.files {
			if _, checked := kinds[string(file)]; !checked {
				kinds[string(file)] = c.kindOfEvidence(p.server, file)
			}
			has = append(has, kinds[string(file)])
		}
		if len(has) > 0 && p.at+deadline < cheated {
			c.violate(NothingHidden, "%s has evidence %v at %s, against an authority that was not told to cheat by then", p.server, has, clock(p.at))
		}
		for lie, at := range due {
			if p.at > at && p.server[0] == 'w' && !c.faulty(p.server, c.first(lie)-calm, p.at) {
				proven := slices.ContainsFunc(proofsOf[lie], func(kind string) bool { return slices.Contains(has, kind) })
				c.require("witnesses that had to have evidence: "+lie, proven, NothingHidden, "%s had no evidence at %s of the %s that began at %s", p.server, clock(p.at), lie, clock(c.first(lie)))
			}
		}
	}
}

// proofsOf lists the kinds of evidence that prove each lie.
var proofsOf = map[string][]string{
	"equivocate":    {"two-stamps", "stamp-against-certificate", "two-certificates"},
	"fork":          {"fork"},
	"hidden_change": {"hidden-change"},
}

func (c *checker) kindOfEvidence(server string, file []byte) string {
	kind, err := c.log[0].roster.CheckEvidence(file, nil)
	for n := 1; n < len(c.log) && err != nil; n++ {
		if previous, roster := c.log[n-1].roster, c.log[n].roster; roster != previous {
			kind, err = roster.CheckEvidence(file, previous)
		}
	}
	c.require("files of evidence: "+kind, err == nil, NothingHidden, "%s served evidence that does not hold: %v", server, err)
	return kind
}

// evidenceDue returns, for each lie, the time from which every witness without a fault must
// have evidence of it: five seconds and a tick into a lie of all replicas, in a log that was moving.
func (c *checker) evidenceDue() map[string]int64 {
	due := map[string]int64{}
	for _, f := range c.Faults {
		at := f.From + c.Run.Interval + 5*second
		moving := slices.ContainsFunc(c.log, func(p *published) bool { return p.seen < f.From && p.seen >= f.From-deadline-c.Run.Interval })
		if f.byAuthority() && proofsOf[f.How] != nil && len(f.Victims) == c.Run.Replicas && f.during(at, never) && moving {
			due[f.How] = min(cmp.Or(due[f.How], never), at)
		}
	}
	return due
}
