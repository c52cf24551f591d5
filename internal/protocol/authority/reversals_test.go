package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/testkit/knownbug"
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
	if knownbug.Open(t, "F670") {
		return
	}
	n := newNetwork(t, 3, mayRebuild)
	r, token := n.leader(), fsm.Token{Name: "ops", Hash: [32]byte{1}}
	n.must(n.call(r, func(done func(error)) { r.AddToken(token, done) }))
	n.must(n.revoke("ops"))
	n.rebuild()
	n.admitsUndated(false, authority.ToAddToken(token))
}
