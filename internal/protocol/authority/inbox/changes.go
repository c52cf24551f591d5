package inbox

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/followers"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/receipts"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A Change is what a sender has submitted.
type Change struct {
	Entry        wire.Change    // what goes to the leader
	Data         []byte         // if the entry names it by digest
	Forms        []intake.Print // of the entry, and then of whatever else the same request may have been made into
	RaisesSerial bool           // see [wire.Forward]
	Early        bool           // it ends with [ErrPending] as soon as that is so
	HasHungUp    func() bool    // whether its sender has gone; or nil

	// How long ago the client sent it, and the first copy that may have been taken; or 0.
	Age, FirstAge time.Duration
}

// AddChange takes a change to the leader. The result is for [Inbox.Abandon].
func (b *Inbox) AddChange(c Change, done func(error)) *Request {
	q := &Request{change: c.Entry, data: c.Data, forms: c.Forms, raisesSerial: c.RaisesSerial, early: c.Early, hasHungUp: c.HasHungUp, done: done}
	if b.date(&q.change, c.Age, c.FirstAge) {
		b.addChange(q)
	} else {
		done(errTooOld)
	}
	return q
}

// date says in c, by the statements, when it and its first copy were sent. It reports whether the replica remembers enough for that.
func (b *Inbox) date(c *wire.Change, age, firstAge time.Duration) bool {
	v, published := b.config.View(), b.config.Receipts
	head, dated := b.HeadAt(b.now().Add(-age))
	if age > 0 && (!dated || !published.Has(c.ID) && c.Base == (cosign.Hash{}) && !published.HasKeysOf(head)) { // a difference fits only one zone
		return false
	}
	c.AsOf, c.First = head, v.SafeHead
	if age == 0 { // it may have been on its way for ten minutes
		head, _ = b.HeadAt(b.now().Add(-receipts.KeptFor))
		c.AsOf = min(v.SafeHead, max(head, published.Forgettable()))
	}
	since := published.SurelyKept() // for an older copy, the replica has found that so many statements reach back to it
	if firstAge < receipts.SurelyKeptFor {
		since = min(since, uint64(firstAge/b.config.Interval)+1)
	}
	if firstAge > 0 {
		c.First -= min(c.First, since)
	}
	return true
}

// Abandon ends a request whose sender has gone, unless it has ended.
func (b *Inbox) Abandon(q *Request) {
	if b.byNumber[q.number] == q {
		b.end(q, errAbandoned)
	}
}

// IsOpen reports whether the request of that number has yet to end, and its sender is still there.
func (b *Inbox) IsOpen(number uint64) bool {
	q := b.byNumber[number]
	return q != nil && (q.hasHungUp == nil || !q.hasHungUp())
}

// Has reports whether any request for a change with that ID is open.
func (b *Inbox) Has(id [16]byte) bool {
	return slices.ContainsFunc(b.byID[id], func(q *Request) bool { return b.IsOpen(q.number) })
}

func (b *Inbox) addChange(q *Request) {
	id := q.change.ID
	switch final, err := b.outcomeOf(q); {
	case final:
		q.done(err)
	case len(b.byID[id]) >= maxRepeats:
		q.done(fmt.Errorf("%w: the same request is waiting %d times already", ErrUnavailable, maxRepeats))
	case len(b.byNumber) >= maxRequests*3/2, len(b.byNumber) >= maxRequests && !b.isFavoured(&q.change):
		q.done(fmt.Errorf("%w: %d requests are waiting at this replica", ErrBusy, maxRequests))
	default:
		b.enter(q)
		q.change.Seq = q.number
		q.cameAt = b.now()
		_, q.ahead = b.paceOf(laneOf(&q.change))
		b.changes = append(b.changes, q)
		b.fresh = append(b.fresh, q)
		b.byID[id] = append(b.byID[id], q)
		b.count(q, 1)
	}
}

// outcomeOf returns what to say of a change now, and whether to say it before the deadline.
func (b *Inbox) outcomeOf(q *Request) (final bool, err error) {
	holder, number, known := b.Receipt(q.change.ID)
	switch {
	case number != 0 && slices.ContainsFunc(q.forms, holder.IsOf):
		return true, nil
	case number != 0 && !b.config.Receipts.IsOldKey(q.change.ID):
		return true, ErrKeyUsed
	case number != 0: // the key may be forgotten before the last copy comes, so the leader must refuse them all
		q.conflicts = true
	case known && holder.Sum == q.change.Sum && holder.KeepsItsSum() && b.config.Backlog.Find(q.change.ID) != nil:
		return q.early, ErrPending
	}
	return false, ErrWaiting // another with its key may yet be lost, and this one be taken in its place
}

// Answer ends the requests with an ID, if they have their outcome.
func (b *Inbox) Answer(id [16]byte) {
	for _, q := range b.byID[id] {
		if final, err := b.outcomeOf(q); final && q.done != nil {
			b.end(q, err)
		}
	}
}

// NoteTaken is called for each change that comes into the backlog.
func (b *Inbox) NoteTaken(id [16]byte) {
	for i, q := range b.byID[id] {
		if i == 0 {
			b.pace.noteTaken(q, b.now())
		}
		b.setTaken(q, true)
		if q.early {
			b.queued = append(b.queued, id)
		}
	}
	b.CountChange(b.now())
}

// forward ends the changes that have their outcome or are out of time, and sends the leader those that are due.
func (b *Inbox) forward(changes []*Request) {
	m, size := &wire.Forward{Sent: b.config.Peers.Stamp()}, 0
	for _, q := range changes {
		if q.done == nil || q.taken && b.now().Before(q.restsTo) {
			continue
		}
		q.restsTo = core.Earliest(b.now().Add(restFor), q.deadline)
		if final, err := b.outcomeOf(q); final || !b.now().Before(q.deadline) {
			b.end(q, err)
			continue
		}
		b.setTaken(q, b.config.Backlog.Find(q.change.ID) != nil)
		if !q.taken && b.fitsNowhere(q) {
			b.end(q, errNoRoom)
			continue
		}
		if q.taken || !b.isDue(q) {
			continue
		}
		if !b.IsOpen(q.number) {
			b.end(q, errAbandoned)
			continue
		}
		if size >= followers.PortionBytes || size > 0 && (q.raisesSerial != m.RaisesSerial || q.conflicts != m.Conflicts) {
			b.config.Send(m)
			m, size = &wire.Forward{Sent: m.Sent}, 0
		}
		m.RaisesSerial, m.Conflicts = q.raisesSerial, q.conflicts
		m.Changes = append(m.Changes, q.change)
		size += intake.WireSize(&q.change)
	}
	if len(m.Changes) > 0 {
		b.config.Send(m)
	}
}

func (b *Inbox) fitsNowhere(q *Request) bool {
	if q.data == nil {
		return false
	}
	it := b.config.Blobs.Find(q.change.Stored)
	return it != nil && b.config.Blobs.FitsNowhere(it)
}

// Receipt returns the print of the change with an ID, if the log or the backlog has one. number is that of its statement, once that may be shown.
func (b *Inbox) Receipt(id [16]byte) (p intake.Print, number uint64, known bool) {
	p, number = b.config.Receipts.Find(id)
	if number != 0 {
		if number > b.config.View().SafeHead {
			number = 0
		}
		return p, number, true
	}
	if c := b.config.Backlog.Find(id); c != nil {
		return c.Print(), 0, true
	}
	return p, 0, false
}
