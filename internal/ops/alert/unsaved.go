package alert

import "slices"

// An unsavedAlert is one that the disk has refused. It is delivered from memory, and again once it is saved, since a program then gets its files.
type unsavedAlert struct {
	saved
	proof []byte
}

// Beyond maxUnsaved, an alert that has been delivered no longer waits to be saved.
const maxUnsaved = 1000

func (o *Outbox) keepUnsaved(u *unsavedAlert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unsaved) >= maxUnsaved && !o.isWaiting(o.unsaved[0].ID) {
		o.unsaved = slices.Delete(o.unsaved, 0, 1)
	}
	o.unsaved = append(o.unsaved, u)
}

func (o *Outbox) isWaiting(id string) bool {
	return slices.ContainsFunc(o.queues, func(q *queue) bool { return q.has(id) })
}

func (o *Outbox) findUnsaved(id string) *unsavedAlert {
	o.mu.Lock()
	defer o.mu.Unlock()
	i := slices.IndexFunc(o.unsaved, func(u *unsavedAlert) bool { return u.ID == id })
	if i < 0 {
		return nil
	}
	return o.unsaved[i]
}

// SaveUnsaved tries again what [Outbox.Add] could not save. Once it has returned nil, all alerts so far survive a crash.
func (o *Outbox) SaveUnsaved() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsaved) > 0 {
		err := o.save(o.unsaved[0])
		if err != nil {
			return err
		}
		o.enqueue(o.unsaved[0].ID)
		o.unsaved = slices.Delete(o.unsaved, 0, 1)
	}
	return nil
}
