package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// newDelivering returns a network whose drafts go through the relays, between two ticks.
func newDelivering(t *testing.T) *network {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(110, 77) })
	n.await(20*time.Second, "a delivery", func() bool { return n.leader().View().Counters.Deliveries > 1 })
	n.untilPhase(400 * time.Millisecond)
	return n
}

// changeOfPackets returns a change that is several packets long.
func (n *network) changeOfPackets() snapshot.Change {
	var names []string
	for i := range 12 {
		names = append(names, fmt.Sprint("name", i))
	}
	return n.change(names...)
}

// rewrite has forge see each message on its way.
func (n *network) rewrite(forge func(from, to core.Peer, m wire.Message) wire.Message) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		return n.path(from, to, forge(from, to, m))
	}
}

func TestAQuietZonesChangesRideThroughTheRelays(t *testing.T) {
	n := newDelivering(t)
	asks, symbols := 0, 0
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodge:
			if from.IsReplica() {
				asks++
			}
		case *wire.Symbol:
			symbols++
		case *wire.Proposal:
			if size := len(wire.Encode(m)); size > wire.OnePacket {
				t.Errorf("a proposal has %d bytes", size)
			}
		}
		return false
	}
	for range 5 {
		next, c := n.head()+1, n.changeOfPackets()
		n.must(n.confirm(n.leader(), c))
		if got := n.numberOf(c); got != next {
			t.Fatalf("the change is in statement %d, and not in %d", got, next)
		}
		n.untilPhase(700 * time.Millisecond) // after the last cut
	}
	if asks > 20 || symbols > 0 {
		t.Errorf("the leader has sent %d drafts itself, and the stream %d symbols", asks, symbols)
	}
}

// The relays pass on no draft, and report the tags of the draft before. The leader's own asks are lost.
func TestRelaysCannotMakeUpKeepers(t *testing.T) {
	n := newDelivering(t)
	last := map[core.Peer][]wire.MemberTag{}
	n.rewrite(func(from, _ core.Peer, m wire.Message) wire.Message {
		if tags, ok := m.(*wire.KeeperTags); ok {
			last[from] = tags.Tags
		}
		return m
	})
	n.publishes(4, 5*time.Second)
	n.untilPhase(400 * time.Millisecond)
	leader, head, forged := n.leader(), n.head(), 0
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if d, ok := m.(*wire.RelayDraft); ok {
			forged += len(last[to])
			leader.Receive(to, &wire.KeeperTags{Nonce: d.Nonce, Tags: last[to]})
		}
		_, draft := m.(*wire.Lodge)
		return draft
	}
	n.Run(2 * time.Second)
	if _, stamped := n.stamped[head+1]; stamped || forged < 77 {
		t.Fatalf("after %d old tags, stamped is %v", forged, stamped)
	}
	n.drop = nil
	n.recovers()
}

func TestRelaysThatWithholdDraftsSlowOneTick(t *testing.T) {
	n := newDelivering(t)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		draft, ok := m.(*wire.Lodge)
		if ok && from.IsReplica() && len(wire.Encode(draft)) > wire.OnePacket && n.leader().View().Counters.DeliveriesFailed > 0 {
			t.Error("the leader has sent everyone a draft of several packets")
		}
		return ok && !from.IsReplica()
	}
	tick, c := n.Now().Truncate(time.Second).Add(time.Second), n.changeOfPackets()
	n.must(n.confirm(n.leader(), c))
	if wait := n.Now().Sub(tick); wait > 700*time.Millisecond {
		t.Errorf("the change was confirmed %v after its tick", wait)
	}
	n.publishes(6, 6500*time.Millisecond)
	if failed := n.leader().View().Counters.DeliveriesFailed; failed != 1 {
		t.Errorf("the relays have failed %d times", failed)
	}
	n.drop = nil
	before := n.leader().View().Counters.Deliveries
	n.await(10*time.Second, "another delivery", func() bool { return n.leader().View().Counters.Deliveries > before })
}

func TestRelaysThatFailedLongAgoAreSoonTriedAgain(t *testing.T) {
	n := newDelivering(t)
	counters := func() tree.Counters { return n.leader().View().Counters }
	for failures := range uint64(2) {
		n.drop = func(_, _ core.Peer, m wire.Message) bool { return is[*wire.RelayDraft](m) }
		n.await(2*time.Second, "a failure", func() bool { return counters().DeliveriesFailed > failures })
		n.drop = nil
		before := counters().Deliveries
		n.await(10*time.Second, "another delivery", func() bool { return counters().Deliveries > before })
		n.Run(101 * time.Second * time.Duration(1-failures))
	}
}

// A witness forgets its key when it restarts. A tenth do so every two seconds, until all have.
func TestRestartedWitnessesGiveTheLeaderNewKeys(t *testing.T) {
	n := newDelivering(t)
	for some := range slices.Chunk(n.Rand.Perm(110), 11) {
		for _, i := range some {
			n.Kill(core.Witness(n.keys.Roster, i))
			n.runWitness(n.keys, i, n.witnessDisks[i])
		}
		n.publishes(2, 2700*time.Millisecond)
	}
	n.Run(10 * time.Second)
	n.untilPhase(400 * time.Millisecond)
	before := n.leader().View().Counters
	n.publishes(3, 3500*time.Millisecond)
	if now := n.leader().View().Counters; now.Deliveries < before.Deliveries+3 || now.DeliveriesFailed > before.DeliveriesFailed {
		t.Errorf("the counters have gone from %+v to %+v", before, now)
	}
}

// Only the other replicas have the draft, and its changes are in no segment.
func TestASuccessorLodgesADraftWithLongRiders(t *testing.T) {
	n := newDelivering(t)
	leader, next, c := n.leader(), n.head()+1, n.changeOfPackets()
	delivered := false
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, relayed := m.(*wire.RelayDraft)
		delivered = delivered || relayed
		return relayed
	}
	n.commit(leader, c)
	n.await(time.Second, "the draft", func() bool { return delivered })
	n.Run(20 * time.Millisecond)
	n.kill(leader)
	if got := n.awaitPublished(c, 1500*time.Millisecond); got != next {
		t.Errorf("the change is in statement %d, and not in %d", got, next)
	}
}

// F3560. All but the fewest holders have yet to hear that the last draft is published. Relays show them its statement again, with the new
// draft's signature and nonce. A witness checks no signature of a draft that it has. The leader's own asks are lost.
func TestATagForAnOlderDraftCountsForNothing(t *testing.T) {
	n := newDelivering(t)
	var older []byte
	n.rewrite(func(_, _ core.Peer, m wire.Message) wire.Message {
		if d, ok := m.(*wire.RelayDraft); ok {
			older = d.Statement
		}
		return m
	})
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		i, _ := n.keys.Roster.Index(string(to))
		return givesCertificate(to, m) && (!m.(*wire.Published).Hold || i > len(n.keys.Roster.Witnesses)/4)
	}
	n.publishes(1, time.Second)
	next, tags := n.head()+1, 0
	n.rewrite(func(from, _ core.Peer, m wire.Message) wire.Message {
		draft, ok := m.(*wire.Lodge)
		if !ok || from.IsReplica() {
			return m
		}
		swapped := *draft
		swapped.Statement = older
		return &swapped
	})
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.KeeperTag); ok {
			tags++
		}
		_, draft := m.(*wire.Lodge)
		return draft && from.IsReplica() || givesCertificate(to, m)
	}
	n.Run(1500 * time.Millisecond)
	if _, stamped := n.stamped[next]; stamped || tags < 77 {
		t.Fatalf("after %d tags for the draft before, stamped is %v", tags, stamped)
	}
	n.Path, n.drop = n.path, nil
	n.recovers()
}
