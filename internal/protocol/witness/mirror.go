package witness

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// The mirror is a second copy of the signing record, in a folder that no backup holds: one
// in the machine's memory, which outlasts the process. Whatever goes into the record goes
// there next, and only then may a piece leave. So a data folder that is restored while the
// machine stays up has forgotten nothing that binds the witness. It is a new incarnation all the same.
//
// The mirror only ever adds to the record. The one sit-out that it spares is that of restored
// files, and only if its own mark shows that it was not restored with them. Whoever uses the
// record without its mirror, or exports it, takes that mark away first.

// openMirror takes from the mirror what the record and the keeper lack, and starts the mirror anew from both. It opens the promise.
func (w *Witness) openMirror(keeperIsOld bool) error {
	log, entries, origin, err := disk.OpenMarked(w.config.Mirror, recordName, recordSize)
	if log == nil {
		return mirrorError(err)
	}
	if err != nil {
		w.env.Log.Warn("the mirror of the signing record is damaged, and is made anew", "because", err)
	}
	r := w.record
	r.mirror, r.mirrorFolder = log, w.config.Mirror
	if o, _ := readOwner(r.mirrorFolder); o != nil {
		r.mirrored = o.Incarnation
	}
	log.Abridge(abridgeVote)
	whole := err == nil && !mayBeOld(origin)
	kept, err := parseRecord(entries)
	own := err == nil && kept.Name == r.Name

	// The keeper comes first: once the record is saved, nothing shows that there was a restore.
	covered, failure := w.mendKeeper(own)
	if w.promise, err = openPromise(w.keeperFolder()); err != nil {
		return err
	}
	spared := own && whole && (r.restored || r.isImage()) && kept.reach() >= r.reach() && seats.Vouches(r.mirrored, r.owner.Incarnation)
	if spared {
		r.spare(vouchedUnless(kept, w.env.Clock.Wall().Sub(kept.lastStamped(w.certifiedAt()))))
		r.SittingOut, r.Excused = kept.SittingOut, kept.Excused
	}
	if own {
		r.recallIncarnation(whole)
	}
	ahead := own && r.recall(kept) || spared
	if failure != nil || ahead && !covered || keeperIsOld && !(own && whole && covered) {
		w.forget()
		r.SittingOut = r.SittingOut || w.promise.unsaved
	}
	if ahead {
		w.env.Log.Warn("the data folder is older than the mirror of its signing record, and has been told what it lacked", "signed_up_to", r.reach())
		r.unsaved = true
		r.owner.renew() // the folder whose place it has taken may come back after a boot
	} else if err := log.Rewrite(r.entries()...); err != nil {
		r.unsaved = true
		w.noteWrite(mirrorError(err))
	}
	return nil
}

// recallIncarnation is for a mirror of this witness's. If that is behind, the key has run with another, which will now
// fall behind in turn. If it is ahead, only one that is whole has all that its incarnation signed. That
// may be of another folder, which can come back, so the record must pass it.
func (r *record) recallIncarnation(whole bool) {
	switch o := &r.owner; {
	case r.mirrored == o.Incarnation:
	case r.mirrored.Number >= o.Incarnation.Number && whole:
		o.Incarnation, r.unsaved = r.mirrored, true
		o.renew()
	case r.mirrored.Number < o.Incarnation.Number:
		r.unsaved = true
		o.renew()
	}
}

// maxMirrored bounds a vote or a draft in a mirror that is nearly full, so that no rush of changes can fill it. A larger one goes
// there without its changes. After a restore it binds the witness all the same, which fetches them as it does a batch.
const maxMirrored = 4 << 10

func abridgeVote(entry []byte) []byte {
	v := new(vote)
	return abridge(entry, v, &v.Changes)
}

func abridgeDraft(entry []byte) []byte {
	d := new(draft)
	return abridge(entry, d, &d.Changes)
}

func abridge(entry []byte, as wire.Message, changes *[]byte) []byte {
	if len(entry) <= maxMirrored || wire.Unmarshal(entry, as) != nil {
		return entry
	}
	*changes = nil
	return wire.Marshal(as)
}

func mirrorError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the mirror of the signing record: %w", err)
}

// recall binds r to all that kept is bound to, and reports whether any of that is new.
func (r *record) recall(kept *record) bool {
	before, votes := r.recordHeader, r.votes
	r.Settled = max(r.Settled, kept.Settled)

	// A sit-out that the disk has lost track of begins anew, unless an operator has just ended it.
	if r.Excused != untilItSigns {
		differs := r.SittingOut != kept.SittingOut || r.Barred != kept.Barred || r.BarredBy != kept.BarredBy
		r.SittingOut = r.SittingOut || differs && (kept.SittingOut || kept.BarredBy != 0)
		r.Barred = max(r.Barred, kept.Barred)
	}

	// Where the two differ, either may have given a piece, for the witness may have run without its
	// mirror. So it signs nothing until the log has passed that number.
	news := false
	for _, v := range kept.votes {
		own := r.voted[v.Stamp.Number]
		switch {
		case own == nil && v.Stamp.Number > before.Settled:
			votes, news = append(votes, v), true
		case own != nil && !sameClaim(&own.Stamp, &v.Stamp):
			r.conflicts = append(r.conflicts, cosign.NewTwoStamps(&own.Stamp, &v.Stamp))
			*own, r.Barred, news = *v, max(r.Barred, v.Stamp.Number), true
		}
	}
	r.setVotes(votes)
	return news || r.recordHeader != before
}
