package full_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// F1121: a deposit reaches only some witnesses, and the replicas lose their disks. In the search 30% are silent,
// which leaves a threshold, and a quarter deny it. All of those are among its keepers.
func TestASearchInALargeRosterFindsTheCertificateThatWasServed(t *testing.T) {
	for _, witnesses := range []int{101, 400} {
		hideKeepers(t, witnesses, 0)
		hideKeepers(t, witnesses, 1)
	}
}

// hideKeepers plays that with so many keepers besides.
func hideKeepers(t *testing.T, witnesses, besides int) {
	silent, liars := witnesses*3/10, witnesses/4
	defer func(usual *testnet.Network) { network = usual }(network)
	network = testnet.New(witnesses, witnesses-silent)
	p := newPair()
	var keepers []core.Peer
	p.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, deposit := m.(*wire.Deposit); deposit && !slices.Contains(keepers, to) {
			if len(keepers) == silent+liars+besides {
				return nil, 0
			}
			keepers = append(keepers, to)
		}
		return m, time.Millisecond
	}
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	testnet.Must(0, p.log.Ledger.Publish([]*ledger.Tip{tip}, network.CertifyBy(tip.Checkpoint, p.Wall().UnixMilli(), 0, witnesses-silent)))
	p.close(tip.Checkpoint, witnesses)
	if p.Run(time.Second); besides > 0 {
		p.holds(t, leader, 1, 1)
	}
	p.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if d, answer := m.(*wire.Deposits); answer && slices.Contains(keepers[:min(len(keepers), silent+liars)], from) {
			if slices.Index(keepers, from) < silent {
				return nil, 0
			}
			m = &wire.Deposits{Nonce: d.Nonce}
		}
		return m, time.Millisecond
	}
	p.servesAfterLosingAll(t)
	p.holds(t, leader, 1, 1)
}
