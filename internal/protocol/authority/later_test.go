package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestARebuildNeedsNeitherTheFirstRosterNorTheFirstStatement(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeStrangers()
	n.approveAll(next)
	n.await(5*time.Minute, "the handover", n.hasHandedOver)
	n.publishes(300, 10*time.Minute)
	head := n.head()
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskEntries)
		return ok && ask.First == 1
	}
	n.loseAllButTheNewcomers(next)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+5 })
	n.drop = nil
}

func TestWitnessesThatMoveGetTheOrdersAgainAtOnce(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	n.Run(5 * time.Second)
	for i := range n.keys.Roster.Witnesses {
		n.startWitness(n.keys, i)
		n.Run(4 * time.Second)
	}
	head := n.head()
	n.restoreAll(old)
	n.await(2*time.Minute, "the restore", func() bool { return n.head() > head+3 })
	n.hasTokens()
}

func TestAProposalWhoseFileIsLostKeepsNoReplicaOutOfTheSet(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.successor(n.keys.Authority).Roster
	propose := func() error {
		r := n.leader()
		return n.call(r, func(done func(error)) { r.ProposeRoster(next, done) })
	}
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		want, ok := m.(*wire.Want)
		return ok && !from.IsReplica() && want.Digest == cosign.DigestOf(next.Bytes())
	}
	if err := propose(); !errors.Is(err, authority.ErrNotSafe) {
		t.Fatal(err)
	}
	n.rebuild()
	n.drop = nil
	emptied := n.followers()[0]
	n.wipe(emptied)
	n.start(emptied)
	n.Run(5 * time.Second)
	n.await(time.Minute, "a set of three", func() bool { return n.votersInTouch() == 3 })
	n.hasProblem("propose it again")
	n.must(propose())
	if n.recovers(); n.leader().Status().Problem != "" {
		t.Error(n.leader().Status().Problem)
	}
}

func TestAWitnessFetchesHistoryFromAReplicaThatItHasOnlyHeardOf(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.far = 20 })
	old := slices.Clone(n.config.Replicas)
	fresh := n.listNewcomer()
	n.start(fresh)
	n.add(n.replicas[0], fresh)
	n.publishes(100, 3*time.Minute)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.AskEntries:
			return to != fresh.peer && m.Old
		case *wire.AskCertificates:
			return to != fresh.peer && m.First < 50
		case *wire.Published: // a greeting would name it as a source
			return from == fresh.peer && n.leader() != fresh
		}
		return false
	}
	n.config.Replicas = old
	n.startWitness(n.keys, 0)
	l := n.witnesses[core.Witness(n.keys.Roster, 0)].Ledger()
	n.await(10*time.Minute, "the history", func() bool { _, err := l.CertificateAt(5); return err == nil })
}

func TestTooManyImportedNamesAreReportedUntilEnoughAreRevoked(t *testing.T) {
	long(t)
	n := newNetwork(t, 1)
	label := "\x3c" + strings.Repeat("a", 60)
	for i := range 150 {
		token := tokenOf(fmt.Sprint("t", i))
		token.Nonce = uint64(i + 1)
		token.Scope = slices.Repeat([]snapshot.Name{snapshot.Name(strings.Repeat(label, 4) + "\x00")}, orders.MaxScope)
		n.leader().EnterToken(token)
		n.Run(100 * time.Millisecond)
	}
	n.Run(time.Minute)
	n.hasProblem("MiB of names")
	if err := n.revoke("t0"); err != authority.ErrNotSafe {
		t.Fatalf("a revocation that no witness keeps gives %v", err)
	}
	for i := 1; i < 90; i++ {
		n.leader().RevokeToken(fmt.Sprint("t", i), func(error) {})
		n.Wake(n.leader().peer)
		n.Run(100 * time.Millisecond)
	}
	n.Run(time.Minute)
	n.must(n.revoke("t90"))
	if r := n.leader(); r.Status().Problem != "" || len(testnet.Must(r.Tokens())) != 59 {
		t.Errorf("%d tokens are left, and the problem is %q", len(testnet.Must(r.Tokens())), r.Status().Problem)
	}
}
