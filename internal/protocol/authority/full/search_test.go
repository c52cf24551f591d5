package full_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// oneIsDown has each message take 100 ms. A witness is down, so every search waits for stragglers.
func oneIsDown(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
	if to == core.Witness(network.Roster, 9) {
		return nil, 0
	}
	return m, 100 * time.Millisecond
}

// F2530: nobody has closed three statements, and no ballot lasts as long as a search.
func TestASearchOutlastsItsBallot(t *testing.T) {
	for name, leaders := range map[string][]core.Peer{"renewals": {leader}, "fail-overs": {leader, standby}} {
		t.Run(name, func(t *testing.T) {
			p := newPair()
			p.Path, p.replicas[leader].ballot = oneIsDown, wire.Ballot{}
			p.Run(5 * time.Second)
			for range 3 {
				p.publish()
			}
			for turn := range 6 {
				p.replicas[leader].ballot, p.replicas[standby].ballot = wire.Ballot{}, wire.Ballot{}
				p.claim(leaders[turn%len(leaders)])
				p.Run(time.Second)
			}
			p.holds(t, leader, 1, 3)
			p.holds(t, standby, 1, 3)
		})
	}
}

// F2530: the standby has just started, and the leader is lost after it has served a certificate.
func TestANewLeaderSearchesWhileItAsksTheOtherReplicas(t *testing.T) {
	p := newPair()
	p.Kill(standby)
	p.play(1, 9)
	p.start(leader)
	served := p.replicas[leader].Certificate(1)
	p.Kill(leader)
	p.start(standby)
	p.claim(standby)
	p.Run(time.Second)
	if p.start(standby); served == nil || !slices.Equal(p.replicas[standby].Certificate(1), served) {
		t.Error("a second later it is not on the standby's disk")
	}
}

// Every witness has forgotten the deposit, and says so long before the other replica can answer.
func TestTheFirstCertificateWaitsForTheOtherReplicas(t *testing.T) {
	p := newPair()
	p.Run(5 * time.Second)
	served := p.replicas[standby].Add(network.CertifyBy(p.publish().Checkpoint, p.Wall().UnixMilli(), 0, 9))
	p.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if d, ok := m.(*wire.Deposit); ok && !slices.Equal(d.Certificate, served) {
			t.Fatal("another is deposited")
		} else if from.IsReplica() && to.IsReplica() {
			return m, 300 * time.Millisecond
		}
		return m, time.Millisecond
	}
	p.replicas[leader].ballot = wire.Ballot{}
	p.Run(200 * time.Millisecond)
	p.claim(leader)
	p.Run(5 * time.Second)
	p.holds(t, leader, 1, 1)
}
