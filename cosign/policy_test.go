package cosign_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

// spread has w0 to w4 in the United States, w5 to w7 in Germany, and w8 and w9 in Japan.
var spread = small.Edited(1, func(i int, w *cosign.Witness) { w.Country = strings.Fields("US US US US US DE DE DE JP JP")[i] })

func policy(text string) *cosign.Policy { return must(cosign.ParsePolicy([]byte(text + "\n"))) }

func ExamplePolicy() {
	network := testnet.New(10, 7)
	policy, err := cosign.ParsePolicy([]byte("group ours 2 w6 w7 w8\nquorum ours\n"))
	if err == nil {
		err = policy.Fits(network.Roster)
	}
	if err != nil {
		panic(err)
	}
	for _, signers := range []int{7, 10} {
		file := network.CertifyBy(first, now, 0, signers).Bytes()
		certificate, err := network.Roster.OpenCertificate(file)
		if err == nil {
			err = policy.Check(certificate)
		}
		fmt.Println(signers, "signers:", err)
	}
	// Output:
	// 7 signers: the policy is not met by statement 1: line 2 asks for 2 of the group ours, and there are 1 (absent: w7, w8)
	// 10 signers: <nil>
}

func TestPolicies(t *testing.T) {
	const nested = "group east any JP\ngroup west 2 DE\ngroup regions 2 east west w0\nquorum regions"
	for _, c := range []struct {
		policy    string
		low, high int // of the signers
		missing   string
	}{
		{"signers 8", 0, 8, ""},
		{"signers 8", 0, 7, "line 1 asks for 8 signers, and there are 7"},
		{"quorum w9", 3, 10, ""},
		{"# ours\n\n\tquorum  w9 # in Tokyo\r\n", 0, 9, "line 3 asks for w9, which is absent"},
		{"quorum w0\nquorum w9", 1, 9, "line 1 asks for w0, which is absent; line 2 asks for w9"},
		{"countries 3", 0, 9, ""},
		{"countries 3", 0, 8, "asks for 3 countries, and there are 2"},
		{"signers-without-any-country 4", 0, 9, ""},
		{"signers-without-any-country 4", 0, 8, "asks for 4 signers outside US, and there are 3"},
		{"signers-without-any-country 5", 3, 10, "asks for 5 signers outside DE, and there are 4"},
		{"group g all JP w0\nquorum g", 0, 10, ""},
		{"group g all JP w0\nquorum g", 0, 9, "3 of the group g, and there are 2 (absent: w9)"},
		{"group g 2 JP w8\nquorum g", 0, 9, "2 of the group g, and there are 1"},
		{nested, 0, 7, ""},
		{nested, 2, 9, ""},
		{nested, 1, 8, "2 of the group regions, and there are 1 (absent: east, w0)"},
	} {
		p := policy(c.policy)
		if err := p.Fits(spread.Roster); err != nil {
			t.Errorf("%q: %v", c.policy, err)
		}
		switch err := p.Check(certificateBy(spread, first, c.low, c.high)); {
		case c.missing == "" && err != nil, c.missing != "" && !errors.Is(err, cosign.ErrPolicy):
			t.Errorf("%q, signed by %d to %d: %v", c.policy, c.low, c.high-1, err)
		case err != nil:
			refused(t, c.policy, err, c.missing)
		}
	}
}

func TestBadPoliciesAreRefused(t *testing.T) {
	for text, reason := range map[string]string{
		"# nothing":                          "asks for nothing: add a line",
		"\nthreshold 5":                      "line 2: this is no rule: begin with",
		"witness w1 key":                     "line 1: the roster has the keys",
		"signers":                            `line 1: write "signers NUMBER"`,
		"signers 0":                          "write a number from 1",
		"quorum w1 w2":                       "one line for each",
		"signers 8\nend":                     `"begin" alone on the first line`,
		"signers 8\nbegin":                   `"begin" alone on the first line`,
		"begin\nsigners 8\nend\nquorum w1":   `line 4: move this above "end"`,
		"quorum JP":                          `"group local any JP"`,
		"quorum W1.example":                  "small letters",
		"group g w1":                         `write "group NAME NUMBER MEMBER..."`,
		"group g most w1":                    `"any" or "all"`,
		"group JP any w1":                    "name the group",
		"group g 2 w1 w1\nquorum g":          "w1 is listed twice",
		"group g any w1\nsigners 8":          `line 1: the group g is never used: add the line "quorum g"`,
		"group g any w1\ngroup g any w2":     "line 2: line 1 has a group g already",
		"quorum g\ngroup g any w1":           "line 2: g is used before it is defined",
		"group g any g\nquorum g":            "line 1: g is used before it is defined",
		"group w1 any w2\nquorum w1":         "line 1: w1 is a witness of roster 1",
		"group g any w1 w10\nquorum g":       "line 1: roster 1 has no witness or country w10",
		"group g any w1 FR\nquorum g":        "no witness or country FR",
		"group g 3 JP\nquorum g":             "cannot meet the policy, even if all its witnesses sign: line 2 asks for 3 of the group g, and there are 2",
		"signers 11":                         "cannot meet",
		"countries 4":                        "cannot meet",
		"signers-without-any-country 6":      "6 signers outside US, and there are 5",
		strings.Repeat("signers 8\n", 1<<17): "the limit is",
	} {
		p, err := cosign.ParsePolicy([]byte(text + "\n"))
		if err == nil {
			err = p.Fits(spread.Roster)
		}
		refused(t, fmt.Sprintf("%.40q", text), err, reason)
	}
}

// F2116 and F2663
func TestNoBeginningOfAPolicyIsOne(t *testing.T) {
	const rules = "signers 10\nquorum w3 # ours\n"
	const whole = "# Ours.\nbegin\n" + rules + "end\n"
	if must(cosign.ParsePolicy([]byte(whole))).ID() != policy(rules).ID() {
		t.Error("the marks make it another policy")
	}
	for _, text := range []string{whole, "signers 10\n"} {
		for i := range len(text) {
			if _, err := cosign.ParsePolicy([]byte(text[:i])); err == nil {
				t.Errorf("%q is taken", text[:i])
			}
		}
	}
}

func TestAHandoverCannotWeakenAPolicy(t *testing.T) {
	// Seven, which is the threshold, take the names and the countries of the others.
	stolen := spread.Edited(2, func(i int, w *cosign.Witness) { *w = spread.Roster.Witnesses[9-i] })
	for _, text := range []string{"quorum w9", "countries 3", "group g all JP\nquorum g"} {
		p, c := policy(text), certificateBy(stolen, first, 0, 7)
		if err := p.Check(c); err != nil {
			t.Fatal(err)
		}
		refused(t, text, p.CheckAfter(spread.Roster, c), "whose keys are in roster 1")
		if err := p.CheckAfter(spread.Roster, certificateBy(stolen, first, 0, 10)); err != nil {
			t.Errorf("%q, with everyone: %v", text, err)
		}
	}

	handover := func(approvers int) *cosign.Handover {
		return &cosign.Handover{Approvals: spread.Sign(nil, 0, approvers)}
	}
	p := policy("group g any w9 JP\nquorum g")
	refused(t, "w9 has not approved", p.CheckHandover(spread.Roster, stolen.Roster, handover(9)), "roster 2 gives w9 a key")
	if err := errors.Join(p.CheckHandover(spread.Roster, stolen.Roster, handover(10)), p.CheckHandover(spread.Roster, small.Roster, handover(7))); err != nil {
		t.Error(err)
	}

	gone := small.Edited(2, func(i int, w *cosign.Witness) { w.Name = strings.Replace(w.Name, "w9", "other", 1) })
	refused(t, "a name that comes back", p.CheckHandover(gone.Roster, small.Roster, handover(10)), "gives w9 a key")
	refused(t, "all, less one", policy("group g all w8 w9\nquorum g").CanBeMet(gone.Roster), "roster 2 cannot meet")
	refused(t, "all, less a country", policy("group g all NO JP\nquorum g").CanBeMet(gone.Roster), "(absent: JP)")
	if err := policy("group g any w8 w9\nquorum g").CanBeMet(gone.Roster); err != nil {
		t.Error(err)
	}
}

// FuzzPolicy checks that one more signer never turns a policy from met to unmet.
func FuzzPolicy(f *testing.F) {
	f.Add("group a 2 JP w1\ngroup b all a DE\nquorum b\ncountries 2\nsigners-without-any-country 3", uint16(0x3fe))
	c := certificateBy(spread, first, 0, 10)
	f.Fuzz(func(t *testing.T, text string, bits uint16) {
		p, err := cosign.ParsePolicy([]byte(text + "\n"))
		if err != nil {
			return
		}
		met := func(bits uint16) bool {
			c.Aggregate.Signers = cosign.Set{byte(bits), byte(bits >> 8 & 3)}
			return p.Check(c) == nil
		}
		for i := range 10 {
			if met(bits) && !met(bits|1<<i) {
				t.Fatalf("met by %010b, but not with w%d as well", bits, i)
			}
		}
		if met(0) || met(0x3ff) != (p.CanBeMet(spread.Roster) == nil) {
			t.Fatal("met by nobody, or CanBeMet is wrong")
		}
	})
}

// BenchmarkPolicy has every kind of rule, and a group for each of 40 countries. Compare
// it with BenchmarkOpenCertificate.
func BenchmarkPolicy(b *testing.B) {
	country := func(i int) string { return fmt.Sprintf("%c%c", 'A'+i%40/26, 'A'+i%40%26) }
	n := full().Edited(1, func(i int, w *cosign.Witness) { w.Country = country(i) })
	text, all := "signers 1800\ncountries 30\nsigners-without-any-country 1400\nquorum w7\n", "group all 30"
	for i := range 40 {
		text, all = text+fmt.Sprintf("group g%d 10 %s\n", i, country(i)), all+fmt.Sprint(" g", i)
	}
	p, c := policy(text+all+"\nquorum all"), certificateBy(n, first, 0, 1900)
	for b.Loop() {
		must(0, p.Check(c))
	}
}
