package witness

import (
	"maps"
	"time"

	"halden.example/halden/cosign"
)

// followHead brings the rest of the witness up to the ledger's head.
func (w *Witness) followHead() {
	head := w.ledger.Head()
	if head == w.head {
		return
	}
	before := w.head.Number
	w.head = head
	w.certificates.SetHead(head)
	w.evidence.SetHead(head)
	if w.certificates.HeadIsFresh() {
		w.noteNews()
	}
	w.candidates.SetHead(head)
	w.evidence.JudgeStampReports()
	maps.DeleteFunc(w.reported, func(n uint64, _ []cosign.Hash) bool { return n <= head.Number })
	if head.Roster.ID() != w.roster.ID() {
		w.switchRoster(head.Roster)
	}
	if w.acceptor.Drafts().RewriteDue() {
		w.ledger.SyncSoon() // or the next draft would wait for that
	}
	w.readSeats(before)
	w.reviewSitOut()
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
	if !w.evidence.RivalsAreSaved() || w.head.Number <= w.record.Settled || w.record.size < w.settleAt && !w.record.log.Full() || !w.ledger.Presync() {
		return
	}
	if !w.notices.FileCarried() {
		return
	}
	lacked := w.fileVotes()
	if err := w.ledger.Sync(); err != nil {
		w.health.complain(err)
		return
	}
	w.acceptor.Drafts().DropSettled()
	var named []cosign.Digest
	for _, v := range w.record.votes {
		named = append(named, v.Batch)
	}
	if w.health.noteWrite(w.record.settle(w.head.Number, lacked...)) == nil {
		w.batches.Sweep(named, w.env.Clock.Now())
	}
	w.planSettling()
}
