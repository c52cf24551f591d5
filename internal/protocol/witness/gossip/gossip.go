// Package gossip has witnesses compare their heads, stamps and evidence, so that two views of the log meet.
//
// A [Gossiper] takes a turn every second or two, and is given the gossip of its peers. It shows every stamp that it is
// told of to package evidence, and decides nothing about signing.
//
//   - exchange.go talks with a few peers from the witness's sample;
//   - calls.go reaches further: the peers of the roll call, and a roster that no longer lists the witness;
//   - clocks.go compares the peers' clocks with the witness's.
package gossip

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/protocol/witness/rollcall"
	"halden.example/halden/internal/store/ledger"
)

const (
	// MaxPeers is how many peers a witness gossips with, one at each turn. They are few, because a new peer costs a lookup and a key.
	MaxPeers = 4
	// RotateEvery is how many turns pass before the oldest peer is replaced, so that dead and dishonest ones do not last.
	RotateEvery = 20

	// AlarmAfter is how long a statement may be pending before the operator hears, and calls go to the whole book.
	AlarmAfter = 10 * time.Second
)

// Config is what a [Gossiper] needs of its witness.
type Config struct {
	Directory *directory.Client
	RollCalls *rollcall.Caller
	Evidence  *evidence.Collector
	Budget    *budget.Budget

	View            func() View
	Votes           func() []*cosign.Stamp                             // that the witness has signed past its head
	Sample          func(i int) (peer core.Peer, answered bool)        // a member of the witness's sample
	RootAt          func(number uint64) (root cosign.Hash, known bool) // of the published log
	SendCertificate func(to core.Peer, number uint64)
}

// A View is where the witness stands in the log.
type View struct {
	Head      *ledger.Tip
	Published uint64       // the number of the newest certificate verified; at least that of Head
	LastStamp cosign.Stamp // of the last statement signed, or found valid
}

// A Turn says how things stand at one of the witness's rounds of chores.
type Turn struct {
	Number     int           // one more than at the last turn
	Pending    time.Duration // how long the oldest valid statement has been uncertified
	Sampled    bool          // enough of the sample has answered
	SampleSize int           // if so, its members
	Leaving    bool          // the witness does not sign for the roster in office, which still listens to the last one
}

// A Gossiper does a witness's gossip. It is a deterministic part of a [core.Machine].
type Gossiper struct {
	env    core.Env
	config Config
	roster *cosign.Roster // in office

	peers       []core.Peer // of roster, oldest first; at most MaxPeers, and never the witness itself
	cursor      int         // in the sample, where the next peer is looked for
	peersCalled int         // counts the calls of [Gossiper.callNextPeer]
	newcomers   []core.Peer // see [Gossiper.tellNewcomers]

	offsets []clockReading // the latest of each of a few peers, oldest first
	shared  bool           // evidence has been sent to a peer in this turn
}

// New returns a gossiper that waits for [Gossiper.SetRoster].
func New(env core.Env, config Config) *Gossiper { return &Gossiper{env: env, config: config} }

// SetRoster is for a roster that has taken office.
func (g *Gossiper) SetRoster(roster *cosign.Roster) {
	g.roster = roster
	g.peers = nil
}

// Peers returns those that the witness gossips with. The caller must not change them.
func (g *Gossiper) Peers() []core.Peer { return g.peers }

// TakeTurn sends one turn's gossip.
func (g *Gossiper) TakeTurn(turn Turn) {
	g.shared = false
	g.choosePeers(turn)
	g.check()
	g.tellNextPeer(turn)
	g.callNextPeer(turn)
	if turn.Leaving {
		g.tellNewcomers()
	}
}

func (g *Gossiper) check() {
	core.Assert(len(g.peers) <= MaxPeers, "a witness gossips with a few peers")
	for _, peer := range g.peers {
		_, listed := g.roster.Index(string(peer))
		core.Assert(listed && peer != g.env.Self, "a witness gossips with others of the roster in office")
	}
}
