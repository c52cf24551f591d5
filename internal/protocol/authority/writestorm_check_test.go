package authority_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// check holds the published log against every answer that a submitter got.
func (s *storm) check() {
	byID, numbers := map[[16]byte]*submission{}, map[*submission][]uint64{}
	for _, c := range s.submissions {
		byID[c.ID] = c
	}
	r, zone := s.leader(), snapshot.Empty()
	for number, head := uint64(1), r.head(); number <= head; number++ {
		for _, change := range testnet.Must(snapshot.ParseChanges(s.payload(r, number))) {
			if c := byID[change.ID]; c != nil {
				if numbers[c] = append(numbers[c], number); c.base != (snapshot.Hash{}) && c.base != zone.Root() {
					s.t.Errorf("%s was made to another zone, in statement %d", c.name, number)
				}
				s.acked = append(s.acked, change) // the audit finds any that comes after these
			} else if s.flooded[change.ID] {
				s.acked = append(s.acked, change)
			}
			zone = testnet.Must(zone.Apply(snapshot.AppendChange(nil, change)))
		}
		s.checkWide(r, number, zone)
		s.excuseDependants(r, number, zone, numbers)
	}
	for _, c := range s.submissions {
		last, in := c.errands[len(c.errands)-1].answer, numbers[c]
		if c.banned {
			s.reach("a revoked token is used")
		}
		switch {
		case len(in) > 1:
			s.t.Errorf("%s is published twice, in %v", c.name, in)
		case slices.ContainsFunc(c.numbers, func(told uint64) bool { return !slices.Contains(in, told) }):
			s.t.Errorf("%s was confirmed in %v, and is in %v", c.name, c.numbers, in)
		case len(in) > 0 && last != nil && !errors.Is(last, authority.ErrUnavailable):
			s.t.Errorf("%s was refused, and is published in %v", c.name, in)
		case len(in) == 0 && c.whole && !c.excused && !s.diskLost:
			s.t.Errorf("%s was waiting, no disk was lost, and it is not published", c.name)
		case len(in) > 0 && c.banned:
			s.t.Errorf("%s is published in %v, and its token was gone before", c.name, in)
		}
	}
}

// noteWaiting follows the changes that most of the replicas have, or that were answered with 202. While no disk is lost, such a change
// is published, unless a minority goes on without it, or its token is revoked before the next leader judges it.
func (s *storm) noteWaiting() {
	running := s.running()
	alone := s.minorityLedLast()
	var top uint64
	for _, r := range running {
		top = max(top, r.head()+uint64(r.Status().Pending))
	}
	for _, c := range s.submissions {
		have, whole := 0, 0
		for _, r := range running {
			if _, known := r.Receipt(c.ID); known {
				if have++; !r.LacksBatchOf(c.ID) {
					whole++
				}
			}
			if at := r.Place(c.ID); at.Serial != 0 && !c.dropped {
				if c.places == nil {
					c.places = map[wire.Ballot]uint64{}
				}
				if c.places[at.Ballot] = at.Serial; at.Ballot.Above(c.feed) {
					c.feed = at.Ballot
				}
			}
		}
		c.waited, c.whole = c.waited || 2*have > len(s.replicas), c.whole || 2*whole > len(s.replicas)
		if c.waited && !c.dropped {
			c.excused = c.excused || alone || c.token != nil && slices.ContainsFunc(running, func(r *replica) bool { return r.Serving() && !r.knows(c.token) })
			c.dropped = have == 0 && len(running) == len(s.replicas)
			if have > 0 {
				c.lastHeld = top
			}
		}
	}
}

// excuseDependants takes the zone of each statement, and what is published so far. A change that was dropped while that was the last draft
// is excused if it fits behind all that waited ahead of it, and not without those that were dropped with an excuse.
func (s *storm) excuseDependants(r *replica, number uint64, zone *snapshot.Snapshot, published map[*submission][]uint64) {
	for _, c := range s.byPlace(func(c *submission) wire.Ballot { return c.feed }) {
		if c.excused || !c.dropped || c.lastHeld != number {
			continue
		}
		with, without := zone, zone
		for _, o := range s.byPlace(func(*submission) wire.Ballot { return c.feed }) {
			if place := o.places[c.feed]; place == 0 || place >= c.places[c.feed] || published[o] != nil {
				continue
			}
			change := snapshot.AppendChange(nil, o.Change)
			if with = testnet.Must(with.Apply(change)); !o.dropped || !o.excused {
				without = testnet.Must(without.Apply(change))
			}
		}
		fits := func(zone *snapshot.Snapshot) bool {
			return r.Policy().CheckAt(s.Now(), zone, snapshot.AppendChange(nil, c.Change)) == nil
		}
		c.excused = fits(with) && !fits(without)
	}
}

// byPlace sorts the submissions by their places in a feed.
func (s *storm) byPlace(feed func(*submission) wire.Ballot) []*submission {
	return slices.SortedStableFunc(slices.Values(s.submissions), func(a, b *submission) int { return cmp.Compare(a.places[feed(a)], b.places[feed(b)]) })
}

// minorityLedLast reports whether a minority leads, or has not been succeeded yet. What a deposed leader takes meanwhile, the log has gone on without.
func (s *storm) minorityLedLast() bool {
	for _, r := range s.running() {
		if status := r.Status(); status.Leading && (r == s.minority || status.Term > s.minorityTerm) {
			s.minority = nil
		}
	}
	for _, r := range s.running() {
		if s.leadsAMinority(r) && (s.minority == nil || r.Status().Term > s.minorityTerm) {
			s.minority, s.minorityTerm = r, r.Status().Term
		}
	}
	return s.minority != nil
}

// leadsAMinority reports whether r can publish without most of the listed replicas. Half of its set are enough for that.
func (s *storm) leadsAMinority(r *replica) bool {
	status := r.Status()
	if !status.Leading {
		return false
	}
	following := len(slices.DeleteFunc(s.running(), func(other *replica) bool { return other.Status().Leader != r.peer || other != r && !r.lists(other) }))
	return 2*r.SetSize() <= len(status.Replicas) || 2*following <= len(status.Replicas) && 2*following >= r.SetSize()
}

func (n *network) payload(r *replica, number uint64) (payload []byte) {
	n.await(20*time.Second, fmt.Sprint("statement ", number), func() bool {
		var err error
		if payload, err = r.Ledger().Payload(number); err != nil {
			r.Want(number)
		}
		return err == nil
	})
	if s := testnet.Must(r.Ledger().Parsed(number)); s.Handover != nil {
		return payload[s.Batch.Size:]
	}
	return payload
}

// probe asks a replica about the tokens and the replicas, as the API does. Every confirmed order must hold.
func (s *storm) probe(r *replica) {
	if r.Replica == nil || r.paused {
		return
	}
	before := maps.Clone(s.operator.holds)
	r.CatchUp(func(err error) {
		for subject, p := range before {
			if err != nil || s.operator.holds[subject] != p {
				continue
			}
			if s.emptied[p] {
				s.reach("an order is found after the loss of every disk")
			}
			if !p.kept(r) {
				s.t.Errorf("%q was confirmed, and does not hold at %s at %s", p.order, r.peer, s.Now().Format("04:05.000"))
			}
		}
	})
	s.probeApprovals(r)
	s.Wake(r.peer)
}

// noteHarm counts r's disk as harmed until it has caught up.
func (s *storm) noteHarm(r *replica) {
	s.harmed, s.diskLost = append(s.harmed, r), true
	var head uint64
	for _, c := range s.running() {
		head = max(head, c.head())
	}
	s.when(0, func() bool {
		mended := r.Replica != nil && r.Serving() && r.head() > head+2 && !slices.ContainsFunc(r.Replicas(), func(i authority.ReplicaInfo) bool { return !i.Voter })
		if mended {
			s.harmed = slices.DeleteFunc(s.harmed, func(other *replica) bool { return other == r })
		}
		return mended
	})
}
