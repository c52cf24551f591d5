package tree

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/standin"
)

const (
	size     = 240
	furthest = 280 * time.Millisecond // the round trip to the last of the twelve cities
)

func newTree(t *testing.T) *network {
	t.Parallel()
	return newNetwork(t, size, Shape{}, twelveCities(size))
}

func TestQuietRoundCostsTheLeaderLittle(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	n.publish()
	n.publishWithin(furthest)
	if want := 2 * len(n.root.groups); n.leaderSent < want || n.leaderSent > want+2*scoutsEach || want > size/5 {
		t.Errorf("the leader sent %d proposals to %d groups", n.leaderSent, len(n.root.groups))
	}
	if n.crypto.pairings < 1 || n.crypto.pairings > 2 {
		t.Errorf("the leader verified %d times, want the total and at most one report", n.crypto.pairings)
	}
}

func TestEveryShapePublishes(t *testing.T) {
	for name, relays := range map[string]int{"star": 0, "groups:1": 1, "groups:3": 3} {
		shape, err := ParseShape(name)
		if err != nil {
			t.Fatal(err)
		}
		n := newNetwork(t, 60, shape, twelveCities(60))
		n.publishWithin(2 * furthest)
		groups := n.root.View().Groups
		if (len(groups) == 0) != (relays == 0) || slices.ContainsFunc(groups, func(g GroupView) bool { return len(g.Relays) != relays }) {
			t.Errorf("%s: groups are %+v", name, groups)
		}
	}
	if _, err := ParseShape("groups:9"); err == nil {
		t.Error("nine relays a group were accepted")
	}
}

func TestTinyRostersPublish(t *testing.T) {
	for _, witnesses := range []int{1, 2, 3, 4, 6, 10} {
		newNetwork(t, witnesses, Shape{}, twelveCities(witnesses)).publish()
	}
}

func TestAllRelaysDieAtOnce(t *testing.T) {
	n := newTree(t)
	n.kill(n.relaysFirst(size / 4))
	// Their silence shows within a near round trip, and not at the groups' deadlines.
	n.publishWithin(furthest + 200*time.Millisecond)
	for range 15 {
		n.publishWithin(2 * furthest)
	}
	if n.leaderSent > size/3 {
		t.Errorf("the tree has not grown back: the leader still sends %d proposals", n.leaderSent)
	}
}

// A large proposal cannot go to a group directly, so one that has lost both its
// relays gets another within the round, in whichever order its messages arrive.
func TestStandInsCarryALargeProposal(t *testing.T) {
	for name, late := range map[string]wire.Message{"assignment late": new(wire.Assign), "proposal late": new(wire.Proposal)} {
		t.Run(name, func(t *testing.T) {
			n := newTree(t)
			n.loss, n.changes = 0, make([]byte, 2*largeProposal)
			dead, direct := n.relaysFirst(len(n.root.groups)), 0
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if p, ok := m.(*wire.Proposal); ok && from == leader && !p.Relay && !slices.Contains(dead, n.index(to)) {
					direct++
				}
				m, delay := n.path(from, to, m)
				if from == leader && reflect.TypeOf(m) == reflect.TypeOf(late) {
					delay += 15 * time.Millisecond
				}
				return m, delay
			}
			n.publish()
			n.kill(dead)
			for range 5 {
				direct = 0
				if n.publishWithin(furthest + 150*time.Millisecond); direct > 2*scoutsEach {
					t.Errorf("round %d: %d proposals went directly to the living, which is more than the scouts need", n.number, direct)
				}
			}
		})
	}
}

func TestNothingBelowTheThresholdAndAtOnceAboveIt(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	dead := n.Rand.Perm(size)[:size-n.Roster.Threshold+1]
	n.kill(dead)
	for range 5 {
		if _, ok := n.try(); ok {
			t.Fatal("a round finished one witness short of the threshold")
		}
	}
	n.startMember(dead[0], new(standin.Crypto))
	n.publishWithin(3 * furthest)
}

func TestNewLeaderNeedsNoPlan(t *testing.T) {
	n := newTree(t)
	n.root.Lead(false)
	n.root.Lead(true)
	n.publishWithin(furthest)
}

func TestRestartedReplicaHearsFromEveryoneAgain(t *testing.T) {
	n := newTree(t)
	n.startRoot(Shape{})
	n.Run(longSilence + 1400*time.Millisecond)
	if got := n.root.Reachable(); got != size {
		t.Errorf("%d of %d witnesses have said hello", got, size)
	}
}

func TestALateHelloDoesNotUndoALaterOne(t *testing.T) {
	n := newNetwork(t, 4, Shape{}, twelveCities(4))
	var first *wire.Hello
	n.loss, n.tamper = 0, func(from int, _ core.Peer, m wire.Message) wire.Message {
		if h, ok := m.(*wire.Hello); ok && from == 0 && first == nil {
			first = h
		}
		return m
	}
	n.startMember(0, new(standin.Crypto))
	n.Run(4 * time.Second)

	first.Able = false // as a witness is when it has just started
	n.root.Receive(core.Witness(n.Roster, 0), first)
	if ready := n.root.Ready(n.Roster, 0); ready != 4 {
		t.Errorf("%d of 4 witnesses count as ready", ready)
	}
}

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
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			n := newTree(t)
			liars := n.relaysFirst(size / 4)
			n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
				if slices.Contains(liars, from) {
					return lie(n, m)
				}
				return m
			}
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

func TestRepairedLiarsCountAgain(t *testing.T) {
	n := newTree(t)
	liars := n.relaysFirst(size / 4)
	n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
		if slices.Contains(liars, from) {
			return lies["wrong signatures"](n, m)
		}
		return m
	}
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
	shift := standin.Signer(7).Sign([]byte("shift"))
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

func TestForgedAndOldAddressesAreIgnored(t *testing.T) {
	n := newNetwork(t, 6, Shape{}, twelveCities(6))
	var b *book
	n.Start("observer", nil, func(env core.Env) core.Machine {
		b = &book{env: env, roster: n.Roster, entries: map[core.Peer]entry{}}
		return rootMachine{NewRoot(env, RootConfig{Roster: n.Roster})}
	})
	old := n.root.witnesses[0].contact
	forged := old
	forged.Address, forged.Time = "elsewhere", old.Time+1
	if b.learn([]wire.Contact{forged}); b.known("w0") {
		t.Error("a forged address was taken")
	}
	b.entries["w0"] = entry{"moved", old.Time + 1}
	if b.learn([]wire.Contact{old}); b.entries["w0"].address != "moved" {
		t.Error("an old address replaced a newer one")
	}
}
