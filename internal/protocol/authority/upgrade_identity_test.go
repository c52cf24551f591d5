package authority_test

import (
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F2341: a replica of the last release does not say that a difference must raise the serial. Its copy comes when the base is back.
func TestARefusalOfADifferenceBindsACopyThatSaysNothingOfTheSerial(t *testing.T) {
	n := newNetwork(t, 3)
	r, c := n.followers()[0], n.change("a")
	base := r.Ledger().Head().Snapshot.Root()
	send := func(raises bool) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		if s.MadeFrom(base); raises {
			s.MustRaiseSerial()
		}
		return n.call(r, func(done func(error)) { r.Take(s, done) })
	}
	n.must(n.confirm(r, n.change("b")))
	if err := send(true); err != authority.ErrStaleBase {
		t.Fatal(err)
	}
	n.must(n.confirm(r, parseChange("back", "remove b.test.")))
	if send(false) == nil {
		t.Error("it was refused, and is published")
	}
}

// F2342: a replica of the last release knows a change only by the sum that it has in the log.
func TestNoEarlyAnswerNamesASumThatTheLogWillNotHave(t *testing.T) {
	n := newNetwork(t, 3)
	r := n.leader()
	n.must(n.confirm(r, parseChange("first", "add a.test. 60 NS x.")))
	add := parseChange("add", "add a.test. 60 NS y.")
	s := testnet.Must(authority.NewSubmission(core.Work{}, snapshot.Change{ID: add.ID, Edits: testnet.Must(zone.ParseOpenEdits(strings.NewReader("add a.test. NS y.")))}, false))
	s.Early = true
	n.must(n.expect(add, n.call(r, func(done func(error)) { r.Take(s, done) })))
}
