package ledger

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/share"
)

// A witness without [Limits] keeps everything while it has room. Then it prunes as if it had a limit, but leaves its
// share of the old statements (package share) where they are. It serves, fetches and scrubs those as it does the ones above the floor.
//
// A file of which only the share is left gets a name with sharePrefix. So no sweep reads
// it again, and a release that knows of no shares neither deletes it nor minds it.
const (
	filePrefix  = "ledger."
	sharePrefix = "ledger.share."
)

const (
	// A witness keeps an eighth of its unthinned history free, and four times the zone, which a new version may take on its way.
	reserveToHistory, zonesInReserve = 8, 4
	// It keeps at least leastReserve for its other files, or on a smaller disk as much as that history takes.
	leastReserve = 512 << 20
	// Its segments end at this part of its room, so that it can thin in steps that are well within the reserve.
	segmentsToRoom = 32
	leastSegment   = 64 << 10
)

// A duty is what a witness keeps below the floor. It never changes, and its shares are worked out when they are first needed.
type duty struct {
	roster   *cosign.Roster      // in office
	present  func() *share.Share // under that roster
	previous func() *share.Share // under the one before; empty if there is none
	handover uint64              // the statement between the two
}

// owes reports whether the witness must have statement n, and so fetches it if it does not. A nil duty owes nothing.
func (d *duty) owes(n uint64) bool { return d != nil && d.present().Holds(n) }

// spares reports whether statement n stays if the witness has it. Those to whom a handover has passed it may still be fetching it.
func (d *duty) spares(n uint64) bool {
	return d.owes(n) || d != nil && n <= d.handover && d.previous().Holds(n)
}

func (d *duty) sparesRecord(r record) bool { return r.kind < indexedKinds && d.spares(r.number) }

// sparesVolume reports whether the volume of the index that begins at a slot has a statement that stays.
func (d *duty) sparesVolume(i slot) bool {
	for stripe := range share.Stripes(i.number(), (i + volumeSlots).number()) {
		if d.spares(stripe.First) {
			return true
		}
	}
	return false
}

// fraction returns the part of the old statements that the witnesses keep on average.
func (d *duty) fraction() float64 {
	witnesses := len(d.roster.Witnesses)
	return float64(share.Copies(witnesses)) / float64(witnesses)
}

func (c *Config) keepsShare() bool { return c.Witness != "" && c.Limits == Limits{} }

// followRoster takes the duty from the head's roster. What that adds below the floor becomes holes. It is for the writing goroutine.
func (l *Ledger) followRoster() {
	roster, old := l.head.Roster, l.store.duty.Load()
	if !l.config.keepsShare() || old != nil && old.roster.ID() == roster.ID() {
		return
	}
	next := &duty{roster: roster}
	next.present = sync.OnceValue(func() *share.Share { return share.NewTable(roster).KeptBy(l.config.Witness) })
	next.previous = sync.OnceValue(func() *share.Share { return l.shareUnder(roster.Generation - 1) })
	next.handover, _ = l.Handover(roster.Generation) // 0 for the first roster
	l.store.duty.Store(next)
	if old != nil {
		l.listOwed(old)
	}
}

// shareUnder returns an empty share if the ledger lacks that roster.
func (l *Ledger) shareUnder(generation uint64) *share.Share {
	roster, err := l.RosterOf(generation)
	if err != nil {
		return new(share.Share)
	}
	return share.NewTable(roster).KeptBy(l.config.Witness)
}

// listOwed lists as holes the stripes below the floor that the witness owes, and did not under an old duty.
func (l *Ledger) listOwed(old *duty) {
	floor, present := l.Floor(), l.store.duty.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	for stripe := range share.Stripes(1, floor) {
		if !present.owes(stripe.First) || old.owes(stripe.First) {
			continue
		}
		for lack := range l.holes {
			l.holes[lack].add(stripe.First, min(stripe.Last, floor-1))
		}
	}
}

// takeUpDuty is for opening, once the saved state is the head. The operator may have set or lifted a limit since the last start.
func (l *Ledger) takeUpDuty(names []string) {
	l.followRoster()
	hasShare := len(shareFiles(names)) > 0
	if l.config.keepsShare() && !hasShare {
		l.listOwed(nil)
	}
	if hasShare && l.config.Limits != (Limits{}) {
		l.plan.due = true
	}
}

// wants reports whether the ledger is to have statement n.
func (l *Ledger) wants(n uint64) bool { return n >= l.Floor() || l.store.duty.Load().owes(n) }

// lowestWanted returns a number below which the ledger wants none.
func (l *Ledger) lowestWanted() uint64 {
	if l.config.keepsShare() {
		return 1
	}
	return l.Floor()
}

// wantedUpTo returns the highest number up to n that the ledger wants, or 0.
func (l *Ledger) wantedUpTo(n uint64) uint64 {
	for n >= l.lowestWanted() {
		if l.wants(n) {
			return n
		}
		n = share.StripeOf(n).First - 1
	}
	return 0
}

// Reserve returns the free bytes below which a witness thins, if its history above the floor and its zone take so many.
func Reserve(history, zone int64) int64 {
	return leastRoom(history, zone) + (zonesInReserve-1)*zone
}

// leastRoom returns the free bytes below which a witness fetches none of its share. It is less than the [Reserve], since no thinning can free the room for four zones.
func leastRoom(history, zone int64) int64 {
	return max(history/reserveToHistory, min(history, leastReserve)) + zone
}

// LimitsForRoom returns the limits by which a witness thins: none, or as much less history as its disk lacks of the [Reserve].
func LimitsForRoom(history, zone, free int64) Limits {
	lacking := Reserve(history, zone) - free
	if lacking <= 0 {
		return Limits{}
	}
	return Limits{Bytes: max(1, history-lacking)}
}

// room returns the free bytes of the disk, and whether the ledger thins when they run out. In a roster of three, all keep everything.
func (l *Ledger) room() (free int64, thins bool) {
	d := l.store.duty.Load()
	if d == nil || d.fraction() == 1 || l.config.Free == nil {
		return 0, false
	}
	if len(l.store.unwritten) > 0 && disk.IsFull(l.store.refused) { // as under a quota, which Free does not show
		return 0, true
	}
	free, err := l.config.Free()
	return free, err == nil
}

// measureRoom returns the limits by which to prune now, and the size at which a segment ends.
func (l *Ledger) measureRoom() (_ Limits, segmentBytes int64) {
	free, thins := l.room()
	history, zone := l.size(l.segments, l.store.floor), int64(l.head.Snapshot.Size())
	l.lacksReserve.Store(thins && free < Reserve(history, zone))
	l.lacksLeastRoom.Store(thins && free < leastRoom(history, zone))
	if !thins {
		return l.config.Limits, maxSegment
	}
	if free < 2*Reserve(history, zone) && !l.warned {
		l.warned = true
		l.config.Log.Warn("the disk is filling up, so the witness keeps only its share of old history once its reserve is reached: make room if it should keep more",
			"free_megabytes", free/1e6, "reserve_megabytes", Reserve(history, zone)/1e6)
	}
	segmentBytes = min(max((history+free)/segmentsToRoom, leastSegment), maxSegment)
	if l.isUnswept() { // the room that it has already made is not free yet
		return Limits{}, segmentBytes
	}
	return LimitsForRoom(history, zone, free), segmentBytes
}

func (l *Ledger) isUnswept() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.plan.unswept
}

// thinToShare leaves only the share of a pruned segment. One that cannot be read stays whole. So does
// one that has some of the share, if the file system cannot give back a part of a file.
func (l *Ledger) thinToShare(segment int, floor uint64, d *duty) error {
	failure := l.fsys.Watch()
	err := l.freeSegment(segment, floor, 0, d.sparesRecord)
	if err != nil && failure() == nil && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	err = l.fsys.Rename(segmentFile(segment), shareName(segmentFile(segment)))
	if errors.Is(err, fs.ErrNotExist) { // it had none of the share
		return nil
	}
	return err
}

// listForSweep lists the files. An operator's limit is on the share too, so then its files get their old names back, and are swept.
func (l *Ledger) listForSweep() ([]string, error) {
	names, err := l.fsys.List()
	shared := shareFiles(names)
	if len(shared) == 0 || l.config.Limits == (Limits{}) {
		return names, err
	}
	for _, name := range shared {
		err = errors.Join(err, l.fsys.Rename(name, filePrefix+strings.TrimPrefix(name, sharePrefix)))
	}
	names, unlisted := l.fsys.List()
	return names, errors.Join(err, unlisted)
}

func shareName(name string) string { return sharePrefix + strings.TrimPrefix(name, filePrefix) }

func shareFiles(names []string) (shared []string) {
	for _, name := range names {
		if strings.HasPrefix(name, sharePrefix) {
			shared = append(shared, name)
		}
	}
	return shared
}

// A shareFS finds a segment or a volume under either of its names.
type shareFS struct{ disk.FS }

func (s shareFS) Unwrap() disk.FS { return s.FS }

func (s shareFS) Open(name string) (disk.File, error) {
	f, err := s.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) && (strings.HasPrefix(name, segmentPrefix) || strings.HasPrefix(name, volumePrefix)) {
		return s.FS.Open(shareName(name))
	}
	return f, err
}

// Create finds only volumes so, since a segment of the share is never written again.
func (s shareFS) Create(name string) (disk.File, error) {
	if !strings.HasPrefix(name, volumePrefix) {
		return s.FS.Create(name)
	}
	f, err := s.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return s.FS.Create(name)
	}
	return f, err
}
