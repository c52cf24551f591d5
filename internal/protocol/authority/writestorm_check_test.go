package authority_test

import (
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
	numbers := map[*submission][]uint64{}
	var published []*submission
	r, zone := s.leader(), snapshot.Empty()
	for number, head := uint64(1), r.head(); number <= head; number++ {
		for _, change := range testnet.Must(snapshot.ParseChanges(s.payload(r, number))) {
			if i := slices.IndexFunc(s.submissions, func(c *submission) bool { return c.is(change) }); i >= 0 {
				c := s.submissions[i]
				s.checkOrder(published, c)
				if published = append(published, c); c.open {
					s.reach("an add without a TTL is published")
				}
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
		case len(in) == 0 && c.queue == r.Feed():
			s.t.Errorf("%s is in the queue of the last leader, and is not published", c.name)
		case len(in) > 0 && c.banned:
			s.t.Errorf("%s is published in %v, and its token was gone before", c.name, in)
		case c.plain && c.base == (snapshot.Hash{}) && (errors.Is(last, authority.ErrInvalid) || errors.Is(last, authority.ErrConflict) && !c.contested):
			s.t.Errorf("%s is sound, and was refused: %v", c.name, last)
		}
	}
}

// checkQueue demands that a leader, if there is one, has dropped nothing that it has queued.
func (s *storm) checkQueue(leader *replica) {
	if leader == nil {
		return
	}
	for _, c := range s.submissions {
		if c.queue != leader.Feed() || c.left {
			continue
		}
		number, known := leader.Receipt(c.ID)
		c.left = number != 0 || !known
		if !known {
			s.t.Errorf("%s has queued %s, still leads, and has dropped it at %s", leader.peer, c.name, s.Now().Format("04:05.000"))
		} else if number != 0 {
			s.reach("a queued change is published by its leader")
		}
	}
}

// checkOrder demands that c follows no change that was first sent after c was queued, unless a gate may have met c again. All touch one name.
func (s *storm) checkOrder(before []*submission, c *submission) {
	if c.copies != 1 || c.queuedAt.IsZero() || s.signed || !c.touchesFirstName() {
		return
	}
	for _, later := range before {
		if later.first.After(c.queuedAt) && later.touchesFirstName() {
			s.t.Errorf("%s was queued before %s was sent, and undoes that", c.name, later.name)
		}
	}
}

func (c *submission) touchesFirstName() bool { return c.Edits[0].Name == "\x02n0\x04test\x00" }

// noteCopies is for a message that is delivered once more, and late.
func (s *storm) noteCopies(m *wire.Forward) {
	for _, c := range s.submissions {
		if slices.ContainsFunc(m.Changes, func(sent wire.Change) bool { return sent.ID == c.ID }) {
			c.copies++
		}
	}
}

// probeChanges demands that a replica which has caught up denies no change that was confirmed before it was asked.
func (s *storm) probeChanges(r *replica) func() {
	confirmed := slices.DeleteFunc(slices.Clone(s.submissions), func(c *submission) bool { return len(c.numbers) == 0 || s.Now().Sub(c.first) > 9*time.Minute })
	return func() {
		for _, c := range confirmed {
			s.reach("a confirmed change is asked for")
			if r.Lacks(c.ID) == nil || r.Supplanted(c.ID, c.sum) && r.KnowsAllKeys() == nil {
				s.t.Errorf("%s was confirmed, and %s denies it at %s", c.name, r.peer, s.Now().Format("04:05.000"))
			}
		}
	}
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
	before, askForChanges := maps.Clone(s.operator.holds), s.probeChanges(r)
	r.CatchUp(func(err error) {
		if err == nil {
			askForChanges()
		}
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
	s.askForHead(r, func(err error) {
		if err == nil {
			s.reach("a head is given")
		}
	})
	s.probeApprovals(r)
	s.Wake(r.peer)
}

// noteHarm counts r's disk as harmed until it has caught up.
func (s *storm) noteHarm(r *replica) {
	s.harmed = append(s.harmed, r)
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
