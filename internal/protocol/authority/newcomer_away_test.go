package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func withForgetfulReplicas(n *network) {
	n.config.Ledger = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 2000}}
}

// isRefused reports whether a transport would refuse what one witness sends to another.
func (n *network) isRefused(from, to core.Peer) bool {
	return !from.IsReplica() && !to.IsReplica() &&
		!slices.ContainsFunc(n.Admitted(to), func(r *cosign.Roster) bool { _, listed := r.Index(string(from)); return listed })
}

// handsOverAfterAnAbsence sets away for longer than a replica keeps the log, and then expects next to take office.
func (n *network) handsOverAfterAnAbsence(next *testnet.Network, away *bool) {
	n.Run(10 * time.Second)
	*away = true
	n.Run(150 * time.Second)
	*away = false
	n.must(n.abandonHistory(n.leader(), next.Roster.ID()))
	n.approveAll(next)
	n.await(time.Minute, "the handover", n.hasHandedOver)

	n.config.Ledger = ledger.Config{} // the closing audit reads the whole log
	n.drop = nil
	n.loseAllReplicas()
	n.Run(time.Minute)
}

// Only the witnesses in office keep everything.
func TestANewcomerThatWasAwayLongerThanAnyReplicaKeepsCatchesUp(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, withForgetfulReplicas)
	next, away := n.proposeStrangers(), false
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		_, isNew := next.Roster.Index(string(from))
		return isNew && away || n.isRefused(from, to)
	}
	n.handsOverAfterAnAbsence(next, &away)
}

// It has lost its keys, and the next roster, which needs all four, gives it new ones.
func TestAWitnessWithNewKeysThatWasAwayLongerThanAnyReplicaKeepsCatchesUp(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, withForgetfulReplicas)
	r, old, next := n.leader(), n.keys, testnet.Generation(2, 4, 4)
	listings := slices.Concat(old.Roster.Listings()[:3], next.Roster.Listings()[3:])
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 4, listings)))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	rekeyed, away := core.Witness(next.Roster, 3), false
	hasItsKey := func(r *cosign.Roster) bool {
		i, listed := r.Index(string(rekeyed))
		return listed && r.Witnesses[i].TransportKey.Equal(listings[3].TransportKey)
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		other := to
		if to == rekeyed {
			other = from
		}
		return (from == rekeyed || to == rekeyed) && (away || !slices.ContainsFunc(n.Admitted(other), hasItsKey))
	}
	n.Kill(rekeyed)
	n.startWitness(next, 3)
	n.handsOverAfterAnAbsence(next, &away)
}
