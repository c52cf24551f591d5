package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// To fill the links of 2,000 witnesses of 50 Mbit/s takes 16 copies of a batch: 800 Mbit/s, and 80,000 packets a second.
// The standbys' links and threads are idle. So the leader hands them most of a batch's symbols, once each and with the
// forwarders that it has chosen, and they make the copies. The leader deals whatever a standby has no room for, or does not confirm.
const (
	// leastGroups make a hand worth the copy that it takes.
	leastGroups = 3
	// A standby has up to handsAtOnce unconfirmed. They take 110 ms of the thinnest link that a replica may have.
	handsAtOnce = 8
	// A hand is taken back after confirmWithin. A standby that has confirmed none in that time gets no more for restFor.
	confirmWithin, restFor = 300 * time.Millisecond, 3 * time.Second
)

// A Dealer sends symbols to the forwarders that a leader has chosen, as fast as its replica's link allows.
type Dealer struct {
	env   core.Env
	pacer *pacer.Pacer
	hands []*hand // oldest first
}

// A hand is some symbols of a batch, and their forwarders.
type hand struct {
	*wire.Deal
	roster *cosign.Roster // in which the forwarders are counted
	peer   core.Peer      // the replica at the other end, or "" once the leader has taken it back
	since  time.Time      // when it was handed over
}

// NewDealer returns a Dealer with nothing to send.
func NewDealer(env core.Env, p *pacer.Pacer) *Dealer { return &Dealer{env: env, pacer: p} }

// Take takes a hand from the leader, unless this replica has lately heard from too few of its forwarders, as just after a start.
func (d *Dealer) Take(leader core.Peer, m *wire.Deal, roster *cosign.Roster, alive func(index int) bool) {
	if m.Roster != roster.ID() || len(d.hands) >= 2*handsAtOnce {
		return
	}
	all, unheard := 0, 0
	for _, card := range m.Cards {
		for _, i := range card.To {
			if i >= len(roster.Witnesses) {
				return
			}
			all++
			if !alive(i) {
				unheard++
			}
		}
	}
	if unheard <= all/8 {
		d.hands = append(d.hands, &hand{m, roster, leader, d.env.Clock.Now()})
	}
}

// Wake deals the oldest hand if the link has room, and returns when there will be more to do.
func (d *Dealer) Wake() time.Time {
	now := d.env.Clock.Now()
	d.hands = slices.DeleteFunc(d.hands, func(h *hand) bool { return h.peer != "" && now.Sub(h.since) >= confirmWithin })
	if len(d.hands) > 0 && d.pacer.Ready(pacer.Batch) {
		h := d.hands[0]
		d.hands = slices.Delete(d.hands, 0, 1)
		for _, card := range h.Cards {
			d.pacer.Send(&card.Symbol, witnessesAt(h.roster, card.To)...)
		}
		if h.peer != "" {
			d.pacer.Send(&wire.Dealt{Serial: h.Serial}, h.peer)
		}
	}
	if len(d.hands) == 0 {
		return core.Never
	}
	return d.pacer.ReadyAt(pacer.Batch)
}

// dealers is what a leader knows of the standbys that deal for it.
type dealers struct {
	own     *Dealer                 // for the hands that it takes back
	out     []*hand                 // unconfirmed, oldest first
	serial  uint64                  // of the last
	heard   map[core.Peer]time.Time // when each standby last confirmed one
	resting map[core.Peer]time.Time // until when each gets none
}

func newDealers(env core.Env, p *pacer.Pacer) dealers {
	return dealers{own: NewDealer(env, p), heard: map[core.Peer]time.Time{}, resting: map[core.Peer]time.Time{}}
}

// idlest returns the standby with the fewest hands, or "" if none may have another.
func (d *dealers) idlest(standbys []core.Peer, now time.Time) (idlest core.Peer) {
	fewest := handsAtOnce
	for _, standby := range standbys {
		hands := 0
		for _, h := range d.out {
			if h.peer == standby {
				hands++
			}
		}
		if hands < fewest && !now.Before(d.resting[standby]) {
			idlest, fewest = standby, hands
		}
	}
	return idlest
}

// dealerFor returns the standby that should deal the next symbols of a batch, or "".
func (s *Sender) dealerFor(now time.Time) core.Peer {
	if s.version < wire.FirstDeals || len(s.undealt) < leastGroups || s.config.Standbys == nil {
		return ""
	}
	return s.dealers.idlest(s.config.Standbys(), now)
}

// handOver has a standby deal some symbols.
func (s *Sender) handOver(symbols []*wire.Symbol, standby core.Peer, now time.Time) {
	d := &s.dealers
	d.serial++
	m := &wire.Deal{Roster: s.config.Roster.ID(), Serial: d.serial}
	for _, symbol := range symbols {
		card := wire.Card{Symbol: *symbol, To: s.forwarders()}
		card.Symbol.Pass = true
		m.Cards = append(m.Cards, card)
	}
	s.config.Pacer.Send(m, standby)
	d.out = append(d.out, &hand{m, s.config.Roster, standby, now})
}

func (d *dealers) onDealt(standby core.Peer, m *wire.Dealt, now time.Time) {
	i := slices.IndexFunc(d.out, func(h *hand) bool { return h.Serial == m.Serial && h.peer == standby })
	if i >= 0 {
		d.out = slices.Delete(d.out, i, i+1)
		d.heard[standby] = now
	}
}

// wake takes back the hands that are overdue and deals them, and returns when there will be more to do.
func (d *dealers) wake(now time.Time) time.Time {
	for len(d.out) > 0 && now.Sub(d.out[0].since) >= confirmWithin {
		h := d.out[0]
		if d.heard[h.peer].Before(h.since) {
			d.resting[h.peer] = now.Add(restFor)
		}
		h.peer = ""
		d.own.hands = append(d.own.hands, h)
		d.out = slices.Delete(d.out, 0, 1)
	}
	if len(d.out) == 0 {
		return d.own.Wake()
	}
	return core.Earliest(d.own.Wake(), d.out[0].since.Add(confirmWithin))
}

// distrust is for a batch that has stopped arriving. A standby may hear the leader and confirm its hands, and yet reach no witness.
func (d *dealers) distrust(now time.Time) {
	for standby := range d.heard {
		d.resting[standby] = now.Add(10 * restFor)
	}
}
