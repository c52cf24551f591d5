package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// mayPutBack has every change taken as if it were forced.
func mayPutBack(n *network) { n.config.Policy.Off = true }

func writesSerial(serial uint32) snapshot.Change {
	return parseChange(fmt.Sprint("serial ", serial), fmt.Sprintf("replace test. 60 SOA a.test. b.test. %d 1 1 1 1", serial))
}

func (n *network) hasHighestSerial(want uint32) {
	n.t.Helper()
	n.recovers()
	for _, r := range n.running() {
		if n.must(n.call(r, r.CatchUp)); !r.Serial().Given || r.Serial().Highest != want {
			n.t.Errorf("the order is %+v, and the highest serial should be %d", r.Serial(), want)
		}
	}
}

func TestTheHighestSerialOutlastsTheDisksOfAllTheReplicas(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack, withRealKeys)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	if order := n.leader().Serial(); order.Given {
		t.Errorf("no serial was put back, and the order is %+v", order)
	}
	old := n.backUpAll()
	n.must(n.confirm(n.followers()[0], writesSerial(700)))
	n.restoreAll(old)
	n.hasHighestSerial(900)
	n.rebuild()
	n.must(n.confirm(n.leader(), writesSerial(600)))
	n.hasHighestSerial(900)

	r, before := n.followers()[0], n.leader().Serial()
	n.must(n.call(r, func(done func(error)) { r.SetHighestSerial(5, orders.NoServer, done) }))
	if err := n.call(r, func(done func(error)) { r.NoteSerial(before, orders.Serial{Given: true, Highest: 901}, done) }); err == nil {
		t.Error("a late note has replaced the operator's order")
	}
	n.rebuild()
	n.hasHighestSerial(5)
	if n.must(n.confirm(n.leader(), writesSerial(500))); n.leader().Serial().Resets != 1 {
		t.Errorf("after one order by an operator: %+v", n.leader().Serial())
	}
}

func TestASerialIsNotPutBackUntilTheWitnessesKeepTheOld(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Escrow); return is }
	if err := n.submit(n.leader(), writesSerial(700)); !errors.Is(err, authority.ErrUnavailable) || n.numberOf(writesSerial(700)) != 0 {
		t.Fatalf("without an escrow: %v", err)
	}
	n.insist(parseChange("another", "advance test."))

	n.drop = nil
	n.kill(n.followers()[0]) // a put-back needs no more replicas than any change
	n.insist(writesSerial(700))
	n.hasHighestSerial(901)
}

func TestASerialIsPutBackInABusyZone(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	outcome := errors.New("no answer")
	for i := range 800 {
		c := parseChange(fmt.Sprint("advance ", i), "advance test.")
		if i == 100 {
			c = writesSerial(7)
		}
		n.followers()[0].offer(c, func(err error) {
			if n.expect(c, err); i == 100 {
				outcome = err
			}
		})
		n.Run(5 * time.Millisecond)
	}
	n.must(outcome)
}

func TestAPutBackThatCannotBeEscrowedHoldsUpOtherChangesOnlyForAWhile(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Escrow); return is }
	var repeat func(error)
	r := n.leader()
	repeat = func(error) { r.offer(writesSerial(700), func(err error) { repeat(err) }) }
	repeat(nil)
	n.Run(time.Second)
	n.insist(n.change("takedown"))
	repeat, n.drop = func(error) {}, nil
	n.insist(writesSerial(700))
}

func TestAWaitingChangePutsNoSerialBackAfterADraftOfAnotherLeader(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack, func(n *network) { n.loss = 0 })
	n.untilPhase(500 * time.Millisecond)
	deposed, others := n.leader(), n.followers()
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return (from == others[0].peer || from == others[1].peer) != (to == others[0].peer || to == others[1].peer)
	}
	deposed.Submit(writesSerial(900), func(error) {})
	n.Wake(deposed.peer)
	n.acked = append(n.acked, writesSerial(900))
	n.Run(2 * time.Second)
	r := n.leader()
	n.must(n.call(r, func(done func(error)) { r.offer(writesSerial(700), done) }))
	n.kill(n.replicas...)
	n.drop = nil
	n.start(n.replicas...)
	n.awaitPublished(writesSerial(900), 10*time.Second)
	n.insist(writesSerial(700))
	n.hasHighestSerial(900)
}
