package wire

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(33, Paced, new(Lodge), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(34, Datagram, new(Lodged), Rule{From: Witnesses, Size: 40, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 20000}})
	register(35, Paced, new(PassOn), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(36, Datagram, new(Kept), Rule{From: Witnesses, Size: 128, Work: Signature, Rate: Rate{Sure: 100, Each: 500, All: 20000}})
}

// A Draft is a statement that a leader means to stamp. It is signed so that no witness can make
// one up. That signature is no stamp: nobody cosigns a draft, and no evidence can hold one.
type Draft struct {
	Statement []byte
	Ballot    Ballot
	Signature [ed25519.SignatureSize]byte
	// Parts and Changes are as in a [Proposal]. In a [Promise] there are no Parts, and Changes may be left out.
	Parts   []cosign.Digest
	Changes []byte
}

// Warrant returns that of the draft.
func (d *Draft) Warrant() Warrant {
	return Warrant{d.Ballot, cosign.LeafHash(d.Statement), d.Signature}
}

// Signed returns what the authority of r signs.
func (d *Draft) Signed(r *cosign.Roster) []byte {
	if d.Ballot.IsOld() {
		return fmt.Appendf(nil, "halden-draft/v1\nballot %d\nstatement %s\n", d.Ballot.Count, cosign.LeafHash(d.Statement))
	}
	return new(d.Warrant()).Signed(r)
}

// SignedBy reports whether the roster's authority signed d.
func (d *Draft) SignedBy(r *cosign.Roster) bool {
	if d.Ballot.IsOld() {
		return d.Ballot == Ballot{Count: d.Ballot.Count} && ed25519.Verify(r.AuthorityKey(), d.Signed(r), d.Signature[:])
	}
	return new(d.Warrant()).SignedBy(r)
}

// Tag tells a draft from any other at its number.
func (d *Draft) Tag() [8]byte { return [8]byte(d.Signature[:8]) }

func (d *Draft) code(c *Codec) {
	c.Bytes(&d.Statement, MaxStatement)
	Number(c, &d.Ballot.Count)
	c.Fixed(d.Signature[:])
	List(c, &d.Parts, MaxParts, c.Digest)
	c.Bytes(&d.Changes, MaxInline)
}

// codeBallot codes the part of the ballot that version 6 lacks.
func (d *Draft) codeBallot(c *Codec) {
	Number(c, &d.Ballot.Generation)
	Number(c, &d.Ballot.Random)
	Number(c, &d.Ballot.Sub)
}

// MaxDrafts is how far past its head a witness keeps drafts. It keeps two at most at a number.
const MaxDrafts = 2 * cosign.Window

// Lodge asks a witness to keep a draft, and its payload, until its number is published. The answer
// is [Lodged] to a replica, and [Kept] to a witness.
type Lodge struct {
	Draft
	Nonce    uint64
	WantsKey bool          // set only by a leader of version 8. It gets no key, and so asks the witness itself
	Relayed  bool          // the answer to a witness is a [KeeperTag]
	Early    time.Duration // for so long its segments may still be on their way, and the receiver asks for no repair
	Key      TagKey        // from a replica, the receiver's key from now on; or zero
}

func (m *Lodge) Code(c *Codec) {
	m.code(c)
	m.codeRest(c)
	hasKey := m.Key != TagKey{}
	if m.Ballot.IsOld() || !c.More(m.WantsKey || m.Relayed || m.Early > 0 || hasKey) {
		return
	}
	c.Bool(&m.WantsKey)
	c.Bool(&m.Relayed)
	if !c.More(m.Early > 0 || hasKey) {
		return
	}
	Number(c, &m.Early)
	if c.More(hasKey) {
		c.Fixed(m.Key[:])
	}
}

func (m *Lodge) codeRest(c *Codec) {
	if c.More(!m.Ballot.IsOld()) {
		m.codeBallot(c)
		Number(c, &m.Nonce)
	}
}

// Lodged says that a draft and its payload are on the sender's disk.
type Lodged struct {
	Number uint64
	Tag    [8]byte // see [Draft.Tag]
	// Nonce is the question's. A leader of version 6 gets the highest term whose inquiry the sender has answered.
	Nonce uint64
}

func (m *Lodged) Code(c *Codec) {
	Number(c, &m.Number)
	c.Fixed(m.Tag[:])
	Number(c, &m.Nonce)
}

// PassOn asks a witness to send a [Lodge] to others, who have not answered the leader, and to bring back their answers.
type PassOn struct {
	Lodge
	To []int // roster indices
}

func (m *PassOn) Code(c *Codec) {
	m.code(c)
	c.group(&m.To)
	m.codeRest(c)
}

// Kept is a [Lodged] that goes by way of another witness, and so is signed with the keeper's transport key.
type Kept struct {
	Lodged
	Keeper    int // its roster index
	Signature [ed25519.SignatureSize]byte
}

// Signed returns what the keeper of d signs. Nothing else that its key signs begins so.
func (m *Kept) Signed(r *cosign.Roster, d *Draft) []byte {
	return fmt.Appendf(nil, "halden-kept/v1\ninquired %d\n%s", m.Nonce, d.Signed(r))
}

func (m *Kept) Code(c *Codec) {
	m.Lodged.Code(c)
	Number(c, &m.Keeper)
	c.Fixed(m.Signature[:])
}
