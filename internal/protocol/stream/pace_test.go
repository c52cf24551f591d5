package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// highestPace deals out a batch for so long, or until it is kept, and returns the highest pace in multiples of [batchRate].
func (n *network) highestPace(size int, limit time.Duration) (highest float64) {
	d := n.offer(n.random(size))
	n.RunUntil(limit, func() bool {
		highest = max(highest, float64(n.sender.batchPace.Limit())/batchRate)
		return n.sender.Kept(d)
	})
	return highest
}

// The leader is a sole replica, and each witness passes on more than the rate of one peer allows.
func TestNearWitnessesAreDealtToAsFastAsTheyKeepUp(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 3)
	n.delay = 2 * time.Millisecond
	const size = 48 << 20 // at batchRate, 12 s
	began := n.Now()
	n.highestPace(size, time.Minute)
	if took := n.Now().Sub(began); took > 2500*time.Millisecond {
		t.Errorf("the batch took %v", took)
	}
	for _, data := range n.offered {
		if lacking := n.lacking(data, nil); len(lacking) > 0 {
			t.Errorf("%v lack it", lacking)
		}
	}
	for i, w := range n.witnesses {
		if refused := w.config.Budget.Refused(); refused > 0 {
			t.Errorf("witness %d refused %d messages", i, refused)
		}
	}
}

func TestThePaceDoesNotRiseUnlessEveryLiveWitnessKeepsUp(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	silence := func(from, _ int, m wire.Message) wire.Message {
		if from == 0 {
			return nil
		}
		return m
	}
	for name, c := range map[string]struct {
		prepare func(*network)
		rises   bool
	}{
		"all are far":   {func(n *network) { n.delay = 70 * time.Millisecond }, false},
		"one is silent": {func(n *network) { n.tamper = silence }, false},
		"one is dead":   {func(n *network) { n.tamper, n.witnesses[0].dead = silence, true }, true},
	} {
		n := newNetwork(t, 5)
		n.delay = 2 * time.Millisecond
		c.prepare(n)
		if highest := n.highestPace(12<<20, 2*time.Second); highest > 1 != c.rises {
			t.Errorf("%s: the pace came to %.1f times the least", name, highest)
		}
	}
}

// All the others say that they have every block as soon as it is sent.
func TestLiarsCannotFloodAWitnessOnAThinLink(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const perPacket = time.Second * wire.SymbolPacket / 12_500_000 // 100 Mbit/s
	n := newNetwork(t, 5)
	n.delay = 2 * time.Millisecond
	var freeAt time.Time
	var longest time.Duration
	plain := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if have, is := m.(*wire.Have); is && n.index(from) != 0 && !have.Kept {
			sent := n.sender.offers[0].sent()
			m = &wire.Have{Batch: have.Batch, Blocks: sent, Unaided: sent}
		}
		m, delay := plain(from, to, m)
		if n.index(to) == 0 {
			wait := max(0, freeAt.Sub(n.Now())) + perPacket
			freeAt, longest, delay = n.Now().Add(wait), max(longest, wait), delay+wait
		}
		return m, delay
	}
	highest := n.highestPace(32<<20, time.Minute)
	t.Logf("pace %.1f, queue %v", highest, longest)
	if highest < 1.5 || longest > horizon/2 {
		t.Errorf("the pace came to %.1f times the least, and the thin link's queue to %v", highest, longest)
	}
}
