package sim

import (
	"slices"
	"testing"
)

func TestAFloodLosesOnlyItsOwn(t *testing.T) {
	var b backlog
	flooder, honest := new(link), new(link)
	for range 10_000 {
		b.add(event{link: flooder, parcel: &parcel{size: 100}})
	}
	b.add(event{link: honest, parcel: &parcel{size: 100}})
	var seen []event
	for len(b.queue) > 0 {
		seen = b.burst(seen)
	}
	at := slices.IndexFunc(seen, func(e event) bool { return e.link == honest })
	if at != maxBurst+1 || len(seen) > maxBurst+2+ampleRoom/(100+messageCost)+1 || b.bytes != 0 || len(b.apart) != 0 {
		t.Errorf("the honest message was number %d of %d, and %d bytes are left", at, len(seen), b.bytes)
	}
}
