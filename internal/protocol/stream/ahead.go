package stream

import "halden.example/halden/internal/protocol/wire"

// To code a block takes longer than to send it. So above [batchRate] the next blocks are coded on other
// goroutines. The symbols are the same whoever codes them, and the sender never waits for one.

// codedAhead blocks take about 10 ms at [mostRate].
const codedAhead = 16

// A coding is the result of [encode].
type coding struct {
	symbols []*wire.Symbol
	root    wire.Node
}

// encode is [encode] for one of t's blocks.
func (t *Transfer) encode(block int, pack func(dst, src []byte) []byte) ([]*wire.Symbol, wire.Node) {
	coded := t.ahead[block]
	delete(t.ahead, block)
	select {
	case c := <-coded:
		return c.symbols, c.root
	default:
		return encode(t.Digest, t.data, block, pack)
	}
}

// encodeAfter begins on the blocks that are likely to follow one.
func (t *Transfer) encodeAfter(block int, pack func(dst, src []byte) []byte) {
	if t.ahead == nil {
		t.ahead = map[int]chan coding{}
	}
	d, data := t.Digest, t.data
	for next := block + 1; next < min(block+codedAhead, blocksIn(d.Size)); next++ {
		if t.ahead[next] != nil || t.chosen.Has(next) {
			continue
		}
		coded := make(chan coding, 1)
		t.ahead[next] = coded
		go func() {
			symbols, root := encode(d, data, next, pack)
			coded <- coding{symbols, root}
		}()
	}
}
