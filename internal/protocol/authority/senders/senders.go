// Package senders tells a leader whether anybody still waits for a change that is at its gate.
//
// A sender that has given up may have sent another change since, which the first must not undo. So a change is
// queued only while a request for it is open. A replica repeats each open request, and says when one has ended.
// A copy may be held up on its way, and that word with it. So no copy counts that is old, or was sent before its change was denied.
package senders

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// openFor is longer than any pause between two copies of an open request.
	openFor = inbox.Timeout + time.Second
	// freshFor, and a round trip, is how long a copy may be on its way.
	freshFor = time.Second
	// endedFor outlasts every copy that is fresh, and no copy that came before the word counts as open for longer.
	endedFor = openFor
	// awaitedFor spans several copies of an open request.
	awaitedFor = 2 * time.Second
	// repeatWithin is how long a sender may take to come back, and upload its change again.
	repeatWithin = time.Minute
)

// A State says who waits for a change. A higher one is nearer to [Open].
type State int

// The states.
const (
	Gone    State = iota // nobody has asked for it lately
	Ended                // its requests have ended, and may soon be repeated
	Unheard              // a request may be open, at a replica that has fallen silent
	Open                 // a request is open
)

// A Request is one at one replica.
type Request struct {
	Replica core.Peer
	Number  uint64
}

// Config is what [Senders] needs of its replica.
type Config struct {
	Self   core.Peer
	Peers  *peers.Peers
	IsOpen func(number uint64) bool // for a request of the leader's own inbox
}

// Senders is a deterministic part of a leader.
type Senders struct {
	config     Config
	byID       map[[16]byte][]lastCopy
	ended      map[Request]time.Time  // when the leader was told
	denied     map[[16]byte]time.Time // when it last said that no such change waits
	passedOver map[[16]byte]time.Time // when that last shut a copy out
	since      time.Time              // an earlier leader may have said so of any change until then
}

// A lastCopy is the newest of one request.
type lastCopy struct {
	Request
	attempt  wire.Attempt // tells the change from others with its ID
	life     uint64       // of the replica's process
	cameAt   time.Time
	isDenied bool // its change has been denied since, which nothing but a new copy undoes
}

// New is for a replica that begins to lead.
func New(c Config, now time.Time) *Senders {
	return &Senders{
		config: c, since: now, byID: map[[16]byte][]lastCopy{}, ended: map[Request]time.Time{},
		denied: map[[16]byte]time.Time{}, passedOver: map[[16]byte]time.Time{},
	}
}

// HearCopy notes a change that a replica has forwarded, and reports whether it counts. A copy does not if its request may have
// long ended, or its sender have been told so. sent is by the steady clock of that replica.
func (s *Senders) HearCopy(now time.Time, from core.Peer, sent time.Duration, c *wire.Change) bool {
	n, _ := s.config.Peers.Last(from)
	if from != s.config.Self {
		sinceKeepalive := sent - n.Sent
		isOfThatProcess := sinceKeepalive.Abs() < time.Hour
		earliest := n.AsOf.Add(sinceKeepalive)
		_, hasEnded := s.ended[Request{from, c.Seq}]
		if hasEnded || !isOfThatProcess || now.Sub(earliest) > freshFor+n.Trip || earliest.Before(s.since) {
			return false
		}
		if earliest.Before(s.denied[c.ID]) {
			s.passedOver[c.ID] = now
			return false
		}
	}
	fresh := lastCopy{Request{from, c.Seq}, c.Attempt, n.Life, now, false}
	others := slices.DeleteFunc(s.byID[c.ID], func(old lastCopy) bool { return old.Request == fresh.Request })
	s.byID[c.ID] = append(others, fresh)
	return true
}

// AwaitsCopy reports whether a denial has just shut a copy out. If its request is open, the next must not meet another denial.
func (s *Senders) AwaitsCopy(now time.Time, id [16]byte) bool {
	at, found := s.passedOver[id]
	return found && now.Sub(at) < awaitedFor
}

// Deny notes that a sender is told that no change with that ID waits. A copy that is sent afterwards is taken as any other.
func (s *Senders) Deny(now time.Time, id [16]byte) {
	s.denied[id] = now
	for i := range s.byID[id] {
		s.byID[id][i].isDenied = true
	}
}

// HearEnded takes a replica's word that requests have ended.
func (s *Senders) HearEnded(now time.Time, from core.Peer, m *wire.Ended) {
	for _, number := range m.Requests {
		s.ended[Request{from, number}] = now
	}
}

// Of returns the state of a change.
func (s *Senders) Of(now time.Time, c *wire.Change) State {
	state := Gone
	for _, last := range s.byID[c.ID] {
		if last.attempt == c.Attempt {
			state = max(state, s.stateOf(now, last))
		}
	}
	if state == Ended && s.MayWaitFor(now, c.ID) {
		return Gone // its sender has given the key to another change
	}
	return state
}

// MayWaitFor reports whether a request may be open for any change with that ID.
func (s *Senders) MayWaitFor(now time.Time, id [16]byte) bool {
	return slices.ContainsFunc(s.byID[id], func(last lastCopy) bool { return s.stateOf(now, last) >= Unheard })
}

func (s *Senders) stateOf(now time.Time, last lastCopy) State {
	age := now.Sub(last.cameAt)
	isOwn := last.Replica == s.config.Self
	n, _ := s.config.Peers.Last(last.Replica)
	_, hasEnded := s.ended[last.Request]
	switch {
	case isOwn && s.config.IsOpen(last.Number):
		return Open
	case age > repeatWithin:
		return Gone
	case isOwn || hasEnded || last.isDenied || age > openFor || n.Life != last.life:
		return Ended
	case age > timing.Silence && !n.Fresh(now):
		return Unheard
	}
	return Open
}

// Forget lets go of all that is old, and of the changes that have left the gate.
func (s *Senders) Forget(now time.Time, isAtGate func(id [16]byte) bool) {
	maps.DeleteFunc(s.ended, func(_ Request, toldAt time.Time) bool { return now.Sub(toldAt) > endedFor })
	maps.DeleteFunc(s.denied, func(_ [16]byte, deniedAt time.Time) bool { return now.Sub(deniedAt) > endedFor })
	maps.DeleteFunc(s.passedOver, func(_ [16]byte, at time.Time) bool { return now.Sub(at) > awaitedFor })
	for id, copies := range s.byID {
		copies = slices.DeleteFunc(copies, func(last lastCopy) bool { return now.Sub(last.cameAt) > repeatWithin })
		s.byID[id] = copies
		if len(copies) == 0 || !isAtGate(id) {
			delete(s.byID, id)
		}
	}
}
