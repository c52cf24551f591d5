package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

func init() {
	register(70, Paced, new(RelayDraft), Rule{From: Replicas, Size: MaxSize, Work: Signature})
	// Tag 71 is taken: a witness of version 8 answers [Lodge.WantsKey] with it.
	register(72, Datagram, new(KeeperTag), Rule{From: Witnesses, Size: 32, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 20000}})
	register(73, Datagram, new(KeeperTags), Rule{From: Witnesses, Size: 16 + MaxGroup*20, Work: Transfer, Rate: Rate{Sure: 100, Each: 1000, All: 20000}})
}

// FirstRelayedDrafts is the first version whose witnesses take their [TagKey] from the leader.
const FirstRelayedDrafts = 9

// RelayDraft asks a witness to keep a draft, to pass it on to a group, and to bring back their tags.
type RelayDraft struct {
	Lodge
	Group []int // roster indices
}

func (m *RelayDraft) Code(c *Codec) {
	c.group(&m.Group)
	m.Lodge.Code(c)
}

// A TagKey is a secret that a leader has sent to one witness. With it the witness
// answers by way of a relay, who can withhold the answer but cannot make one up.
type TagKey [16]byte

// For returns the key of the named witness. k is the secret of the replicas.
func (k TagKey) For(witness string) TagKey {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(witness))
	return TagKey(mac.Sum(nil))
}

// A Tag shows a leader that the holder of a [TagKey] has answered one [Lodge].
type Tag [16]byte

// Equal takes a time that shows nothing of either tag.
func (t Tag) Equal(other Tag) bool { return hmac.Equal(t[:], other[:]) }

// Tag returns the answer that the draft is on disk. It covers the ballot and the statement themselves,
// since a witness that has the draft already does not check the signature.
func (k TagKey) Tag(m *Lodge) Tag {
	var numbers []byte
	for _, n := range []uint64{m.Nonce, m.Ballot.Generation, m.Ballot.Count, m.Ballot.Random, m.Ballot.Sub} {
		numbers = binary.BigEndian.AppendUint64(numbers, n)
	}
	mac := hmac.New(sha256.New, k[:])
	mac.Write(numbers)
	mac.Write(m.Statement)
	return Tag(mac.Sum(nil))
}

// KeeperTag answers a relayed [Lodge]. A sender that has no key uses the zero one.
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
