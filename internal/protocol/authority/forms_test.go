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

// One form of a request stands for one that the gate refuses, and the other for one that it would pass.
func TestARefusalBindsBothForms(t *testing.T) {
	t.Parallel()
	bad, good := parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a"), parseChange("k", "add a.test. 60 TXT a")
	for name, advancing := range map[string]snapshot.Change{"the refused one advances the serial": bad, "the other does": good} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			send := func(to *replica, form snapshot.Change) error {
				s := testnet.Must(authority.NewSubmission(core.Work{}, form, true))
				s.RefusedAs(advancing)
				if len(form.Edits) > 1 {
					s.MadeFrom(snapshot.Hash{1})
				}
				return n.call(to, func(done func(error)) { to.Take(s, done) })
			}
			if err := send(n.followers()[0], bad); err != authority.ErrStaleBase {
				t.Fatal(err)
			}
			if err := send(n.leader(), good); !errors.Is(err, authority.ErrInvalid) {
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
		s.RefusedAs(advancing)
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
		s.RefusedAs(parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a\nadvance test."))
		if err := n.call(r, func(done func(error)) { r.Take(s, done) }); !errors.Is(err, authority.ErrInvalid) || !strings.Contains(err.Error(), "CNAME") {
			t.Errorf("%s says: %v", r.peer, err)
		}
	}
}
