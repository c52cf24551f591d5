package cosign

import (
	"bytes"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestABridgeLeadsFromAnyFrontierToAnyLaterOne(t *testing.T) {
	frontiers, stored := []Frontier{{}}, []Hash(nil)
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for n := range int64(70) {
		hashes, _ := tlog.StoredHashesForRecordHash(n, Hash{byte(n)}, reader)
		frontiers, stored = append(frontiers, frontiers[n].Append(Hash{byte(n)})), append(stored, hashes...)
	}
	for i, from := range frontiers {
		for _, to := range frontiers[i:] {
			var bridge []byte
			for _, index := range BridgeIndexes(from.size, to.size) {
				bridge = append(bridge, stored[index][:]...)
			}
			if got, err := from.Cross(to.size, bridge); err != nil || !bytes.Equal(got.Bytes(), to.Bytes()) {
				t.Fatalf("from %d to %d: %v", from.size, to.size, err)
			}
		}
	}
}

func FuzzCross(f *testing.F) {
	f.Add(uint64(4), make([]byte, 32))
	f.Add(uint64(2), []byte{})
	f.Add(uint64(9), make([]byte, 97))
	from := Frontier{}.Append(Hash{1}).Append(Hash{2}).Append(Hash{3})
	f.Fuzz(func(t *testing.T, to uint64, bridge []byte) {
		if got, err := from.Cross(to, bridge); err == nil {
			if _, err := ParseFrontier(got.Bytes()); err != nil || got.size != to || len(bridge) != 32*len(BridgeIndexes(3, to)) {
				t.Fatalf("it crosses to %d with %d bytes", to, len(bridge))
			}
		}
	})
}
