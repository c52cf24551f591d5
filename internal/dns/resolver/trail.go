package resolver

import (
	"encoding/binary"

	"halden.example/halden/snapshot"
)

// A busy zone is stored only once a minute. The changes since then are kept in the mirror, so that
// after a crash the zone that was last served can be made again without the log.

const (
	trailFile   = "changes"
	trailFormat = "halden-resolver-changes/v1"
	// Past this many bytes of changes, the zone is stored instead.
	maxTrail = 1 << 20
)

// A trail leads from the stored snapshot to a later one.
type trail struct {
	end     *snapshot.Snapshot // nil if the trail is lost, until the next is stored
	changes []byte
}

// extend reports whether the trail has room to lead to s. If not, it is lost.
func (t *trail) extend(s *snapshot.Snapshot) bool {
	var change snapshot.Change
	size := len(t.changes)
	for d := range snapshot.Differences(t.end, s) {
		edits := d.Edits()
		if size += len(snapshot.AppendEdits(nil, edits)); size > maxTrail {
			*t = trail{}
			return false
		}
		change.Edits = append(change.Edits, edits...)
	}
	*t = trail{s, snapshot.AppendChange(t.changes, change)}
	return true
}

// layTrail sees to it that the next process can make the good zone. If that fails, it has to ask the log.
func (f *follower) layTrail() {
	v := f.good
	switch {
	case f.mirror == nil || v == nil || f.trail.end == nil || f.trail.end.Root() == v.snapshot.Root():
	case f.trail.extend(v.snapshot):
		data, _ := binary.Append(nil, binary.BigEndian, v.header()) // cannot fail: its size is fixed
		f.mirror.replace(trailFile, trailFormat, append(data, f.trail.changes...))
	default:
		f.save()
	}
}

// retrace returns the position to which the trail leads from stored, if the mirror names its zone, and otherwise stored.
func (f *follower) retrace(stored position) position {
	f.trail = trail{end: stored.snapshot}
	data := f.mirror.load(trailFile, trailFormat)
	var h header
	n, err := binary.Decode(data, binary.BigEndian, &h)
	if err != nil || h.Number <= stored.Number {
		return stored
	}
	s, err := stored.snapshot.Apply(data[n:])
	at := h.position(stored.Origin, s)
	if err != nil || s.Root() != h.Snapshot || !f.mirror.names(s) || !at.under(f.client.Mark()) {
		return stored
	}
	f.trail = trail{s, data[n:]}
	return at
}
