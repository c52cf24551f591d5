package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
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
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeStrangers()
	n.Run(100 * time.Second)
	served := n.justAfterAFull()
	n.approveAll(next)
	n.await(10*time.Second, "the handover", n.hasHandedOver)
	n.fullsFlow(4 * time.Second)
	wiped := n.leader()
	n.wipe(wiped)
	n.start(wiped)
	n.servesAgain(served, time.Minute)
}

func TestAHandoverThatWaitsThroughARebuildComes(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeStrangers()
	n.Run(200 * time.Second)
	n.approveAll(next)
	n.loseAllReplicas()
	n.await(3*time.Minute, "the handover", n.hasHandedOver)
}
