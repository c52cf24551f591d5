package acceptor

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// This file treats the three logs as one, while they are not open: at a start, in a move, and for an operator.

// Logs are the acceptor's files. The promise comes last, since it vouches for the others.
var Logs = [...]Log{{DraftsName, draftsSize, abridgeDraft}, {escrow.LogName, escrow.LogSize, nil}, {PromiseName, promiseSize, nil}}

// A Log is the name of a [disk.Log], and the least room that it takes.
type Log struct {
	Name    string
	Size    int
	abridge func([]byte) []byte // see [disk.Mirrored]
}

// MayBeOld reports whether any of the logs may have been put back, or deleted. Each has a restore marker,
// even while it is empty, once the witness has started from the folder. isOld is the start-up rule.
func MayBeOld(fsys disk.FS, hasStarted bool, isOld func(disk.Origin) bool) (bool, error) {
	for _, l := range Logs {
		log, _, origin, err := disk.OpenMarked(fsys, l.Name, l.Size)
		if log == nil {
			return false, err
		}
		log.Close()
		if isOld(origin) && (origin != disk.Unmarked || hasStarted) {
			return true, nil
		}
	}
	return false, nil
}

// RenewRestoreMarkers makes the logs count as the newest, as they are.
func RenewRestoreMarkers(fsys disk.FS) error { return renewRestoreMarkers(fsys, Logs[:]) }

// RenewRestoreMarkers does the same between [Open] and [Acceptor.Start], when only the promise is open.
func (a *Acceptor) RenewRestoreMarkers() error {
	return errors.Join(a.promise.log.Remark(), renewRestoreMarkers(a.folder.FS, Logs[:len(Logs)-1]))
}

func renewRestoreMarkers(fsys disk.FS, logs []Log) error {
	for _, l := range logs {
		log, _, _, err := disk.OpenMarked(fsys, l.Name, l.Size)
		if log == nil {
			return err
		}
		if err := errors.Join(log.Remark(), log.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Mend takes from the mirror, if that is this witness's, what the logs lack. covered says that a restore has then lost nothing.
// excused says that an operator has just accepted a loss.
func Mend(folder disk.Mirrored, ownMirror, excused bool) (covered bool, err error) {
	merges := [len(Logs)]disk.Merge{}
	if ownMirror {
		merges = [...]disk.Merge{mergeDrafts, escrow.Merge, mergePromiseRecords(excused)}
	}
	covered = true
	for i, l := range Logs {
		folder.Abridge = l.abridge
		sound, failure := folder.Mend(l.Name, l.Size, merges[i])
		covered, err = covered && sound, errors.Join(err, failure)
	}
	return covered, err
}

// Entries are the records of a log.
type Entries [][]byte

func (e *Entries) Code(c *wire.Codec) {
	wire.List(c, (*[][]byte)(e), math.MaxInt, func(entry *[]byte) { c.Bytes(entry, math.MaxInt) })
}

// Contents are the records of each of the [Logs], as they go along in a move.
type Contents [len(Logs)]Entries

// Read takes the logs at their word. It returns nil if any is damaged.
func Read(fsys disk.FS) (*Contents, error) {
	c := new(Contents)
	for i, l := range Logs {
		log, records, err := disk.OpenLog(fsys, l.Name, l.Size)
		if log == nil {
			return nil, err
		}
		log.Close()
		if err != nil {
			return nil, nil
		}
		c[i] = records
	}
	return c, nil
}

// IsForgetful reports whether the promise says that something has been lost, or cannot be read.
func (c *Contents) IsForgetful() bool {
	return slices.ContainsFunc(c[len(c)-1], func(record []byte) bool {
		p, err := parsePromiseRecord(record)
		return err != nil || p.forgetful
	})
}

// Lost returns the contents of a forgetful witness.
func Lost() *Contents {
	return &Contents{len(Logs) - 1: promiseRecord{forgetful: true}.records()}
}

// Write replaces the logs of a witness that is not running.
func Write(fsys disk.FS, c *Contents) error {
	for i, l := range Logs {
		log, records, origin, err := disk.OpenMarked(fsys, l.Name, l.Size)
		if log == nil {
			return err
		}
		if err != nil || len(records)+len(c[i]) > 0 || origin == disk.Restored {
			err = log.Rewrite(c[i]...)
		}
		if err = errors.Join(err, log.Close()); err != nil {
			return fmt.Errorf("the log %s: %w", l.Name, err)
		}
	}
	return nil
}

// AcceptLoss has a witness that is not running go on with what is left. It does not tell the mirror.
func (a *Acceptor) AcceptLoss() error {
	s, folder := a.promise, disk.Mirrored{FS: a.folder.FS}
	p := promiseRecord{Promise: s.Promise, warrant: s.warrant}
	drafts, _, err := openDrafts(folder, nil, time.Time{})
	if err != nil {
		return err
	}
	defer drafts.log.Close()
	orders, lost, err := escrow.OpenStore(core.Env{}, folder, nil)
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
	return RenewRestoreMarkers(folder.FS)
}
