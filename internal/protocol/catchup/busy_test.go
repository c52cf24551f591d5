package catchup

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// busyLog has so many statements with so many changes each, after one small one.
func busyLog(statements, changes int) *ledgertest.Log {
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(1)
	g.Busy(statements, changes)
	return g
}

// Thirty statements, fetched one after another, would take sixty round trips or more.
func TestABusyLogIsReplayedInAFewRoundTrips(t *testing.T) {
	for changes, trips := range map[int]time.Duration{60: 3, 150: 8, 500: 20} {
		w := worldOf(t, busyLog(30, changes), 1, 31)
		w.reach(31, trips*trip)
		if w.mend(); w.nodes[self].Status().Jumps > 0 || w.asked[replica] > 0 {
			t.Errorf("with %d changes it jumped, or asked %v", changes, w.asked)
		}
	}
}

func TestItJumpsWhenTheMissedChangesOutweighTheZone(t *testing.T) {
	w := worldOf(t, busyLog(far-10, 500), 1, far-9)
	if w.reach(far-9, 10*trip); w.nodes[self].Status().Jumps != 1 {
		t.Errorf("it replayed 9 MB, for a zone of %d bytes", w.log.Head().Snapshot.Size())
	}
}

// The liars are the nearest third, and say that they have everything.
func TestLiarsCannotHoldUpABusyLog(t *testing.T) {
	lies := map[string]func(*world, wire.Message) wire.Message{
		"silence": func(*world, wire.Message) wire.Message { return nil },
		"statements but no changes": func(_ *world, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Entries); ok {
				return m
			}
			return nil
		},
		"one chunk in eight": func(w *world, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Chunk); ok && w.Rand.IntN(8) > 0 {
				return nil
			}
			return m
		},
	}
	g := busyLog(30, 500)
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			w := worldOf(t, g, 1, 31)
			w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
				if lying(from) {
					return lie(w, m)
				}
				return m
			}
			for i := 1; i < witnesses; i++ {
				w.nodes[self].Offer(31, witness(i))
			}
			w.reach(31, 3*time.Second)
		})
	}
}

// Replay would take over 16 MB. It waits for the jump, but not for long if no peer gives a part.
func TestAJumpThatIsNotFedDoesNotHoldUpReplay(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const head = far - 9
	g := busyLog(head-1, 1200)
	var fetched map[uint64]bool // the statements whose changes were asked for
	took := func(fed bool) (time.Duration, Status) {
		w := worldOf(t, g, 1, head)
		fetched = map[uint64]bool{}
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			if want, ok := m.(*wire.Want); ok {
				fetched[want.Number] = true
			}
			if _, ok := m.(*wire.Part); ok && !fed {
				return nil
			}
			return m
		}
		began := w.Now()
		w.reach(head, 20*time.Second)
		return w.Now().Sub(began), w.nodes[self].Status()
	}
	if _, s := took(true); s.Jumps != 1 || len(fetched) > 2 {
		t.Errorf("beside a brisk jump it fetched the changes of %d statements: %+v", len(fetched), s)
	}
	if d, s := took(false); s.Jumps != 0 || d > startsIn+6*time.Second {
		t.Errorf("it took %v: %+v", d, s)
	}
}

// The changes take 6 MB, which is more than the zone. On a thin link there is no room for both.
func TestAWitnessThatIsBackFetchesTheZoneOrTheChanges(t *testing.T) {
	w, chunks := worldOf(t, busyLog(60, 500), 1, 61), 0
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Chunk); ok {
			chunks++
		}
		return m
	}
	w.nodes[self].Reach(61, replica)
	w.await(61, 10*trip)
	if s := w.nodes[self].Status(); s.Jumps != 1 || chunks*cosign.ChunkSize > 200_000 {
		t.Errorf("%d chunks came beside the zone: %+v", chunks, s)
	}
}
