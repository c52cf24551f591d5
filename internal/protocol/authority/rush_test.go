package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// offerLong sends the leader changes of about 12 KB, and minds no answer.
func (n *network) offerLong(round, count int) {
	leader, text := n.leader(), strings.Repeat(fmt.Sprintf(" \"%0240d\"", round), 50)
	for i := range count {
		c := parseChange(fmt.Sprint("long-", round, "-", i), fmt.Sprintf("replace long%d.test. 60 TXT%s\n", i, text))
		leader.offer(c, func(err error) {
			if err == nil {
				n.acked = append(n.acked, c)
			}
		})
	}
	n.Wake(leader.peer)
}

// Each certificate is made within 200 ms of its tick, and served 400 ms later.
func TestTheHoldDoesNotKeepTheStreamAtItsSureRate(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, isHeld := m.(*wire.Held); isHeld {
			return m, 360 * time.Millisecond
		}
		return n.path(from, to, m)
	}
	for round := range 80 {
		n.offerLong(round, 13)
		n.Run(100 * time.Millisecond)
	}
	last := n.leader().Ledger().Head().Statement
	if last.Changes.Size < 1300<<10 {
		t.Errorf("1.5 MB are offered a second, and after 8 s a statement has %d bytes", last.Changes.Size)
	}
	n.Path = n.path
}

// While a replica may run an older release, the statement after a handover is empty. The stream is slow then, since it begins anew for the new roster.
func TestAShortChangeStillRidesAfterTheEmptyStatementOfAHandover(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(8, 6) })
	next := n.proposeWithoutTheFirst()
	for i := range 6 {
		n.sendApproval(i, next)
	}
	n.await(10*time.Second, "the handover", n.hasHandedOver)
	handover := n.head()
	n.delayConfirmations(3 * time.Second)
	short := parseChange("short", "replace short.test. 60 TXT a\n")
	n.leader().offer(short, func(error) {})
	n.acked = append(n.acked, short)
	n.Wake(n.leader().peer)
	n.untilPhase(100 * time.Millisecond)
	n.offerLong(0, 10)
	if number := n.awaitPublished(short, 10*time.Second); number != handover+2 {
		t.Errorf("the handover is statement %d, and the change is in %d", handover, number)
	}
	n.Path = n.path
}

// The changes are sent to the witnesses while the handover is being signed.
func TestSegmentsOutlastAHandoverWithoutNewcomers(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(8, 6) })
	n.awaitVersion8()
	next := n.proposeWithoutTheFirst()
	isStamped, isServed, dealtAgain := false, false, 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch m := m.(type) {
		case *wire.Proposal:
			isStamped = isStamped || testnet.Must(cosign.ParseStatement(m.Statement)).Handover != nil
		case *wire.Held:
			if isStamped {
				return m, 400 * time.Millisecond
			}
		case *wire.Symbol:
			if isServed && m.Pass {
				dealtAgain++
			}
		}
		return n.path(from, to, m)
	}
	for i := range 6 {
		n.sendApproval(i, next)
	}
	leader := n.leader()
	n.await(10*time.Second, "the handover's stamp", func() bool { return isStamped })
	n.offerLong(0, 10)
	n.await(10*time.Second, "the handover", func() bool { return leader.Ledger().Head().Statement.Handover != nil })
	isServed = true
	handover := leader.head()
	n.await(10*time.Second, "the next statement", func() bool { return leader.head() > handover })
	size := leader.Ledger().Head().Statement.Changes.Size
	if size < 100<<10 || dealtAgain > 0 {
		t.Errorf("the next statement has %d bytes of changes, and %d symbols were dealt again", size, dealtAgain)
	}
	n.Path = n.path
}

// Three witnesses of twenty begin to swallow the symbols that they should pass on.
func TestParityRisesWhileMostWitnessesNeedRepairs(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(20, 14) })
	var swallowers []core.Peer
	repairs := 0
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if repair, is := m.(*wire.Repair); is && len(repair.Gaps) > 0 {
			repairs++
		}
		_, isSymbol := m.(*wire.Symbol)
		return isSymbol && slices.Contains(swallowers, from)
	}
	repairsInATick := func() int {
		n.untilPhase(250 * time.Millisecond)
		repairs = 0
		leader := n.leader()
		for i := range 40 {
			var text string
			for range 200 {
				text += fmt.Sprintf(" %x", n.Rand.Uint64())
			}
			c := parseChange(fmt.Sprint(n.head(), "-", i), fmt.Sprintf("replace long%d.test. 60 TXT%s\n", i, text))
			leader.offer(c, func(err error) {
				if err == nil {
					n.acked = append(n.acked, c)
				}
			})
		}
		n.Wake(leader.peer)
		n.Run(900 * time.Millisecond)
		return repairs
	}
	for range 5 {
		repairsInATick()
	}
	for i := range 3 {
		swallowers = append(swallowers, core.Witness(n.keys.Roster, i))
	}
	first := repairsInATick()
	later := repairsInATick() + repairsInATick() + repairsInATick()
	if first < 10 || later > first/4 {
		t.Errorf("witnesses asked for %d repairs in the first tick, and %d in the next three", first, later)
	}
	n.drop = nil
}
