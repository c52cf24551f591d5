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
	// Abridge, if not nil, is for the mirror: see [Log.Abridge].
	Abridge func(record []byte) []byte
	// Apart says that the mirror is only read, and that a log writes to it only after [Mirrored.Join].
	Apart bool
}

// mirrorReserve is the room in a mirror that is kept for records which cannot be abridged, or have been.
const mirrorReserve = 2 << 20

// fit returns records as they are, unless they can be abridged and file i has too little room for them at that sector.
func (l *Log) fit(i uint32, at int, records [][]byte) [][]byte {
	folder, measured := l.fsys.(interface{ Free() (int64, error) })
	growth := (int64(at-l.room[i]+2) + frameLength(records)/sectorBody) * sectorSize
	if l.abridge == nil || !measured || growth <= 0 {
		return records
	}
	if free, err := folder.Free(); err != nil || free >= growth+maxSpare+mirrorReserve {
		return records
	}
	short := make([][]byte, len(records))
	for j, r := range records {
		short[j] = l.abridge(r)
	}
	return short
}

// Abridge has the log keep only what abridge returns of a record, while its disk is nearly full.
func (l *Log) Abridge(abridge func(record []byte) []byte) { l.abridge = abridge }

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
	case merge == nil || cmp.Or(damage, mirrorDamage) != nil || len(mirrored) == 0 || same(own, mirrored):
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
	mirror.Abridge(m.Abridge)
	if !m.Apart && (!same(all, mirrored) || !covered) {
		_ = mirror.Rewrite(all...) // so does the next write, and nothing rests on that until it has
	}
	return covered, nil
}

// OpenLog is like [OpenMarked], for a log whose writes go to both folders.
// It reads only the first, so [Mirrored.Mend] must come before. The first write must be a [Log.Rewrite].
func (m Mirrored) OpenLog(name string, size int) (*Log, [][]byte, error) {
	log, records, _, damage := OpenMarked(m.FS, name, size)
	if log == nil || m.Mirror == nil || m.Apart {
		return log, records, damage
	}
	var err error
	if log.mirror, _, err = OpenLog(m.Mirror, name, size); log.mirror == nil {
		log.Close()
		return nil, nil, err
	}
	log.mirror.Abridge(m.Abridge)
	return log, records, damage
}

// Join gives the mirror all of a log that was opened apart from it, and then each write.
func (m Mirrored) Join(log *Log, size int) error {
	own, records, err := OpenLog(m.FS, log.name, size)
	if own == nil {
		return err
	}
	own.Close()
	if log.mirror == nil {
		log.mirror, _, err = OpenLog(m.Mirror, log.name, size)
	}
	if log.mirror == nil {
		return err
	}
	log.mirror.Abridge(m.Abridge)
	return log.mirror.Rewrite(records...)
}
