package authority

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

// Changes that are in no segment ride with their statement. A message that the leader sends to
// everyone is one packet, and has room for a few hundred bytes of them. A draft that goes by the
// relays has room for all that a quiet zone has, which then needs no stream.
const (
	// maxRiders keeps a relay of 50 Mbit/s busy for about 45 ms.
	maxRiders = 6 << 10
	// besideProposal is the length of the changes, and the group that the tree gives a relay.
	besideProposal = 110
)

// relays returns the tree, if it may carry drafts at all.
func (r *Replica) relays() *tree.Root {
	if r.version.InUse() < wire.FirstRelayedDrafts || !r.root.Delivers(r.leading.term.Roster) {
		return nil
	}
	return r.root
}

// roomInDraft returns how many bytes of changes the next draft can carry beyond one packet. A witness
// that misses the draft fetches all the statement's changes, so there is none beside large segments.
func (g *leader) roomInDraft() int {
	room := maxRiders - bytesOf(g.segments)
	if room <= 0 || !g.term.MayDeliver() {
		return 0
	}
	return room
}

// mayRide reports whether so many bytes of new changes need no segment.
func (g *leader) mayRide(size int) bool {
	return size <= piggybackRoom || size <= g.roomInDraft()*3/4 // more may come before the draft
}

// roomBeside returns how many bytes of changes a proposal of p can carry in one packet.
func (r *Replica) roomBeside(p payload, handover *cosign.Handover) int {
	top, longest := r.top(), cosign.Digest{Size: cosign.MaxBatch}
	s := cosign.Statement{Origin: top.Origin, Number: top.Number + cosign.Window, Changes: longest, Handover: handover, Limit: max(top.Limit, r.leading.limit)}
	if p.batch != nil || handover != nil {
		s.Batch = cosign.Digest{Size: s.Limit.Batch()}
	}
	stamp := cosign.Stamp{Checkpoint: cosign.Checkpoint{Origin: s.Origin, Number: s.Number}, Time: r.env.Clock.Wall().UnixMilli()}
	return roomIn(&wire.Proposal{Stamp: stamp, Statement: s.Bytes(), Parts: p.parts()}, handover)
}

// roomIn gives a handover a second packet if need be, since its approvals can fill the first.
func roomIn(p *wire.Proposal, handover *cosign.Handover) int {
	room := wire.OnePacket - besideProposal - len(wire.Encode(p))
	if handover != nil {
		return max(room, piggybackRoom)
	}
	return room
}

// riders returns those of l's changes that follow its segments, unless they are too long to ride.
// That is so only if l was adopted and its segments are not known. Witnesses then fetch the changes whole.
func (l *pendingStatement) riders() []byte {
	changes := l.changes()
	for _, part := range l.Parts {
		changes = changes[part.Size:]
	}
	if len(changes) > maxRiders {
		return nil
	}
	return changes
}

// ridersFit reports whether a proposal of l is one packet with its riders.
func (r *Replica) ridersFit(l *pendingStatement) bool {
	size := len(l.riders())
	return size == 0 || size <= roomIn(&wire.Proposal{Stamp: *l.stamp(r.env.Clock.Wall().UnixMilli()), Statement: l.Bytes, Parts: l.Parts}, l.tip.Statement.Handover)
}

// shortenDraft is [paxos.Term.Shorten]. Riders that do not fit become a segment after all.
func (r *Replica) shortenDraft(number uint64, d *wire.Draft) {
	l := r.pendingAt(number)
	if l == nil || r.ridersFit(l) {
		return
	}
	if len(l.Parts) < wire.MaxParts {
		segment := r.sender().Send(l.riders())
		l.Parts = append(l.Parts[:len(l.Parts):len(l.Parts)], segment.Digest)
		l.dealt = true
		r.leading.dirty = true
	}
	d.Parts, d.Changes = l.Parts, nil
}
