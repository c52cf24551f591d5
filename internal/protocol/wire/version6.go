package wire

import (
	"crypto/ed25519"

	"halden.example/halden/cosign"
)

// Witnesses upgrade before the replicas do, and meanwhile keep orders for a leader of version 6.
func init() {
	register(120, Datagram, new(OldEscrow), Rule{From: Replicas, Size: 512, Work: Signature})
	register(121, Datagram, new(OldEscrowed), Rule{From: Witnesses, Size: 512, Work: Lookup, Rate: Rate{Sure: 10, Each: 50, All: 5000}})
}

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

// Standing returns the edition by which a claim judges l. An old label has signed no more than its rank.
func (l *Label) Standing() Edition {
	if l.Ballot.IsOld() {
		return Edition{Rank: OldRank(l.Ballot.Count, l.Ballot.Random, l.Revision, l.Approvals)}
	}
	return l.Edition
}

// OldEscrow is the [Escrow] of version 6.
type OldEscrow struct {
	Label OldLabel
	File  bool
}

func (m *OldEscrow) Code(c *Codec) {
	m.Label.Code(c)
	c.Bool(&m.File)
}

// OldEscrowed answers [OldEscrow], with what is on the sender's disk.
type OldEscrowed struct {
	Ballot uint64 // the one in the question
	Serial uint64 // of the escrow that it holds of that ballot, or 0
	File   bool   // it holds the roster which that escrow names
	// Other has the label of a higher ballot, if the sender has had one. Otherwise
	// it has that of the sender's escrow, if that is of a lower ballot, or that of another escrow
	// of this ballot, which the sender is fetching in place of the one in the question.
	Other []OldLabel
}

func (m *OldEscrowed) Code(c *Codec) {
	Number(c, &m.Ballot)
	Number(c, &m.Serial)
	c.Bool(&m.File)
	List(c, &m.Other, 1, func(l *OldLabel) { l.Code(c) })
}
