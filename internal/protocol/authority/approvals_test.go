package authority_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAWrongApprovalIsRefusedThoughItsWitnessHasApproved(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	r, next := n.replicas[0], n.successor(n.keys.Authority).Roster
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	n.must(n.approve(r, 0, 0, next))
	if err := n.approve(r, 0, 0, n.keys.Roster); !errors.Is(err, authority.ErrInvalid) {
		t.Errorf("its approval of another roster: %v", err)
	}
}

// Anyone may send an approval. This one comes to a follower that has not heard yet that the
// roster was withdrawn and proposed again, and so has lost the witness's own approval.
func TestAForgedApprovalDoesNotStopTheLog(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	leader, stale, next := n.leader(), n.followers()[0], n.successor(n.keys.Authority)
	propose := func(roster *cosign.Roster) {
		leader.ProposeRoster(roster, func(error) {})
		n.Wake(leader.peer)
		n.Run(time.Second)
	}
	propose(next.Roster)
	n.must(n.approve(stale, 0, 0, next.Roster))
	n.lag(stale)
	propose(nil)
	propose(next.Roster)
	stale.Approve(n.keys.Roster.Witnesses[0].Name, n.keys.Keys[1].Sign([]byte("anything")), func(error) {})
	n.drop = nil
	n.Wake(stale.peer)
	n.Run(3 * time.Second)

	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i := range 3 {
		n.must(n.approve(leader, i, i, next.Roster))
	}
	n.await(30*time.Second, "the handover", func() bool { return leader.Status().Generation == 2 })
}

// The leader drafts the handover from approvals that no witness in office keeps, and none of them gets that draft.
func TestARepeatedApprovalIsNotConfirmedByADraft(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r, drafted := n.proposeStrangers(), n.leader(), false
	n.Run(10 * time.Second)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if d, ok := m.(*wire.Lodge); ok && testnet.Must(cosign.ParseStatement(d.Statement)).Handover != nil {
			drafted = true
		}
		_, escrow := m.(*wire.Escrow)
		_, inOffice := n.keys.Roster.Index(string(to))
		return inOffice && (escrow || drafted)
	}
	for i, w := range n.keys.Roster.Witnesses {
		r.Approve(w.Name, n.keys.Keys[i].Sign(cosign.ApprovalMessage(n.keys.Roster.ID(), next.Roster.ID())), func(error) {})
	}
	n.Wake(r.peer)
	n.await(10*time.Second, "the handover's draft", func() bool { return drafted })
	if err := n.approve(r, 0, 0, next.Roster); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("an approval that only the replicas have got %v", err)
	}
	propose := func() error {
		return n.call(n.leader(), func(done func(error)) { n.leader().ProposeRoster(next.Roster, done) })
	}
	if err := propose(); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("the proposal's repeat got %v", err)
	}
	n.drop = nil
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.must(propose())
}

// A watchfulCrypto counts the checks of approvals, and those of them that a tick could wait for.
type watchfulCrypto struct {
	core.BLS
	all, inForeground *int
}

func (c *watchfulCrypto) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	if bytes.HasPrefix(message, []byte("halden-approval")) {
		*c.all++
		if !bytes.Contains(debug.Stack(), []byte(".Background(")) {
			*c.inForeground++
		}
	}
	return c.BLS.Verify(r, message, aggregates...)
}

// Each comes ten times at once to a standby, between forgeries. Both that standby and the leader check it.
func TestApprovalsAreCheckedOnceAndInTheBackground(t *testing.T) {
	var all, inForeground, taken, refused int
	n := newNetwork(t, 3, withRealKeys, func(n *network) {
		n.crypto = func() core.Crypto { return &watchfulCrypto{all: &all, inForeground: &inForeground} }
	})
	r, next := n.followers()[0], n.successor(n.keys.Authority).Roster
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	count := func(err error) {
		if err == nil {
			taken++
		} else if errors.Is(err, authority.ErrInvalid) {
			refused++
		}
	}
	for i := range 20 {
		name, message := n.keys.Roster.Witnesses[i%2].Name, cosign.ApprovalMessage(n.keys.Roster.ID(), next.ID())
		r.Approve(name, n.keys.Keys[3].Sign(fmt.Append(message, i)), count)
		r.Approve(name, n.keys.Keys[i%2].Sign(message), count)
	}
	n.Wake(r.peer)
	n.await(5*time.Second, "the answers", func() bool { return taken+refused == 40 })
	if taken != 20 || all != 20+2+2 || inForeground > 0 {
		t.Errorf("%d were taken, after %d checks, of which %d were in the foreground", taken, all, inForeground)
	}
}

// One witness of eight leaves. Until version 8 is in use, some of them may not know what a difference is.
func TestARosterTravelsAsItsDifference(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"version 7": 0, "the newest version": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, withRealKeys, func(n *network) { n.keys = testnet.New(8, 6) })
			r, old := n.leader(), n.keys.Roster
			next := testnet.Must(old.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority, 5, old.Listings()[1:])))
			n.Run(wait)
			sizes := map[int]int{} // the first that was offered under each version
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if o, ok := m.(*wire.Offer); ok && sizes[r.Status().Version] == 0 {
					sizes[r.Status().Version] = o.Batch.Size
				}
				return false
			}
			n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
			for i, w := range old.Witnesses {
				r.Approve(w.Name, n.keys.Keys[i].Sign(cosign.ApprovalMessage(old.ID(), next.ID())), func(error) {})
			}
			n.Wake(r.peer)
			n.await(4*time.Second, "the handover", n.hasHandedOver)
			if wait == 0 && sizes[7] != len(next.Bytes()) || wait > 0 && (sizes[wire.Version] == 0 || sizes[wire.Version] > 150) {
				t.Errorf("for a roster of %d bytes, the witnesses were offered %v", len(next.Bytes()), sizes)
			}
		})
	}
}
