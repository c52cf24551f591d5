package resolver

import (
	"maps"
	"slices"
	"testing"
)

func FuzzPins(f *testing.F) {
	for _, seed := range []string{"", "Log.TLD.=192.0.2.10, log.tld=2001:db8::10,b.tld=192.0.2.1\r", "log.tld", "=,"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		pins, err := ParsePins(text)
		if err != nil {
			return
		}
		again, err := ParsePins(pins.String())
		if err != nil || !maps.EqualFunc(pins, again, slices.Equal) {
			t.Errorf("%v is read back as %v, %v", pins, again, err)
		}
	})
}
