package witness

import (
	"encoding/binary"
	"math/rand/v2"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A tagKey is the secret that the witness shares with one leader. It is only in memory, so no
// other process with the witness's key or folder can answer for this one.
type tagKey struct {
	wire.TagKey
	leader core.Peer // the only one that has been given it; "" before the first
}

// giveTo returns the key for that leader and ballot. It draws a new one unless they were the last to ask.
func (k *tagKey) giveTo(leader core.Peer, b wire.Ballot, random *rand.Rand) wire.TagKey {
	if k.leader != leader || k.Ballot != b {
		k.leader, k.Ballot = leader, b
		binary.LittleEndian.PutUint64(k.Secret[:8], random.Uint64())
		binary.LittleEndian.PutUint64(k.Secret[8:], random.Uint64())
	}
	return k.TagKey
}

// tag is zero unless the leader of m has the key.
func (k *tagKey) tag(m *wire.Lodge) wire.Tag {
	if k.leader == "" || k.Ballot != m.Ballot {
		return wire.Tag{}
	}
	return k.Tag(m)
}
