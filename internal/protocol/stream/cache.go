package stream

import (
	"math/bits"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// Retention is how long a node keeps a segment after it last had news of it: twice
	// the time for which the stamp of the statement that names it is fresh.
	Retention = 2 * cosign.Freshness

	// maxSegments is more than an honest leader sends in that time, at ten a second.
	maxSegments = 128
	// maxOtherBytes bounds all segments but the largest, which may be a batch of any size that the log allows.
	// It is ten times what an honest leader sends of small changes in that time.
	// So only the largest has had its whole memory taken at once.
	maxOtherBytes = core.InPlace
)

// A cache holds the segments that are on their way, and those that lately were.
type cache struct {
	segments []*segment    // oldest first
	answers  *budget.Share // the symbols that it sends to those who ask
}

// What a node sends in answer to repairs, in symbols a second. A witness's 16 neighbours
// together get about [repairRate], half of it divided equally, so liars cannot take an honest
// one's part. Everyone may ask the leader, which gives that at most a tenth of its thread.
var (
	witnessAnswers = wire.Rate{Sure: 100, Each: 500, All: 1600}
	leaderAnswers  = wire.Rate{Sure: 1, Each: 500, All: 3000}
)

func newCache(answers wire.Rate) cache { return cache{answers: budget.NewShare(answers, askEvery)} }

// A segment is what a node holds of one.
type segment struct {
	digest  cosign.Digest
	blocks  []block
	bytes   int               // of the blocks of which a witness has a symbol
	expires time.Time         // see [segment.expired]
	served  map[core.Peer]int // symbols, in answer to each peer's repairs
	assembly
}

// A block is what a node holds of one. Its symbols have all been authenticated.
type block struct {
	root    wire.Node      // set with the first symbol
	symbols []*wire.Symbol // on a witness at most k, which complete any peer's set
	have    uint64         // bit i is set if symbols has index i
	spilled *bulk.Piece    // if not nil it has the symbols, and the list has only the first, without its data: see [Receiver.spill]
	asks    int            // how often more have been asked for
	askAt   time.Time      // when to ask for more; zero until it is known to have been sent
}

func (b *block) add(m *wire.Symbol, root wire.Node) {
	b.root = root
	b.symbols = append(b.symbols, m)
	b.have = b.have | 1<<m.Index
}

// count returns how many symbols a witness has of b.
func (b *block) count() int { return bits.OnesCount64(b.have) }

// symbolList is the form in which a block's symbols are stowed.
type symbolList []*wire.Symbol

func (l *symbolList) Code(c *wire.Codec) {
	wire.List(c, (*[]*wire.Symbol)(l), wire.MaxSymbols, func(m **wire.Symbol) {
		if *m == nil {
			*m = new(wire.Symbol)
		}
		(*m).Code(c)
	})
}

// all returns b's symbols in the order in which they came.
func (b *block) all() symbolList {
	if b.spilled == nil {
		return b.symbols
	}
	var symbols symbolList
	if err := wire.Unmarshal(b.spilled.Bytes(), &symbols); err != nil {
		panic(err) // they are as they were written
	}
	return symbols
}

// coding reports whether m, whose tree has that root, is coded as b's symbols are.
func (b *block) coding(m *wire.Symbol, root wire.Node) bool {
	return len(b.symbols) > 0 && root == b.root && m.Packed == b.symbols[0].Packed
}

// shape returns that of block i. Until a symbol says otherwise, it is not packed.
func (s *segment) shape(i int) shape {
	if symbols := s.blocks[i].symbols; len(symbols) > 0 {
		return shapeIn(symbols[0])
	}
	return shapeOf(s.digest.Size, i, 0)
}

func (c *cache) find(d cosign.Digest) *segment {
	for _, s := range slices.Backward(c.segments) {
		if s.digest == d {
			return s
		}
	}
	return nil
}

// open returns the segment d, new if need be, and keeps it for another [Retention].
func (c *cache) open(d cosign.Digest, now time.Time) *segment {
	s := c.find(d)
	if s == nil {
		c.expire(now)
		if len(c.segments) == maxSegments {
			first := slices.MinFunc(c.segments, func(a, b *segment) int { return a.expires.Compare(b.expires) })
			c.segments = slices.DeleteFunc(c.segments, func(s *segment) bool { return s == first })
		}
		s = &segment{digest: d, blocks: make([]block, blocksIn(d.Size))}
		s.missing = len(s.blocks)
		c.segments = append(c.segments, s)
	}
	s.expires = now.Add(Retention)
	return s
}

// grow counts so many more bytes for s, and forgets the oldest of the others until there is room.
func (c *cache) grow(s *segment, bytes int) {
	for s.bytes += bytes; c.otherBytes() > maxOtherBytes; {
		i := slices.IndexFunc(c.segments, func(other *segment) bool { return other != s && other.bytes > 0 })
		c.segments = slices.Delete(c.segments, i, i+1)
	}
}

func (c *cache) otherBytes() int {
	all, largest := 0, 0
	for _, s := range c.segments {
		all, largest = all+s.bytes, max(largest, s.bytes)
	}
	return all - largest
}

func (c *cache) expire(now time.Time) {
	c.segments = slices.DeleteFunc(c.segments, func(s *segment) bool { return !now.Before(s.expires.Add(s.awaitsLeaderFor())) })
}

// awaitsLeaderFor returns how long an expired segment is kept all the same. If a leader goes in the middle of a batch, the
// next must get that and examine it before it goes on. A second for each MiB is some ten times what that takes.
func (s *segment) awaitsLeaderFor() time.Duration {
	if s.batch && s.begun && s.hasGaps() {
		return time.Duration(s.digest.Size>>20) * time.Second
	}
	return 0
}

// expired reports whether there has been no news of s for [Retention]. Nothing is done for it then.
func (s *segment) expired(now time.Time) bool { return !now.Before(s.expires) }

// serve answers a repair, within the peer's share of the answers.
//
// It sends half as many again as the peer lacks, for a fifth of them may be lost. However
// often a peer asks, it gets at most one coded copy of a segment.
func (c *cache) serve(env core.Env, to core.Peer, m *wire.Repair, send func(wire.Message, ...core.Peer)) {
	s := c.find(m.Segment)
	if s == nil {
		return
	}
	if s.served == nil {
		s.served = map[core.Peer]int{}
	}
	allowance := len(s.blocks) * shapeOf(s.digest.Size, 0, 0).n
	for _, gap := range m.Gaps {
		if gap.Block < 0 || gap.Block >= len(s.blocks) || len(s.blocks[gap.Block].symbols) == 0 {
			continue
		}
		lacks := s.shape(gap.Block).k - bits.OnesCount64(gap.Have)
		// Two who are asked should not both begin with the same symbol.
		b := &s.blocks[gap.Block]
		first, owed := env.Rand.IntN(max(len(b.symbols), b.count())), lacks+lacks/2+1
		if b.spilled != nil && (owed <= 0 || b.have&^gap.Have == 0) {
			continue // nothing is read that the peer does not pay for
		}
		symbols := b.all()
		for i := 0; i < len(symbols) && owed > 0; i++ {
			symbol := symbols[(first+i)%len(symbols)]
			if gap.Have&(1<<symbol.Index) != 0 {
				continue
			}
			bill, ok := c.answers.Open(to, env.Clock.Now())
			if !ok || s.served[to] >= allowance {
				return
			}
			bill.Pay(1)
			send(symbol, to)
			s.served[to]++
			owed--
		}
	}
}
