package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// An overwriting is two waiting changes to one name. The first would pass after the second, and undo it.
type overwriting struct {
	*network
	first, second snapshot.Change
}

// newOverwriting has the first taken. Both wait behind a batch. A token has cleared the way for the first, and is revoked.
func newOverwriting(t *testing.T) overwriting {
	n := newNetwork(t, 3, mayPutBack, func(n *network) { n.loss = 0 })
	o := overwriting{n, parseChange("first", "replace x.test. 60 TXT first"), parseChange("second", "remove x.test.\nadd x.test. 60 TXT second")}
	leader, token := n.leader(), tokenOf("registrar")
	token.Scope = nil
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
	n.must(n.confirm(leader, writesSerial(900)))
	n.must(n.confirm(leader, parseChange("alias", "add x.test. 60 CNAME a.example.")))
	n.holdBatch()
	clears := parseChange("clear", "remove x.test. CNAME")
	clears.Edits = append(clears.Edits, n.change("a7").Edits...)
	n.must(n.offerWith(leader, &token, clears))
	n.must(n.offerWith(leader, nil, o.first))
	leader.RevokeKeepingQueue("registrar")
	n.must(n.revoke("registrar"))
	return o
}

func (o overwriting) endsWithTheSecond(t *testing.T) {
	t.Helper()
	o.drop = nil
	o.insist(o.second)
	o.awaitPublished(o.second, 30*time.Second)
	o.insist(o.change("last"))
	if o.Run(5 * time.Second); o.numberOf(o.first) != 0 {
		t.Errorf("the second change is in statement %d, and the first in %d", o.numberOf(o.second), o.numberOf(o.first))
	}
}

// F2550: one follower has missed the second change, so the backlogs differ.
func TestADroppedChangeDoesNotComeBackFromAShorterBacklog(t *testing.T) {
	t.Parallel()
	for i := range 2 { // one of them is the heir
		t.Run(fmt.Sprint("follower ", i), func(t *testing.T) {
			o := newOverwriting(t)
			leader, behind, held := o.leader(), o.followers()[i], o.drop
			o.drop = func(from, to core.Peer, m wire.Message) bool {
				return held(from, to, m) || from == leader.peer && to == behind.peer
			}
			o.must(o.offerWith(leader, nil, o.second))
			o.kill(leader)
			o.endsWithTheSecond(t)
		})
	}
}

// The leader that has dropped the first and taken the second dies too.
func TestADroppedChangeDoesNotComeBackUnderALaterLeader(t *testing.T) {
	t.Parallel()
	for name, published := range map[string]bool{"the second waits": false, "the second is published": true} {
		t.Run(name, func(t *testing.T) {
			o := newOverwriting(t)
			old, putBack := o.leader(), writesSerial(700)
			putBack.Edits = append(putBack.Edits, o.change("a7").Edits...)
			o.must(o.offerWith(old, nil, o.second))
			o.must(o.offerWith(old, nil, putBack))
			o.kill(o.replicas...)
			o.drop = func(_, _ core.Peer, m wire.Message) bool {
				_, escrows := m.(*wire.Escrow)
				_, has := m.(*wire.Have)
				return escrows || has && !published
			}
			o.start(o.replicas...)
			if o.publishes(3, 20*time.Second); published {
				o.insist(o.second)
				o.awaitPublished(o.second, 20*time.Second)
			}
			o.kill(o.leader())
			o.endsWithTheSecond(t)
		})
	}
}

// The leader that has dropped the first is cut off from the next, which adopts its draft of the second from the witnesses.
func TestADroppedChangeDoesNotFollowAnAdoptedDraft(t *testing.T) {
	o := newOverwriting(t)
	old, next, last := o.leader(), o.followers()[0], o.followers()[1]
	o.must(o.offerWith(old, nil, o.second))
	o.untilPhase(600 * time.Millisecond)
	o.kill(old)
	o.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodged, *wire.Kept, *wire.Have:
			return true
		}
		return from == last.peer || to == last.peer
	}
	o.await(10*time.Second, "the next leader", next.Leads)
	o.Run(1500 * time.Millisecond)
	o.kill(next)
	o.endsWithTheSecond(t)
}
