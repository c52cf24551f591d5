package cosi

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (n *Node) find(id wire.Round) *round {
	if i := slices.IndexFunc(n.rounds, func(r *round) bool { return r.id == id }); i >= 0 {
		return n.rounds[i]
	}
	return nil
}

// begin sends a proposal to the children, once.
func (n *Node) begin(p *wire.Proposal, parent core.Peer) {
	id := wire.RoundOf(&p.Stamp)
	if n.find(id) != nil || n.env.Crypto.CheckStamp(n.roster, &p.Stamp) != nil {
		return
	}
	children, levels := n.below(n.place, n.missing)
	n.Net.Send(&wire.Proposal{Stamp: p.Stamp, Statement: p.Statement, Changes: slices.Concat(n.missing, p.Changes), Relay: true}, children...)
	r := &round{id: id, message: p.Stamp.Message(), missing: slices.Clone(n.missing), parent: parent, awaited: slices.Clone(children)}
	r.due = n.env.Clock.Now().Add(levelWait * time.Duration(max(levels, 1)))
	if n.place != top {
		r.awaited = append(r.awaited, n.env.Self)
	}
	n.rounds = append(n.rounds, r)
}

// gather takes a child's report if it verifies and overlaps no other.
func (n *Node) gather(from core.Peer, m *wire.Report) {
	r := n.find(m.Round)
	if r == nil || !slices.Contains(r.awaited, from) {
		return
	}
	r.awaited = slices.DeleteFunc(r.awaited, func(p core.Peer) bool { return p == from })
	part := cosign.Aggregate{Signers: cosign.NewSet(len(n.roster.Witnesses)), Signature: m.Signature}
	for _, i := range m.Signers {
		if i >= len(n.roster.Witnesses) || slices.ContainsFunc(r.parts, func(a cosign.Aggregate) bool { return a.Signers.Has(i) }) {
			return
		}
		part.Signers.Add(i)
	}
	if from == n.env.Self || n.env.Crypto.Verify(n.roster, r.message, part)[0] {
		r.parts = append(r.parts, part)
	}
}

// conclude reports a round that is over. The leader stops at the threshold.
func (n *Node) conclude(r *round, over bool) {
	if r.done && (n.place != top || r.parts == nil) || len(r.parts) == 0 || !over && n.place != top {
		return
	}
	var signers []int
	var signatures []cosign.Signature
	for _, part := range r.parts {
		signers, signatures = slices.AppendSeq(signers, part.Signers.All()), append(signatures, part.Signature)
	}
	slices.Sort(signers)
	if !r.done && (n.place != top || len(signers) >= n.roster.Threshold) {
		r.done = true
		sum, _ := n.env.Crypto.Add(signatures) // each has been verified
		if n.place == top {
			n.hand(r.id, signers, sum)
		} else {
			// Twice, in place of the reliable connections that CoSi had.
			n.Net.Send(&wire.Report{Round: r.id, Signers: signers, Signature: sum}, r.parent, r.parent)
		}
	}
	if over && n.place == top {
		r.done, r.parts = true, nil
		n.notice(r, signers)
	}
}

// notice marks as missing those who were asked twice and did not sign. Whoever was
// only behind one of them was not asked, and is not marked.
func (n *Node) notice(r *round, signers []int) {
	signed := func(i int) bool { _, ok := slices.BinarySearch(signers, i); return ok }
	for i := range n.roster.Witnesses {
		parent := i/fanOut - 1
		for parent != top && r.missing.Has(parent) {
			parent = parent/fanOut - 1
		}
		if signed(i) {
			n.misses[i] = 0
		} else if !r.missing.Has(i) && (parent == top || signed(parent)) {
			if n.misses[i]++; n.misses[i] >= 2 {
				n.missing.Add(i)
			}
		}
	}
}

// hand gives an aggregate to a leader that expects a piece from each signer: as
// pieces that cancel, all but one. The third bit of a signature is its sign.
func (n *Node) hand(id wire.Round, signers []int, sum cosign.Signature) {
	first, other := sum, sum
	if len(signers)%2 == 0 {
		first, _ = n.env.Crypto.Add([]cosign.Signature{sum, sum})
	}
	n.machine.Receive(core.Witness(n.roster, signers[0]), &wire.Piece{Round: id, Signature: first})
	for _, i := range signers[1:] {
		other[0] ^= 0x20
		n.machine.Receive(core.Witness(n.roster, i), &wire.Piece{Round: id, Signature: other})
	}
}
