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

// The transport lets in any replica for which the authority's key has vouched within the week, also one that has been removed since,
// and that credential lies in the data folder. So a replica is heard only for a reason that is at most 10 s old: it was listed when
// this one followed a leader, or it has shown that it has the authority's key itself.
const (
	reasonLife     = 10 * time.Second
	renewAfter     = reasonLife / 2
	challengeEvery = 50 * time.Millisecond
)

// A challenge is what one replica has been asked to sign.
type challenge struct {
	nonce    uint64
	since    time.Time // when it was first asked for that nonce
	askAt    time.Time // it is not asked again before this
	open     bool      // no proof has come since it was last asked
	provenAt time.Time // when it was first asked for the last nonce that it has signed, or zero
}

// challengeText names the replica that answers, so that no other can pass the answer off as its own.
func challengeText(prover core.Peer, nonce uint64) []byte {
	hash := cosign.LeafHash(append(binary.BigEndian.AppendUint64(nil, nonce), prover...))
	return append([]byte(ProbeMessage), hash[:]...)
}

// theftText is the same for a replica at which a theft is declared.
func (r *Replica) theftText(prover core.Peer, nonce uint64) []byte {
	return challengeText(prover+" declares "+core.Peer(r.config.Theft.ID().String()), nonce)
}

type access struct {
	listedAt   time.Time                // when the list was last known to be a leader's
	challenges map[core.Peer]*challenge // to other replicas, in the last 10 s
}

// hears reports whether a replica's message counts. While there is a leader, a replica asks one that is listed for no proof, so
// one whose ssh-agent hangs still counts. It hears no other, but for the leader's set. Without a leader it may not know who has joined or left.
func (r *Replica) hears(from core.Peer, m wire.Message) bool {
	r.now = r.env.Clock.Now()
	// After a theft, the list may name replicas that the thief has.
	listed := slices.Contains(r.others, from) && !r.TheftIsDeclared()
	age := r.now.Sub(r.access.listedAt)
	if listed && age < renewAfter {
		return true
	}
	if from == r.env.Self || r.isStranger(from) && r.led() {
		return false
	}
	_, asks := m.(*wire.Challenge)
	return r.hasKey(from) || asks || listed && age < reasonLife
}

// isStranger reports whether a replica is neither listed, nor has any part in the leader's term.
func (r *Replica) isStranger(p core.Peer) bool {
	return !slices.Contains(r.others, p) && p != r.standby.leader && (r.leading == nil || !slices.Contains(r.leading.audience, p)) &&
		!slices.ContainsFunc(r.standby.plan.Set, func(m wire.Member) bool { return m.Name == string(p) })
}

// noteListed takes a time at which the list was a leader's. What a replica proved before its removal then counts no more.
func (r *Replica) noteListed(at time.Time) {
	if at.After(r.access.listedAt) {
		r.access.listedAt = at
		maps.DeleteFunc(r.access.challenges, func(p core.Peer, _ *challenge) bool { return r.isStranger(p) })
	}
}

// hasKey reports whether a replica has lately shown that it has the authority's key, and asks it to before that lapses.
func (r *Replica) hasKey(other core.Peer) bool {
	now := r.env.Clock.Now()
	if r.access.challenges == nil {
		r.access.challenges = map[core.Peer]*challenge{}
	}
	maps.DeleteFunc(r.access.challenges, func(_ core.Peer, c *challenge) bool { return now.Sub(c.since) > reasonLife })
	c := r.access.challenges[other]
	if c == nil {
		c = new(challenge)
		r.access.challenges[other] = c
	}
	if now.Sub(c.since) > renewAfter {
		c.nonce, c.since = r.env.Rand.Uint64(), now
	}
	if c.provenAt != c.since && !now.Before(c.askAt) {
		c.askAt, c.open = now.Add(challengeEvery), true
		r.env.Net.Send(&wire.Challenge{Nonce: c.nonce}, other)
	}
	return now.Sub(c.provenAt) < reasonLife
}

// isMeeting reports whether a listed replica has just spoken, and has yet to be heard. It may be the leader.
func (r *Replica) isMeeting() bool {
	return slices.ContainsFunc(r.others, func(p core.Peer) bool {
		n, _ := r.peers.Last(p)
		c := r.access.challenges[p]
		return n.AsOf.IsZero() && c != nil && r.now.Sub(c.since) < turnFor
	})
}

// onChallenge answers once the signature is ready. The challenge is repeated until then. Of two keys
// it takes either, since it cannot tell on which side of a handover the other replica is.
func (r *Replica) onChallenge(from core.Peer, nonce uint64) {
	key, proof := r.keys[0], new(wire.Proof)
	if len(r.keys) > 1 {
		key = r.keys[r.env.Rand.IntN(len(r.keys))]
	}
	text := challengeText(r.env.Self, nonce)
	// After the handover it may meet both: replicas that still go by the declaration, and those that have only the new key.
	if r.TheftIsDeclared() || r.config.Theft != nil && r.env.Rand.IntN(2) == 0 {
		key, text = r.keys[1], r.theftText(r.env.Self, nonce)
	}
	if signature := r.signWith(key, text); signature != nil {
		copy(proof.Signature[:], signature)
		r.env.Net.Send(proof, from)
	}
}

// onProof takes the key of the roster in office, or one that may have followed it. It checks
// one proof for each time that it has asked, or a stranger could keep the replica's thread busy.
func (r *Replica) onProof(from core.Peer, m *wire.Proof) {
	c := r.access.challenges[from]
	if c == nil || !c.open {
		return
	}
	c.open = false
	if next := r.config.Theft; next != nil && ed25519.Verify(next.AuthorityKey(), r.theftText(from, c.nonce), m.Signature[:]) {
		c.provenAt = c.since
	}
	if !r.TheftIsDeclared() && slices.ContainsFunc(r.unretiredKeys(), func(key ed25519.PublicKey) bool {
		return ed25519.Verify(key, challengeText(from, c.nonce), m.Signature[:])
	}) {
		c.provenAt = c.since
	}
}

func (r *Replica) unretiredKeys() (keys []ed25519.PublicKey) {
	for _, o := range []*cosign.Roster{r.head.Roster, r.next, core.Awaited(r.config.Later, r.head.Roster)} {
		if o != nil {
			keys = append(keys, o.AuthorityKey())
		}
	}
	if r.config.NextKey != nil {
		keys = append(keys, r.config.NextKey.Public().(ed25519.PublicKey))
	}
	return keys
}
