package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// Three liars of seven answer the leader's poll first, with a false time, in rounds that are slow.
func TestQuickLiarsCannotMakeALeaderDoubtItsClock(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		i, isWitness := n.keys.Roster.Index(string(from))
		if p, ok := m.(*wire.Pending); ok && i < 3 && to == leader.peer {
			lie := *p
			lie.Wall += time.Minute.Milliseconds()
			return &lie, 0
		} else if isWitness && i >= 3 && to.IsReplica() {
			delay += time.Duration(i) * 100 * time.Millisecond
		}
		return m, delay
	}
	term := leader.Status().Term
	for range 2000 {
		if n.Run(10 * time.Millisecond); leader.Status().Problem != "" || leader.Status().Term != term {
			t.Fatalf("the leader is in term %d, after %d, and says: %q", leader.Status().Term, term, leader.Status().Problem)
		}
	}
}

func TestRefusedChangesCountTowardsTheRate(t *testing.T) {
	n := newNetwork(t, 3)
	leader, refused := n.leader(), 0
	for i := range 60_000 { // in one second
		leader.offer(parseChange(fmt.Sprint(i), "add outside. 60 TXT x"), func(err error) {
			if errors.Is(err, authority.ErrInvalid) {
				refused++
			}
		})
		if i%600 == 0 {
			n.Wake(leader.peer)
			n.Run(10 * time.Millisecond)
		}
	}
	// Each counts towards the rate, and once more while its refusal waits to be safe. That wait alone would let 12,000 through.
	if n.Run(time.Second); refused < 9000 || refused > 11_000 {
		t.Errorf("%d changes went through the gate in a second", refused)
	}
}

// A stampCounter counts the stamps that fail their check.
type stampCounter struct {
	core.Crypto
	forged *int
}

func (c stampCounter) CheckStamp(r *cosign.Roster, s *cosign.Stamp) error {
	err := c.Crypto.CheckStamp(r, s)
	if err != nil {
		*c.forged++
	}
	return err
}

// The first claim asks the witnesses what they have signed. Two answer with forgeries.
func TestAClaimChecksOneForgeryOfEachLiar(t *testing.T) {
	forged, answers := 0, 0
	newNetwork(t, 3, func(n *network) {
		shared := n.crypto()
		n.crypto = func() core.Crypto { return stampCounter{shared, &forged} }
		stamp := cosign.Stamp{Checkpoint: cosign.Checkpoint{Origin: testnet.Origin, Number: 9}, Statement: cosign.LeafHash(nil), Roster: n.keys.Roster.ID()}
		n.meddle = func() {
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if p, ok := m.(*wire.Promise); ok && to.IsReplica() && (from == "w0" || from == "w1") {
					answers++
					return &wire.Promise{Nonce: p.Nonce, Stamped: slices.Repeat([]wire.Proposal{{Stamp: stamp}}, wire.MaxPending)}, 0
				}
				return n.path(from, to, m)
			}
		}
	})
	if forged == 0 || forged > answers {
		t.Errorf("%d answers cost %d checks", answers, forged)
	}
}

// A client sends a change of 2 MB to a replica that is cut off, and then to another. The first
// would go on trying for over a minute, and meanwhile more changes come than keys are kept by their count.
func TestAReplicaThatWasLongAwayDoesNotMakeAChangeAgain(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it makes 65,536 changes")
	}
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	away, leader := n.followers()[0], n.leader()
	var names []string
	for i := range 10_000 {
		names = append(names, fmt.Sprint("large", i))
	}
	large := n.change(names...)
	n.cut(away)
	away.Submit(large, func(error) {})
	n.Wake(away.peer)
	n.must(n.submit(leader, large))
	n.awaitPublished(large, 10*time.Second)
	for i := 0; i < 1<<16+2000; n.Run(10 * time.Millisecond) {
		for range 19 {
			i++
			c := parseChange(fmt.Sprint("s", i), fmt.Sprintf("replace s%d.test. 60 TXT x", i%5000))
			leader.offer(c, func(err error) {
				if err == nil {
					n.acked = append(n.acked, c)
				}
			})
		}
		n.Wake(leader.peer)
	}
	n.drop = nil
	n.Run(15 * time.Second)
}
