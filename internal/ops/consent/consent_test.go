package consent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
	"halden.example/halden/internal/testkit/testnet"
)

func TestTheGuidesTableIsWhatConsentCovers(t *testing.T) {
	t.Parallel()
	guide := strings.NewReplacer(",000 witnesses", "000").Replace(string(testnet.Must(os.ReadFile("../../../docs/witness.md"))))
	for _, n := range []int{2000, 100, 20} {
		reviewed := mix{honest: n, threshold: config.DefaultThreshold(n)}.roster()
		most := func(gone, added int) (steps int) {
			for ; ; steps++ {
				m := mix{honest: n - gone*(steps+1), puppets: added * (steps + 1)}
				m.threshold = config.DefaultThreshold(m.size())
				if m.puppets > consent.Room(reviewed, m.size(), m.threshold) {
					if (consent.Case{Reviewed: reviewed, InOffice: reviewed, Next: m.roster()}).Judge() == nil {
						t.Errorf("consent covers %+v", m)
					}
					return steps
				}
			}
		}
		if row := fmt.Sprintf("| %d | %d | %d | %d |", n, most(1, 1), most(0, 1), most(1, 0)); !strings.Contains(guide, row) {
			t.Errorf("the guide should say %s", row)
		}
	}
}

func TestWhatConsentNeverCovers(t *testing.T) {
	lines, otherKey := mix{honest: 20}.lines(), testnet.Generation(2, 1, 1).Roster.Authority
	reviewed := rosterOf(1, authorityKey, 14, lines)
	rekeyed := mix{honest: 20}.lines()
	for i := range 3 {
		rekeyed[i] = line(rekeyed[i].Name, 1)
	}
	moved := mix{honest: 20}.lines()
	for i := range 3 {
		moved[i].Country = "SE"
	}
	all := func(_, _ cosign.Listing) bool { return true }
	for want, c := range map[string]consent.Case{
		"changes the authority's key":   {InOffice: reviewed, Next: rosterOf(2, otherKey, 14, lines)},
		"key has changed since":         {InOffice: rosterOf(2, otherKey, 14, lines), Next: rosterOf(3, otherKey, 14, lines)},
		"the log is being closed":       {InOffice: reviewed, Next: rosterOf(2, authorityKey, 15, append(lines[:20:20], line(cosign.ClosingName(time.Now()), 0)))},
		"its threshold is 13":           {InOffice: reviewed, Next: rosterOf(2, authorityKey, 13, lines)},
		"too small a margin":            {InOffice: reviewed, Next: rosterOf(2, authorityKey, 17, lines)},
		"3 of its witnesses are new":    {InOffice: reviewed, Next: rosterOf(2, authorityKey, 14, rekeyed)},
		"new since your review, and co": {InOffice: reviewed, Next: rosterOf(2, authorityKey, 14, moved), Endorsed: all},
		"<nil>":                         {InOffice: reviewed, Next: rosterOf(2, authorityKey, 14, rekeyed), Endorsed: all},
	} {
		c.Reviewed = reviewed
		if got := fmt.Sprint(c.Judge()); !strings.Contains(got, want) {
			t.Errorf("want %q, have %q", want, got)
		}
	}
}

// F5015. The operators have changed the roster by hand since the review.
func TestConsentDoesNotUndoWhatWasApprovedByHand(t *testing.T) {
	lines := mix{honest: 20}.lines()
	reviewed := rosterOf(1, authorityKey, 14, lines)
	rekeyed := func(seed int) []cosign.Listing {
		all := slices.Clone(lines)
		for i := range 3 {
			all[i] = line(all[i].Name, seed)
		}
		return all
	}
	byReviewedKey := func(earlier, _ cosign.Listing) bool { return earlier.Key == line(earlier.Name, 0).Key }
	for name, c := range map[string]struct {
		inOffice *cosign.Roster
		next     []cosign.Listing
		want     string
	}{
		"a higher threshold":       {rosterOf(2, authorityKey, 18, lines), lines, "its threshold is 14"},
		"dropped witnesses":        {rosterOf(2, authorityKey, 12, lines[3:]), lines, "3 of its witnesses are new"},
		"replaced keys":            {rosterOf(2, authorityKey, 14, rekeyed(1)), lines, "3 of its witnesses are new"},
		"heirs of replaced keys":   {rosterOf(2, authorityKey, 14, rekeyed(1)), rekeyed(2), "3 of its witnesses are new"},
		"heirs that are in office": {rosterOf(2, authorityKey, 14, rekeyed(1)), rekeyed(1), "<nil>"},
	} {
		verdict := consent.Case{Reviewed: reviewed, InOffice: c.inOffice, Next: rosterOf(3, authorityKey, 14, c.next), Endorsed: byReviewedKey}.Judge()
		if !strings.Contains(fmt.Sprint(verdict), c.want) {
			t.Errorf("%s: want %q, have %v", name, c.want, verdict)
		}
	}
}

func TestWhatSuspendsConsent(t *testing.T) {
	lines := mix{honest: 20}.lines()
	first, second, rival, next := rosterOf(1, authorityKey, 14, lines), rosterOf(2, authorityKey, 14, lines), rosterOf(2, authorityKey, 15, lines), rosterOf(3, authorityKey, 14, lines)
	tookOffice := func(g uint64) *cosign.Roster { return map[uint64]*cosign.Roster{1: first, 2: second}[g] }
	for _, c := range []struct {
		consent.Decisions
		evidence bool
		want     string
	}{
		{want: "no standing consent"},
		{consent.Decisions{Reviewed: consent.Name(first)}, false, "<nil>"},
		{consent.Decisions{Reviewed: consent.Name(first)}, true, "proof"},
		{consent.Decisions{Reviewed: consent.Name(first), Objected: true}, false, "objected"},
		{consent.Decisions{Reviewed: consent.Name(rival)}, false, "does not have the roster"},
		{consent.Decisions{Reviewed: consent.Name(next)}, false, "does not have the roster"},
		{consent.Decisions{Reviewed: consent.Name(first), ByHand: consent.Name(rival)}, false, "another roster by hand"},
		{consent.Decisions{Reviewed: consent.Name(first), ByHand: consent.Name(second)}, false, "<nil>"},
	} {
		reviewed, err := c.InForce(next, c.evidence, tookOffice)
		if !strings.Contains(fmt.Sprint(err), c.want) || err == nil && reviewed != first {
			t.Errorf("%+v: want %q, have %v", c, c.want, err)
		}
	}

	d := consent.Decisions{Objected: true, ByHand: consent.Name(rival)}
	d.Review(first, rival)
	if _, err := d.InForce(second, false, tookOffice); err == nil {
		t.Error("a review has ended the suspension, while the roster that was approved by hand could still take office")
	}
	withdrawn := d // F5021
	withdrawn.Review(first, nil)
	if _, err := withdrawn.InForce(second, false, tookOffice); err != nil {
		t.Errorf("after a withdrawal and a review: %v", err)
	}
	d.Review(second, nil)
	if _, err := d.InForce(next, false, tookOffice); err != nil {
		t.Errorf("after a review: %v", err)
	}
}

func TestTheFileGivesConsentOnlyIfItIsWhole(t *testing.T) {
	file := filepath.Join(t.TempDir(), "witness.toml")
	testnet.Must(0, config.Write(file, &config.Witness{Node: config.Node{Key: "k", Roster: "r", Data: "d", Listen: "a:1", HTTP: "a:2", Authorities: []string{"a:3"}}}))
	c := testnet.Must(config.ReadWitness(file))
	given := consent.Decisions{Wait: time.Hour, Servers: []string{"https://nic.example"}}
	given.Review(mix{honest: 3, threshold: 2}.roster(), nil)
	testnet.Must(0, given.Write(c))
	text := string(testnet.Must(os.ReadFile(c.ConsentFile())))
	for edited, isGiven := range map[string]bool{
		text: true,
		"\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n"): true,
		strings.Replace(text, "1h0m0s", "0s", 1):          false,
		"objectd = true\n" + text:                         false,
		text[:len(text)-9]:                                false,
		"":                                                false,
	} {
		testnet.Must(0, os.WriteFile(c.ConsentFile(), []byte(edited), 0o644))
		if d, err := consent.Read(c); (d.Reviewed != nil) != isGiven || isGiven && (*d.Reviewed != *given.Reviewed || d.Wait != time.Hour) {
			t.Errorf("%q gives %+v, %v", edited, d, err)
		}
	}
}
