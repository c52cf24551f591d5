package ledger_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// recalled returns a new ledger that has jumped to 140, and has filled its holes from the top as catching up would.
func recalled(t *testing.T, m *disk.Memory, limits ledger.Limits) *ledger.Ledger {
	g := long()
	l := testnet.Must(ledger.Open(m, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Recall: 100, Limits: limits}))
	check(t, errors.Join(l.AddRoster(g.Tips[7].Roster, 7), l.AddRoster(g.Tips[29].Roster, 29)))
	check(t, l.Jump(g.Tips[139].Frontier, g.Tips[140].Bytes, g.Tips[140].Snapshot, g.Certificates[140]))
	for l.Holes(ledger.Statements) > 0 {
		if n, count, _ := l.Hole(ledger.Statements, math.MaxUint64, 1); count > 0 {
			check(t, l.Fill(g.Tips[n-1].Frontier, []ledger.Entry{entryAt(n)}))
		}
	}
	return l
}

func TestAJumpLeavesWhatIsToBeRecalled(t *testing.T) {
	if l := recalled(t, new(disk.Memory), ledger.Limits{Age: time.Hour, Bytes: 1e9}); l.Floor() != 41 {
		t.Errorf("it keeps the statements from %d to 140, and not 100 of them", l.Floor())
	}
}

func TestRecallingStopsAtTheLimitOfBytes(t *testing.T) {
	m, limits := new(disk.Memory), ledger.Limits{Bytes: 20_000}
	l := recalled(t, m, limits)
	if u := l.Usage(); u.Bytes > limits.Bytes*11/10 || u.Oldest <= 41 || u.Oldest > 130 {
		t.Errorf("it keeps %d bytes, from statement %d on", u.Bytes, u.Oldest)
	}
	floor := l.Floor()
	check(t, errors.Join(l.Sync(), l.Close()))
	l = openLimited(t, m, limits)
	for n := floor; n <= 140; n++ {
		_, payloadErr := l.Payload(n)
		_, proofErr := l.ProveTree(140, n)
		check(t, errors.Join(payloadErr, proofErr))
	}
}

// F2845.
func TestWhatIsRecentIsPrunedBeforeItFillsTheDisk(t *testing.T) {
	g := long()
	for free, keeps := range map[int64]bool{1000: false, 1 << 30: true} {
		m := new(disk.Memory)
		l := testnet.Must(ledger.Open(m, g.Tips[0].Roster, ledger.Config{
			SaveEvery: 8, Limits: ledger.Limits{Bytes: 1}, LeastAge: time.Hour, Free: func() (int64, error) { return free, nil },
		}))
		for n := uint64(1); n <= 150; n++ {
			publishWithFiles(t, m, l, n)
		}
		if keeps && l.Floor() != 1 || !keeps && l.Floor() < 130 {
			t.Errorf("with %d bytes free, it keeps the statements from %d to 150", free, l.Floor())
		}
	}
}

// F2244: the limits allow for far less than the last 50 ms. The ledger misses 20 statements, or none.
func TestNoLimitPrunesWhatIsRecent(t *testing.T) {
	g := long()
	for _, limits := range []ledger.Limits{{Bytes: 1}, {Age: time.Millisecond}} {
		for _, missed := range []uint64{0, 20} {
			m := new(disk.Memory)
			l := testnet.Must(ledger.Open(m, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Recall: 10, Limits: limits, LeastAge: 50 * time.Millisecond}))
			for n := uint64(1); n <= 150; n++ {
				if n != 115 || missed == 0 {
					publishWithFiles(t, m, l, n)
					continue
				}
				n += missed
				check(t, l.Jump(g.Tips[n-1].Frontier, g.Tips[n].Bytes, g.Tips[n].Snapshot, g.Certificates[n]))
			}
			if l.Floor() > 100 || l.Floor() < 90 {
				t.Errorf("%+v, %d missed: it keeps the statements from %d to 150", limits, missed, l.Floor())
			}
		}
	}
}
