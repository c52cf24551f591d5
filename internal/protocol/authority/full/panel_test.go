package full_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// L18 of the threat model. A deposit reaches 55 witnesses of 101, and the replicas lose their disks.
// In the search 30 of those keepers are silent, which leaves a threshold, and 25 deny it, which is under a quarter.
func TestBugASearchInALargeRosterMissesTheCertificateThatWasServed(t *testing.T) {
	if knownbug.Open(t, "F1121") {
		return
	}
	const witnesses, silent, liars = 101, 30, 25
	defer func(usual *testnet.Network) { network = usual }(network)
	network = testnet.New(witnesses, witnesses-silent)
	p := newPair()
	var keepers []core.Peer
	p.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, deposit := m.(*wire.Deposit); deposit && !slices.Contains(keepers, to) {
			if len(keepers) == silent+liars {
				return nil, 0
			}
			keepers = append(keepers, to)
		}
		return m, time.Millisecond
	}
	tip := testnet.Must(p.log.Ledger.Head().Next(nil, nil, nil))
	testnet.Must(0, p.log.Ledger.Publish([]*ledger.Tip{tip}, network.CertifyBy(tip.Checkpoint, p.Wall().UnixMilli(), 0, witnesses-silent)))
	p.close(tip.Checkpoint, witnesses)
	p.Run(time.Second)
	p.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if d, answer := m.(*wire.Deposits); answer && slices.Contains(keepers, from) {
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
