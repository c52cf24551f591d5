package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// On the worst paths that count, an answer of twelve packets arrives whole one time in four from a replica,
// and one in thirteen from a witness, and each repeat takes a round trip of up to 1.3 s. So a witness that is
// back on a slow path asks for its runs in shards: packets that are sent once, of which any two thirds give the answer.
const (
	slowPath = 250 * time.Millisecond // to the nearest replica and back
	// Parts come in shards only on a path as slow as this. On an ordinary one, the parity would only make a large zone slower.
	worstPath = 2 * slowPath
	// Shards heed no congestion window, so they are asked for at this many bytes a second. With
	// their parity, they then take 80 Mbit/s.
	shardedRate = 6 << 20
)

// trip returns the round trip to the nearest replica. Until that is measured, it is at least the time since the start.
func (c *Catchup) trip() time.Duration {
	if c.config.Trip == nil {
		return 0
	}
	return cmp.Or(c.config.Trip(), min(c.env.Clock.Now().Sub(c.started), time.Second))
}

// wantsShards reports whether the witness is back, and its path slow. That may have begun since it was measured,
// so it is enough that the witness has been catching up for two such round trips.
func (c *Catchup) wantsShards() bool {
	if c.jump != nil && c.jump.anchor != nil {
		return c.onWorstPath() // the link is needed for the zone
	}
	return c.back && max(c.trip(), c.env.Clock.Now().Sub(c.backAt)/2) >= slowPath
}

// onWorstPath reports whether the witness is back on one of the worst paths. That may have begun since the path
// was measured, so the quickest answer of a replica counts too.
func (c *Catchup) onWorstPath() bool { return c.back && max(c.trip(), c.quickest) >= worstPath }

// emptyAnswer returns the message into which the shards for a question are decoded, or nil if it asks for none.
func emptyAnswer(question message) message {
	switch q := question.(type) {
	case *wire.AskEntries:
		if q.Sharded {
			return new(wire.Entries)
		}
	case *wire.AskPart:
		if q.Sharded && q.Piece { // a whole part may be too large
			return new(wire.Part)
		}
	}
	return nil
}

// sharded reports whether a question asks for shards.
func sharded(question message) bool { return emptyAnswer(question) != nil }

// expectShards keeps the questions to [shardedRate]. The last was for an answer of about that size.
func (c *Catchup) expectShards(now time.Time, size int) {
	c.shardsAt = now.Add(time.Duration(size) * time.Second / shardedRate)
}

// shardsFor returns how many shards an answer of that size needs, and how many are sent.
func shardsFor(size int) (needed, sent int) {
	needed = (size + wire.ShardSize - 1) / wire.ShardSize
	return needed, needed + needed/2 + 2
}

func coderFor(size int) reedsolomon.Encoder {
	needed, sent := shardsFor(size)
	coder, err := reedsolomon.New(needed, sent-needed, reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // only for a size of 0, or over [wire.MaxSharded]
	}
	return coder
}

// shardsOf returns the shards of an answer, or nil if it is too large for that.
func shardsOf(work core.Work, answer message) (shards []*wire.Shard) {
	data := wire.Marshal(answer)
	size := len(data)
	if size > wire.MaxSharded {
		return nil
	}
	needed, sent := shardsFor(size)
	work.Charge(core.Coding, 2*size*(sent-needed)) // twice, for the copies and the matrix
	fragments := slices.Collect(slices.Chunk(append(data, make([]byte, sent*wire.ShardSize-size)...), wire.ShardSize))
	if err := coderFor(size).Encode(fragments); err != nil {
		panic(err) // they are of the coder's number, and of one size
	}
	for i, fragment := range fragments {
		shards = append(shards, &wire.Shard{ID: answer.Header().ID, Size: size, Index: i, Data: [wire.ShardSize]byte(fragment)})
	}
	return shards
}

// An assembly is the shards that have come for one call.
type assembly struct {
	size      int      // of the answer, as the first of them gave it
	fragments [][]byte // by index; nil where one has not come
	missing   int      // how many more are needed
}

// add takes a shard, and returns the answer's bytes when it is the last that is needed.
func (a *assembly) add(m *wire.Shard) []byte {
	needed, sent := shardsFor(m.Size)
	if a.size == 0 && m.Size > 0 && m.Size <= wire.MaxSharded {
		*a = assembly{m.Size, make([][]byte, sent), needed}
	}
	if m.Size != a.size || m.Index >= len(a.fragments) || a.fragments[m.Index] != nil {
		return nil
	}
	a.fragments[m.Index] = m.Data[:]
	a.missing--
	if a.missing != 0 || coderFor(a.size).ReconstructData(a.fragments) != nil {
		return nil
	}
	return slices.Concat(a.fragments[:needed]...)[:a.size]
}

// onShard takes a shard for an open call. The answer is then verified like any other.
func (c *Catchup) onShard(from core.Peer, m *wire.Shard) {
	i := c.callOf(from, m.ID)
	if i < 0 || !sharded(c.calls[i].message) {
		return
	}
	if data := c.calls[i].shards.add(m); data != nil {
		needed, _ := shardsFor(len(data))
		c.env.Work.Charge(core.Coding, needed*(len(data)+16*needed*needed)) // much of it to invert a matrix
		answer := emptyAnswer(c.calls[i].message)
		if wire.Unmarshal(data, answer) != nil {
			answer = emptyAnswer(c.calls[i].message) // which is of no use
		}
		answer.Header().ID = m.ID
		c.onAnswer(from, answer)
	}
}
