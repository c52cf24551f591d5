package disk

import (
	"bytes"
	"cmp"
	"slices"
)

// Mirrored is a folder with a second one, which no restore of the first reaches.
type Mirrored struct {
	FS     FS
	Mirror FS // or nil
	// Abridge, if not nil, returns what the mirror keeps of a record.
	Abridge func(record []byte) []byte
}

// Abridged returns what the mirror keeps of records.
func (m Mirrored) Abridged(records [][]byte) [][]byte {
	if m.Abridge == nil {
		return records
	}
	kept := make([][]byte, len(records))
	for i, r := range records {
		kept[i] = m.Abridge(r)
	}
	return kept
}

// A Merge returns the records that hold all that two copies of a log do. Neither is empty, and they differ.
type Merge func(own, mirrored [][]byte) [][]byte

// Mend gives a log what only its mirror has, and then the mirror all of that. Without merge, it takes nothing from the mirror.
// A log that is damaged stays so. covered says that the mirror had the log, and that was sound.
// After an error, the folder may lack what the mirror has.
func (m Mirrored) Mend(name string, size int, merge Merge) (covered bool, err error) {
	log, own, damage := OpenLog(m.FS, name, size) // its mark must stay as it is, until the caller has judged the result
	if log == nil {
		return false, damage
	}
	defer log.Close()
	mirror, mirrored, mirrorDamage := OpenLog(m.Mirror, name, size)
	if mirror == nil {
		return false, mirrorDamage
	}
	defer mirror.Close()
	same := func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
	covered, all := mirror.epoch != 0, own
	switch {
	case merge == nil || cmp.Or(damage, mirrorDamage) != nil || len(mirrored) == 0 || same(m.Abridged(own), mirrored):
	case len(own) == 0:
		all = mirrored
	default:
		all = merge(own, mirrored)
	}
	if !same(all, own) {
		if err := log.Rewrite(all...); err != nil {
			return covered, err
		}
	}
	if all = m.Abridged(all); !same(all, mirrored) || !covered {
		_ = mirror.Rewrite(all...) // so does the next write, and nothing rests on that until it has
	}
	return covered, nil
}

// OpenLog is like [OpenMarked], for a log whose writes go to both folders.
// It reads only the first, so [Mirrored.Mend] must come before. The first write must be a [Log.Rewrite].
func (m Mirrored) OpenLog(name string, size int) (*Log, [][]byte, error) {
	log, records, _, damage := OpenMarked(m.FS, name, size)
	if log == nil || m.Mirror == nil {
		return log, records, damage
	}
	var err error
	log.abridged = m.Abridged
	if log.mirror, _, err = OpenLog(m.Mirror, name, size); log.mirror == nil {
		log.Close()
		return nil, nil, err
	}
	return log, records, damage
}
