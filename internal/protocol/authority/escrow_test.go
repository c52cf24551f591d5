package authority_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// isEscrow reports whether m may be part of an escrow, and is no part of a round.
func isEscrow(m wire.Message) bool {
	switch m.(type) {
	case *wire.Escrow, *wire.Escrowed, *wire.Want, *wire.Chunk:
		return true
	}
	return false
}

func mayRebuild(n *network) { n.config.Rebuild = true }

func tokenOf(name string) orders.Token {
	return orders.Token{Name: name, Hash: sha256.Sum256([]byte(name)), Scope: []snapshot.Name{testnet.Must(snapshot.ParseName(name + ".test."))}}
}

func (n *network) addToken(name string) error {
	r := n.leader()
	return n.call(r, func(done func(error)) { r.AddToken(tokenOf(name), done) })
}

func (n *network) revoke(name string) error {
	r := n.leader()
	return n.call(r, func(done func(error)) { r.RevokeToken(name, done) })
}

// hasTokens demands exactly these, with their hashes and scopes.
func (n *network) hasTokens(names ...string) {
	n.t.Helper()
	n.recovers()
	var got []string
	for _, t := range testnet.Must(n.leader().Tokens()) {
		if want := tokenOf(t.Name); t.Hash != want.Hash || !slices.Equal(t.Scope, want.Scope) {
			n.t.Errorf("the token %s has changed", t.Name)
		}
		got = append(got, t.Name)
	}
	if !slices.Equal(got, names) {
		n.t.Errorf("the tokens are %v, and should be %v", got, names)
	}
}

// rebuild starts every replica with an empty disk.
func (n *network) rebuild() {
	n.t.Helper()
	head := n.head()
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
}

func (n *network) backUpAll() (disks []*disk.Memory) {
	for _, r := range n.replicas {
		disks = append(disks, r.disk.Clone())
	}
	return disks
}

func (n *network) restoreAll(disks []*disk.Memory) {
	n.kill(n.replicas...)
	for i, r := range n.replicas {
		r.disk = disks[i].Clone()
	}
	n.start(n.replicas...)
}

func TestAProposedRosterAndItsApprovalsOutlastTheDisksOfAllTheReplicas(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.followers()[0]
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.must(n.approve(r, 0, 0, next.Roster))
	n.must(n.approve(r, 2, 2, next.Roster))
	n.rebuild()
	n.recovers()
	r = n.followers()[0]
	if h, _, err := r.Handover(); err != nil || h == nil || h.Roster != next.Roster.ID() || len(h.Approved) != 2 {
		t.Fatalf("after the rebuild: %+v, %v", h, err)
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.must(n.approve(r, 1, 1, next.Roster))
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
}

// Disks with many orders that were never safe come back after one that was.
func TestALogThatWentAnotherWayDoesNotOutrankASafeOrder(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.Run(time.Second)
	before := n.backUpAll()
	n.silenceWitnesses()
	for i := range 6 {
		if err := n.addToken(fmt.Sprint("unsafe", i)); err != authority.ErrNotSafe {
			t.Fatal(err)
		}
	}
	astray := n.backUpAll()
	n.drop = nil
	n.restoreAll(before)
	n.hasTokens("alice")
	n.must(n.revoke("alice"))
	clear(n.stamped)
	n.restoreAll(astray)
	n.publishes(3, time.Minute)
	n.hasTokens()
}

func TestARevocationInAnOutageIsInEffectAndOutlastsARestart(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.silenceWitnesses()
	if err := n.revoke("alice"); err != authority.ErrNotSafe {
		t.Fatal(err)
	}
	if found, _ := n.leader().Bearer(tokenOf("alice").Hash); found != nil {
		t.Error("it is not in effect")
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.drop = nil
	n.hasTokens()
	n.Run(time.Second) // it becomes safe by itself, once the statements of the outage are published
	n.rebuild()
	n.hasTokens()
}

func TestWitnessesSeeNoTokenAndFetchOnlyWhatHasChanged(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.LogSize = 0 })
	var names []string
	fetched, secret := 0, tokenOf("registrar7")
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if data := wire.Marshal(m); bytes.Contains(data, secret.Hash[:8]) || bytes.Contains(data, []byte("registrar")) {
			t.Fatalf("%s is shown a token in %T", to, m)
		}
		if c, ok := m.(*wire.Chunk); ok && to == core.Witness(n.keys.Roster, 0) {
			fetched += len(c.Data)
		}
		return false
	}
	for i := range 1500 {
		names = append(names, fmt.Sprint("registrar", i))
		n.must(n.addToken(names[i]))
	}
	n.Run(time.Second)
	fetched = 0
	// Pages end where a hash says so, and one in twenty is too large to judge by.
	const revoked = 10
	for i := revoked; i > 0; i-- {
		n.must(n.revoke(names[140*i]))
		names = slices.Delete(names, 140*i, 140*i+1)
		n.Run(time.Second)
	}
	if fetched == 0 || fetched/revoked > 25_000 {
		t.Errorf("for each revocation a witness has fetched %d bytes, of about 100,000", fetched/revoked)
	}
	n.startWitness(n.keys, 0) // with an empty disk
	fetched = 0
	if n.Run(70 * time.Second); fetched < 90_000 {
		t.Errorf("a witness that lost its disk has got only %d bytes back", fetched)
	}
	n.rebuild()
	n.hasTokens(names...)
}

// All of the replicas get disks from before a replica was removed, and a token revoked.
func TestARemovalOutlastsOldDisksEverywhere(t *testing.T) {
	n := newNetwork(t, 4)
	n.must(n.addToken("alice"))
	old, removed := n.backUpAll(), n.followers()[0]
	n.remove(n.leader(), removed)
	n.must(n.revoke("alice"))
	n.start(removed)
	n.restoreAll(old)
	n.Run(15 * time.Second)
	n.kill(removed)
	if n.hasTokens(); n.leader().lists(removed) {
		t.Error("the removal was undone")
	}
}

// The disk of the replica that was replaced is gone, and so is the newcomer's.
func TestARebuildFromADiskFromBeforeAReplacementUndoesNoOrder(t *testing.T) {
	n := newNetwork(t, 2)
	n.must(n.addToken("alice"))
	removed, restored, fresh := n.leader(), n.followers()[0], n.listNewcomer()
	n.add(removed, fresh)
	old := restored.disk.Clone()
	n.remove(restored, removed)
	n.must(n.revoke("alice"))
	n.wipe(n.replicas...)
	restored.disk = old
	n.start(n.replicas...)
	n.Run(20 * time.Second)
	n.kill(removed)
	if n.hasTokens(); n.leader().lists(removed) {
		t.Error("the removal was undone")
	}
}

func TestAHandoverWaitsUntilTheNextWitnessesHoldTheOrders(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, escrow := m.(*wire.Escrow)
		_, old := n.keys.Roster.Index(string(to))
		return escrow && !old
	}
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	if n.Run(30 * time.Second); r.Status().Generation != 1 {
		t.Error("the log was handed over to witnesses of whom too few hold the orders")
	}
	n.drop = nil
	n.await(5*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
}

func TestAStreamOfOrdersDoesNotHoldUpAHandover(t *testing.T) { handOverAmongOrders(t, 0, 0) }

func TestAStreamOfOrdersDoesNotHoldUpAHandoverToFartherWitnesses(t *testing.T) {
	handOverAmongOrders(t, 200*time.Millisecond, 0)
}

func TestAStreamOfOrdersDoesNotHoldUpAHandoverToLossyWitnesses(t *testing.T) {
	handOverAmongOrders(t, 0, 0.45)
}

func handOverAmongOrders(t *testing.T, farther time.Duration, loss float64) {
	n := newNetwork(t, 3, withRealKeys)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if _, listed := n.keys.Roster.Index(string(from)); !listed && !from.IsReplica() {
			delay += farther
		}
		if _, listed := n.keys.Roster.Index(string(to)); !listed && !to.IsReplica() && loss > 0 && n.Rand.Float64() < loss {
			return nil, 0
		}
		return m, delay
	}
	next, r := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i := range 2 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	// An escrow takes longer than the time between two orders, as it does with thousands of witnesses.
	for i := 0; r.Status().Generation == 1; i++ {
		switch i {
		case 20:
			approval := n.keys.Keys[2].Sign(cosign.ApprovalMessage(n.keys.Roster.ID(), next.Roster.ID()))
			r.Approve(n.keys.Roster.Witnesses[2].Name, approval, func(error) {})
		case 500:
			t.Fatal("after 10 s the handover still waits for the newest order")
		}
		r.AddToken(tokenOf(fmt.Sprint("t", i)), func(error) {})
		n.Wake(r.peer)
		n.Run(20 * time.Millisecond)
	}
}

func TestAHandoverWaitsForAConfirmedOrderThatTheNextWitnessesLack(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(10 * time.Second) // they have the escrow that names their roster
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, escrow := m.(*wire.Escrow)
		_, old := n.keys.Roster.Index(string(to))
		return escrow && !old
	}
	n.must(n.addToken("late"))
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	if n.Run(10 * time.Second); r.Status().Generation != 1 {
		t.Error("the log was handed over to witnesses of whom too few hold a confirmed order")
	}
}

// The disks go in the very moment of the handover, and the old key with them.
func TestOrdersOutlastARebuildJustAfterTheAuthoritysKeyHasChanged(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	next, r := n.successor(key), n.leader()
	n.must(n.addToken("alice"))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		d, ok := m.(*wire.Escrow)
		return ok && d.Label.Ballot.Generation == 2
	}
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
	n.config.Key, n.config.NextKey, n.config.Later, n.drop = key, nil, next.Roster, nil
	n.rebuild()
	n.hasTokens("alice")
	if h, _, err := n.leader().Handover(); h != nil || err != nil {
		t.Errorf("a roster is proposed: %+v, %v", h, err)
	}
}

// Two of seven lie, and answer first. The honest ones are all needed.
func TestLiarsNeitherUndoOrdersNorHoldUpARebuild(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"replay", "withhold", "forge"} {
		t.Run(lie, func(t *testing.T) {
			n := newNetwork(t, 3)
			var last wire.Label
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if d, ok := m.(*wire.Escrow); ok {
					last = d.Label
				}
				return false
			}
			n.must(n.addToken("alice"))
			told := last
			n.must(n.addToken("bob"))
			n.must(n.revoke("alice"))
			switch note := n.drop; lie {
			case "forge":
				told.Serial = 1000
			case "withhold": // no honest witness gets this one
				n.drop = func(from, to core.Peer, m wire.Message) bool { return note(from, to, m) || isEscrow(m) }
				n.addToken("carol")
				told = last
			}
			liars := []core.Peer{core.Witness(n.keys.Roster, 0), core.Witness(n.keys.Roster, 1)}
			n.drop, n.Path = nil, func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if p, ok := m.(*wire.Promise); ok && slices.Contains(liars, from) {
					return &wire.Promise{Nonce: p.Nonce, Orders: []wire.Label{told}}, 0
				}
				return n.path(from, to, m)
			}
			n.rebuild()
			n.hasTokens("bob")
		})
	}
}
