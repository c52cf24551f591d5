package zone

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"halden.example/halden/snapshot"
)

func TestARelativeNameIsTheZonesOrIsRefused(t *testing.T) {
	const soa = " 1 SOA a. b. 1 1 1 1 1\n"
	for text, want := range map[string]string{
		"tld." + soa + "x.tld. 1 NS ns\n":                 "NS ns.tld.",
		"." + soa + "x.tld 1 NS ns\n":                     "NS ns.",
		"$ORIGIN .\ntld" + soa + "x.tld 1 NS ns\n":        "NS ns.",
		"tld." + soa + "$ORIGIN x\n@ 1 NS ns\n":           "NS ns.x.tld.",
		"x.tld. 1 NS ns\ntld." + soa:                      "the zone's name, at line: 1",
		"tld." + soa + "x\u00a01 NS ns\n":                 "no-break space: put a plain one in its place, at line: 2",
		"@" + soa + "x 1 NS ns\n":                         "the zone's name, at line: 1",
		"tld." + soa + "\ufeffx.tld. 1 NS ns\n":           "two files were joined: remove it, at line: 2",
		"tld." + soa + "$GENERATE 0-2000000000 x$ NS a\n": "numbers, at line: 2",
	} {
		s, err := Load(strings.NewReader(text), "z")
		got := fmt.Sprint(err)
		if err == nil {
			got = s.Lookup(must(snapshot.ParseName("x.tld.")))[0].String()
		}
		if !strings.HasSuffix(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestEndlessEditsAreRefused(t *testing.T) {
	t.Parallel()
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		// Each has 8 KiB of data.
		for i := 0; i < 2*maxChange>>13; i++ {
			fmt.Fprintf(w, "add n%d. WKS 192.0.2.1 6 65535\n", i)
		}
		w.Close()
	}()
	if _, err := ParseEdits(r); err == nil || !strings.Contains(err.Error(), "over the limit of 256 MiB") {
		t.Error(err)
	}
}
