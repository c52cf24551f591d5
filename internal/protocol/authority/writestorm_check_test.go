package authority_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority"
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
		s.countWaiting(c, len(in) > 0)
		switch {
		case len(in) > 1:
			s.t.Errorf("%s is published twice, in %v", c.name, in)
		case slices.ContainsFunc(c.numbers, func(told uint64) bool { return !slices.Contains(in, told) }):
			s.t.Errorf("%s was confirmed in %v, and is in %v", c.name, c.numbers, in)
		case len(in) > 0 && last != nil && !errors.Is(last, authority.ErrUnavailable):
			s.t.Errorf("%s was refused, and is published in %v", c.name, in)
		case len(in) == 0 && c.whole && c.excuse == "":
			s.t.Errorf("%s was waiting, has no excuse, and is not published", c.name)
		case len(in) > 0 && c.banned:
			s.t.Errorf("%s is published in %v, and its token was gone before", c.name, in)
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
	s.harmed = append(s.harmed, r)
	for _, c := range s.submissions {
		c.diskLost = true
	}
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
