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
		`MX|10 mail.`:                          false,
	} {
		_, err := new(submitFlags).readEdits(nil, strings.Split("add|a.|"+data, "|"))
		if (err != nil) != lost || lost && !strings.Contains(err.Error(), "quotes") {
			t.Errorf("%s: %v", data, err)
		}
	}
}
