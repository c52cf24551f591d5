package ledger

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	stateFile = "ledger.state"
	format    = "halden-ledger/v2"
	// pagedFormat is that of a state whose snapshot is in pages.
	pagedFormat = "halden-ledger/v3"

	// saveBytes, or up to twice that, of new history and batches cause a save even when few
	// statements have been published, as while a hole is being filled. For a large snapshot that is written
	// whole it is a quarter of that: changes take four times as long to apply as a snapshot to load.
	saveBytes = 8 << 20
	// retryAfter is the number of writes after a failed save until the next try.
	retryAfter = 16
)

// A savePlan says when to save the state.
type savePlan struct {
	phase   uint64 // a period ends at the numbers that leave this remainder
	periods int    // that have ended since the last save
	due     bool   // whatever their number
	thin    bool   // the next save is followed by thinning, even if the disk takes it
	unswept bool   // something has been pruned that no save has yet tried to delete
	weight  int64  // of the store at the last save
	wait    int    // writes to go before a failed save is tried again
	refused bool   // that save could only make room, since history was not written
	// History alone cannot lead past a jump: that takes a save.
	jumps, savedJumps int
}

func (p *savePlan) advance(from, to uint64, every int) {
	period := func(n uint64) uint64 { return (n + uint64(every) - p.phase) / uint64(every) }
	p.periods += int(period(to) - period(from))
}

func (p *savePlan) require() { p.jumps++ }

func (l *Ledger) saveRequired() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.plan.jumps > l.plan.savedJumps
}

func (l *Ledger) saveIfDue() {
	size, pressing := l.head.Snapshot.Size(), false // size is what a save would write whole
	if snap := l.keeper.Adopt(l.head.Snapshot); l.keeper.Large(snap) {
		size, pressing = 0, l.keeper.Due(snap)
	}
	l.mu.Lock()
	p := &l.plan
	limit := int64(max(saveBytes, size/4))
	limit += limit * int64(p.phase) / int64(l.config.SaveEvery)
	if p.wait = max(0, p.wait-1); p.refused && len(l.store.unwritten) == 0 {
		p.wait, p.refused = 0, false // only a save frees the rest, and the room that was made will not last
	}
	due := p.wait == 0 && (p.due || pressing || p.jumps > p.savedJumps || p.periods > size/saveBytes || l.store.weight-p.weight > limit)
	l.mu.Unlock()
	stuck := len(l.store.unwritten) > 0 && !(disk.IsFull(l.store.refused) && l.store.floor > 0)
	if !due || stuck || !l.saving.TryLock() {
		return
	}
	s := l.capture()
	l.config.Work.Expect(core.Long)
	l.fsys.Background(func() {
		defer l.saving.Unlock()
		if err := l.save(s); err != nil {
			l.config.Log.Warn("cannot save the snapshot, so the next start will be slower", "error", err)
		}
	})
}

// A state is the ledger as of one place in history. Its file is the length of a
// sealed header, that header, and the snapshot or else the checkpoint of its pages.
type state struct {
	end                    place
	weight, time           int64
	growth                 growth
	oldest                 int
	oldestWeight           int64
	floor                  uint64
	kept                   []keptPlace
	statement, certificate []byte
	frontier               []byte
	eras                   []era
	holes                  [2]spans
	snapshot               *snapshot.Snapshot

	// Not in the file.
	paged   bool
	staged  io.WriterTo // what follows the header
	places  map[slot]place
	jumps   int
	thin    bool  // see [savePlan]
	refused error // if not nil, history lacks some of what it refers to, so it can only make room
}

type keptPlace struct {
	slot  slot
	place place
}

// Code lists the fields of the header.
func (s *state) Code(c *wire.Codec) {
	wire.Number(c, &s.end)
	for _, n := range []*int64{&s.weight, &s.time, &s.growth.bytes, &s.growth.ms, &s.oldestWeight} {
		wire.Number(c, n)
	}
	wire.Number(c, &s.oldest)
	wire.Number(c, &s.floor)
	wire.List(c, &s.kept, math.MaxInt32, func(k *keptPlace) {
		wire.Number(c, &k.slot)
		wire.Number(c, &k.place)
	})
	c.Bytes(&s.statement, cosign.MaxStatement)
	c.Bytes(&s.certificate, cosign.MaxCertificate)
	c.Bytes(&s.frontier, wire.MaxFrontier)
	wire.List(c, &s.eras, math.MaxInt32, func(e *era) {
		wire.Number(c, &e.generation)
		c.Hash(&e.id)
		wire.Number(c, &e.handover)
		wire.Number(c, &e.place)
	})
	for i := range s.holes {
		wire.List(c, (*[]span)(&s.holes[i]), maxSpans, func(h *span) {
			wire.Number(c, &h.first)
			wire.Number(c, &h.last)
		})
	}
}

// capture is for the writing goroutine.
func (l *Ledger) capture() *state {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &state{
		statement: l.head.Bytes, certificate: l.certificate, frontier: l.head.Frontier.Bytes(),
		eras:     slices.Clone(l.eras),
		holes:    [2]spans{slices.Clone(l.holes[0]), slices.Clone(l.holes[1])},
		snapshot: l.keeper.Adopt(l.head.Snapshot), jumps: l.plan.jumps, thin: l.plan.thin,
		time: l.time, growth: l.growth, oldest: l.segments.oldest, oldestWeight: l.segments.oldestWeight,
	}
	s.paged = l.keeper.Large(s.snapshot)
	store := l.store
	store.mu.RLock()
	defer store.mu.RUnlock()
	s.end, s.weight, s.floor, s.places = store.written, store.weight, store.floor, maps.Clone(store.places)
	if len(store.unwritten) > 0 {
		s.refused = store.refused
	}
	for _, i := range slices.Sorted(maps.Keys(store.kept)) {
		s.kept = append(s.kept, keptPlace{i, store.kept[i]})
	}
	l.plan.due, l.plan.thin, l.plan.periods = false, false, 0
	return s
}

// save needs l.saving. A crash at any point leaves the old state, from which the
// index is rebuilt, or the new one with all that it refers to.
func (l *Ledger) save(s *state) error {
	failure, err := l.fsys.Watch(), s.refused
	if err == nil {
		err = l.store.sync()
	}
	synced := err == nil
	if err == nil {
		err = l.store.saveIndex(s.places)
	}
	if err == nil {
		s.staged, err = l.keeper.Stage(s.snapshot)
	}
	if err == nil {
		err = disk.WriteStream(l.fsys, stateFile, s.write)
	}
	if err == nil {
		l.store.forget(s.places)
		l.noteSaved(s)
		l.pages.Saved(s.paged)
	}
	l.noteUnread(&l.unsavable, "the ledger cannot be saved", err, failure())
	var undeleted error
	if s.floor > 0 && err == nil {
		undeleted = l.sweep(s)
	}
	if s.floor > 0 && (disk.IsFull(err) || err == nil && s.thin) {
		undeleted = errors.Join(undeleted, l.makeRoom(s, synced))
	}
	if undeleted != nil {
		l.config.Log.Warn("cannot delete pruned history", "error", undeleted)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.oldest == l.segments.oldest && max(s.floor, 1) == l.Floor() {
		l.plan.unswept = false
	}
	if err != nil {
		l.plan.due, l.plan.wait, l.plan.refused = true, retryAfter, s.refused != nil
		return err
	}
	l.plan.weight, l.plan.savedJumps = s.weight, s.jumps
	return nil
}

// noteSaved takes the state that is on disk.
func (l *Ledger) noteSaved(s *state) {
	l.saved, l.savedPlaces = s.end, map[place]bool{}
	for _, e := range s.eras {
		l.savedPlaces[e.place] = true
	}
	for _, k := range s.kept {
		l.savedPlaces[k.place] = true
	}
}

func (s *state) write(w io.Writer) error {
	name := format
	if s.paged {
		name = pagedFormat
	}
	header := disk.Seal(name, wire.Marshal(s))
	if _, err := w.Write(append(be.AppendUint32(nil, uint32(len(header))), header...)); err != nil {
		return err
	}
	_, err := s.staged.WriteTo(w)
	return err
}

func (l *Ledger) readState() (*state, error) {
	f, err := l.fsys.Open(stateFile)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	in := bufio.NewReader(io.NewSectionReader(f, 0, size))
	length, err := in.Peek(4)
	if err != nil || int64(be.Uint32(length)) > size {
		return nil, disk.ErrCorrupt
	}
	header := make([]byte, 4+int64(be.Uint32(length)))
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, err
	}
	name := format
	if bytes.HasPrefix(header[4:], []byte(pagedFormat+"\n")) {
		name = pagedFormat
	}
	if header, err = disk.Unseal(name, header[4:]); err != nil {
		return nil, fmt.Errorf("%s: %w", stateFile, err)
	}
	s := new(state)
	if err := wire.Unmarshal(header, s); err != nil {
		return nil, err
	}
	if s.snapshot, err = l.keeper.Restore(in); err == nil && name == format {
		l.config.Work.Charge(core.Loading, s.snapshot.Size())
	}
	return s, err
}
