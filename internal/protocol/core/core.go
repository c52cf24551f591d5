// Package core is the boundary between Halden's protocol and the world.
//
// A witness and a replica are each a [Machine]: single-threaded code that
// starts no goroutine, and reaches the clock, the network, randomness and
// signatures only through an [Env] (and the disk only through a disk.FS). Given
// the same inputs, a machine does the same things in the same order. So the code
// that runs on real sockets is the code that the simulator replays from a seed.
//
// The easiest way to break this is to let the order of a map decide what is
// sent first. Sort the keys, or keep a slice.
package core

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// A Machine is a deterministic node.
type Machine interface {
	// Receive hands over a message from an authenticated, but possibly
	// dishonest, peer. The machine may keep m and must not change it.
	Receive(from Peer, m wire.Message)

	// Wake does the work that is due, and returns when, by [Clock.Now], there
	// will be more. The driver calls it at the start, after every burst of other
	// calls, and at the time returned, so it must be cheap when nothing is due.
	Wake() time.Time
}

// MaxBurst bounds the messages between two calls of Wake, so that timers are served under a flood.
// After a burst of so many, more are probably waiting.
const MaxBurst = 128

// An Env is all that a machine knows of the world.
type Env struct {
	Self    Peer         // this node's name
	Release string       // the name of the program's, which it tells the replicas
	Clock   Clock        // the steady clock and the wall clock
	Net     Net          // sends messages
	Crypto  Crypto       // checks and adds signatures
	Work    Work         // does the heavy computing
	Rand    *rand.Rand   // unpredictable to others, except in the simulator
	Log     *slog.Logger // for the operator; no decision depends on it
}

// A Peer names a node: a witness by its name in the roster, which outlasts its
// index and its keys, and a replica by "@" and its address.
type Peer string

// Replica names the replica that is reached at address.
func Replica(address string) Peer { return Peer("@" + address) }

// Witness names the witness at index i of r.
func Witness(r *cosign.Roster, i int) Peer { return Peer(r.Witnesses[i].Name) }

// IsReplica reports whether p is a replica, and so speaks for the authority.
func (p Peer) IsReplica() bool { return strings.HasPrefix(string(p), "@") }

// Role returns the one role that p has.
func (p Peer) Role() wire.Senders {
	if p.IsReplica() {
		return wire.Replicas
	}
	return wire.Witnesses
}

// A Clock tells two times, so that setting the date does not upset timers.
type Clock interface {
	// Now never jumps. It is for timeouts, and means nothing to other nodes.
	Now() time.Time
	// Wall is this machine's idea of the date, for ticks and stamps.
	Wall() time.Time
}

// A Net carries messages between authenticated peers. No method blocks.
type Net interface {
	// Send delivers m to each peer. Messages may be lost, repeated or reordered:
	// whoever needs an answer asks again. The caller must not change m afterwards.
	Send(m wire.Message, to ...Peer)

	// Locate says where a witness listens. One that has spoken can be answered without.
	Locate(p Peer, address string)

	// Keep replaces the set of peers that must be able to reach this node at any
	// time, also through a router that forgets idle paths.
	Keep(peers []Peer)

	// Probe measures the round trip to p. If p answers, the machine
	// receives a [wire.Echo] from it.
	Probe(p Peer)

	// Unpaced counts the bytes on the link that have left at a time of somebody else's choosing:
	// the [wire.LateRate] part of long answers, and the answers to strangers.
	Unpaced() int64

	// Written counts all the bytes that have been put on the link. What a peer holds back is not among them.
	Written() int64

	// Admit replaces the rosters whose witnesses and authorities are listened to.
	// Where they give a node different keys, those of the first are preferred.
	Admit(rosters ...*cosign.Roster)
}

// Retirement is how long a roster is still admitted after the next has taken over,
// so that its nodes can learn of that, and move to their new keys.
const Retirement = 2 * time.Minute

// Awaited returns later, unless it is nil or present has caught up with it.
func Awaited(later, present *cosign.Roster) *cosign.Roster {
	if later == nil || later.Generation <= present.Generation {
		return nil
	}
	return later
}

// Never is later than any time at which work is due.
var Never = time.Unix(1<<40, 0)

// Earliest returns the earliest of its arguments.
func Earliest(first time.Time, rest ...time.Time) time.Time {
	for _, t := range rest {
		if t.Before(first) {
			first = t
		}
	}
	return first
}
