package gate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// benchWithTokens has one for d0.test., and one for d1.test.
func benchWithTokens(published *snapshot.Snapshot) *bench {
	b := newBench(published)
	for _, name := range []string{"d0", "d1"} {
		b.orders.Tokens = append(b.orders.Tokens, &orders.Token{Name: name, Scope: []snapshot.Name{testnet.Must(snapshot.ParseName(name + ".test."))}})
	}
	return b
}

func (b *bench) offerWith(token int, base snapshot.Hash, key string, lines ...string) {
	id, data := snapshot.ChangeID(key), parse(lines...)
	copy(data, id[:])
	c := changeOf(data)
	b.keys[id], c.Token, c.Base = key, b.orders.Tokens[token].ID(), base
	b.Offer(c)
	b.Wake()
}

// takes reports whether the gate takes a token's change.
func (b *bench) takes(token int, lines ...string) bool {
	key := fmt.Sprint(len(b.verdicts))
	b.offerWith(token, snapshot.Hash{}, key, lines...)
	b.finishAll()
	return slices.Contains(b.verdicts, key)
}

// F2089
func TestATokenForSomeNamesGainsNothingByNamingABase(t *testing.T) {
	b := benchWithTokens(testzone.New(10))
	b.offerWith(0, b.published.Root(), "dname", "add d0.test. 60 DNAME example.")
	b.finishAll()
	b.want(t, "no dname")
}

// F2094
func TestATokenForSomeNamesAdvancesNoOtherButTheApex(t *testing.T) {
	if b := benchWithTokens(testzone.New(10)); b.takes(0, "advance d1.test.") || !b.takes(0, "advance test.") {
		t.Errorf("the verdicts are %q", b.verdicts)
	}
}

const someDS = " 60 DS 1 13 2 0000000000000000000000000000000000000000000000000000000000000000"

// useUpLosses has the first token make delegations below its name, and take away as much of them as it may.
func (b *bench) useUpLosses(t *testing.T, removal string) {
	b.takes(0, append(numbered(500, "add %d.d0.test. 60 NS a."), numbered(500, "add %d.d0.test."+someDS)...)...)
	b.env.Clock.(*testworld.World).Run(5 * time.Hour)
	if !slices.ContainsFunc(numbered(500, removal), func(line string) bool { return !b.takes(0, line) }) {
		t.Fatal("the token has no limit")
	}
}

// F2091
func TestATokenUsesUpOnlyItsOwnShareOfTheHoursLosses(t *testing.T) {
	for _, what := range []string{"", " DS"} {
		b := benchWithTokens(testzone.Edit(testzone.New(100), "add d1.test."+someDS))
		if b.useUpLosses(t, "remove %d.d0.test."+what); !b.takes(1, "remove d1.test."+what) {
			t.Errorf("another token cannot remove d1.test.%s", what)
		}
	}
}

// F2092
func TestTokensTakeTurnsAtTheGate(t *testing.T) {
	b := benchWithTokens(testzone.New(10))
	for i, line := range numbered(maxWaiting, "add %d.d0.test. 60 DNAME example.") {
		b.offerWith(0, snapshot.Hash{}, fmt.Sprint(i), line)
	}
	b.offer("batch", parse(blob("a", 65280, 60000)))
	for range 3 {
		b.finishOne()
	}
	b.want(t, "0", "1", "batch")
}

// F2491
func TestATokenForSomeNamesLeavesRoomInTheZone(t *testing.T) {
	b := benchWithTokens(testzone.New(10))
	b.limit = 4 << 20
	txt := func(name string, count int) string {
		return "add " + name + ".test. 60 TXT" + strings.Repeat(" "+strings.Repeat("x", 99), count)
	}
	for _, size := range []int{150, 5, 1} {
		for i := 0; b.takes(0, txt(fmt.Sprint(size, "-", i, ".d0"), size)); i++ {
		}
	}
	if !b.takes(1, txt("d1", 2)) {
		t.Error("another token has no room")
	}
	if !b.takes(0, "remove 150-0.d0.test.") || !b.takes(0, txt("again.d0", 100)) {
		t.Error("a removal gives the token no room back")
	}
}

// F5086. To move a token's changes to the back allocates their list, which at each turn made a full gate slower still.
func TestATurnCostsNothingWithOneTokenOrForAChangeThatIsGivenUp(t *testing.T) {
	for name, tokens := range map[string]int{"one token": 1, "given up": 2} {
		b := benchWithTokens(testzone.New(10))
		for i := range 1000 {
			c := &intake.Change{Change: wire.Change{Token: fmt.Sprint(i % tokens)}}
			b.places[c.Token]++
			b.slow.add(&waiter{Change: c})
		}
		if tokens > 1 {
			b.refused = append(b.refused, wire.Attempt{})
		}
		if allocations := testing.AllocsPerRun(100, func() { b.nextSlow() }); allocations > 0 {
			t.Errorf("%s: a turn takes %v allocations", name, allocations)
		}
	}
}
