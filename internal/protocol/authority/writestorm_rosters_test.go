package authority_test

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// rosterOrders is what a storm's operator has proposed, and the witnesses' operators have approved.
type rosterOrders struct {
	proposals []*proposal            // oldest first, and all different
	keys      map[string]core.Signer // by the witness's name
}

// mixedCrypto is real for approvals, which the ledger checks by itself, and fake for the witnesses' pieces.
type mixedCrypto struct {
	core.Crypto
	real core.BLS
}

func (c *mixedCrypto) of(s cosign.Signature) core.Crypto {
	if [32]byte(s[16:]) != [32]byte{} {
		return &c.real
	}
	return c.Crypto
}

func (c *mixedCrypto) Add(signatures []cosign.Signature) (cosign.Signature, error) {
	if len(signatures) == 0 {
		return c.Crypto.Add(nil)
	}
	return c.of(signatures[0]).Add(signatures)
}

func (c *mixedCrypto) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	if len(aggregates) == 0 {
		return nil
	}
	return c.of(aggregates[0].Signature).Verify(r, message, aggregates...)
}

func newRosterOrders(n *network) *rosterOrders {
	keys, crypto := *testnet.New(7, 5), &mixedCrypto{Crypto: n.crypto()}
	o := &rosterOrders{keys: map[string]core.Signer{}}
	for i, w := range keys.Roster.Witnesses {
		o.keys[w.Name] = keys.Keys[i]
	}
	keys.Keys, n.keys, n.crypto = nil, &keys, func() core.Crypto { return crypto }
	return o
}

// A proposal has the same witnesses in another order.
type proposal struct {
	*cosign.Roster
	name      string
	from      *cosign.Roster
	confirmed bool
	approved  []string // as has been confirmed
	contested bool     // a withdrawal or another proposal has been sent since, which may take effect without an answer
	repeats   int      // since then. Each may begin it anew, without approvals
	voidedBy  string   // the answer by which it never takes office
}

func (s *storm) requestOfRosters(limit time.Duration) {
	o, all := &s.operator, s.rosters.proposals
	switch kind := s.Rand.IntN(6); {
	case kind < 3 && len(all) > 0:
		s.approveAll(all[len(all)-1], anyOf(s, []int{2, 5, 7}), limit)
		s.after(s.upTo(2*time.Second), func() { // about when the handover is issued
			if o.errand.over && !s.over && s.oneIn(2) {
				s.withdraw(limit)
			}
		})
	case o.errand != nil && !o.errand.over:
	case kind == 3:
		s.withdraw(limit)
	default:
		if r := anyOf(s, s.replicas); r.Replica != nil {
			s.propose(r.Ledger().Head().Roster, limit)
		}
	}
}

func (s *storm) propose(from *cosign.Roster, limit time.Duration) *proposal {
	earlier, listings := s.rosters.proposals, from.Listings()
	p := &proposal{name: fmt.Sprintf("roster %d (generation %d)", len(earlier), from.Generation+1), from: from}
	for p.Roster == nil || s.proposalOf(p.ID()) != nil {
		s.Rand.Shuffle(len(listings), func(i, j int) { listings[i], listings[j] = listings[j], listings[i] })
		p.Roster = testnet.Must(from.ParseSuccessor(cosign.FormatRoster(testnet.Origin, from.Generation+1, s.keys.Authority.Verifier(), from.Threshold, listings)))
	}
	s.rosters.proposals = append(earlier, p)
	s.orderProposal(p, limit)
	return p
}

func (s *storm) orderProposal(p *proposal, limit time.Duration) {
	earlier := slices.DeleteFunc(slices.Clone(s.rosters.proposals), func(other *proposal) bool { return other == p })
	contest(earlier)
	p.mayBeginAnew()
	s.order("propose "+p.name+" as the next", "roster", limit, func(r *replica, done func(error)) { r.ProposeRoster(p.Roster, done) },
		func(r *replica) bool {
			h, _, err := r.Handover()
			return err != nil || h != nil && h.Roster == p.ID() || h == nil && s.mayHaveHandedOver(p)
		}, func(err error) {
			if p.mayBeginAnew(); err == nil {
				p.confirmed = true
				void(earlier, p.Generation, "another was confirmed in its place")
			}
		})
}

func contest(proposals []*proposal) {
	for _, p := range proposals {
		p.contested = true
	}
}

func (p *proposal) mayBeginAnew() {
	if p.contested {
		p.approved, p.repeats = nil, p.repeats+1
	}
}

// mayHaveHandedOver allows for a ledger that is behind the plan.
func (s *storm) mayHaveHandedOver(p *proposal) bool {
	return slices.ContainsFunc(s.replicas, func(other *replica) bool {
		return other.Replica != nil && other.Ledger().Head().Roster.Generation >= p.Generation
	})
}

func (s *storm) withdraw(limit time.Duration) {
	earlier, generation := s.rosters.proposals, uint64(0)
	contest(earlier)
	s.order("withdraw the", "roster", limit, func(r *replica, done func(error)) {
		r.ProposeRoster(nil, func(err error) {
			if err == nil {
				generation = r.Ledger().Head().Roster.Generation + 1
			}
			done(err)
		})
	}, func(r *replica) bool { h, _, _ := r.Handover(); return h == nil }, func(err error) {
		if err == nil {
			s.reach("a withdrawal is confirmed")
			void(earlier, generation, "its withdrawal was confirmed")
		}
	})
}

func void(proposals []*proposal, generation uint64, why string) {
	for _, p := range proposals {
		if p.Generation == generation && p.voidedBy == "" {
			p.voidedBy = why
		}
	}
}

// approveAll has the operators of so many witnesses approve p, each by itself.
func (s *storm) approveAll(p *proposal, count int, limit time.Duration) {
	for _, w := range p.Witnesses[:count] {
		signature := s.rosters.keys[w.Name].Sign(cosign.ApprovalMessage(p.from.ID(), p.ID()))
		var confirmed bool
		s.send(w.Name+" approves "+p.name, false, limit, func(r *replica, _ time.Duration, done func(error)) {
			approve := func(err error) {
				if err != nil {
					done(err)
					return
				}
				_, next, _ := r.Handover()
				r.Approve(w.Name, signature, func(err error) {
					confirmed = confirmed || err == nil && next != nil && next.ID() == p.ID()
					done(err)
				})
			}
			r.CatchUp(approve)
		}, func(err error) {
			if err == nil && confirmed {
				s.reach("an approval is confirmed")
				p.approved = append(p.approved, w.Name)
			} else if err == nil {
				s.t.Errorf("%s's approval of %s was confirmed while another was proposed", w.Name, p.name)
			}
		})
	}
}

func (s *storm) proposalOf(id cosign.Hash) *proposal {
	if i := slices.IndexFunc(s.rosters.proposals, func(p *proposal) bool { return p.ID() == id }); i >= 0 {
		return s.rosters.proposals[i]
	}
	return nil
}

// probeApprovals demands that a proposal has every approval that has been confirmed.
func (s *storm) probeApprovals(r *replica) {
	if s.rosters == nil || len(s.rosters.proposals) == 0 {
		return
	}
	p := s.rosters.proposals[len(s.rosters.proposals)-1]
	before, repeats := p.approved, p.repeats
	r.CatchUp(func(err error) {
		if h, _, _ := r.Handover(); err == nil && h != nil && h.Roster == p.ID() && p.repeats == repeats {
			if slices.ContainsFunc(before, func(name string) bool { return !slices.Contains(h.Approved, name) }) {
				s.t.Errorf("%s was approved by %v, and %s lists %v at %s", p.name, before, r.peer, h.Approved, s.Now().Format("04:05.000"))
			}
		}
	})
}

func (s *storm) checkHandover(number uint64, to cosign.Hash) {
	s.reach("a roster takes office")
	if p := s.proposalOf(to); p.voidedBy != "" {
		s.t.Errorf("statement %d hands over to %s, and %s", number, p.name, p.voidedBy)
	}
}

// handOver demands that the roster can still be changed after the storm.
func (s *storm) handOver() {
	o := &s.operator
	s.play(20*time.Second, 0) // the last order is over, and one that was approved has taken office
	p := s.propose(s.leader().Ledger().Head().Roster, 30*time.Second)
	for !o.errand.over {
		s.play(time.Second, 0)
	}
	if err := o.errand.answer; err != nil {
		s.t.Fatalf("after the storm, %s: %v", o.errand.name, err)
	}
	s.approveAll(p, len(p.Witnesses), 30*time.Second)
	for end := s.Now().Add(time.Minute); s.leader().Ledger().Head().Roster.ID() != p.ID(); s.play(time.Second, 0) {
		if s.Now().After(end) {
			s.logStatus()
			s.t.Fatalf("after the storm, %s does not take office", p.name)
		}
	}
}
