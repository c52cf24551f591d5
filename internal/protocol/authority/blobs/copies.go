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
	at  time.Time // zero if it has said nothing lately
	has bool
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

// OnReport notes that another replica has the blob d, or lacks it.
func (s *Store) OnReport(from core.Peer, d cosign.Digest, has bool) {
	if it := s.Find(d); it != nil {
		it.others[from] = report{at: s.config.Env.Clock.Now(), has: has}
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

// Denies reports whether another replica has lately said that it lacks a blob.
func (s *Store) Denies(p core.Peer, it *Blob) bool {
	c := it.others[p]
	return !c.has && s.config.Now().Sub(c.at) <= 2*remindEvery
}

// MayGoEarly reports whether the copies of a blob are not yet overdue, and nobody has called [Store.PutOff].
func (s *Store) MayGoEarly(it *Blob) bool {
	return !it.putOff && s.config.Now().Sub(it.since) < time.Duration(it.digest.Size)*earlyPerByte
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
