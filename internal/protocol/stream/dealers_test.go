package stream

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

type standby struct {
	*Dealer
	n     *network
	heard func(int) bool // the witnesses that have said hello to it
}

func (s *standby) Receive(from core.Peer, m wire.Message) {
	if deal, ok := m.(*wire.Deal); ok {
		s.Take(from, deal, s.n.keys.Roster, s.heard)
	}
}

// A dealing is a network of three groups, with two standbys 2 ms from the leader.
type dealing struct {
	*network
	second *standby
	dealt  map[core.Peer]int // symbols, by each replica
	// loses reports whether a message of the second standby, or to it, is lost.
	loses func(m wire.Message) bool
}

func newDealing(t *testing.T, version int) *dealing {
	n := &dealing{network: newNetwork(t, 2*groupSize+1), dealt: map[core.Peer]int{}, loses: func(wire.Message) bool { return false }}
	n.sender.SetVersion(version)
	for i := range 2 {
		peer := core.Replica(fmt.Sprint("standby", i))
		n.standbys = append(n.standbys, peer)
		n.Start(peer, nil, func(env core.Env) core.Machine {
			n.second = &standby{NewDealer(env, pacer.New(env)), n.network, func(int) bool { return true }}
			return n.second
		})
	}
	plain := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if (from == n.standbys[1] || to == n.standbys[1]) && n.loses(m) {
			return nil, 0
		}
		if from.IsReplica() && to.IsReplica() {
			return m, 2 * time.Millisecond
		}
		if symbol, ok := m.(*wire.Symbol); ok && symbol.Pass {
			n.dealt[from]++
		}
		return plain(from, to, m)
	}
	return n
}

func (n *dealing) deliver(blocks int, limit time.Duration) {
	data := n.random(blocks * BlockSize)
	if d := n.offer(data); !n.awaitKept(d, limit) {
		n.t.Errorf("%d witnesses lack the batch, of which the replicas have dealt %v", len(n.lacking(data, nil)), n.dealt)
	}
}

func TestStandbysDealABatchFromVersion9(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const blocks, copies = 6, 3
	for version, leadersShare := range map[int]float64{7: 1, 8: 1, 9: 0.5} {
		n := newDealing(t, version)
		n.deliver(blocks, 3*time.Second)
		all := n.dealt[leader] + n.dealt[n.standbys[0]] + n.dealt[n.standbys[1]]
		if all != blocks*copies*wire.MaxSymbols || float64(n.dealt[leader]) > leadersShare*float64(all) || version < 9 && len(n.dealt) > 1 {
			t.Errorf("in version %d the replicas dealt %v", version, n.dealt)
		}
	}
}

// Neighbours cannot repair what no group has got, and here the leader answers no repair.
func TestTheLeaderDealsWhatAStandbyDoesNot(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, spoil := range map[string]func(*dealing){
		"it is dead":          func(n *dealing) { n.loses = func(wire.Message) bool { return true } },
		"it has just started": func(n *dealing) { n.second.heard = func(i int) bool { return i%2 == 0 } },
	} {
		n := newDealing(t, wire.Version)
		spoil(n)
		n.tamper = func(_, to int, m wire.Message) wire.Message {
			if _, repair := m.(*wire.Repair); repair && to < 0 {
				return nil
			}
			return m
		}
		n.deliver(6, 3*time.Second)
		if n.dealt[n.standbys[1]] > 0 || n.sender.dealerFor(n.Now()) != n.standbys[0] || n.sender.dealers.idlest(n.standbys[1:], n.Now()) != "" {
			t.Errorf("%s, and is still used: the replicas dealt %v", name, n.dealt)
		}
	}
}

func TestAStandbyThatReachesNoWitnessIsGivenUp(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newDealing(t, wire.Version)
	n.standbys[0] = n.standbys[1]
	n.loses = func(m wire.Message) bool { _, symbol := m.(*wire.Symbol); return symbol }
	n.tamper = func(_, _ int, m wire.Message) wire.Message {
		if _, repair := m.(*wire.Repair); repair {
			return nil
		}
		return m
	}
	n.offer(n.random(6 * BlockSize))
	n.Run(time.Second)
	trusted := n.sender.dealerFor(n.Now()) != ""
	n.Run(2 * slowestTrip)
	if !trusted || n.sender.dealerFor(n.Now()) != "" {
		t.Errorf("at first it is used: %v; and now %q is", trusted, n.sender.dealerFor(n.Now()))
	}
}

func TestAHandForAnotherRosterIsNotDealt(t *testing.T) {
	n := newNetwork(t, 4)
	d := NewDealer(n.sender.env, n.sender.config.Pacer)
	for _, m := range []*wire.Deal{
		{Cards: []wire.Card{{To: []int{0}}}},
		{Roster: n.keys.Roster.ID(), Cards: []wire.Card{{To: []int{4}}}},
	} {
		if d.Take(leader, m, n.keys.Roster, func(int) bool { return true }); len(d.hands) > 0 {
			t.Errorf("it has taken %+v", m)
		}
	}
}
