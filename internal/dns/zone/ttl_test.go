package zone

import (
	"strings"
	"testing"

	"halden.example/halden/snapshot"
)

// The TTLs that are wanted are those that named-compilezone prints.
func TestAnRRsetOfAZoneFileHasOneTTL(t *testing.T) {
	const apex, refused = ". 9 SOA a. b. 1 1 1 1 1\n. 9 NS a.\n", ""
	const signature = " 13 1 60 20300101000000 20200101000000 1 . AAAA\n"
	for text, want := range map[string]string{ // the TTLs of x., by type
		"$TTL 99\nx. 10 TXT b\n TXT a":                           "10 10",
		"x. 10 TXT a\n 15 MX 1 a.\nx. 20 TXT b":                  "15 10 10",
		"y. 10 TXT a\ny. 20 TXT b\nx. TXT c":                     "10",
		"x. 10 RRSIG A" + signature + " 20 RRSIG MX" + signature: "10 20",
		"x. 10 TXT a\ny. 15 TXT c\nx. 10 TXT b":                  "10 10",
		"x. 10 TXT a\ny. 15 TXT c\nx. 20 TXT b":                  refused,
		"x. 10 TXT a\ny. 15 TXT c\nx. 20 TXT a":                  refused,
		"x. 10 TXT a\n 15 MX 1 a.\nX. 20 TXT b":                  refused,
		"x. 10 TXT a\n\n$GENERATE 1-2 x. 20 TXT a$":              refused,
	} {
		s, err := Load(strings.NewReader(apex+text), "file")
		if err != nil {
			if want != refused || !strings.Contains(err.Error(), "line: 5") {
				t.Errorf("%q: %v", text, err)
			}
			continue
		}
		var ttls []string
		for _, r := range s.Lookup(must(snapshot.ParseName("x."))) {
			ttls = append(ttls, strings.Fields(r.String())[0])
		}
		if got := strings.Join(ttls, " "); got != want {
			t.Errorf("%q: the TTLs are %q, want %q", text, got, want)
		}
	}
}
