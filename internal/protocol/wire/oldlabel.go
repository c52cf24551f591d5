package wire

import (
	"crypto/ed25519"

	"halden.example/halden/cosign"
)

// Witnesses' folders may still hold orders that a leader of version 6 has signed. No converter can sign them anew.

// An OldLabel is a [Label] of version 6. Its ballot's Count is the roster's generation, and Random the
// leader's own number. With no Serial it names no escrow, and only claims that ballot.
type OldLabel Label

func (l *OldLabel) Code(c *Codec) {
	Number(c, &l.Ballot.Count)
	Number(c, &l.Ballot.Random)
	Number(c, &l.Serial)
	Number(c, &l.Revision)
	Number(c, &l.Approvals)
	(*Label)(l).codeRest(c)
}

func (l *OldLabel) signedBy(r *cosign.Roster) bool {
	text := append([]byte("halden-escrow/v1\n"+r.Origin+"\n"), Label(*l).Unsigned()...)
	return l.Ballot.Count == r.Generation && ed25519.Verify(r.AuthorityKey(), text, l.Signature[:])
}

// OldRank ranks orders of version 6 among their kind. Serials cannot, since a folder knows none.
func OldRank(generation, ballot, revision, approvals uint64) Rank {
	return Rank{Ballot{Count: generation, Random: ballot}, revision<<32 | min(approvals, 1<<32-1)}
}

// JudgedEdition returns the edition by which a claim judges l. An old label has signed no more than its rank.
func (l *Label) JudgedEdition() Edition {
	if l.Ballot.IsOld() {
		return Edition{Rank: OldRank(l.Ballot.Count, l.Ballot.Random, l.Revision, l.Approvals)}
	}
	return l.Edition
}
