package authority_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (n *network) admitsUndated(want bool, aims ...authority.Aim) {
	n.t.Helper()
	n.Run(time.Second)
	for _, r := range n.running() {
		for _, a := range aims {
			if err := r.AdmitsUndated(a); (err == nil) != want {
				n.t.Errorf("%s, of %q: %v", r.peer, a, err)
			}
		}
	}
}

func TestAnOrderWithoutADateIsRefusedOnlyWhileItMayUndoItsReversal(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	r := n.leader()
	first, second := fsm.Token{Name: "ops", Hash: [32]byte{1}}, fsm.Token{Name: "ops", Hash: [32]byte{2}}
	order := func(give func(func(error))) { n.must(inEffect(n.call(r, give))) }
	order(func(done func(error)) { r.AddToken(first, done) })
	n.admitsUndated(true, authority.ToAddToken(first), authority.ToRevokeToken("ops"))
	n.must(n.revoke("ops"))
	n.admitsUndated(true, authority.ToAddToken(second), authority.ToRevokeToken("ops"))
	order(func(done func(error)) { r.AddToken(second, done) })
	n.admitsUndated(false, authority.ToAddToken(first))
	n.admitsUndated(true, authority.ToRevokeToken("ops"))

	n.must(n.revoke("unseen"))
	n.admitsUndated(false, authority.ToAddToken(fsm.Token{Name: "unseen", Hash: [32]byte{3}}))

	for _, address := range []string{"a", "b"} {
		order(func(done func(error)) { r.AddReplica(address, done) })
		n.admitsUndated(true, authority.ToRemoveReplica(address))
		order(func(done func(error)) { r.RemoveReplica(address, done) })
	}
	order(func(done func(error)) { r.AddReplica("b", done) })
	n.admitsUndated(false, authority.ToAddReplica("a"), authority.ToRemoveReplica("b"))
	order(func(done func(error)) { r.RemoveReplica("c", done) })
	order(func(done func(error)) { r.AddReplica("c", done) })
	n.admitsUndated(false, authority.ToRemoveReplica("c"))

	n.Run(10 * time.Minute)
	n.admitsUndated(true, authority.ToAddToken(first), authority.ToRevokeToken("ops"), authority.ToAddReplica("a"), authority.ToRemoveReplica("b"))
}

func TestAProposalOrWithdrawalWithoutADateUndoesNoLaterOne(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	r, next := n.leader(), n.successor(n.keys.Authority).Roster
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	n.admitsUndated(true, authority.ToProposeRoster(next), authority.ToProposeRoster(nil))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(nil, done) }))
	n.admitsUndated(false, authority.ToProposeRoster(next))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	n.admitsUndated(false, authority.ToProposeRoster(nil))
}

func TestAnOrderWithoutADateIsKeptOutByOneThatWasMeantToCancelIt(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	r, next := n.leader(), n.successor(n.keys.Authority).Roster
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(nil, done) }))
	n.admitsUndated(false, authority.ToProposeRoster(next))
	n.admitsUndated(true, authority.ToAddReplica("a"))
	n.must(n.call(r, func(done func(error)) { r.RemoveReplica("a", done) }))
	n.admitsUndated(false, authority.ToAddReplica("a"))

	n.must(n.addToken("ops"))
	n.must(n.revoke("ops"))
	n.must(n.revoke("ops"))
	n.admitsUndated(false, authority.ToAddToken(fsm.Token{Name: "ops", Hash: [32]byte{3}}))
}

func TestBugARebuildForgetsThatAnOrderWasReversed(t *testing.T) {
	n := newNetwork(t, 3, mayRebuild)
	r, token := n.leader(), fsm.Token{Name: "ops", Hash: [32]byte{1}}
	n.must(n.call(r, func(done func(error)) { r.AddToken(token, done) }))
	n.must(n.revoke("ops"))
	n.rebuild()
	n.admitsUndated(false, authority.ToAddToken(token))
}

// restartFromTheState has every replica start from a log whose entries so far have been compacted away.
func (n *network) restartFromTheState() {
	n.refuseOthers(1000)
	n.Run(5 * time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}

func TestAReversalOutlastsTheEntryThatMadeIt(t *testing.T) {
	for name, revoke := range map[string]func(n *network){
		"a restart": func(n *network) {
			n.must(n.revoke("ops"))
			n.restartFromTheState()
		},
		"an empty disk": func(n *network) {
			n.must(n.revoke("ops"))
			n.refuseOthers(1000)
			emptied := n.followers()[0]
			n.wipe(emptied)
			n.start(emptied)
			n.recovers()
		},
		"old disks": func(n *network) {
			disks := n.backUpAll()
			n.must(n.revoke("ops"))
			n.restoreAll(disks)
			n.restartFromTheState()
		},
		"two rebuilds": func(n *network) {
			n.must(n.revoke("ops"))
			n.rebuild()
			n.rebuild()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, mayRebuild)
			n.must(n.addToken("ops"))
			revoke(n)
			n.admitsUndated(false, authority.ToAddToken(tokenOf("ops")))
			n.admitsUndated(true, authority.ToAddToken(tokenOf("other")))
		})
	}
}

func TestAReversalIsNotLostAmongRefusals(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	n.must(n.addToken("ops"))
	n.must(n.revoke("ops"))
	n.refuseOthers(fsm.MaxRefusals)
	n.admitsUndated(true, authority.ToAddToken(tokenOf("other")))
	n.restartFromTheState()
	n.admitsUndated(false, authority.ToAddToken(tokenOf("ops")))
	n.admitsUndated(true, authority.ToRevokeToken("ops"))
	n.Run(fsm.RefusalLife)
	n.admitsUndated(true, authority.ToAddToken(tokenOf("ops")))
}

// The last statement is older than a reversal lasts, and the next is dated twelve minutes on.
func TestAReversalAtTheEndOfAnOutageLastsTenMinutes(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, mayRebuild)
	n.must(n.addToken("ops"))
	n.silenceWitnesses()
	n.Run(12 * time.Minute)
	n.must(inEffect(n.revoke("ops")))
	n.drop = nil
	n.recovers()
	n.restartFromTheState()
	n.Run(9 * time.Minute)
	n.admitsUndated(false, authority.ToAddToken(tokenOf("ops")))
	n.rebuild()
	n.admitsUndated(false, authority.ToAddToken(tokenOf("ops")))
	n.Run(2 * time.Minute)
	n.admitsUndated(true, authority.ToAddToken(tokenOf("ops")))
}

func TestARestartKeepsTheLaterOfTwoRefusalsOfOneChange(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	for range 2 {
		if err := n.late(n.leader(), c, n.Now().Add(-time.Millisecond)); !errors.Is(err, authority.ErrInvalid) {
			t.Fatal(err)
		}
		n.Run(4 * time.Minute)
	}
	n.must(n.confirm(n.leader(), parseChange("other", "remove x.test.")))
	n.restartFromTheState()
	n.Run(4 * time.Minute)
	if err := n.submit(n.leader(), c); err == nil {
		t.Error("a copy without a date was taken eight minutes after the change was refused")
	}
}

func TestAReversalThatIsConfirmedInAnOutageOutlastsARebuild(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, mayRebuild)
	n.must(n.addToken("ops"))
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, proposal := m.(*wire.Proposal); return proposal }
	n.Run(12 * time.Minute)
	n.must(n.revoke("ops"))
	n.drop = nil
	n.rebuild()
	n.admitsUndated(false, authority.ToAddToken(tokenOf("ops")))
}
