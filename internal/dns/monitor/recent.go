package monitor

import (
	"bytes"
	"slices"
	"sync"

	"halden.example/halden/snapshot"
)

// Servers prove only the newest records. A monitor remembers those that a watched name had shortly before, for whoever must know what an edit has replaced.
const (
	// recentStatements cover the longest lag that the DNS may have.
	recentStatements = 2 * 3600
	maxReplaced      = 100_000
)

// recent is the part of a monitor that other goroutines may read.
type recent struct {
	mu          sync.Mutex
	first, last uint64             // the statements of which it knows
	zone        *snapshot.Snapshot // at last; nil before the monitor has a place
	watched     map[snapshot.Name]snapshot.Name
	replaced    []replaced // the oldest first
}

// replaced are the records that a name had until a statement.
type replaced struct {
	by      uint64
	name    snapshot.Name
	records []snapshot.Record
}

// RecordsAt returns the records of a watched name in a recent statement, if the monitor knows them. It is safe for concurrent use.
func (m *Monitor) RecordsAt(name snapshot.Name, number uint64) (_ []snapshot.Record, known bool) {
	r := &m.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.zone == nil || number < r.first || number > r.last || above(r.watched, name) == "" {
		return nil, false
	}
	for _, old := range r.replaced {
		if old.name == name && old.by > number {
			return old.records, true
		}
	}
	records := cloneRecords(r.zone.Lookup(name))
	return records, len(records) > 0 || !m.Light // a light monitor may never have looked it up
}

// remember follows the view, to which some differences have just led.
func (m *Monitor) remember(differences []snapshot.Difference) {
	r := &m.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.zone == nil {
		r.first = m.at.Number
	}
	for _, since := range m.since {
		if since != unproved {
			r.first = max(r.first, since)
		}
	}
	r.last = m.at.Number
	r.zone = m.view.Snapshot
	r.watched = m.watchedSet()
	for _, d := range differences {
		if !m.isWatched(d.Name) {
			continue
		}
		if len(r.replaced) == maxReplaced {
			r.first = r.last
			r.replaced = nil
			return
		}
		r.replaced = append(r.replaced, replaced{r.last, d.Name, cloneRecords(d.Old)})
	}
	for len(r.replaced) > 0 && r.replaced[0].by+recentStatements < r.last {
		r.first = max(r.first, r.replaced[0].by)
		r.replaced = r.replaced[1:]
	}
}

// forgetRecent is for a new list, of whose further names nothing was remembered.
func (m *Monitor) forgetRecent() {
	r := &m.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.zone = nil
	r.replaced = nil
}

// cloneRecords returns records that hold on to no snapshot.
func cloneRecords(records []snapshot.Record) []snapshot.Record {
	records = slices.Clone(records)
	for i := range records {
		records[i].Data = bytes.Clone(records[i].Data)
	}
	return records
}
