package directory

import (
	"crypto/ed25519"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// recountEvery bounds the work of going through the roster while witnesses keep saying hello.
const recountEvery = 100 * time.Millisecond

// A witness signs only once it has the addresses of a threshold. It takes them from a replica's book, and then asks for the
// signatures of some, and needs every one. So the book has no forged contact, and no witness can keep changing its own.

const (
	// relistAfter is how long an address stays in the book at least.
	relistAfter = time.Minute
	// An address of over longAddress bytes is left out if enough remain. Liars could make the book ten times as large.
	longAddress = 48
)

// bookRate is in pages. With 500 liars, that is 15 Mbit/s.
var bookRate = wire.Rate{Sure: 2, Each: 50, All: 500}

// list returns the contact that the book has for e, after bringing it up to date if that is allowed. It may be just a name.
func (s *Server) list(e *Entry) *wire.Contact {
	switch now := s.env.Clock.Now(); {
	case e.contactKey == nil || s.inOffice(e, e.listedKey) && !s.inOffice(e, e.contactKey):
	case e.Contact.Address == e.listed.Address:
		e.listed, e.listedKey = e.Contact, e.contactKey
	case !now.Before(e.listedUntil):
		e.listed = e.Contact
		e.listedKey = e.contactKey
		e.listedUntil = now.Add(relistAfter)
	}
	e.listed.Name = string(e.Peer)
	return &e.listed
}

// book returns nil if it would have under a threshold. Until the next roster takes office, a key of either will do for it.
func (s *Server) book(roster *cosign.Roster) []*wire.BookPage {
	addresses := make([]string, len(roster.Witnesses))
	for i := range addresses {
		e := s.byPeer[core.Witness(roster, i)]
		if contact := s.list(e); e.listedKey != nil && (roster.Witnesses[i].TransportKey.Equal(e.listedKey) || s.inOffice(e, e.listedKey)) {
			addresses[i] = contact.Address
		}
	}
	return Paginate(roster, addresses)
}

func (s *Server) inOffice(e *Entry, key ed25519.PublicKey) bool {
	return e.Index >= 0 && s.roster.Witnesses[e.Index].TransportKey.Equal(key)
}

// Paginate returns the book with those addresses, by index, or nil if they are under a threshold.
func Paginate(roster *cosign.Roster, addresses []string) (pages []*wire.BookPage) {
	packed := make([][]byte, len(addresses))
	all := 0
	short := 0
	for i, address := range addresses {
		if p := wire.PackAddress(address); address != "" && wire.UnpackAddress(p) == address {
			packed[i], all = p, all+1
			if len(p) <= longAddress {
				short++
			}
		}
	}
	if all < roster.Threshold {
		return nil
	}
	room := 0
	for i, p := range packed {
		if len(p) > longAddress && short >= roster.Threshold+(len(packed)-roster.Threshold)/8 {
			p = nil
		}
		size := 1 + len(p) + len(p)/128
		if room < size {
			pages, room = append(pages, &wire.BookPage{Roster: roster.ID(), First: i}), wire.OnePacket-48
		}
		page := pages[len(pages)-1]
		page.Addresses, room = append(page.Addresses, p), room-size
	}
	return pages
}

// onAskBook sends the pages that have news. If the link has no room it does not answer, and the witness asks again.
func (s *Server) onAskBook(from core.Peer, m *wire.AskBook) {
	now := s.env.Clock.Now()
	bill, covered := s.books.Open(from, now)
	if !covered || !s.pacer.Ready(pacer.Change) {
		return
	}
	for i, roster := range []*cosign.Roster{s.roster, s.next} {
		if roster == nil || roster.ID() != m.Roster {
			continue
		}
		e := &s.editions[i]
		if !now.Before(e.until) || e.roster != roster {
			*e = edition{roster, s.book(roster), now.Add(recountEvery)}
		}
		pages := slices.DeleteFunc(slices.Clone(e.pages), func(p *wire.BookPage) bool { return m.Has.Fits(len(roster.Witnesses)) && !hasNews(p, m.Has) })
		for _, page := range pages {
			s.pacer.Send(page, from)
		}
		bill.Pay(len(pages))
	}
}

// An edition is the book of one roster.
type edition struct {
	roster *cosign.Roster
	pages  []*wire.BookPage
	until  time.Time // it is made anew after this
}

func hasNews(page *wire.BookPage, has cosign.Set) bool {
	for i, address := range page.Addresses {
		if len(address) > 0 && !has.Has(page.First+i) {
			return true
		}
	}
	return false
}
