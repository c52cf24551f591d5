package gate

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const pastFile, pastFormat = "recent", "halden-recent/v1"

// A memory is what the rules must know of the changes since the last forced one.
type memory struct {
	Unsecured wire.Average // see [Policy.checkSecured]; it decays to 0
	Keys      zone.RecentKeys
}

// lose counts the DS records that a change has lost, less those that it has gained.
func (m *memory) lose(lost losses, now time.Time) {
	if net := lost.unsecured - lost.secured; net > 0 || net < 0 && m.Unsecured.Millionths > 0 {
		count := max(0, averageAt(m.Unsecured, 0, now)+float64(net))
		m.Unsecured = wire.Average{Millionths: int64(count * 1e6), Time: now.UnixMilli()}
	}
}

// keysWith returns m's keys, and for each whose age it does not know, what other has.
func (m memory) keysWith(other memory) zone.RecentKeys {
	keys := zone.RecentKeys{}
	maps.Copy(keys, other.Keys)
	for key, cached := range m.Keys {
		if !cached.IsZero() {
			keys[key] = cached
		}
	}
	return keys
}

// A Past is the memory of the published changes. A gate knows only those that it took itself, so
// every replica follows the published zone in the background, and keeps the outcome in a file.
// If that is lost, the replica goes on without it.
type Past struct {
	kept   keptMemory
	zone   *snapshot.Snapshot // the last that was looked at; nil until the file has been read
	number uint64             // of its statement
	forced [][16]byte         // the IDs of forced changes that may come after that statement
	job    *disk.Job          // nil unless a difference is being read
	next   *keptMemory        // belongs to the job
}

type keptMemory struct {
	memory
	AsOf uint64 // no statement up to this one is counted again
}

// A Receipt says which statement has a change, or 0 if it waits. It is not known if it was lost or is forgotten.
type Receipt func(id [16]byte) (number uint64, known bool)

// Taken tells of a change that a leader has taken.
func (p *Past) Taken(c *intake.Change) {
	if c.Force {
		p.forced = append(p.forced, c.ID)
	}
}

// Tend follows the published zone to s, which is that of the statement with that number. The log is known to go as far as last.
func (p *Past) Tend(fs disk.FS, log Receipt, last, number uint64, s *snapshot.Snapshot, interval time.Duration, now time.Time) {
	if p.job != nil && p.job.Done() {
		p.kept, p.job, p.next = *p.next, nil, nil
	}
	if p.zone == nil {
		p.kept, p.zone, p.number = readMemory(fs), s, number
	}
	if p.job != nil || number == p.number {
		return
	}
	// A replica that catches up must not take old changes for new ones.
	then := now.Add(-time.Duration(max(last, number, p.number)-p.number) * interval)
	old, forced := p.zone, p.forcedAfter(log, p.number)
	p.zone, p.number = s, number
	p.forcedAfter(log, number)
	before := p.kept
	switch {
	case forced && before.AsOf > 0:
		p.kept, p.next = keptMemory{}, new(keptMemory)
		p.job = fs.Background(func() { writeMemory(fs, keptMemory{}) })
	case forced, number <= before.AsOf, old.Len() == 0, old.Root() == s.Root():
	case old.Secured()+s.Secured() > 0 || zone.SealsOf(s).DNSSEC:
		next := new(before)
		p.next, p.job = next, fs.Background(func() {
			if next.follow(old, s, then) {
				next.AsOf = number
				writeMemory(fs, *next)
			}
		})
	}
}

// forcedAfter reports whether a forced change comes after that statement, and forgets those that do not.
func (p *Past) forcedAfter(log Receipt, number uint64) bool {
	p.forced = slices.DeleteFunc(p.forced, func(id [16]byte) bool {
		in, known := log(id)
		return !known || in != 0 && in <= number
	})
	return len(p.forced) > 0
}

// follow adds the difference between two zones, and reports whether there is anything new to keep.
func (m *memory) follow(old, next *snapshot.Snapshot, now time.Time) (altered bool) {
	before := *m
	var lost losses
	for d := range snapshot.Differences(old, next) {
		lost.count(d, "")
	}
	m.lose(lost, now)
	m.Keys = m.Keys.After(old, next, now)
	maps.DeleteFunc(m.Keys, func(_ string, cached time.Time) bool { return cached.IsZero() })
	return m.Unsecured != before.Unsecured || !maps.EqualFunc(m.Keys, before.Keys, time.Time.Equal)
}

func readMemory(fs disk.FS) (m keptMemory) {
	sealed, _ := disk.ReadFile(fs, pastFile)
	if data, err := disk.Unseal(pastFormat, sealed); err != nil || json.Unmarshal(data, &m) != nil {
		return keptMemory{}
	}
	return m
}

func writeMemory(fs disk.FS, m keptMemory) {
	data, _ := json.Marshal(m)
	_ = disk.WriteFile(fs, pastFile, disk.Seal(pastFormat, data)) // the replica watches its folder for failures
}

// recall gives the gate's state the replica's past, unless a forced change is about to end that.
func (g *Gate) recall() {
	past := &g.log.Watch().Past
	if g.published = past.kept.memory; len(past.forced) > 0 {
		g.published = memory{}
	}
}
