package authority

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A credential shows only that the authority's key vouched for a replica within the week, and it
// lies in the data folder. So a replica that no list names must show that it has the key itself, now.
const (
	challengeEvery = 50 * time.Millisecond
	challengeLife  = time.Minute // and that of its proof
)

// A challenge is what one stranger has been asked to sign.
type challenge struct {
	nonce  uint64
	since  time.Time // when it was first asked
	askAt  time.Time // it is not asked again before this
	open   bool      // no proof has come since it was last asked
	proven bool
}

// challengeText names the replica that answers, so that no other can pass the answer off as its own.
func challengeText(prover core.Peer, nonce uint64) []byte {
	hash := cosign.LeafHash(append(binary.BigEndian.AppendUint64(nil, nonce), prover...))
	return append([]byte(ProbeMessage), hash[:]...)
}

// hasKey reports whether a stranger has lately shown that it has the authority's key, and if not, asks it to.
func (r *Replica) hasKey(stranger core.Peer) bool {
	now := r.env.Clock.Now()
	maps.DeleteFunc(r.challenges, func(_ core.Peer, c *challenge) bool { return now.Sub(c.since) > challengeLife })
	c := r.challenges[stranger]
	if c == nil {
		c = &challenge{nonce: r.env.Rand.Uint64(), since: now}
		r.challenges[stranger] = c
	}
	if !c.proven && !now.Before(c.askAt) {
		c.askAt, c.open = now.Add(challengeEvery), true
		r.env.Net.Send(&wire.Challenge{Nonce: c.nonce}, stranger)
		r.log.ListenLonger()
	}
	return c.proven
}

// onChallenge answers once the signature is ready. The challenge is repeated until then.
func (r *Replica) onChallenge(from core.Peer, nonce uint64) {
	proof := new(wire.Proof)
	if copy(proof.Signature[:], r.sign(r.head.Roster, challengeText(r.env.Self, nonce))) > 0 {
		r.env.Net.Send(proof, from)
	}
}

// onProof takes the key of the roster in office, or of one that may have followed it. It checks
// one proof for each time that it has asked, or a stranger could keep the replica's thread busy.
func (r *Replica) onProof(from core.Peer, m *wire.Proof) {
	c := r.challenges[from]
	if c == nil || !c.open {
		return
	}
	c.open = false
	rosters := []*cosign.Roster{r.head.Roster, r.next, core.Awaited(r.config.Later, r.head.Roster)}
	c.proven = slices.ContainsFunc(rosters, func(o *cosign.Roster) bool {
		return o != nil && ed25519.Verify(o.AuthorityKey(), challengeText(from, c.nonce), m.Signature[:])
	})
}
