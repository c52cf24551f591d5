package cosign_test

import (
	"bytes"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAListingIsReadFromItsOwnLine(t *testing.T) {
	parsed := testnet.New(30, 21).Roster
	file := parsed.Bytes()
	for how, r := range map[string]*cosign.Roster{
		"parsed": parsed, "peeked": must(cosign.PeekRoster(file)), "loaded": must(cosign.LoadRoster(file, parsed.Checked())),
	} {
		clear(r.Listing(0).TransportKey)
		if !bytes.Equal(cosign.FormatRoster(r.Origin, r.Generation, r.Authority, r.Threshold, r.Listings()), file) ||
			!r.Listing(0).TransportKey.Equal(r.Witnesses[0].TransportKey) {
			t.Errorf("the listings of a %s roster are not those of its file", how)
		}
		if n := testing.AllocsPerRun(10, func() { r.Listing(29) }); n > 10 {
			t.Errorf("one listing of a %s roster takes %v allocations", how, n)
		}
	}
}

func TestALineIsTheSameOnlyIfAllItsFieldsAre(t *testing.T) {
	old := testnet.New(7, 5).Roster
	l := old.Listings()[1:] // which moves every line
	l[1].Name = "other"
	l[2].Country = "SE"
	l[3].Key[5]++
	l[4].Proof[5]++
	l[5].TransportKey[5]++
	next := must(cosign.PeekRoster(cosign.FormatRoster(old.Origin, 2, old.Authority, 5, l)))
	for i := range l {
		if j, same := next.SameLine(i, old); same != (i == 0) || same && j != 1 {
			t.Errorf("line %d: SameLine gives %d, %v", i, j, same)
		}
	}
}

func TestOnlyNewKeysAndProofsOfASuccessorAreChecked(t *testing.T) {
	old := testnet.New(7, 5).Roster
	l := old.Listings()[1:]
	l[0].Name, l[1].Name, l[2].Country = l[1].Name, l[0].Name, "SE"
	file := cosign.FormatRoster(old.Origin, 2, old.Authority, 5, l)
	if next := must(must(old.VetSuccessor(file)).Continue(0)); next == nil {
		t.Error("known keys wait to be checked")
	} else if !bytes.Equal(next.Checked(), must(cosign.ParseRoster(file)).Checked()) {
		t.Error("the keys that were taken over are not those of the file")
	}
	l[3].Proof = l[4].Proof
	if _, err := old.ParseSuccessor(cosign.FormatRoster(old.Origin, 2, old.Authority, 5, l)); err == nil {
		t.Error("a known name and key pass with another's proof")
	}
}
