package transport

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The roster lists no replicas, so each makes a transport key of its own, and the
// authority's key vouches for that. It is asked at the start and once a day, and the transport never
// holds it. A transport key that its replica has given up is of use for a week at most.
const (
	credentialLasts = 7 * 24 * time.Hour
	renewAfter      = 24 * time.Hour
	// renewRefusedAfter takes the place of renewAfter when a peer says that it has refused the credential.
	renewRefusedAfter = 10 * time.Second

	clockSlack = time.Minute // by which a replica's clock may be ahead of a peer's

	maxEndorsements = 2 // by the present key and the next
)

// A credential is a replica's public transport key, with the authority's word for it.
type credential struct {
	name         string // a [core.Peer]
	key          [ed25519.PublicKeySize]byte
	endorsements []endorsement
}

// An endorsement is a signature of [credential.text] by a key of the authority.
type endorsement struct {
	expires   int64 // Unix seconds
	signature [ed25519.SignatureSize]byte
}

// Code implements [wire.Message], for packets and files.
func (m *credential) Code(c *wire.Codec) {
	c.String(&m.name, wire.MaxName)
	c.Fixed(m.key[:])
	wire.List(c, &m.endorsements, maxEndorsements, func(e *endorsement) {
		wire.Number(c, &e.expires)
		c.Fixed(e.signature[:])
	})
}

func (m *credential) peer() core.Peer { return core.Peer(m.name) }

// text is what the authority signs. A checkpoint has a number on its second line, so
// the one cannot be taken for the other.
func (m *credential) text(expires int64) []byte {
	return fmt.Appendf(nil, "halden-replica-key/v1\nreplica %q\nkey %x\nexpires %d\n", m.name, m.key, expires)
}

// endorsedBy returns the endorsement of that authority, or else one that has long expired.
func (m *credential) endorsedBy(authority ed25519.PublicKey) endorsement {
	for _, e := range m.endorsements {
		if ed25519.Verify(authority, m.text(e.expires), e.signature[:]) {
			return e
		}
	}
	return endorsement{}
}

func (e endorsement) left(now time.Time) time.Duration { return time.Unix(e.expires, 0).Sub(now) }

// madeWithin reports whether e is dated at most so long ago, and not in the future.
func (e endorsement) madeWithin(d time.Duration, now time.Time) bool {
	age := credentialLasts - e.left(now)
	return e != endorsement{} && age >= 0 && age <= d
}

func (m *credential) equal(other *credential) bool {
	return m.name == other.name && m.key == other.key && slices.Equal(m.endorsements, other.endorsements)
}

// A held is another replica's credential, and what this node makes of it.
type held struct {
	credential
	believedUntil time.Time // when the last endorsement by an admitted authority expires
	// refreshAt is when to ask for a newer one: after half of the endorsement's life, or
	// at once if the newest roster's authority has made none.
	refreshAt time.Time
	vouchedAt []time.Time // by each admitted authority, newest first; zero if that has not endorsed it
}

// judge verifies c against authorities, of which the first is the newest.
func judge(c credential, authorities []ed25519.PublicKey) held {
	h := held{credential: c, vouchedAt: make([]time.Time, len(authorities))}
	for i, authority := range authorities {
		e := c.endorsedBy(authority)
		expires := time.Unix(e.expires, 0)
		if i == 0 {
			h.refreshAt = expires.Add(-credentialLasts / 2)
		}
		if e != (endorsement{}) {
			h.vouchedAt[i] = expires.Add(-credentialLasts)
		}
		if expires.After(h.believedUntil) {
			h.believedUntil = expires
		}
	}
	return h
}

// outdates reports whether h shows that its replica has given up the key of other: the newest authority that
// has vouched for both did so later for h's. A date in the future came from a wrong clock, and shows nothing.
func (h held) outdates(other held, now time.Time) bool {
	for i, at := range h.vouchedAt {
		if !at.IsZero() && !other.vouchedAt[i].IsZero() {
			return h.key != other.key && other.vouchedAt[i].Before(at) && !at.After(now.Add(clockSlack))
		}
	}
	return false
}
