package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// An era is one generation of the roster. A ledger knows the eras from the one
// that it was begun with.
type era struct {
	generation uint64
	id         cosign.Hash
	handover   uint64 // the statement that began it; 0 for the ledger's first
	place      place  // of its record; 0 for the first, until it retires
}

func eraOf(r *cosign.Roster) era { return era{generation: r.Generation, id: r.ID()} }

// A storedRoster is the body of a roster's record. With its checked keys it loads
// in milliseconds, where checking 2,000 proofs again would take seconds.
type storedRoster struct {
	handover      uint64
	data, checked []byte
	mended        bool // from its handover, because its record was damaged: the keys must be checked again
}

func (s *storedRoster) Code(c *wire.Codec) {
	wire.Number(c, &s.handover)
	c.Bytes(&s.data, cosign.MaxRoster)
	c.Bytes(&s.checked, cosign.MaxRoster)
	c.Bool(&s.mended)
}

// nextRoster returns the id of the roster that signs the statement after s.
func nextRoster(s *cosign.Statement) cosign.Hash {
	if s.Handover != nil {
		return s.Handover.Roster
	}
	return s.Roster
}

// AddRoster stores the roster that a certified handover, the statement of that
// number, installs. [Ledger.Publish] does so by itself.
func (l *Ledger) AddRoster(r *cosign.Roster, handover uint64) error {
	if l.hasRoster(r.ID()) {
		return nil
	}
	last := l.eras[len(l.eras)-1]
	if r.Generation != last.generation+1 {
		return fmt.Errorf("a roster of generation %d cannot follow generation %d", r.Generation, last.generation)
	}
	if last.place == 0 {
		// From now on the operator may pin a later roster, and drop this file.
		if err := l.storeRoster(l.pinned, 0); err != nil {
			return err
		}
	}
	return l.storeRoster(r, handover)
}

func (l *Ledger) storeRoster(r *cosign.Roster, handover uint64) error {
	return l.appendRoster(r.Generation, wire.Marshal(&storedRoster{handover: handover, data: r.Bytes(), checked: r.Checked()}))
}

func (l *Ledger) appendRoster(generation uint64, body []byte) error {
	stored, at := record{kindRoster, generation, body}, l.store.end()
	if err := l.append(stored); err != nil {
		return err
	}
	l.noteRoster(stored, at)
	return nil
}

func (l *Ledger) noteRoster(r record, at place) {
	var s storedRoster
	if r.kind != kindRoster || wire.Unmarshal(r.body, &s) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	e := era{r.number, sha256.Sum256(s.data), s.handover, at}
	if i := slices.IndexFunc(l.eras, func(known era) bool { return known.id == e.id }); i >= 0 {
		l.eras[i].place = at
	} else if e.generation == l.eras[len(l.eras)-1].generation+1 {
		l.eras = append(l.eras, e)
	}
}

func (l *Ledger) findEra(match func(era) bool) (era, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if i := slices.IndexFunc(l.eras, match); i >= 0 {
		return l.eras[i], true
	}
	return era{}, false
}

func (l *Ledger) hasRoster(id cosign.Hash) bool {
	_, ok := l.findEra(func(e era) bool { return e.id == id })
	return ok
}

func (l *Ledger) readRoster(e era) (s storedRoster, err error) {
	body, err := l.store.getAt(e.place, kindRoster, e.generation)
	if err == nil {
		err = wire.Unmarshal(body, &s)
	}
	if err != nil {
		// The file is also the batch of its handover.
		s = storedRoster{mended: true}
		if handover, entry, err := l.storedEntry(e.handover); err == nil {
			s.data = entry.Payload[:handover.Batch.Size]
		}
	}
	if sha256.Sum256(s.data) != e.id {
		return s, fmt.Errorf("roster %d is %w: %w", e.generation, disk.ErrCorrupt, ErrMissing)
	}
	return s, nil
}

// rosterByID fails with [cosign.ErrOtherRoster] for a roster that the ledger has
// never known.
func (l *Ledger) rosterByID(id cosign.Hash) (*cosign.Roster, error) {
	l.mu.RLock()
	loaded := []*cosign.Roster{l.pinned, l.retired}
	if l.head != nil {
		loaded = append(loaded, l.head.Roster)
	}
	l.mu.RUnlock()
	for _, r := range loaded {
		if r != nil && r.ID() == id {
			return r, nil
		}
	}
	e, ok := l.findEra(func(e era) bool { return e.id == id })
	if !ok {
		return nil, cosign.ErrOtherRoster
	}
	l.loads.Add(1)
	s, err := l.readRoster(e)
	if err != nil {
		return nil, err
	}
	var r *cosign.Roster
	switch {
	case s.mended:
		r, err = cosign.ParseRoster(s.data)
	case len(s.checked) == 0:
		r, err = cosign.PeekRoster(s.data) // it was never more than peeked
	default:
		r, err = cosign.LoadRoster(slices.Clone(s.data), s.checked)
	}
	if err == nil {
		l.mu.Lock()
		l.retired = r
		l.mu.Unlock()
	}
	return r, err
}

// RosterAt returns the roster that signs statement n, which may be the next one.
// The error is [cosign.ErrOtherRoster] if the ledger was begun with a later one.
func (l *Ledger) RosterAt(n uint64) (*cosign.Roster, error) {
	head := l.Head()
	if n == head.Number+1 {
		return head.Roster, nil
	}
	if n == 0 || n > head.Number {
		return nil, fmt.Errorf("statement %d: %w", n, ErrUnpublished)
	}
	if s, err := l.Parsed(n); err == nil {
		return l.rosterByID(s.Roster)
	}
	l.mu.RLock()
	i := len(l.eras) - 1
	for i > 0 && l.eras[i].handover >= n {
		i--
	}
	e := l.eras[i]
	l.mu.RUnlock()
	if i == 0 && e.generation > 1 {
		return nil, fmt.Errorf("statement %d: %w", n, ErrMissing) // only it can tell
	}
	return l.rosterByID(e.id)
}

// generation returns an era that has begun.
func (l *Ledger) generation(g uint64) (era, error) {
	if g == 0 || g > l.Head().Roster.Generation {
		return era{}, fmt.Errorf("roster %d: %w", g, ErrUnpublished)
	}
	e, ok := l.findEra(func(e era) bool { return e.generation == g })
	if !ok {
		return era{}, fmt.Errorf("roster %d: %w", g, ErrMissing)
	}
	return e, nil
}

// RosterOf returns the roster of generation g.
func (l *Ledger) RosterOf(g uint64) (*cosign.Roster, error) {
	e, err := l.generation(g)
	if err != nil {
		return nil, err
	}
	return l.rosterByID(e.id)
}

// Roster returns the file of the roster of generation g.
func (l *Ledger) Roster(g uint64) ([]byte, error) {
	for _, r := range []*cosign.Roster{l.Head().Roster, l.pinned} {
		if r.Generation == g && g <= l.Head().Roster.Generation {
			return r.Bytes(), nil
		}
	}
	e, err := l.generation(g)
	if err != nil {
		return nil, err
	}
	s, err := l.readRoster(e)
	return s.data, err
}

// Handover returns the number of the statement that installed generation g.
func (l *Ledger) Handover(g uint64) (uint64, error) {
	e, err := l.generation(g)
	switch {
	case g == 1:
		return 0, fmt.Errorf("a handover to the first roster: %w", ErrUnpublished)
	case err == nil && e.handover == 0:
		return 0, fmt.Errorf("the handover to roster %d: %w", g, ErrMissing)
	}
	return e.handover, err
}

// RosterLoads counts the times that a roster was not in memory. For 2,000 witnesses each takes 3 ms.
func (l *Ledger) RosterLoads() uint64 { return l.loads.Load() }
