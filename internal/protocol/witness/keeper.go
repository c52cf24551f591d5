package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// The keeper is all that a witness holds for the authority's leaders: their drafts, their orders, and its promise.
// This file keeps the three together. A witness has either all that it ever said that it keeps, or is forgetful.

// keeperLogs are the keeper's files. The promise comes last, since it vouches for the others.
var keeperLogs = [...]keeperLog{{draftsName, draftsSize, abridgeDraft}, {escrow.LogName, escrow.LogSize, nil}, {promiseName, promiseSize, nil}}

type keeperLog struct {
	name    string
	size    int
	abridge func([]byte) []byte // see [disk.Mirrored]
}

// keeperMayBeOld reports whether any of the keeper's logs may have been put back, or deleted. Each has a mark,
// even while it is empty, from the first start on.
func keeperMayBeOld(fsys disk.FS, o *owner) (bool, error) {
	for _, l := range keeperLogs {
		log, _, origin, err := disk.OpenMarked(fsys, l.name, l.size)
		if log == nil {
			return false, err
		}
		if log.Close(); mayBeOld(origin) && (origin != disk.Unmarked || o.Origin != "") {
			return true, nil
		}
	}
	return false, nil
}

// markKeeper makes logs that are not open count as the newest, as they are.
func markKeeper(fsys disk.FS, logs ...keeperLog) error {
	for _, l := range logs {
		log, _, _, err := disk.OpenMarked(fsys, l.name, l.size)
		if log == nil {
			return err
		}
		if err := errors.Join(log.Remark(), log.Close()); err != nil {
			return err
		}
	}
	return nil
}

// mendKeeper takes from the mirror, if that is this witness's, what the keeper lacks. covered says that a restore has then lost nothing.
func (w *Witness) mendKeeper(ownMirror bool) (covered bool, err error) {
	merges := [len(keeperLogs)]disk.Merge{}
	if ownMirror {
		merges = [...]disk.Merge{mergeDrafts, escrow.Merge, mergePledges(w.record.Excused == untilItSigns)}
	}
	covered = true
	for i, l := range keeperLogs {
		folder := w.keeperFolder()
		folder.Abridge = l.abridge
		sound, failure := folder.Mend(l.name, l.size, merges[i])
		covered, err = covered && sound, errors.Join(err, failure)
	}
	return covered, err
}

func (w *Witness) keeperFolder() disk.Mirrored {
	return disk.Mirrored{FS: w.config.FS, Mirror: w.config.Mirror}
}

// openKeeper reads the drafts and the orders, and holds them against the promise.
func (w *Witness) openKeeper() (err error) {
	var lostDrafts, lostOrders bool
	if w.drafts, lostDrafts, err = openDrafts(w.keeperFolder(), w.ledger, w.started); err != nil {
		return err
	}
	w.drafts.log.SetAside(w.config.DraftsRoom)
	w.drafts.restoreChanges(w.record.votes)
	if w.escrow, lostOrders, err = escrow.OpenKeeper(w.env, w.keeperFolder(), w.fetcher); err != nil {
		return err
	}
	p := &w.promise.pledge
	unpromised := func(b wire.Ballot) bool { return !b.IsOld() && b.Above(p.Promised) }
	lostPromise := unpromised(w.escrow.Saved().Ballot) || slices.ContainsFunc(w.drafts.kept, func(d *draft) bool { return unpromised(d.Ballot) })
	missing := p.hasDrafts && !w.drafts.written || p.hasOrders && w.escrow.Held() == nil
	if lostDrafts || lostOrders || lostPromise || missing || p.forgetful || w.record.SittingOut {
		w.forget()
	}
	return nil
}

// A keeperFile is the records of each of the [keeperLogs].
type keeperFile [len(keeperLogs)]entries

// readKeeper returns that of a witness that is not running, or nil if any of it is damaged or may be old.
func readKeeper(fsys disk.FS, o *owner) (*keeperFile, error) {
	if old, err := keeperMayBeOld(fsys, o); old || err != nil {
		return nil, err
	}
	return readKeeperLogs(fsys)
}

// readKeeperLogs returns nil if any is damaged.
func readKeeperLogs(fsys disk.FS) (*keeperFile, error) {
	k := new(keeperFile)
	for i, l := range keeperLogs {
		log, records, err := disk.OpenLog(fsys, l.name, l.size)
		if log == nil {
			return nil, err
		}
		if log.Close(); err != nil {
			return nil, nil
		}
		k[i] = records
	}
	return k, nil
}

// isForgetful reports whether the promise says that something has been lost, or cannot be read.
func (k *keeperFile) isForgetful() bool {
	return slices.ContainsFunc(k[len(k)-1], func(record []byte) bool {
		p, err := parsePledge(record)
		return err != nil || p.forgetful
	})
}

// lostKeeper returns that of a forgetful witness.
func lostKeeper() *keeperFile {
	return &keeperFile{len(keeperLogs) - 1: pledge{forgetful: true}.records()}
}

// writeKeeper replaces the keeper of a witness that is not running.
func writeKeeper(fsys disk.FS, k *keeperFile) error {
	for i, l := range keeperLogs {
		log, records, origin, err := disk.OpenMarked(fsys, l.name, l.size)
		if log == nil {
			return err
		}
		if err != nil || len(records)+len(k[i]) > 0 || origin == disk.Restored {
			err = log.Rewrite(k[i]...)
		}
		if err = errors.Join(err, log.Close()); err != nil {
			return fmt.Errorf("the log %s: %w", l.name, err)
		}
	}
	return nil
}

// acceptLoss has a witness that is not running go on with what is left of its keeper.
func acceptLoss(fsys disk.FS, s *promiseStore) error {
	folder := disk.Mirrored{FS: fsys}
	p := pledge{Promise: s.Promise, warrant: s.warrant}
	drafts, _, err := openDrafts(folder, nil, time.Time{})
	if err != nil {
		return err
	}
	defer drafts.log.Close()
	orders, lost, err := escrow.OpenKeeper(core.Env{}, folder, nil)
	if err != nil {
		return err
	}
	defer orders.Close()
	if lost {
		err = orders.Clear()
	}
	var warrants []wire.Warrant
	if l := orders.Held(); l != nil {
		warrants = append(warrants, l.Warrant())
	}
	for _, d := range drafts.kept {
		warrants = append(warrants, d.Warrant())
	}
	for _, w := range warrants {
		if !w.Ballot.IsOld() && w.Ballot.Above(p.Promised) {
			p.Promise, p.warrant = p.Kept(w.Ballot), w
		}
	}
	drafts.Settled = 0
	if err = errors.Join(err, drafts.rewrite(drafts.kept)); err != nil {
		return err
	}
	if err := s.save(p); err != nil {
		return err
	}
	return markKeeper(fsys, keeperLogs[:]...)
}
