package certificates

import (
	"cmp"
	"errors"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// maxEarly bounds the certificates that wait for their statements, and the
// requests to hold one that wait for an answer.
const maxEarly = 2 * cosign.Window

// A hold is a replica's request to be told once a certificate is on this disk.
type hold struct {
	replica    core.Peer         // who asked
	checkpoint cosign.Checkpoint // that the certificate is of
}

// Receive takes the certificates in m, and any request of a replica to hold the last.
func (l *Log) Receive(from core.Peer, m *wire.Published) {
	// A certificate that is yet to be held may be on no disk. If a later one outlived it, nobody would sign its
	// number again. So a witness that cannot save one takes the next only once others hold that.
	takes := func() bool { return !m.Hold || !from.IsReplica() || !l.ledger.Failing() }
	for _, earlier := range m.Earlier {
		if from.IsReplica() && takes() {
			l.Take(from, earlier)
		}
	}
	if !takes() {
		return
	}
	checkpoint, ok := l.Take(from, m.Certificate)
	if h := (hold{from, checkpoint}); ok && m.Hold && from.IsReplica() && !slices.Contains(l.holds, h) {
		l.holds = append(l.holds[max(0, len(l.holds)+1-maxEarly):], h)
		l.AnswerHolds()
	}
}

// Take takes a certificate from anyone, and reports whether what it
// claims is true. It pays for a pairing only to learn something new.
func (l *Log) Take(from core.Peer, data []byte) (cosign.Checkpoint, bool) {
	claim, err := cosign.PeekCheckpoint(data)
	if err != nil {
		l.config.Budget.Fine(from, budget.StampCheck)
		return claim, false
	}
	if l.Holds(claim) || slices.ContainsFunc(l.early, func(c *cosign.Certificate) bool { return c.Checkpoint == claim }) {
		return claim, true
	}
	roster := l.RosterAt(claim.Number)
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		l.config.Budget.Fine(from, budget.StampCheck)
		if errors.Is(err, cosign.ErrOtherRoster) && claim.Number > l.head.Number {
			l.config.Catchup.Hint(claim.Number, from) // the witness may have missed a handover
		}
		return claim, false
	}
	if l.env.Crypto.CheckCertificate(roster, c) != nil {
		l.config.Budget.Fine(from, budget.Forgery)
		return claim, false
	}
	l.verified++
	if c.Number <= l.head.Number {
		l.fileCertificate(from, c)
		return claim, true
	}
	l.published = max(l.published, c.Number)
	i, taken := slices.BinarySearchFunc(l.early, c.Number, func(e *cosign.Certificate, n uint64) int { return cmp.Compare(e.Number, n) })
	if taken {
		l.config.Evidence.Keep(cosign.NewTwoCertificates(l.early[i], c))
		l.config.Budget.Fine(from, budget.OldNews)
		return claim, true
	}
	l.early = slices.Insert(l.early, i, c)
	if len(l.early) > maxEarly {
		l.early = slices.Delete(l.early, 0, 1)
		if i == 0 {
			l.config.Budget.Fine(from, budget.OldNews)
		}
	}
	l.config.Arrived()
	if l.head.Number < c.Number {
		l.config.Catchup.Reach(c.Number, from)
		l.config.Awaited()
	}
	return claim, true
}

// fileCertificate deals with a valid certificate at or below the head: it fills
// a hole, or it is of another log.
func (l *Log) fileCertificate(from core.Peer, c *cosign.Certificate) {
	if root, known := l.RootAt(c.Number); known && root == c.Root && l.ledger.AddCertificate(c) == nil {
		return
	}
	l.config.Budget.Fine(from, budget.OldNews)
	l.config.Evidence.JudgeCertificate(c)
}

// Publish moves the head to each verified certificate whose statements are here.
func (l *Log) Publish() {
	for i := 0; i < len(l.early); {
		certificate := l.early[i]
		c := l.config.Candidates.All().Valid(certificate.Number, certificate.Root)
		switch {
		case certificate.Number <= l.head.Number:
			if !l.Holds(certificate.Checkpoint) {
				l.fileCertificate("", certificate)
			}
		case c == nil:
			i++
			continue
		case c.Stamp.Roster != l.roster.ID() || certificate.Roster().ID() != l.roster.ID():
			// A retired roster cannot extend the log.
		default:
			var tips []*ledger.Tip
			for _, c := range l.config.Candidates.All().Branch(l.head, c) {
				tips = append(tips, c.Tip)
			}
			if err := l.ledger.Publish(tips, certificate); err != nil {
				l.config.Complain(err)
				return
			}
			l.config.Moved()
		}
		l.early = slices.Delete(l.early, i, i+1)
	}
}

// AnswerHolds tells replicas of the certificates that are now safe here.
func (l *Log) AnswerHolds() {
	core.Assert(len(l.holds) <= maxEarly && len(l.early) <= maxEarly, "few certificates wait")
	l.holds = slices.DeleteFunc(l.holds, func(h hold) bool {
		if h.checkpoint.Number > l.head.Number {
			return false
		}
		if l.ledger.Holes(ledger.Statements) > 0 && l.ledger.Lacks(ledger.Statements, h.checkpoint.Number) {
			// A jump has left out the statement or its changes. Fetch them for when the replica asks again.
			l.config.Catchup.Want(h.checkpoint.Number)
			return true
		}
		// If this fails, the replica asks again, or asks another signer.
		if _, err := l.ledger.Statement(h.checkpoint.Number); err == nil && l.Holds(h.checkpoint) && l.ledger.Sync() == nil {
			l.env.Net.Send(&wire.Held{Number: h.checkpoint.Number}, h.replica)
		}
		return true
	})
}
