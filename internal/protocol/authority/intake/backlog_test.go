package intake

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/internal/protocol/wire"
)

func none([16]byte) bool { return false }

func idsOf(changes []*Change) (ids [][16]byte) {
	for _, c := range changes {
		ids = append(ids, c.ID)
	}
	return ids
}

func TestAStandbyHasTheFeedHoweverItsPiecesCome(t *testing.T) {
	for seed := range uint64(40) {
		random, leader, standby := rand.New(rand.NewPCG(seed, 0)), backlogOf(), new(Backlog)
		for i := range 200 {
			leader.Take(change(fmt.Sprint(i), random.IntN(300), "a."))
		}
		added := 0
		for standby.Position() != leader.Position() {
			added += len(standby.Receive(leader.Portion(1+random.Uint64N(200), 1000), none))
			if _, whole := standby.At(Seqs(leader.Waiting()[:standby.Fed])); !whole {
				t.Fatalf("seed %d: it says that it has %d, and lacks one of them", seed, standby.Fed)
			}
		}
		if added != 200 || standby.Load != leader.Load || !slices.Equal(idsOf(standby.Waiting()), idsOf(leader.Waiting())) {
			t.Fatalf("seed %d: %d were new, and the load is %+v for %+v", seed, added, standby.Load, leader.Load)
		}
	}
}

func TestALatePieceBringsBackNoChange(t *testing.T) {
	a, b, c := change("a", 1, "a."), change("b", 1, "b."), change("c", 1, "c.")
	leader, standby := backlogOf(a, b, c), new(Backlog)
	late := leader.Portion(1, math.MaxInt)
	standby.Begin(leader.Feed)
	standby.Skip(2)
	standby.Receive(late, func(id [16]byte) bool { return id == b.ID })
	if got := idsOf(standby.Waiting()); !slices.Equal(got, idsOf([]*Change{c})) {
		t.Errorf("it has %x", got)
	}
	standby.Begin(wire.Ballot{Generation: 1, Count: 2})
	if standby.Receive(late, none) != nil || len(standby.Waiting()) > 0 || standby.Fed != 0 {
		t.Error("it takes a piece of an earlier feed")
	}
}

func TestANewFeedForgetsTheLast(t *testing.T) {
	a, b := change("a", 1, "a."), change("b", 1, "b.")
	backlog := backlogOf(a, b)
	backlog.Draft(1, []*Change{a})
	backlog.Begin(wire.Ballot{Generation: 1, Count: 2})
	if len(backlog.Waiting()) > 0 || backlog.Load != (Load{}) || backlog.Find(a.ID) != nil || backlog.Find(b.ID) != nil {
		t.Errorf("it still has %x", idsOf(backlog.Waiting()))
	}
}

func TestAPublishedStatementDecidesWhichChangeHasAKey(t *testing.T) {
	own, other := change("k", 1, "a."), change("k", 1, "b.")
	b := backlogOf(own)
	if b.Published([]Print{other.Print()}); b.Find(own.ID) != nil || b.Load != (Load{}) || b.Oldest() != 2 {
		t.Error("another change with its key is published, and it still waits")
	}
}

func TestEachTokenIsChargedForWhatIsInNoDraft(t *testing.T) {
	changes := []*Change{change("a", 10, "a."), change("b", 20, "b."), change("c", 30, "c.")}
	changes[0].Token, changes[1].Token, changes[2].Token = "x", "x", "y"
	b := backlogOf(changes...)
	b.Draft(1, changes[1:])
	publish(b, 1, changes[1])
	if own, tokens := b.LoadOf("x"); own != (Load{Count: 1, Bytes: changes[0].Size()}) || own != b.Load || tokens != 1 {
		t.Errorf("of %+v, with %d tokens, one has %+v", b.Load, tokens, own)
	}
}

func TestAnAttemptIsTheKeyTheEditsAndTheForce(t *testing.T) {
	a, attempts := change("a", 1, "a.").Fingerprint, map[wire.Attempt]bool{}
	for _, f := range []wire.Fingerprint{a, a, change("b", 1, "a.").Fingerprint, change("a", 1, "b.").Fingerprint} {
		attempts[AttemptOf(f, false)], attempts[AttemptOf(f, true)] = true, true
	}
	if len(attempts) != 6 {
		t.Errorf("there are %d", len(attempts))
	}
}
