package directory

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

const next = wire.Oldest + 1

// claiming returns a server of 2,000 witnesses, of which so many have said that they
// speak the next version, and so many that they do not.
func claiming(n *network, have, lack int) *Server {
	n.startServer(0)
	for i := range have + lack {
		claim(n, i, i < have)
	}
	return n.servers[0]
}

func claim(n *network, witness int, hasNext bool) {
	from := core.Witness(n.Roster, witness)
	hello := &wire.Hello{Contact: wire.Contact{Name: string(from), Address: "somewhere"}, Release: wire.Release{Version: wire.Oldest}}
	if hasNext {
		hello.Release.Version = next
	}
	n.servers[0].Receive(from, hello)
}

func TestLiarsCannotForceAVersion(t *testing.T) {
	n := newIdleNetwork(2000, 1400)
	for _, c := range []struct {
		story      string
		have, lack int
		want       int
	}{
		{"all have it", 2000, 0, next},
		{"a quarter are down, and the rest have it", 1500, 0, next},
		{"50 lack it", 1950, 50, next},
		{"51 lack it", 1949, 51, wire.Oldest},
		{"500 liars and 1,000 others claim it", 1500, 500, wire.Oldest},
		{"only the liars have been heard yet", 500, 0, wire.Oldest},
	} {
		if got := claiming(n, c.have, c.lack).Common(next); got != c.want {
			t.Errorf("%s: version %d, want %d", c.story, got, c.want)
		}
	}
	if got := claiming(n, 2000, 0).Common(wire.Oldest); got != wire.Oldest {
		t.Errorf("a replica lacks it: version %d", got)
	}
}

// Whatever 500 liars say, the honest who understand the version in use are enough.
func TestLiarsCannotLeaveTooFewToSign(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newIdleNetwork(2000, 1400)
	for upgraded := 0; upgraded <= 1500; upgraded += 25 {
		for claimers := 0; claimers <= 500; claimers += 250 { // the other liars are silent
			if claiming(n, upgraded+claimers, 1500-upgraded).Common(next) == next && upgraded < 1450 {
				t.Errorf("it is in use, though only %d honest witnesses have it", upgraded)
			}
		}
	}
}

func TestTheVersionRisesOnlyAsFarAsWasPossibleThroughout(t *testing.T) {
	for _, possible := range [][]int{{next + 1, next + 1, next + 1}, {next, next + 1, next + 1}, {next + 1, next, next + 1}, {next + 1, next + 1, next}} {
		var version Switch
		for i, p := range possible {
			version.Follow(p, time.Unix(0, 0).Add(time.Duration(i)*riseAfter/2))
		}
		if version.InUse() != slices.Min(possible) {
			t.Errorf("version %d, after %v were possible", version.InUse(), possible)
		}
	}
}

func TestARollbackTakesTheVersionBackAtOnce(t *testing.T) {
	n := newIdleNetwork(2000, 1400)
	s, now := claiming(n, 1950, 50), time.Unix(0, 0)
	var version Switch
	for i, want := range []int{wire.Oldest, wire.Oldest, next, next} {
		if version.Follow(s.Common(next), now.Add(time.Duration(i)*riseAfter/2)); version.InUse() != want {
			t.Fatalf("version %d after %d halves of riseAfter", version.InUse(), i)
		}
	}
	claim(n, 0, false)
	if !version.Follow(s.Common(next), now.Add(2*riseAfter)) || version.InUse() != wire.Oldest {
		t.Errorf("version %d after a 51st witness was rolled back", version.InUse())
	}
	claim(n, 0, true)
	if version.Follow(s.Common(next), now.Add(2*riseAfter)) {
		t.Error("it rose again without waiting")
	}
}
