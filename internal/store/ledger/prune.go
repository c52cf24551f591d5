package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// ErrPruned means that something published is older than this node keeps.
var ErrPruned = errors.New("older than this node keeps")

// Limits say how much history a ledger keeps. A zero is no limit.
//
// Whatever they say, it keeps the last [Config.SaveEvery] statements, every roster and
// handover, and the hashes that prove those to be of one log. So a new node can always
// get from the first roster to the head.
type Limits struct {
	Age   time.Duration // by the times in certificates
	Bytes int64         // of history, batches and index; the snapshot comes on top
}

// A segment ends after maxSegment bytes or an eighth of a limit, so a ledger keeps up to
// an eighth longer than its Age, and about an eighth less than its Bytes.
const (
	maxSegment      = 64 << 20
	segmentsToLimit = 8
)

// segments is what a ledger knows of its segments. It is under Ledger.mu.
type segments struct {
	oldest       int     // the first that has not been pruned
	oldestWeight int64   // at which that began
	second       preface // of the next readable one after it, once that has been read,
	secondAt     int     // and its number
	newest       preface // of the one being written
	retryAt      uint64  // if not 0, pruning has failed, and waits for the head to get here
}

// tendSegments starts a new segment when that is due, and prunes the oldest that are
// beyond the limits. It only raises the floor: no file goes before the next save has
// made that durable, so a crash at any point leaves all that its state refers to.
func (l *Ledger) tendSegments() {
	if len(l.store.unwritten) > 0 || l.time == 0 {
		return
	}
	limits, g, head := l.config.Limits, l.segments, l.head.Number
	if g.newest.time == 0 {
		g.newest.time = l.time
	}
	if size := l.store.weight - g.newest.weight; size > maxSegment || limits.exceeded(size*segmentsToLimit, (l.time-g.newest.time)*segmentsToLimit) {
		next := preface{generation: g.newest.generation, roster: g.newest.roster, weight: l.store.weight, head: head, time: l.time}
		if l.store.begin(next) == nil { // or the present one goes on
			g.newest = next
		}
	}
	floor := l.store.floor
	for last := l.store.written.segment(); limits != (Limits{}) && head >= g.retryAt; {
		for next := g.oldest + 1; g.secondAt <= g.oldest && next <= last; next++ {
			if p, err := l.store.preface(next); err == nil {
				g.second, g.secondAt = p, next
			}
		}
		if g.secondAt <= g.oldest || g.second.head+uint64(l.config.SaveEvery) > head ||
			!limits.exceeded(l.size(g, floor), l.time-g.second.time) {
			break
		}
		g.oldest, g.oldestWeight, floor = g.secondAt, g.second.weight, max(floor, g.second.head+1)
	}
	// A read can fail for a moment, and nothing below the floor is ever fetched again. So a record
	// that must stay is taken for lost only at the second try, [Config.SaveEvery] statements later.
	if again := g.retryAt != 0; g.oldest > l.segments.oldest {
		if g.retryAt = 0; l.raiseFloor(floor, placeOf(g.oldest, 0), again) != nil {
			g.oldest, g.oldestWeight, g.secondAt = l.segments.oldest, l.segments.oldestWeight, 0
			g.retryAt = head + uint64(l.config.SaveEvery)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan.due = l.plan.due || g.oldest > l.segments.oldest
	l.segments = g
}

func (m Limits) exceeded(bytes, ageMS int64) bool {
	return m.Bytes > 0 && bytes > m.Bytes || m.Age > 0 && ageMS > m.Age.Milliseconds()
}

// size returns what counts against [Limits.Bytes].
func (l *Ledger) size(g segments, floor uint64) int64 {
	return l.store.weight - g.oldestWeight + int64(l.head.Number-min(floor, l.head.Number))*indexedKinds*placeSize
}

// skip is for a jump from the head. A ledger with limits would only fetch the hole to
// prune it, if it has nothing before or what it has is too old.
func (l *Ledger) skip(from *Tip, fromTime int64, to *cosign.Certificate) {
	limits, least := l.config.Limits, uint64(l.config.SaveEvery)
	if limits != (Limits{}) && to.Number > from.Number+least && (from.Number == 0 || limits.exceeded(0, to.Time-fromTime)) {
		l.raiseFloor(to.Number-least+1, 0, false) // if that fails, the hole is filled
	}
}

// raiseFloor gives up the numbers below floor, and the places before start. What must
// stay of them is written again at the end of history. If some of that cannot be read,
// raiseFloor fails, unless it is told to do without.
func (l *Ledger) raiseFloor(floor uint64, start place, doWithout bool) error {
	for _, e := range slices.Clone(l.eras) {
		if e.place == 0 || e.place >= start {
			continue
		}
		if stored, err := l.readRoster(e); err == nil {
			if err := l.appendRoster(e.generation, wire.Marshal(&stored)); err != nil {
				return err
			}
		} else if !doWithout {
			return err
		}
	}
	kept := map[slot]place{}
	for _, i := range l.landmarks(floor) {
		at, err := l.store.find(i)
		if err != nil && !doWithout {
			return err
		} else if at == 0 {
			continue
		}
		if kept[i] = at; at >= start && i.number() < l.store.floor {
			continue
		}
		r := record{kind: kind(i % indexedKinds), number: i.number()}
		if r.kind == kindPayload {
			var e Entry
			_, e, err = l.storedEntry(r.number) // with its batch, whose file will go
			r.body = e.Payload
		} else {
			r.body, err = l.store.getAt(at, r.kind, r.number)
		}
		if kept[i] = l.store.end(); err != nil && !doWithout {
			return err
		} else if err != nil {
			delete(kept, i)
		} else if err := l.store.append(r); err != nil {
			return err
		}
	}
	l.store.mu.Lock()
	l.store.floor, l.store.kept = floor, kept
	l.store.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for lack := range l.holes {
		l.holes[lack].remove(0, floor-1)
	}
	return nil
}

// landmarks lists the records below floor that stay. A proof from a log of size n takes
// only subtrees that end at n rounded, up or down, to a multiple of a power of two.
func (l *Ledger) landmarks(floor uint64) []slot {
	slots := map[slot]bool{}
	provable := func(n uint64) {
		for step := uint64(1); step < 2*floor; step *= 2 {
			slots[slotOf(kindHashes, n/step*step)], slots[slotOf(kindHashes, (n+step-1)/step*step)] = true, true
		}
	}
	provable(floor - 1)
	for _, e := range l.eras {
		if n := e.handover; n > 0 {
			provable(n - 1)
			provable(n)
			slots[slotOf(kindStatement, n)], slots[slotOf(kindPayload, n)], slots[slotOf(kindCertificate, n)] = true, true, true
		}
	}
	maps.DeleteFunc(slots, func(i slot, _ bool) bool { return i.number() == 0 || i.number() >= floor })
	return slices.Sorted(maps.Keys(slots))
}

// sweep deletes the files to which a durable state no longer refers. A segment is the
// only list of its batches, so it goes after them. What a crash or an error leaves
// behind, the next sweep finds.
func (l *Ledger) sweep(s *state) error {
	names, err := l.fsys.List()
	for _, segment := range numbered(names, segmentPrefix) {
		if segment < s.oldest && err == nil {
			err = l.removeSegment(segment)
		}
	}
	for _, volume := range numbered(names, volumePrefix) {
		if i := slot(volume) * volumeSlots; (i+volumeSlots).number() <= s.floor && err == nil {
			err = l.fsys.Remove(i.volume())
		}
	}
	return err
}

func (l *Ledger) removeSegment(segment int) error {
	f, err := l.fsys.Open(segmentFile(segment))
	if err != nil {
		return err
	}
	defer f.Close()
	var failed error
	_, _, err = scanFile(f, placeOf(segment, 0), func(r record, _ place) {
		if r.kind == kindPayload && failed == nil {
			failed = l.fsys.Remove(archivedBatch(r.number))
		}
	})
	if err = errors.Join(err, failed); err == nil {
		err = errors.Join(l.fsys.SyncArchive(), l.fsys.Sync())
	}
	if err != nil {
		return err
	}
	return l.fsys.Remove(segmentFile(segment))
}

// Floor returns the lowest number that has not been pruned.
func (l *Ledger) Floor() uint64 {
	l.store.mu.RLock()
	defer l.store.mu.RUnlock()
	return max(l.store.floor, 1)
}

// absent returns the error for a record of a published number that is not there.
func (l *Ledger) absent(k kind, n uint64) error {
	if n < l.Floor() {
		return fmt.Errorf("%v %d: %w", k, n, ErrPruned)
	}
	return fmt.Errorf("%v %d: %w", k, n, ErrMissing)
}

// A growth is how many bytes the statements of so many milliseconds have added. Both
// are halved every half week, so that the last week counts most.
type growth struct{ bytes, ms int64 }

func (g *growth) add(bytes, ms int64) {
	if g.bytes, g.ms = g.bytes+bytes, g.ms+ms; g.ms > (7 * 24 * time.Hour).Milliseconds() {
		g.bytes, g.ms = g.bytes/2, g.ms/2
	}
}

// Usage says what a ledger takes of its disk.
type Usage struct {
	Oldest      uint64 `json:"oldest_statement"`
	Bytes       int64  `json:"bytes"`         // as [Limits.Bytes] counts them
	BytesPerDay int64  `json:"bytes_per_day"` // 0 until it has seen ten seconds of the log
	// MostBytes is where its limits will stop it at that pace, or 0 if they will not.
	MostBytes int64 `json:"most_bytes"`
}

// Usage may be called from any goroutine.
func (l *Ledger) Usage() Usage {
	u, perDay := Usage{Oldest: l.Floor()}, 0.0
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.store.mu.RLock()
	defer l.store.mu.RUnlock()
	if u.Bytes = l.size(l.segments, l.store.floor); l.growth.ms >= 10_000 {
		perDay = float64(l.growth.bytes) / float64(l.growth.ms) * float64((24 * time.Hour).Milliseconds())
	}
	return u.At(perDay, l.config.Limits)
}

// At returns u for a ledger that grows by so many bytes a day, and has those limits.
func (u Usage) At(perDay float64, limits Limits) Usage {
	u.BytesPerDay, u.MostBytes = int64(perDay), limits.Bytes
	byAge := int64(perDay * limits.Age.Hours() / 24 * (1 + 1.0/segmentsToLimit))
	if byAge > 0 && (u.MostBytes == 0 || byAge < u.MostBytes) {
		u.MostBytes = byAge
	}
	return u
}

// DaysUntilFull returns how long so many free bytes will last, which may be for ever.
func (u Usage) DaysUntilFull(free int64) float64 {
	if u.BytesPerDay == 0 || u.MostBytes > 0 && u.MostBytes-u.Bytes < free {
		return math.Inf(1)
	}
	return float64(free) / float64(u.BytesPerDay)
}
