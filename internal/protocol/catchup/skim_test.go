package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// In the sample, a batch and a handover lie between the statements that can be skimmed. In the busy log
// each statement's changes are fetched apart, and the first are late.
func TestAZoneOnDiskIsReplayedManyStatementsAtATime(t *testing.T) {
	for own, w := range map[uint64]*world{50: newWorld(t, 0, 145), 1: worldOf(t, busyLog(30, 150), 0, 31)} {
		head, began := w.nodes["w1"].number(), w.Now()
		w.ledgers = ledger.Config{Large: 100}
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			if want, ok := m.(*wire.Want); ok && want.Number == 2 && w.Now().Sub(began) < time.Second {
				return nil
			}
			return m
		}
		n := w.start(self, w.log.Tips[0].Roster, own)
		w.reach(head, 5*time.Second)
		if w.mend(); n.ledger.SnapshotAt(head-1) != nil || n.Status().Jumps > 0 {
			t.Errorf("from %d, the last statements were not skimmed: %+v", own, n.Status())
		}
	}
}
