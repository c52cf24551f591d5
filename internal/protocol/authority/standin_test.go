package authority_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// besideAnOldLeader returns a follower whose leader acts as an earlier release: it does not number its keepalives, or read [wire.Forward.Conflicts].
func besideAnOldLeader(t *testing.T) (*network, *replica) {
	n := newNetwork(t, 2, func(n *network) { n.config.LogSize = 0 })
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch m := m.(type) {
		case *wire.Keepalive:
			m.Number = 0
		case *wire.Forward:
			m.Conflicts = false
		}
		return n.path(from, to, m)
	}
	n.Run(time.Second)
	n.unaudited = true
	return n, n.followers()[0]
}

func TestA409BindsEveryCopyWhileAnEarlierReleaseLeads(t *testing.T) {
	long(t)
	n, r := besideAnOldLeader(t)
	n.sendCopiesPastTheirKey(r)
}

// The form that advances the serial stands for one that the gate refuses, and the other for one that it would pass.
// An earlier release submits either as it is, and notes no other.
func TestARefusalBindsBothFormsBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	bad, good := parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a"), parseChange("k", "add a.test. 60 TXT a")
	for name, c := range map[string]struct{ refusedByOld, copyToOld, badAdvances bool }{
		"both go to this release":                {false, false, true},
		"the copy goes to the earlier":           {false, true, true},
		"likewise, with the forms exchanged":     {false, true, false},
		"the earlier has refused it":             {true, false, true},
		"it has refused what advances no serial": {true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, r := besideAnOldLeader(t)
			send := func(form, other snapshot.Change, advances, old bool) error {
				s, to := testnet.Must(authority.NewSubmission(core.Work{}, form, true)), n.leader()
				if !old {
					to = r
					s.RefusedWith(other, advances)
				}
				if len(form.Edits) > 1 {
					s.MadeFrom(snapshot.Hash{1})
				}
				return n.call(to, func(done func(error)) { to.Take(s, done) })
			}
			if err := send(bad, good, !c.badAdvances, c.refusedByOld); err != authority.ErrStaleBase {
				t.Fatal(err)
			}
			if err := send(good, bad, c.badAdvances, c.copyToOld); !errors.Is(err, authority.ErrInvalid) && !errors.Is(err, authority.ErrUnavailable) {
				t.Errorf("the other form gets: %v", err)
			}
			if n.Run(5 * time.Second); n.numberOf(good) != 0 {
				t.Error("the other form is published")
			}
		})
	}
}

// F2604: one replica is dead, and a standby has restarted since. Its copy is on its way while the leader refuses another.
func TestARefusalBindsACopyAtAReplicaThatHasNotMetTheOthers(t *testing.T) {
	n := newNetwork(t, 3)
	leader, standby := n.leader(), n.followers()[0]
	n.kill(n.followers()...)
	n.start(standby)
	n.recovers()
	n.must(n.confirm(leader, parseChange("alias", "add a.test. 60 CNAME b.test.")))
	plain := parseChange("k", "add a.test. 60 TXT a")
	advancing := parseChange("k", "add a.test. 60 TXT a\nadvance test.")
	submission := func() *authority.Submission {
		s := testnet.Must(authority.NewSubmission(core.Work{}, plain, true))
		s.RefusedWith(advancing, true)
		return s
	}
	var held *wire.Forward
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		f, is := m.(*wire.Forward)
		if is {
			held = f
		}
		return is
	}
	standby.Take(submission(), func(error) {})
	n.Wake(standby.peer)
	if err := n.call(leader, func(done func(error)) { leader.Take(submission(), done) }); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	n.must(n.confirm(leader, parseChange("clear", "remove a.test.")))
	leader.Receive(standby.peer, held)
	if n.Run(5 * time.Second); n.numberOf(plain) != 0 {
		t.Error("the copy is published")
	}
	n.unaudited = true
}

// F2606
func TestARepeatOfARefusedForcedChangeGetsTheTrueReason(t *testing.T) {
	n := newNetwork(t, 3)
	bad := parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a")
	for _, r := range n.replicas {
		s := testnet.Must(authority.NewSubmission(core.Work{}, bad, true))
		s.RefusedWith(parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a\nadvance test."), true)
		if err := n.call(r, func(done func(error)) { r.Take(s, done) }); !errors.Is(err, authority.ErrInvalid) || !strings.Contains(err.Error(), "CNAME") {
			t.Errorf("%s says: %v", r.peer, err)
		}
	}
}
