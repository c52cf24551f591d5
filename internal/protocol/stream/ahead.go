package stream

import (
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// To code a block takes longer than to send it. So above [batchRate] the next blocks are coded on other
// goroutines. The symbols are the same whoever codes them, and the sender never waits for one.

// codedAhead blocks take about 10 ms at [mostRate].
const codedAhead = 16

// A coding is the result of [encode].
type coding struct {
	symbols []*wire.Symbol
	root    wire.Node
	done    <-chan struct{} // the rest may be read once this is closed
}

// encode is [encode] for one of t's blocks.
func (t *Transfer) encode(block int, pack func(dst, src []byte) []byte) ([]*wire.Symbol, wire.Node) {
	if c := t.ahead[block]; c != nil {
		delete(t.ahead, block)
		select {
		case <-c.done:
			return c.symbols, c.root
		default:
		}
	}
	return encode(t.Digest, t.data, block, pack)
}

// encodeAfter begins on the blocks that are likely to follow one.
func (t *Transfer) encodeAfter(work core.Work, block int, pack func(dst, src []byte) []byte) {
	if t.ahead == nil {
		t.ahead = map[int]*coding{}
	}
	d, data := t.Digest, t.data
	for next := block + 1; next < min(block+codedAhead, blocksIn(d.Size)); next++ {
		if t.ahead[next] != nil || t.chosen.Has(next) {
			continue
		}
		c := new(coding)
		t.ahead[next] = c
		c.done = work.Beside(func() { c.symbols, c.root = encode(d, data, next, pack) })
	}
}
