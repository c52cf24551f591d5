package gate

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const pastFile, pastFormat = "recent", "halden-recent/v1"

// A memory is what the rules must know of earlier changes.
type memory struct {
	zone.RecentKeys
	// These two begin anew with a forced change. The keys do not, since no cache heeds force.
	Unsecured wire.Average // see [Policy.checkSecured]; it decays to 0
	Unseen    wire.Average // likewise, the share of the last hour's losses that this replica cannot know of
}

func (m *memory) forgetLosses() { m.Unsecured, m.Unseen = wire.Average{}, wire.Average{} }

// lose counts the DS records that a change has lost, less those that it has gained.
func (m *memory) lose(lost losses, now time.Time) {
	if net := lost.unsecured - lost.secured; net > 0 || net < 0 && m.Unsecured.Millionths > 0 {
		count := max(0, averageAt(m.Unsecured, 0, now)+float64(net))
		m.Unsecured = wire.Average{Millionths: int64(count * 1e6), Time: now.UnixMilli()}
	}
}

// A Past is the memory of the published changes. A gate knows only those that it took itself, so
// every replica follows the published zone in the background, and keeps the outcome in a file.
//
// No memory is ever kinder than the truth: what a replica has not seen happen, it takes to have happened just now.
// So it may take over any other's memory, and does if that one's last guess is older.
type Past struct {
	kept    keptMemory
	head    head        // the last that was looked at; its zone is nil until the file has been read
	forced  [][16]byte  // the IDs of forced changes that may come after that statement
	job     *disk.Job   // nil unless a difference is being read, or the file written
	next    *keptMemory // belongs to the job
	offered *keptMemory // another replica's, or nil
	askAt   time.Time   // when the next question is due

	ordered  time.Time // see [Past.OldKeysUntil]
	accounts accounts
}

type keptMemory struct {
	memory
	AsOf uint64 // no statement up to this one is counted again; 0 if nothing has been kept
	Gap  uint64 // the last statement up to which it is a guess, or 0
}

// A head is a published statement.
type head struct {
	number  uint64
	zone    *snapshot.Snapshot
	nextDue time.Time // see [History.NextDue]
}

const (
	// lateAfter is how late a replica may see a change, and still go by its own clock for that change's time.
	lateAfter = 10 * time.Second
	askEvery  = time.Second
)

// A History is the log, as any replica has it.
type History interface {
	// Receipt says which statement has a change, or 0 if it waits. It is not known if it was lost or is forgotten.
	Receipt(id [16]byte) (number uint64, known bool)
	// ZoneAt returns the zone of a recent statement, or nil.
	ZoneAt(number uint64) *snapshot.Snapshot
	// NextDue returns when the statement after that one was due, or zero if that is not known.
	NextDue(number uint64) time.Time
}

// Taken tells of a change that a leader has taken.
func (p *Past) Taken(c *intake.Change) {
	if c.Force {
		p.forced = append(p.forced, c.ID)
		p.accounts.forgetLosses()
	}
}

// Tend follows the published zone to s, which is that of the statement with that number.
func (p *Past) Tend(fs disk.FS, log History, number uint64, s *snapshot.Snapshot, now time.Time) {
	if p.job != nil && p.job.Done() {
		p.kept = *p.next
		p.job = nil
		p.next = nil
	}
	p.accounts.save(fs, now)
	switch {
	case p.job != nil:
	case p.head.zone == nil:
		p.accounts.read(fs)
		// The file may be lost, or older than the ledger.
		p.kept, p.head = readMemory(fs), head{number, s, log.NextDue(number)}
		if m := p.kept; m.AsOf == 0 || m.AsOf < number && !m.Equal(m.With(s, now)) {
			p.follow(fs, snapshot.Empty(), true, now)
		}
	case p.offered != nil:
		if m := *p.offered; m.Gap < p.kept.Gap && m.AsOf >= p.kept.AsOf {
			p.kept, p.next, p.job = m, &m, fs.Background(func() { writeMemory(fs, m) })
		}
		p.offered = nil
	case number != p.head.number:
		p.accounts.settle(log, number, now)
		last := p.head
		if last.number == 0 && log.ZoneAt(1) != nil {
			last = head{number: 1, zone: log.ZoneAt(1)}
			p.kept.RecentKeys = p.kept.With(last.zone, now)
		}
		forced := p.forcedAfter(log, last.number)
		p.head = head{number, s, log.NextDue(number)}
		p.forcedAfter(log, number)
		if number <= p.kept.AsOf {
			return
		}
		if forced {
			last.zone = nil
		}
		p.follow(fs, last.zone, now.Sub(last.nextDue) > lateAfter && (forced || last.zone.Root() != s.Root()), now)
	}
}

// follow adds the difference from old to the head. old is nil if a change was forced, and empty if it is not known.
// late says that the difference's time is a guess.
func (p *Past) follow(fs disk.FS, old *snapshot.Snapshot, late bool, now time.Time) {
	before, m, head := p.kept, &p.kept, p.head
	if before.AsOf == 0 && head.zone.Secured() == 0 && !zone.SealsOf(head.zone).DNSSEC {
		return // nothing is at stake
	}
	m.RecentKeys = before.With(head.zone, now)
	if late {
		m.RecentKeys = before.AfterGap(head.zone, now)
		m.Gap = head.number
		p.askAt = time.Time{}
		if old != nil && old.Len() == 0 {
			m.Unseen = wire.Average{Millionths: 1e6, Time: now.UnixMilli()}
		}
	}
	if old == nil {
		old = head.zone
		m.forgetLosses()
	}
	if old.Root() == head.zone.Root() && m.isKeptAs(before) {
		return
	}
	next := new(*m)
	p.next, p.job = next, fs.Background(func() {
		if old.Len() > 0 {
			next.lose(lossesBetween(old, head.zone), now)
		}
		if !next.isKeptAs(before) {
			next.AsOf = head.number
			writeMemory(fs, *next)
		}
	})
}

// isKeptAs reports whether a file that has kept says all that m does.
func (m *keptMemory) isKeptAs(kept keptMemory) bool {
	return kept.AsOf > 0 && m.Gap == kept.Gap && m.Unsecured == kept.Unsecured && m.Unseen == kept.Unseen && m.Equal(kept.RecentKeys)
}

// Question returns what to ask the other replicas now, or nil.
func (p *Past) Question(now time.Time) *wire.AskRecent {
	if p.kept.Gap == 0 || now.Before(p.askAt) {
		return nil
	}
	p.askAt = now.Add(askEvery)
	return &wire.AskRecent{Gap: p.kept.Gap}
}

// Answer returns this replica's memory, or nil if that is no better than the asker's.
func (p *Past) Answer(q *wire.AskRecent) *wire.Recent {
	m := p.kept
	if p.job == nil {
		m.AsOf = max(m.AsOf, p.head.number)
	}
	data, _ := json.Marshal(m)
	if m.Gap >= q.Gap || m.AsOf < q.Gap || len(data) > wire.MaxRecent {
		return nil
	}
	return &wire.Recent{Memory: data}
}

// Hear takes another replica's answer.
func (p *Past) Hear(a *wire.Recent) {
	if m := new(keptMemory); json.Unmarshal(a.Memory, m) == nil && m.Gap != math.MaxUint64 {
		p.offered = m
	}
	p.accounts.adopt(a.Memory)
}

// forcedAfter reports whether a forced change comes after that statement, and forgets those that do not.
func (p *Past) forcedAfter(log History, number uint64) bool {
	p.forced = slices.DeleteFunc(p.forced, func(id [16]byte) bool {
		in, known := log.Receipt(id)
		return !known || in != 0 && in <= number
	})
	return len(p.forced) > 0
}

func lossesBetween(old, next *snapshot.Snapshot) (lost losses) {
	for d := range snapshot.Differences(old, next) {
		lost.countDelegation(d, "")
	}
	return lost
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

// OldKeysUntil takes what the orders say of a lowered DNSKEY TTL, and returns what this replica has seen. The zone shows no trace of that.
func (p *Past) OldKeysUntil(ordered int64) int64 {
	p.ordered = time.Unix(ordered, 0)
	return p.kept.Until.Unix()
}

// restorePast gives the gate's state the replica's past, less what a forced change is about to end.
func (g *Gate) restorePast() {
	past := &g.log.Watch().Past
	g.published = past.kept.memory
	if len(past.forced) > 0 {
		g.published.forgetLosses()
	}
	if past.kept.Gap != 0 && past.ordered.After(g.env.Clock.Wall()) {
		g.published.RecentKeys = g.published.CachedUntil(past.ordered)
	}
}
