package rollcall

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// ReceiveBookPage takes pages from one replica at a time, since liars may give each another address.
func (k *Caller) ReceiveBookPage(from core.Peer, m *wire.BookPage) {
	now := k.env.Clock.Now()
	for _, c := range k.open() {
		if m.Roster != c.roster.ID() || c.isSmall() || m.First+len(m.Addresses) > len(c.roster.Witnesses) {
			continue
		}
		if c.addressBook == nil || now.Sub(c.lastNews) >= k.longSilence() {
			c.addressBook = newAddressBook(from, c.roster)
			c.drawn = false
			c.missing = nil
			c.lastNews = now
		}
		for i, address := range m.Addresses {
			i += m.First
			if from == c.addressBook.source && c.peer(int32(i)) != k.env.Self && c.addressBook.add(i, address) {
				c.lastNews, c.next = now, now.Add(pageGap)
			}
		}
	}
}

// ReceiveListed counts a signature only if it is of the address that the book had before the draw.
// If the book's own source has another, or none, the witness begins again.
func (k *Caller) ReceiveListed(from core.Peer, m *wire.Listed) {
	for _, c := range k.open() {
		for _, contact := range m.Contacts {
			i, listed := c.roster.Index(contact.Name)
			switch at := slices.Index(c.missing, int32(i)); {
			case !listed || at < 0:
			case contact.Address == c.addressBook.address(int32(i)) && (directory.Genuine(k.env.Work, k.inOffice, &contact) || directory.Genuine(k.env.Work, c.roster, &contact)):
				c.note(int32(i), contact.Address)
				c.missing, c.lastNews = slices.Delete(c.missing, at, at+1), k.env.Clock.Now()
			case from == c.addressBook.source:
				c.addressBook = nil
				c.drawn = false
				c.missing = nil
			}
		}
	}
}

// ReceiveAddresses takes what the directory has just found genuine, and checks the contacts of newcomers itself.
func (k *Caller) ReceiveAddresses(m *wire.Addresses) {
	for _, c := range k.open() {
		for _, contact := range m.Contacts {
			peer := core.Peer(contact.Name)
			i, listed := c.roster.Index(contact.Name)
			if !listed || peer == k.env.Self || contact.Address == "" || c.has(int32(i)) {
				continue
			}
			if k.config.Directory.AddressOf(peer) == contact.Address || directory.Genuine(k.env.Work, c.roster, &contact) {
				c.note(int32(i), contact.Address)
			}
		}
	}
}
