package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/snapshot"
)

// F2711: the heir drops a change, and dies when its plan has reached the third replica, and its feed has not.
func TestALeaderThatDropsAChangeAndDiesLeavesTheLaterOnes(t *testing.T) {
	o := newOverwriting(t)
	old, held := o.leader(), o.drop
	o.second.Edits = append(o.second.Edits, o.change("a7").Edits...) // so it waits behind the batch
	o.must(o.offerWith(old, nil, o.second))
	o.kill(old)
	o.drop = func(from, to core.Peer, m wire.Message) bool {
		_, feeds := m.(*wire.Taken)
		return feeds || held(from, to, m)
	}
	heir := o.leader()
	o.Run(1500 * time.Millisecond)
	o.kill(heir)
	o.start(old)
	o.drop, o.unaudited = nil, true
	if o.Run(30 * time.Second); o.numberOf(o.second) == 0 {
		t.Error("a change had a 202, and is dropped, though most replicas have run that had it on disk")
	}
	if o.numberOf(o.first) != 0 {
		t.Error("the change that was dropped is published")
	}
}

// failBeforeABatch kills the leader. Its heir drops the first change, takes the second, and dies while its gate examines a batch.
func (o overwriting) failBeforeABatch(batch snapshot.Change) (old, heir *replica) {
	old = o.leader()
	o.must(o.offerWith(old, nil, o.second))
	o.must(o.offerWith(old, nil, batch))
	o.kill(old)
	for _, r := range o.running() {
		r.gateTime = 500 * time.Millisecond
	}
	o.drop = func(_, _ core.Peer, m wire.Message) bool { _, claims := m.(*wire.Claim); return claims } // after a renewal, the next leader would suspect a stray feed
	heir = o.leader()
	o.Run(250 * time.Millisecond) // it is examining the batch that they all wait behind
	heir.gateTime = time.Minute
	if o.Run(3 * time.Second); heir.Place(o.second.ID).Serial == 0 && o.numberOf(o.second) == 0 || heir.Place(batch.ID).Serial != 0 || o.numberOf(batch) != 0 {
		o.t.Fatal("the heir is not between the two")
	}
	o.kill(heir)
	heir.gateTime, o.drop = 0, nil
	return old, heir
}

func TestALeaderThatDropsAChangeAndDiesLeavesThoseThatItHasNotJudged(t *testing.T) {
	o := newOverwriting(t)
	batch := o.largeChange("b")
	o.start(o.failBeforeABatch(batch))
	o.awaitPublished(batch, 20*time.Second)
	o.acked = append(o.acked, batch)
	o.endsWithTheSecond(t)
}

// The third replica leads next, and never meets the dropped change. The old leader brings that back, and outlives it.
func TestADroppedChangeDoesNotComeBackAfterALeaderThatNeverHadIt(t *testing.T) {
	o := newOverwriting(t)
	batch := o.largeChange("b")
	old, _ := o.failBeforeABatch(batch)
	third := o.running()[0]
	third.gateTime = time.Minute
	o.publishes(3, 20*time.Second)
	o.start(old)
	o.Run(3 * time.Second)
	o.kill(third)
	o.awaitPublished(batch, 20*time.Second)
	o.acked = append(o.acked, batch)
	o.endsWithTheSecond(t)
}

// F2711: the heir drops a change and takes the next. The gate lets a third wait, so the heir publishes what it has. Then it dies.
func TestBugALeaderThatDropsAChangeAndPutsOffAnotherTakesThatWithIt(t *testing.T) {
	if knownbug.Open(t, "F2711", "a change had a 202, and is dropped") {
		return
	}
	o := newOverwriting(t)
	old, putBack := o.leader(), writesSerial(700)
	putBack.Edits = append(putBack.Edits, o.change("a7").Edits...)
	o.must(o.offerWith(old, nil, o.second))
	o.must(o.offerWith(old, nil, putBack))
	o.kill(o.replicas...)
	o.drop = func(_, _ core.Peer, m wire.Message) bool { _, escrows := m.(*wire.Escrow); return escrows }
	o.start(o.replicas...)
	o.awaitPublished(o.second, 20*time.Second)
	o.kill(o.leader())
	o.drop, o.unaudited = nil, true
	if o.Run(30 * time.Second); o.numberOf(putBack) == 0 {
		t.Error("a change had a 202, and is dropped, though most replicas have run that had it on disk")
	}
}
