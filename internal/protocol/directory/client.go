package directory

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Config configures a [Client].
type Config struct {
	Roster       *cosign.Roster
	Replicas     []core.Peer
	Address      string // where others can reach this witness
	TransportKey ed25519.PrivateKey
	// NextTransportKey, if not nil, takes over under the first roster that lists it.
	NextTransportKey ed25519.PrivateKey
}

// A Client keeps the replicas informed of where a witness is, and finds its peers.
// It is a deterministic part of a core.Machine.
type Client struct {
	env      core.Env
	config   Config
	roster   *cosign.Roster
	key      ed25519.PrivateKey // the one that it lists
	hello    wire.Hello         // the fields that are the same for every replica
	hindered bool               // see [Client.SetHindered]
	keyless  bool               // see [Client.SetKeyless]

	replicas []*replica    // never empty; those of the configuration first
	gossip   []core.Peer   // the peers that the witness gossips with
	asked    time.Time     // when the last new proposal came
	interval time.Duration // see [Client.Interval]
	addressCache
}

// NewClient returns the client for the witness env.Self.
func NewClient(env core.Env, config Config) *Client {
	c := &Client{env: env, config: config, asked: env.Clock.Now(), interval: wire.DefaultInterval}
	c.addressCache = addressCache{known: map[core.Peer]wire.Contact{}, wanted: map[core.Peer]*want{}, urgent: lookupPace{burst: urgentBurst}, turn: env.Rand.IntN(len(config.Replicas))}
	contact := wire.Contact{Name: string(env.Self), Address: config.Address, Time: max(0, env.Clock.Wall().UnixMilli())}
	c.hello = wire.Hello{Contact: contact, Boot: env.Rand.Uint64(), Release: wire.ReleaseCalled(env.Release)}
	for _, p := range config.Replicas {
		c.replicas = append(c.replicas, &replica{peer: p})
	}
	c.SetRoster(config.Roster)
	c.keep()
	return c
}

// Roster returns the roster that signs the next statement.
func (c *Client) Roster() *cosign.Roster { return c.roster }

// SetRoster replaces that roster, and signs the witness's contact with the key that it lists.
func (c *Client) SetRoster(r *cosign.Roster) {
	if c.roster == r {
		return
	}
	c.roster = r
	i, listed := r.Index(string(c.env.Self))
	key, before := c.config.TransportKey, c.hello.Contact
	c.hello.NextKey = nil
	for _, held := range []ed25519.PrivateKey{key, c.config.NextTransportKey} {
		switch {
		case held == nil || !listed:
		case r.Witnesses[i].TransportKey.Equal(held.Public()):
			key = held
		default:
			c.hello.NextKey = held.Public().(ed25519.PublicKey)
		}
	}
	c.key = key
	contact := &c.hello.Contact
	copy(contact.Signature[:], c.Sign(contact.Message(r.Origin)))
	if *contact != before {
		c.tellAll()
	}
}

// Sign signs with the transport key that the roster lists.
func (c *Client) Sign(message []byte) []byte { return ed25519.Sign(c.key, message) }

// Head returns the witness's newest certified number.
func (c *Client) Head() uint64 { return c.hello.Head }

// SetStatus says whether the witness could sign now, and its newest certified number.
func (c *Client) SetStatus(able bool, head uint64) {
	if able != c.hello.Able {
		c.tellAll()
	}
	c.hello.Able, c.hello.Head = able, head
}

// SetHindered says whether a witness that is not listed would be unable to sign once it was. Its
// hellos then name no head, so no replica of any release counts it as ready for a handover.
func (c *Client) SetHindered(hindered bool) {
	if hindered != c.hindered {
		c.tellAll()
	}
	c.hindered = hindered
}

// SetKeyless says whether the roster in office lists none of the witness's keys.
func (c *Client) SetKeyless(keyless bool) {
	if keyless != c.keyless {
		c.tellAll()
	}
	c.keyless = keyless
}

// Replicas returns those of the configuration, and those that the witness has heard of since.
func (c *Client) Replicas() (all []core.Peer) {
	for _, r := range c.replicas {
		all = append(all, r.peer)
	}
	return all
}

// RoundTrip returns the round trip to the nearest replica, or 0 if none has been measured.
func (c *Client) RoundTrip() (least time.Duration) {
	for _, r := range c.replicas {
		if r.roundTrip > 0 && (least == 0 || r.roundTrip < least) {
			least = r.roundTrip
		}
	}
	return least
}

// Interval returns the time between statements that a replica has last named, or until then the default.
func (c *Client) Interval() time.Duration { return c.interval }

// Asked notes that a new proposal has come, and so that the leader knows of this witness. One that
// is keyless cannot answer it, and has only its hellos to show that it lives.
func (c *Client) Asked() {
	if !c.keyless {
		c.asked = c.env.Clock.Now()
	}
}

// SetGossipPeers replaces the witnesses that can always reach this one, as the replicas can.
func (c *Client) SetGossipPeers(peers []core.Peer) {
	c.gossip = slices.Clone(peers)
	c.keep()
}

func (c *Client) keep() {
	peers := slices.Clone(c.gossip)
	for _, r := range c.replicas {
		peers = append(peers, r.peer)
	}
	c.env.Net.Keep(peers)
}

// Receive reports whether it has dealt with a message. It greets a replica
// that was added after the witness was configured when that first speaks.
func (c *Client) Receive(from core.Peer, m wire.Message) bool {
	if !from.IsReplica() {
		return false
	}
	r := c.replica(from)
	switch m := m.(type) {
	case *wire.Echo:
		r.measured(m.RoundTrip)
	case *wire.Welcome:
		c.interval = cmp.Or(time.Duration(m.IntervalNS), wire.DefaultInterval)
		c.onWelcome(r)
	case *wire.Rally:
		c.onRally(core.Peer(m.Replica))
	case *wire.Addresses:
		c.Meet(m.Contacts)
	default:
		return false
	}
	return true
}

// Wake does what is due, and returns when there will be more.
func (c *Client) Wake() time.Time {
	now := c.env.Clock.Now()
	next := c.lookUp(now)
	for _, r := range c.replicas {
		next = core.Earliest(next, c.greet(r, now))
	}
	return next
}
