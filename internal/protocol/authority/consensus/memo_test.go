package consensus

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAMemoGoesWithItsStateToAFollowerAndToItsDisk(t *testing.T) {
	w, group := newGroup(t)
	leader, behind, path := group[0], group[2], w.Path
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if from == behind.env.Self || to == behind.env.Self {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	leader.memo = wire.Memo{Gap: 9}
	for i := range 3 * keptEntries {
		commitTime(w, leader, fmt.Sprintf("%50d", i), false)
	}
	w.Path = path
	if w.Run(5 * time.Second); behind.memo != leader.memo {
		t.Errorf("the image came with %v", behind.memo)
	}
	w.Kill(behind.env.Self)
	again := &member{peers: behind.peers}
	if testnet.Must(New(behind.env, Config{FS: behind.FS, LogSize: behind.LogSize, App: again})); again.memo != leader.memo {
		t.Errorf("the disk has %v", again.memo)
	}
}
