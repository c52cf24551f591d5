package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/share"
)

// ErrPruned means that something published is older than this node keeps.
var ErrPruned = errors.New("older than this node keeps")

// Limits say how much history a ledger keeps. A zero is no limit.
//
// Whatever they say, it keeps the last [Config.SaveEvery] statements, those of [Config.LeastAge],
// every roster and handover, and the hashes that prove those to be of one log. So a new node can always
// get from the first roster to the head.
type Limits struct {
	Age   time.Duration // by the times in certificates
	Bytes int64         // of history, batches and index, and in part of the trail; the snapshot comes on top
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
// made that durable, or has failed for want of room (sweep.go).
func (l *Ledger) tendSegments() {
	if l.time == 0 {
		return
	}
	limits, segmentBytes := l.measureRoom()
	g, head := l.segments, l.head.Number
	if g.newest.time == 0 {
		g.newest.time = l.time
	}
	size, age := l.store.weight-g.newest.weight, l.time-g.newest.time
	if len(l.store.unwritten) == 0 && (size > segmentBytes || l.config.Limits.exceeded(size*segmentsToLimit, age*segmentsToLimit)) {
		next := preface{generation: g.newest.generation, roster: g.newest.roster, weight: l.store.weight, head: head, time: l.time}
		if l.store.begin(next) == nil { // or the present one goes on
			g.newest = next
		}
	}
	cut := false
	if limits != (Limits{}) && head >= g.retryAt {
		failure := l.fsys.Watch()
		pruned, err := l.prune(g, limits)
		if l.noteUnread(&l.unprunable, "history cannot be pruned", err, failure()); err == nil {
			g = pruned
			l.stopRecalling(g)
			cut = l.cut(g, limits)
		} else {
			l.config.Log.Warn("cannot prune history, and will try again", "error", err)
			g.retryAt = head + uint64(l.config.SaveEvery)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if cut || g.oldest > l.segments.oldest {
		l.plan.due, l.plan.unswept = true, true
	}
	l.segments = g
}

// prune raises the floor past the segments that are beyond the limits, and returns g without them.
func (l *Ledger) prune(g segments, limits Limits) (segments, error) {
	floor, oldest, failure := l.store.floor, g.oldest, l.fsys.Watch()
	for {
		for next := g.oldest + 1; g.secondAt <= g.oldest && next <= l.store.written.segment(); next++ {
			if p, err := l.store.preface(next); err == nil {
				g.second, g.secondAt = p, next
			} else if err := failure(); err != nil {
				return g, err
			}
		}
		if g.secondAt <= g.oldest || g.second.head+uint64(l.config.SaveEvery) > l.head.Number || l.isRecent(l.time-g.second.time) ||
			!limits.exceeded(l.size(g, floor), l.time-g.second.time) ||
			l.holdsRecent(g.second.head+1) { // the oldest that stays must show that none of the pruned was recent
			break
		}
		g.oldest, g.oldestWeight, floor = g.secondAt, g.second.weight, max(floor, g.second.head+1)
	}
	if g.retryAt = 0; g.oldest == oldest {
		return g, nil
	}
	return g, l.raiseFloor(floor, placeOf(g.oldest, 0))
}

// isRecent reports whether a statement of that age must stay.
func (l *Ledger) isRecent(ageMS int64) bool {
	return max(ageMS, -ageMS) < l.config.LeastAge.Milliseconds() && !l.isCramped()
}

// isCramped reports whether recent statements must go too. On a full disk the log could stop, and they would never grow old.
func (l *Ledger) isCramped() bool {
	if l.config.Free == nil {
		return false
	}
	free, err := l.config.Free()
	return err == nil && free < l.size(l.segments, l.store.floor) || len(l.store.unwritten) > 0 && disk.IsFull(l.store.refused)
}

func (m Limits) exceeded(bytes, ageMS int64) bool {
	return m.Bytes > 0 && bytes > m.Bytes || m.Age > 0 && ageMS > m.Age.Milliseconds()
}

// size returns what counts against [Limits.Bytes].
func (l *Ledger) size(g segments, floor uint64) int64 {
	trail, _ := l.trailSize(floor)
	return l.store.weight - g.oldestWeight + int64(l.head.Number-min(floor, l.head.Number))*indexedKinds*placeSize + trail
}

// skip is for a jump from the head. A ledger with limits would only fetch the hole to
// prune it, if it has nothing before or what it has is too old. So it gives up all but
// the last [Config.Recall] statements.
func (l *Ledger) skip(from *Tip, fromTime int64, to *cosign.Certificate) {
	limits, least := l.config.Limits, max(uint64(l.config.SaveEvery), l.config.Recall)
	if limits == (Limits{}) || to.Number <= from.Number+least || from.Number > 0 && (!limits.exceeded(0, to.Time-fromTime) || l.isRecent(to.Time-fromTime)) {
		return
	}
	floor := to.Number - least + 1
	if from.Number == 0 && (l.startedOver || l.segments.newest.head > 0) {
		// It has lost only its state. Its history stays until the limits say otherwise.
		oldest, err := l.store.preface(l.segments.oldest)
		if err != nil {
			return
		}
		floor = min(floor, oldest.head+1)
	}
	l.raiseFloor(floor, 0) // if that fails, the hole is filled
}

// stopRecalling gives up the holes before the last [Config.SaveEvery] statements, if the ledger is over
// [Limits.Bytes] after pruning. What fills a hole lies in the newest segments, which cannot go yet.
func (l *Ledger) stopRecalling(g segments) {
	least := uint64(l.config.SaveEvery)
	if l.config.Recall <= least || l.head.Number <= least || !l.config.Limits.exceeded(l.size(g, l.store.floor), 0) {
		return
	}
	l.mu.RLock()
	hole, found := l.holes[Statements].highest(l.head.Number - least)
	l.mu.RUnlock()
	// Holes are filled from the top, and the floor must not cut through a run that is on its way.
	if found && hole.last < l.head.Number-least && hole.last >= l.store.floor && !l.holdsRecent(hole.first-1) {
		l.raiseFloor(hole.last+1, 0) // if that fails, the next write tries again
	}
}

// holdsRecent reports whether the ledger has the certificate of a statement that must stay.
func (l *Ledger) holdsRecent(n uint64) bool {
	if l.config.LeastAge == 0 || n < l.Floor() {
		return false
	}
	roster, rosterErr := l.RosterAt(n)
	data, err := l.CertificateAt(n)
	if rosterErr != nil || err != nil {
		return false
	}
	c, err := cosign.ParseCertificate(roster, data)
	return err == nil && l.isRecent(l.time-c.Time)
}

// raiseFloor gives up the numbers below floor, and the places before start. What must stay
// of them is written again at the end of history. No hole below the floor is ever
// filled, but in the share, so it does without what is damaged or missing, but fails if any read does.
func (l *Ledger) raiseFloor(floor uint64, start place) error {
	failure := l.fsys.Watch()
	var copies []record
	for _, e := range l.eras {
		if e.place == 0 || e.place >= start {
			continue
		}
		if stored, err := l.readRoster(e); err == nil {
			copies = append(copies, record{kindRoster, e.generation, wire.Marshal(&stored)})
		}
	}
	kept := map[slot]place{}
	for _, i := range l.landmarks(floor) {
		// If no segment goes, a copy would only take room. But a batch's file goes by its number.
		inPlace := start == 0 && i.number() < floor && (kind(i%indexedKinds) != kindPayload || !l.isArchived(i.number()))
		if at, _ := l.store.find(i); at != 0 && at >= start && (i.number() < l.store.floor || inPlace) {
			kept[i] = at
		} else if i.number() >= floor && (at == 0 || at >= start) {
			continue // only a stray is in danger
		} else if r, err := l.landmark(i); err == nil {
			copies = append(copies, r)
		}
	}
	if err := failure(); err != nil {
		return err
	}
	for _, r := range copies {
		at := l.store.end()
		if err := l.store.append(r); err != nil {
			return err
		}
		if r.kind == kindRoster {
			l.noteRoster(r, at)
		} else if r.number < floor {
			kept[slotOf(r.kind, r.number)] = at
		}
	}
	l.store.mu.Lock()
	l.store.floor, l.store.kept = floor, kept
	l.store.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for lack := range l.holes {
		l.holes[lack].remove(0, l.lowestWanted()-1)
	}
	return nil
}

// landmark reads a record that is to stay. A payload comes with its batch, whose file will go.
func (l *Ledger) landmark(i slot) (r record, err error) {
	r = record{kind: kind(i % indexedKinds), number: i.number()}
	if r.body, err = l.store.get(r.kind, r.number); err != nil || r.kind != kindPayload {
		return r, err
	}
	_, e, err := l.storedEntry(r.number)
	return record{r.kind, r.number, e.Payload}, err
}

// landmarks lists the records that stay, on either side of floor. A proof from a log of size n takes
// only subtrees that end at n rounded, up or down, to a multiple of a power of two.
func (l *Ledger) landmarks(floor uint64) []slot {
	slots := map[slot]bool{}
	provable := func(n uint64) {
		for step := uint64(1); step < 1<<48; step *= 2 {
			slots[slotOf(kindHashes, n/step*step)], slots[slotOf(kindHashes, (n+step-1)/step*step)] = true, true
		}
	}
	provable(floor - 1)
	if l.config.keepsShare() {
		for stripe := range share.Stripes(1, floor) {
			slots[slotOf(kindHashes, stripe.First-1)] = true
		}
	}
	for _, e := range l.eras {
		if n := e.handover; n > 0 {
			provable(n - 1)
			provable(n)
			slots[slotOf(kindStatement, n)], slots[slotOf(kindPayload, n)], slots[slotOf(kindCertificate, n)] = true, true, true
		}
	}
	delete(slots, slotOf(kindHashes, 0))
	return slices.Sorted(maps.Keys(slots))
}

// Floor returns the lowest number from which nothing has been pruned.
func (l *Ledger) Floor() uint64 {
	l.store.mu.RLock()
	defer l.store.mu.RUnlock()
	return max(l.store.floor, 1)
}

// absent returns the error for a record of a published number that is not there.
func (l *Ledger) absent(k kind, n uint64) error {
	if !l.wants(n) {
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
	Bytes       int64  `json:"bytes"`         // of history, batches, index and trail, without the share
	BytesPerDay int64  `json:"bytes_per_day"` // 0 until it has seen ten seconds of the log
	// MostBytes is where its limits will stop it at that pace, or 0 if they will not.
	MostBytes int64 `json:"most_bytes"`
	// Share is the part of its old history that a witness keeps, on average, and Reserve the free bytes
	// below which it thins to that. Both are 0 for a ledger that does not thin.
	Share   float64 `json:"share,omitzero"`
	Reserve int64   `json:"reserve_bytes,omitzero"`
	// Cramped says that the witness has too little room to fetch what it lacks of its share.
	Cramped bool `json:"cramped,omitzero"`
}

// Usage may be called from any goroutine.
func (l *Ledger) Usage() Usage {
	u, perDay := Usage{Oldest: l.Floor(), Cramped: l.lacksLeastRoom.Load()}, 0.0
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.store.mu.RLock()
	defer l.store.mu.RUnlock()
	if u.Bytes = l.size(l.segments, l.store.floor); l.growth.ms >= 10_000 {
		perDay = float64(l.growth.bytes) / float64(l.growth.ms) * float64((24 * time.Hour).Milliseconds())
	}
	u = u.At(perDay, l.config.Limits)
	if d := l.store.duty.Load(); d != nil && d.fraction() < 1 {
		u.Share, u.Reserve = d.fraction(), Reserve(u.Bytes, int64(l.head.Snapshot.Size()))
	}
	_, onTop := l.trailSize(u.Oldest)
	if u.Bytes += onTop; l.config.Trail && u.MostBytes > 0 { // the trail grows on, so this looks a year ahead, at a statement a second
		counted, onTop := l.trailSize(u.Oldest + 365*24*60*60)
		u.MostBytes = min(u.MostBytes+counted, cmp.Or(l.config.Limits.Bytes, math.MaxInt64)) + onTop
	}
	return u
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
	kept := cmp.Or(u.Share, 1)
	return (float64(free) + float64(u.Bytes)*(1-kept)) / (float64(u.BytesPerDay) * kept)
}

// DaysUntilThinned returns how long a witness with so many free bytes goes on keeping everything. That is for ever
// if it does not thin, and also if it has begun, when there is nothing left to warn of.
func (u Usage) DaysUntilThinned(free int64) float64 {
	if u.BytesPerDay == 0 || u.Share == 0 || u.Oldest > 1 {
		return math.Inf(1)
	}
	return float64(max(0, free-u.Reserve)) / float64(u.BytesPerDay+u.BytesPerDay/reserveToHistory)
}
