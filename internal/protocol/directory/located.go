package directory

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A witness of the release before signs only once it can have the addresses of a threshold. It tests that by asking for some of those
// whom a replica says it has located, and needs every one. So a replica names none whose contact is forged.

// recountEvery bounds the work of going through the roster while witnesses keep saying hello.
const recountEvery = 100 * time.Millisecond

// A census is the answer to [wire.AskLocated] for one roster.
type census struct {
	answer *wire.Located // nil until somebody asks
	until  time.Time     // it is counted anew after this
}

// Genuine reports whether a contact is signed with the key that the roster lists for its witness.
func Genuine(work core.Work, roster *cosign.Roster, contact *wire.Contact) bool {
	i, listed := roster.Index(contact.Name)
	return listed && work.Verify(roster.Witnesses[i].TransportKey[:], contact.Message(roster.Origin), contact.Signature[:])
}

// checkContact notes which key of the two rosters, if any, has signed a new contact.
func (s *Server) checkContact(e *Entry, contact *wire.Contact) {
	e.contactKey = nil
	for _, roster := range []*cosign.Roster{s.roster, s.next} {
		if roster != nil && Genuine(s.env.Work, roster, contact) {
			i, _ := roster.Index(contact.Name)
			e.contactKey = roster.Witnesses[i].TransportKey[:]
			return
		}
	}
}

func (s *Server) onAskLocated(from core.Peer, m *wire.AskLocated) {
	if !s.pacer.Ready(pacer.Change) {
		return
	}
	answer, now := &wire.Located{Roster: m.Roster}, s.env.Clock.Now()
	for i, roster := range []*cosign.Roster{s.roster, s.next} {
		if roster == nil || roster.ID() != m.Roster {
			continue
		}
		c := &s.censuses[i]
		if !now.Before(c.until) || c.answer.Roster != m.Roster {
			*c = census{&wire.Located{Roster: m.Roster, Witnesses: s.located(roster)}, now.Add(recountEvery)}
		}
		answer = c.answer
	}
	s.pacer.Send(answer, from)
}

// located returns those whose contacts a witness would believe, or nil if they are under the threshold.
// Until the next roster takes office, a key of either will do for it.
func (s *Server) located(roster *cosign.Roster) cosign.Set {
	located := cosign.NewSet(len(roster.Witnesses))
	for i := range roster.Witnesses {
		key := s.byPeer[core.Witness(roster, i)].contactKey
		if key != nil && (roster == s.next || roster.Witnesses[i].TransportKey.Equal(key)) {
			located.Add(i)
		}
	}
	if located.Count() < roster.Threshold {
		return nil
	}
	return located
}
