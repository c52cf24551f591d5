package blobs

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// earlyPerByte is the time of a copy at 8 Mbit/s.
const earlyPerByte = time.Microsecond

// report is a replica's last word on a blob. To have it in memory is enough for a plan.
type report struct {
	at    time.Time // zero if it has said nothing lately
	has   bool
	saved bool // on its disk
}

// OnStore fetches d for a replica that has asked, unless its bytes are at hand. [Store.Tend] answers once it is on disk.
func (s *Store) OnStore(from core.Peer, d cosign.Digest, atHand []byte, sources func() []core.Peer) {
	it := s.Name(d)
	if it.data == nil {
		it.data = atHand
	}
	s.Fetch(d, 0, sources)
	if !slices.Contains(it.askers, from) {
		it.askers = append(it.askers, from)
	}
	if it.data == nil {
		s.config.Env.Net.Send(&wire.NotStored{Digest: d}, from)
	}
}

// OnStored notes that another replica has a blob.
func (s *Store) OnStored(from core.Peer, m *wire.Stored) {
	s.note(from, m.Digest, report{has: true, saved: !m.Unsaved})
}

// OnNotStored notes that another replica lacks the blob d.
func (s *Store) OnNotStored(from core.Peer, d cosign.Digest) { s.note(from, d, report{}) }

func (s *Store) note(from core.Peer, d cosign.Digest, r report) {
	if it := s.Find(d); it != nil {
		r.at = s.config.Env.Clock.Now()
		it.others[from] = r
	}
}

// Forget is for a replica that has restarted, perhaps on another disk.
func (s *Store) Forget(p core.Peer) {
	for _, it := range s.all {
		delete(it.others, p)
	}
}

// Holds reports whether a replica is known to have a blob, and to have tried to save it.
func (s *Store) Holds(p core.Peer, it *Blob) bool {
	if p == s.config.Env.Self {
		return it.Tried()
	}
	c := it.others[p]
	return c.has && s.config.Now().Sub(c.at) < 3*remindEvery
}

// MostHold reports whether most of the replicas in touch have a blob. Otherwise none of the others could lead once it is in the queue.
func (s *Store) MostHold(it *Blob) bool {
	replicas := append(s.config.Neighbours(), s.config.Env.Self)
	all := len(replicas)
	return paxos.IsMost(len(slices.DeleteFunc(replicas, func(p core.Peer) bool { return !s.Holds(p, it) })), all)
}

// IsPublishable reports whether most replicas hold a batch, and one in touch has it on its disk. A ledger keeps that very file.
// A leader publishes nothing after a statement that it has not written, so without one the log would stop.
func (s *Store) IsPublishable(it *Blob) bool { return s.MostHold(it) && s.IsSaved(it) }

// FitsNowhere reports whether every replica in touch has tried to save a blob, and none has.
func (s *Store) FitsNowhere(it *Blob) bool {
	hasNotTried := func(p core.Peer) bool { return !s.Holds(p, it) }
	return it.Tried() && !s.IsSaved(it) && !slices.ContainsFunc(s.config.Neighbours(), hasNotTried)
}

// IsSaved reports whether this replica, or one in touch, has a blob on its disk.
func (s *Store) IsSaved(it *Blob) bool {
	hasSaved := func(p core.Peer) bool { return s.Holds(p, it) && it.others[p].saved }
	return it.durable || slices.ContainsFunc(s.config.Neighbours(), hasSaved)
}

// Denies reports whether another replica has lately said that it lacks a blob.
func (s *Store) Denies(p core.Peer, it *Blob) bool {
	c := it.others[p]
	return !c.has && s.config.Now().Sub(c.at) <= 2*remindEvery
}

// MayGoEarly reports whether the copies of a blob may yet be saved in time, and nobody has called [Store.PutOff].
func (s *Store) MayGoEarly(it *Blob) bool {
	return !it.putOff && !s.FitsNowhere(it) && s.config.Now().Sub(it.since) < time.Duration(it.digest.Size)*earlyPerByte
}

// PutOff notes that the gate has examined the blob d in vain, since too few replicas had it.
func (s *Store) PutOff(d cosign.Digest) {
	if it := s.Find(d); it != nil {
		it.putOff = true
	}
}

// Spread asks the other replicas to store a blob, for as long as it is called. Each answers whether it has it.
func (s *Store) Spread(it *Blob) {
	if s.config.Now().Before(it.remindAt) {
		return
	}
	it.remindAt = s.config.Now().Add(remindEvery)
	if slices.ContainsFunc(s.config.Neighbours(), func(p core.Peer) bool { return !s.Holds(p, it) }) {
		it.remindAt = s.config.Now().Add(s.config.AskEvery)
	}
	s.config.Env.Net.Send(&wire.Store{Digest: it.digest}, s.config.Audience()...)
}

// IsLost reports whether a blob has been missing for some seconds, and every replica in touch lacks it too.
// It names and spreads the blob. others is the number of the other replicas, in touch or not.
func (s *Store) IsLost(d cosign.Digest, after time.Duration, others int) bool {
	it := s.Name(d)
	if it.data != nil {
		return false
	}
	s.Spread(it)
	if len(s.config.Neighbours()) < others {
		after = Life // one that is silent may have it
	}
	return s.config.Now().Sub(it.since) > after && !slices.ContainsFunc(s.config.Neighbours(), func(p core.Peer) bool { return !s.Denies(p, it) })
}

// SetHas reports whether most of a leader's set have stored a blob. A plan that named it sooner would hold up the ticks.
func (s *Store) SetHas(term *paxos.Term, d cosign.Digest) bool {
	it := s.Find(d)
	return it != nil && term.MostOfSet(func(c *paxos.Copy) bool { return s.Holds(c.Peer, it) })
}
