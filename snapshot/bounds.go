package snapshot

import (
	"errors"
	"fmt"
)

// The bounds of docs/spec-snapshot.md, for a log that states no [Limit]. Applying changes takes time in proportion to
// their bytes, their edits and the entries that they touch, so these bound that too.
const (
	// MaxSize bounds [Snapshot.Size]. A million delegations take about 120 MB, or 330 MB
	// when they are signed with ECDSA.
	MaxSize = 512 << 20
	// MaxBatch bounds the bytes of either part of a statement's payload.
	MaxBatch = 256 << 20
	// MaxEdits bounds the edits in either part of a statement's payload. To sign a
	// million delegations again takes two million.
	MaxEdits = 1 << 22

	leastEdit = 4 // bytes
)

// A tally is sums over the entries of a snapshot. It is kept up as entries come and
// go, so that nobody needs to visit them all.
type tally struct {
	names, size int
	delegations int // names with NS records and no SOA record
	secured     int // delegations with DS records
	malformed   int // names whose records break the rules of form.go
}

// count adds the first of some checked entries to t, or with the sign -1 takes it
// away. It returns the others.
func (t *tally) count(entries []byte, sign int) []byte {
	_, records, rest := nextEntry(entries)
	t.names += sign
	t.size += sign * (len(entries) - len(rest))
	var e examiner
	for len(records) > 0 {
		r, size := nextRecord(records)
		e.add(r)
		records = records[size:]
	}
	if e.delegates() {
		t.delegations += sign
	}
	if e.delegates() && e.ds {
		t.secured += sign
	}
	if _, err := e.fault(); err != nil {
		t.malformed += sign
	}
	return rest
}

func (t *tally) add(other tally, sign int) {
	t.names += sign * other.names
	t.size += sign * other.size
	t.delegations += sign * other.delegations
	t.secured += sign * other.secured
	t.malformed += sign * other.malformed
}

func (t *tally) fields() []*int {
	return []*int{&t.names, &t.size, &t.delegations, &t.secured, &t.malformed}
}

// Delegations returns the number of names that have NS records and no SOA record.
func (s *Snapshot) Delegations() int { return s.delegations }

// Secured returns the number of delegations that have DS records.
func (s *Snapshot) Secured() int { return s.secured }

var (
	// ErrMalformed means that the records of some name are not well-formed.
	ErrMalformed = errors.New("the snapshot has malformed records")
	// ErrTooLarge means that a snapshot is over its log's [Limit].
	ErrTooLarge = errors.New("the snapshot is over the log's limit")
	// ErrTooManyEdits means that changes have over [MaxEdits].
	ErrTooManyEdits = fmt.Errorf("the changes have over %d edits", MaxEdits)
)

// Check returns [ErrMalformed] or [ErrTooLarge] if no honest witness would sign s in a log that
// states no limit. It takes constant time.
func (s *Snapshot) Check() error { return s.CheckWithin(0) }

// CheckWithin is [Snapshot.Check] for a log with that limit.
func (s *Snapshot) CheckWithin(l Limit) error {
	switch {
	case s.malformed > 0:
		return ErrMalformed
	case s.size > l.Size():
		return ErrTooLarge
	}
	return nil
}

// CheckRecords returns a [*FormError] unless the records of one name are well-formed,
// alone and together. With [Differences], it finds what [Snapshot.Check] has counted.
func CheckRecords(name Name, records []Record) error {
	var e examiner
	for _, r := range sorted(records) {
		e.add(r)
	}
	if culprit, err := e.fault(); err != nil {
		return &FormError{name, culprit, err}
	}
	return nil
}

// CheckWork returns [ErrTooManyEdits] if a list of changes has too many. It costs
// nothing unless they take over 16 MiB.
func CheckWork(changes []byte) error {
	if len(changes) <= leastEdit*MaxEdits {
		return nil
	}
	edits := 0
	skimChanges(changes, func(rawEdit, int, int) { edits++ }) // Apply reports an error
	if edits > MaxEdits {
		return ErrTooManyEdits
	}
	return nil
}

// ErrOverflow means that an edit would have no effect, because of [MaxRecords].
var ErrOverflow = fmt.Errorf("its records would take over %d bytes", MaxRecords)

// Weigh returns the bytes of the records that changes would touch in s, and stops
// counting past limit. It also fails if one of the edits would have no effect.
func (s *Snapshot) Weigh(changes []byte, limit int) (weight int, err error) {
	script, steps, err := plan(changes)
	var v reviser
	for len(steps) > 0 && weight <= limit {
		name := script.keyed(steps[0]).name()
		records, _ := s.root.findEncoded(Name(name))
		weight += len(records)
		for v.begin(records); len(steps) > 0 && script.keyed(steps[0]).has(name); steps = steps[1:] {
			v.edit(script.edits(steps[0]), len(name))
		}
		if v.overflowed {
			return weight, fmt.Errorf("%v: %w", Name(name), ErrOverflow)
		}
	}
	return weight, err
}
