package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// proposeStrangers proposes a roster in which nobody stays, and starts its witnesses.
func (n *network) proposeStrangers() *testnet.Network {
	r, old, more := n.leader(), n.keys.Roster, testnet.Generation(2, 8, 6)
	next := &testnet.Network{
		Roster: testnet.Must(old.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, n.keys.Authority.Verifier(), 3, more.Roster.Listings()[4:]))),
		Keys:   more.Keys[4:], TransportKeys: more.TransportKeys[4:],
	}
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	for i := range next.Roster.Witnesses {
		n.startWitness(next, i)
	}
	return next
}

func (n *network) approveAll(next *testnet.Network) {
	for i := range n.keys.Roster.Threshold {
		n.must(n.approve(n.leader(), i, i, next.Roster))
	}
}

func (n *network) hasHandedOver() bool {
	return n.leader() != nil && n.leader().Status().Generation == 2
}

// loseAllButTheNewcomers stops the retired witnesses, and rebuilds from no replica's disk.
func (n *network) loseAllButTheNewcomers(next *testnet.Network) {
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.publishes(2, 5*time.Second)
	n.stopTheFirstRoster()
	n.config.Later = next.Roster
	n.loseAllReplicas()
}

func TestFullCertificatesOutlastAHandoverInWhichNobodyStays(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeStrangers()
	n.Run(100 * time.Second)
	served := n.justAfterAFull()
	n.approveAll(next)
	n.loseAllButTheNewcomers(next)
	n.servesAgain(served, time.Minute)
}

func TestAHandoverThatWaitsThroughARebuildWaitsForTheFullCertificatesToo(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeStrangers()
	n.Run(200 * time.Second)
	served := n.justAfterAFull()
	n.approveAll(next)
	n.loseAllReplicas()
	n.await(3*time.Minute, "the handover", n.hasHandedOver)
	n.servesAgain(served, time.Minute)
}

func TestFullCertificatesOutlastTwoHandoversOfHalfEach(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	n.Run(200 * time.Second)
	served, first, more := n.justAfterAFull(), n.keys, testnet.Generation(2, 8, 6)
	for generation := uint64(2); generation <= 3; generation++ {
		old, r, from := n.keys, n.leader(), 2*int(generation)
		listings := slices.Concat(old.Roster.Listings()[2:], more.Roster.Listings()[from:from+2])
		next := &testnet.Network{
			Authority: old.Authority,
			Roster:    testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, generation, old.Authority.Verifier(), 3, listings))),
			Keys:      slices.Concat(old.Keys[2:], more.Keys[from:from+2]), TransportKeys: slices.Concat(old.TransportKeys[2:], more.TransportKeys[from:from+2]),
		}
		n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
		n.keys = first
		n.startWitness(next, 2)
		n.startWitness(next, 3)
		n.keys = old
		n.approveAll(next)
		n.await(2*time.Minute, "the handover", func() bool { return r.Status().Generation == generation })
		n.keys = next
	}
	n.publishes(2, 5*time.Second)
	n.config.Later, n.keys = n.keys.Roster, first
	for i := range first.Roster.Witnesses {
		n.Kill(core.Witness(first.Roster, i))
	}
	n.loseAllReplicas()
	n.servesAgain(served, 2*time.Minute)
}

// At first only a quarter of them keep any. Meanwhile the log goes on, and the leader changes.
func TestAHandoverInWhichNobodyStaysWaitsForTheDeposits(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeStrangers()
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		i, newcomer := next.Roster.Index(string(from))
		_, deposited := m.(*wire.Deposited)
		return deposited && newcomer && i > 0
	}
	n.approveAll(next)
	if n.Run(20 * time.Second); n.hasHandedOver() {
		t.Fatal("it has handed over")
	}
	n.fullsFlow(4 * time.Second)
	n.kill(n.leader())
	n.Kill(core.Witness(next.Roster, 3))
	n.drop = nil
	n.await(30*time.Second, "the handover", n.hasHandedOver)
}
