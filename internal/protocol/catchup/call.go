package catchup

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	callLasts = 5 * time.Second
	// lookEvery is the pace of looking for a source while there is none.
	lookEvery = 50 * time.Millisecond
	// A replica is asked every third time, or when no witness has been there to ask
	// for this long. A witness that is back asks one every other time, and does not wait:
	// on the worst paths a replica is half as far away as another witness.
	replicaAfter = 500 * time.Millisecond
)

// errUseless is an answer that does not help, but that an honest peer might give.
// Any error from a question's take is a lie, but for this one and the next.
var errUseless = errors.New("the answer is of no use")

// errScant is an answer that has been used, but has less than a peer with the whole log gives. Its sender gets a
// strike, or a quick liar would stay the best source, and set the pace.
var errScant = errors.New("the answer is cut short")

// A message is a question or an answer.
type message interface {
	wire.Message
	Header() *wire.Call
}

// A task is one thing that is needed, and may be asked of several peers.
type task struct {
	since, askAt time.Time // when it was first wanted, and when another peer may be asked
	tries        int       // how many peers have been asked
	latest       *call     // the last question, until it is answered or expires
	done         bool      // later answers are ignored
}

// A question is how to ask for a task.
type question struct {
	number   uint64                       // that a peer must have reached
	replicas bool                         // they may be asked, in the end
	newest   bool                         // a replica is asked first, since other witnesses may not have it yet
	message  message                      // what is sent
	take     func(*source, message) error // verifies an answer, and uses it
}

// A call is a question that has not been answered.
type call struct {
	id     uint32    // random; the answer repeats it
	source *source   // who was asked
	task   *task     // for what
	at     time.Time // when
	late   bool      // the source has had a strike for it
	shards assembly  // of its answer
	question
}

// ask puts a question to the best source, unless an answer is still to be
// expected. It returns when to call it again.
func (c *Catchup) ask(now time.Time, t *task, q question) time.Time {
	if t.since.IsZero() {
		t.since = now
	}
	if k := t.latest; k != nil && c.back {
		// No answer comes sooner than the witness's own path allows.
		t.askAt = latest(t.askAt, k.at.Add(c.trip()*3/2))
	}
	if now.Before(t.askAt) {
		return t.askAt
	}
	t.giveUpWaiting(now)
	ready := slices.DeleteFunc(c.peerPool.ready(now, q.number, 1+min(t.tries, 3), q.replicas), func(s *source) bool { return c.owes(s, t) })
	witness := slices.IndexFunc(ready, func(s *source) bool { return !c.peerPool.scarce(s) })
	replica := slices.IndexFunc(ready, c.peerPool.scarce)
	turn := t.tries%3 == 2
	if c.fillsUnlisted(q.number) {
		turn = !turn
	} else if c.back {
		turn = (t.tries%2 == 0) == q.newest
	}
	waited := t.tries > 0 || now.Sub(t.since) >= replicaAfter || c.back
	switch {
	case replica >= 0 && (turn || witness < 0 && waited):
		c.send(now, ready[replica], t, q)
	case witness >= 0:
		c.send(now, ready[witness], t, q)
	default:
		t.askAt = now.Add(lookEvery)
	}
	return t.askAt
}

// fillsUnlisted reports whether number is an old one, and the roster in office does not list this node. Its
// witnesses do not listen to a newcomer, and a handover waits for that to fill its holes.
func (c *Catchup) fillsUnlisted(number uint64) bool {
	_, listed := c.ledger.Head().Roster.Index(string(c.env.Self))
	return !listed && number <= c.head
}

func latest(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

// giveUpWaiting gives the last source asked a strike, once, for not having answered.
func (t *task) giveUpWaiting(now time.Time) {
	if k := t.latest; k != nil && !k.late {
		k.late = true
		k.source.strike(now)
	}
}

// owes reports whether s was asked for t less than two of its timeouts ago. After that, the
// question or its answer may have been lost.
func (c *Catchup) owes(s *source, t *task) bool {
	return slices.ContainsFunc(c.calls, func(k *call) bool {
		return k.source == s && k.task == t && c.env.Clock.Now().Sub(k.at) < 2*s.timeout()
	})
}

func (c *Catchup) send(now time.Time, s *source, t *task, q question) {
	k := &call{id: c.env.Rand.Uint32(), source: s, task: t, at: now, question: q}
	*q.message.Header() = wire.Call{ID: k.id, Head: c.ledger.Head().Number}
	c.calls = append(c.calls, k)
	s.owed, s.seen = s.owed+1, now
	t.tries = t.tries + 1
	t.latest = k
	t.askAt = now.Add(s.timeout())
	c.env.Net.Send(q.message, s.peer)
}

func (c *Catchup) expireCalls(now time.Time) {
	for len(c.calls) > 0 && now.Sub(c.calls[0].at) >= callLasts {
		k := c.endCall(0)
		k.source.strike(now)
	}
}

func (c *Catchup) endCall(i int) *call {
	k := c.calls[i]
	c.calls = slices.Delete(c.calls, i, i+1)
	k.source.owed--
	if k.task.latest == k {
		k.task.latest, k.task.askAt = nil, time.Time{}
	}
	return k
}

// callOf returns the index of an open call, or -1.
func (c *Catchup) callOf(from core.Peer, id uint32) int {
	return slices.IndexFunc(c.calls, func(k *call) bool { return k.id == id && k.source.peer == from })
}

func (c *Catchup) onAnswer(from core.Peer, m message) {
	i := c.callOf(from, m.Header().ID)
	if i < 0 {
		if entries, ok := m.(*wire.Entries); ok {
			c.onAskedAll(from, entries)
		}
		return
	}
	now, k := c.env.Clock.Now(), c.endCall(i)
	s := k.source
	s.head, s.trip = m.Header().Head, max(time.Millisecond, (s.trip+now.Sub(k.at))/2)
	if took := now.Sub(k.at); from.IsReplica() && (c.quickest == 0 || took < c.quickest) {
		c.quickest = took
	}
	if k.task.done {
		return
	}
	switch err := k.take(s, m); {
	case err == nil:
		s.strikes = 0
		s.claimant = false
		k.task.done = true
	case errors.Is(err, errScant):
		k.task.done = true
		s.strike(now)
	case errors.Is(err, errUseless):
		s.head, s.restUntil = min(s.head, k.number-1), now.Add(shortestRest<<min(s.strikesAt(now), 3))
		s.strike(now)
	default:
		c.shun(now, s, err)
	}
}

// shun rests a source that has lied.
func (c *Catchup) shun(now time.Time, s *source, lie error) {
	s.strikes = maxStrikes
	s.lastStrikeAt = now
	s.restUntil = now.Add(liarRestsFor)
	c.status.WrongAnswers++
	c.env.Log.Debug("a peer gave a wrong answer", "peer", s.peer, "error", lie)
}

// taking adapts a function that takes the one kind of answer that is expected.
func taking[M message](take func(*source, M) error) func(*source, message) error {
	return func(s *source, m message) error {
		if answer, ok := m.(M); ok {
			return take(s, answer)
		}
		return errUseless
	}
}
