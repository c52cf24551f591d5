package zone

import (
	"strings"
	"testing"
)

func TestRemovalsThatFindNothingAreListed(t *testing.T) {
	for text, want := range map[string]string{
		"remove example.":                                                      "",
		"remove example.\nremove example.":                                     "",
		"remove exmple.\nadvance .":                                            "remove exmple.",
		"remove example.\nremove a.nic.exmple.":                                "remove a.nic.exmple.",
		"remove example. TXT":                                                  "remove example. TXT",
		"remove . MX\nadvance .":                                               "remove . MX",
		"remove example. RRSIG DS":                                             "remove example. RRSIG DS",
		"remove example. TXT\nremove example. DS":                              "",
		"remove new.\nadd new. TXT a":                                          "",
		"add new. TXT a\nremove new. TXT a":                                    "",
		"remove example. NS a.nic.example.\nremove example. NS c.nic.example.": "remove example. NS c.nic.example.",
		"add example. NS c.nic.example.\nremove example. NS b.nic.exmple.":     "remove example. NS b.nic.exmple.",
	} {
		if got := strings.Join(Unmatched(example(), must(ParseEdits(strings.NewReader(text)))), "\n"); got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}
