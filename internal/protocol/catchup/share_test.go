package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/share"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

const thinnedHead = 900

// thinnedWorld has 60 witnesses without room, each of which keeps a twentieth of the old statements. The replica has none.
func thinnedWorld(t *testing.T) *world {
	prereq.Long(t)
	t.Parallel()
	g := ledgertest.New(testnet.New(60, 31))
	g.Grow(127)
	g.Change(nil)
	g.Grow(72)
	g.Batch(300)
	g.Grow(thinnedHead - 201)
	w := worldOf(t, g, 0, 0)
	for i := range 60 {
		w.ledgers = ledger.Config{SaveEvery: 32, Witness: string(witness(i)), Free: func() (int64, error) { return 0, nil }}
		// After a restart, statement 128 is the base from which the first of the next stripe differ.
		folder := w.start(witness(i), g.Tips[0].Roster, 127).disk
		if n := w.startOn(folder, witness(i), g.Tips[0].Roster, thinnedHead); n.ledger.Floor() < 700 {
			t.Fatalf("%s has thinned only up to %d", witness(i), n.ledger.Floor())
		}
	}
	w.ledgers = ledger.Config{}
	return w
}

func TestAnEmptyReplicaFetchesTheLogFromTheShares(t *testing.T) {
	w := thinnedWorld(t)
	n := w.start(replica, w.log.Tips[0].Roster, 0)
	n.config.Locate, n.config.Known, n.config.Visit, n.config.Replicas = nil, nil, nil, nil
	n.Reach(thinnedHead, "")
	w.Wake(replica)
	if !w.RunUntil(time.Minute, func() bool { return n.number() == thinnedHead }) {
		t.Fatal("it has not jumped")
	}
	w.fillsAll(n, 20*time.Minute)
}

// A question may reach over the lower end of a share, and a statement or two may be left there.
func TestAHolderAnswersDownToTheEndOfItsShare(t *testing.T) {
	w := thinnedWorld(t)
	table := share.NewTable(w.log.Tips[0].Roster)
	for peer, n := range w.nodes {
		for stripe := range share.Stripes(129, 700) {
			if peer == replica || !table.Of(string(peer)).Holds(stripe.First) {
				continue
			}
			m, _ := n.server.entries(&wire.AskEntries{First: stripe.First - 8, Count: 16, Old: true})
			if answer, ok := m.(*wire.Entries); !ok || len(answer.List) < 8 {
				t.Errorf("%s does not give the first statements of %v", peer, stripe)
			}
		}
	}
}
