package witness

import (
	"time"

	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
)

// What a peer owes for work that did the witness no good.
const (
	smallFavour   = budget.Trifle
	oldNews       = budget.OldNews
	wastedPairing = budget.Forgery
)

func (w *Witness) charge(p core.Peer, fine time.Duration) { w.budget.Fine(p, fine) }
