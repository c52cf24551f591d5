package cosign

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/bls"
	"halden.example/halden/internal/testkit/prereq"
)

// vectors calls run with each file of others' test vectors that matches pattern.
func vectors(t *testing.T, pattern string, run func(t *testing.T, data []byte)) {
	paths, _ := filepath.Glob("../../shared/data/vectors/" + pattern)
	if len(paths) == 0 {
		prereq.Missing(t, "../shared/data/vectors is absent")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			data, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			run(t, data)
		})
	}
}

func decode[T any](t *testing.T, data []byte) (v T) {
	if err := json.Unmarshal(data, &v); err != nil {
		t.Fatal(err)
	}
	return v
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// withEachLibrary is vectors, once with each library that can run here.
func withEachLibrary(t *testing.T, pattern string, run func(t *testing.T, data []byte)) {
	defer func(l bls.Library) { bls.Default = l }(bls.Default)
	for _, bls.Default = range bls.Available() {
		t.Run(Library(), func(t *testing.T) { vectors(t, pattern, run) })
	}
}

func TestSignatureVectors(t *testing.T) {
	withEachLibrary(t, "bls-sigs-ref/*.json", func(t *testing.T, data []byte) {
		file := decode[struct {
			DST     string
			Vectors []struct{ SK, PK, Msg, Sig hexBytes }
		}](t, data)
		if len(file.Vectors) == 0 {
			t.Fatal("no vectors")
		}
		for i, v := range file.Vectors {
			key, err := ParseSecretKey(v.SK)
			if err != nil || key.PublicKey() != PublicKey(v.PK) || !bytes.Equal(key.Bytes(), v.SK) {
				t.Fatalf("vector %d: wrong key: %v", i, err)
			}
			point, want, verify := new(bls.Key), Signature(v.Sig), bls.Default.Verify
			bls.Default.Open(point, (*[bls.KeySize]byte)(v.PK))
			var got Signature
			switch file.DST {
			case string(possessionDomain):
				got, err = key.ProvePossession(), Listing{Key: PublicKey(v.PK), Proof: want}.Check()
			case string(signatureDomain):
				got, err = key.Sign(v.Msg), verify(point, v.Msg, signatureDomain, want)
			default:
				got, err = bls.Default.Sign(&key.scalar, v.Msg, []byte(file.DST)), verify(point, v.Msg, []byte(file.DST), want)
				if verify(point, v.Msg, signatureDomain, want) == nil {
					t.Errorf("vector %d: accepted from another scheme", i)
				}
			}
			if got != want || err != nil {
				t.Errorf("vector %d: got %x, want %x; verifying: %v", i, got, want, err)
			}
		}
	})
}

// The secret 1 signs a message with its hash, so this is also a test of
// expand_message_xmd.
func TestHashToCurveVectors(t *testing.T) {
	withEachLibrary(t, "rfc9380/BLS12381G1*RO*.json", func(t *testing.T, data []byte) {
		file := decode[struct {
			DST     string
			Vectors []struct {
				Msg string
				P   struct{ X, Y string }
			}
		}](t, data)
		if len(file.Vectors) == 0 {
			t.Fatal("no vectors")
		}
		for _, v := range file.Vectors {
			hash := bls.Default.Sign(&bls.Secret{31: 1}, []byte(v.Msg), []byte(file.DST))
			var point curve.G1Affine
			_, err := point.SetBytes(hash[:])
			if got := fmt.Sprintf("0x%x 0x%x", point.X.Bytes(), point.Y.Bytes()); err != nil || got != v.P.X+" "+v.P.Y {
				t.Errorf("%.20q: got %s, want %v; decoding: %v", v.Msg, got, v.P, err)
			}
		}
	})
}

// The vectors count the identity as a good point, but it is no key or signature.
func TestPointEncodingVectors(t *testing.T) {
	withEachLibrary(t, "eth-deserialization/*/*.yaml", func(t *testing.T, data []byte) {
		point, _ := hex.DecodeString(string(regexp.MustCompile(`[0-9a-f]{80,}`).Find(data)))
		want := bytes.Contains(data, []byte("output: true")) && point[0] != 0xc0
		var got bool
		switch len(point) {
		case len(Signature{}):
			got = bls.Default.Verify(new(bls.Key), nil, signatureDomain, Signature(point)) != bls.ErrNotInGroup
		case len(PublicKey{}):
			got = checkPossession(PublicKey(point), Signature{}) != errBadKey
		default: // these never get past a parser
			for _, into := range [][]byte{new(Signature)[:], new(PublicKey)[:]} {
				var s scanner
				s.fixed(into, b64.AppendEncode(nil, point))
				got = got || s.err == nil
			}
		}
		if got != want {
			t.Errorf("accepted: %v, want %v", got, want)
		}
	})
}

type proofVector struct {
	Size1, Size2, LeafIdx, TreeSize uint64
	Root1, Root2, Root, LeafHash    []byte
	Proof                           [][]byte
	WantErr                         bool
}

// hashes returns nil if one has the wrong length, which Halden's formats cannot express.
func hashes(values ...[]byte) (hashes []Hash) {
	for _, value := range values {
		if len(value) != tlog.HashSize {
			return nil
		}
		hashes = append(hashes, Hash(value))
	}
	return hashes
}

func TestLogProofVectors(t *testing.T) {
	vectors(t, "rfc6962/*.json", func(t *testing.T, data []byte) {
		for name, v := range decode[map[string]proofVector](t, data) {
			if len(v.Root1) > 0 && len(v.Root1) < tlog.HashSize && v.Size1 == v.Size2 {
				// Some cases of equal sizes have a few words in place of each root.
				v.Root1, v.Root2 = append(v.Root1, make([]byte, 32)...)[:32], append(v.Root2, make([]byte, 32)...)[:32]
			}
			valid := false
			if h := hashes(append([][]byte{v.LeafHash, v.Root}, v.Proof...)...); h != nil {
				valid = tlog.CheckRecord(h[2:], int64(v.TreeSize), h[1], int64(v.LeafIdx), h[0]) == nil
			} else if h := hashes(append([][]byte{v.Root1, v.Root2}, v.Proof...)...); h != nil {
				older, newer := Checkpoint{Number: v.Size1, Root: h[0]}, Checkpoint{Number: v.Size2, Root: h[1]}
				valid = CheckConsistency(older, newer, slices.Concat(v.Proof...)) == nil
			}
			if valid == v.WantErr {
				t.Errorf("%s: accepted: %v", name, valid)
			}
		}
	})
}
