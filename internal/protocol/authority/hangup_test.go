package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// begin opens a request for a change, and returns what closes it.
func (n *network) begin(r *replica, c snapshot.Change) (hangUp func()) {
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	r.Take(s, func(error) {})
	n.Wake(r.peer)
	return func() {
		r.Abandon(s)
		n.Wake(r.peer)
	}
}

// denies asks for a change as the API does, and reports whether that would say 404.
func (n *network) denies(r *replica, c snapshot.Change) bool {
	askGate := func(done func(error)) { r.AskGate(c.ID, done) }
	return n.call(r, r.CatchUp) == nil && n.call(r, askGate) == nil && r.Lacks(c.ID) == nil
}

// The gate needs 3 s for the batch. The audit demands that the later change to the same name stands.
func TestAChangeWhoseSenderHasGoneUndoesNothing(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"the leader", "a standby", "a standby that dies", "a standby that restarts"} {
		for _, after := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(where, " after ", after), func(t *testing.T) {
				n := slowGateNetwork(t, 3, 3*time.Second)
				leader, r := n.leader(), n.followers()[0]
				if where == "the leader" {
					r = leader
				}
				first := n.largeChange("a")
				hangUp := n.begin(r, first)
				n.Run(after)
				switch where {
				case "a standby that dies":
					n.kill(r)
				case "a standby that restarts":
					n.kill(r)
					n.start(r)
				default:
					hangUp()
				}
				n.must(n.confirm(leader, n.change("a0")))
				n.Run(10 * time.Second)
				if !n.denies(leader, first) {
					t.Errorf("the first change is known, with the number %d", n.numberOf(first))
				}
			})
		}
	}
}

// F5001. The standby is heard all the while, so only that word stops the change.
func TestAChangeUndoesNothingThoughTheWordOfItsEndIsLostForASecond(t *testing.T) {
	n := slowGateNetwork(t, 3, 3*time.Second)
	first := n.largeChange("a")
	hangUp := n.begin(n.followers()[0], first)
	n.Run(500 * time.Millisecond)
	lostUntil := n.Now().Add(time.Second)
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, ended := m.(*wire.Ended)
		return ended && n.Now().Before(lostUntil)
	}
	hangUp()
	n.must(n.confirm(n.leader(), n.change("a0")))
	n.Run(10 * time.Second)
	if number := n.numberOf(first); number != 0 {
		t.Errorf("the first change is in statement %d", number)
	}
}

// The word that the request has ended is lost, so the leader may yet take the change.
func TestAChangeAtTheGateIsDeniedNowhere(t *testing.T) {
	n := slowGateNetwork(t, 3, 3*time.Second)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, ended := m.(*wire.Ended); return ended }
	c := n.largeChange("a")
	hangUp := n.begin(n.followers()[0], c)
	n.Run(time.Second)
	hangUp()
	for _, r := range n.replicas {
		if n.denies(r, c) {
			t.Errorf("%s denies a change that is at the gate", r.peer)
		}
		if !n.denies(r, n.change("b")) {
			t.Errorf("%s does not deny a change that nobody has sent", r.peer)
		}
	}
	n.acked = append(n.acked, c)
	n.awaitPublished(c, 10*time.Second)
}

// The examination ends between two requests.
func TestARepeatGetsTheVerdictThatItsFirstCopyMissed(t *testing.T) {
	n := slowGateNetwork(t, 3, 20*time.Second)
	r, c := n.followers()[0], n.largeChange("a")
	if err := n.confirm(r, c); !errors.Is(err, authority.ErrUnavailable) {
		t.Fatal(err)
	}
	n.Run(20 * time.Second)
	if !n.denies(r, c) {
		t.Fatal("the change has outlived its request")
	}
	n.must(n.confirm(r, c))
}

func TestACorrectionUnderTheSameKeyDoesNotReviveTheMistake(t *testing.T) {
	n := slowGateNetwork(t, 3, 2*time.Second)
	r, mistake, correction := n.followers()[0], n.largeChange("a"), n.largeChange("a")
	correction.ID = mistake.ID
	hangUp := n.begin(r, mistake)
	n.Run(time.Second)
	hangUp()
	n.insist(correction)
}

// F5301. The standby's copy, and its word that the request has ended, come only after a later change to the same name.
func TestACopyThatIsHeldUpUndoesNothing(t *testing.T) {
	t.Parallel()
	for name, asks := range map[string]bool{"briefly, and the sender is told 404": true, "for long": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, r := n.leader(), n.followers()[0]
			var held []wire.Message
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				switch m.(type) {
				case *wire.Forward, *wire.Ended:
					held = append(held, m)
					return true
				}
				return false
			}
			first := n.change("a")
			hangUp := n.begin(r, first)
			n.Run(20 * time.Millisecond)
			hangUp()
			if !asks {
				n.Run(1200 * time.Millisecond)
			} else if !n.denies(leader, first) {
				t.Fatal("the leader knows of the change")
			}
			n.must(n.submit(leader, n.change("a")))
			for _, m := range held {
				leader.Receive(r.peer, m)
				n.Wake(leader.peer)
			}
			n.drop = nil
			n.publishes(3, 5*time.Second)
			if n.numberOf(first) != 0 {
				t.Fatal("the first change is published")
			}
			n.must(n.confirm(r, first))
		})
	}
}

// F5391. Each question is answered before the standby's next copy has crossed its slow link.
func TestAskingForAReceiptKeepsNoChangeOut(t *testing.T) {
	n := newNetwork(t, 3)
	leader, far := n.leader(), n.followers()[0]
	far.delay = 75 * time.Millisecond
	n.Run(2 * time.Second)
	c := n.change("a")
	n.denies(leader, c)
	n.begin(far, c)
	n.await(3*time.Second, "the change to be published", func() bool {
		n.denies(leader, c)
		return n.numberOf(c) != 0
	})
	n.acked = append(n.acked, c)
}

// F5392. The gate keeps its verdict for a repeat, so the request must never count as open again.
func TestACopyThatComesAfterTheWordOfItsEndRevivesNothing(t *testing.T) {
	n := slowGateNetwork(t, 3, 2*time.Second)
	leader, r := n.leader(), n.followers()[0]
	var last wire.Message
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if is[*wire.Forward](m) {
			last = m
		}
		return false
	}
	first := n.largeChange("a")
	hangUp := n.begin(r, first)
	n.Run(500 * time.Millisecond)
	hangUp()
	n.Run(300 * time.Millisecond)
	leader.Receive(r.peer, last)
	n.Wake(leader.peer)
	n.Run(10 * time.Second)
	if !n.denies(leader, first) {
		t.Errorf("the change is known, with the number %d", n.numberOf(first))
	}
}
