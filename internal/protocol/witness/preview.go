package witness

import (
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A preview is the changes that the next statement is likely to begin with. It only
// saves time: nothing is signed on its word.
type preview struct {
	wire.Preview
	on *ledger.Tip // that the statement should extend, with the changes foreseen; or nil
}

func (w *Witness) receivePreview(from core.Peer, p *wire.Preview) {
	if p.Number <= w.head.Number || p.Number < w.preview.Number || p.Signature == w.preview.Signature {
		return
	}
	if p.Number == w.preview.Number {
		w.charge(from, smallFavour) // only a new leader has reason to send another
	}
	// Without the signature, any liar could push out the real one.
	if !w.env.Work.Verify(w.roster.AuthorityKey(), p.Message(w.roster.ID()), p.Signature[:]) {
		w.charge(from, smallFavour)
		return
	}
	w.preview = preview{Preview: *p}
	if tip := w.newestTip(); tip.Number+1 == p.Number {
		w.preview.on = tip.Foresee(p.Changes)
	}
}

// headStart returns parent, or its equal on which some of the work has been done.
func (p *preview) headStart(parent *ledger.Tip) *ledger.Tip {
	on := p.on
	if on == nil || on.Checkpoint != parent.Checkpoint {
		return parent
	}
	p.on = nil
	return on
}
