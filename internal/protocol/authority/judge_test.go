package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func beginningWith(s *snapshot.Snapshot) func(*network) {
	return func(n *network) { n.config.Zone = func() ([]byte, error) { return zone.FirstChanges(s), nil } }
}

// race sends each change to another replica at the same moment, and insists on each
// until it is confirmed or refused. It returns how many were confirmed.
func (n *network) race(meddle func(), changes ...snapshot.Change) (taken int) {
	n.t.Helper()
	for i, c := range changes {
		r := n.running()[i%len(n.running())]
		r.Submit(c, func(error) {})
		n.Wake(r.peer)
	}
	meddle()
	for _, c := range changes {
		err := authority.ErrUnavailable
		n.await(20*time.Second, "a verdict", func() bool {
			err = n.confirm(n.running()[n.Rand.IntN(len(n.running()))], c)
			return !errors.Is(err, authority.ErrUnavailable)
		})
		if err == nil {
			taken++
		} else if !errors.Is(err, authority.ErrInvalid) {
			n.t.Fatal(err)
		}
	}
	return taken
}

// The audit at the end shows that nothing which was refused has been published.
func TestOfChangesThatAreWrongTogetherOneIsTaken(t *testing.T) {
	n := newNetwork(t, 3)
	for round := range 24 {
		name := fmt.Sprint("a", round)
		alias, other := parseChange(name, "add "+name+".test. CNAME example."), n.change(name)
		if round%3 == 0 {
			other = n.largeChange(name + "-")
			other.Edits = append(other.Edits, n.change(name).Edits...)
		}
		leader := n.leader()
		if taken := n.race(func() {
			if n.Run(time.Duration(round) * time.Millisecond); round%2 == 0 {
				n.kill(leader)
			}
		}, alias, other); taken != 1 {
			t.Fatalf("round %d: %d were taken", round, taken)
		}
		if leader.Replica == nil {
			n.start(leader)
		}
		n.recovers()
	}
}

func TestRemovalsAddUpAcrossReplicasLeadersAndRestarts(t *testing.T) {
	n := newNetwork(t, 3, beginningWith(testzone.New(100)), func(n *network) { n.config.LogSize = 1 << 10 })
	four := func(from int) snapshot.Change {
		return parseChange(fmt.Sprint(from), fmt.Sprintf("remove d%d.test.\nremove d%d.test.\nremove d%d.test.\nremove d%d.test.", from, from+1, from+2, from+3))
	}
	if taken := n.race(func() {}, four(0), four(4), four(8)); taken != 2 {
		t.Errorf("%d were taken", taken)
	}
	n.publishes(10, 15*time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
	if n.race(func() {}, four(12)) != 0 {
		t.Error("the restart made it forget")
	}
	r := n.followers()[0]
	n.must(n.call(r, func(done func(error)) {
		r.Take(testnet.Must(authority.NewSubmission(core.Work{}, four(12), true)), done)
	}))
	n.acked = append(n.acked, four(12))
}

func TestTwoVersionsOfASignedZoneAreNotMixed(t *testing.T) {
	plain := testzone.New(200)
	first := testzone.SignUntil(plain, 2*testzone.Expiry)
	n := newNetwork(t, 3, beginningWith(first))
	version := func(edit string) snapshot.Change {
		return snapshot.Change{ID: snapshot.ChangeID(edit), Edits: snapshot.Diff(first, testzone.SignUntil(testzone.Edit(plain, edit, "advance test."), 2*testzone.Expiry))}
	}
	if taken := n.race(func() {}, version("add a.test. NS example."), version("add z.test. NS example."), n.change("hello")); taken != 1 {
		t.Errorf("%d were taken", taken)
	}
	n.publishes(2, 5*time.Second)
	n.must(zone.Verify(n.leader().Ledger().Head().Snapshot, nil))
	if got := n.followers()[0].Status().SignaturesExpire.Unix(); got != 2*testzone.Expiry {
		t.Errorf("the signatures are said to expire at %d", got)
	}
}

// The large change makes room for the CNAME record, and is then lost with every copy.
func TestAChangeThatIsWrongWithoutALostOneDoesNotStopTheLog(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(n.change("a"))
	n.publishes(2, 5*time.Second)
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	large := n.largeChange("b")
	large.Edits = append(large.Edits, parseChange("", "remove a.test.").Edits...)
	n.insist(large)
	n.insist(parseChange("alias", "add a.test. CNAME example."))
	n.acked = n.acked[:1]
	n.kill(n.replicas...)
	for _, r := range n.replicas {
		for _, name := range testnet.Must(r.disk.List()) {
			if strings.HasPrefix(name, "stored-") {
				n.must(r.disk.Remove(name))
			}
		}
	}
	n.start(n.replicas...)
	n.drop = nil
	n.Run(70 * time.Second)
	n.insist(n.change("a"))
}

func TestALateCopyOfARefusedChangeIsRefusedToo(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(n.change("a"))
	alias := parseChange("alias", "add a.test. CNAME example.")
	var copies []wire.Message
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if f, ok := m.(*wire.Forward); ok && f.Changes[0].ID == alias.ID {
			copies = append(copies, m)
		}
		return false
	}
	if err := n.submit(n.followers()[0], alias); !errors.Is(err, authority.ErrInvalid) || !strings.Contains(err.Error(), "beside other data") {
		t.Fatal(err)
	}
	n.insist(parseChange("room", "remove a.test."))
	n.kill(n.leader())
	n.insist(n.change("c"))
	n.leader().Receive(n.followers()[0].peer, copies[0])
	if n.publishes(3, 5*time.Second); n.numberOf(alias) != 0 {
		t.Fatal("it was published after all")
	}
	n.insist(parseChange("alias", "add b.test. CNAME example.")) // the key is not used up
	n.Run(time.Minute)
	n.insist(parseChange("again", "add a.test. CNAME example."))
}
