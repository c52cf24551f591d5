package snapshot

import "testing"

// F3006
func TestANameMeansWhatItDoesToABrowser(t *testing.T) {
	for typed, meant := range map[string]string{
		"GROẞ.TLD.": "xn--gro-7ka.tld.", "groß.tld": "xn--gro-7ka.tld.", "GROSS.TLD": "gross.tld.",
		"РФ": "xn--p1ai.", "βόλος.gr": "xn--nxasmm1c.gr.", "ΒΌΛΟΣ.gr": "xn--nxasmq6b.gr.",
		"bu\u0308cher。de": "xn--bcher-kva.de.", "ｅｘ\u00adample": "example.", "*._x.рф": "*._x.xn--p1ai.",
		`\209\128\209\132`: `\209\128\209\132.`,
	} {
		if name, err := ParseName(typed); err != nil || name.String() != meant {
			t.Errorf("%s is %v, and not %s: %v", typed, name, meant, err)
		}
	}
	for _, typed := range []string{"gro\xdf.tld", "рф\u00a0", "＠", "a；", `р\.ф`, "р\nф", "a\u200db", "\u00ad"} {
		if name, err := ParseName(typed); err == nil {
			t.Errorf("%q is taken for %v", typed, name)
		}
	}
}
