package witness

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/ledger"
)

// All witnesses vet a roster at the same time, and many may share a processor. So each begins
// with half a percent of one, and takes more only while its steps stay quick.
const vetEvery = 2 * time.Second

// A rebuiltRoster is the last file that the witness has made from an offered difference.
type rebuiltRoster struct {
	difference, digest cosign.Digest
	file               []byte
}

// switchRoster switches to the roster that signs from now on.
func (w *Witness) switchRoster(roster *cosign.Roster) {
	if w.roster != nil {
		w.directory.SetRoster(roster)
		w.retired, w.retiresAt = w.roster, time.Time{}
		w.env.Log.Info("the log was handed over", "generation", roster.Generation, "witnesses", len(roster.Witnesses))
	}
	w.roster, w.vetter, w.guards, w.keyHolders = roster, ledger.Vetter{}, guards{}, nil
	w.seat, w.rebuilt = seat{}, rebuiltRoster{}
	if w.config.InOffice != nil {
		w.config.InOffice(roster)
	}
	w.admitRosters(nil)
	w.stream.SetRoster(roster, w.head.Number > 0 && w.head.Number == w.firstHead)
	var err error
	if w.signer, err = w.signerIn(roster); err != nil {
		w.env.Log.Warn("not signing", "because", err)
	}
	w.reviewNextKey()
	if _, listed := roster.Index(string(w.env.Self)); listed {
		w.sample, w.nextRound = w.sample.redrawn(w.env, roster), time.Time{}
		w.beginRollCall()
	} else {
		w.rollCall = nil
	}
	w.gossip.peers, w.nextRollCall = nil, nil
}

func (w *Witness) signerIn(roster *cosign.Roster) (core.Signer, error) {
	i, listed := roster.Index(string(w.env.Self))
	if !listed {
		return nil, fmt.Errorf("the roster of generation %d does not list this witness", roster.Generation)
	}
	if next := w.config.NextSigner; next != nil && next.PublicKey() == roster.Key(i) {
		return next, nil
	}
	if key, ok := w.config.Signer.(*cosign.SecretKey); ok && key.PublicKey() != roster.Key(i) {
		return nil, fmt.Errorf("the roster of generation %d lists another key for this witness: configure that one", roster.Generation)
	}
	return w.config.Signer, nil
}

// admitRosters says who is listened to. next is that of a pending handover, or nil.
func (w *Witness) admitRosters(next *cosign.Roster) {
	rosters := []*cosign.Roster{core.Awaited(w.config.Later, w.roster), w.roster, next, w.retired}
	w.env.Net.Admit(slices.DeleteFunc(rosters, func(r *cosign.Roster) bool { return r == nil })...)
}

// retire shuts out the last roster, but not before the new one has published. A
// witness may hold a handover's certificate before any replica has served it, and
// until then the replicas go by the old roster, and show the old key.
func (w *Witness) retire(now time.Time) {
	switch {
	case w.retired == nil || w.head.Statement.Handover != nil:
	case w.retiresAt.IsZero():
		w.retiresAt = now.Add(core.Retirement)
	case now.After(w.retiresAt):
		w.retired = nil
		w.admitRosters(nil)
	}
}
