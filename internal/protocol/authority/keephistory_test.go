package authority_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// withholdHistory lets nobody fetch the first statements or certificates, as if that took weeks.
func (n *network) withholdHistory() {
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.AskEntries:
			return m.First < 30
		case *wire.AskCertificates:
			return m.First < 30
		}
		return false
	}
}

// witnessesBoast has every witness say that it has the whole history.
func (n *network) witnessesBoast() {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if hello, ok := m.(*wire.Hello); ok {
			lie := *hello
			lie.WholeTo, m = hello.Head, &lie
		}
		return n.path(from, to, m)
	}
}

// waitsForHistory expects no handover in a minute, whatever the witnesses say from now on, and a status that gives that reason alone.
func (n *network) waitsForHistory(because string) {
	n.t.Helper()
	n.witnessesBoast()
	n.publishes(60, 2*time.Minute)
	o := n.leader().Status().Handover
	if n.hasHandedOver() || len(o.WaitsFor) != 1 || !strings.Contains(o.Advice, because) || !strings.Contains(o.Advice, "abandon-history") {
		n.t.Fatalf("handed over: %v, with the obstacles %q", n.hasHandedOver(), o)
	}
}

// newcomersInherit stops the witnesses and cuts the replicas' power as soon as the next roster has
// signed. Every newcomer must get, byte for byte, all that a retired witness had.
func (n *network) newcomersInherit(next *testnet.Network) {
	n.t.Helper()
	n.drop = func(from, _ core.Peer, m wire.Message) bool { // they get none of it early
		_, newcomer := next.Roster.Index(string(from))
		_, ask := m.(*wire.AskCertificates)
		return newcomer && ask
	}
	n.await(2*time.Minute, "the handover", n.hasHandedOver)
	n.publishes(2, 5*time.Second)
	n.drop = nil
	var want [][]byte
	for retired := n.witnesses[core.Witness(n.keys.Roster, 0)].Ledger(); uint64(len(want)) < retired.Head().Number; {
		want = append(want, testnet.Must(readWhole(retired, uint64(len(want)+1))))
	}
	if len(want) < 60 {
		n.t.Fatalf("a retired witness has only %d statements", len(want))
	}
	n.stopTheFirstRoster()
	n.config.Later = next.Roster
	n.kill(n.replicas...)
	n.start(n.replicas...)
	for i := range next.Roster.Witnesses {
		l := n.witnesses[core.Witness(next.Roster, i)].Ledger()
		for before, whole := range want {
			n.await(2*time.Minute, fmt.Sprint("a newcomer's statement ", before+1), func() bool {
				got, err := readWhole(l, uint64(before+1))
				return err == nil && bytes.Equal(got, whole)
			})
		}
	}
}

// readWhole returns a statement and its payload, if there is a certificate of it too.
func readWhole(l *ledger.Ledger, number uint64) ([]byte, error) {
	statement, statementErr := l.Statement(number)
	payload, payloadErr := l.Payload(number)
	_, certificateErr := l.CertificateAt(number)
	return slices.Concat(statement, payload), errors.Join(statementErr, payloadErr, certificateErr)
}

func (n *network) restartWith(r *replica, c ledger.Config) {
	n.kill(r)
	n.config.Ledger = c
	n.start(r)
}

func (n *network) abandonHistory(r *replica, id cosign.Hash) error {
	return n.call(r, func(done func(error)) { r.AbandonHistory(id, done) })
}

// The roster in office has no witness to spare. However long that lasts, it is no reason to let the history go.
func TestAHandoverWaitsForAReplicaThatKeepsTheWholeHistory(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, withForgetfulReplicas, func(n *network) { n.config.Far = 16 })
	n.Run(60 * time.Second)
	next := n.proposeStrangers()
	n.approveAll(next)
	n.Kill(core.Witness(n.keys.Roster, 3))
	n.Run(10 * time.Minute)
	n.waitsForHistory("r0 has deleted the statements up to")
	n.withholdHistory()
	n.join(ledger.Config{})
	n.waitsForHistory("r1 has up to")
	n.newcomersInherit(next)
	n.loseAllReplicas() // the closing audit reads the whole log, which only the newcomers can give
	n.Run(2 * time.Minute)
}

func TestAReplicaThatWillPruneIsNoKeeperOfTheHistory(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, func(n *network) { n.limitReplicas(generous) })
	next := n.proposeStrangers()
	n.approveAll(next)
	n.waitsForHistory("r0 has limits")
	n.restartWith(n.replicas[0], ledger.Config{})
	n.newcomersInherit(next)
}

// Two replicas have limits, and something befalls the third just before the approvals.
func TestAHandoverWaitsForTheOnlyKeeperToMend(t *testing.T) {
	t.Parallel()
	long(t)
	for name, c := range map[string]struct {
		because string
		befall  func(*network, *replica)
	}{
		"down":  {"is out of touch", func(n *network, r *replica) { n.kill(r) }},
		"wiped": {"has up to", func(n *network, r *replica) { n.wipe(r); n.start(r) }},
		"damaged": {"has up to", func(n *network, r *replica) {
			n.kill(r)
			testnet.Must(testnet.Must(r.disk.Open("ledger.index.0")).WriteAt(make([]byte, 256), 256))
			n.start(r)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys, withForgetfulReplicas, func(n *network) { n.config.Far = 16 })
			keeper := n.followers()[0]
			n.restartWith(keeper, ledger.Config{SaveEvery: 10})
			n.Run(60 * time.Second)
			next := n.proposeStrangers()
			n.Run(5 * time.Second)
			n.withholdHistory()
			c.befall(n, keeper)
			for i := range n.keys.Roster.Threshold {
				n.must(inEffect(n.approve(n.leader(), i, i, next.Roster)))
			}
			if n.waitsForHistory(string(keeper.peer[1:]) + " " + c.because); keeper.Replica == nil {
				n.start(keeper)
			}
			n.newcomersInherit(next)
			n.loseAllReplicas() // the closing audit reads the whole log
			n.Run(time.Minute)
		})
	}
}

func TestAnOrderToAbandonTheHistoryHoldsForOneProposal(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.limitReplicas(generous) })
	next, r := n.proposeStrangers(), n.followers()[0]
	for which, id := range map[string]cosign.Hash{"an unknown roster": {1}, "the one in office": n.keys.Roster.ID()} {
		if err := n.abandonHistory(r, id); !errors.Is(err, authority.ErrConflict) {
			t.Fatalf("for %s it gives %v", which, err)
		}
	}
	n.must(n.abandonHistory(r, next.Roster.ID()))
	for _, roster := range []*cosign.Roster{nil, next.Roster} {
		n.must(n.call(r, func(done func(error)) { r.ProposeRoster(roster, done) }))
	}
	n.approveAll(next)
	n.waitsForHistory("r2 has limits")
	n.must(n.abandonHistory(r, next.Roster.ID()))
	n.await(10*time.Second, "the handover", n.hasHandedOver)
	n.publishes(2, 5*time.Second)
	n.must(n.abandonHistory(r, next.Roster.ID())) // a repeat
}

func TestAnOrderToAbandonTheHistoryOutlastsTheReplicasDisks(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys, func(n *network) { n.limitReplicas(generous) })
	next := n.proposeStrangers()
	n.must(n.abandonHistory(n.leader(), next.Roster.ID()))
	n.loseAllReplicas()
	n.Run(2 * time.Minute) // and the journal is compacted
	n.restartWith(n.replicas[0], n.config.Ledger)
	n.recovers()
	n.approveAll(next)
	n.await(time.Minute, "the handover", n.hasHandedOver)
}
