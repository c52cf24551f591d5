package disk

// Mirrored is a folder with a second one, which no restore of the first reaches.
type Mirrored struct {
	FS     FS
	Mirror FS   // or nil
	Ahead  bool // FS has been restored, and the mirror has what it lost
}

// OpenLog is like the function of that name, for a log that is kept in both folders. The error is
// [ErrCorrupt] too if the mirror is ahead, and cannot make up for that. The log's first write must be a [Log.Rewrite].
func (m Mirrored) OpenLog(name string, size int) (*Log, [][]byte, error) {
	log, records, err := OpenLog(m.FS, name, size)
	if log == nil || m.Mirror == nil {
		return log, records, err
	}
	mirror, kept, mirrorErr := OpenLog(m.Mirror, name, size)
	if mirror == nil {
		log.Close()
		return nil, nil, mirrorErr
	}
	log.mirror = mirror
	var failure error
	switch {
	case !m.Ahead && len(records)+len(kept) > 0:
		failure = mirror.Rewrite(records...)
	case !m.Ahead:
	case mirrorErr != nil || len(kept) == 0 && len(records) > 0:
		err = ErrCorrupt
	case len(kept) > 0:
		records, err, failure = kept, nil, log.rewrite(kept)
	}
	if failure != nil && m.Ahead {
		err = ErrCorrupt // the next start would find the folder sound, and old
	}
	return log, records, err
}
