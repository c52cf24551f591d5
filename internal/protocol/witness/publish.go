package witness

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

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

func (w *Witness) receivePublished(from core.Peer, m *wire.Published) {
	// A certificate that is yet to be held may be on no disk. If a later one outlived it, nobody would sign its
	// number again. So a witness that cannot save one takes the next only once others hold that.
	takes := func() bool { return !m.Hold || !from.IsReplica() || !w.ledger.Failing() }
	for _, earlier := range m.Earlier {
		if from.IsReplica() && takes() {
			w.takeCertificate(from, earlier)
		}
	}
	if !takes() {
		return
	}
	checkpoint, ok := w.takeCertificate(from, m.Certificate)
	if h := (hold{from, checkpoint}); ok && m.Hold && from.IsReplica() && !slices.Contains(w.holds, h) {
		w.holds = append(w.holds[max(0, len(w.holds)+1-maxEarly):], h)
		w.answerHolds()
	}
}

// takeCertificate takes a certificate from anyone, and reports whether what it
// claims is true. It pays for a pairing only to learn something new.
func (w *Witness) takeCertificate(from core.Peer, data []byte) (cosign.Checkpoint, bool) {
	claim, err := cosign.PeekCheckpoint(data)
	if err != nil {
		w.budget.Fine(from, budget.Trifle)
		return claim, false
	}
	if w.holdsCertificate(claim) || slices.ContainsFunc(w.early, func(c *cosign.Certificate) bool { return c.Checkpoint == claim }) {
		return claim, true
	}
	roster := w.rosterAt(claim.Number)
	c, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		w.budget.Fine(from, budget.Trifle)
		if errors.Is(err, cosign.ErrOtherRoster) && claim.Number > w.head.Number {
			w.catchup.Hint(claim.Number, from) // the witness may have missed a handover
		}
		return claim, false
	}
	if w.env.Crypto.CheckCertificate(roster, c) != nil {
		w.budget.Fine(from, budget.Forgery)
		return claim, false
	}
	w.counters.certificates++
	if c.Number <= w.head.Number {
		w.fileCertificate(from, c)
		return claim, true
	}
	w.published = max(w.published, c.Number)
	i, taken := slices.BinarySearchFunc(w.early, c.Number, func(e *cosign.Certificate, n uint64) int { return cmp.Compare(e.Number, n) })
	if taken {
		w.keepEvidence(cosign.NewTwoCertificates(w.early[i], c))
		w.budget.Fine(from, budget.OldNews)
		return claim, true
	}
	if w.early = slices.Insert(w.early, i, c); len(w.early) > maxEarly {
		w.early = slices.Delete(w.early, 0, 1)
		if i == 0 {
			w.budget.Fine(from, budget.OldNews)
		}
	}
	w.review()
	if w.head.Number < c.Number {
		w.catchup.Reach(c.Number, from)
		w.reviewSitOut()
	}
	return claim, true
}

// holdsCertificate reports whether the ledger has a certificate of c.
func (w *Witness) holdsCertificate(c cosign.Checkpoint) bool {
	if c.Number >= w.head.Number {
		return c == w.head.Checkpoint
	}
	data, err := w.ledger.CertificateAt(c.Number)
	if err != nil {
		return false
	}
	own, err := cosign.PeekCheckpoint(data)
	return err == nil && own == c
}

// fileCertificate deals with a valid certificate at or below the head: it fills
// a hole, or it is of another log.
func (w *Witness) fileCertificate(from core.Peer, c *cosign.Certificate) {
	if root, known := w.rootAt(c.Number); known && root == c.Root && w.ledger.AddCertificate(c) == nil {
		return
	}
	w.budget.Fine(from, budget.OldNews)
	w.keepSuspect(suspectCertificate(c.Checkpoint, c.Bytes()))
}

// rootAt returns the root of the published log at a number, if the ledger has it.
func (w *Witness) rootAt(number uint64) (cosign.Hash, bool) {
	if number >= w.head.Number {
		return w.head.Root, number == w.head.Number
	}
	root, err := w.ledger.RootAt(number)
	return root, err == nil
}

// publish moves the head to each verified certificate whose statements are here.
func (w *Witness) publish() {
	for i := 0; i < len(w.early); {
		certificate := w.early[i]
		c := w.pool.valid(certificate.Number, certificate.Root)
		switch {
		case certificate.Number <= w.head.Number:
			if !w.holdsCertificate(certificate.Checkpoint) {
				w.fileCertificate("", certificate)
			}
		case c == nil:
			i++
			continue
		case c.Stamp.Roster != w.roster.ID() || certificate.Roster().ID() != w.roster.ID():
			// A retired roster cannot extend the log.
		default:
			var tips []*ledger.Tip
			for _, c := range w.pool.branch(w.head, c) {
				tips = append(tips, c.tip)
			}
			if err := w.ledger.Publish(tips, certificate); err != nil {
				w.complain(err)
				return
			}
			w.followHead()
		}
		w.early = slices.Delete(w.early, i, i+1)
	}
}

// followHead brings the rest of the witness up to the ledger's head.
func (w *Witness) followHead() {
	head := w.ledger.Head()
	if head == w.head {
		return
	}
	before := w.head.Number
	w.head, w.published = head, max(w.published, head.Number)
	if w.headIsFresh() {
		w.noteNews()
	}
	w.prune(head)
	w.judgeHearsay()
	maps.DeleteFunc(w.reported, func(n uint64, _ []cosign.Hash) bool { return n <= head.Number })
	if head.Roster.ID() != w.roster.ID() {
		// What the old roster certified past its handover counts for nothing.
		w.published = head.Number
		w.switchRoster(head.Roster)
	}
	if w.drafts.rewriteDue() {
		w.ledger.SyncSoon() // or the next draft would wait for that
	}
	w.readSeats(before)
	w.reviewSitOut()
}

// answerHolds tells replicas of the certificates that are now safe here.
func (w *Witness) answerHolds() {
	w.holds = slices.DeleteFunc(w.holds, func(h hold) bool {
		if h.checkpoint.Number > w.head.Number {
			return false
		}
		if w.ledger.Holes(ledger.Statements) > 0 && w.ledger.Lacks(ledger.Statements, h.checkpoint.Number) {
			// A jump has left out the statement or its changes. Fetch them for when the replica asks again.
			w.catchup.Want(h.checkpoint.Number)
			return true
		}
		// If this fails, the replica asks again, or asks another signer.
		if _, err := w.ledger.Statement(h.checkpoint.Number); err == nil && w.holdsCertificate(h.checkpoint) && w.ledger.Sync() == nil {
			w.env.Net.Send(&wire.Held{Number: h.checkpoint.Number}, h.replica)
		}
		return true
	})
}

// sendCertificate sends the certificate of a number, or failing that the newest.
func (w *Witness) sendCertificate(to core.Peer, number uint64) {
	data, err := w.ledger.CertificateAt(number)
	if err != nil {
		data = w.ledger.Certificate()
	}
	if n := len(w.early); n > 0 && number > w.head.Number {
		data = w.early[n-1].Bytes()
	}
	if data != nil && to != "" {
		w.env.Net.Send(&wire.Published{Certificate: data}, to)
	}
}

// planSettling picks when next to settle: after up to 40 s, and at a quarter to three quarters
// of recordSize. Both are random, or all witnesses would sync their ledgers in the same
// second.
func (w *Witness) planSettling() {
	w.settleAfter = w.env.Clock.Now().Add(time.Duration(w.env.Rand.Int64N(int64(40 * time.Second))))
	w.settleAt = recordSize/4 + w.env.Rand.IntN(recordSize/2)
}

// settle compacts the signing record: it syncs the ledger, and then drops the votes up to its
// head. A crash between the two steps leaves those statements in both.
func (w *Witness) settle() {
	// On a busy log the record would be due every second, and may grow 16 times as large instead.
	if w.env.Clock.Now().Before(w.settleAfter) && w.record.size < 16*w.settleAt {
		return
	}
	if w.suspects.unsaved || w.head.Number <= w.record.Settled || w.record.size < w.settleAt && !w.record.log.Full() || !w.ledger.Presync() {
		return
	}
	if !w.fileCarried() {
		return
	}
	lacked := w.fileVotes()
	if err := w.ledger.Sync(); err != nil {
		w.complain(err)
		return
	}
	w.drafts.kept = w.drafts.unsettled(w.drafts.kept)
	if votes := slices.Clone(w.record.votes); w.noteWrite(w.record.settle(w.head.Number, lacked...)) == nil {
		w.batches.sweep(votes, w.env.Clock.Now())
	}
	w.planSettling()
}
