package witness

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A signersReader is the witness's [core.Crypto]. Through it the witness reads the list of
// signers in every certificate that it verifies, whichever of its parts fetched that.
type signersReader struct {
	core.Crypto
	w *Witness
}

func (s signersReader) CheckCertificate(roster *cosign.Roster, c *cosign.Certificate) error {
	err := s.Crypto.CheckCertificate(roster, c)
	if err == nil {
		s.w.checkMemory(c)
		s.w.certificates.NoteSigners(c)
	}
	return err
}

// checkMemory begins a sit-out if c, which is valid, holds a signature that the record does not own up to.
func (w *Witness) checkMemory(c *cosign.Certificate) {
	if w.record.SittingOut || !provesForgetting(c, w.record) {
		return
	}
	i, listed := c.Roster().Index(string(w.env.Self))
	if !listed || !c.Aggregate.Signers.Has(i) {
		return
	}
	if _, err := w.config.signerIn(c.Roster(), w.env.Self); err != nil {
		return // the name had another key then
	}
	w.env.Log.Warn("sitting out, because this key has signed what its record lacks: the disk is an old one, or the key is in use elsewhere", "number", c.Number)
	w.beginSitOut(0)
}

// beginSitOut is for a witness that finds out while it runs that its disk may be old. seen is the number of a notice that shows it, or 0.
func (w *Witness) beginSitOut(seen uint64) {
	w.acceptor.Forget()
	w.record.SittingOut, w.forgotBy = true, w.sinceStart()
	w.incarnate(seen)
	w.health.noteWrite(w.record.save())
}
