package directory

import (
	"testing"

	"halden.example/halden/internal/protocol/wire"
)

func TestWhenAHandoverWaitsForWitnessesToFetchTheHistory(t *testing.T) {
	says := map[rune]wire.Hello{
		'W': {KeepsAll: true, WholeTo: 10000}, // whole
		'w': {KeepsAll: true, WholeTo: 9950},  // but for the last seconds
		'f': {KeepsAll: true},                 // fetching
		'h': {KeepsAll: true, WholeTo: 9000},  // with a later hole
		'l': {WholeTo: 10000},                 // with limits
	}
	for roster, waits := range map[string]bool{
		"ffffffff": true, "WWffffff": true, "WWhhhhhh": true, "llllWfff": true,
		"lllllllf": true, "llllllff": true, "llllllWf": true, "lllllll-": true, "WWllllh-": true,
		"WWWfffff": false, "wwwfffff": false, "WWW-----": false, "llllllll": false, "lllllllW": false,
	} {
		n := newNetwork(8, "somewhere")
		s := n.servers[0]
		for i, kind := range roster {
			e, hello := s.entries[i], says[kind]
			hello.Contact, hello.Boot = e.Contact, e.boot+1
			if s.Receive(e.Peer, &hello); kind == '-' { // not heard since the replica started
				*e = Entry{Peer: e.Peer, Index: i}
			}
		}
		if have, needed := s.Heirs(n.Roster, 9950); have < needed != waits {
			t.Errorf("of %s, %d have it, and %d must", roster, have, needed)
		}
	}
}
