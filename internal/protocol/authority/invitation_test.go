package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

func withForgetfulReplicas(n *network) {
	n.config.Ledger = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 2000}}
}

// isRefused reports whether a transport would refuse what one witness sends to another.
func (n *network) isRefused(from, to core.Peer) bool {
	return !from.IsReplica() && !to.IsReplica() &&
		!slices.ContainsFunc(n.Admitted(to), func(r *cosign.Roster) bool { _, listed := r.Index(string(from)); return listed })
}

// Only the witnesses in office keep everything.
func TestANewcomerThatWasAwayLongerThanAnyTrailCatchesUp(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, withForgetfulReplicas)
	next, away := n.proposeStrangers(), false
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		_, isNew := next.Roster.Index(string(from))
		return isNew && away || n.isRefused(from, to)
	}
	n.Run(10 * time.Second)
	away = true
	n.Run(150 * time.Second)
	away = false
	n.approveAll(next)
	n.await(time.Minute, "the handover", n.hasHandedOver)

	n.config.Ledger = ledger.Config{} // the closing audit reads the whole log
	n.drop = nil
	n.loseAllReplicas()
	n.Run(time.Minute)
}

// No disk is lost before the handover: the retired witnesses are all that had the history.
func TestNewcomersFetchTheHistoryThatOnlyWitnessesHave(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, withForgetfulReplicas, func(n *network) { n.far = 50 })
	n.Run(200 * time.Second)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return n.isRefused(from, to) }
	next := n.proposeStrangers()
	n.approveAll(next)
	n.await(3*time.Minute, "the handover", n.hasHandedOver)
	n.config.Ledger = ledger.Config{}
	n.hasTheFirstCertificateAfterTheWorst(next)
}
