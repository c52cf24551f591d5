package zone

import (
	"strings"
	"testing"
)

// F2642
func TestABareCounterAfterAnOffsetIsRefused(t *testing.T) {
	for pattern, want := range map[string]string{"ns${10}.pop$": "", "ns${10}.pop${0}": "ns11.pop1", "ns$.pop${10}": "ns1.pop11", "${0,2}-$": "01-1"} {
		if text, err := substitute(pattern, 1); want == "" && (err == nil || !strings.Contains(err.Error(), "${0}")) || want != "" && (text != want || err != nil) {
			t.Errorf("%s: %q, %v", pattern, text, err)
		}
	}
}
