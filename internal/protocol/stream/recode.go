package stream

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The leader keeps the symbols of a batch's last blocks only. If a block was lost on its way to all witnesses, they may
// ask for it later than that, and each would have to fetch the whole batch. So the leader codes such a block again.
const (
	// recodeEvery bounds what liars can make it do: 2% of its thread. The answers to one witness pass fewer blocks than that.
	recodeEvery = 25 * time.Millisecond
	// recodedKept blocks last until every witness has asked again.
	recodedKept = int(4 * askEvery / recodeEvery)
)

// A seal is what the leader keeps of a block whose symbols it has dropped, so that it need not sign them again.
type seal struct {
	root      wire.Node
	sent      int64
	signature [64]byte
}

// recode brings back the first block in m whose symbols have been dropped.
func (s *Sender) recode(m *wire.Repair, now time.Time) {
	o, held := s.offer(m.Segment), s.cache.find(m.Segment)
	if o == nil || held == nil || now.Before(s.recodeAt) {
		return
	}
	for _, gap := range m.Gaps {
		seal, dealt := o.seals[gap.Block]
		if !dealt || held.blocks[gap.Block].symbols != nil {
			continue
		}
		s.recodeAt = now.Add(recodeEvery)
		symbols, root := encode(o.Digest, o.data, gap.Block, packBatch)
		s.chargeCoding(symbols[0])
		if root != seal.root { // S2 does not promise the same bytes twice
			return
		}
		for _, symbol := range symbols {
			symbol.Sent, symbol.Signature = seal.sent, seal.signature
		}
		held.blocks[gap.Block].symbols = symbols
		o.recoded = append(o.recoded, gap.Block)
		if len(o.recoded) > recodedKept {
			held.blocks[o.recoded[0]].symbols = nil
			o.recoded = o.recoded[1:]
		}
		return
	}
}
