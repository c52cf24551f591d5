// Package ballot has the rules by which witnesses and replicas alike choose between the authority's leaders.
// They are rules 1 and 2 of docs/consensus.md.
package ballot

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A Promise is what a node has undertaken to refuse.
type Promise struct {
	Promised wire.Ballot // at least the ballot of all that it has answered or kept
	Spared   wire.Ballot // zero, or the one that Promised renews, if the node admitted that until then
}

// Admits is rule 1: nobody answers or keeps anything of a ballot below its promise, unless that is spared.
func (p Promise) Admits(b wire.Ballot) bool {
	return !p.Promised.Above(b) || b == p.Spared && !b.IsOld()
}

// Claimed returns the promise after a claim that it admits. A leader that claims anew has its present ballot spared.
func (p Promise) Claimed(b, renews wire.Ballot) Promise {
	switch {
	case !b.Above(p.Promised):
		return p
	case p.Admits(renews):
		return Promise{b, renews}
	}
	return Promise{Promised: b}
}

// Kept returns the promise after a draft, orders or a plan that it admits. The first of the promised ballot ends the sparing.
func (p Promise) Kept(b wire.Ballot) Promise {
	if p.Promised.Above(b) {
		return p
	}
	return Promise{Promised: b}
}

// Possible is rule 2: no count is above the clock in Unix milliseconds, so a thief of the key cannot use them up.
// The next count is above the sub-ballot too, so that counts with it.
func Possible(b wire.Ballot, wall time.Time) bool {
	limit := uint64(max(wall.UnixMilli(), 0))
	return b.Count <= limit && b.Sub <= limit-b.Count
}

func (p *Promise) Code(c *wire.Codec) {
	p.Promised.Code(c)
	p.Spared.Code(c)
}
