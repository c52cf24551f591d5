package authority_test

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

// servedFulls returns the full certificates that any replica serves.
func (n *network) servedFulls() map[uint64][]byte {
	served := map[uint64][]byte{}
	for _, r := range n.running() {
		for number := range r.head() + 1 {
			if c := r.Full().Certificate(number); c != nil {
				served[number] = c
			}
		}
	}
	return served
}

// servesAgain waits until every replica gives those very certificates. Meanwhile none may deny one, or give another.
func (n *network) servesAgain(served map[uint64][]byte, limit time.Duration) {
	n.t.Helper()
	n.await(limit, "the full certificates", func() bool {
		all := true
		for _, r := range n.running() {
			for number, want := range served {
				got := r.Full().Certificate(number)
				if got == nil && !r.Full().MayCome(number) || got != nil && !bytes.Equal(got, want) {
					n.t.Fatalf("%s denies the full certificate of %d, or gives another", r.peer, number)
				}
				all = all && got != nil
			}
		}
		return all
	})
}

// justAfterAFull runs until a replica serves one more, and returns all that are served.
func (n *network) justAfterAFull() map[uint64][]byte {
	before := len(n.servedFulls())
	n.await(3*time.Second, "a full certificate", func() bool { return len(n.servedFulls()) > before })
	return n.servedFulls()
}

func (n *network) loseAllReplicas() {
	n.wipe(n.replicas...)
	n.config.Rebuild = true
	n.start(n.replicas...)
}

func TestFullCertificatesOutlastTheDisksOfAllReplicas(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, size := range map[string]int{"all keep them": 7, "a panel does": 104} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(size, (size*7+9)/10) })
			n.Run(time.Duration(500/size) * time.Second)
			served := n.justAfterAFull()
			n.loseAllReplicas()
			n.servesAgain(served, time.Minute)
		})
	}
}

// A liar answers first. It gives its certificates with one signer too many, and the honest are slow.
func TestALiarCannotSpoilTheFullCertificatesThatComeBack(t *testing.T) {
	n := newNetwork(t, 1)
	n.Kill(core.Witness(n.keys.Roster, 6))
	n.Run(10 * time.Second)
	served := n.justAfterAFull()
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		d, ok := m.(*wire.Deposits)
		if !ok {
			return n.path(from, to, m)
		} else if from != core.Witness(n.keys.Roster, 0) {
			return m, time.Second
		}
		lie := &wire.Deposits{Nonce: d.Nonce}
		for _, data := range d.Certificates {
			c, _ := cosign.ParseCertificate(n.keys.Roster, data)
			c.Aggregate.Signers.Add(6)
			lie.Certificates = append(lie.Certificates, c.Bytes())
		}
		return lie, 0
	}
	n.loseAllReplicas()
	n.servesAgain(served, 2*time.Minute)
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

func TestNoFullCertificateIsServedOnTheWordOfAQuarter(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		_, deposited := m.(*wire.Deposited)
		return deposited && from != core.Witness(n.keys.Roster, 0)
	}
	number := n.head() + 1
	if n.Run(12 * time.Second); n.servedFulls()[number] != nil {
		t.Error("it is served")
	}
	n.drop = nil
	n.await(2*time.Second, "it", func() bool { return n.servedFulls()[number] != nil })
}

// Two replicas of five go silent just as they serve a full certificate that the rest have not got.
func TestAFullCertificateThatOthersServeIsNotDenied(t *testing.T) {
	n := newNetwork(t, 5)
	n.Run(15 * time.Second) // no replica is filling any more
	two := []*replica{n.leader(), n.followers()[0]}
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, full := m.(*wire.Full)
		return full && to != two[0].peer && to != two[1].peer
	}
	n.Run(time.Second)
	served := n.justAfterAFull()
	n.kill(two...)
	n.drop = nil
	n.servesAgain(served, 20*time.Second)
}

// After a handover the replicas lose their disks, and only the newcomers give anything back.
func TestFullCertificatesOutlastTheWitnessesThatFirstKeptThem(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	r, old, next := n.replicas[0], n.keys.Roster, n.successor(n.keys.Authority)
	n.Run(3 * time.Second)
	served := n.justAfterAFull()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	for i := range old.Threshold {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
	n.Run(5 * time.Second)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		_, wasListed := old.Index(string(from))
		if d, ok := m.(*wire.Deposits); ok && wasListed {
			m = &wire.Deposits{Nonce: d.Nonce}
		}
		return n.path(from, to, m)
	}
	n.loseAllReplicas()
	n.servesAgain(served, 2*time.Minute)
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

// F2811: no standby that runs can save one.
func TestFullCertificatesComeThoughTheStandbysDisksAreFull(t *testing.T) {
	for name, dead := range map[string]int{"both are full": 0, "one is full, and one dead": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, standbys := n.leader(), n.followers()
			n.kill(standbys[:dead]...)
			for _, r := range standbys[dead:] {
				r.refuse("write", "")
			}
			n.Run(6 * time.Second)
			for range 10 {
				number := n.head()
				n.await(3*time.Second, "a full certificate", func() bool { return leader.Full().Certificate(number) != nil })
				n.publishes(1, 2*time.Second)
			}
			served := n.servedFulls()
			n.loseAllReplicas()
			n.servesAgain(served, time.Minute)
		})
	}
}
