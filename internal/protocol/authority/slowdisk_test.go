package authority_test

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

// A laggingDisk takes its replica's syncTime over each write of the journal.
// One that has not ended when the power fails is lost.
type laggingDisk struct {
	*disk.Memory
	r *replica
}

type pendingSync struct {
	at   time.Time
	work func()
}

func (d laggingDisk) Background(work func()) *disk.Job {
	// The ledger may wait for its own work, which a test's one thread cannot.
	name := runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name()
	var lag time.Duration
	if strings.Contains(name, "journal") {
		lag = d.r.syncTime
	} else if strings.Contains(name, "trySlowly") {
		lag = d.r.gateTime
	} else if strings.Contains(name, "signer.(*Key).ask") {
		lag = d.r.signTime
		// An ssh-agent signs one thing at a time.
		if d.r.signsUntil.After(d.r.Now()) {
			lag += d.r.signsUntil.Sub(d.r.Now())
		}
		d.r.signsUntil = d.r.Now().Add(lag)
	}
	if lag == 0 {
		return d.Memory.Background(work)
	}
	job := new(disk.Job)
	d.r.syncs = append(d.r.syncs, pendingSync{d.r.Now().Add(lag), func() { work(); job.Finish() }})
	return job
}

func TestALeaderDoesNotWaitForItsOwnDisk(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			old := n.leader()
			n.untilPhase(900 * time.Millisecond)
			old.syncTime = time.Minute
			n.publishes(1, 400*time.Millisecond)
			n.await(3*time.Second, "another leader", func() bool { return n.leader() != old })
		})
	}
}

// With three, a statement takes no longer than if the slow disk were a follower's.
func TestALeaderOfThreeDoesNotWaitForItsOwnDisk(t *testing.T) {
	t.Parallel()
	stall := func(whose func(*network) *replica, syncTime time.Duration) (*network, time.Duration) {
		n := newSeeded(t, 1, 3, func(n *network) { n.loss = 0 })
		r := whose(n)
		n.untilPhase(900 * time.Millisecond)
		began := n.Now()
		r.syncTime = syncTime
		n.publishes(1, 400*time.Millisecond)
		return n, n.Now().Sub(began)
	}
	_, usual := stall(func(n *network) *replica { return n.followers()[0] }, time.Minute)
	for _, syncTime := range []time.Duration{400 * time.Millisecond, time.Minute} {
		n, took := stall((*network).leader, syncTime)
		if took > usual+20*time.Millisecond { // four trips to witnesses vary by that much
			t.Errorf("with syncs of %v it took %v, and with a follower's slow disk %v", syncTime, took, usual)
		}
		if old := n.leader(); syncTime == time.Minute {
			n.await(3*time.Second, "another leader", func() bool { return n.leader() != old })
		}
	}
}

// At 20 operations a second a real disk takes half a second over each sync. That is
// too little to change the leader for, and it must not add up.
func TestASluggishDiskDelaysNoStatement(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	leader.syncTime = 500 * time.Millisecond
	for range 15 {
		n.insist(n.change("a"))
		n.untilPhase(999 * time.Millisecond)
		n.publishes(1, 490*time.Millisecond)
	}
	leader.syncTime = 0
}

// A draft that one disk has is lodged on a threshold, like any other of so small a roster.
func TestTwoSlowDisksOfThreeHoldUpNoTick(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(850 * time.Millisecond) // just before the statement is made
	leader := n.leader()
	term := leader.Status().Term
	leader.syncTime, n.followers()[0].syncTime = 1500*time.Millisecond, 1500*time.Millisecond
	for range 3 {
		head := n.head()
		if n.untilPhase(450 * time.Millisecond); n.head() == head { // with quick disks it takes 280
			t.Error("a tick is late")
		}
	}
	if leader.Status().Term != term {
		t.Error("there was a new ballot")
	}
	for _, r := range n.replicas {
		r.syncTime = 0
	}
}

// Replicas apply entries that their own disks do not have yet, and then lose them.
func TestThePowerFailsDuringSyncs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(prereq.Seeds(3, *storms)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeeded(t, seed, 3+2*int(seed%3/2))
			for range 10 {
				for _, r := range n.replicas {
					r.syncTime = time.Duration(n.Rand.IntN(4)*n.Rand.IntN(100)) * time.Millisecond
				}
				n.Run(time.Duration(n.Rand.IntN(1000)) * time.Millisecond)
				n.insist(n.change("a"))
				victims := n.replicas[n.Rand.IntN(len(n.replicas)):]
				n.kill(victims...)
				n.start(victims...)
			}
			n.recovers()
		})
	}
}
