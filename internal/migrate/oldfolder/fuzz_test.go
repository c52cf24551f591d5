package oldfolder

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// Records whose checksums hold are read or refused. Nothing in them may panic.
func FuzzParse(f *testing.F) {
	// A log that begins at index 1, with one member and no image.
	base := []byte{1, 1, 1, 1, 1, 7, 2, '@', 'a', 1, 0}
	for kind := range byte(20) {
		f.Add(base, []byte{1, 1, 1, 2, 1, 1, 0, 3, kind, 0, 0})
	}
	for _, records := range samples(f) {
		f.Add(testnet.Must(disk.Unseal(logFormat, records[0])), records[1])
	}
	f.Fuzz(func(t *testing.T, base, record []byte) {
		if folder, err := parse([][]byte{disk.Seal(logFormat, base), record}, time.Unix(0, 0), 1); err == nil {
			folder.Orders.Bytes()
		}
	})
}

func FuzzEscrowed(f *testing.F) {
	for kind := range byte(20) {
		f.Add([]byte{kind, 1, 'a', 0}, []byte{kind})
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if o, err := Escrowed([][]byte{first, second}, time.Unix(0, 0), 1); err == nil {
			o.Bytes()
		}
	})
}
