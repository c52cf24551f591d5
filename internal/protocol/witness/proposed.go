package witness

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/escrow"
)

// ProposedRoster names the file of the roster that the authority's newest orders propose, or returns zero.
// That is the authority's word, and may be the roster that has just taken office.
func (w *Witness) ProposedRoster() cosign.Digest {
	if label := w.acceptor.Orders().Held(); label != nil && label.File.Size <= escrow.MaxBytes {
		return label.File
	}
	return cosign.Digest{}
}

// FetchProposedRoster returns the file that [Witness.ProposedRoster] names. If that is not here yet, it sends for it, and returns nil.
func (w *Witness) FetchProposedRoster() []byte {
	d := w.ProposedRoster()
	if d.Size == 0 {
		return nil
	}
	if file := w.acceptor.Orders().Find(d); file != nil {
		return file
	}
	file := w.gatherer.AtHand(d)
	if file == nil {
		w.fetcher.Fetch(d, 0, w.directory.Replicas())
	}
	return file
}
