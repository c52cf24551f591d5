package main

import (
	"strings"
	"testing"
)

// F2490
func TestNoStringIsCutOrSplitBecauseTheShellTookItsQuotes(t *testing.T) {
	for data, lost := range map[string]bool{
		`CAA|0|issue|ca.example; accounturi=x`: true,
		`URI|1|1|sip:a;transport=tcp`:          true,
		`SPF|v=spf1 -all`:                      true,
		`TXT|b c`:                              true,
		`CAA|0 issue "ca.example; policy=ev"`:  false,
		`TXT|"b; c"`:                           false,
		`TXT|`:                                 true, `|A`: true, `TXT|a||b`: true, `TXT| `: true, // F2640
		`TXT|verify=(abc)`: true, `CAA|0|issue|(x)`: true, `TXT|{"a":"b"}`: true, `TXT|a="b"`: true, `TYPE16|a b`: true, // F2641
		`NAPTR|1|1|u|E2U+sip|!^.*$!sip:a\.b@x!|.`: true, "A|192.0.2.1\nremove b.": true,
		`TXT|""`: false, `TXT|"(a)" "\"b"|c`: false, `HTTPS|1|.|alpn="h2,h3"`: false, `TYPE999|\#|1|00`: false, `TXT|\#|2|0161`: false,
		`MX|10 mail.`: false,
	} {
		_, err := new(submitFlags).readEdits(nil, strings.Split("add|a.|"+data, "|"))
		if (err != nil) != lost || lost && !strings.Contains(err.Error(), "quotes") {
			t.Errorf("%s: %v", data, err)
		}
	}
}

func TestANameMayHaveEscapesInAWordOfItsOwn(t *testing.T) {
	if _, err := new(submitFlags).readEdits(nil, []string{"remove", `a\.b.`}); err != nil {
		t.Error(err)
	}
}
