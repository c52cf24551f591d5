package authority_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// A stolen replica leads and publishes, whether or not it has removed the others. It still speaks to them.
func TestAStolenReplicaCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	t.Parallel()
	for _, replicas := range []int{2, 3} {
		for _, removes := range []bool{false, true} {
			t.Run(fmt.Sprint(replicas, " replicas, removed ", removes), func(t *testing.T) {
				key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
				n := newNetwork(t, replicas, withRealKeys)
				next, stolen, rest := n.successor(key), n.leader(), n.followers()
				n.must(n.addToken("thiefs"))
				n.config.Replicas = nil
				for _, r := range rest {
					n.config.Replicas = append(n.config.Replicas, r.peer)
					if removes {
						n.must(n.call(stolen, func(done func(error)) { stolen.ExpelReplica(r.Address(), done) }))
					}
				}
				n.kill(rest...)
				n.publishes(5, time.Minute)
				n.config.NextKey, n.config.Theft = key, next.Roster
				n.start(rest...)
				n.startWitness(next, 3)
				n.startWitness(next, 4)
				n.Run(20 * time.Second)
				for i := range 3 {
					n.approve(rest[0], i, i, next.Roster)
				}
				n.await(70*time.Second, "the handover", func() bool { return rest[0].Status().Generation == 2 })
				n.kill(stolen)
				n.recovers()
				if n.hasTokens(); rest[0].lists(stolen) {
					t.Error("the stolen replica is listed")
				}
			})
		}
	}
}

// A standby without the declaration would obey the thief.
func TestTheKeyDoesNotChangeWhileAListedReplicaLacksTheDeclaration(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	last := n.replicas[2]
	n.kill(last)
	n.declareTheft(next)
	n.config.Theft = nil
	n.start(last)
	n.Run(10 * time.Second)
	for i := range 3 {
		n.approve(n.replicas[0], i, i, next.Roster)
	}
	n.publishes(20, 30*time.Second)
	if s := n.replicas[0].Status(); s.Generation != 1 || !strings.Contains(s.Problem, "not at r2") {
		t.Fatalf("in generation %d, the problem is %q", s.Generation, s.Problem)
	}
	n.declareTheft(next)
	n.await(70*time.Second, "the handover", n.hasHandedOver)
	n.recovers()
}

// F2440: nobody has stolen anything. The commands go to the replicas that are kept out, and then to the leader.
func TestWithoutADeclarationNoLeaderIsTakenForAThief(t *testing.T) {
	long(t)
	t.Parallel()
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	replace := func(leadersNextKey cosign.AuthoritySigner) func(*network) []*replica {
		return func(n *network) []*replica {
			old, head, listed := n.running(), n.head(), n.config.Replicas
			n.kill(old...)
			n.config.Rebuild, n.config.NextKey = true, leadersNextKey
			n.moveTo(1, new(disk.Memory))
			n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
			n.config.Rebuild, n.config.Replicas, n.config.NextKey = false, listed, key
			n.start(old...)
			return old
		}
	}
	for name, keepOut := range map[string]func(n *network) []*replica{
		"a rebuild has replaced them":      replace(key),
		"likewise, without their next key": replace(nil),
		"one is cut off from the others": func(n *network) []*replica {
			far := n.followers()[0]
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return from.IsReplica() && to.IsReplica() && (from == far.peer || to == far.peer)
			}
			return []*replica{far}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
			out := keepOut(n)
			n.Run(time.Minute)
			next, leader := n.successor(key), n.leader()
			term := leader.Status().Term
			for _, r := range append(out, leader) {
				if err := n.proposeAt(r, next.Roster); r != leader && inEffect(err) == nil {
					t.Errorf("%s is kept out, and takes a proposal", r.peer)
				}
				for i := range 3 {
					n.approve(r, i, i, next.Roster)
				}
			}
			if n.Run(10 * time.Second); n.leader() != leader || leader.Status().Term != term {
				t.Error("the leader was outbid")
			}
		})
	}
}
