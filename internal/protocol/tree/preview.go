package tree

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// On a busy zone, most of a round would go into sending its changes and applying them.
// So those that are known shortly before the tick go down the tree then, as a large batch
// would, and the proposal carries only the rest. A preview binds nobody: a witness checks
// the whole against the statement, and fetches what it lacks.

// previewPatience is how long a relay may take to acknowledge, beyond its round trip.
const previewPatience = 35 * time.Millisecond

// A preview is the leader's record of sending one.
type preview struct {
	*wire.Preview
	untried map[*group][]*relay // of the groups that none has carried it to yet
	tryAt   time.Time
	carried map[*group]uint64 // the group's version at the time
}

// Preview sends changes that the next proposal is likely to begin with. It takes one
// relay a group, and the others in turn if that is silent.
func (r *Root) Preview(m wire.Preview) {
	now := r.env.Clock.Now()
	if !r.leading || r.troubled(now) || slices.ContainsFunc(r.rounds, func(o *round) bool { return o.slow || !o.done }) {
		return // it would arrive too late, or in parts
	}
	m.Relay = true
	r.preview = &preview{Preview: &m, untried: map[*group][]*relay{}, carried: map[*group]uint64{}}
	for _, g := range r.groups {
		relays := slices.DeleteFunc(slices.Clone(g.relays), func(y *relay) bool { return !y.briefed() })
		if len(relays) > 1 && !relays[0].proven {
			slices.Reverse(relays)
		}
		r.preview.untried[g] = relays
	}
}

func (r *Root) wakePreview(now time.Time) time.Time {
	p := r.preview
	if p == nil {
		return core.Never
	}
	if now.Before(p.tryAt) {
		return p.tryAt
	}
	var relays []*witness
	for _, g := range slices.Backward(r.groups) {
		if untried := p.untried[g]; len(untried) > 0 {
			relays, p.untried[g] = append(relays, untried[0].witness), untried[1:]
		}
	}
	p.tryAt = core.Never
	if len(relays) > 0 {
		r.env.Net.Send(p.Preview, peersOf(relays)...)
		p.tryAt = now.Add(r.relayTrip() + previewPatience)
	}
	return p.tryAt
}

func (r *Root) onPreviewed(y *relay, number uint64) {
	if p := r.preview; p != nil && p.Number == number {
		delete(p.untried, y.carries)
		p.carried[y.carries] = y.confirmed
	}
}

// usePreview tells a new round which groups need only the rest of its changes.
func (r *Root) usePreview(o *round) {
	p := r.preview
	r.preview = nil
	if p == nil || p.Number != o.id.Number {
		return
	}
	if rest, ok := bytes.CutPrefix(o.proposal.Changes, p.Changes); ok && len(rest) < largeProposal {
		o.rest, o.previewedBy = rest, p.carried
	}
}

// previewed reports whether all of g's members have been sent o's preview.
func (o *round) previewed(g *group) bool { return g != nil && o.previewedBy[g] == g.version }

// carryPreview is a relay's part.
func (m *Member) carryPreview(from core.Peer, p *wire.Preview) {
	if l := m.linkTo(from); p.Relay && l != nil && l.duty != nil {
		m.env.Net.Send(&wire.Previewed{Number: p.Number}, from)
		down := *p
		down.Relay = false
		l.duty.forward(&down, len(p.Changes))
	}
}
