package authority_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func TestTheLeaderChecksAnApprovalThatAReplicaPassesOn(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next := n.successor(n.keys.Authority).Roster
	n.must(n.proposeAt(n.leader(), next))
	n.Run(time.Second)
	for _, witness := range []int{1, 99} {
		n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if order, ok := m.(*wire.Order); ok {
				approval := testnet.Must(orders.Decode(order.Body)).(*orders.Approve)
				approval.Witness = witness
				order.Body = orders.Encode(approval)
			}
			return n.path(from, to, m)
		}
		if err := n.approve(n.followers()[0], 0, 0, next); !errors.Is(err, authority.ErrInvalid) {
			t.Fatalf("with the index %d: %v", witness, err)
		}
	}
	n.mendsAndProposes(next, 0)
}

// A successor would cut the statement's changes by its segments.
func TestAPlanWithASegmentBeyondItsChangesIsIgnored(t *testing.T) {
	n := newNetwork(t, 3)
	old, spoilt := n.leader(), false
	n.untilPhase(500 * time.Millisecond)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if p, ok := m.(*wire.Plan); ok && from == old.peer && len(p.Pending) > 0 {
			bad := *p
			bad.Pending = slices.Clone(p.Pending)
			bad.Pending[0].Parts, m, spoilt = []cosign.Digest{{Size: 1000}}, &bad, true
		}
		return n.path(from, to, m)
	}
	n.await(2*time.Second, "a plan", func() bool { return spoilt })
	n.Run(50 * time.Millisecond)
	n.kill(old)
	n.recovers()
}

// The window bounds what a leader drafts, and not what it adopts. Here the plans keep all that is published, to the same effect.
func TestALeaderHasMoreThanAWindowOfCertificatesHeld(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.untilPhase(500 * time.Millisecond)
	old, head := n.leader(), n.head()
	planned, longest := map[uint64]wire.Planned{}, 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, err := wire.Decode(wire.Encode(asPublished(m))); err != nil {
			t.Fatal(err)
		}
		if from == old.peer && to.IsReplica() { // the standbys never hear that anything is published
			switch sent := m.(type) {
			case *wire.Published:
				return nil, 0
			case *wire.Keepalive:
				sent.Head = head
			case *wire.Beat:
				sent.Head = head
			case *wire.Plan:
				for i, l := range sent.Pending {
					planned[sent.Head+1+uint64(i)] = l
				}
				p := *sent
				for p.Head, p.Pending = head, nil; p.Top() < sent.Top(); {
					p.Pending = append(p.Pending, planned[p.Top()+1])
				}
				m, longest = &p, len(p.Pending)
			}
		}
		return n.path(from, to, m)
	}
	n.await(20*time.Second, "a long plan", func() bool { return longest > cosign.Window+3 })
	n.kill(old)
	n.recovers()
}

func asPublished(m wire.Message) *wire.Published {
	if p, ok := m.(*wire.Published); ok {
		return p
	}
	return new(wire.Published)
}
