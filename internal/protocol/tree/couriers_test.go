package tree

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// cutFromRelays cuts the leader off from 45% of the witnesses, with every relay among them.
func (n *network) cutFromRelays() {
	cut := n.relaysFirst(size * 45 / 100)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == leader && slices.Contains(cut, n.index(to)) || to == leader && slices.Contains(cut, n.index(from))
	}
}

func TestARoundThatIsCutOffFromItsRelaysNeedsNoSecondStamp(t *testing.T) {
	t.Parallel()
	for _, waited := range []time.Duration{0, sweepFrom} {
		n := newNetwork(t, size, twelveCities(size))
		n.cutFromRelays()
		n.waited = waited
		n.publishWithin(2 * time.Second)
		if blamed := n.blamed(); len(blamed) > 0 {
			t.Errorf("%v are blamed", blamed)
		}
	}
}

// The first courier that has anything to report sends a wrong sum.
func TestACourierThatLiesIsBlamedAndOthersAreSent(t *testing.T) {
	n := newTree(t)
	n.cutFromRelays()
	liar := -1
	n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
		report, ok := m.(*wire.Report)
		if !ok || len(report.Signers) == 0 || liar >= 0 && from != liar {
			return m
		}
		liar = from
		return &wire.Report{Round: report.Round, Signers: report.Signers, Signature: identity}
	}
	n.publish()
	if blamed := n.blamed(); !slices.Equal(blamed, []int{liar}) {
		t.Errorf("%v are blamed, and %d lied", blamed, liar)
	}
}
