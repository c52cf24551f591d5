package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A route is how a client reaches the replicas. With the zero route it reaches all, and sends copies.
type route struct {
	only   []*replica
	single bool // it sends one copy, which is not held up, and takes a 202 for an answer
}

// once sends a single copy of a change.
func (s *storm) once(side []*replica, c *submission) *errand {
	if i := slices.Index(side, s.newestLeader()); i >= 0 && s.oneIn(2) {
		side = side[i : i+1]
	}
	s.route = route{side, true}
	defer func() { s.route = route{} }()
	return s.submit(c, 2*time.Second)
}

// orderAt gives an order at one side, once the operator's last is over.
func (s *storm) orderAt(side []*replica, give func(limit time.Duration)) *errand {
	o := &s.operator
	s.until(time.Minute, func() bool { return o.errand == nil || o.errand.over })
	s.route = route{only: side}
	defer func() { s.route = route{} }()
	give(time.Second + s.upTo(3*time.Second))
	return o.errand
}

func (s *storm) finish(e *errand) { s.until(time.Minute, func() bool { return e == nil || e.over }) }

// prepareSides sees to it that there is something to disagree about.
func (s *storm) prepareSides() {
	if s.lastToken() == nil {
		s.finish(s.orderAt(s.replicas, s.addToken))
	}
	if s.rosters != nil && s.oneIn(2) {
		s.finish(s.orderAt(s.replicas, s.proposeAnew))
	}
}

// contradict has the side that is cut off take a request, and the other confirm a later one that it must not undo; or the other way round.
func (s *storm) contradict(inside, outside []*replica) {
	goesOn := func() {
		s.until(6*time.Second, func() bool {
			return slices.ContainsFunc(outside, func(r *replica) bool { return r.Replica != nil && r.Leads() && r.Current() })
		})
	}
	confirm := func(c *submission) {
		s.route = route{only: outside}
		e := s.submit(c, 4*time.Second)
		s.route = route{}
		s.finish(e)
	}
	switch s.Rand.IntN(6) {
	case 0, 1:
		s.play(s.upTo(1500*time.Millisecond)+time.Millisecond, 0)
		first, second := anyOf(s, []func() *submission{s.small, s.large, s.withoutTTL})(), s.small()
		if s.oneIn(3) {
			second = s.rivalOf(first)
		}
		s.finish(s.once(inside, first))
		if confirm(second); !first.queuedAt.IsZero() && len(second.numbers) > 0 {
			s.reach("a change waits on one side, and a later one is confirmed on the other")
		}
	case 2:
		s.finish(s.orderAt(inside, s.revoke))
		s.finish(s.orderAt(outside, s.repeatToken))
	case 3:
		if s.rosters != nil {
			s.finish(s.orderAt(inside, anyOf(s, []func(time.Duration){s.withdraw, s.proposeAnew})))
			s.finish(s.orderAt(outside, s.repeatProposal))
			break
		}
		fallthrough
	case 4:
		c := s.small()
		c.token = s.lastToken()
		goesOn()
		s.finish(s.orderAt(outside, s.revoke))
		s.finish(s.once(inside, c))
	default:
		goesOn()
		if s.operator.replicas >= 3 {
			s.finish(s.orderAt(inside, func(limit time.Duration) { s.expel(outside[0], limit) }))
		}
		confirm(s.small())
		for _, r := range inside {
			s.probe(r)
		}
		s.play(time.Second, 0)
	}
}

// requestParted begins an errand of a kind that only these storms have.
func (s *storm) requestParted(limit time.Duration) {
	switch o := &s.operator; s.Rand.IntN(4) {
	case 0:
		s.submit(s.withoutTTL(), limit)
	case 1:
		s.submit(s.newSubmission(fmt.Sprintf("replace open.test. %d TXT first", 60+s.Rand.IntN(60)), 1), limit)
	case 2:
		if c := anyOf(s, s.submissions); s.Now().Sub(c.first) < 8*time.Minute {
			s.submit(s.rivalOf(c), limit)
		}
	default:
		if o.errand == nil || o.errand.over {
			s.repeatToken(limit)
		}
	}
}

// withoutTTL makes a change that the gate must complete from the changes before it.
func (s *storm) withoutTTL() *submission {
	c := s.small()
	adds := fmt.Sprintf("add open.test. TXT z%d\nadd open.test. TXT a%[1]d", s.sent)
	c.name, c.open, c.Edits = c.name+" without a TTL", true, append(c.Edits, testnet.Must(zone.ParseOpenEdits(strings.NewReader(adds)))...)
	return c
}

// rivalOf makes another change with the key of c.
func (s *storm) rivalOf(c *submission) *submission {
	s.reach("a key is used twice")
	rival := s.small()
	rival.ID, rival.name, rival.contested, c.contested = c.ID, rival.name+" with the key of "+c.name, true, true
	return rival
}

// is reports whether a published change is c. Each begins with an edit of its own.
func (c *submission) is(published snapshot.Change) bool {
	if c.ID != published.ID || !c.contested {
		return c.ID == published.ID
	}
	begin := func(c snapshot.Change) string {
		return string(snapshot.AppendChange(nil, snapshot.Change{Edits: c.Edits[:1]}))
	}
	return begin(c.Change) == begin(published)
}

// lastToken returns the newest that may be in use, or nil.
func (s *storm) lastToken() *token {
	for _, t := range slices.Backward(s.operator.tokens) {
		if !t.gone {
			return t
		}
	}
	return nil
}

func (s *storm) toggleToken(limit time.Duration) {
	if s.lastToken() == nil {
		s.addToken(limit)
	} else {
		s.revoke(limit)
	}
}

func (s *storm) repeatToken(limit time.Duration) {
	if t := s.lastToken(); t != nil {
		s.order("repeat "+t.ID()+" as", t.Name, limit, func(r *replica, done func(error)) { r.AddToken(t.Token, done) },
			func(r *replica) bool { return r.knows(t) }, func(err error) {
				if err == nil {
					s.reach("a repeated token is confirmed")
				}
			})
	}
}

func (s *storm) expel(old *replica, limit time.Duration) {
	s.operator.replicas--
	s.order("expel", string(old.peer), limit, func(r *replica, done func(error)) { r.ExpelReplica(string(old.peer[1:]), done) },
		func(r *replica) bool { return !r.lists(old) }, func(error) {})
}

func (s *storm) proposeAnew(limit time.Duration) {
	if r := s.newestLeader(); r != nil {
		s.propose(r.Ledger().Head().Roster, limit)
	}
}

// repeatProposal gives the last proposal that was confirmed again, unless it is known to be void or in office.
func (s *storm) repeatProposal(limit time.Duration) {
	for _, p := range slices.Backward(s.rosters.proposals) {
		if p.confirmed {
			if p.voidedBy == "" && !s.mayHaveHandedOver(p) {
				s.orderProposal(p, limit)
			}
			return
		}
	}
}
