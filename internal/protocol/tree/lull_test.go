package tree

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

func TestLullEndsBeforeARoundCan(t *testing.T) {
	const ms = time.Millisecond
	began := time.Unix(1000, 0)
	small, large := &wire.Proposal{}, &wire.Proposal{Changes: make([]byte, largeProposal)}
	past := func(took time.Duration) *round { return &round{proposal: small, done: true, took: took} }
	for name, c := range map[string]struct {
		earlier []*round
		last    round
		want    time.Duration // after the last began; 0 for no lull
	}{
		"by the quickest":        {[]*round{past(300 * ms), past(200 * ms), past(400 * ms)}, round{proposal: small}, 180 * ms},
		"after the threshold":    {[]*round{past(300 * ms)}, *past(200 * ms), 400 * ms},
		"slow, and far short":    {[]*round{past(200 * ms)}, round{proposal: small, count: 600, grewAt: began.Add(250 * ms)}, 270 * ms},
		"nothing to go by":       {nil, round{proposal: small}, 0},
		"an earlier one is open": {[]*round{past(200 * ms), {proposal: small}}, round{proposal: small}, 0},
		"large":                  {[]*round{past(200 * ms)}, round{proposal: large}, 0},
		"a star":                 {[]*round{past(200 * ms)}, round{proposal: small, star: true}, 0},
		"alarmed":                {[]*round{past(200 * ms)}, round{proposal: small, alarmed: true}, 0},
	} {
		c.last.began = began
		got := (&Root{roster: &cosign.Roster{Threshold: 1000}, rounds: append(c.earlier, &c.last)}).Lull()
		if c.want == 0 && !got.IsZero() || c.want > 0 && got.Sub(began) != c.want {
			t.Errorf("%s: the lull ends after %v, want %v", name, got.Sub(began), c.want)
		}
	}
}
