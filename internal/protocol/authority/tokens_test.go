package authority_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestARevokedTokenIsNoUseAtAReplicaThatHasNotHeard(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 1 << 10 })
	token, kept := orders.Token{Name: "alice", Hash: [32]byte{1}}, orders.Token{Name: "bob", Hash: [32]byte{2}}
	leader, behind := n.leader(), n.followers()[0]
	for _, token := range []orders.Token{token, token, kept} {
		n.must(n.call(behind, func(done func(error)) { behind.AddToken(token, done) }))
	}
	for _, rival := range []orders.Token{{Name: "alice", Hash: [32]byte{3}}, {Name: "eve", Hash: token.Hash}} {
		if err := n.call(behind, func(done func(error)) { behind.AddToken(rival, done) }); !errors.Is(err, authority.ErrConflict) {
			t.Errorf("%s: %v", rival.Name, err)
		}
	}

	n.cut(behind)
	n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
	if known, _ := behind.Bearer(token.Hash); known == nil {
		t.Fatal("the replica that is cut off has heard")
	}
	s := testnet.Must(authority.NewSubmission(core.Work{}, n.change("a"), false))
	s.SentWith(&token)
	if err := n.call(behind, func(done func(error)) { behind.Take(s, done); n.drop = nil }); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a change with the revoked token: %v", err)
	}

	n.publishes(10, 15*time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	if _, sure := behind.Bearer(kept.Hash); sure {
		t.Error("a replica that has just started is sure of the tokens")
	}
	n.recovers()
	for _, r := range n.replicas {
		alice, sure := r.Bearer(token.Hash)
		if bob, _ := r.Bearer(kept.Hash); alice != nil || !sure || bob == nil {
			t.Errorf("after a restart, %s has %v and %v", r.peer, alice, bob)
		}
	}
}

func TestAChangeThatMetARevocationCanBeSentAgainWithANewSecret(t *testing.T) {
	n := newNetwork(t, 3)
	old, fresh, leader, c := orders.Token{Name: "alice", Hash: [32]byte{1}}, orders.Token{Name: "alice", Hash: [32]byte{2}}, n.leader(), n.change("a")
	send := func(token *orders.Token) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.SentWith(token)
		return n.call(leader, func(done func(error)) { leader.Take(s, done) })
	}
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(fresh, done) }))
	if send(&old) == nil {
		t.Fatal("the old secret will do")
	}
	n.must(n.expect(c, send(&fresh)))
}

// withSameID stands for a revoked secret that a leader of an earlier release has taken back.
func withSameID(hash [32]byte) [32]byte {
	hash[8]++
	return hash
}

// The replica that receives the change checks it by the token as it was.
func TestATokenThatWasNarrowedEditsOnlyItsNewNames(t *testing.T) {
	n := newNetwork(t, 3)
	leader, inside, outside := n.leader(), n.change("a"), n.change("b")
	wide := orders.Token{Name: "alice", Hash: [32]byte{1}}
	narrow := orders.Token{Name: wide.Name, Hash: withSameID(wide.Hash), Scope: []snapshot.Name{inside.Edits[0].Name}}
	send := func(c snapshot.Change, force bool) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, force))
		s.SentWith(&wide)
		return n.call(leader, func(done func(error)) { leader.Take(s, done) })
	}
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(wide, done) }))
	n.must(n.revoke("alice"))
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(narrow, done) }))
	if send(outside, false) == nil || send(inside, true) == nil {
		t.Error("it still has its old rights")
	}
	n.must(n.expect(inside, send(inside, false)))
}

// To replace a secret that has leaked, an operator revokes the token and adds it again.
func TestANewTokenOfTheSameNameDoesNotReviveTheOldSecret(t *testing.T) {
	n := newNetwork(t, 3)
	leaked, leader, behind := orders.Token{Name: "alice", Hash: [32]byte{1}}, n.leader(), n.followers()[0]
	n.must(n.call(behind, func(done func(error)) { behind.AddToken(leaked, done) }))
	n.cut(behind)
	n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(orders.Token{Name: "alice", Hash: [32]byte{2}}, done) }))
	s := testnet.Must(authority.NewSubmission(core.Work{}, n.change("a"), false))
	s.SentWith(&leaked)
	if err := n.call(behind, func(done func(error)) { behind.Take(s, done); n.drop = nil }); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a change with the revoked token: %v", err)
	}
}

func TestTheRightToForceOutlastsACompactionAndARebuild(t *testing.T) {
	n := newNetwork(t, 1)
	trusted := tokenOf("trusted")
	trusted.MayForce = true
	n.must(n.addToken("plain"))
	n.must(n.call(n.leader(), func(done func(error)) { n.leader().AddToken(trusted, done) }))
	n.Run(2 * time.Minute)
	for _, fault := range []func(){func() { n.restoreAll(n.backUpAll()) }, n.rebuild} {
		fault()
		n.recovers()
		if all := testnet.Must(n.leader().Tokens()); len(all) != 2 || all[0].MayForce || !all[1].MayForce {
			t.Fatalf("the tokens are %+v and %+v", all[0], all[1])
		}
	}
}
