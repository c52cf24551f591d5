package authority_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// lie has the first five witnesses answer at once, and before all others, with what forge makes of their
// messages. They say hello, and send nothing else unless forge returns it.
func (n *network) lie(forge func(wire.Message) wire.Message) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, hello := m.(*wire.Hello); hello || !n.seated(from, 0, 5) {
			return n.path(from, to, m)
		}
		return forge(m), 0
	}
}

func TestAQuarterCannotDelayALodging(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, lie := range map[string]func(*wire.Lodged){
		"they answer another question": func(m *wire.Lodged) { m.Nonce = math.MaxUint64 },
		"they keep another draft":      func(m *wire.Lodged) { m.Tag[0]++ },
		"they keep the next":           func(m *wire.Lodged) { m.Number++ },
	} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", replicas), func(t *testing.T) {
				n := newNetwork(t, replicas, knownTwenty)
				n.kill(n.followers()[:replicas/2]...)
				n.lie(func(m wire.Message) wire.Message {
					if honest, ok := m.(*wire.Lodged); ok {
						forged := *honest
						lie(&forged)
						return &forged
					}
					return nil
				})
				n.publishes(3, 5*time.Second)
				for range 10 {
					n.untilPhase(900 * time.Millisecond)
					n.publishes(1, time.Second)
				}
			})
		}
	}
}

// The liars have kept every draft that they were ever sent. Those include a rival of the statement that was stamped last,
// which only they saw, and the replica has forgotten both. They give no changes, and tell the claim what they like.
func TestAQuarterCannotMisleadOrStallAClaimWithTrueDrafts(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, lie := range map[string]func(p *wire.Promise, rivals, old []wire.Draft){
		"none":      func(p *wire.Promise, _, _ []wire.Draft) { p.Drafts = nil },
		"old ones":  func(p *wire.Promise, _, old []wire.Draft) { p.Drafts = old },
		"the rival": func(p *wire.Promise, rivals, _ []wire.Draft) { p.Drafts = slices.Repeat(rivals[:1], wire.MaxDrafts) },
		"the rival, and then with a higher ballot": func(p *wire.Promise, rivals, _ []wire.Draft) {
			p.Drafts = []wire.Draft{rivals[0], rivals[0]}
			p.Drafts[1].Ballot.Count = math.MaxInt64 - 1
		},
		"the rival, with a successor's ballot": func(p *wire.Promise, rivals, _ []wire.Draft) {
			p.Drafts = []wire.Draft{rivals[0]}
			p.Drafts[0].Ballot.Sub += 1000
		},
		"the last without its changes": func(p *wire.Promise, _, _ []wire.Draft) {
			for i := range p.Drafts {
				p.Drafts[i].Changes = nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, knownTwenty)
			r := n.replicas[0]
			var old, rivals []wire.Draft
			keep := func(drafts *[]wire.Draft, m wire.Message) {
				if lodge, ok := m.(*wire.Lodge); ok && len(*drafts) < wire.MaxDrafts {
					*drafts = append(*drafts, wire.Draft{Statement: lodge.Statement, Ballot: lodge.Ballot, Signature: lodge.Signature})
				}
			}
			n.drop = func(_, _ core.Peer, m wire.Message) bool { keep(&old, m); return false }
			n.publishes(2, 3*time.Second)
			n.untilPhase(700 * time.Millisecond)
			rollBack := n.backUp(r)
			n.drop = func(_, to core.Peer, m wire.Message) bool { keep(&rivals, m); return !to.IsReplica() }
			n.offer(r, n.change("rival"))
			n.Run(600 * time.Millisecond)
			rollBack()

			n.lie(func(m wire.Message) wire.Message {
				if honest, ok := m.(*wire.Promise); ok {
					forged := *honest
					forged.Drafts = slices.Clone(honest.Drafts)
					lie(&forged, rivals, old)
					return &forged
				}
				return nil
			})
			n.drop = func(_, _ core.Peer, m wire.Message) bool { _, proposal := m.(*wire.Proposal); return proposal }
			n.start(r)
			n.await(5*time.Second, "the end of the claim", func() bool { return r.Status().Pending > 0 })
			c := n.offer(r, n.change("a"))
			n.Run(2 * time.Second)
			rollBack()
			n.drop = nil
			n.start(r)
			n.awaitPublished(c, 5*time.Second)
		})
	}
}
