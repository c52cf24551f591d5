package full_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A farStandby notes each offer of a full certificate. Its answer is still on its way.
type farStandby struct {
	clock  core.Clock
	offers []time.Time
}

func (s *farStandby) Receive(_ core.Peer, m wire.Message) {
	if _, ok := m.(*wire.Full); ok {
		s.offers = append(s.offers, s.clock.Now())
	}
}

func (s *farStandby) Wake() time.Time { return core.Never }

// The transport repeats what is lost, and has only eight messages under way to a peer. Copies only hold up what follows them.
func TestAFarStandbyIsOfferedACertificateOnceInARoundTrip(t *testing.T) {
	const roundTrip = 220 * time.Millisecond
	p, far := newPair(), new(farStandby)
	p.Start(standby, nil, func(env core.Env) core.Machine {
		far.clock = env.Clock
		return far
	})
	p.play(1, 10)
	if len(far.offers) == 0 {
		t.Fatal("the certificate was never offered")
	}
	times := 0
	for _, at := range far.offers {
		if at.Sub(far.offers[0]) < roundTrip {
			times++
		}
	}
	if times > 1 {
		t.Errorf("the certificate was offered %d times before an answer could come", times)
	}
}
