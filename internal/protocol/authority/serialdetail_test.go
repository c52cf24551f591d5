package authority_test

import (
	"testing"

	"halden.example/halden/internal/protocol/authority/orders"
)

// F2062, F2366: a follower that starts must learn what a put-back has covered, and what an operator has replaced.
func TestTheSerialsDetailOutlastsTheDisksOfAllTheReplicas(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack, withRealKeys)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	n.must(n.confirm(n.leader(), writesSerial(700)))
	n.rebuild()
	n.hasHighestSerial(900)
	if s := n.leader().Serial(); s.Uncovered().Given || s.Published != 900 || s.Until >= n.numberOf(writesSerial(700)) {
		t.Errorf("after a put-back: %+v", s)
	}
	for range 2 {
		r := n.followers()[0]
		n.must(n.call(r, func(done func(error)) { r.SetHighestSerial(700, orders.ServerAt("b:53"), done) }))
	}
	r := n.followers()[0]
	want := r.Serial()
	if want.Replaced != 900 || want.Believed != orders.ServerAt("b:53") || want.Sent != r.Ledger().Head().Snapshot.Root() {
		t.Errorf("after an operator's order, and its repeat: %+v", want)
	}
	want.Believed, want.Awaits = orders.ServerLimit-1, true
	n.must(n.call(r, func(done func(error)) { r.NoteSerial(r.Serial(), want, done) }))
	n.rebuild()
	if n.hasHighestSerial(700); n.leader().Serial() != want {
		t.Errorf("a note of %+v has become %+v", want, n.leader().Serial())
	}
}
