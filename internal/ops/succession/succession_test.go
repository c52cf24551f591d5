package succession

import (
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestEveryDifferenceIsShown(t *testing.T) {
	present, fresh := testnet.New(10, 7).Roster, testnet.Generation(2, 11, 7).Roster
	was, other := present.Listings(), fresh.Listings()
	// Half of a witness's keys is as good as a new witness, and must not pass unseen.
	transportOnly, signingOnly, moved := was[1], other[2], was[3]
	transportOnly.TransportKey, signingOnly.TransportKey, moved.Country = other[1].TransportKey, was[2].TransportKey, "AQ"
	for want, a := range map[string]Amendment{
		"\n\n7 of 10 witnesses must sign (was 7 of 10)": {},
		"8 of 11 witnesses must sign":                   {Listings: other[10:]},
		"7 of 9 witnesses must sign":                    {Remove: []string{"w0"}},
		"2 dishonest witnesses (was 4)":                 {Threshold: 6},
		"+ w10 (":                                       {Listings: other[10:]},
		"- w0 (":                                        {Remove: []string{"w0"}},
		"~ w1 (":                                        {Listings: []cosign.Listing{transportOnly}},
		"~ w2 (":                                        {Listings: []cosign.Listing{signingOnly}},
		"~ w3 (AQ) was in":                              {Listings: []cosign.Listing{moved}},
		"! the 4 with new keys are enough":              {Listings: other[:4]},
		"! the authority's key: " + fresh.Authority:     {Authority: fresh.Authority},
	} {
		if got := Describe(present, testnet.Must(Draft(present, a)), func(string) string { return "" }); !strings.Contains(got, want) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
}

func TestShares(t *testing.T) {
	present, lines := testnet.New(7, 5).Roster, testnet.Generation(2, 4, 3).Roster.Listings()
	for i, name := range []string{"a.host.co.uk", "b.c.host.co.uk", "ann.github.io", "host.co.uk"} {
		lines[i].Name, lines[i].Country = name, "GB"
	}
	got := Describe(present, testnet.Must(Draft(present, Amendment{Listings: lines, Remove: []string{"w0"}, Threshold: 8})), strings.ToUpper)
	const want = `
by country:
  NO: 6 (60.0%), was 7 (100.0%)  ! enough to stop the log, and to fork it with the authority
  GB: 4 (40.0%), was 0 (0.0%)  ! enough to stop the log

by domain:
  no domain: 6 (60.0%), was 7 (100.0%)
  host.co.uk: 3 (30.0%), was 0 (0.0%)  ! enough to stop the log
  github.io: 1 (10.0%), was 0 (0.0%)
`
	if !strings.HasSuffix(got, want) || !strings.Contains(got, "+ host.co.uk (GB): HOST.CO.UK\n") {
		t.Error(got)
	}
}

func TestBadAmendments(t *testing.T) {
	present := testnet.New(4, 3).Roster
	line := testnet.Generation(2, 1, 1).Roster.Listings()[0]
	unproven := line
	unproven.Proof = present.Listings()[0].Proof
	for want, a := range map[string]Amendment{
		"no such witness": {Remove: []string{"w9"}},
		"named twice":     {Remove: []string{"w0"}, Listings: []cosign.Listing{line}},
		"more than half":  {Threshold: 2},
		"witness w0":      {Listings: []cosign.Listing{unproven}},
	} {
		if _, err := Draft(present, a); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
