package history

import "halden.example/halden/cosign"

// checkFulls requires every full certificate to be valid, and of the statement that was
// asked for. Like any other, each has been held against the log and the released pieces.
func (c *checker) checkFulls() {
	first := make([]*cosign.Certificate, len(c.log))
	for _, f := range c.Fulls {
		switch cert, ok := c.certificates[f.Certificate]; {
		case !ok || cert.err != nil:
			c.violate(Threshold, "%s served a false full certificate %s of statement %d: %v", f.Server, f.Certificate, f.Number, cert.err)
		case cert.Number != f.Number:
			c.violate(Threshold, "%s served a full certificate of statement %d for %d", f.Server, cert.Number, f.Number)
		case f.Number <= c.head():
			p, signers := &c.findings.Published[f.Number-1], cert.Aggregate.Signers.Count()
			if p.FullAt == 0 {
				p.FullAt, p.FullSigners, first[f.Number] = f.At, signers, cert.Certificate
			}
			p.FullAt, p.FullSigners = min(p.FullAt, f.At), min(p.FullSigners, signers)
		}
	}
	c.measureLeftOut(first)
}

// measureLeftOut is given a full certificate, or nil, for each statement.
func (c *checker) measureLeftOut(fulls []*cosign.Certificate) {
	position := c.positions()
	var before map[string]int // by name, those whom the last certificate left out, and how many have
	for n, cert := range fulls {
		if cert == nil {
			continue
		}
		p, roster, now := &c.findings.Published[n-1], cert.Roster(), map[string]int{}
		for i := range cert.Aggregate.Signers.Complement(len(roster.Witnesses)).All() {
			// One that has lied may stay marked, or owe fines, for longer than that.
			name := roster.Witnesses[i].Name
			if w := Witness(position[name]); !c.faulty(w, cert.Time-CalmMS, p.FullAt) && !c.lied(w, 0, p.FullAt) {
				now[name] = before[name] + 1
				p.LeftOut = max(p.LeftOut, now[name])
			}
		}
		before = now
	}
}
