package stream

import (
	"bytes"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"halden.example/halden/internal/protocol/wire"
)

// halfRepeats returns bytes that pack to a little over half of their size.
func (n *network) halfRepeats(size int) (data []byte) {
	for len(data) < size {
		data = append(data, bytes.Repeat(n.random(200), 2)...)
	}
	return data[:size]
}

func unpacked(_, src []byte) []byte { return src }

var packers = map[bool]func(dst, src []byte) []byte{true: s2.Encode, false: unpacked}

func TestPackingSavesSymbols(t *testing.T) {
	for packed, want := range map[bool]int{false: 48, true: 26} {
		n := newNetwork(t, 16)
		n.sender.pack = packers[packed]
		data := n.halfRepeats(BlockSize)
		n.sendLean(data)
		if n.Run(time.Second); n.symbols[-1] != want || len(n.lacking(data, nil)) > 0 {
			t.Errorf("packed %v: %d symbols were dealt, and %v lack it", packed, n.symbols[-1], n.lacking(data, nil))
		}
	}
}

func TestANewLeaderMayPackABlockOtherwise(t *testing.T) {
	n := newNetwork(t, 16)
	n.tamper = func(_, _ int, m wire.Message) wire.Message {
		if symbol, ok := m.(*wire.Symbol); ok && symbol.Packed > 0 && symbol.Index >= 10 {
			return nil
		}
		return m
	}
	data := n.halfRepeats(BlockSize)
	n.send(data)
	n.Run(100 * time.Millisecond)
	n.newLeader()
	n.sender.pack = unpacked
	n.send(data)
	if n.Run(100 * time.Millisecond); len(n.lacking(data, nil)) > 0 {
		t.Errorf("%v lack it", n.lacking(data, nil))
	}
}

// A dishonest authority can sign any bytes as a packed block.
func TestABlockUnpacksToItsOwnLengthOrNotAtAll(t *testing.T) {
	for name, packed := range map[string][]byte{
		"longer":  s2.Encode(nil, make([]byte, 1<<20)),
		"shorter": s2.Encode(nil, make([]byte, 999)),
		"cut off": s2.Encode(nil, make([]byte, 1000))[:3],
	} {
		if data := shapeOf(1000, 0, len(packed)).decode([]*wire.Symbol{{Data: packed}}); data != nil {
			t.Errorf("%s: it gave %d bytes", name, len(data))
		}
	}
}

// F5344. A witness may go back to such a version while the batch is offered.
func TestABatchIsNeverInColumns(t *testing.T) {
	n := newNetwork(t, 4)
	n.sender.SetVersion(wire.Version)
	n.tamper = func(_, _ int, m wire.Message) wire.Message {
		if symbol, ok := m.(*wire.Symbol); ok && symbol.Index == 0 && symbol.Data[0] == inColumns {
			t.Fatalf("block %d is in columns", symbol.Block)
		}
		return m
	}
	if !n.awaitKept(n.offer(n.halfRepeats(4*BlockSize)), 5*time.Second) {
		t.Error("it does not arrive")
	}
}

// A witness of version 7 or 8 knows only S2.
func TestBlocksAreInColumnsOnlyFromVersion9(t *testing.T) {
	for version, want := range map[int]bool{7: false, 8: false, 9: true} {
		n := newNetwork(t, 4)
		n.sender.SetVersion(version)
		n.tamper = func(_, _ int, m wire.Message) wire.Message {
			if symbol, ok := m.(*wire.Symbol); ok && symbol.Index == 0 && (symbol.Data[0] == inColumns) != want {
				t.Errorf("in version %d a block begins with %d", version, symbol.Data[0])
			}
			return m
		}
		data := n.halfRepeats(2 * BlockSize)
		n.send(data)
		if n.Run(time.Second); len(n.lacking(data, nil)) > 0 {
			t.Errorf("in version %d, %v lack it", version, n.lacking(data, nil))
		}
	}
}
