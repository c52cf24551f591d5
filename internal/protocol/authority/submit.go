package authority

import (
	"cmp"
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/agenda"
	"halden.example/halden/snapshot"
)

// The backlog grows only while nothing can be published.
const (
	maxBacklog       = 20_000
	maxBacklogInline = 16 << 20
	maxBacklogStored = 2 * cosign.MaxBatch
)

const typeSOA = 6

// Submit takes a change, and calls done exactly once, now or within a few seconds.
// With no error, the change will be published once, however often it is submitted
// (see [agenda.Retention]), and whatever befalls any one replica's disk: it is on
// one replica more than a majority or, if too many are away for that, it has been
// published. Any error is [ErrInvalid], [ErrConflict] or [ErrUnavailable].
func (r *Replica) Submit(c snapshot.Change, done func(error)) {
	if !r.log.CaughtUp() || r.head.Number == 0 || r.agenda.Last() == 0 {
		done(fmt.Errorf("%w: this replica is catching up, or has nothing published yet", ErrUnavailable))
		return
	}
	if r.apex == "" {
		r.excuse(r.head.Snapshot.Size())
		r.apex, _ = zone.Apex(r.head.Snapshot) // a log that began without a zone has no bounds to keep
	}
	data := snapshot.AppendChange(nil, c)
	if err := r.vet(c, data); err != nil {
		r.counters.Refused++
		done(fmt.Errorf("%w: %w", ErrInvalid, err))
		return
	}
	if _, _, known := r.agenda.Receipt(c.ID); !known && r.backlogFull(len(data)) {
		done(fmt.Errorf("%w: the backlog is full, with %d changes waiting to be published", ErrUnavailable, len(r.agenda.Backlog)))
		return
	}
	r.submit(data, len(data) > agenda.Large, done)
}

func (r *Replica) submit(data []byte, large bool, done func(error)) {
	e := &agenda.Change{Mark: agenda.MarkOf(data)}
	if large {
		e.Stored = cosign.DigestOf(data)
	} else {
		e.Data, data = data, nil
	}
	var entered uint64 // the log has the change by this index
	r.request(e, e.Stored, data, func() error {
		sum, _, known := r.agenda.Receipt(e.ID)
		if !known {
			entered = 0
			return errWaiting
		} else if sum != e.Sum {
			return fmt.Errorf("%w: this idempotency key was used for a different change", ErrConflict)
		}
		entered = cmp.Or(entered, r.log.Applied())
		if published, _ := r.Receipt(e.ID); published == 0 && r.log.Secured() < entered {
			return errInsecure
		}
		return nil
	}, done)
}

func (r *Replica) backlogFull(adding int) bool {
	stored := r.agenda.StoredBytes + adding
	for _, q := range r.requests {
		if q.item != nil && adding > agenda.Large {
			stored += q.item.digest.Size
		}
	}
	return len(r.agenda.Backlog) >= maxBacklog || r.agenda.InlineBytes >= maxBacklogInline || stored > maxBacklogStored
}

// vet refuses a change that could leave the snapshot without being a zone. It
// cannot look at the records: other changes may yet come before this one.
func (r *Replica) vet(c snapshot.Change, data []byte) error {
	if len(data) > cosign.MaxBatch {
		return fmt.Errorf("the change takes %d bytes, and the limit is %d", len(data), cosign.MaxBatch)
	}
	if _, err := snapshot.ChangeIDs(data); err != nil || r.apex == "" {
		return err
	}
	const unsure = -1
	soas := 1
	for _, e := range c.Edits {
		if !e.Name.Within(r.apex) {
			return fmt.Errorf("%v is outside the zone %v", e.Name, r.apex)
		}
		listed := 0
		for _, record := range e.Records {
			if record.Type == typeSOA {
				listed++
			}
		}
		clears := e.Op == snapshot.Replace || e.Op == snapshot.Remove && len(e.Records) == 0
		switch {
		case e.Name != r.apex:
			if listed > 0 && e.Op != snapshot.Remove {
				return fmt.Errorf("%v cannot have an SOA record: only %v can", e.Name, r.apex)
			}
		case clears && (e.Type == 0 || e.Type == typeSOA), listed > 0 && e.Op == snapshot.Add && soas == 0:
			soas = listed
		case listed > 0:
			soas = unsure
		}
	}
	if soas != 1 {
		return fmt.Errorf("the change might not leave %v with exactly one SOA record: to alter that record, replace it", r.apex)
	}
	return nil
}

// Receipt reports whether a majority have taken a change, and in which statement it
// was published, or 0 if it has not been yet. A replica that is behind knows less.
func (r *Replica) Receipt(id [16]byte) (number uint64, known bool) {
	_, number, known = r.agenda.Receipt(id)
	if number > min(r.matched, r.head.Number) {
		number = 0
	}
	return number, known
}
