package ballot

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

func TestWhatAPromiseAdmits(t *testing.T) {
	var none wire.Ballot
	old, a, b, c := wire.Ballot{Count: 1 << 40}, wire.Ballot{Generation: 1, Count: 1}, wire.Ballot{Generation: 1, Count: 2}, wire.Ballot{Generation: 1, Count: 3}
	led := Promise{}.Claimed(a, none)
	for story, s := range map[string]struct {
		Promise
		admits [4]bool // old, a, b and c
	}{
		"nothing yet":                        {Promise{}, [4]bool{true, true, true, true}},
		"a claim":                            {led, [4]bool{false, true, true, true}},
		"a rival's claim":                    {led.Claimed(b, none), [4]bool{false, false, true, true}},
		"a draft without its claim":          {led.Kept(c), [4]bool{false, false, false, true}},
		"a renewal":                          {led.Claimed(c, a), [4]bool{false, true, false, true}},
		"a renewal, repeated":                {led.Claimed(c, a).Claimed(c, a), [4]bool{false, true, false, true}},
		"a draft of the spared ballot":       {led.Claimed(c, a).Kept(a), [4]bool{false, true, false, true}},
		"a draft of the renewal":             {led.Claimed(c, a).Kept(c), [4]bool{false, false, false, true}},
		"a renewal, repeated after that":     {led.Claimed(c, a).Kept(c).Claimed(c, a), [4]bool{false, false, false, true}},
		"a renewal after a rival's claim":    {led.Claimed(b, none).Claimed(c, a), [4]bool{false, false, false, true}},
		"a rival's claim after a renewal":    {led.Claimed(b, a).Claimed(c, none), [4]bool{false, false, false, true}},
		"a renewal of a ballot of version 6": {Promise{}.Claimed(a, old), [4]bool{false, true, true, true}},
	} {
		if got := [4]bool{s.Admits(old), s.Admits(a), s.Admits(b), s.Admits(c)}; got != s.admits {
			t.Errorf("%s: it admits %v, and should %v", story, got, s.admits)
		}
	}
}

func TestNoCountIsAboveTheClock(t *testing.T) {
	now := time.UnixMilli(1000)
	if !Possible(wire.Ballot{Count: 1000}, now) || Possible(wire.Ballot{Count: 1001}, now) || Possible(wire.Ballot{Count: 1}, time.UnixMilli(-1)) {
		t.Error("the bound is not the clock")
	}
}
