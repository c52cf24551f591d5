package authority_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// clients are a storm's submitters, and its one operator.
type clients struct {
	submissions []*submission
	operator    operator
	route       route // of the errands that begin now
}

// An errand is one command: it sends copies of a request until one has a final answer, or it gives up.
type errand struct {
	name   string
	over   bool
	answer error // the final one, or else an [authority.ErrUnavailable]
}

// A submission is a change, and all the errands that have sent it.
type submission struct {
	snapshot.Change
	name    string
	base    snapshot.Hash // of a difference
	token   *token
	first   time.Time // when it was first sent
	errands []*errand
	numbers []uint64 // that its confirmations gave
	banned  bool     // its token's revocation was confirmed before it was first sent
	sum     [16]byte

	plain     bool        // no gate has a reason to refuse it
	open      bool        // it leaves a TTL to the gate
	contested bool        // another has its key
	copies    int         // that have reached a replica, or have been forwarded late
	queuedAt  time.Time   // when it was first said to be in a leader's queue
	queue     wire.Ballot // the last such queue
	left      bool        // it has been seen to leave that queue
}

type token struct {
	orders.Token
	gone bool // it was refused, or its revocation has been confirmed
}

type operator struct {
	errand   *errand // the last; there is one at a time
	tokens   []*token
	replicas int // at least so many are listed
	// holds is the last confirmed order about each subject, until another is given.
	holds map[string]*promise
}

type promise struct {
	order string
	kept  func(*replica) bool
}

// attemptLimit is how long a client waits for the answer to one copy.
const attemptLimit = 5 * time.Second

// send begins an errand. ask hands a replica a copy of that age.
func (s *storm) send(name string, isChange bool, limit time.Duration, ask func(r *replica, age time.Duration, done func(error)), then func(error)) *errand {
	e, route := &errand{name: name, answer: authority.ErrUnavailable}, s.route
	transit := s.transit
	if route.single {
		transit = func(time.Duration) time.Duration { return 0 }
	}
	end := func(err error) {
		if !e.over {
			s.tell("%s: %v", name, err)
			e.over, e.answer = true, err
			then(err)
		}
	}
	var unanswered []time.Time // when those copies were sent
	var sendCopy func()
	sendCopy = func() {
		if e.over {
			return
		}
		reached := route.only
		if reached == nil {
			reached = s.replicas
		}
		r, sent := anyOf(s, reached), s.Now()
		unanswered = append(slices.DeleteFunc(unanswered, func(t time.Time) bool { return sent.Sub(t) >= attemptLimit }), sent)
		dated := sent
		if isChange { // as in package writeapi
			dated = unanswered[0]
		}
		s.when(transit(80*time.Second), func() bool {
			if r.Replica != nil && !r.paused {
				s.tell("%s reaches %s after %v", name, r.peer, s.Now().Sub(sent))
				ask(r, s.Now().Sub(dated)+time.Millisecond, func(err error) {
					s.noteAnswer(isChange, err)
					s.after(transit(attemptLimit), func() {
						unanswered = slices.DeleteFunc(unanswered, sent.Equal)
						if s.Now().Sub(sent) < attemptLimit && !errors.Is(err, authority.ErrUnavailable) && !errors.Is(err, authority.ErrBusy) || route.single {
							end(err)
						}
					})
				})
				s.Wake(r.peer)
			}
			return r.Replica == nil || !r.paused
		})
		if !route.single {
			s.after(150*time.Millisecond+s.upTo(1500*time.Millisecond), sendCopy)
		}
	}
	s.tell("%s is sent", name)
	sendCopy()
	s.after(limit, func() { end(e.answer) })
	return e
}

// transit is how long a request or an answer is on its way: mostly no time.
func (s *storm) transit(longest time.Duration) time.Duration {
	if s.oneIn(5) {
		return s.upTo(longest >> s.Rand.IntN(4))
	}
	return 0
}

// request begins one errand of any kind.
func (s *storm) request() {
	limit := s.upTo(20 * time.Second)
	if s.parted && s.oneIn(4) {
		s.requestParted(limit)
		return
	}
	if s.rosters != nil && s.oneIn(3) {
		s.requestOfRosters(limit)
		return
	}
	if s.signed && s.oneIn(5) {
		s.rollKey(limit)
		return
	}
	switch s.Rand.IntN(12) {
	case 0:
		s.submit(s.small(), limit)
	case 1:
		s.submit(s.large(), limit)
	case 2, 3, 4, 5: // the gate takes or refuses these according to what came before
		edit := anyOf(s, []string{"add x.test. 60 TXT hello", "add x.test. 60 CNAME ns.test.", "remove x.test."})
		s.submit(s.newSubmission(edit, anyOf(s, []int{0, 0, 80})), limit)
	case 6:
		s.sendZone(limit)
	case 7: // somebody tries again, within the ten minutes for which a key is sure to be remembered
		if len(s.submissions) > 0 {
			if c := anyOf(s, s.submissions); c.errands[len(c.errands)-1].over && s.Now().Sub(c.first) < 9*time.Minute {
				s.submit(c, limit)
			}
		}
	case 8, 9:
		if o := &s.operator; o.errand == nil || o.errand.over {
			s.giveOrder(limit)
		}
	default:
		s.probe(anyOf(s, s.replicas))
	}
}

// sendOnce has two changes wait when the next fault comes. Other submitters repeat theirs, which would hide a change of order.
func (s *storm) sendOnce() {
	s.submit(s.small(), 0)
	s.submit(anyOf(s, []func() *submission{s.small, s.small, s.large})(), 0)
	s.play(100*time.Millisecond, 0)
}

func (s *storm) small() *submission { return s.newSubmission("", 1) }
func (s *storm) large() *submission { return s.newSubmission("", 80) }

// newSubmission makes a change of that edit, which also replaces the first so many names.
func (s *storm) newSubmission(edit string, names int) *submission {
	if s.signed {
		return s.newSigned(edit, names)
	}
	s.sent++
	var text strings.Builder
	for i := range names {
		fmt.Fprintf(&text, "replace n%d.test. 60 TXT \"change %d %s\"\n", i, s.sent, strings.Repeat("x", 200))
	}
	return &submission{plain: edit == "", Change: parseChange(fmt.Sprint(s.sent), text.String()+edit), name: fmt.Sprintf("change %d (%d names) %q", s.sent, names, edit)}
}

// sendZone sends a difference. Every other change touches one of its names, so none can pass it.
func (s *storm) sendZone(limit time.Duration) {
	if r := anyOf(s, s.replicas); r.Replica != nil {
		c := s.newSubmission("remove x.test.", anyOf(s, []int{1, 80}))
		c.name, c.base = fmt.Sprint(c.name, " from statement ", r.head()), r.Ledger().Head().Snapshot.Root()
		s.submit(c, limit)
	}
}

func (s *storm) submit(c *submission, limit time.Duration) *errand {
	if c.errands == nil {
		if tokens := s.operator.tokens; len(tokens) > 0 && limit < time.Minute && s.route.only == nil && s.oneIn(5) {
			c.token = anyOf(s, tokens)
		}
		if c.token != nil {
			c.name, c.banned = c.name+" by "+c.token.ID(), c.token.gone
		}
		c.first, s.submissions = s.Now(), append(s.submissions, c)
		c.sum = testnet.Must(authority.NewSubmission(core.Work{}, c.Change, false)).Sum()
	}
	single := s.route.single
	e := s.send(c.name, true, limit, func(r *replica, age time.Duration, done func(error)) {
		sub := testnet.Must(authority.NewSubmission(core.Work{}, c.Change, false))
		if sub.MadeFrom(c.base); c.token != nil {
			sub.SentWith(&c.token.Token)
		}
		sub.Age, sub.Early = age, s.oneIn(3) || single
		c.copies++
		r.Take(sub, func(err error) {
			if number, _ := r.Receipt(c.ID); err == nil {
				c.numbers = append(c.numbers, number)
			}
			if err == authority.ErrPending {
				c.queuedAt, c.queue = cmp.Or(c.queuedAt, s.Now()), r.Feed()
			}
			done(err)
		})
	}, func(error) {})
	c.errands = append(c.errands, e)
	return e
}

func (s *storm) giveOrder(limit time.Duration) {
	o := &s.operator
	switch kind := s.Rand.IntN(6); {
	case kind == 0 && (s.harm != anyDisk || s.harsh) && len(s.replicas) < 6:
		fresh := s.newReplica()
		s.config.Replicas = append(slices.Clone(s.config.Replicas), fresh.peer)
		s.start(fresh)
		s.order("add", string(fresh.peer), limit, func(r *replica, done func(error)) { r.AddReplica(string(fresh.peer[1:]), done) },
			func(r *replica) bool { return r.lists(fresh) }, func(error) {})
	case kind == 1 && (s.harm != anyDisk || s.harsh) && o.replicas >= 3:
		old := anyOf(s, s.replicas)
		o.replicas--
		s.order("remove", string(old.peer), limit, func(r *replica, done func(error)) { r.RemoveReplica(string(old.peer[1:]), done) },
			func(r *replica) bool { return !r.lists(old) }, func(error) {})
	case kind%2 == 0:
		s.addToken(limit)
	default:
		s.revoke(limit)
	}
}

func (s *storm) addToken(limit time.Duration) {
	o := &s.operator
	t := &token{Token: orders.Token{Name: "alice", Hash: [32]byte{byte(len(o.tokens) + 1)}}}
	o.tokens = append(o.tokens, t)
	s.order("add "+t.ID()+" as", t.Name, limit, func(r *replica, done func(error)) { r.AddToken(t.Token, done) },
		func(r *replica) bool { return r.knows(t) }, func(err error) { t.gone = errors.Is(err, authority.ErrConflict) })
}

func (s *storm) revoke(limit time.Duration) {
	tokens := s.operator.tokens
	s.order("revoke", "alice", limit, func(r *replica, done func(error)) { r.RevokeToken("alice", done) },
		func(r *replica) bool { return !slices.ContainsFunc(tokens, r.knows) }, func(err error) {
			for _, t := range tokens {
				t.gone = t.gone || err == nil
			}
		})
}

func (s *storm) order(verb, subject string, limit time.Duration, give func(*replica, func(error)), kept func(*replica) bool, then func(error)) {
	o, name := &s.operator, verb+" "+subject
	delete(o.holds, subject)
	o.errand = s.send(name, false, limit, func(r *replica, age time.Duration, done func(error)) {
		if err := r.AdmitsOrder(age); err != nil {
			done(err)
		} else {
			give(r, done)
		}
	}, func(err error) {
		if then(err); err == nil {
			o.holds[subject] = &promise{name, kept}
		}
	})
}

func (r *replica) lists(other *replica) bool {
	return slices.ContainsFunc(r.Replicas(), func(i authority.ReplicaInfo) bool { return core.Replica(i.Address) == other.peer })
}

func (r *replica) knows(t *token) bool {
	found, _ := r.Bearer(t.Hash)
	return found != nil
}
