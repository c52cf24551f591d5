package gate

import (
	"cmp"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// This file keeps the [zone.Dependents] that cutoff.go reads. They are made from the zone alone, so they alter no verdict.
// Every replica keeps those of the published zone, and a new leader's gate begins with them.

const (
	// quickNames is the most that a rule may read while the replica waits.
	quickNames = 4000
	// tickNames is the most by which an index is moved on while the replica waits, about once a statement.
	tickNames = 4 * quickNames
)

// An indexer follows the published zone.
type indexer struct {
	last *zone.Dependents
	job  *disk.Job
	next **zone.Dependents // belongs to the job
}

func (i *indexer) tend(fs disk.FS, s *snapshot.Snapshot, ofGate *zone.Dependents) {
	i.collect()
	if i.job != nil {
		return
	}
	if near := i.last.IfNear(s, quickNames/4); near != nil {
		i.last = near
		return
	}
	next := new(i.last)
	i.next, i.job = next, fs.Background(func() { *next = nearer(*next, ofGate, s).Of(s) })
	i.collect()
}

func (i *indexer) collect() {
	if i.job != nil && i.job.Done() {
		i.last = *i.next
		i.job = nil
		i.next = nil
	}
}

// tendIndex keeps the gate's own up with its zone. If that is too far, the next examination in the background does it.
func (g *Gate) tendIndex() {
	if g.policy.Off {
		return
	}
	published := g.log.Watch().index.last
	if g.index != nil {
		g.index = g.index.IfNear(g.snapshot, tickNames)
	}
	if published != g.lent {
		g.lent, g.stated = published, stated{}
		if g.index == nil {
			g.index = published.IfNear(g.snapshot, tickNames)
		}
	}
}

// A stated is the zone of the last statement, and its index if that was near.
type stated struct {
	zone  *snapshot.Snapshot
	index *zone.Dependents
}

func (g *Gate) indexOfStatement(s *snapshot.Snapshot) *zone.Dependents {
	if g.stated.zone == nil || g.stated.zone.Root() != s.Root() {
		g.stated = stated{s, g.lent.IfNear(s, tickNames)}
	}
	return g.stated.index
}

// An inquiry is one change's use of the index. If it must be quick, it may end in errSlow.
type inquiry struct {
	index *zone.Dependents // of a zone near the change's, or nil
	lent  *zone.Dependents // of the published zone, or nil
	quick bool
	read  int // names

	// mostStranded bounds the delegations that lose their glue by the change. It is nil unless
	// [Policy.checkServed] has read too many to do so again whenever another change passes.
	mostStranded *int
}

// of returns the index of s.
func (q *inquiry) of(s *snapshot.Snapshot) (*zone.Dependents, error) {
	if !q.quick {
		q.index = cmp.Or(q.index, q.lent).Of(s)
	} else if near := q.index.IfNear(s, quickNames); near != nil {
		q.index = near
	} else {
		return nil, errSlow
	}
	return q.index, nil
}

// reads counts a name that is about to be read.
func (q *inquiry) reads() error {
	q.read++
	if q.quick && q.read > quickNames {
		return errSlow
	}
	return nil
}
