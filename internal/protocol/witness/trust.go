package witness

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/store/disk"
)

// A witness trusts its files only on proof that they are the newest of its key and its log. What counts
// as proof is in startrules.go. This file asks for it at a start, and acts on the answer.

const sitsOut = "sitting out until the log has passed all that this key may have signed"

// openTrusted opens the record and the promise. By its end the witness sits out, or is forgetful, if it must.
func (w *Witness) openTrusted() (err error) {
	w.record, err = openRecord(w.config.FS)
	hasNoRecord := errors.Is(err, errNoRecord)
	if hasNoRecord {
		w.env.Log.Warn(sitsOut, "because", err)
	} else if err != nil {
		return err
	}
	r, keys := w.record, w.config.keys()
	if r.Exported {
		return errors.New(`the signing record was exported from this data folder: run the witness where it was imported, or if that is gone for good, run "halden witness restored" here`)
	}
	if err := r.belongsTo(string(w.env.Self), w.config.Roster.Origin); err != nil {
		return fmt.Errorf("%w: choose another data folder", err)
	}
	r.Name = string(w.env.Self)
	if w.config.MirrorWasMissing {
		r.owner.renew()
		r.unsaved = true
	}
	if len(keys) > 0 && ofAnotherKey(&r.owner, keys[0]) {
		w.env.Log.Warn(sitsOut, "because", "the signing record is that of another key")
		r.sitOut()
	}
	acceptorIsOld, err := acceptorMayBeOld(w.config.FS, &r.owner)
	if err != nil {
		return err
	}
	acceptorIsOld = acceptorIsOld && !r.isImage() // then the doubt goes for the acceptor too
	if w.config.Mirror != nil {
		r.blank = r.wasLeftBlank(hasNoRecord && r.savedOwner == nil)
		err = w.openMirror(acceptorIsOld)
	} else {
		w.acceptor, err = acceptor.Open(w.env, disk.Mirrored{FS: w.config.FS}, w.health.complain)
		if err == nil && acceptorIsOld {
			w.acceptor.Forget()
		}
	}
	if err != nil {
		return err
	}
	if r.restored {
		w.env.Log.Warn(sitsOut, "because", "the data folder is a copy, or was restored from one")
	}
	w.incarnate(0)
	if r.unsaved {
		w.health.noteWrite(r.save())
	}
	w.health.complain(r.noteBlank())
	w.health.complain(w.takeOwnership(keys))
	return nil
}

func acceptorMayBeOld(fsys disk.FS, o *owner) (bool, error) {
	return acceptor.MayBeOld(fsys, o.Origin != "", mayBeOld)
}

// takeOwnership makes the files pass for this witness's newest at the next start. That must wait until the disk has all doubts about them.
func (w *Witness) takeOwnership(keys []cosign.PublicKey) error {
	r := w.record
	if r.unsaved || w.acceptor.LossIsUnsaved() {
		return nil
	}
	if err := w.acceptor.RenewRestoreMarkers(); err != nil {
		return err
	}
	r.owner.Origin = w.config.Roster.Origin
	keyless := len(r.owner.Keys) == 0
	for i, key := range keys {
		switch {
		case slices.Contains(r.owner.Keys, key):
		case i > 0 && neverUsed(r) && !keyless:
			w.unownedKey = &key
		default:
			r.owner.Keys = append(r.owner.Keys, key)
		}
	}
	if err := r.log.Remark(); err != nil {
		return err
	}
	return r.saveOwner()
}

// reviewNextKey is for a next key beside a first record, where it may have been put back from
// a backup. The record speaks for it only if the witness catches up and finds it not yet in office.
func (w *Witness) reviewNextKey() {
	if w.unownedKey == nil {
		return
	}
	if w.signer == core.Signer(w.config.NextSigner) && !w.record.SittingOut {
		w.env.Log.Warn(sitsOut, "because", "the signing record is that of another key")
		w.beginSitOut(0)
	}
	if r := w.record; !r.unsaved && (r.SittingOut || w.serving.Load()) {
		r.owner.Keys, w.unownedKey = append(r.owner.Keys, *w.unownedKey), nil
		w.health.noteWrite(r.save())
	}
}

// inDoubt reports whether the witness has yet to learn from its peers if its files are the newest. Until then it signs and keeps nothing.
func (r *record) inDoubt() bool { return r.owner.Unless != 0 }

// isImage reports whether the record is a copy of a first one, and has no other reason to sit out.
func (r *record) isImage() bool { return r.inDoubt() && neverUsed(r) && !r.SittingOut }

// reviewDoubt ends that doubt once the witness knows where the log stands. If the roster in office
// does not list the key, it has signed nothing that it could be asked to sign again.
func (w *Witness) reviewDoubt() {
	switch r := w.record; {
	case !r.inDoubt():
		return
	case r.SittingOut:
	case w.signer != nil && w.certificates.Published() >= r.owner.Unless:
		w.env.Log.Warn(sitsOut, "because", "the data folder is a copy, and the log has gone on without it")
		w.beginSitOut(0)
	case !w.serving.Load() || w.signer != nil && (!w.sampled() || !heardEnough(&r.owner, w.sampler.Present().Circle())):
		return
	}
	if !w.record.unsaved {
		w.record.owner.Unless = 0
		w.health.noteWrite(w.record.save())
	}
}
