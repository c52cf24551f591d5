package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// An applyMeter counts how often the replicas apply a list of over [ledger.LargeBatch].
type applyMeter struct {
	threadMeter
	count int
}

func (m *applyMeter) Charge(task core.Task, size int) {
	if task == core.Applying && size > ledger.LargeBatch {
		m.count++
	}
}

func TestALargeSignedBatchIsVerifiedOnce(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const expiry = 4_000_000_000 / 2
	first := testzone.SignWithoutDigest(testzone.New(3), expiry, []byte{1}, 1)
	next := testzone.SignWithoutDigest(testzone.Edit(testzone.New(20_000), "advance test."), expiry, []byte{1}, 1)
	for _, lost := range []bool{false, true} {
		t.Run(fmt.Sprint("the verdict is lost: ", lost), func(t *testing.T) {
			var recalled, checked int
			n := newNetwork(t, 3, beginningWith(first), func(n *network) {
				n.loss = 0
				n.config.Check = func(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error) {
					switch isFar := s.Len()-old.Zone().Len() > 10_000; {
					case isFar && trusted:
						recalled++
					case isFar:
						checked++
					}
					return gate.Check(old, s, true)
				}
			})
			n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Verified); return is && lost }
			n.await(time.Minute, "the newest version of the protocol", func() bool { return n.leader().Status().Version == wire.Version })
			change := snapshot.Change{ID: snapshot.ChangeID("next"), Edits: snapshot.Diff(first, next)}
			n.await(time.Minute, "the batch", func() bool { return n.confirm(n.leader(), change) == nil })
			n.publishes(3, time.Minute)
			// The leader's watch goes on from the gate's indexes. Each standby makes its own.
			if recalled+checked != 2 || lost != (checked == 2) || lost == (recalled == 2) {
				t.Errorf("the watches made the indexes %d times with the signatures, and %d times without", checked, recalled)
			}
		})
	}
}

// zoneSizedChange returns one that is over [pages.Large].
func (n *network) zoneSizedChange() snapshot.Change {
	c := snapshot.Change{ID: snapshot.ChangeID("zone")}
	record := snapshot.Record{Type: 65280, Data: []byte(strings.Repeat("z", 60_000))}
	for i := range pages.Large/len(record.Data) + 1 {
		c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: testnet.Must(snapshot.ParseName(fmt.Sprint("z", i, ".test."))), Records: []snapshot.Record{record}})
	}
	return c
}

func TestAWholeZoneIsExaminedWhileItIsCopiedAndTakenOnlyAfterwards(t *testing.T) {
	prereq.Long(t)
	meter := new(applyMeter)
	n := newNetwork(t, 3, func(n *network) { n.meter, n.loss = meter, 0 })
	leader, change, offered := n.leader(), n.zoneSizedChange(), false
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, isOffer := m.(*wire.Offer)
		_, isChunk := m.(*wire.Chunk)
		offered = offered || isOffer
		return isChunk && to.IsReplica()
	}
	queued := false
	leader.offer(change, func(err error) { queued = err == nil })
	n.Wake(leader.peer)
	n.publishes(3, time.Minute)
	if !offered || meter.count != 1 || queued {
		t.Fatalf("while no standby has it: offered is %v, queued is %v, and it was applied %d times", offered, queued, meter.count)
	}
	n.drop = nil
	n.await(time.Minute, "the batch", func() bool { return n.confirm(leader, change) == nil })
	n.publishes(3, time.Minute)
	if meter.count != len(n.replicas) {
		t.Errorf("three replicas applied it %d times", meter.count)
	}
}

func TestAStandbyThatIsSuppliedWithABatchNeedsNoChunk(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, isChunk := m.(*wire.Chunk)
		return isChunk && to.IsReplica()
	}
	leader, change := n.leader(), n.zoneSizedChange()
	data := snapshot.AppendChange(nil, change)
	leader.Submit(change, func(error) {})
	n.Wake(leader.peer)
	for _, standby := range n.followers() {
		n.await(time.Minute, "it to be asked for the batch", standby.IsFetchingZone)
		if standby.Supply(cosign.DigestOf(data[1:]), data[1:]); !standby.IsFetchingZone() {
			t.Fatal("another batch has taken its place")
		}
		standby.Supply(cosign.DigestOf(data), data)
		n.Wake(standby.peer)
	}
	n.await(time.Minute, "the batch", func() bool { return n.confirm(leader, change) == nil })
}

func TestAStandbyFetchesNothingWhileItAwaitsASupplyAndThenGoesOn(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	chunks, blocked := 0, true
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, isChunk := m.(*wire.Chunk)
		if isChunk && to.IsReplica() {
			chunks++
		}
		return isChunk && to.IsReplica() && blocked
	}
	leader, change := n.leader(), n.zoneSizedChange()
	leader.Submit(change, func(error) {})
	n.Wake(leader.peer)
	for _, standby := range n.followers() {
		n.await(time.Minute, "it to be asked for the batch", standby.IsFetchingZone)
	}
	n.Run(time.Second)
	for _, standby := range n.followers() {
		standby.AwaitSupply()
	}
	n.Run(200 * time.Millisecond)
	chunks, blocked = 0, false
	n.Run(400 * time.Millisecond)
	if chunks > 0 {
		t.Errorf("%d chunks were sent meanwhile", chunks)
	}
	n.await(time.Minute, "the batch", func() bool { return n.confirm(leader, change) == nil })
}
