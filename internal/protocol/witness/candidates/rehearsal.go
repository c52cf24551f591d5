package candidates

import (
	"bytes"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A draft is applied while its stamp is on the way, so that the piece need not wait for that. The result is only a cache.
// The signing rules see it once a stamp has come, and judge it like any other tip.

// Rehearse applies a draft that has just been kept, if the witness has its parent. Package payload prepares a batch.
func (p *Pool) Rehearse(d *wire.Draft, s *cosign.Statement) {
	parent := p.NewestTip()
	if s.Batch.Size > 0 || s.History != parent.Root || len(p.all.At(s.Number)) > 0 {
		return
	}
	p.rehearsed, _ = parent.ExtendWith(d.Statement, ledger.Batch{}, d.Changes) // a fault is found again with the stamp
}

// Rehearsed returns the result of the last rehearsal, until a stamp or the head has come to it; or nil.
func (p *Pool) Rehearsed() *ledger.Tip { return p.rehearsed }

// extend returns the tip that c makes of the parent that its statement names.
func (p *Pool) extend(parent *ledger.Tip, c *Candidate, batch ledger.Batch) (*ledger.Tip, error) {
	tip := p.rehearsed
	if tip == nil || !bytes.Equal(tip.Bytes, c.Statement) || !bytes.Equal(tip.Changes, c.Changes) {
		return parent.ExtendWith(c.Statement, batch, c.Changes)
	}
	p.rehearsed = nil
	return tip, nil
}
