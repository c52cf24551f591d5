package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// All ask at once for more than the link takes at a time, and w1 asks for far more than it may.
func TestQuestionsWaitForTheirTurn(t *testing.T) {
	w := newWorld(t, 30, 30)
	server, answers := w.nodes[replica], map[core.Peer]int{}
	server.server.pacer = pacer.New(server.env)
	w.tamper = func(_, to core.Peer, m wire.Message) wire.Message {
		if shard, ok := m.(*wire.Shard); ok && shard.Index == 0 {
			answers[to]++
		}
		return nil
	}
	ask := func(from core.Peer, times int) {
		for range times {
			server.Receive(from, &wire.AskEntries{First: 2, Count: 29, Sharded: true})
		}
	}
	ask("w1", 1000)
	for i := 2; i < witnesses; i++ {
		ask(witness(i), 4)
	}
	w.Wake(replica)
	w.Run(maxWait + time.Second)
	for i := 2; i < witnesses; i++ {
		if answers[witness(i)] != 4 || answers["w1"] > 4*maxWaiting {
			t.Fatalf("the answers were %v", answers)
		}
	}
	if v := &server.server; len(v.waiting)+len(v.turns) > 0 {
		t.Errorf("%d peers still wait", len(v.turns))
	}
}

// Liars keep a replica's link full with questions for shards. An honest witness asks for none.
func TestQuestionsForShardsDoNotShutOutTheRest(t *testing.T) {
	const rounds, asked = 1000, 50
	w := worldOf(t, busyLog(20, 500), 1, 21)
	server, answered := w.nodes[replica], 0
	server.server.pacer = pacer.New(server.env)
	w.tamper = func(_, to core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Entries); ok && to == self {
			answered++
		}
		return nil
	}
	for round := range rounds {
		for i := 1; i < witnesses; i++ {
			server.Receive(witness(i), &wire.AskEntries{First: 2, Count: 1, Sharded: true})
		}
		w.Wake(replica)
		if w.Run(7 * time.Millisecond); round%(rounds/asked) == 0 {
			server.Receive(self, &wire.AskEntries{First: 2, Count: 1})
		}
	}
	if w.Run(maxWait); answered < asked*9/10 {
		t.Errorf("%d of %d questions were answered", answered, asked)
	}
}
