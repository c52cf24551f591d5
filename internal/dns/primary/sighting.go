package primary

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/halden/snapshot"
)

// A sighting is the tally that the log shows up to one statement. A replica keeps it when that is pruned.
//
// It comes from the log alone. The primary's serial shows nothing, for the primary may have gone back.
type sighting struct {
	tally
	number uint64
	tagged uint64  // the statement with the last tag, or 0 if none is known
	gap    *unread // why it read no further back, if it found none; or nil
}

// unseen returns the sighting of a replica that has read none of the log.
func unseen(published *snapshot.Snapshot, number uint64, apex snapshot.Name) *sighting {
	serial := serialOf(published, apex)
	return &sighting{tally: tally{serial: serial, sent: []sentZone{{serial: serial}}, untagged: true}, number: number}
}

// toAVersion is the horizon of a reading that passes over the tags without a version, however long it takes.
const toAVersion = math.MaxUint64

// sight brings f.last up to statement number, whose zone is published. It reads horizon statements
// back for a tag, and then goes on for f.lookFar. With [toAVersion], it reads on to a tag that has one.
func (f *Follower) sight(ctx context.Context, published *snapshot.Snapshot, number, horizon uint64) {
	apex, last := f.config.Zone, f.last
	if last != nil && (last.number > number || last.untagged && last.gap != nil && f.canRead(ctx, last.gap)) {
		last = nil
	}
	var from uint64
	if last != nil {
		from = last.number
	}
	r, err := f.readBack(ctx, from, number, horizon)
	roots := f.replay(ctx, r.shared())
	for i, z := range r.sent {
		if z.shared {
			r.sent[i].root = roots[r.places[i]]
		}
	}
	f.base = base{published, number}
	var next sighting
	switch {
	case r.tagged != 0:
		next = sighting{tally: r.tag, tagged: r.tagged}
	case r.whole && last != nil:
		next = *last
	default:
		f.last = r.withoutTag(unseen(published, number, apex))
		if f.last.gap, _ = errors.AsType[*unread](err); err != nil && f.last.gap == nil {
			f.last.gap = &unread{err, number} // it was interrupted, and tries again
		}
		return
	}
	for _, z := range r.sent {
		next.add(z)
	}
	next.number, next.clean = number, next.clean && !r.changed
	f.last = &next
}

// A reading is what some statements hold from their last tag on.
type reading struct {
	tag     tally
	tagged  uint64     // the statement with that tag, or 0 if they have none
	sent    []sentZone // in the order of the log
	places  []place    // of those zones
	changed bool       // by hand
	whole   bool       // they have no tag, and all were read
}

// shared returns the places of the zones that share their statement.
func (r reading) shared() (places []place) {
	for i, z := range r.sent {
		if z.shared {
			places = append(places, r.places[i])
		}
	}
	return places
}

// readBack reads the statements after from, backwards from number. With an error, it returns what it has read.
func (f *Follower) readBack(ctx context.Context, from, number, horizon uint64) (r reading, err error) {
	defer func() { slices.Reverse(r.sent); slices.Reverse(r.places) }()
	apex, until := f.config.Zone, time.Now().Add(f.lookFar)
	for n := number; n > from; n-- {
		if number-n >= horizon && !time.Now().Before(until) {
			return r, nil
		}
		changes, err := f.changes(ctx, n)
		if err != nil {
			return r, err
		}
		for i, change := range slices.Backward(changes) {
			if t, ok := readTag(change.Edits, apex); ok && t.untagged && horizon == toAVersion {
				continue
			} else if ok {
				r.tag, r.tagged = t, n
				return r, nil
			}
			r.changed = r.changed || len(change.Edits) > 0
			if z, sent, err := f.sentBy(changes, i, n); err != nil {
				return r, err
			} else if sent {
				r.sent, r.places = append(r.sent, z), append(r.places, place{n, i})
			}
		}
	}
	r.whole = true
	return r, nil
}

// sentBy returns the zone that change i of a statement has left, if it wrote out a serial, and had no tag.
func (f *Follower) sentBy(changes []snapshot.Change, i int, number uint64) (z sentZone, sent bool, err error) {
	serial, written, tagged := writtenSerial(changes[i].Edits, f.config.Zone)
	if !written || tagged {
		return z, false, nil
	}
	if z.serial, z.shared = serial, i < len(changes)-1; !z.shared {
		if z.root, err = f.config.Authority.Root(number); err != nil {
			return z, false, &unread{err, number}
		}
	}
	return z, true, nil
}

// withoutTag adds a reading that has no tag to a sighting of nothing.
//
// The part that was not read is taken to have no serial above that of the first zone after it.
func (r reading) withoutTag(s *sighting) *sighting {
	if r.whole {
		s.sent = nil
	} else if len(r.sent) > 0 {
		s.sent[0].serial = r.sent[0].serial
	}
	for _, z := range r.sent {
		s.takeBack(z.serial)
		s.list(z)
	}
	return s
}
