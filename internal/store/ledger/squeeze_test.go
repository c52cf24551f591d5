package ledger

import (
	"bytes"
	"testing"
)

func FuzzPack(f *testing.F) {
	f.Add([]byte("number 9\nhistory 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=\n"), []byte("number 8\nhistory 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFV=\x00\n"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var b base
		whole := b.pack(first, 1)
		text, err := unpack(b.pack(second, 2), func(place) []byte { return whole })
		if err != nil || !bytes.Equal(text, second) {
			t.Errorf("got %q, error %v", text, err)
		}
		unpack(first, func(place) []byte { return second }) // must not panic
	})
}
