package packing

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/snapshot"
)

const signatureSize = 64

// resigning returns a change that replaces so many signatures of NSEC3 records.
func resigning(signatures int) []byte {
	random := rand.NewChaCha8([32]byte{})
	noise := func(size int) []byte {
		data := make([]byte, size)
		random.Read(data)
		return data
	}
	var change snapshot.Change
	for range signatures {
		owner := "\x20" + strings.ToLower(base32.HexEncoding.EncodeToString(noise(20))) + "\x02ch\x00"
		data := append([]byte("\x00\x32\x0d\x02\x00\x00\x03\x84\x6b\x49\xd2\x00\x6b\x21\x45\x00\x12\x34\x02ch\x00"), noise(signatureSize)...)
		change.Edits = append(change.Edits, snapshot.Edit{
			Op: snapshot.Replace, Name: snapshot.Name(owner), Type: dns.TypeRRSIG, Covers: dns.TypeNSEC3,
			Records: []snapshot.Record{{Type: dns.TypeRRSIG, TTL: 900, Data: data}},
		})
	}
	return snapshot.AppendChange(nil, change)
}

// The stretches begin in the middle of edits.
func TestAResigningTakesLittleButItsSignaturesAndHashes(t *testing.T) {
	const signatures, entropy = 3000, signatureSize + 20
	packed := 0
	for stretch := range slices.Chunk(resigning(signatures), 40_000) {
		packed += len(Pack(nil, stretch))
	}
	if each := float64(packed) / signatures; each > 1.06*entropy {
		t.Errorf("a signature takes %.1f bytes, of which %d are noise", each, entropy)
	}
}

func roundTrip(stretch []byte) error {
	packed := Pack(nil, stretch)
	if !bytes.Equal(Unpack(packed, len(stretch)), stretch) {
		return fmt.Errorf("%x comes back changed", stretch)
	}
	if Unpack(packed, len(stretch)+1) != nil {
		return fmt.Errorf("%x passes for longer than it is", stretch)
	}
	return nil
}

func TestAnyStretchOfDamagedChangesComesBack(t *testing.T) {
	changes := slices.Concat(resigning(1), resigning(2), resigning(200))
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.IntRange(0, len(changes)-1).Draw(t, "from")
		stretch := slices.Clone(changes[from:rapid.IntRange(from+1, len(changes)).Draw(t, "to")])
		for range rapid.IntRange(0, 50).Draw(t, "damage") {
			stretch[rapid.IntRange(0, len(stretch)-1).Draw(t, "at")] = rapid.OneOf(rapid.Byte(), rapid.Just[byte](marker)).Draw(t, "byte")
		}
		if err := roundTrip(stretch); err != nil {
			t.Fatal(err)
		}
	})
	if err := roundTrip(bytes.Repeat([]byte{marker}, MaxSize)); err != nil {
		t.Error("the longest outline does not come back")
	}
}

// A dishonest authority can sign any bytes as a packed block.
func TestMalformedStretchesAreRefused(t *testing.T) {
	forge := func(noise string, outline []byte) []byte {
		packed := append(binary.AppendUvarint(nil, uint64(len(noise))), noise...)
		return must(zstd.NewWriter(nil)).EncodeAll(outline, packed)
	}
	if got := Unpack(forge("bcd", []byte{'a', marker, 3}), 4); string(got) != "abcd" {
		t.Fatalf("a sound one gives %q", got)
	}
	for name, packed := range map[string][]byte{
		"nothing":             nil,
		"noise past its end":  {200, 1, 0},
		"too little noise":    forge("bc", []byte{'a', marker, 3}),
		"noise left over":     forge("bcde", []byte{'a', marker, 3}),
		"a marker at the end": forge("", []byte{'a', 'b', 'c', marker}),
		"no frame":            []byte("\x00abcd"),
	} {
		if got := Unpack(packed, 4); got != nil {
			t.Errorf("%s gives %q", name, got)
		}
	}
	bomb := forge("", make([]byte, 32<<20))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	Unpack(bomb, MaxSize)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > 4<<20 {
		t.Errorf("a bomb of %d bytes took %d MiB", len(bomb), taken>>20)
	}
}

func FuzzPacking(f *testing.F) {
	f.Add(resigning(3))
	f.Add(Pack(nil, resigning(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		Unpack(data, len(resigning(3)))
		if len(data) == 0 || len(data) > MaxSize {
			return
		}
		if err := roundTrip(data); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkPack(b *testing.B) {
	stretch := resigning(300)
	b.SetBytes(int64(len(stretch)))
	for b.Loop() {
		Pack(nil, stretch)
	}
}

func BenchmarkUnpack(b *testing.B) {
	stretch := resigning(300)
	packed := Pack(nil, stretch)
	b.SetBytes(int64(len(packed)))
	for b.Loop() {
		Unpack(packed, len(stretch))
	}
}
