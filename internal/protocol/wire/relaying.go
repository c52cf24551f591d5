package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

func init() {
	register(70, Paced, new(RelayDraft), Rule{From: Replicas, Size: MaxSize, Work: Signature})
	register(71, Datagram, new(KeeperKey), Rule{From: Witnesses, Size: 128, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 20000}})
	register(72, Datagram, new(KeeperTag), Rule{From: Witnesses, Size: 32, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 20000}})
	register(73, Datagram, new(KeeperTags), Rule{From: Witnesses, Size: 16 + MaxGroup*20, Work: Transfer, Rate: Rate{Sure: 100, Each: 1000, All: 20000}})
}

// FirstRelayedDrafts is the first version whose witnesses relay drafts.
const FirstRelayedDrafts = 8

// RelayDraft asks a witness to keep a draft, to pass it on to a group, and to bring back their tags.
type RelayDraft struct {
	Lodge
	Group []int // roster indices
}

func (m *RelayDraft) Code(c *Codec) {
	c.group(&m.Group)
	m.Lodge.Code(c)
}

// A TagKey is a secret that a witness has given to one leader, under one ballot. With it the
// witness answers by way of a relay, who can withhold the answer but cannot make one up.
type TagKey struct {
	Ballot Ballot
	Secret [16]byte
}

// A Tag shows a leader that the holder of a [TagKey] has answered one [Lodge].
type Tag [16]byte

// Equal takes a time that shows nothing of either tag.
func (t Tag) Equal(other Tag) bool { return hmac.Equal(t[:], other[:]) }

// Tag returns the answer that the draft is on disk. The key must be that of its ballot.
// The tag covers the statement itself, since a witness that has the draft already does not check the signature.
func (k *TagKey) Tag(m *Lodge) Tag {
	mac := hmac.New(sha256.New, k.Secret[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, m.Nonce))
	mac.Write(m.Statement)
	return Tag(mac.Sum(nil))
}

// KeeperKey is a [Lodged] for a leader that has asked for the sender's key.
type KeeperKey struct {
	Lodged
	TagKey
}

func (m *KeeperKey) Code(c *Codec) {
	m.Lodged.Code(c)
	m.Ballot.Code(c)
	c.Fixed(m.Secret[:])
}

// KeeperTag answers a relayed [Lodge]. Its tag is zero if the sender has given that leader no key.
type KeeperTag struct {
	Nonce uint64
	Tag   Tag
}

func (m *KeeperTag) Code(c *Codec) {
	Number(c, &m.Nonce)
	c.Fixed(m.Tag[:])
}

// KeeperTags are all the answers that a relay has so far.
type KeeperTags struct {
	Nonce uint64
	Tags  []MemberTag
}

// A MemberTag is the answer of the witness at one roster index.
type MemberTag struct {
	Member int
	Tag    Tag
}

func (m *KeeperTags) Code(c *Codec) {
	Number(c, &m.Nonce)
	List(c, &m.Tags, MaxGroup, func(t *MemberTag) {
		Number(c, &t.Member)
		c.Fixed(t.Tag[:])
	})
}
