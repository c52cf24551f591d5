package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// refuse has a disk fail one kind of write, to the files whose names begin so.
func (r *replica) refuse(kind, prefix string) {
	r.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Kind == kind && strings.HasPrefix(op.Name, prefix) {
			return disk.Lost
		}
		return disk.Works
	})
}

func (n *network) blamesItsDisk(r *replica) {
	n.t.Helper()
	if problem := r.Status().Problem; !strings.Contains(problem, "disk") {
		n.t.Errorf("the problem of %s is %q", r.peer, problem)
	}
}

func TestALeaderWithNoRoomForALargeChangeSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	for sentTo := range 2 {
		t.Run(fmt.Sprint("sent to replica ", sentTo), func(t *testing.T) {
			n := newNetwork(t, 3)
			cramped := n.leader()
			cramped.refuse("write", "stored-")
			n.must(n.confirm(n.replicas[sentTo], n.largeChange("a")))
			n.blamesItsDisk(cramped)
			cramped.disk.OnWrite(nil)
			n.await(time.Second, "the problem to pass", func() bool { return cramped.Status().Problem == "" })
		})
	}
}

// It stops nothing else, and a leader that is unable meanwhile still has somebody to give way to.
func TestAChangeThatIsTooLargeForEveryDiskStopsNothingElse(t *testing.T) {
	n := newNetwork(t, 3)
	for _, r := range n.replicas {
		r.refuse("write", "stored-")
	}
	leader, large := n.leader(), n.largeChange("a")
	term := leader.Status().Term
	for range 10 {
		leader.Submit(large, func(error) {})
		n.must(n.confirm(leader, n.change("small")))
		n.publishes(1, 1500*time.Millisecond)
	}
	if now := n.leader().Status().Term; now != term {
		t.Errorf("there were %d new ballots", now-term)
	}
	for _, r := range n.replicas {
		n.blamesItsDisk(r)
	}
	leader.skew = -2 * time.Second
	n.await(4*time.Second, "another leader", func() bool { return n.leader() != leader })
	leader.skew = 0
	for _, r := range n.replicas {
		r.disk.OnWrite(nil)
	}
	n.insist(large)
}

// F5084. A ledger that has no room for that file cannot write the change either, so its statement would be the last.
func TestAChangeIsTakenOnlyIfAReplicaHasSavedIt(t *testing.T) {
	t.Parallel()
	for cramped := range 3 {
		t.Run(fmt.Sprint("room on ", 2-cramped, " disks"), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, large := n.leader(), n.largeChange("a")
			all := append([]*replica{leader}, n.followers()...)
			for _, r := range all[:cramped+1] {
				r.refuse("write", "stored-")
			}
			err := n.submit(leader, large)
			if cramped < 2 {
				n.insist(large)
			} else if err == nil || !strings.Contains(err.Error(), "make room") {
				t.Errorf("a change that fits on no disk gets: %v", err)
			}
			n.publishes(5, 10*time.Second)
			if isPublished := n.numberOf(large) != 0; isPublished != (cramped < 2) {
				t.Errorf("it is published: %v", isPublished)
			}
			n.must(n.confirm(n.leader(), n.change("small")))
			for _, r := range all {
				r.disk.OnWrite(nil)
			}
			n.insist(large)
		})
	}
}

func TestALeaderThatCannotSaveFullCertificatesSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"create", "rename"} {
		t.Run(kind, func(t *testing.T) {
			n := newNetwork(t, 3)
			cramped, sound := n.leader(), n.followers()[0]
			cramped.refuse(kind, "full.")
			last := n.head() + 5
			n.await(12*time.Second, "every full certificate", func() bool {
				for number := uint64(1); number <= last; number++ {
					if sound.Full().Certificate(number) == nil {
						return false
					}
				}
				return true
			})
			n.blamesItsDisk(cramped)
		})
	}
}

func TestAReplicaKnowsThatItsNewestFullCertificateIsOutdated(t *testing.T) {
	t.Parallel()
	for _, why := range []string{"its disk refuses them", "they do not arrive"} {
		t.Run(why, func(t *testing.T) {
			n := newNetwork(t, 3)
			r, after := n.followers()[0], 2
			outdated := func() bool { return r.Full().Outdated(r.head()) }
			for range 100 {
				if n.Run(50 * time.Millisecond); outdated() {
					t.Fatal("it is outdated with nothing wrong")
				}
			}
			if why == "its disk refuses them" {
				r.refuse("write", "full.")
			} else {
				after, n.drop = 5, func(_, to core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full && to == r.peer }
			}
			want := n.head() + uint64(after)
			if n.await(6*time.Second, "the statements", func() bool { return r.head() >= want }); !outdated() || !r.Status().FullOverdue {
				t.Error("it would give an old one as the newest")
			}
			n.drop = nil
			r.disk.OnWrite(nil)
			n.await(3*time.Second, "a new one", func() bool { return !outdated() })
		})
	}
}

// The ledger is synced before a stored change is deleted.
func TestAReplicaThatCannotSyncItsLedgerSaysSo(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	r := n.leader()
	n.must(n.confirm(r, n.largeChange("a")))
	r.refuse("sync", "ledger")
	n.await(40*time.Second, "another leader", func() bool { return n.leader() != r })
	n.blamesItsDisk(r)
	r.disk.OnWrite(nil)
	n.await(2*time.Second, "the problem to pass", func() bool { return r.Status().Problem == "" })
}

// One replica is 240 ms away. The lead goes to the nearest that has room, and stays there.
func TestACrampedLeaderGivesWayOnceThoughAReplicaIsFar(t *testing.T) {
	t.Parallel()
	for _, cramped := range []int{1, 2} {
		n := newSeeded(t, 1, 3)
		leader, far, near := n.leader(), n.followers()[0], n.followers()[1]
		far.delay = 120 * time.Millisecond
		n.Run(5 * time.Second)
		terms := func() (sum uint64) {
			for _, r := range n.replicas {
				sum += r.Status().Counters.TermsLed
			}
			return sum
		}
		before, all := terms(), []*replica{leader, near}
		for _, r := range all[:cramped] {
			r.refuse("write", "full")
		}
		n.Run(30 * time.Second)
		if got, want := n.leader(), []*replica{near, far}[cramped-1]; got != want || terms() > before+uint64(cramped) {
			t.Errorf("with %d cramped, %s leads after %d changes of leader", cramped, got.peer, terms()-before)
		}
		for _, r := range all {
			r.disk.OnWrite(nil)
		}
	}
}

func TestASlowLeaderGivesWayThoughAllAreCramped(t *testing.T) {
	n := newNetwork(t, 3)
	leader, large := n.leader(), n.largeChange("a")
	for _, r := range n.replicas {
		r.refuse("write", "stored-")
	}
	for second := 0; n.leader() == leader; second++ {
		if second == 3 {
			leader.delay = 150 * time.Millisecond
		} else if second == 10 {
			t.Fatal("it keeps the lead")
		}
		leader.Submit(large, func(error) {})
		n.Run(time.Second)
	}
	leader.delay = 0
	for _, r := range n.replicas {
		r.disk.OnWrite(nil)
	}
	n.insist(large)
}

// The witnesses go on signing, since a vote takes no new file. Their disks refuse the orders and the deposits too.
func TestTheLeaderSaysWhatWaitsForWitnessesWithoutAFreeInode(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	allIsWell := func() bool { s := leader.Status(); return !s.FullOverdue && !s.OrderOverdue && s.Batch == nil }
	if !allIsWell() {
		t.Fatalf("with nothing wrong: %+v", leader.Status())
	}
	for _, fs := range n.witnessDisks {
		fs.OnWrite(func(op disk.Op) disk.Fault {
			if op.Kind == "create" || op.Kind == "write" && strings.HasPrefix(op.Name, "escrow") {
				return disk.Lost
			}
			return disk.Works
		})
	}
	n.must(n.submit(leader, n.largeChange("a")))
	n.must(inEffect(n.addToken("alice")))
	n.publishes(10, 11*time.Second)
	if s := leader.Status(); s.FullOverdue || !s.OrderOverdue || s.Batch == nil || s.Batch.WaitedMS < 10_000 || s.Batch.WaitedMS > 30_000 {
		t.Errorf("full certificates are overdue: %v, the order: %v, the batch: %+v", s.FullOverdue, s.OrderOverdue, s.Batch)
	}
	for _, fs := range n.witnessDisks {
		fs.OnWrite(nil)
	}
	n.await(20*time.Second, "the trouble to pass", allIsWell)
}
