package witness

import (
	"cmp"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// fileVotes puts the statements that the witness has signed, and then jumped over, in the
// ledger's holes. It returns the votes that must stay in the record, because nothing shows
// yet whether they were published, and asks peers for those numbers.
func (w *Witness) fileVotes() (lacked []*vote) {
	if w.ledger.Holes(ledger.Statements) == 0 {
		return nil
	}
	for _, v := range slices.SortedFunc(slices.Values(w.record.votes), func(a, b *vote) int { return cmp.Compare(a.Stamp.Number, b.Stamp.Number) }) {
		if n := v.Stamp.Number; n <= w.head.Number && w.ledger.Lacks(ledger.Statements, n) && !w.fileVote(v) {
			lacked = append(lacked, v)
			w.catchup.Want(n)
		}
	}
	return lacked
}

// fileVote stores a vote's statement if the ledger can tell that it is the published one.
func (w *Witness) fileVote(v *vote) bool {
	before, err := w.ledger.FrontierAt(v.Stamp.Number - 1)
	if s, _ := cosign.ParseStatement(v.Statement); err != nil || s == nil || len(v.Changes) != s.Changes.Size {
		return false
	}
	after := cosign.Checkpoint{Origin: w.head.Origin, Number: v.Stamp.Number, Root: before.Append(cosign.LeafHash(v.Statement)).Root()}
	if root, _ := w.certificates.RootAt(after.Number); root != after.Root && !w.certificates.Holds(after) {
		return false
	}
	batch := w.batches.Read(v.Batch)
	return len(batch) == v.Batch.Size && w.ledger.Fill(before, []ledger.Entry{{Statement: v.Statement, Payload: w.env.Work.Concat(batch, v.Changes)}}) == nil
}
