package catchup

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// To pass the old hole takes eight minutes.
func TestAHoleThatNobodyCanFillKeepsNoNewerOneWaiting(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(1150)
	w := worldOf(t, g, 0, 1000)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskCertificates); ok && ask.First < 1000 {
			return nil
		}
		return m
	}
	w.reach(1000, 10*time.Second)
	w.Run(time.Minute)
	for p, other := range w.nodes {
		if p != self {
			testnet.Must(0, g.Publish(other.ledger, 1150))
		}
	}
	w.reach(1150, 10*time.Second)
	w.Run(90 * time.Second)
	for number := uint64(1001); number <= 1150; number++ {
		if w.nodes[self].ledger.Lacks(ledger.Certificates, number) {
			t.Fatalf("it lacks certificate %d", number)
		}
	}
}

// To fill the old hole takes over three minutes.
func TestALongHoleThatIsBeingFilledKeepsNoNewerOneWaiting(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(3150)
	w := worldOf(t, g, 0, 3000)
	w.reach(3000, 10*time.Second)
	w.Run(10 * time.Second)
	for p, other := range w.nodes {
		if p != self {
			testnet.Must(0, g.Publish(other.ledger, 3150))
		}
	}
	w.reach(3150, 10*time.Second)
	w.Run(time.Minute)
	for number := uint64(3001); number <= 3150; number++ {
		if w.nodes[self].ledger.Lacks(ledger.Certificates, number) {
			t.Fatalf("it lacks certificate %d", number)
		}
	}
}

func TestAShortAnswerDoesNotHalveThePaceOfFilling(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(1000)
	w := worldOf(t, g, 0, 1000)
	var counts []int
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Certificates); ok && len(answer.List) > 0 {
			if counts = append(counts, len(answer.List)); len(counts) == 2 {
				answer.List = answer.List[len(answer.List)-3:]
			}
		}
		return m
	}
	w.reach(1000, 10*time.Second)
	w.Run(20 * time.Second)
	if len(counts) < 10 || slices.Min(counts[2:10]) < wire.MaxCertificates {
		t.Errorf("the answers have %v certificates", counts)
	}
}

func TestALongHistoryIsFilledFastAndEndsAtTheUsualPace(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const length = longHole + 2000
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(length)
	w := worldOf(t, g, 0, length)
	w.reach(length, 10*time.Second)
	w.Run(3 * fillBackoff)
	filledIn := func(d time.Duration) int {
		before := w.nodes[self].ledger.Holes(ledger.Certificates)
		w.Run(d)
		filled := int(before - w.nodes[self].ledger.Holes(ledger.Certificates))
		t.Log(filled)
		return filled
	}
	if filled := filledIn(10 * time.Second); filled < 1000 || filled > 2000 {
		t.Errorf("it has fetched %d certificates in 10 s", filled)
	}
	w.Run(15 * time.Second)
	if filled := filledIn(10 * time.Second); filled < 100 || filled > 200 {
		t.Errorf("with under an hour left, it has fetched %d certificates in 10 s", filled)
	}
}

// Each statement has 20 changes, in 4 KB.
func TestTheStatementsOfABusyHistoryAreFilledFast(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const length = longHole + 1500
	w := worldOf(t, busyLog(length, 20), 0, 0)
	for _, p := range []core.Peer{"w1", "w2"} {
		w.start(p, w.log.Tips[0].Roster, length)
	}
	w.reach(length, 10*time.Second)
	w.Run(3 * fillBackoff)
	before := w.nodes[self].Status().Filled
	w.Run(10 * time.Second)
	filled := w.nodes[self].Status().Filled - before
	t.Log(filled)
	if filled < 900 {
		t.Errorf("it has fetched %d statements in 10 s", filled)
	}
}
