// Package access decides which other replicas a replica hears.
//
// The transport lets in any replica for which the authority's key has vouched within the week, also one that has been removed since,
// and that credential lies in the data folder. So a replica is heard only for a reason that is at most 10 s old: it was listed when
// this one followed a leader, or it has shown that it has the authority's key itself.
//
// The door is [Guard.Admit], [Guard.NoteListed], [Guard.OnChallenge] and [Guard.OnProof].
package access

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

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
	return append([]byte(signer.ProbeMessage), hash[:]...)
}

// theftText is the same for a replica at which a theft is declared.
func (g *Guard) theftText(prover core.Peer, nonce uint64) []byte {
	return challengeText(prover+" declares "+core.Peer(g.config.Theft.ID().String()), nonce)
}

// Config is what a [Guard] needs of its replica.
type Config struct {
	Env    core.Env
	Signer *signer.Signer
	Peers  *peers.Peers
	Theft  *cosign.Roster // the one that is to take office because the key is stolen, or nil

	MeetingLasts time.Duration // how long a listed replica that has spoken is waited for

	View       func() View
	IsOutsider func(core.Peer) bool       // it is neither listed, nor has any part in the leader's term
	Keys       func() []ed25519.PublicKey // the authority's key in office, and those that may have followed it
}

// A View is where the replica stands.
type View struct {
	Now             time.Time   // of its present step
	Others          []core.Peer // the other listed replicas
	Led             bool        // it leads, or follows a leader
	TheftIsDeclared bool
}

// A Guard knows which replicas count. It is a deterministic part of a [core.Machine].
type Guard struct {
	config     Config
	env        core.Env
	listedAt   time.Time                // when the list was last known to be a leader's
	challenges map[core.Peer]*challenge // to other replicas, in the last 10 s
}

// New returns a guard that has no reason yet to hear anybody.
func New(c Config) *Guard {
	return &Guard{config: c, env: c.Env, challenges: map[core.Peer]*challenge{}}
}

// Admit reports whether a replica's message counts, and may send that replica a challenge.
//
// While there is a leader, a replica asks one that is listed for no proof, so one whose ssh-agent hangs still counts.
// It hears no other, but for the leader's set. Without a leader it may not know who has joined or left.
func (g *Guard) Admit(from core.Peer, m wire.Message) bool {
	v := g.config.View()
	// After a theft, the list may name replicas that the thief has.
	listed := slices.Contains(v.Others, from) && !v.TheftIsDeclared
	age := v.Now.Sub(g.listedAt)
	if listed && age < renewAfter {
		return true
	}
	if from == g.env.Self || g.config.IsOutsider(from) && v.Led {
		return false
	}
	_, asks := m.(*wire.Challenge)
	return g.askForKey(from) || asks || listed && age < reasonLife
}

// NoteListed takes a time at which the list was a leader's. What a replica proved before its removal then counts no more.
func (g *Guard) NoteListed(at time.Time) {
	if at.After(g.listedAt) {
		g.listedAt = at
		maps.DeleteFunc(g.challenges, func(p core.Peer, _ *challenge) bool { return g.config.IsOutsider(p) })
	}
}

// askForKey asks a replica to show that it has the authority's key, before its last proof lapses. It reports whether that proof still holds.
func (g *Guard) askForKey(other core.Peer) bool {
	core.Assert(other != g.env.Self, "a replica does not challenge itself")
	now := g.env.Clock.Now()
	maps.DeleteFunc(g.challenges, func(_ core.Peer, c *challenge) bool { return now.Sub(c.since) > reasonLife })
	c := g.challenges[other]
	if c == nil {
		c = new(challenge)
		g.challenges[other] = c
	}
	if now.Sub(c.since) > renewAfter {
		c.nonce, c.since = g.env.Rand.Uint64(), now
	}
	core.Assert(!c.provenAt.After(c.since), "no nonce is signed before it is asked for")
	if c.provenAt != c.since && !now.Before(c.askAt) {
		c.askAt, c.open = now.Add(challengeEvery), true
		g.env.Net.Send(&wire.Challenge{Nonce: c.nonce}, other)
	}
	return now.Sub(c.provenAt) < reasonLife
}

// HasProved reports whether a replica that is being challenged has shown that it has the authority's key.
func (g *Guard) HasProved(p core.Peer) bool {
	c := g.challenges[p]
	return c != nil && !c.provenAt.IsZero()
}

// IsMeeting reports whether a listed replica has just spoken, and has yet to be heard. It may be the leader.
func (g *Guard) IsMeeting() bool {
	v := g.config.View()
	return slices.ContainsFunc(v.Others, func(p core.Peer) bool {
		n, _ := g.config.Peers.Last(p)
		c := g.challenges[p]
		return n.AsOf.IsZero() && c != nil && v.Now.Sub(c.since) < g.config.MeetingLasts
	})
}

// OnChallenge answers once the signature is ready. The challenge is repeated until then. Of two keys
// it takes either, since it cannot tell on which side of a handover the other replica is.
func (g *Guard) OnChallenge(from core.Peer, nonce uint64) {
	keys := g.config.Signer.Keys()
	key := keys[0]
	if len(keys) > 1 {
		key = keys[g.env.Rand.IntN(len(keys))]
	}
	text := challengeText(g.env.Self, nonce)
	// After the handover it may meet both: replicas that still go by the declaration, and those that have only the new key.
	if g.config.View().TheftIsDeclared || g.config.Theft != nil && g.env.Rand.IntN(2) == 0 {
		key, text = keys[1], g.theftText(g.env.Self, nonce)
	}
	if signature, ready := key.TrySign(text); ready {
		proof := new(wire.Proof)
		copy(proof.Signature[:], signature)
		g.env.Net.Send(proof, from)
	}
}

// OnProof takes the key of the roster in office, or one that may have followed it. It checks
// one proof for each time that it has asked, or a stranger could keep the replica's thread busy.
func (g *Guard) OnProof(from core.Peer, m *wire.Proof) {
	c := g.challenges[from]
	if c == nil || !c.open {
		return
	}
	c.open = false
	if next := g.config.Theft; next != nil && ed25519.Verify(next.AuthorityKey(), g.theftText(from, c.nonce), m.Signature[:]) {
		c.provenAt = c.since
	}
	if !g.config.View().TheftIsDeclared && slices.ContainsFunc(g.config.Keys(), func(key ed25519.PublicKey) bool {
		return ed25519.Verify(key, challengeText(from, c.nonce), m.Signature[:])
	}) {
		c.provenAt = c.since
	}
}
