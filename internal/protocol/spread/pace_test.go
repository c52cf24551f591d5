package spread

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

const (
	crowd     = 2000
	firstWave = crowd * atOncePercent / 100
)

// offerToTheSilent offers batches once a second, under these delays, to witnesses that never
// answer. It returns how many have been offered each.
func offerToTheSilent(n *network, batches []cosign.Digest, delays ...time.Duration) (offered []int) {
	var routes Routes
	for i := range crowd {
		routes.Witnesses = append(routes.Witnesses, wire.Contact{Name: fmt.Sprint("silent", i)})
	}
	for _, routes.Delay = range delays {
		for _, d := range batches {
			n.nodes[leader].Offer(d, routes)
		}
		n.Wake(leader)
		n.Run(time.Second)
	}
	for _, d := range batches {
		offered = append(offered, len(n.nodes[leader].find(d).offer.takers))
	}
	return offered
}

func TestStrainSlowsTheOffers(t *testing.T) {
	n, delays := newNetwork(0, Config{}), make([]time.Duration, 10)
	for i := range delays[1:] {
		delays[1+i] = time.Second
	}
	if offered := offerToTheSilent(n, []cosign.Digest{n.digest}, delays...)[0]; offered <= firstWave || offered > firstWave+200 {
		t.Errorf("%d witnesses were offered the batch", offered)
	}
}

func TestABatchBeginsSlowlyUnderStrain(t *testing.T) {
	n := newNetwork(0, Config{})
	if offered := offerToTheSilent(n, []cosign.Digest{n.digest}, time.Second)[0]; offered < seeds || offered > 100 {
		t.Errorf("%d witnesses were offered the batch", offered)
	}
}

func TestBatchesShareOnePace(t *testing.T) {
	n := newNetwork(0, Config{})
	offered := offerToTheSilent(n, []cosign.Digest{n.digest, n.nodes[leader].Put([]byte("another"))}, 0, 0)
	if offered[0] != firstWave || offered[1] != seeds {
		t.Errorf("they were offered to %v witnesses", offered)
	}
}

func TestRepeatsGiveWayToALaterBatch(t *testing.T) {
	n := newNetwork(0, Config{})
	calm := make([]time.Duration, 14) // long enough for all to have been offered the first
	offerToTheSilent(n, []cosign.Digest{n.digest}, calm...)
	offered := offerToTheSilent(n, []cosign.Digest{n.digest, n.nodes[leader].Put([]byte("another"))}, calm[:4]...)
	if offered[1] < firstWave-seeds {
		t.Errorf("the later batch was offered to %d witnesses", offered[1])
	}
}

func TestThePaceRecoversFromStrain(t *testing.T) {
	n := newNetwork(0, Config{})
	offerToTheSilent(n, []cosign.Digest{n.digest}, append([]time.Duration{time.Second}, make([]time.Duration, 7)...)...)
	if atOnce := n.nodes[leader].pace.atOnce; atOnce != firstWave {
		t.Errorf("only %d may fetch at once", atOnce)
	}
}

func TestAnOfferThatIsNotRenewedEnds(t *testing.T) {
	n := newNetwork(0, Config{})
	offerToTheSilent(n, []cosign.Digest{n.digest}, 0)
	n.Run(keptFor / 2)
	if s := n.nodes[leader]; s.fetching() > 0 || len(s.find(n.digest).offer.takers) != firstWave {
		t.Errorf("%d offers are open, of %d", s.fetching(), len(s.find(n.digest).offer.takers))
	}
}

func TestThePaceGrowsByNoMoreThanHalfAtATime(t *testing.T) {
	var p pace
	routes, now := Routes{Witnesses: make([]wire.Contact, crowd), Delay: time.Second}, time.Unix(0, 0)
	p.adjust(routes, now)
	routes.Delay = 0
	for range 12 {
		before := p.atOnce
		for range 3 { // each of several batches renews its offer
			now = now.Add(easesEvery / 3)
			p.adjust(routes, now)
		}
		if p.atOnce > min(before*3/2, firstWave) {
			t.Fatalf("it grew from %d to %d", before, p.atOnce)
		}
	}
	if p.atOnce != firstWave {
		t.Errorf("it grew only to %d", p.atOnce)
	}
}

func TestAnOlderBatchKeepsSomeRepeats(t *testing.T) {
	n := newNetwork(0, Config{})
	calm := make([]time.Duration, 14) // long enough for all to have been offered the first
	offerToTheSilent(n, []cosign.Digest{n.digest}, calm...)
	offerToTheSilent(n, []cosign.Digest{n.digest, n.nodes[leader].Put([]byte("another"))}, calm[:5]...)
	if o := n.nodes[leader].find(n.digest).offer; len(o.takers) != crowd || len(o.fetching) != seeds {
		t.Errorf("of %d that were offered the older batch, %d have a repeat", len(o.takers), len(o.fetching))
	}
}
