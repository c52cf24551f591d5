package gossip

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness/evidence"
)

// Two sides of a split know an honest witness in common: see knowsAThreshold in the start-up rules. This file makes evidence
// of that. Each witness tells all of its roll call, in turn, what it has signed. And each remembers the
// stamps that it is told of, and passes them on, for the one in common may have been shown neither statement.

const (
	// callPeerEvery is how many turns of gossip pass between two calls while statements get their certificates.
	callPeerEvery = 10
	// Once one has been pending for stuckAfter, there is a call at each turn.
	stuckAfter = 3 * time.Second
	// With bookCalls at each turn, two lone signers among 2,000 have told one honest witness within a minute, 999 times in 1,000.
	bookCalls = 3
)

// callNextPeer calls on the next peer of the roll call. Each new peer costs a key, so it draws from the
// whole book only while a statement has long been pending, as one of any two rivals will be.
func (g *Gossiper) callNextPeer(turn Turn) {
	r := g.config.RollCalls.Present()
	switch {
	case !r.Complete() || len(r.Located()) == 0:
	case turn.Pending >= AlarmAfter && r.BookIsProved():
		for calls := 0; calls < bookCalls; {
			i := g.env.Rand.Int32N(int32(len(r.Roster().Witnesses)))
			if address := r.AddressOf(i); address != "" {
				g.callOn(core.Witness(r.Roster(), int(i)), address)
				calls++
			}
		}
	case turn.Pending >= stuckAfter || turn.Number%callPeerEvery == 0:
		g.peersCalled++
		i := r.Located()[g.peersCalled%len(r.Located())]
		g.callOn(core.Witness(r.Roster(), int(i)), r.AddressOf(i))
	}
}

// callOn shows a peer the head, and every vote past it.
func (g *Gossiper) callOn(peer core.Peer, address string) {
	if !g.config.Directory.Known(peer) {
		g.env.Net.Locate(peer, address)
	}
	g.env.Net.Send(g.Message(), peer)
	last := g.config.View().LastStamp
	for _, vote := range g.config.Votes() {
		if !evidence.SameClaim(vote, &last) {
			g.show(peer, vote)
		}
	}
}

// show sends a stamp as gossip that needs no answer.
func (g *Gossiper) show(peer core.Peer, s *cosign.Stamp) {
	view := g.Message()
	view.Stamp, view.Reply = *s, true
	g.env.Net.Send(view, peer)
}

// tellNewcomers is for a witness that the roster in office does not list, and with which nobody gossips. For as long as
// that roster listens to it, it sends its evidence to a few of them at each turn, and looks up the next few.
func (g *Gossiper) tellNewcomers() {
	if g.config.Evidence.Fingerprint() == 0 {
		return
	}
	for _, newcomer := range g.newcomers {
		if g.config.Directory.CanVisit(newcomer) {
			g.config.Evidence.Share(newcomer)
		}
	}
	g.newcomers = nil
	for peers := core.ShuffledPeers(g.env, g.roster); len(g.newcomers) < min(MaxPeers, len(peers)); {
		g.newcomers = append(g.newcomers, core.Witness(g.roster, int(peers[len(g.newcomers)])))
	}
	g.config.Directory.Visit(g.newcomers...)
}
