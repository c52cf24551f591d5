package authority_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// Every witness prunes. The operator adds a replica, and removes the old one as soon as that is allowed.
func TestReplacingAReplicaLosesNoHistory(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.ledgers = ledger.Config{SaveEvery: 50, Limits: ledger.Limits{Age: time.Minute}} })
	n.await(30*time.Minute, "600 statements", func() bool { return n.head() >= 600 })

	old, fresh := n.replicas[0], n.newReplica()
	n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
	n.start(fresh)
	n.must(n.call(old, func(done func(error)) { old.AddReplica(string(fresh.peer[1:]), done) }))
	n.recovers()
	for tries := 0; ; tries++ {
		err := n.call(old, func(done func(error)) { old.RemoveReplica(string(old.peer[1:]), done) })
		if !errors.Is(err, authority.ErrConflict) && !errors.Is(err, authority.ErrUnavailable) || tries == 300 {
			n.must(err)
			break
		}
		n.Run(time.Second)
	}
	n.publishes(3, 10*time.Second)
	n.kill(old)
	n.Run(3 * time.Minute)
	if _, err := fresh.Ledger().CertificateAt(1); err != nil || fresh.Ledger().Holes(ledger.Statements) > 0 {
		t.Errorf("%d statements are gone for good: %v", fresh.Ledger().Holes(ledger.Statements), err)
	}
}

// Only the old replica has the past, and the others cannot get it: the old one is out of touch, or
// is stolen and will not serve it. Then the operator has to decide, and can.
func TestAReplicaThatWithholdsHistoryIsRemovedOnlyByForce(t *testing.T) {
	t.Parallel()
	long(t)
	for _, state := range []string{"stolen", "out of touch"} {
		t.Run(state, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) {
				n.ledgers = ledger.Config{SaveEvery: 20, Limits: ledger.Limits{Age: 20 * time.Second}}
			})
			n.await(30*time.Minute, "600 statements", func() bool { return n.head() >= 600 })
			old, address := n.replicas[0], string(n.replicas[0].peer[1:])
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, entries := m.(*wire.Entries)
				return entries && from == old.peer
			}
			var fresh *replica
			for range 2 {
				fresh = n.newReplica()
				n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
				n.start(fresh)
				n.add(old, fresh)
			}
			if state == "out of touch" {
				n.kill(old)
			}
			n.Run(time.Minute)
			if err := n.call(fresh, func(done func(error)) { fresh.RemoveReplica(address, done) }); !errors.Is(err, authority.ErrConflict) {
				t.Fatalf("while the others lack %d statements, its removal gives %v", fresh.Ledger().Holes(ledger.Statements), err)
			}
			n.must(inEffect(n.call(fresh, func(done func(error)) { fresh.ExpelReplica(address, done) })))
			if n.publishes(3, 10*time.Second); len(fresh.Replicas()) != 2 {
				t.Errorf("the replicas are %v", fresh.Replicas())
			}

			// Its folder still has the past, and gives it to the others when it is added again.
			if n.drop = nil; state == "out of touch" {
				n.start(old)
			}
			n.add(fresh, old)
			n.Run(2 * time.Minute)
		})
	}
}

// A replica that did without a file of full certificates would write another in its place.
func TestAReplicaDoesNotStartWithoutAFileThatItFailedToRead(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.Run(10 * time.Second)
	n.kill(r)
	n.Start("@other", n.crypto(), func(env core.Env) core.Machine {
		env.Self = r.peer
		for failing, reads := 1, 1; failing <= reads; failing++ {
			c, m, failed := n.config, r.disk.Clone(), disk.Op{}
			reads, c.FS = 0, m
			m.OnRead(func(op disk.Op) disk.Fault {
				if reads++; reads == failing {
					failed = op
					return disk.Lost
				}
				return disk.Works
			})
			if _, err := authority.New(env, c); err != nil {
				testnet.Must(authority.New(env, c))
			} else if failed.Name != "" && !strings.HasPrefix(failed.Name, "ledger.") {
				t.Errorf("it starts though it failed to %s %s", failed.Kind, failed.Name)
			}
		}
		return idle{}
	})
	n.start(r)
}

type idle struct{}

func (idle) Receive(core.Peer, wire.Message) {}
func (idle) Wake() time.Time                 { return core.Never }

// join adds a replica with those limits, and does not wait for it to catch up.
func (n *network) join(limits ledger.Config) *replica {
	via, fresh := n.leader(), n.newReplica()
	n.config.Replicas, n.config.Ledger = append(slices.Clone(n.config.Replicas), fresh.peer), limits
	n.start(fresh)
	n.must(n.call(via, func(done func(error)) { via.AddReplica(fresh.Address(), done) }))
	n.Run(3 * time.Second)
	return fresh
}

// Only the first replica keeps everything. It is to be replaced by one that cannot show that it has fetched that.
func TestTheLastReplicaWithThePastWaitsForItsSuccessor(t *testing.T) {
	long(t)
	t.Parallel()
	lacks := func(n *network, missing map[core.Peer]uint64) {
		n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if k, ok := m.(*wire.Keepalive); ok && missing[from] > 0 {
				told := *k
				told.Fitness.Head, told.Fitness.History.Missing, m = n.head(), missing[from], &told
			}
			return n.path(from, to, m)
		}
	}
	for state, arrange := range map[string]func(n *network, old, fresh *replica){
		"empty":        func(*network, *replica, *replica) {},
		"out of touch": func(n *network, _, fresh *replica) { n.kill(fresh) },
		"nearly done, and the old one is stopped": func(n *network, old, fresh *replica) {
			lacks(n, map[core.Peer]uint64{fresh.peer: 40})
			n.kill(old)
		},
		"fewer holes than the old one": func(n *network, old, fresh *replica) {
			lacks(n, map[core.Peer]uint64{fresh.peer: 100, old.peer: 120})
		},
	} {
		t.Run(state, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) {
				n.ledgers = ledger.Config{SaveEvery: 20, Limits: ledger.Limits{Age: 20 * time.Second}}
			})
			old, pruning := n.replicas[0], []*replica{n.join(n.ledgers), n.join(n.ledgers), n.join(n.ledgers)}
			n.await(30*time.Minute, "pruning", func() bool {
				return !slices.ContainsFunc(pruning, func(r *replica) bool { return r.Ledger().Floor() <= 150 })
			})
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, entries := m.(*wire.Entries)
				return entries && from == old.peer
			}
			fresh := n.join(ledger.Config{})
			arrange(n, old, fresh)
			n.Run(3 * time.Second)
			err := n.call(pruning[0], func(done func(error)) { pruning[0].RemoveReplica(string(old.peer[1:]), done) })
			if err == nil || !strings.Contains(err.Error(), "more of the log") {
				t.Fatalf("its removal gives %v", err)
			}
			n.Path, n.drop = n.path, nil
			n.start(slices.DeleteFunc([]*replica{old, fresh}, func(r *replica) bool { return r.Replica != nil })...)
			n.Run(2 * time.Minute)
			for _, r := range append([]*replica{old}, pruning...) {
				n.remove(fresh, r) // so the audit reads the whole log from the successor
			}
		})
	}
}

// The successor has a limit, as it does when it is set up from a replica that has one.
func TestTheLastReplicaThatKeepsEverythingIsNotReplacedByOneWithALimit(t *testing.T) {
	t.Parallel()
	for state, age := range map[string]time.Duration{"it has pruned": 10 * time.Second, "it will prune": time.Hour} {
		t.Run(state, func(t *testing.T) {
			n := newNetwork(t, 1)
			old, limited := n.replicas[0], n.join(ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Age: age}})
			n.Run(40 * time.Second)
			if pruned := limited.Ledger().Floor() > 1; pruned != (age < time.Minute) {
				t.Fatalf("its floor is %d", limited.Ledger().Floor())
			}
			err := n.call(limited, func(done func(error)) { limited.RemoveReplica(old.Address(), done) })
			if !errors.Is(err, authority.ErrConflict) || !strings.Contains(err.Error(), "keeps everything") {
				t.Fatalf("its removal gives %v", err)
			}
			whole := n.join(ledger.Config{})
			n.Run(30 * time.Second)
			n.remove(whole, old)
			n.remove(whole, limited)
		})
	}
}

// Only the replica that is killed could vouch for the past, and its last keepalive did.
func TestARemovalDoesNotGoByTheWordOfAReplicaThatHasJustStopped(t *testing.T) {
	n := newNetwork(t, 2)
	limits := ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Age: time.Hour}}
	via, leaving, staying := n.join(limits), n.replicas[0], n.replicas[1]
	n.join(limits)
	n.join(limits)
	n.Run(20 * time.Second)
	if n.leader() == staying {
		leaving, staying = staying, leaving
	}
	n.kill(staying)
	if err := n.call(via, func(done func(error)) { via.RemoveReplica(leaving.Address(), done) }); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("its removal gives %v", err)
	}
	n.config.Ledger = ledger.Config{}
	n.start(staying)
}
