package certificates

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lastSigned says, of the certificates that this process has verified or read, which is the newest to list each peer.
type lastSigned struct {
	roster  *cosign.Roster // the latest of theirs; nil before the first
	numbers []uint64       // by index in it; 0 if none does
	read    uint64         // how many it has read from the ledger, back from the head at the start
}

func (s *lastSigned) note(c *cosign.Certificate) {
	roster := c.Roster()
	if before, numbers := s.roster, s.numbers; before == nil || roster.Generation > before.Generation {
		s.roster, s.numbers = roster, make([]uint64, len(roster.Witnesses))
		for i, number := range numbers {
			s.raise(before, i, number)
		}
	}
	for i := range roster.Witnesses {
		if c.Aggregate.Signers.Has(i) {
			s.raise(roster, i, c.Number)
		}
	}
}

// raise notes that witness i of a roster has signed that number.
func (s *lastSigned) raise(roster *cosign.Roster, i int, number uint64) {
	listed := true
	if roster.Generation != s.roster.Generation {
		i, listed = s.roster.Index(roster.Witnesses[i].Name)
	}
	if listed && i < len(s.numbers) {
		s.numbers[i] = max(s.numbers[i], number)
	}
}

// maxReadBack bounds the certificates that [Log.Remind] reads back, in all, after each start.
const maxReadBack = 3600

// Remind sends a starting peer the newest certificate that lists it, if that is between its head and this
// witness's. Catching up would skip it, and it may be all that shows that the peer's key has run elsewhere.
func (l *Log) Remind(peer core.Peer, head uint64) (cost int) {
	s := &l.lastSigned
	for ; s.read < maxReadBack && l.firstHead-s.read > head; s.read++ {
		if data, err := l.ledger.CertificateAt(l.firstHead - s.read); err == nil {
			if c, err := cosign.ParseCertificate(l.RosterAt(l.firstHead-s.read), data); err == nil {
				s.note(c)
			}
		}
	}
	if s.roster == nil {
		return 0
	}
	i, listed := s.roster.Index(string(peer))
	if !listed || s.numbers[i] <= head || s.numbers[i] >= l.head.Number {
		return 0
	}
	certificate, err := l.ledger.CertificateAt(s.numbers[i])
	if err != nil {
		return 0
	}
	m := &wire.Published{Certificate: certificate}
	l.env.Net.Send(m, peer)
	return wire.CostOf(m)
}

// NoteSigners is told of every valid certificate, whichever part of the witness has fetched it.
func (l *Log) NoteSigners(c *cosign.Certificate) { l.lastSigned.note(c) }
