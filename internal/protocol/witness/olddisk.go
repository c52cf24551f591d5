package witness

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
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
		s.w.lastSigned.note(c)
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
	if _, err := w.signerIn(c.Roster()); err != nil {
		return // the name had another key then
	}
	w.env.Log.Warn("sitting out, because this key has signed what its record lacks: the disk is an old one, or the key is in use elsewhere", "number", c.Number)
	w.beginSitOut(0)
}

// beginSitOut is for a witness that finds out while it runs that its disk may be old. seen is the number of a notice that shows it, or 0.
func (w *Witness) beginSitOut(seen uint64) {
	w.forget()
	w.record.SittingOut, w.forgotBy = true, w.sinceStart()
	w.incarnate(seen)
	w.noteWrite(w.record.save())
}

// lastSigned says, of the certificates that this process has verified or read, which is the newest to list each peer.
type lastSigned struct {
	roster  *cosign.Roster // the latest of theirs; nil before the first
	numbers []uint64       // by index in it; 0 if none does
	read    uint64         // how many it has read from the ledger, back from the head at the start
}

func (l *lastSigned) note(c *cosign.Certificate) {
	roster := c.Roster()
	if before, numbers := l.roster, l.numbers; before == nil || roster.Generation > before.Generation {
		l.roster, l.numbers = roster, make([]uint64, len(roster.Witnesses))
		for i, number := range numbers {
			l.raise(before, i, number)
		}
	}
	for i := range roster.Witnesses {
		if c.Aggregate.Signers.Has(i) {
			l.raise(roster, i, c.Number)
		}
	}
}

// raise notes that witness i of a roster has signed that number.
func (l *lastSigned) raise(roster *cosign.Roster, i int, number uint64) {
	listed := true
	if roster.Generation != l.roster.Generation {
		i, listed = l.roster.Index(roster.Witnesses[i].Name)
	}
	if listed && i < len(l.numbers) {
		l.numbers[i] = max(l.numbers[i], number)
	}
}

// maxReadBack bounds the certificates that [Witness.remind] reads back, in all, after each start.
const maxReadBack = 3600

// remind sends a starting peer the newest certificate that lists it, if that is between its head and this
// witness's. Catching up would skip it, and it may be all that shows that the peer's key has run elsewhere.
func (w *Witness) remind(peer core.Peer, head uint64) (cost int) {
	l := &w.lastSigned
	for ; l.read < maxReadBack && w.firstHead-l.read > head; l.read++ {
		if data, err := w.ledger.CertificateAt(w.firstHead - l.read); err == nil {
			if c, err := cosign.ParseCertificate(w.rosterAt(w.firstHead-l.read), data); err == nil {
				l.note(c)
			}
		}
	}
	if l.roster == nil {
		return 0
	}
	i, listed := l.roster.Index(string(peer))
	if !listed || l.numbers[i] <= head || l.numbers[i] >= w.head.Number {
		return 0
	}
	certificate, err := w.ledger.CertificateAt(l.numbers[i])
	if err != nil {
		return 0
	}
	m := &wire.Published{Certificate: certificate}
	w.env.Net.Send(m, peer)
	return wire.CostOf(m)
}
