package candidates

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// proveFault makes the evidence against a candidate that does not follow from parent.
func (p *Pool) proveFault(c *Candidate, parent *ledger.Tip, payload []byte) {
	number := c.Number()
	switch {
	case c.TooManyEdits(): // evidence would cost the work that was refused
	case c.HidesChange():
		if before, ok := p.frontierBefore(parent); ok && p.config.Evidence.Wants(parent.Roster, cosign.HiddenChange, number) {
			p.config.Evidence.Keep(cosign.NewHiddenChange(&c.Stamp, c.Statement, payload, parent.Bytes, before, parent.Snapshot))
		}
	case parent.Number == 0:
		p.config.Evidence.Keep(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, nil, nil))
	case parent.Number == p.head.Number:
		p.config.Evidence.Keep(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, nil, p.config.Ledger.Certificate()))
	default:
		p.config.Evidence.Keep(cosign.NewFork(&c.Stamp, c.Statement, parent.Frontier, &p.all.Valid(parent.Number, parent.Root).Stamp, nil))
	}
}

// frontierBefore returns the frontier of the log without tip's own statement.
func (p *Pool) frontierBefore(tip *ledger.Tip) (cosign.Frontier, bool) {
	if tip.Number <= 1 {
		return cosign.Frontier{}, true
	}
	if c := p.all.Valid(tip.Number-1, tip.Statement.History); c != nil {
		return c.Tip.Frontier, true
	}
	frontier, err := p.config.Ledger.FrontierAt(tip.Number - 1)
	return frontier, err == nil
}
