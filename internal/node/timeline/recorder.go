package timeline

import (
	"fmt"
	"maps"
	"os"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A kill takes the lines that are not written yet. So a replica writes its own steps at once.
	writeEvery = 2 * time.Second

	// sampleEvery bounds how much earlier waiting for a core can count as an event's [Event.Waking].
	sampleEvery = 10 * time.Millisecond

	// nearby is how far from the head a number may be. A peer may name any, and must not fill the memory.
	nearby = 4 * cosign.Window
)

// A Recorder writes the timeline of one node.
type Recorder struct {
	file    *os.File
	replica bool

	mu       sync.Mutex
	head     *ledger.Tip
	reached  map[milestone]cosign.Set // with the witnesses that have been heard
	nonces   map[uint64]uint64        // of the drafts, by number
	heard    []Event                  // in this turn
	released []uint64                 // the numbers signed in this turn
	lines    []byte                   // not yet written
	writeAt  time.Time                // when those are due

	spent     Spent // but for CPU, and the syncs under way
	syncs     int   // under way
	syncsFrom time.Time
	queue     runQueue
	sampled   time.Time // when queue was last read
}

type milestone struct {
	step   Step
	number uint64
}

// Open returns a recorder that adds to the file at path.
func Open(path string, self core.Peer) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("opening the file that %s names: %w", Variable, err)
	}
	// An empty line ends one that the last process has torn.
	return &Recorder{
		file: file, replica: self.IsReplica(), lines: []byte("\n"),
		head: new(ledger.Tip), reached: map[milestone]cosign.Set{}, nonces: map[uint64]uint64{},
	}, nil
}

// Close writes what is left.
func (r *Recorder) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.write()
	r.file.Close()
	r.queue.close()
}

// write drops what a full disk refuses: the node must go on.
func (r *Recorder) write() {
	r.file.Write(r.lines)
	r.lines = r.lines[:0]
}

func (r *Recorder) add(e Event) {
	if len(r.lines) == 0 {
		r.writeAt = e.At.Add(writeEvery)
	}
	r.lines = e.Append(r.lines)
}

func (r *Recorder) isNear(number uint64) bool {
	return number > 0 && max(number, r.head.Number)-min(number, r.head.Number) <= nearby
}

// reach adds an event, unless the process has been at that step before.
func (r *Recorder) reach(step Step, number uint64) {
	_, before := r.reached[milestone{step, number}]
	if before || !r.isNear(number) {
		return
	}
	r.reached[milestone{step, number}] = nil
	e := Event{Step: step, Number: number, At: time.Now()}
	e.Waking = r.sample(e.At)
	e.Spent = r.spent
	e.CPU = procs.TimeUsed()
	if r.syncs > 0 {
		e.Disk += e.At.Sub(r.syncsFrom)
	}
	r.add(e)
	if r.replica {
		r.writeAt = e.At
	}
}

// sample counts the wait for a core since the last sample, and returns it.
func (r *Recorder) sample(now time.Time) time.Duration {
	waited := r.queue.waited()
	r.spent.Core += waited
	r.sampled = now
	return waited
}

func (r *Recorder) hear(step Step, number uint64, from core.Peer) {
	if i, listed := r.head.Roster.Index(string(from)); listed {
		r.hearOf(step, number, i)
	}
}

// hearOf notes the first answer of each witness, given by its place in the roster.
func (r *Recorder) hearOf(step Step, number uint64, witnesses ...int) {
	if !r.isNear(number) {
		return
	}
	m := milestone{step, number}
	if r.reached[m] == nil {
		r.reached[m] = cosign.NewSet(len(r.head.Roster.Witnesses))
	}
	known := r.reached[m]
	for _, i := range witnesses {
		if i >= min(len(r.head.Roster.Witnesses), 8*len(known)) || known.Has(i) {
			continue
		}
		known.Add(i)
		last := len(r.heard) - 1
		if last < 0 || r.heard[last].Step != step || r.heard[last].Number != number {
			r.heard = append(r.heard, Event{Step: step, Number: number, At: time.Now()})
			last++
		}
		r.heard[last].Witnesses = append(r.heard[last].Witnesses, core.Witness(r.head.Roster, i))
	}
}

// Released notes that the witness signs in this turn. No message shows that of a relay's own piece.
func (r *Recorder) Released(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.released = append(r.released, number)
}

func (r *Recorder) endTurn(head *ledger.Tip) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, number := range r.released {
		r.reach(Signed, number)
	}
	for _, e := range r.heard {
		r.add(e)
	}
	r.released, r.heard = r.released[:0], r.heard[:0]

	before := r.head.Number
	r.head = head
	for number := head.Number; number > before && r.isNear(number); number-- {
		r.reach(Served, number)
	}
	if head.Number != before {
		maps.DeleteFunc(r.reached, func(m milestone, _ cosign.Set) bool { return !r.isNear(m.number) })
		maps.DeleteFunc(r.nonces, func(number, _ uint64) bool { return !r.isNear(number) })
	}

	now := time.Now()
	if now.Sub(r.sampled) > sampleEvery {
		r.sample(now)
	}
	if len(r.lines) > 0 && !now.Before(r.writeAt) {
		r.write()
	}
}

// Machine returns the machine to drive in place of m, which keeps that ledger.
func (r *Recorder) Machine(m core.Machine, head func() *ledger.Tip) core.Machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.head = head()
	return machine{m, r, head}
}

type machine struct {
	core.Machine
	recorder *Recorder
	head     func() *ledger.Tip
}

func (m machine) Receive(from core.Peer, message wire.Message) {
	r := m.recorder
	r.mu.Lock()
	if r.replica {
		r.replicaGets(from, message)
	} else {
		r.witnessGets(message)
	}
	r.mu.Unlock()
	m.Machine.Receive(from, message)
}

func (m machine) Wake() time.Time {
	due := m.Machine.Wake()
	m.recorder.endTurn(m.head())
	return due
}

// Net returns the network to give the machine in place of n.
func (r *Recorder) Net(n core.Net) core.Net { return network{n, r} }

type network struct {
	core.Net
	recorder *Recorder
}

func (n network) Send(m wire.Message, to ...core.Peer) {
	r := n.recorder
	r.mu.Lock()
	if r.replica {
		r.replicaSends(m)
	} else {
		r.witnessSends(m)
	}
	r.mu.Unlock()

	began := time.Now()
	n.Net.Send(m, to...)
	r.mu.Lock()
	r.spent.Sending += time.Since(began)
	r.mu.Unlock()
}

// Disk returns the folder to give the machine in place of fs.
func (r *Recorder) Disk(fs disk.FS) disk.FS {
	return disk.AroundSyncs(fs, func(sync func() error) error {
		r.countSyncs(+1)
		defer r.countSyncs(-1)
		return sync()
	})
}

func (r *Recorder) countSyncs(more int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.syncs > 0 {
		r.spent.Disk += now.Sub(r.syncsFrom)
	}
	r.syncs += more
	r.syncsFrom = now
}
