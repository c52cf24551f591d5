package directory

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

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
