package sim

import (
	"cmp"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A job is some work in the background. It is a coroutine, so only one of it and the machines runs at a time, and a run can be replayed.
//
// In a storm it gives way before it begins and before each sync takes effect. So its machine runs beside it, and a crash can fall inside it.
// A scenario file is there to be timed, and its jobs are done in one step.
type job struct {
	disk.Job
	resume    func() (struct{}, bool)
	yield     func(struct{}) bool
	stop      func()
	abandoned bool // its process has ended, so nothing that it still does has an effect

	steps      int
	ends       time.Duration // when the time for its last step has passed
	cpu, waits time.Duration // what that has taken
	shared     []byte        // the last bytes that it shared
}

// longestStall is how long bad weather can hold a job up, each time that it gives way.
const longestStall = 300 * time.Millisecond

// A folder is a node's disk as its machine sees it.
type folder struct {
	*disk.Memory
	n *node
}

// Background implements [disk.FS].
func (f folder) Background(work func()) *disk.Job {
	n, j := f.n, new(job)
	j.resume, j.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer j.unwind()
		j.yield = yield
		n.giveWay()
		if work(); n.isReplica() && n.world.scenario.Signed() {
			n.chargeGate(work)
		}
	})
	n.jobs = append(n.jobs, j)
	n.step(j)
	return &j.Job
}

// Lock implements [disk.FS]. A job gives way until the mutex is free. The machine waits for each step of its jobs.
func (f folder) Lock(mu *sync.Mutex) {
	for n := f.n; !mu.TryLock(); {
		switch {
		case n.job != nil && n.world.storm != nil:
			n.wait(syncWait)
			n.giveWay()
		case len(n.jobs) == 0 || n.job != nil:
			panic("it waits for a mutex that no other job holds")
		default:
			next := slices.MinFunc(n.jobs, func(a, b *job) int { return cmp.Compare(a.ends, b.ends) })
			n.wait(max(next.ends-n.time(), 0))
			n.step(next)
		}
	}
}

// unwind ends an abandoned job quietly, and hands any other panic on to [node.guard].
func (j *job) unwind() {
	switch cause := recover().(type) {
	case nil, *job:
	case blownFuse, *snapshot.DamageError:
		panic(cause)
	default:
		panic(fmt.Sprintf("%v, in the background:\n%s", cause, debug.Stack()))
	}
}

// giveWay lets the time pass that the running job has taken so far. The machine itself does not give way.
func (n *node) giveWay() {
	j, w := n.job, n.world
	if j == nil || w.storm == nil {
		return
	}
	if j.waits += min(w.weather.detour(w), longestStall); !j.yield(struct{}{}) {
		panic(j)
	}
}

// step runs a job until it gives way or ends, and goes on once the time for that has passed.
func (n *node) step(j *job) {
	caller := n.job
	n.job, j.cpu, j.waits = j, 0, 0
	_, more := j.resume()
	n.job = caller
	ends := n.time() + j.cpu
	if !n.isReplica() {
		ends = max(max(n.time(), n.jobsEnd)+j.cpu, n.takeSharedCore(j.cpu))
		n.jobsEnd = ends
	}
	if !more {
		n.jobs = slices.DeleteFunc(n.jobs, func(other *job) bool { return other == j })
	}
	j.steps, j.ends = j.steps+1, ends+j.waits
	steps := j.steps
	goOn := func() {
		if j.steps == steps { // or else its machine has waited for it
			n.step(j)
		}
	}
	n.afterWork(j.ends, func() {
		switch {
		case !more:
			n.call(j.Finish)
		case n.paused():
			n.call(goOn)
		default:
			n.guard(goOn)
		}
	})
}

// afterWork calls do at a time, or as much later as the machine takes its processor meanwhile.
func (n *node) afterWork(at time.Duration, do func()) {
	before := n.displaced
	n.world.push(at, event{node: n, boot: n.boot, do: func() {
		if more := n.displaced - before; more > 0 {
			n.afterWork(at+more, do)
		} else {
			do()
		}
	}})
}

// abandonJobs ends the jobs where they are, as the end of their process does.
func (n *node) abandonJobs() {
	for _, j := range n.jobs {
		n.job, j.abandoned = j, true
		j.stop()
	}
	n.job, n.jobs = nil, nil
}
