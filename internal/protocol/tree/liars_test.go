package tree

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

func negate(s cosign.Signature) cosign.Signature {
	s[0] ^= 0x20
	return s
}

// lies says what a liar sends in place of a message.
var lies = map[string]func(n *network, m wire.Message) wire.Message{
	"wrong signatures": func(_ *network, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Piece:
			return &wire.Piece{Round: m.Round, Signature: negate(m.Signature)}
		case *wire.Report:
			return &wire.Report{Round: m.Round, Signers: m.Signers, Signature: negate(m.Signature)}
		}
		return m
	},
	"not points": func(_ *network, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Piece:
			return &wire.Piece{Round: m.Round}
		case *wire.Report:
			return &wire.Report{Round: m.Round, Signers: m.Signers}
		}
		return m
	},
	"a signer left out": func(_ *network, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Report); ok && len(r.Signers) > 0 {
			return &wire.Report{Round: r.Round, Signers: r.Signers[1:], Signature: r.Signature}
		}
		return m
	},
	"other groups' signers": func(n *network, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Report); ok {
			return &wire.Report{Round: r.Round, Signers: n.Rand.Perm(size + 1), Signature: r.Signature}
		}
		return m
	},
	"swallowed proposals": func(_ *network, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Proposal); ok {
			return nil
		}
		return m
	},
}

func TestLiarsDelayOneRoundAndNobodyElseIsBlamed(t *testing.T) {
	prereq.Long(t)
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			n := newTree(t)
			liars := n.relaysFirst(size / 4)
			n.everyLiarSays(liars, func(m wire.Message) wire.Message { return lie(n, m) })
			n.publishWithin(4 * furthest)
			for range 15 {
				n.publishWithin(3 * furthest)
				if n.crypto.pairings > 2*size {
					t.Errorf("round %d cost the leader %d pairings", n.number, n.crypto.pairings)
				}
			}
			for _, i := range n.blamed() {
				if !slices.Contains(liars, i) {
					t.Errorf("honest witness %d was blamed", i)
				}
			}
		})
	}
}

func TestALongAuditBeginsBeforeTheThreshold(t *testing.T) {
	const size = 2 * longInspection
	n := newNetwork(t, size, twelveCities(size))
	n.everyLiarSays(n.relaysFirst(size/4), func(m wire.Message) wire.Message { return lies["wrong signatures"](n, m) })
	stamp := n.begin()
	o := n.root.find(wire.RoundOf(&stamp))
	if !n.RunUntil(sweepFrom-time.Millisecond, func() bool { return o.inspection != nil }) || 4*o.count > 3*n.Roster.Threshold {
		t.Errorf("no audit until %d of %d were counted", o.count, n.Roster.Threshold)
	}
}

func TestRepairedLiarsCountAgain(t *testing.T) {
	n := newTree(t)
	liars := n.relaysFirst(size / 4)
	n.everyLiarSays(liars, func(m wire.Message) wire.Message { return lies["wrong signatures"](n, m) })
	n.publish()
	if len(n.blamed()) == 0 {
		t.Fatal("no liar was caught")
	}
	// Now the threshold cannot be reached without them.
	n.tamper = nil
	n.kill(slices.DeleteFunc(n.Rand.Perm(size), func(i int) bool { return slices.Contains(liars, i) })[:size/4])
	n.publishWithin(4 * furthest)
}

// Two accomplices shift their pieces by opposite amounts, so that a sum with
// both is valid. One of them then stops answering.
func TestPiecesThatCancel(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	pair := n.root.View().Groups[0].Members[:2]
	shift := fakebls.Signer(7).Sign([]byte("shift"))
	shifts := map[int]cosign.Signature{pair[0]: shift, pair[1]: negate(shift)}
	silent := -1
	n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
		piece, ok := m.(*wire.Piece)
		if _, lying := shifts[from]; !ok || !lying {
			return m
		}
		if from == silent {
			return nil
		}
		shifted, _ := n.crypto.Add([]cosign.Signature{piece.Signature, shifts[from]})
		return &wire.Piece{Round: piece.Round, Signature: shifted}
	}
	n.publishWithin(2 * furthest)
	silent = pair[1]
	n.publishWithin(2 * furthest)
	if blamed := slices.DeleteFunc(n.blamed(), func(i int) bool { return i == pair[0] }); len(blamed) > 0 {
		t.Errorf("%v were blamed", blamed)
	}
}

// everyLiarSays makes some witnesses' messages pass through lie.
func (n *network) everyLiarSays(liars []int, lie func(m wire.Message) wire.Message) {
	n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
		if slices.Contains(liars, from) {
			return lie(m)
		}
		return m
	}
}

// The liars misreport their distance and their restarts, and do no work.
func TestNothingThatLiarsSayPutsOffTheSweep(t *testing.T) {
	prereq.Long(t)
	for _, claim := range []time.Duration{time.Microsecond, time.Second, time.Hour} {
		n := newNetwork(t, size, twelveCities(size))
		n.everyLiarSays(n.relaysFirst(size/4), func(m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Hello:
				h := *m
				h.RoundTrip, h.Boot = claim, n.Rand.Uint64()
				return &h
			case *wire.Where:
				return m
			}
			return nil
		})
		for range 60 {
			n.publishWithin(sweepFrom + furthest + 40*time.Millisecond)
		}
	}
}

// A report that lists honest members is no reason to leave them unasked, even if the
// count never gets as far as a sum that could fail.
func TestAFalseReportExcusesNobody(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	liars, groups := n.relaysFirst(size/4), n.root.View().Groups
	n.everyLiarSays(liars, func(wire.Message) wire.Message { return nil })
	began, stamp := n.Now(), n.begin()
	for _, g := range groups[:2] {
		honest := slices.DeleteFunc(g.Members, func(i int) bool { return slices.Contains(liars, i) })
		n.root.Receive(core.Witness(n.Roster, g.Relays[0]), &wire.Report{Round: wire.RoundOf(&stamp), Signers: honest})
	}
	if !n.RunUntil(sweepFrom+furthest+40*time.Millisecond, func() bool { return len(n.root.Finished()) > 0 }) {
		t.Errorf("no aggregate after %v", n.Now().Sub(began))
	}
}

// Both relays of a group do their work, except that they never pass anything to one member.
func TestRelaysCannotKeepAMemberOutOfFullCertificates(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	victim := n.root.View().Groups[0].Members[0]
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from != leader && n.index(to) == victim }
	n.publish()
	n.root.Full()
	for range 10 {
		n.publish()
		full := n.root.Full()
		if len(full) != 1 || full[0].Aggregate.Signers.Count() != size || !n.crypto.Verify(n.Roster, full[0].Stamp.Message(), full[0].Aggregate)[0] {
			t.Fatalf("after round %d, the full aggregates are %+v", n.number, full)
		}
	}
}

// The relays of a group pass nothing to one member, and say on time that it has signed. They
// wait with that until the threshold is reached, and so no sum fails. Then they either let
// it stand, or take it back with a larger report that is valid.
func TestAReportThatIsNeverCountedKeepsNobodyOut(t *testing.T) {
	for _, takenBack := range []bool{false, true} {
		n := newNetwork(t, size, twelveCities(size))
		n.loss = 0
		for range trustAfter + 1 {
			n.publish()
		}
		group := n.root.groups[len(n.root.groups)/2] // far enough that the member never becomes a relay, and lies, itself
		victim := group.members[0].Index
		held := map[core.Peer]*wire.Report{}
		n.drop = func(from, to core.Peer, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			if ok && len(report.Signers) > 0 && slices.Contains(group.indices, report.Signers[0]) {
				held[from] = report
				return true
			}
			return from != leader && n.index(to) == victim
		}
		var in []bool
		for range 3 * (trustAfter + 1) {
			clear(held)
			began, stamp := n.Now(), n.begin()
			o := n.root.find(wire.RoundOf(&stamp))
			n.RunUntil(time.Second, o.done)
			for relay, report := range held {
				listed := append(slices.Clone(report.Signers[min(2, len(report.Signers)):]), victim)
				n.root.Receive(relay, &wire.Report{Round: o.id, Signers: slices.Sorted(slices.Values(listed)), Signature: cosign.Signature{1}})
			}
			n.Run(began.Add(sweepFrom - 10*time.Millisecond).Sub(n.Now()))
			for relay, report := range held {
				if takenBack {
					n.root.Receive(relay, report)
				}
			}
			n.Run(began.Add(time.Second).Sub(n.Now()))
			for _, full := range n.root.Full() {
				in = append(in, full.Aggregate.Signers.Has(victim))
			}
		}
		for run := range slices.Chunk(in, trustAfter+1) {
			if i := slices.Index(run, false); i >= 0 && slices.Contains(run[i+1:], false) {
				t.Errorf("taken back %v: whether the member is in each full certificate: %v", takenBack, in)
				break
			}
		}
	}
}

// Relays report all but one of their group. Once that is in the first certificate they spoil
// their reports, and the one direct ask of a member is lost.
func TestAFullCertificateKeepsTheSignersOfTheFirst(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	for range trustAfter + 1 {
		n.publish()
	}
	group := n.root.groups[len(n.root.groups)/3]
	victim, last := group.members[0].Index, group.members[1].Index
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		return from != leader && n.index(to) == last || from == leader && n.index(to) == victim
	}
	stamp := n.begin()
	o := n.root.find(wire.RoundOf(&stamp))
	n.RunUntil(time.Second, o.done)
	for _, p := range group.posts {
		n.root.Receive(p.relay.Peer, &wire.Report{Round: o.id, Signers: slices.Clone(group.indices), Signature: cosign.Signature{1}})
	}
	n.Run(2 * time.Second)
	full := n.root.Full()
	if first, all := o.result.Signers, full[len(full)-1].Aggregate.Signers; !first.Has(victim) || !all.Has(victim) {
		t.Errorf("in the first: %v (of %d); in the full: %v (of %d)", first.Has(victim), first.Count(), all.Has(victim), all.Count())
	}
}

func TestMarksLapseEverMoreSlowly(t *testing.T) {
	var m penalty
	start, spoilt := time.Unix(1e9, 0), 0
	for now := start; now.Sub(start) < time.Hour; now = now.Add(time.Second) {
		if !m.holds(now) {
			m.impose(now, distrustFor)
			spoilt++
		}
	}
	if spoilt != 7 {
		t.Errorf("a witness that lies whenever it is unmarked did so %d times in an hour", spoilt)
	}
}
