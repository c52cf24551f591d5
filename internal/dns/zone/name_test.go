package zone

import (
	"reflect"
	"strings"
	"testing"
)

func TestEveryNameOfAnEditMayBeInUnicode(t *testing.T) {
	for typed, meant := range map[string]string{
		"add рф. NS ns.рф.":                          "add xn--p1ai. NS ns.xn--p1ai.",
		"remove рф NS ns.РФ":                         "remove xn--p1ai. NS ns.xn--p1ai.",
		"replace a. 60 IN MX ( 10 рф. ) ; почта":     "replace a. 60 MX 10 xn--p1ai.",
		"add a. SOA рф. a.рф. 1 1 1 1 1":             "add a. SOA xn--p1ai. a.xn--p1ai. 1 1 1 1 1",
		"add a. SRV 1 1 1 рф.":                       "add a. SRV 1 1 1 xn--p1ai.",
		"add a. HTTPS 1 рф.":                         "add a. HTTPS 1 xn--p1ai.",
		`add a. NAPTR 1 1 "" "рф" "" рф.`:            `add a. NAPTR 1 1 "" "\209\128\209\132" "" xn--p1ai.`,
		"add a. TXT рф":                              `add a. TXT \209\128\209\132`,
		`add \209\128\209\132. NS \209\128\209\132.`: `add \209\128\209\132. NS \# 6 04d180d18400`,
	} {
		got, err := ParseEdits(strings.NewReader(typed))
		want, _ := ParseEdits(strings.NewReader(meant))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %v, %v", typed, got, err)
		}
	}
}
