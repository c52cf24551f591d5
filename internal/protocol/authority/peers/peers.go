// Package peers is what the authority's replicas know of each other, whoever leads: who runs, how
// far away, and how fit to lead. None of it bears on what is published.
package peers

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	keepaliveEvery = 250 * time.Millisecond
	// keepaliveLeaderless is the pace while there is no leader.
	keepaliveLeaderless = 60 * time.Millisecond
	// liveFor is how long a keepalive counts, and maxTrip how old its echo may be.
	liveFor = time.Second
	maxTrip = 3 * time.Second
	// Over a round trip of farthest, every word is too old for a lease when it comes.
	farthest = 1900 * time.Millisecond
	// Small messages go twice over a round trip of longTrip, where more are lost and a repeat takes longer.
	longTrip = 100 * time.Millisecond
	// A link counts as mended once so many keepalives in a row have come.
	mendedAfter = 8
)

// Peers is a deterministic part of a replica.
type Peers struct {
	Life uint64 // names this process
	// Alert has keepalives go as fast as without a leader, so that a lossy link shows before the tick is late.
	Alert bool
	// Begun says that a replica has led. The first claim needs every replica, however far.
	Begun bool

	env    core.Env
	epoch  time.Time // of the steady clock in messages; random, so that no echo fits another run
	all    []*peer   // at most twice [wire.MaxReplicas], by name
	sent   uint64    // how many keepalives
	sendAt time.Time // when the next keepalive is due
}

type peer struct {
	Neighbour
	confirmed time.Time       // when one last showed that it hears this replica
	trips     []time.Duration // the last four round trips; a keepalive that was lost counts as the next
	missed    uint32          // one bit for each of the last keepalives, set if it was lost
	halved    uint16          // likewise, set if it was sent twice and came once
}

// A Neighbour is another replica, by its last keepalive.
type Neighbour struct {
	wire.Keepalive
	Peer    core.Peer
	HeardAt time.Time     // when that came
	Trip    time.Duration // the least of the last four round trips, which leaves out its busy moments
	TooFar  bool          // it counts as out of touch, however much is heard of it
	Offset  time.Duration // how far its clock is ahead
	AsOf    time.Time     // what it last said was so no earlier than this
	Missed  int           // of its last 16 keepalives; 0 once the link is mended
	// Slowest is the longest round trip to a majority that it has reported, less 50 ms for each second since.
	Slowest time.Duration
}

// Fresh reports whether it has missed no two keepalives.
func (n Neighbour) Fresh(now time.Time) bool {
	return now.Sub(n.HeardAt) < 2*keepaliveEvery+keepaliveLeaderless
}

// Member names its process.
func (n Neighbour) Member() wire.Member { return wire.Member{Name: string(n.Peer), Life: n.Life} }

// New returns the peers of a process that has just started.
func New(env core.Env) *Peers {
	return &Peers{Life: env.Rand.Uint64() | 1, env: env, epoch: env.Clock.Now().Add(-time.Hour - time.Duration(env.Rand.Int64N(1<<55)))}
}

// Member names this process.
func (p *Peers) Member() wire.Member { return wire.Member{Name: string(p.env.Self), Life: p.Life} }

// Union returns the replicas of both lists, sorted, and each once.
func Union(a, b []core.Peer) []core.Peer {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Stamp returns the present for a message, whose answer is to echo it.
func (p *Peers) Stamp() time.Duration { return p.env.Clock.Now().Sub(p.epoch) }

// When returns the time of an echo, or zero unless that is this process's, and of the last so long.
func (p *Peers) When(echo, within time.Duration) time.Time {
	if age := p.Stamp() - echo; age < 0 || age > within {
		return time.Time{}
	}
	return p.epoch.Add(echo)
}

func (p *Peers) find(name core.Peer) *peer {
	if i := slices.IndexFunc(p.all, func(o *peer) bool { return o.Peer == name }); i >= 0 {
		return p.all[i]
	}
	return nil
}

func (p *Peers) isLive(o *peer) bool {
	return o != nil && len(o.trips) > 0 && !o.TooFar && p.env.Clock.Now().Sub(o.confirmed) < liveFor
}

// Last returns what a replica last said, which is zero if it has not been heard since this one started.
func (p *Peers) Last(name core.Peer) (n Neighbour, inTouch bool) {
	if o := p.find(name); o != nil {
		return o.Neighbour, p.isLive(o)
	}
	return n, false
}

// InTouch returns those of the named that hear this replica, and are heard by it.
func (p *Peers) InTouch(names []core.Peer) []Neighbour {
	all := make([]Neighbour, 0, len(names))
	for _, name := range names {
		if o := p.find(name); p.isLive(o) {
			all = append(all, o.Neighbour)
		}
	}
	return all
}

// Speaking returns all that have lately sent a keepalive.
func (p *Peers) Speaking() (names []core.Peer) {
	for _, o := range p.all {
		if p.env.Clock.Now().Sub(o.HeardAt) < maxTrip {
			names = append(names, o.Peer)
		}
	}
	return names
}

// Copies returns how often to send a small message that something waits for.
func (p *Peers) Copies(name core.Peer) int {
	if o := p.find(name); o != nil && o.Trip > longTrip {
		return 2
	}
	return 1
}

// QuorumTrip returns the round trip within which enough of the others answer to make a majority, or last did.
func (p *Peers) QuorumTrip(others []core.Peer) time.Duration {
	return quorumBy(p, others, func(o *peer) time.Duration { return o.Trip })
}

// Loss returns how many keepalives in 16 those links lose.
func (p *Peers) Loss(others []core.Peer) int {
	return quorumBy(p, others, func(o *peer) int { return bits.OnesCount16(uint16(o.missed)) })
}

func quorumBy[T cmp.Ordered](p *Peers, others []core.Peer, value func(*peer) T) (worst T) {
	live := make([]T, 0, 8) // on the stack
	for _, name := range others {
		if o := p.find(name); o != nil && len(o.trips) > 0 {
			worst = max(worst, value(o))
			if p.isLive(o) {
				live = append(live, value(o))
			}
		}
	}
	if need := (len(others) + 1) / 2; need > 0 && len(live) >= need {
		slices.Sort(live)
		return live[need-1]
	}
	return worst
}

// Hurry has the next keepalive go at once.
func (p *Peers) Hurry() { p.sendAt = time.Time{} }

// Wake sends a keepalive if one is due, and returns when the next will be. own is asked for it, and for whom it goes to.
func (p *Peers) Wake(others []core.Peer, own func() (wire.Keepalive, []core.Peer)) time.Time {
	now := p.env.Clock.Now()
	if now.Before(p.sendAt) {
		return p.sendAt
	}
	m, audience := own()
	m.Life = p.Life
	m.Sent = p.Stamp()
	m.Wall = max(0, p.env.Clock.Wall().UnixMilli())
	m.Release = wire.ReleaseCalled(p.env.Release)
	p.sent++
	m.Number = p.sent
	// The latest, or a leader would give way to a replica that has just become as slow.
	m.Fitness.Quorum, m.Fitness.Loss = quorumBy(p, others, func(o *peer) time.Duration { return o.trips[len(o.trips)-1] }), p.Loss(others)
	for _, name := range audience {
		m.Echo = 0
		if o := p.find(name); o != nil && now.Sub(o.HeardAt) < maxTrip { // the echo says that it is heard
			m.Echo = o.Sent + now.Sub(o.HeardAt)
		}
		for range p.Copies(name) {
			p.env.Net.Send(new(m), name)
		}
	}
	p.sendAt = now.Add(keepaliveEvery)
	if !m.Led || p.Alert {
		p.sendAt = now.Add(keepaliveLeaderless)
	}
	return p.sendAt
}

// Receive takes a keepalive.
func (p *Peers) Receive(from core.Peer, m *wire.Keepalive) {
	now, o := p.env.Clock.Now(), p.find(from)
	if o == nil {
		if len(p.all) >= 2*wire.MaxReplicas {
			p.all = slices.DeleteFunc(p.all, func(o *peer) bool { return now.Sub(o.HeardAt) > maxTrip })
		}
		o = &peer{Neighbour: Neighbour{Peer: from}}
		p.all = append(p.all, o)
	}
	if m.Life == o.Life && m.Sent <= o.Sent {
		if m.Sent == o.Sent {
			o.halved &^= 1
		}
		return
	}
	if m.Life != o.Life {
		o.confirmed = time.Time{}
		p.Hurry()
	}
	o.Slowest = max(m.Fitness.Quorum, o.Slowest-now.Sub(o.HeardAt)/20)
	gap := m.Number - o.Number
	o.Keepalive, o.HeardAt = *m, now
	sent := p.When(m.Echo, maxTrip)
	if sent.IsZero() {
		o.confirmed = time.Time{} // its word has no date
		return
	}
	// Each keepalive that was lost ages the older trips too, or a path that turns both slow and
	// lossy would pass for quick for seconds.
	due := int(min(max(1, (min(now.Sub(o.confirmed), maxTrip)+keepaliveEvery/2)/keepaliveEvery), 4))
	for range due {
		o.trips = append(o.trips[max(0, len(o.trips)-3):], now.Sub(sent))
	}
	if m.Number != 0 {
		due = int(min(max(gap, 1), 4))
	}
	o.missed = o.missed<<due | (1<<due - 1)
	o.missed &^= 1
	if o.confirmed.IsZero() {
		o.missed = 0
	}
	if bits.TrailingZeros32(o.missed) >= mendedAfter {
		o.missed = 0 // or for seconds it would excuse a leader whose own link has turned bad since
	}
	// Sound paths lose one now and then, and that must not bring back the losses of a very bad link: 9 of the 22 before the last 10.
	if recent := o.missed & (1<<10 - 1); bits.OnesCount32(recent) <= 1 && bits.OnesCount32(o.missed^recent) >= 9 {
		o.missed = recent
	}
	o.halved <<= due
	if o.Trip > longTrip*5/4 { // so the sender too finds the path long
		o.halved |= 1
	}
	// Each copy counts, since only one copy of a beat does.
	o.Missed = bits.OnesCount16(uint16(o.missed)) + bits.OnesCount16(o.halved&^1)/2
	o.confirmed = now
	o.Trip = slices.Min(o.trips)
	o.AsOf = sent
	o.TooFar = p.Begun && o.Trip > farthest
	o.Offset = time.UnixMilli(m.Wall).Add(o.Trip / 2).Sub(p.env.Clock.Wall())
}
