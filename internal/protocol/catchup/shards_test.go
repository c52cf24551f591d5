package catchup

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// comeBack has a replica greet self, whose path is slow.
func (w *world) comeBack(number uint64) {
	n := w.nodes[self]
	n.config.Trip = func() time.Duration { return slowPath }
	n.Reach(number, replica)
}

// A quarter of the shards are lost, and whatever else takes several packets.
func TestAWitnessThatIsBackNeedsNoPacketRepeated(t *testing.T) {
	w := worldOf(t, busyLog(20, 500), 1, 21)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if shard, ok := m.(*wire.Shard); ok && shard.Index%4 == 0 || len(wire.Encode(m)) > wire.OnePacket {
			return nil
		}
		return m
	}
	w.comeBack(21)
	w.await(21, 10*trip)
}

func TestAPeerOfVersion5AnswersWithoutShards(t *testing.T) {
	w := worldOf(t, busyLog(20, 500), 1, 21)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if q, ok := m.(*wire.AskEntries); ok {
			q.Sharded = false
		}
		return m
	}
	w.comeBack(21)
	w.await(21, 20*trip)
}

func TestFalseShardsDoNoHarm(t *testing.T) {
	g := busyLog(20, 500)
	for name, lie := range map[string]func(*wire.Shard){
		"other bytes":     func(m *wire.Shard) { m.Data[0]++ },
		"sizes that vary": func(m *wire.Shard) { m.Size += m.Index },
		"no size":         func(m *wire.Shard) { m.Size = 0 },
		"too large":       func(m *wire.Shard) { m.Size = wire.MaxSharded + 1 },
		"the largest":     func(m *wire.Shard) { m.Size = wire.MaxSharded },
		"one index":       func(m *wire.Shard) { m.Index = 0 },
		"past the code":   func(m *wire.Shard) { m.Index += 200 },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldOf(t, g, 1, 21)
			w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
				if shard, ok := m.(*wire.Shard); ok && lying(from) {
					lie(shard)
				}
				return m
			}
			w.comeBack(21)
			w.await(21, 3*time.Second)
		})
	}
}

func TestAnyTwoThirdsOfTheShardsGiveTheAnswer(t *testing.T) {
	for _, size := range []int{0, wire.ShardSize, 50_000, wire.MaxSharded - 16} {
		answer := &wire.Entries{List: []wire.Entry{{Payload: bytes.Repeat([]byte{7}, size)}}}
		shards, a := shardsOf(core.Work{}, answer), new(assembly)
		var whole []byte
		for _, m := range shards[len(shards)/3:] {
			whole = append(whole, a.add(m)...)
		}
		if !bytes.Equal(whole, wire.Marshal(answer)) || len(wire.Encode(shards[len(shards)-1])) > wire.OnePacket {
			t.Errorf("a payload of %d bytes does not come back, or its shards are too large", size)
		}
	}
}

// A link with a short queue drops most of a burst, and so does the budget of a witness that liars flood with shards.
func TestAWitnessGetsByWithoutShards(t *testing.T) {
	w := worldOf(t, busyLog(20, 500), 1, 21)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if shard, ok := m.(*wire.Shard); ok && shard.Index >= 20 {
			return nil
		}
		return m
	}
	w.comeBack(21)
	w.await(21, stuckAfter-time.Second)
}

// comeBackOnTheWorstPath is [world.comeBack] where parts come in shards too.
func (w *world) comeBackOnTheWorstPath(number uint64) {
	w.comeBack(number)
	w.nodes[self].config.Trip = func() time.Duration { return worstPath }
}

// No run comes, nor any part that takes several packets. A quarter of the shards are lost, and every other question for a part.
func TestOnTheWorstPathAJumpWaitsForNoRepeat(t *testing.T) {
	w, questions := worldOf(t, busyLog(20, 500), 1, 21), 0
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		lost := false
		switch m := m.(type) {
		case *wire.AskEntries, *wire.Part:
			lost = true
		case *wire.AskPart:
			questions++
			lost = questions%2 == 0
		case *wire.Shard:
			lost = m.Index%4 == 0
		}
		if lost {
			return nil
		}
		return m
	}
	w.comeBackOnTheWorstPath(21)
	w.await(21, 4*trip)
}

func TestAJumpOnTheWorstPathOutlastsFalseAndLostShards(t *testing.T) {
	g := busyLog(20, 500)
	for name, tamper := range map[string]func(core.Peer, *wire.Shard) wire.Message{
		"false": func(from core.Peer, m *wire.Shard) wire.Message {
			if lying(from) {
				m.Data[wire.ShardSize/2]++
			}
			return m
		},
		"lost": func(core.Peer, *wire.Shard) wire.Message { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldOf(t, g, 1, 21)
			w.tamper = func(from, _ core.Peer, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.AskEntries:
					return nil
				case *wire.Shard:
					return tamper(from, m)
				}
				return m
			}
			w.comeBackOnTheWorstPath(21)
			w.await(21, hopelessAfter)
		})
	}
}
