package witness

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/protocol/witness/payload"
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

// openMirror takes from the mirror what the record and the acceptor lack, and starts the mirror anew from both. It opens the promise.
func (w *Witness) openMirror(acceptorIsOld bool) error {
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

	// The acceptor comes first: once the record is saved, nothing shows that there was a restore.
	folder := disk.Mirrored{FS: w.config.FS, Mirror: w.config.Mirror, Apart: r.blank}
	covered, failure := acceptor.Mend(folder, own, r.Excused == untilItSigns)
	w.acceptor, err = acceptor.Open(w.env, folder, w.health.complain)
	if err != nil {
		return err
	}
	r.joinMirror = w.acceptor.JoinMirror
	spared := own && whole && (r.restored || r.isImage()) && kept.reach() >= r.reach() && seats.Vouches(r.mirrored, r.owner.Incarnation)
	if spared {
		r.spare(vouchedUnless(kept, w.env.Clock.Wall().Sub(kept.lastStamped(w.certificates.CertifiedAt()))))
		r.SittingOut, r.Excused = kept.SittingOut, kept.Excused
	}
	if own {
		r.loadIncarnation(whole)
	}
	ahead := own && r.recall(kept) || spared
	if failure != nil || ahead && !covered || acceptorIsOld && !(own && whole && covered) {
		w.acceptor.Forget()
		r.SittingOut = r.SittingOut || w.acceptor.LossIsUnsaved()
	}
	if ahead {
		w.env.Log.Warn("the data folder is older than the mirror of its signing record, and has been told what it lacked", "signed_up_to", r.reach())
		r.unsaved = true
		r.owner.renew() // the folder whose place it has taken may come back after a boot
	}
	if ahead || r.blank {
		return nil // its next save to the mirror is a whole one
	}
	if err := log.Rewrite(r.entries()...); err != nil {
		r.unsaved = true
		w.health.noteWrite(mirrorError(err))
	}
	return nil
}

// loadIncarnation is for a mirror of this witness's. If that is behind, the key has run with another, which will now
// fall behind in turn. If it is ahead, only one that is whole has all that its incarnation signed. That
// may be of another folder, which can come back, so the record must pass it.
func (r *record) loadIncarnation(whole bool) {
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

func abridgeVote(entry []byte) []byte {
	v := new(vote)
	return payload.Abridge(entry, v, &v.Changes)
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
		case own != nil && !evidence.SameClaim(&own.Stamp, &v.Stamp):
			r.conflicts = append(r.conflicts, cosign.NewTwoStamps(&own.Stamp, &v.Stamp))
			r.Barred = max(r.Barred, v.Stamp.Number)
			*own = *v
			news = true
		}
	}
	r.setVotes(votes)
	return news || r.recordHeader != before
}
