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

// An Outbox has two folders. "alerts" keeps each alert as ID.json, and its proof as ID.proof. "outbox" has a file ID.CHANNEL
// until that channel has taken the alert. Its date gives the order, and its size how often the channel has told the alert to wait.
// ID.json is written last, so an alert without it has not been raised.
type Outbox struct {
	alerts, marks string
	queues        []*queue

	mu      sync.Mutex
	unsaved []*unsavedAlert // the oldest first
}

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
		err := o.takeUp(mark.Name(), int(mark.Size()))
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
func (o *Outbox) takeUp(mark string, toldToWait int) error {
	id, channel, _ := strings.Cut(mark, ".")
	i := slices.IndexFunc(o.queues, func(q *queue) bool { return q.Name == channel })
	switch {
	case errors.Is(o.find(id), fs.ErrNotExist):
	case i >= 0:
		o.queues[i].add(id, toldToWait)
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
func (o *Outbox) Has(id string) bool { return o.find(id) == nil || o.findUnsaved(id) != nil }

func (o *Outbox) find(id string) error {
	_, err := os.Stat(filepath.Join(o.alerts, id+".json"))
	return err
}

// Add raises an alert, with a proof that may be empty. Once it has returned nil, the alert survives a crash.
// If it fails, as on a full disk, the alert is delivered all the same, and waits for [Outbox.SaveUnsaved].
func (o *Outbox) Add(a *Alert, proof []byte) error {
	if len(proof) <= maxPostedProof {
		a.Proof = string(proof)
	}
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	u := &unsavedAlert{saved{Alert: *a, json: append(data, '\n')}, proof}
	u.Events = nil // the JSON has them, and they hold on to whole zones
	err = o.save(u)
	if err != nil {
		o.keepUnsaved(u)
	}
	o.enqueue(a.ID)
	return err
}

func (o *Outbox) save(u *unsavedAlert) error {
	if len(u.proof) > 0 {
		err := client.Folder(o.alerts).Save(u.ID+".proof", u.proof)
		if err != nil {
			return err
		}
	}
	err := o.mark(u.ID)
	if err != nil {
		return err
	}
	return client.Folder(o.alerts).Save(u.ID+".json", u.json)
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
		q.add(id, 0)
	}
}

// Run delivers until ctx ends, and tells complain of each try that fails. complain must be safe for concurrent use.
func (o *Outbox) Run(ctx context.Context, complain func(error)) {
	o.eachQueue(func(q *queue) {
		for ctx.Err() == nil {
			d, wait := q.next()
			if wait <= 0 {
				o.tryInOrder(ctx, q, d, complain)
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

// tryInOrder first tries the older alerts, until one fails. So after an outage all arrive in order, and one that is refused holds up no other.
func (o *Outbox) tryInOrder(ctx context.Context, q *queue, d *delivery, complain func(error)) {
	arrives := func(d *delivery) bool {
		err := o.try(ctx, q, d)
		if err != nil && ctx.Err() == nil {
			complain(err)
		}
		return err == nil
	}
	for _, older := range q.before(d) {
		if !arrives(older) {
			break
		}
	}
	if q.rest() <= 0 {
		arrives(d)
	}
}

// Flush tries each waiting alert once, and fails if any is left. If the channel asks for a short
// rest, it tries again after that, at last in short. It must not overlap with [Outbox.Run].
func (o *Outbox) Flush(ctx context.Context) error {
	o.eachQueue(func(q *queue) {
		for _, d := range q.inTurn() {
			for range briefAfter + 1 {
				if !q.awaitRest(ctx) {
					return
				}
				err := o.try(ctx, q, d)
				if err == nil || q.rest() <= 0 {
					break
				}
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
	if err == nil && d.isTriedInShort() && len(a.json) > maxBrief {
		a, err = a.inShort()
	}
	if err == nil {
		err = q.send(ctx, a)
	}
	mark := filepath.Join(o.marks, d.id+"."+q.Name)
	if err != nil {
		problem := q.postpone(d, err)
		noteWaits(mark, d.toldToWait)
		return problem
	}
	os.Remove(mark) // if it stays, the next run delivers the alert again
	q.remove(d)
	return nil
}

// noteWaits keeps a count for the next run. If that fails, that run only takes longer to try the alert in short.
func noteWaits(mark string, count int) {
	info, err := os.Stat(mark)
	if err == nil && info.Size() != int64(count) {
		os.Truncate(mark, int64(count))
		os.Chtimes(mark, time.Time{}, info.ModTime())
	}
}

// load stands in for an alert whose file is damaged or has been removed, or the owner would never hear of it.
func (o *Outbox) load(id string) (*saved, error) {
	if u := o.findUnsaved(id); u != nil {
		return &u.saved, nil
	}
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
