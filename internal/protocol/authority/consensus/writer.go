package consensus

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/store/disk"
)

// maxHeld bounds the answers that wait for a disk. The leader asks again.
const maxHeld = 256

// A writer appends to the log on disk in the background, so that a replica goes on
// with its witnesses and its heartbeats during a sync. What comes in meanwhile
// shares the next. Only the answers that promise an entry to be on disk wait,
// among them the one with which a leader counts itself.
type writer struct {
	fs      disk.FS
	log     *disk.Log // belongs to the write that is under way, if there is one
	full    bool      // the log was, after the last write
	writing *write    // the write that is under way, or nil
	next    *write    // what has been queued since, or nil
}

type write struct {
	records [][]byte          // to append
	answers []*raftpb.Message // to send once they are on disk
	began   time.Time         // when it left the queue

	once       sync.Once // so that only one goroutine makes it
	background *disk.Job // nil if the machine waits for it
	err        error     // valid once it is done
}

// queue adds a record to the next write.
func (w *writer) queue(record []byte) {
	if w.next == nil {
		w.next = new(write)
	}
	w.next.records = append(w.next.records, record)
}

// hold keeps an answer until all that is queued is on disk, and reports whether it had to.
func (w *writer) hold(m *raftpb.Message) bool {
	last := w.next
	if last == nil {
		last = w.writing
	}
	if last != nil && (len(last.answers) < maxHeld || m.GetTo() == m.GetFrom()) {
		last.answers = append(last.answers, m)
	}
	return last != nil
}

// do returns once the write has been made, by this goroutine or by another.
func (w *writer) do(job *write) {
	job.once.Do(func() { job.err = w.log.Append(job.records...) })
}

// advance starts the next write if it can, and returns the answers that need wait
// no longer. With wait, it returns only when everything is on disk.
func (w *writer) advance(now time.Time, wait bool) (answers []*raftpb.Message, err error) {
	for w.writing != nil || w.next != nil {
		if w.writing == nil {
			job := w.next
			if w.writing, w.next, job.began = job, nil, now; !wait {
				job.background = w.fs.Background(func() { w.do(job) })
			}
		}
		if wait {
			w.do(w.writing)
		} else if !w.writing.background.Done() {
			break
		}
		if err := w.writing.err; err != nil {
			w.abandon()
			return nil, err
		}
		answers, w.writing, w.full = append(answers, w.writing.answers...), nil, w.log.Full()
	}
	return answers, nil
}

// abandon forgets what is queued, and the answers that wait for it.
func (w *writer) abandon() {
	if w.writing != nil {
		w.do(w.writing)
	}
	w.writing, w.next = nil, nil
}

// rewrite replaces the log, and with it whatever was still to be appended.
func (w *writer) rewrite(records ...[]byte) error {
	w.abandon()
	err := w.log.Rewrite(records...)
	w.full = w.log.Full()
	return err
}

// Stalled returns how long the write that is under way has taken.
func (n *Node) Stalled() time.Duration {
	if job := n.store.writer.writing; job != nil && !job.background.Done() {
		return n.now.Sub(job.began)
	}
	return 0
}
