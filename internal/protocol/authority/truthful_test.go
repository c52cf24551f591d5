package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestTheMarginCountsOnlyWitnessesThatKeepDrafts(t *testing.T) {
	n := newNetwork(t, 1, func(n *network) {
		n.drop = func(from, _ core.Peer, m wire.Message) bool {
			if hello, ok := m.(*wire.Hello); ok {
				if i, _ := n.keys.Roster.Index(string(from)); i < 2 {
					hello.Release.Version = 6
				}
			}
			return false
		}
	})
	n.publishes(10, time.Minute)
	if able := n.leader().Status().Witnesses.Able; able != len(n.keys.Roster.Witnesses)-2 {
		t.Errorf("%d witnesses count, though two of %d run version 6", able, len(n.keys.Roster.Witnesses))
	}
}

func TestTicksThatGotNoStatementShowInTheWait(t *testing.T) {
	n := newNetwork(t, 1)
	worst := func() (ms float64) {
		recent := n.leader().Status().Counters.Recent
		for _, p := range recent[max(0, len(recent)-8):] {
			ms = max(ms, p.WaitMS)
		}
		return ms
	}
	if n.publishes(10, time.Minute); worst() >= 1000 {
		t.Errorf("with no fault, a tick has waited %v ms", worst())
	}
	r := n.leader()
	n.kill(r)
	n.Run(25 * time.Second)
	n.start(r)
	if n.publishes(4, time.Minute); worst() < 23000 {
		t.Errorf("after 25 s without a statement, the worst wait is %v ms", worst())
	}
}
