package alert

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/ops/config"
)

// An Outbox has two folders. "alerts" keeps each alert as ID.json, and its proof as ID.proof. "outbox" has an empty file
// ID.CHANNEL until that channel has taken the alert. ID.json is written last, so an alert without it has not been raised.
type Outbox struct {
	alerts, marks string
	queues        []*queue
}

// A queue is what one channel has yet to take. So one that is broken holds up no other.
type queue struct {
	Channel
	added chan struct{} // has a value if waiting has grown

	mu      sync.Mutex
	waiting []*delivery // the oldest first
}

type delivery struct {
	id      string
	problem error         // with the last try, if there was one
	pause   time.Duration // after it
	due     time.Time
}

// A delivery that fails is tried again after firstPause, and then less and less often.
const firstPause, longestPause = time.Second, time.Minute

// Open takes up the alerts that an earlier run has left in a folder. Only one process may use that.
func Open(folder string, channels ...Channel) (*Outbox, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	o := &Outbox{alerts: filepath.Join(folder, "alerts"), marks: filepath.Join(folder, "outbox")}
	for _, c := range channels {
		o.queues = append(o.queues, &queue{Channel: c, added: make(chan struct{}, 1)})
	}
	err = errors.Join(config.MakeFolder(o.alerts), config.MakeFolder(o.marks))
	if err != nil {
		return nil, err
	}
	marks, err := o.readMarks()
	if err != nil {
		return nil, err
	}
	for _, mark := range marks {
		err := o.takeUp(mark.Name())
		if err != nil {
			return nil, err
		}
	}
	return o, nil
}

// readMarks returns the oldest first.
func (o *Outbox) readMarks() (marks []fs.FileInfo, err error) {
	entries, err := os.ReadDir(o.marks)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		marks = append(marks, info)
	}
	slices.SortStableFunc(marks, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return marks, nil
}

// takeUp queues the alert of a mark. If its channel has been given up, the present ones get it.
func (o *Outbox) takeUp(mark string) error {
	id, channel, _ := strings.Cut(mark, ".")
	i := slices.IndexFunc(o.queues, func(q *queue) bool { return q.Name == channel })
	switch {
	case errors.Is(o.find(id), fs.ErrNotExist):
	case i >= 0:
		o.queues[i].add(id)
		return nil
	case len(o.queues) == 0:
		return nil
	default:
		err := o.mark(id)
		if err != nil {
			return err
		}
		o.enqueue(id)
	}
	return os.Remove(filepath.Join(o.marks, mark))
}

// Has reports whether an alert is known to have been raised. A folder that cannot be read has none, so each is raised again.
func (o *Outbox) Has(id string) bool { return o.find(id) == nil }

func (o *Outbox) find(id string) error {
	_, err := os.Stat(filepath.Join(o.alerts, id+".json"))
	return err
}

// Add raises an alert, with a proof that may be empty. Once it has returned nil, the alert survives a crash.
func (o *Outbox) Add(a *Alert, proof []byte) error {
	if len(proof) <= maxPostedProof {
		a.Proof = string(proof)
	}
	if len(proof) > 0 {
		err := client.Folder(o.alerts).Save(a.ID+".proof", proof)
		if err != nil {
			return err
		}
	}
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	err = o.mark(a.ID)
	if err != nil {
		return err
	}
	err = client.Folder(o.alerts).Save(a.ID+".json", append(data, '\n'))
	if o.Has(a.ID) { // even if the sync has failed, since it will not be added again
		o.enqueue(a.ID)
	}
	return err
}

// SendUnsaved tries once to deliver an alert that could not be added, as on a full disk.
func (o *Outbox) SendUnsaved(ctx context.Context, a *Alert) error {
	data, err := json.Marshal(a)
	for _, q := range o.queues {
		err = errors.Join(err, q.send(ctx, &saved{Alert: *a, json: data}))
	}
	return err
}

func (o *Outbox) mark(id string) error {
	for _, q := range o.queues {
		err := os.WriteFile(filepath.Join(o.marks, id+"."+q.Name), nil, 0o600)
		if err != nil {
			return err
		}
	}
	return config.SyncFolder(o.marks)
}

func (o *Outbox) enqueue(id string) {
	for _, q := range o.queues {
		q.add(id)
	}
}

// Run delivers until ctx ends, and tells complain of each try that fails. complain must be safe for concurrent use.
func (o *Outbox) Run(ctx context.Context, complain func(error)) {
	o.eachQueue(func(q *queue) {
		for ctx.Err() == nil {
			d, wait := q.next()
			if wait <= 0 {
				err := o.try(ctx, q, d)
				if err != nil && ctx.Err() == nil {
					complain(err)
				}
				continue
			}
			select {
			case <-ctx.Done():
			case <-q.added:
			case <-time.After(wait):
			}
		}
	})
}

// Flush tries each waiting alert once, and fails if any is left. It must not overlap with [Outbox.Run].
func (o *Outbox) Flush(ctx context.Context) error {
	o.eachQueue(func(q *queue) {
		for _, d := range slices.Clone(q.waiting) {
			if ctx.Err() == nil {
				o.try(ctx, q, d)
			}
		}
	})
	_, err := o.Waiting()
	return err
}

func (o *Outbox) eachQueue(work func(*queue)) {
	var working sync.WaitGroup
	for _, q := range o.queues {
		working.Go(func() { work(q) })
	}
	working.Wait()
}

// ErrWaiting is the error of [Outbox.Waiting] while no try has failed.
var ErrWaiting = errors.New("an alert is on its way")

// Waiting returns how many deliveries are left and, if there are any, why.
func (o *Outbox) Waiting() (count int, why error) {
	for _, q := range o.queues {
		q.mu.Lock()
		count += len(q.waiting)
		i := slices.IndexFunc(q.waiting, func(d *delivery) bool { return d.problem != nil })
		if i >= 0 {
			why = errors.Join(why, q.waiting[i].problem)
		}
		q.mu.Unlock()
	}
	if count > 0 && why == nil {
		why = ErrWaiting
	}
	return count, why
}

func (o *Outbox) try(ctx context.Context, q *queue, d *delivery) error {
	a, err := o.load(d.id)
	if err == nil {
		err = q.send(ctx, a)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if err != nil {
		d.problem = fmt.Errorf("the alert %s is not yet delivered by --%s: %w", d.id, q.Name, err)
		d.pause = min(max(2*d.pause, firstPause), longestPause)
		d.due = time.Now().Add(d.pause)
		return d.problem
	}
	os.Remove(filepath.Join(o.marks, d.id+"."+q.Name)) // if it stays, the next run delivers the alert again
	q.waiting = slices.DeleteFunc(q.waiting, func(other *delivery) bool { return other == d })
	return nil
}

// load stands in for an alert whose file is damaged or has been removed, or the owner would never hear of it.
func (o *Outbox) load(id string) (*saved, error) {
	a := &saved{file: filepath.Join(o.alerts, id+".json"), proofFile: filepath.Join(o.alerts, id+".proof")}
	_, err := os.Stat(a.proofFile)
	if err != nil {
		a.proofFile = ""
	}
	a.json, err = os.ReadFile(a.file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if json.Unmarshal(a.json, &a.Alert) == nil {
		return a, nil
	}
	a.Alert = *New(Failing, id, fmt.Sprintf("The alert %s was damaged or removed before it was delivered. The monitor's log has its text.", id))
	a.json, err = json.Marshal(a.Alert)
	return a, err
}

func (q *queue) add(id string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !slices.ContainsFunc(q.waiting, func(d *delivery) bool { return d.id == id }) {
		q.waiting = append(q.waiting, &delivery{id: id})
	}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// next returns the delivery that is due first, and how long until then. So one that keeps failing holds up no new alert.
func (q *queue) next() (*delivery, time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		return nil, time.Hour
	}
	d := slices.MinFunc(q.waiting, func(a, b *delivery) int { return a.due.Compare(b.due) })
	return d, time.Until(d.due)
}
