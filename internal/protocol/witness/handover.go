package witness

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// switchRoster switches to the roster that signs from now on.
func (w *Witness) switchRoster(roster *cosign.Roster) {
	if w.roster != nil {
		w.directory.SetRoster(roster)
		w.retired, w.retiresAt = w.roster, time.Time{}
		w.env.Log.Info("the log was handed over", "generation", roster.Generation, "witnesses", len(roster.Witnesses))
	}
	w.roster = roster
	w.certificates.SetRoster(roster)
	w.gatherer.SetRoster(roster)
	w.acceptor.SetRoster(roster)
	w.notices.SetRoster(roster)
	w.evidence.SetRoster(roster)
	w.announcer.SetRoster(roster)
	if w.config.InOffice != nil {
		w.config.InOffice(roster)
	}
	w.admitRosters(nil)
	w.stream.SetRoster(roster, w.head.Number > 0 && w.head.Number == w.firstHead)
	var err error
	w.signer, err = w.config.signerIn(roster, w.env.Self)
	if err != nil {
		w.env.Log.Warn("not signing", "because", err)
	}
	w.reviewNextKey()
	w.sampler.SetRoster(roster)
	w.rollCalls.SetRoster(roster)
	w.gossip.SetRoster(roster)
}

// signerIn returns the key of the configuration that a roster lists under that name.
func (c *Config) signerIn(roster *cosign.Roster, self core.Peer) (core.Signer, error) {
	i, listed := roster.Index(string(self))
	if !listed {
		return nil, fmt.Errorf("the roster of generation %d does not list this witness", roster.Generation)
	}
	if next := c.NextSigner; next != nil && next.PublicKey() == roster.Key(i) {
		return next, nil
	}
	if key, ok := c.Signer.(*cosign.SecretKey); ok && key.PublicKey() != roster.Key(i) {
		return nil, fmt.Errorf("the roster of generation %d lists another key for this witness: configure that one", roster.Generation)
	}
	return c.Signer, nil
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
