package directory

import (
	"maps"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// rallyEvery is how often a standby that has lost touch has the leader call on the
// witnesses. Their hellos take a second, so it is the same as their own [longSilence].
const rallyEvery = longSilence

// A witness counts as caught up if, at its hello, it is at most maxLag statements behind, or those of
// lagTime if that is more. One that is not listed yet gets no proposals, and asks for the log every second or two.
const maxLag, lagTime = 4 * cosign.Window, 5 * time.Second

// A Server is a replica's list of the witnesses. It is a deterministic part of a core.Machine.
type Server struct {
	env   core.Env
	pacer *pacer.Pacer

	roster, next *cosign.Roster       // next is nil unless a handover is being prepared
	entries      []*Entry             // by index in roster
	byPeer       map[core.Peer]*Entry // the witnesses of both rosters
	editions     [2]edition           // likewise
	books        *budget.Share        // the pages that witnesses may still have

	shares shares // under roster, once a handover has needed them

	recent   uint64       // a ledger that goes so far is caught up
	welcome  wire.Welcome // the answer to a hello
	replicas []core.Peer  // the others
	leading  bool
	rallyAt  time.Time               // when a standby next looks whether it has lost touch
	rallied  map[core.Peer]time.Time // when the leader last called on the witnesses for a standby
	introductions
	search
}

// NewServer returns a standby's server, which has heard from nobody.
func NewServer(env core.Env, p *pacer.Pacer, roster *cosign.Roster) *Server {
	s := &Server{env: env, pacer: p, rallied: map[core.Peer]time.Time{}}
	s.books = budget.NewShare(bookRate, 3*time.Second)
	s.introduced = map[core.Peer]time.Time{}
	s.search = search{searchAt: env.Clock.Now().Add(firstSearchAfter), searchedFor: map[core.Peer]time.Time{}}
	s.SetRoster(roster, nil)
	return s
}

// SetRoster names the roster that signs, and the one that is about to, if any.
// A witness that stays keeps its [Entry].
func (s *Server) SetRoster(current, next *cosign.Roster) {
	if current == s.roster && next == s.next {
		return
	}
	old := s.byPeer
	s.roster = current
	s.next = next
	s.byPeer = map[core.Peer]*Entry{}
	enrol := func(p core.Peer, index int) *Entry {
		e := old[p]
		if e == nil {
			e = &Entry{Peer: p}
		}
		e.Index, s.byPeer[p] = index, e
		return e
	}
	if next != nil {
		for i := range next.Witnesses {
			enrol(core.Witness(next, i), -1)
		}
	}
	s.entries = make([]*Entry, len(current.Witnesses))
	for i := range s.entries {
		s.entries[i] = enrol(core.Witness(current, i), i)
	}
}

// SetReplicas names the other replicas.
func (s *Server) SetReplicas(others []core.Peer) {
	s.replicas = others
	s.env.Net.Keep(others)
}

// SetHead says how far this replica's ledger goes, and how far apart statements are.
func (s *Server) SetHead(number uint64, interval time.Duration) {
	s.welcome = wire.Welcome{}
	if interval != wire.DefaultInterval {
		s.welcome.IntervalNS = uint64(interval)
	}
	s.recent = number - min(number, max(maxLag, uint64(lagTime/interval)))
}

// Lead says whether this replica leads. Either way, it forgets who missed its rounds.
func (s *Server) Lead(leading bool) {
	s.leading = leading
	for _, e := range s.entries {
		e.Missed = 0
	}
}

// Roster returns the roster that signs.
func (s *Server) Roster() *cosign.Roster { return s.roster }

// Entries returns that roster's witnesses, by index. The caller must not change the slice.
func (s *Server) Entries() []*Entry { return s.entries }

// Find returns the entry of a witness of either roster, or nil.
func (s *Server) Find(p core.Peer) *Entry { return s.byPeer[p] }

// AddressOf returns the address that a witness last announced, or "".
func (s *Server) AddressOf(p core.Peer) string {
	if e := s.byPeer[p]; e != nil {
		return e.Contact.Address
	}
	return ""
}

// Reachable counts the witnesses that are [Entry.Reachable].
func (s *Server) Reachable() (n int) {
	now := s.env.Clock.Now()
	for _, e := range s.entries {
		if e.Reachable(now) {
			n++
		}
	}
	return n
}

// Willing counts the witnesses whose recent hellos say that they could sign, whether or not they have answered this replica's rounds.
func (s *Server) Willing() (n int) {
	now := s.env.Clock.Now()
	for _, e := range s.entries {
		if e.able && e.heardLately(now) {
			n++
		}
	}
	return n
}

// Greeted reports whether a threshold of witnesses have lately said hello to this replica, and hear it too.
func (s *Server) Greeted() bool {
	now, n := s.env.Clock.Now(), 0
	for _, e := range s.entries {
		if e.heardLately(now) && !e.deaf {
			n++
		}
	}
	return n >= s.roster.Threshold
}

// MostAreAt reports whether a threshold of witnesses have just said that their logs go no further than
// that statement. They say so that often only while they get no proposals.
func (s *Server) MostAreAt(number uint64) bool {
	now, n := s.env.Clock.Now(), 0
	for _, e := range s.entries {
		if now.Sub(e.heard) < freshFor && e.head <= number {
			n++
		}
	}
	return n >= s.roster.Threshold
}

// Receive reports whether it has dealt with a message.
func (s *Server) Receive(from core.Peer, m wire.Message) bool {
	if _, hello := m.(*wire.Hello); !hello {
		s.callIfUnknown(from)
	}
	switch m := m.(type) {
	case *wire.Hello:
		if e := s.byPeer[from]; e != nil && m.Contact.Name == string(from) && m.Contact.Address != "" {
			s.onHello(e, m)
		}
	case *wire.Keyless:
		if e := s.byPeer[from]; e != nil {
			s.onKeyless(e, m)
		}
	case *wire.Where:
		if s.leading && s.pacer.IsBehind() && len(s.replicas) > 0 {
			break // the witness asks the next replica, which has no tick to keep
		}
		if reply := s.contacts(m, func(e *Entry) *wire.Contact { return &e.Contact }); len(reply.Contacts) > 0 {
			s.pacer.Send(reply, from)
		}
	case *wire.AskListed:
		if reply := s.contacts(&m.Where, s.list); len(reply.Contacts) > 0 {
			s.pacer.Send(&wire.Listed{Addresses: *reply}, from)
		}
	case *wire.AskBook:
		s.onAskBook(from, m)
	case *wire.Rally:
		if from.IsReplica() && m.Replica == "" {
			s.introduce(from)
		} else if from.IsReplica() {
			s.onRally(from)
		}
	case *wire.Unheard:
		s.onUnheard(from, m)
	default:
		return false
	}
	return true
}

// callIfUnknown asks a witness that has spoken, but has not said hello, to do so. A leader that
// restarts within [longSilence] is not missed by those whom relays keep supplied with proposals,
// and could not ask them itself until their next hello, up to 25 s later.
func (s *Server) callIfUnknown(p core.Peer) {
	e := s.byPeer[p]
	if e == nil || e.Contact.Address != "" || !s.leading {
		return
	}
	if now := s.env.Clock.Now(); now.Sub(e.called) >= rallyEvery {
		e.called = now
		s.pacer.Send(&wire.Rally{Replica: string(s.env.Self)}, p)
	}
}

// onHello costs two checks of a signature and one small reply at most, whatever the hello says.
func (s *Server) onHello(e *Entry, h *wire.Hello) {
	if h.Boot == e.boot && h.Serial < e.serial {
		return // it was overtaken, and what it says may no longer be true
	}
	if h.Contact != e.Contact {
		s.env.Net.Locate(e.Peer, h.Contact.Address)
	}
	if h.Contact != e.Contact || e.contactKey == nil {
		s.checkContact(e, &h.Contact)
	}
	e.hear(h, s.env.Clock.Now())
	e.caughtUp = h.Head > 0 && h.Head >= s.recent
	if h.Unheard {
		s.pacer.Send(new(s.welcome), e.Peer)
	}
}

// contacts returns an answer of a single packet, which is never repeated and so holds no memory.
// If the link has no room it is empty, and the witness asks the next replica.
func (s *Server) contacts(m *wire.Where, contactOf func(*Entry) *wire.Contact) *wire.Addresses {
	reply := new(wire.Addresses)
	if !s.pacer.Ready(pacer.Change) {
		return reply
	}
	size := len(wire.Encode(reply)) // the count takes one byte, since under 128 contacts fit
	for _, name := range m.Names {
		e := s.byPeer[core.Peer(name)]
		if e == nil {
			continue
		}
		contact := contactOf(e)
		if contact.Name == "" {
			continue
		}
		size += len(wire.Marshal(contact))
		if size > wire.OnePacket {
			break // the witness asks again for the rest
		}
		reply.Contacts = append(reply.Contacts, *contact)
	}
	return reply
}

func (s *Server) onRally(lost core.Peer) {
	now := s.env.Clock.Now()
	maps.DeleteFunc(s.rallied, func(_ core.Peer, at time.Time) bool { return now.Sub(at) >= rallyEvery })
	if _, lately := s.rallied[lost]; lately || !s.leading {
		return
	}
	s.rallied[lost] = now
	var to []core.Peer
	for _, e := range s.entries {
		if e.heardLately(now) {
			to = append(to, e.Peer)
		}
	}
	s.pacer.Send(&wire.Rally{Replica: string(lost)}, to...)
}

// Wake does what is due, and returns when there will be more.
func (s *Server) Wake() time.Time {
	s.seekUnheard()
	s.seekNewcomers()
	if s.leading {
		return core.Never
	}
	if now := s.env.Clock.Now(); !now.Before(s.rallyAt) {
		s.rallyAt = now.Add(helloRetry)
		if len(s.replicas) > 0 && s.Reachable() < s.roster.Threshold {
			s.env.Net.Send(&wire.Rally{Replica: string(s.env.Self)}, s.replicas...)
		}
	}
	return s.rallyAt
}
