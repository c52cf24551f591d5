package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestAFollowerIsRolledBackUnderALeaderThatRemembersMore(t *testing.T) {
	n := newNetwork(t, 3)
	r := n.followers()[0]
	old := r.disk.Clone()
	n.insist(n.change("a"))
	n.publishes(3, 4*time.Second)
	n.kill(r)
	r.disk = old
	n.start(r)
	n.publishes(2, 3*time.Second)
	n.recovers()
}

// The leader and one follower hold a change that is waiting. The leader comes back without it. The log does
// not wait for a follower that is silent just then, so the sender must repeat the change, which nothing has confirmed.
func TestAnOldDiskTakesAWaitingChangeFromTheReplicaThatHasIt(t *testing.T) {
	t.Parallel()
	for _, age := range []string{"a moment old", "older than the log"} {
		for _, silence := range []time.Duration{0, 1200 * time.Millisecond} {
			t.Run(fmt.Sprint(age, ", silent for ", silence), func(t *testing.T) {
				var old *disk.Memory
				n := newNetwork(t, 3, func(n *network) { n.meddle = func() { old = n.replicas[0].disk.Clone() } })
				leader, has, lacks, c := n.replicas[0], n.replicas[1], n.replicas[2], n.change("a")
				if age == "a moment old" {
					old = leader.disk.Clone()
				}
				n.cut(lacks)
				n.must(n.submit(leader, c))
				n.kill(leader)
				leader.disk = old
				n.start(leader)
				n.cut(has)
				n.Run(silence)
				n.drop = nil
				if n.recovers(); silence > 0 {
					n.must(n.confirm(lacks, c))
				}
			})
		}
	}
}

// The only replica that has a confirmed change and order is silent.
func TestAnEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	n := newNetwork(t, 3)
	leader, has, lacks := n.leader(), n.followers()[0], n.followers()[1]
	n.must(n.addToken("alice"))
	n.cut(lacks)
	n.must(n.revoke("alice"))
	n.must(n.confirm(leader, n.change("a")))
	head := n.head()
	n.Run(2 * time.Second) // for the lease of the one that is cut off
	n.wipe(leader)
	n.start(leader)
	n.cut(has)
	for range 2000 {
		n.Run(10 * time.Millisecond)
		for _, r := range []*replica{leader, lacks} {
			if alice, sure := r.Bearer(tokenOf("alice").Hash); sure && (alice != nil || r.head() < head) {
				t.Fatalf("%s serves at %d of %d, with the token %v", r.peer, r.head(), head, alice)
			}
		}
	}
	if !leader.Serving() || !lacks.Serving() {
		t.Error("they wait for the third")
	}
	n.drop = nil
	n.recovers()
	n.kill(has)
}

func TestEachReplicaIsWipedInTurn(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			for _, r := range n.replicas {
				n.insist(n.change("a"))
				n.wipe(r)
				n.start(r)
				n.insist(n.largeChange("b"))
				n.recovers()
			}
		})
	}
}

func TestThePowerFailsEverywhere(t *testing.T) {
	t.Parallel()
	for _, returning := range []int{2, 3} {
		t.Run(fmt.Sprint(returning, " return"), func(t *testing.T) {
			n := newNetwork(t, 3)
			for _, phase := range []time.Duration{5, 50, 150, 200, 600} {
				n.insist(n.change("a"))
				n.insist(n.largeChange("b"))
				n.untilPhase(phase * time.Millisecond)
				served := n.head()
				n.kill(n.replicas...)
				n.start(n.replicas[:returning]...)
				n.await(3*time.Second, "the replicas to serve", func() bool {
					for _, r := range n.running() {
						if r.Serving() && r.head() < served {
							t.Fatalf("%s serves %d, and %d was published", r.peer, r.head(), served)
						}
					}
					return n.allServe()
				})
				n.start(n.replicas[returning:]...)
				n.recovers()
			}
		})
	}
}

func TestAReplicaDiesAtEveryStageOfFounding(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for i := range 60 {
		n := newSeeded(t, uint64(i), 3, func(n *network) {
			n.meddle = func() {
				n.Run(time.Duration(i) * 7 * time.Millisecond)
				r := n.replicas[i%3]
				if n.kill(r); i%2 == 0 {
					n.wipe(r)
				}
				n.start(r)
			}
		})
		n.recovers()
	}
}

// pendStatements has three witnesses, too few to certify, sign statements that hold a change.
func (n *network) pendStatements() {
	n.untilPhase(900 * time.Millisecond)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodge, *wire.Lodged:
			return false
		}
		return !to.IsReplica() && to != "w0" && to != "w1" && to != "w2" || !from.IsReplica() && from > "w2"
	}
	n.insist(n.change("pending"))
	n.Run(3 * time.Second)
	if _, stamped := n.stamped[n.head()+2]; !stamped {
		n.t.Fatal("fewer than two statements are pending with a stamp")
	}
}

func TestASoleReplicaIsRolledBackPastItsPendingStatements(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.silenceWitnesses()
	early := n.change("early")
	n.Run(10 * time.Second)
	n.insist(early) // it is in the old disk's backlog, and published since
	old := r.disk.Clone()
	n.drop = nil
	n.awaitPublished(early, 5*time.Second)
	n.pendStatements()
	n.kill(r)
	r.disk = old
	n.start(r)
	if n.Run(5 * time.Second); r.Serving() || !r.Status().Inquiring {
		t.Fatal("it went on without hearing from a threshold of witnesses")
	}
	n.drop = nil
	n.recovers()
}

func TestTwoOldDisksGoOnWithoutTheGoodOne(t *testing.T) {
	n := newNetwork(t, 3)
	a, b, good := n.replicas[0], n.replicas[1], n.replicas[2]
	oldA, oldB := a.disk.Clone(), b.disk.Clone()
	n.insist(n.change("a"))
	n.publishes(10, 11*time.Second)
	n.pendStatements()
	n.kill(a, b)
	a.disk, b.disk = oldA, oldB
	n.start(a, b)
	n.cut(good)
	n.await(6*time.Second, "new statements", func() bool { return a.head() > good.head()+3 })
	n.drop = nil
	n.recovers()
}

// The replicas are simply started. Of the disks that are not lost, none is known not to be old.
func TestLostAndOldDisksGoOnFromTheWitnessesWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lost, old, started int }{{2, 0, 3}, {3, 0, 3}, {0, 3, 3}, {1, 2, 3}, {3, 0, 1}, {0, 3, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.must(n.addToken("alice"))
			old, published := n.backUpAll(), n.largeChange("a")
			n.must(n.revoke("alice"))
			n.must(n.addToken("bob"))
			n.insist(published)
			number := n.awaitPublished(published, 5*time.Second)
			n.pendStatements()
			head := n.head()
			n.wipe(n.replicas[:c.lost]...)
			n.kill(n.replicas[c.lost:]...)
			for i := c.lost; i < c.lost+c.old; i++ {
				n.replicas[i].disk = old[i]
			}
			n.start(n.replicas[:c.started]...)
			n.drop = nil
			n.await(5*time.Second, "the log to go on", func() bool { return n.head() > head+3 && n.allServe() })
			if n.insist(published); n.awaitPublished(published, time.Second) != number {
				t.Error("it forgot a published change")
			}
			n.hasTokens("bob")
			n.must(n.addToken("carol"))
		})
	}
}

func TestADamagedJournalIsTakenForAnOldOne(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 1 << 20 })
	n.insist(n.change("a"))
	n.publishes(10, 11*time.Second)
	r := n.followers()[0]
	n.kill(r)
	names, _ := r.disk.List()
	for _, name := range names {
		if strings.HasPrefix(name, "journal") {
			testnet.Must(testnet.Must(r.disk.Open(name)).WriteAt([]byte("rot"), 4200))
		}
	}
	r.log = new(strings.Builder)
	if n.start(r); !strings.Contains(r.log.String(), "the journal is damaged") {
		t.Errorf("it says:\n%s", r.log)
	}
	n.recovers()
}

// On a real disk that is full, only the files that grow refuse writes.
func TestALeaderWithAFullDiskSaysSoAndHandsOver(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	full := n.leader()
	full.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Kind == "write" && !strings.HasPrefix(op.Name, "journal") {
			return disk.Lost
		}
		return disk.Works
	})
	n.publishes(4, 4500*time.Millisecond)
	if problem := full.Status().Problem; n.leader() == full || !strings.Contains(problem, "disk") {
		t.Errorf("%s leads, and the problem of %s is %q", n.leader().peer, full.peer, problem)
	}
	full.disk.OnWrite(nil)
	n.await(time.Second, "the problem to pass", func() bool { return full.Status().Problem == "" })
	n.recovers()
}

func TestWritesFailAtRandomOnEveryReplica(t *testing.T) {
	n := newNetwork(t, 3)
	for _, r := range n.replicas {
		r.disk.OnWrite(func(disk.Op) disk.Fault {
			if n.Rand.IntN(25) > 0 {
				return disk.Works
			}
			return disk.Lost + disk.Fault(n.Rand.IntN(2))
		})
	}
	for range 60 {
		n.insist(n.change("a"))
		n.Run(300 * time.Millisecond)
	}
	for _, r := range n.replicas {
		r.disk.OnWrite(nil)
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}

// A replica was killed before it had synced the name of a stored change. Once it has started
// again it tells others that it has that change, so a power cut must not take it any more.
func TestAStoredChangeThatIsFoundAtTheStartIsSynced(t *testing.T) {
	n := newNetwork(t, 3)
	r, data := n.followers()[0], snapshot.AppendChange(nil, n.largeChange("a"))
	d := cosign.DigestOf(data)
	name := fmt.Sprintf("stored-%x", d.Root[:])
	n.Kill(r.peer)
	f := testnet.Must(r.disk.Create(name))
	testnet.Must(f.WriteAt(data, 0))
	n.must(errors.Join(f.Sync(), f.Close()))
	n.start(r)
	after := r.disk.Clone()
	after.Crash(nil)
	if _, err := disk.ReadFile(after, name); err != nil {
		t.Error(err)
	}
}

func TestTheLogGoesOnThroughThreeRoundsOfLostAndOldDisks(t *testing.T) {
	n := newNetwork(t, 3)
	a, b, c := n.replicas[0], n.replicas[1], n.replicas[2]
	oldA, oldB := a.disk.Clone(), b.disk.Clone()
	n.untilPhase(700 * time.Millisecond)
	n.wipe(a, c)
	n.start(a, c)
	n.recovers()
	n.untilPhase(700 * time.Millisecond)
	n.kill(b, c)
	b.disk = oldB
	n.drop = func(_, to core.Peer, m wire.Message) bool { return replicates(m) && to == a.peer }
	n.start(b)
	n.Run(5 * time.Second)
	n.kill(a)
	a.disk, c.disk, n.drop = oldA, new(disk.Memory), nil
	n.start(a, c)
	n.recovers()
}

// One statement reaches no witness, and the next reaches all, who cannot sign it yet. Then the authority forgets both.
func TestBugAnEmptyDiskDoesNotContradictAStampThatNobodyHasSigned(t *testing.T) {
	forgetAnUnsignedStamp(t, 1)
}

func TestBugThreeEmptyDisksDoNotContradictAStampThatNobodyHasSigned(t *testing.T) {
	forgetAnUnsignedStamp(t, 3)
}

func forgetAnUnsignedStamp(t *testing.T, replicas int) {
	n := newNetwork(t, replicas)
	r := n.leader()
	n.Run(10 * time.Second)
	n.untilPhase(700 * time.Millisecond)
	n.silenceWitnesses()
	n.Run(500 * time.Millisecond)
	r.Submit(n.change("a"), func(error) {})
	n.Wake(r.peer)
	n.untilPhase(0)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, ok := m.(*wire.Proposal)
		return !(from.IsReplica() && to.IsReplica()) && (!ok || p.Stamp.Number != r.head()+2)
	}
	n.Run(200 * time.Millisecond)
	n.wipe(n.replicas...)
	n.drop = nil
	clear(n.stamped) // only what a witness has seen counts
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	for name, w := range n.witnesses {
		if len(w.Evidence()) > 0 {
			t.Fatalf("%s holds evidence against an honest authority", name)
		}
	}
}

// A new disk has the whole log, and is not of the set yet. Then both others go back.
func TestTwoOldDisksDoNotWaitForEverForAReplicaThatIsOfNoSet(t *testing.T) {
	n := newNetwork(t, 3)
	a, b, fresh := n.leader(), n.followers()[0], n.followers()[1]
	oldA, oldB := a.disk.Clone(), b.disk.Clone()
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, summons := m.(*wire.Summons)
		return summons && to == fresh.peer
	}
	n.wipe(fresh)
	n.start(fresh)
	n.Run(5 * time.Second)
	n.untilPhase(700 * time.Millisecond)
	n.kill(a, b)
	a.disk, b.disk, n.drop = oldA, oldB, nil
	n.start(a, b)
	n.publishes(3, 30*time.Second)
}
