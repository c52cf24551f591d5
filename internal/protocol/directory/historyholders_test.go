package directory

import (
	"slices"
	"testing"

	"halden.example/halden/cosign"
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
		if have, needed := s.HistoryHolders(n.Roster, 9950); have < needed != waits {
			t.Errorf("of %s, %d have it, and %d must", roster, have, needed)
		}
	}
}

// F5019: it counted as a witness that keeps everything, and has yet to be heard.
func TestAHandoverDoesNotWaitForTheClosingLineToFetchTheHistory(t *testing.T) {
	n := newNetwork(8, "somewhere")
	s := n.servers[0]
	for i, e := range s.entries {
		s.Receive(e.Peer, &wire.Hello{Contact: e.Contact, Boot: e.boot + 1, KeepsAll: i < 2, WholeTo: 10000})
	}
	next := &cosign.Roster{Witnesses: append(slices.Clone(n.Roster.Witnesses), cosign.Witness{Name: cosign.ClosingName(n.Now())})}
	if have, needed := s.HistoryHolders(next, 9950); have < needed {
		t.Errorf("%d have it, and %d must", have, needed)
	}
}

func TestAHandoverAmongThinnedWitnessesWaitsUntilEachShareIsWhole(t *testing.T) {
	says := map[rune]wire.Hello{
		'S': {KeepsAll: true, ShareTo: 10000}, // has its share
		's': {KeepsAll: true, ShareTo: 9000},  // is fetching that
		'W': {KeepsAll: true, WholeTo: 10000}, // has not thinned yet
		'l': {WholeTo: 10000},                 // with limits
		'x': {KeepsAll: true, ShareTo: 10000}, // has its share, and retires
	}
	for roster, waits := range map[string]bool{
		"SSSSSSSS": false, "SSSSSSSs": false, "SSSSSWWs": false, "SSSSSSxx": false, "SSSSSSll": false, "WWWsssss": false,
		"SSSSSSss": true, "SSSSSxxx": true, "SSSSSlll": true, "SSSSSSxs": true, "WWssssss": true,
	} {
		n := newNetwork(8, "somewhere")
		s, next := n.servers[0], new(cosign.Roster)
		for i, kind := range roster {
			e, hello := s.entries[i], says[kind]
			hello.Contact, hello.Boot = e.Contact, e.boot+1
			sent, err := wire.Decode(wire.Encode(&hello))
			if err != nil {
				t.Fatal(err)
			}
			s.Receive(e.Peer, sent)
			if kind != 'x' {
				next.Witnesses = append(next.Witnesses, n.Roster.Witnesses[i])
			}
		}
		if have, needed := s.HistoryHolders(next, 9950); have < needed != waits {
			t.Errorf("of %s, %d have it, and %d must", roster, have, needed)
		}
	}
}

func TestAThinnedWitnessDoesNotClaimTheWholeLog(t *testing.T) {
	var c Client
	c.SetHistory(500, true, true)
	if h := c.hello; h.WholeTo != 0 || h.ShareTo != 500 || !h.KeepsAll {
		t.Errorf("it says %+v", h)
	}
}
