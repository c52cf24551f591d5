package pages_test

import (
	"math/rand/v2"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// settle saves for as long as that is due, but at most so often: a node has one save for each statement.
func (n *node) settle(t *testing.T, p *pair, statements int) {
	t.Helper()
	for ; statements > 0 && n.Due(p.paged); statements-- {
		if err := n.save(p.paged); err != nil {
			t.Fatal(err)
		}
		p.paged = p.paged.Rebased()
	}
}

// The gate refuses twenty batches that touch the whole zone, and takes a small change after each. No save need come between them.
func TestRefusedTrialsTakeNoRoom(t *testing.T) {
	const names = 600
	for _, saving := range []bool{false, true} {
		r, m := rand.New(rand.NewPCG(8, 1)), new(disk.Memory)
		n, p := saved(t, m, names)
		whole := used(m)
		for i := range 20 {
			p.apply(changes(r, names, names, 20))
			if saving {
				p = p.apply(changes(r, 1, 5, 0))
				same(t, "a save", n.save(p.paged), nil)
			}
			if used(m) > 7*whole/2 {
				t.Fatalf("after %d trials, a zone of %d bytes takes %d", i+1, whole, used(m))
			}
		}
		p.compare(t)
	}
}

// Each batch replaces nearly all pages, and two statements lie between one and the next.
func TestBatchesInARowFitFourTimesTheZone(t *testing.T) {
	const names = 1500
	r, d := rand.New(rand.NewPCG(8, 2)), &fullDisk{new(disk.Memory), 1 << 30}
	n, p := saved(t, d, names)
	d.room = 4 * used(d.Memory)
	for i := range 12 {
		p = p.apply(changes(r, names, names, 10))
		if p.paged.Loose() > 2*large {
			t.Fatalf("the disk has had no room for batch %d", i+1)
		}
		n.settle(t, &p, 2)
	}
	d.Crash(nil)
	pair{p.plain, testnet.Must(open(d)).head}.compare(t)
}

// Saves have been too few for a lap to end, and now there is no room for one. A start frees the files that have no page of the snapshot.
func TestAStartFreesAFullDiskOfDeadPages(t *testing.T) {
	const names = 1500
	r, d := rand.New(rand.NewPCG(8, 3)), &fullDisk{new(disk.Memory), 1 << 30}
	n, p := saved(t, d, names)
	whole := used(d.Memory)
	for used(d.Memory) < 8*whole {
		p = p.apply(changes(r, names/2, names/6, 20))
	}
	same(t, "a save", n.save(p.paged), nil)
	d.room = used(d.Memory)
	n = testnet.Must(open(d))
	p.paged = n.head
	if n.settle(t, &p, 1000); used(d.Memory) > 2*whole {
		t.Errorf("a zone of %d bytes takes %d", whole, used(d.Memory))
	}
	d.Crash(nil)
	pair{p.plain, testnet.Must(open(d)).head}.compare(t)
}

// A lap is due, and the disk has room only for the changes. History cannot be pruned past the last save, so that must still succeed.
func TestALapWithoutRoomHoldsUpNoSave(t *testing.T) {
	r, d := rand.New(rand.NewPCG(8, 4)), &fullDisk{new(disk.Memory), 1 << 30}
	n, p := saved(t, d, 600)
	whole := used(d.Memory)
	for !n.Due(p.paged) {
		p = p.apply(changes(r, 1, 5, 30))
		same(t, "a save", n.save(p.paged), nil)
	}
	d.room = used(d.Memory) + large/8 // for the checkpoint
	if err := n.save(p.paged); err != nil {
		t.Fatal(err)
	}
	d.room = 1 << 30
	for range 200 {
		n.settle(t, &p, 1)
	}
	if p.compare(t); used(d.Memory) > 3*whole/2 {
		t.Errorf("with room again, a zone of %d bytes takes %d", whole, used(d.Memory))
	}
}

// A measuredDisk also says how much room it has.
type measuredDisk struct{ *fullDisk }

func (d measuredDisk) Free() (int64, error) { return int64(d.room - used(d.Memory)), nil }

// F5084. The replica holds a primary's version for as long as it is offered, and its pages took all the room that the log needed.
func TestWorkThatDoesNotFitLeavesRoomForTheLog(t *testing.T) {
	const names = 600
	r, d := rand.New(rand.NewPCG(8, 3)), measuredDisk{&fullDisk{new(disk.Memory), 1 << 30}}
	_, p := saved(t, &disk.Watched{FS: d}, names)
	d.room = used(d.Memory) + 3*large
	p = p.apply(changes(r, 3*names, names, 0))
	if free, _ := d.Free(); free < large || free == 3*large {
		t.Errorf("of %d bytes, %d are left", 3*large, free)
	}
	p.compare(t)
}
