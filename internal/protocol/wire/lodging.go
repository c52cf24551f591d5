package wire

import (
	"crypto/ed25519"
	"fmt"

	"halden.example/halden/cosign"
)

func init() {
	register(33, Paced, new(Lodge), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(34, Datagram, new(Lodged), Rule{From: Witnesses, Size: 32, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 20000}})
	register(35, Paced, new(PassOn), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(36, Datagram, new(Kept), Rule{From: Witnesses, Size: 128, Work: Signature, Rate: Rate{Sure: 100, Each: 500, All: 20000}})
}

// A Draft is a statement that a leader means to stamp. It is signed so that no witness can make
// one up. That signature is no stamp: nobody cosigns a draft, and no evidence can hold one.
type Draft struct {
	Statement []byte
	// Ballot is higher for a later leader. Of two drafts at one number, only the one with the
	// higher ballot can have been stamped.
	Ballot    int64
	Signature [ed25519.SignatureSize]byte
	// Parts and Changes are as in a [Proposal]. In a [Pending] there are no Parts, and Changes may be left out.
	Parts   []cosign.Digest
	Changes []byte
}

// Signed returns what the authority signs. Nothing else that its key signs begins so.
func (d *Draft) Signed() []byte {
	return fmt.Appendf(nil, "halden-draft/v1\nballot %d\nstatement %s\n", d.Ballot, cosign.LeafHash(d.Statement))
}

// SignedBy reports whether the roster's authority signed d.
func (d *Draft) SignedBy(r *cosign.Roster) bool {
	return ed25519.Verify(r.AuthorityKey(), d.Signed(), d.Signature[:])
}

// Tag tells a draft from any other at its number.
func (d *Draft) Tag() [8]byte { return [8]byte(d.Signature[:8]) }

func (d *Draft) code(c *Codec) {
	c.Bytes(&d.Statement, MaxStatement)
	Number(c, &d.Ballot)
	c.Fixed(d.Signature[:])
	List(c, &d.Parts, MaxParts, c.Digest)
	c.Bytes(&d.Changes, MaxInline)
}

// MaxDrafts bounds the drafts that a witness keeps: two at each number of a window.
const MaxDrafts = 2 * cosign.Window

// Lodge asks a witness to keep a draft, and its payload, until its number is published. The answer
// is [Lodged] to a replica, and [Kept] to a witness.
type Lodge struct{ Draft }

func (m *Lodge) Code(c *Codec) { m.code(c) }

// Lodged says that a draft and its payload are on the sender's disk.
type Lodged struct {
	Number uint64
	Tag    [8]byte // see [Draft.Tag]
	// Inquired is the highest term of a leader whose inquiry the sender has answered, perhaps without this draft.
	Inquired uint64
}

func (m *Lodged) Code(c *Codec) {
	Number(c, &m.Number)
	c.Fixed(m.Tag[:])
	Number(c, &m.Inquired)
}

// PassOn asks a witness to send a [Lodge] to others, who have not answered the leader, and to bring back their answers.
type PassOn struct {
	Draft
	To []int // roster indices
}

func (m *PassOn) Code(c *Codec) {
	m.code(c)
	c.group(&m.To)
}

// Kept is a [Lodged] that goes by way of another witness, and so is signed with the keeper's transport key.
type Kept struct {
	Lodged
	Keeper    int // its roster index
	Signature [ed25519.SignatureSize]byte
}

// Signed returns what the keeper of d signs. Nothing else that its key signs begins so.
func (m *Kept) Signed(d *Draft) []byte {
	return fmt.Appendf(nil, "halden-kept/v1\ninquired %d\n%s", m.Inquired, d.Signed())
}

func (m *Kept) Code(c *Codec) {
	m.Lodged.Code(c)
	Number(c, &m.Keeper)
	c.Fixed(m.Signature[:])
}
