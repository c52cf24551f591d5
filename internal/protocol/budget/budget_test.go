package budget

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

type clock struct{ now time.Time }

func (c *clock) Now() time.Time  { return c.now }
func (c *clock) Wall() time.Time { return c.now }

func begin() (*Budget, *clock) {
	c := &clock{time.Unix(1_800_000_000, 0)}
	return New(c), c
}

var leader = core.Replica("leader")

func liars() (all []core.Peer) {
	for i := range 500 {
		all = append(all, core.Peer(fmt.Sprint("liar", i)))
	}
	return all
}

// For each kind, 500 liars send until they are refused, twice a second, and always
// just before an honest witness and the leader do.
func TestLiarsAreHeldToEveryRuleAndStarveNobody(t *testing.T) {
	const step, steps = time.Second / 2, 4
	span := (step*(steps-1) + burst).Seconds()
	for _, k := range wire.Kinds() {
		b, c := begin()
		m, r := k.New(), k.Rate
		all, each, honest := 0, map[core.Peer]int{}, 0
		for i := range steps {
			for _, p := range liars() {
				for b.Admit(p, m) {
					all++
					if each[p]++; float64(each[p]) > (r.Sure+r.Each)*span+2 {
						t.Fatalf("%s: one liar got %d", k.Name, each[p])
					}
				}
			}
			for ; float64(honest) < r.Sure*(step*time.Duration(i+1)).Seconds(); honest++ {
				if !b.Admit("honest", m) {
					t.Fatalf("%s: an honest witness was refused its message %d", k.Name, honest+1)
				}
			}
			if b.Admit(leader, m) != (k.From&wire.Replicas != 0) {
				t.Fatalf("%s: the rule was not applied to the leader", k.Name)
			}
			c.now = c.now.Add(step)
		}
		if most := r.All*span + 500*(r.Sure*span+1); float64(all) > most || k.From == wire.Replicas && all > 0 {
			t.Errorf("%s: the liars got %d in all", k.Name, all)
		}
	}
}

func TestFinesBoundTheWasteOfACrowd(t *testing.T) {
	for _, test := range []struct {
		fine time.Duration
		most int // in a second, once the first fines have been charged
	}{{StampCheck, 1600}, {OldNews, 51}, {Forgery, 51}} {
		b, c := begin()
		wasted, m := 0, new(wire.Published)
		for second := range 60 {
			for _, p := range liars() {
				for b.Admit(p, m) {
					if b.Fine(p, test.fine); second >= 20 {
						wasted++
					}
				}
			}
			if !b.Admit("honest", m) || !b.Admit("liar0", new(wire.Piece)) {
				t.Fatal("a fine has kept out another peer, or a message that is cheap")
			}
			c.now = c.now.Add(time.Second)
		}
		if wasted/40 > test.most {
			t.Errorf("with fines of %v, 500 liars waste %d checks a second", test.fine, wasted/40)
		}
	}
}

func TestARestartClearsNoAccount(t *testing.T) {
	b, _ := begin()
	admitted := 0
	for boot := range uint64(1000) {
		if b.Admit("liar", &wire.Hello{Boot: boot}) {
			admitted++
		}
	}
	if r := wire.KindOf(new(wire.Hello)).Rate; float64(admitted) > (r.Sure+r.Each)*burst.Seconds()+2 {
		t.Errorf("%d hellos were admitted at once", admitted)
	}
}

func TestAccountsLastAsLongAsTheirDebts(t *testing.T) {
	_, c := begin()
	s := NewShare(wire.Rate{Sure: 1, Each: 1, All: 1000}, time.Second)
	for p, units := range map[core.Peer]int{"modest": 1, "greedy": 100} {
		for range 2 {
			bill, _ := s.Open(p, c.now)
			bill.Pay(units)
		}
	}
	if _, ok := s.Open("greedy", c.now.Add(90*time.Second)); ok || len(s.peers) != 1 {
		t.Errorf("admitted: %v, with %d accounts", ok, len(s.peers))
	}
}

func TestOnlyTheSymbolsThatTheLeaderHasDealtGoBeyondTheRates(t *testing.T) {
	b, _ := begin()
	admitted := func(m wire.Message) (count int) {
		for b.Admit("liar", m) {
			count++
		}
		return count
	}
	admitted(new(wire.Symbol))
	admitted(new(wire.Repair))
	b.ExpectSymbols(7)
	if repairs, symbols := admitted(new(wire.Repair)), admitted(new(wire.Symbol)); repairs != 0 || symbols != 7 {
		t.Errorf("with 7 symbols expected, %d are admitted, and %d repairs", symbols, repairs)
	}
	b.ExpectSymbols(10 * wire.MaxExpected)
	if symbols := admitted(new(wire.Symbol)); symbols != wire.MaxExpected {
		t.Errorf("%d symbols were saved up", symbols)
	}
}
