package gossip

import (
	"slices"

	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// choosePeers takes peers in turn from those who answered the sample. They
// were drawn by the witness's own chance, and their addresses are known: if each
// new peer were looked up, the authority could veto those on the far side of a
// split until none was left.
func (g *Gossiper) choosePeers(turn Turn) {
	if _, listed := g.roster.Index(string(g.env.Self)); !listed || !turn.Sampled {
		return
	}
	if len(g.peers) == MaxPeers && turn.Number%RotateEvery == 0 {
		g.peers = slices.Delete(g.peers, 0, 1)
	}
	// One at a time, to spare the replicas after a restart of everything.
	had := len(g.peers)
	want := min(had+1, MaxPeers, len(g.roster.Witnesses)-1)
	add := func(p core.Peer) {
		if _, listed := g.roster.Index(string(p)); listed && p != g.env.Self && !slices.Contains(g.peers, p) {
			g.peers = append(g.peers, p)
		}
	}
	for i := 0; i < turn.SampleSize && len(g.peers) < want; i++ {
		if peer, answered := g.config.Sample(g.cursor % turn.SampleSize); answered {
			add(peer)
		}
		g.cursor++
	}
	for len(g.peers) < want { // too few have answered
		add(core.Witness(g.roster, g.env.Rand.IntN(len(g.roster.Witnesses))))
	}
	if len(g.peers) > had {
		g.config.Directory.Locate(g.peers[had:]...) // they may have moved
		g.config.Directory.SetGossipPeers(g.peers)
	}
}

func (g *Gossiper) tellNextPeer(turn Turn) {
	if len(g.peers) > 0 {
		peer := g.peers[turn.Number%len(g.peers)]
		if !g.config.Directory.Known(peer) {
			g.config.Directory.Locate(peer)
		}
		g.env.Net.Send(g.Message(), peer)
		g.showRival(peer)
		if reports := g.config.Evidence.StampReports(); len(reports) > 0 {
			g.show(peer, reports[turn.Number/len(g.peers)%len(reports)])
		}
	}
}

// showRival shows a rival to a peer, which may have the published statement's stamp where nobody has a certificate.
func (g *Gossiper) showRival(peer core.Peer) {
	half := g.config.Evidence.DrawRival()
	switch {
	case half == nil:
	case len(half.Stamps) > 0:
		g.show(peer, &half.Stamps[0])
	default:
		g.env.Net.Send(&wire.Published{Certificate: half.Certificates[0]}, peer)
	}
}

// Message returns what the witness tells a peer.
func (g *Gossiper) Message() *wire.Gossip {
	own := g.config.View()
	return &wire.Gossip{
		Wall: g.env.Clock.Wall().UnixMilli(), Published: own.Head.Number, Root: own.Head.Root,
		Stamp: own.LastStamp, Evidence: g.config.Evidence.Fingerprint(),
	}
}

// Receive holds a peer's view against the witness's, and answers where they differ.
func (g *Gossiper) Receive(from core.Peer, m *wire.Gossip) {
	g.noteClock(from, m.Wall)
	if !g.config.Evidence.Contradict(&m.Stamp) {
		g.config.Budget.Fine(from, budget.Forgery)
	}
	g.config.Evidence.NoteStampReport(from, &m.Stamp)
	own := g.config.View()
	switch root, known := g.config.RootAt(m.Published); {
	case m.Published > own.Head.Number:
		// The peer will see that this witness is behind, and send its certificate.
		if m.Published > own.Published && !m.Reply {
			reply := g.Message()
			reply.Reply = true
			g.env.Net.Send(reply, from)
		}
	case known && root != m.Root && m.Published > 0:
		g.config.SendCertificate(from, m.Published) // with its own, that makes evidence
	case m.Published < own.Head.Number:
		g.config.SendCertificate(from, own.Head.Number)
	}
	if m.Evidence != g.config.Evidence.Fingerprint() && !g.shared {
		g.shared = g.config.Evidence.Share(from)
	}
}

// RemindReplica repeats the evidence to a replica. Of all the witnesses that call it in one turn, only a few do so.
func (g *Gossiper) RemindReplica(replica core.Peer) {
	if g.config.Evidence.Fingerprint() != 0 && g.env.Rand.IntN(len(g.roster.Witnesses)) < MaxPeers {
		g.config.Evidence.Share(replica)
	}
}
