package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// oldDiskBugNumbers returns the statements in which a change was published.
func oldDiskBugNumbers(n *network, c snapshot.Change) (numbers []uint64) {
	r := n.leader()
	for number, head := uint64(1), r.head(); number <= head; number++ {
		var payload []byte
		n.await(20*time.Second, fmt.Sprint("statement ", number), func() bool {
			var err error
			if payload, err = r.Ledger().Payload(number); err != nil {
				r.Want(number)
			}
			return err == nil
		})
		if slices.Contains(testnet.Must(snapshot.ChangeIDs(payload)), c.ID) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// An authority begins with one replica and grows to three. Then the first comes back with an old
// disk. Nothing else goes wrong. The network fails the test if two statements are stamped at one number.
func TestBugADiskFromWhenAReplicaWasAloneDoesNotLeadAlone(t *testing.T) {
	for _, age := range []string{"from after the others joined", "from before"} { // the first is the control
		t.Run(age, func(t *testing.T) {
			n := newNetwork(t, 1)
			first := n.replicas[0]
			old := first.disk.Clone()
			for range 2 {
				fresh := n.newReplica()
				n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
				n.start(fresh)
				n.must(n.call(first, func(done func(error)) { first.AddReplica(string(fresh.peer[1:]), done) }))
				n.recovers()
			}
			if age != "from before" {
				old = first.disk.Clone()
			}
			n.insist(n.change("a"))
			n.publishes(3, 5*time.Second)

			n.kill(first)
			first.disk = old
			n.start(first) // with a configuration that lists all three
			n.Run(5 * time.Second)
			var leaders []core.Peer
			for _, r := range n.replicas {
				if r.Status().Leading {
					leaders = append(leaders, r.peer)
				}
			}
			if len(leaders) > 1 {
				t.Errorf("5 s later, %v all lead", leaders)
			}
			for i := range 10 {
				n.submit(n.replicas[i%3], n.change("b"))
				n.Run(500 * time.Millisecond)
			}
			n.recovers()
		})
	}
}

// A change waits for its statement at the moment when a disk is copied. It is published, and a later
// change replaces its records. Much later the copy comes back, while the replica that is up to date is silent.
// Nobody sends anything again.
func TestBugAnOldDiskDoesNotPublishItsBacklogAgain(t *testing.T) {
	if knownbug.Open(t, "F14") {
		return
	}
	for _, replicas := range []int{1, 3} {
		for _, statements := range []int{900, 1100} { // the first is the control
			t.Run(fmt.Sprint(replicas, " replicas, ", statements, " statements old"), func(t *testing.T) {
				n := newNetwork(t, replicas)
				n.untilPhase(300 * time.Millisecond)
				restored, others := n.leader(), n.followers()
				early, late := n.change("a"), n.change("a")
				n.insist(early)
				old := restored.disk.Clone()
				if replicas == 3 {
					n.kill(others[0])
				}
				n.awaitPublished(early, 5*time.Second)
				n.insist(late)
				n.publishes(statements, time.Hour)
				want := restored.Ledger().Head().Snapshot.Root()

				n.untilPhase(700 * time.Millisecond)
				n.kill(restored)
				restored.disk = old
				if n.start(restored); replicas == 3 {
					n.start(others[0])
					n.cut(others[1])
				}
				back, head := n.Now(), n.head()
				n.await(time.Hour, "the log to go on", func() bool { return restored.Serving() && restored.head() > head+5 })
				t.Log("the log went on after", n.Now().Sub(back))
				n.drop = nil
				n.recovers()
				if numbers := oldDiskBugNumbers(n, early); len(numbers) != 1 {
					t.Errorf("one change is in statements %v, and the one that replaced it in %v", numbers, oldDiskBugNumbers(n, late))
				}
				if n.leader().Ledger().Head().Snapshot.Root() != want {
					t.Error("the published zone has gone back to what it was before the last acknowledged change")
				}
			})
		}
	}
}

// During an outage a statement is pending, which three witnesses of seven have signed. One disk goes back,
// and the other replica that has the statement is silent for 3 s. The new leader is in doubt until
// the outage ends, and a change that it acknowledges meanwhile must be published all the same.
func TestBugAChangeThatIsAcknowledgedInDoubtIsPublished(t *testing.T) {
	if knownbug.Open(t, "F12") {
		return
	}
	for _, replicas := range []int{1, 3} {
		for _, name := range []string{"y", "x"} { // the first is the control
			t.Run(fmt.Sprint(replicas, " replicas, at ", name), func(t *testing.T) {
				n := newNetwork(t, replicas)
				restored, others := n.leader(), n.followers()
				var silent core.Peer
				outage := func(from, to core.Peer, _ wire.Message) bool {
					return from == silent || to == silent || !from.IsReplica() && from > "w2" || !to.IsReplica() && to > "w2"
				}
				n.untilPhase(700 * time.Millisecond)
				old := restored.disk.Clone()
				if n.drop = outage; replicas == 3 {
					silent = others[0].peer
				}
				n.commit(restored, parseChange("alias", "add x.test. 60 CNAME ns.test."))
				n.Run(time.Second)

				n.kill(restored)
				restored.disk = old
				if n.start(restored); replicas == 3 {
					silent = others[1].peer
				}
				n.Run(3 * time.Second)
				silent = ""
				n.Run(2 * time.Second)

				c := parseChange("text", "add "+name+".test. 60 TXT hello")
				err := n.submit(n.leader(), c)
				if err != nil && !errors.Is(err, authority.ErrUnavailable) && !errors.Is(err, authority.ErrInvalid) {
					t.Fatal(err)
				}
				n.drop = nil
				if n.Run(time.Minute); err == nil && n.numberOf(c) == 0 {
					t.Error("acknowledged, and never published")
				} else if err != nil && n.numberOf(c) != 0 {
					n.acked = append(n.acked, c)
				}
			})
		}
	}
}

// One replica of three is replaced. Then another comes back with a disk from before that,
// and finds that the newcomer leads. Nothing else goes wrong.
func TestBugAnOldDiskCatchesUpWithALeaderThatJoinedSince(t *testing.T) {
	for _, age := range []string{"from after it joined", "from before"} { // the first is the control
		t.Run(age, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
			restored, stays, leaves, fresh := n.leader(), n.followers()[0], n.followers()[1], n.newReplica()
			old := restored.disk.Clone()
			n.config.Replicas = []core.Peer{restored.peer, stays.peer, fresh.peer}
			n.start(fresh)
			n.must(n.call(restored, func(done func(error)) { restored.AddReplica(string(fresh.peer[1:]), done) }))
			n.recovers()
			n.must(n.call(restored, func(done func(error)) { restored.RemoveReplica(string(leaves.peer[1:]), done) }))
			n.publishes(3, 4*time.Second)
			if n.kill(leaves); age != "from before" {
				old = restored.disk.Clone()
			}
			n.publishes(5, 6*time.Second)

			// The other follower misses the last statement, so it is the newcomer that is elected.
			n.untilPhase(950 * time.Millisecond)
			n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == restored.peer && to == stays.peer }
			n.Run(300 * time.Millisecond)
			n.kill(restored)
			n.drop = nil
			if n.Run(3 * time.Second); n.leader() != fresh {
				t.Fatal("the newcomer does not lead")
			}
			restored.disk = old
			n.start(restored)
			if !n.RunUntil(2*time.Minute, restored.Serving) {
				t.Errorf("2 minutes later, its problem is %q", restored.Status().Problem)
			}
		})
	}
}
