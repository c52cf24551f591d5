package sim

import (
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// inAStorm returns a node whose machine does nothing, in a storm that has no faults.
func inAStorm() (*world, *node) {
	w, n, _ := idle()
	w.storm, n.server, n.busy = new(storm), new(witness.Witness), 0
	n.disk.OnWrite(n.onWrite)
	return w, n
}

func TestACrashCanFallInsideAJob(t *testing.T) {
	w, n := inAStorm()
	file, steps := testnet.Must(n.disk.Create("file")), ""
	var tidied error
	job := folder{n.disk, n}.Background(func() {
		defer func() { tidied = n.disk.Remove("file") }()
		steps += "began "
		file.Sync()
		steps += "synced"
	})
	if steps != "" {
		t.Errorf("before its machine could go on, the job %s", steps)
	}
	w.run(w.now + syncWait/2)
	n.stop(false)
	if w.run(w.now + time.Second); steps != "began " || job.Done() {
		t.Errorf("its process ended during the sync, and the job %s", steps)
	}
	if _, err := n.disk.Open("file"); err != nil || tidied == nil {
		t.Errorf("a job has removed a file after the end of its process: %v", err)
	}
}

func TestAMachineWaitsForAJobThatHoldsAMutex(t *testing.T) {
	w, n := inAStorm()
	var mu sync.Mutex
	var fsys disk.FS = folder{n.disk, n}
	mu.Lock()
	fsys.Background(func() {
		defer mu.Unlock()
		fsys.Sync()
		fsys.Sync()
	})
	if fsys.Lock(&mu); n.time()-w.now < 2*syncWait {
		t.Errorf("it waited only %v for two syncs", n.time()-w.now)
	}
}
