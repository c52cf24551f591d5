package directory

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
)

// startUnaware starts a witness whose configuration lacks the second replica.
func (n *network) startUnaware(i int) {
	n.Start(core.Witness(n.Roster, i), nil, func(env core.Env) core.Machine {
		n.clients[i] = NewClient(env, Config{Roster: n.Roster, Replicas: replicas[:1], Address: "somewhere", TransportKey: n.TransportKeys[i]})
		return machine{n.clients[i]}
	})
}

// A threshold know the second replica, so it asks for no rally of all.
func TestWitnessesThatDoNotKnowAReplicaAreIntroduced(t *testing.T) {
	for _, leads := range []bool{false, true} {
		for how, within := range map[string]time.Duration{"away": firstSearchAfter, "restarted": forgottenAfter + introduceEvery} {
			t.Run(fmt.Sprint(how, ", it leads: ", leads), func(t *testing.T) {
				n := newNetwork(12, "somewhere")
				for i := range 3 {
					n.Kill(core.Witness(n.Roster, i))
				}
				if how == "away" {
					n.startServer(1)
				}
				n.Run(10 * time.Second)
				n.servers[0].Lead(!leads)
				n.servers[1].Lead(leads)
				for i := range 3 {
					n.startUnaware(i)
				}
				if n.Run(within); n.servers[1].Reachable() != 12 {
					t.Errorf("%d of 12 witnesses have said hello", n.servers[1].Reachable())
				}
			})
		}
	}
}

// F5022: a threshold of the proposed roster are ready without it.
func TestANewcomerIsIntroducedToAReplicaThatItDoesNotKnow(t *testing.T) {
	n := newNetwork(8, "somewhere")
	next := fakebls.NewNetwork(9, 5)
	for _, s := range n.servers {
		s.SetRoster(n.Roster, next.Roster)
	}
	n.Start("w8", nil, func(env core.Env) core.Machine {
		return machine{NewClient(env, Config{Roster: n.Roster, Replicas: replicas[:1], Address: "w8:1", TransportKey: next.TransportKeys[8]})}
	})
	n.Run(5 * time.Second)
	if ready := n.servers[1].Ready(next.Roster); ready < next.Roster.Threshold {
		t.Fatalf("only %d are ready", ready)
	}
	n.Run(2 * introduceEvery)
	if n.servers[1].AddressOf("w8") == "" {
		t.Error("the second replica has not heard it")
	}
}

// Of 40 witnesses, some are dead, and some greet the first replica alone whatever they are told.
func TestWitnessesThatAreNotHeardCostLittle(t *testing.T) {
	const periods = 6
	for _, c := range []struct{ dead, liars, lists, rallies int }{{0, 0, 0, 0}, {10, 0, 2, 0}, {0, 10, 1, 10}} {
		n := newNetwork(40, "somewhere")
		for _, p := range n.peers(0, c.dead) {
			n.Kill(p)
		}
		lists, rallies := 0, 0
		n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			switch m.(type) {
			case *wire.Unheard:
				lists++
			case *wire.Rally:
				rallies++
			case *wire.Hello:
				if i, _ := n.Roster.Index(string(from)); i < c.liars && to == replicas[1] {
					return nil, 0
				}
			}
			return m, 20 * time.Millisecond
		}
		n.Run(forgottenAfter + introduceEvery)
		lists, rallies = 0, 0
		if n.Run(periods * introduceEvery); lists > periods*c.lists || rallies > periods*c.rallies {
			t.Errorf("%d dead and %d liars: %d lists and %d rallies in %d periods", c.dead, c.liars, lists, rallies, periods)
		}
	}
}

func TestOnlyAMembersListOfThisRosterIsActedOnAndOnlyOnce(t *testing.T) {
	n := newNetwork(4, "somewhere")
	rallies, all := 0, cosign.NewSet(64).Complement(64)
	n.seen = func(_ core.Peer, m wire.Message) {
		if _, ok := m.(*wire.Rally); ok {
			rallies++
		}
	}
	n.servers[0].Receive(core.Replica("removed"), &wire.Unheard{Generation: n.Roster.Generation, Witnesses: all})
	n.servers[0].Receive(replicas[1], &wire.Unheard{Generation: n.Roster.Generation + 1, Witnesses: all})
	if rallies != 0 {
		t.Fatalf("%d rallies for a stranger or another roster", rallies)
	}
	for range 3 {
		n.servers[0].Receive(replicas[1], &wire.Unheard{Generation: n.Roster.Generation, Witnesses: all})
	}
	if rallies != 4 {
		t.Errorf("%d rallies for 4 witnesses", rallies)
	}
}

// F5533: after a handover, thousands of lookups filled the leader's thread.
func TestALeaderThatIsBehindLeavesLookupsToTheStandbys(t *testing.T) {
	n := newNetwork(4, "somewhere")
	answers := map[core.Peer]int{}
	n.seen = func(from core.Peer, m wire.Message) {
		if _, isAnswer := m.(*wire.Addresses); isAnswer {
			answers[from]++
		}
	}
	for _, s := range n.servers {
		s.pacer.NoteBurst(core.MaxBurst)
	}
	for range 2 { // a witness takes the replicas in turn
		n.clients[1].Locate("w0")
		n.Wake("w1")
		n.Run(3 * time.Second)
	}
	if answers[replicas[0]] != 0 || answers[replicas[1]] != 2 {
		t.Errorf("the answers came from %v", answers)
	}
}
