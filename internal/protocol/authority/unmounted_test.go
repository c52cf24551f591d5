package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// startUnmounted starts all the replicas on empty disks. It returns their real ones.
func (n *network) startUnmounted() []*disk.Memory {
	n.kill(n.running()...)
	disks := n.backUpAll()
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(6 * time.Second)
	return disks
}

func TestDisksThatAreMountedOneAtATimeKeepTheirLogs(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint("of ", size), func(t *testing.T) {
			n := newNetwork(t, size)
			for i, mounted := range n.startUnmounted() {
				r := n.replicas[i]
				n.kill(r)
				r.disk = mounted
				n.start(r)
				n.Run(8 * time.Second)
			}
			n.recovers()
		})
	}
}

// The configuration still lists the third replica, and only the first disk turns out to be sound.
func TestARemovalOutlastsAnUnmountedStartAndARebuild(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("the sound one is late by ", late), func(t *testing.T) {
			n := newNetwork(t, 3)
			sound, removed := n.replicas[0], n.replicas[2]
			n.remove(sound, removed)
			disks := n.startUnmounted()
			n.kill(n.replicas...)
			sound.disk, n.config.Rebuild = disks[0], true
			n.start(n.replicas[1:]...)
			n.Run(late)
			n.start(sound)
			n.Run(20 * time.Second)
			if n.leader().lists(removed) {
				t.Error("the removal was undone")
			}
			n.kill(removed)
			n.recovers()
		})
	}
}

// The log goes on without the disks, and so without the change. That is published only if its sender repeats it.
func TestAChangeThatWaitedOnUnmountedDisksUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for sound := 1; sound <= 2; sound++ {
		t.Run(fmt.Sprint(sound, " sound of 3"), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.drop = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() || !to.IsReplica() }
			n.Run(3 * time.Second)
			waiting := n.change("waiting")
			n.insist(waiting)
			n.Run(2 * time.Second)
			n.kill(n.replicas...)
			n.drop = nil
			disks := n.startUnmounted()
			n.acked = nil
			n.must(n.confirm(n.leader(), n.change("waiting")))
			n.kill(n.replicas...)
			for i, r := range n.replicas[:sound] {
				r.disk = disks[i]
			}
			n.start(n.replicas...)
			if n.Run(20 * time.Second); n.numberOf(waiting) != 0 {
				t.Fatal("it has undone a later change")
			}
			n.must(n.confirm(n.leader(), waiting))
		})
	}
}

func TestTheLogGoesOnFromAnUnmountedStartIfAllDisksAreLost(t *testing.T) {
	n := newNetwork(t, 3)
	n.startUnmounted()
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}
