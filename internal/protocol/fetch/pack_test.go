package fetch

import (
	"bytes"
	"testing"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func FuzzUnpack(f *testing.F) {
	const most = 100
	for _, size := range []int{most, most + 1} {
		packed, _ := Pack(core.Work{}, make([]byte, size), wire.S2)
		f.Add(packed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := Unpack(core.Work{}, data, wire.S2, most); len(got) > most {
			t.Fatalf("%d bytes were unpacked", len(got))
		}
		if Unpack(core.Work{}, data, wire.S2+1, most) != nil {
			t.Fatal("an unknown packing was unpacked")
		}
		packed, packing := Pack(core.Work{}, data, wire.S2)
		if len(packed) > len(data) || !bytes.Equal(Unpack(core.Work{}, packed, packing, len(data)), data) {
			t.Fatal("the bytes grew, or did not come back")
		}
	})
}
