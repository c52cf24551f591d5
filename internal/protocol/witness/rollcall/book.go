package rollcall

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// An addressBook holds the addresses of peers as one replica has given them, without signatures. None is ever changed.
type addressBook struct {
	source core.Peer
	count  int      // of its addresses
	at     []uint32 // by index in the roster: where the address starts in packed, or 0
	packed []byte   // each address after its length
}

func newAddressBook(source core.Peer, roster *cosign.Roster) *addressBook {
	return &addressBook{source: source, at: make([]uint32, len(roster.Witnesses))}
}

// add reports whether the address is news.
func (b *addressBook) add(i int, packed []byte) bool {
	if b.at[i] != 0 || len(packed) == 0 {
		return false
	}
	b.packed = append(b.packed, byte(len(packed)))
	b.at[i], b.count = uint32(len(b.packed)), b.count+1
	b.packed = append(b.packed, packed...)
	return true
}

func (b *addressBook) lacks(i int32) bool { return b.at[i] == 0 }

func (b *addressBook) entry(i int32) []byte {
	if b.lacks(i) {
		return nil
	}
	return b.packed[b.at[i]:][:b.packed[b.at[i]-1]]
}

func (b *addressBook) address(i int32) string { return wire.UnpackAddress(b.entry(i)) }

// listed returns those whose addresses it has.
func (b *addressBook) listed() cosign.Set {
	set := cosign.NewSet(len(b.at))
	for i, at := range b.at {
		if at != 0 {
			set.Add(i)
		}
	}
	return set
}

// carriedOver returns the book of the next roster, with the addresses of those who stay.
func (b *addressBook) carriedOver(roster, next *cosign.Roster) *addressBook {
	carried := newAddressBook(b.source, next)
	for i := range b.at {
		if j, stays := next.Index(roster.Witnesses[i].Name); stays {
			carried.add(j, b.entry(int32(i)))
		}
	}
	return carried
}
