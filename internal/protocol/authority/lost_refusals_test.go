package authority_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// The disks are from before any order, and all replicas restart once more after the restore.
func TestOldDisksUndoNoRefusalForASenderThatGivesNoTime(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	old := n.backUpAll()
	c := n.refuseAlias(n.leader())
	n.restoreAll(old)
	n.recovers()
	n.neverTakes(c)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.Run(9 * time.Minute)
	n.neverTakes(c)
	n.hasTokens()

	r := n.leader()
	n.must(n.confirm(r, n.change("a")))
	n.Run(4 * time.Minute)
	n.must(n.confirm(r, c))
}

func TestARestartOfAllKeepsNoSenderWaitingThatGivesNoTime(t *testing.T) {
	n := newNetwork(t, 3)
	n.refuseAlias(n.leader())
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
	n.must(n.confirm(n.leader(), n.change("a")))
}

// With 400 witnesses an escrow lists 327 refusals in 10 s, and one entry stands for the rest.
func TestARestartAfterManyRefusalsKeepsNoSenderWaitingThatGivesNoTime(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(400, 280) })
	for i := range 700 {
		n.leader().Submit(parseChange(fmt.Sprint("outside", i), "add outside. 60 TXT x"), func(error) {})
		n.Wake(n.leader().peer)
		n.Run(5 * time.Millisecond)
	}
	n.Run(10 * time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
	n.must(n.confirm(n.leader(), n.change("a")))
}

func TestNoRefusalIsToldToASenderThatGivesNoTimeBeforeItIsInEscrow(t *testing.T) {
	n := newNetwork(t, 3)
	n.withoutEscrow()
	c := parseChange("outside", "add outside. 60 TXT x")
	if err := n.confirm(n.leader(), c); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("without an escrow: %v", err)
	}
	n.drop = nil
	if err := n.confirm(n.followers()[0], c); !errors.Is(err, authority.ErrInvalid) {
		t.Errorf("with one: %v", err)
	}
}

func TestARefusalOfACopyThatGivesItsTimeBindsOneThatDoesNot(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c, r := parseChange("alias", "add x.test. 60 CNAME ns.test."), n.leader()
	dated := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	dated.Age = time.Millisecond
	if err := n.call(r, func(done func(error)) { r.Take(dated, done) }); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	n.must(n.confirm(r, parseChange("other", "remove x.test.")))
	n.rebuild()
	n.neverTakes(c)
}

func TestAForgottenDraftKeepsNoSenderWaitingThatGivesNoTime(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty, func(n *network) { n.loss = 0 })
	n.refuseAlias(n.leader())
	n.untilPhase(700 * time.Millisecond)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { copies := replicates(m); return copies }
	followers := n.followers()
	n.offer(n.leader(), n.change("b"))
	n.untilPhase(200 * time.Millisecond)
	n.kill(n.replicas...)
	n.drop = nil
	n.start(followers...)
	n.publishes(3, 20*time.Second)
	n.must(n.confirm(n.leader(), n.change("a")))
}

func TestALongerIntervalEndsNoRefusalEarly(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	n.Run(4 * time.Minute)
	n.config.Interval = 10 * time.Second
	n.rebuild()
	if err := n.confirm(n.leader(), c); err == nil || err == authority.ErrPending {
		t.Error("it was refused, and is taken")
	}
	n.kill(n.replicas...)
	n.config.Interval = time.Second
	n.start(n.replicas...)
	n.recovers()
}

func TestARefusalOutlastsTwoRebuildsAndHoldsUpNoOtherChange(t *testing.T) {
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	for range 2 {
		n.rebuild()
		n.recovers()
		n.must(n.confirm(n.leader(), n.change("a")))
		n.neverTakes(c)
	}
}

func TestARefusalAmongTooManyToListOutlastsARebuild(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	for i := range 5000 {
		if n.leader().Submit(parseChange(fmt.Sprint(i), "add outside. 60 TXT x"), func(error) {}); i%10 == 0 {
			n.Wake(n.leader().peer)
			n.Run(10 * time.Millisecond)
		}
	}
	n.Run(5 * time.Second)
	n.rebuild()
	n.neverTakes(c)
}

func (n *network) sendBadChange(r *replica) {
	n.sent++
	r.Submit(parseChange(fmt.Sprint("bad-", n.sent), "add outside. 60 TXT x"), func(error) {})
	n.Wake(r.peer)
}

func TestAStreamOfRefusalsKeepsNoRemovedLeaderInOffice(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	leader, other := n.leader(), n.followers()[0]
	for i := range 800 {
		if n.sendBadChange(other); i == 50 {
			other.RemoveReplica(leader.Address(), func(error) {})
		}
		n.Run(20 * time.Millisecond)
	}
	if n.leader() == leader {
		t.Error("it still leads")
	}
	n.kill(leader)
}

// A replica without the next key has led for a while, and escrowed refusals.
func TestALeaderTakesNoEscrowOfItsOwnRevisionForAThiefs(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	first := n.leader()
	restart := func(r *replica, next cosign.AuthoritySigner) {
		n.kill(r)
		n.config.NextKey = next
		n.start(r)
		n.recovers()
	}
	restart(first, key)
	n.must(n.call(first, func(done func(error)) { first.ProposeRoster(n.successor(key).Roster, done) }))
	n.Run(3 * time.Second)
	n.kill(first)
	n.Run(3 * time.Second)
	n.refuseAlias(n.leader())
	n.start(first)
	n.await(20*time.Second, "the replica with the key to lead", func() bool { return first.Status().Leading })
	n.Run(12 * time.Second)
	if err := n.confirm(first, parseChange("outside", "add outside. 60 TXT x")); !errors.Is(err, authority.ErrInvalid) {
		t.Errorf("a bad change: %v", err)
	}
}

func TestAHandoverWaitsForARefusalThatTheNextWitnessesLack(t *testing.T) {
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
	n.refuseAlias(r)
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	if n.Run(10 * time.Second); r.Status().Generation != 1 {
		t.Error("the log was handed over to witnesses of whom too few hold the refusal")
	}
	n.drop = nil
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
}
