package directory

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func addressesIn(pages []*wire.BookPage) (addresses []string) {
	for _, page := range pages {
		for _, packed := range page.Addresses {
			addresses = append(addresses, wire.UnpackAddress(packed))
		}
	}
	return addresses
}

// A witness needs the signature of every address that it draws from the book.
func TestALiarCannotMakeTheBookFalse(t *testing.T) {
	n := newNetwork(8, "somewhere")
	n.Run(time.Second)
	s := n.servers[0]
	move := func(address string, key ed25519.PrivateKey) string {
		contact := wire.Contact{Name: "w0", Address: address}
		copy(contact.Signature[:], ed25519.Sign(key, contact.Message(n.Roster.Origin)))
		s.Receive("w0", &wire.Hello{Contact: contact})
		listed := s.list(s.Find("w0"))
		if !Genuine(s.env.Work, n.Roster, listed) || addressesIn(s.book(n.Roster))[0] != listed.Address {
			t.Fatalf("it cannot prove its book after a move to %q", address)
		}
		return listed.Address
	}
	first, key := addressesIn(s.book(n.Roster))[0], n.clients[0].key
	if move("forged", n.clients[1].key) != first || move("restless", key) != first {
		t.Error("the address has changed within a minute")
	}
	if n.Run(relistAfter); move("moved", key) != "moved" {
		t.Error("the address never changes")
	}
}

func TestTheBookFitsItsPacketsAndHasLongAddressesOnlyInNeed(t *testing.T) {
	roster := testnet.New(100, 70).Roster
	for long, kept := range map[int]bool{25: false, 30: true} {
		addresses := slices.Repeat([]string{strings.Repeat("x", wire.MaxName)}, long)
		for i := long; i < 100; i++ {
			addresses = append(addresses, fmt.Sprintf([]string{"192.0.2.%d:53", "[2001:db8::%d]:1", "[2001:DB8:0::%d]:1", "w%d.example:1"}[i%4], i))
		}
		addresses[99] = "\x00abcdef" // it would be read as binary
		pages := Paginate(roster, addresses)
		for _, page := range pages {
			if size := len(wire.Encode(page)); size > wire.OnePacket {
				t.Errorf("a page has %d bytes", size)
			}
		}
		if addresses[99] = ""; !kept {
			clear(addresses[:long])
		}
		if got := addressesIn(pages); !slices.Equal(got, addresses) {
			t.Errorf("with %d long addresses the book has %q", long, got)
		}
	}
}
