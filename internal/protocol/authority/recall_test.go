package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
)

var (
	generous = ledger.Limits{Age: 90 * 24 * time.Hour, Bytes: 20e9}
	tiny     = ledger.Limits{Age: 10 * time.Second}
)

// limitReplicas gives limits to the replicas that start from now on. They always keep 8 statements, and jump over 16.
func (n *network) limitReplicas(limits ledger.Limits) {
	n.config.Ledger.SaveEvery, n.config.Ledger.Limits, n.config.Far = 8, limits, 16
}

// liftLimits gives every replica the whole log again, which the closing audit reads.
func (n *network) liftLimits() {
	n.config.Ledger.Limits = ledger.Limits{}
	n.loseAllReplicas()
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

func TestARebuildWithLimitsRecognisesTheRepeatsOfAnHour(t *testing.T) {
	rebuildRecognisesARepeat(t, newNetwork(t, 3), generous)
}

func TestARebuildWithoutRoomForAnHourRecognisesItsRepeats(t *testing.T) {
	n := newNetwork(t, 3)
	rebuildRecognisesARepeat(t, n, tiny)
	n.liftLimits()
}

func rebuildRecognisesARepeat(t *testing.T, n *network, limits ledger.Limits) {
	first, later := n.change("a"), n.change("a")
	n.insist(first)
	n.insist(later)
	number := n.awaitPublished(first, 5*time.Second)
	n.publishes(60, 2*time.Minute)
	n.limitReplicas(limits)
	n.loseAllReplicas()
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
	n.insist(first)
	if again := n.awaitPublished(first, 10*time.Second); again != number {
		t.Errorf("it was in statement %d, and is in %d too, where it undoes a later change", number, again)
	}
}

func TestAReplicaTakesTheFullCertificatesOfWhatItHasNoRoomFor(t *testing.T) {
	n := newNetwork(t, 3)
	n.publishes(60, 2*time.Minute)
	served, r := n.justAfterAFull(), n.followers()[0]
	n.limitReplicas(tiny)
	n.wipe(r)
	n.start(r)
	n.servesAgain(served, time.Minute)
	if floor := r.Ledger().Floor(); floor < 20 {
		t.Errorf("it keeps the statements from %d on, which is too many for this test", floor)
	}
	n.kill(r) // the closing audit reads the whole log
}
