package cosign

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/mod/sumdb/tlog"
)

// vectors calls run with each file of others' test vectors that matches pattern.
func vectors(t *testing.T, pattern string, run func(t *testing.T, data []byte)) {
	paths, _ := filepath.Glob("../../shared/data/vectors/" + pattern)
	if len(paths) == 0 {
		t.Skip("../shared/data/vectors is absent")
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

func TestSignatureVectors(t *testing.T) {
	vectors(t, "bls-sigs-ref/*.json", func(t *testing.T, data []byte) {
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
			point, want := new(blst.P2Affine).Uncompress(v.PK), Signature(v.Sig)
			var got Signature
			switch file.DST {
			case string(possessionDomain):
				got, err = key.ProvePossession(), Listing{Key: PublicKey(v.PK), Proof: want}.Check()
			case string(signatureDomain):
				got, err = key.Sign(v.Msg), verify(point, v.Msg, signatureDomain, want)
			default:
				got, err = key.sign(v.Msg, []byte(file.DST)), verify(point, v.Msg, []byte(file.DST), want)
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

func TestHashToCurveVectors(t *testing.T) {
	vectors(t, "rfc9380/BLS*.json", func(t *testing.T, data []byte) {
		file := decode[struct {
			DST, Curve   string
			RandomOracle bool
			Vectors      []struct {
				Msg string
				P   struct{ X, Y string }
			}
		}](t, data)
		for _, v := range file.Vectors {
			var got []byte
			switch message, domain, inG1 := []byte(v.Msg), []byte(file.DST), strings.HasSuffix(file.Curve, "G1"); {
			case inG1 && file.RandomOracle:
				got = blst.HashToG1(message, domain).Serialize()
			case inG1:
				got = blst.EncodeToG1(message, domain).Serialize()
			case file.RandomOracle:
				got = blst.HashToG2(message, domain).Serialize()
			default:
				got = blst.EncodeToG2(message, domain).Serialize()
			}
			want := ""
			for _, coordinate := range []string{v.P.X, v.P.Y} {
				for _, part := range slices.Backward(strings.Split(coordinate, ",")) {
					want += strings.TrimPrefix(part, "0x")
				}
			}
			if hex.EncodeToString(got) != want {
				t.Errorf("%.20q: got %x, want %s", v.Msg, got, want)
			}
		}
	})
}

// blst does not export expand_message_xmd, but it does hash to a scalar with 48
// bytes of it. So the vectors check the RFC's definition, and that checks blst.
func TestExpandMessageVectors(t *testing.T) {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	vectors(t, "rfc9380/expand*.json", func(t *testing.T, data []byte) {
		file := decode[struct {
			DST   string
			Tests []struct {
				Msg     string
				Domain  hexBytes `json:"DST_prime"`
				Uniform hexBytes `json:"uniform_bytes"`
			}
		}](t, data)
		for _, v := range file.Tests {
			if got := expandMessage(v.Msg, v.Domain, len(v.Uniform)); !bytes.Equal(got, v.Uniform) {
				t.Errorf("%.20q: got %x, want %x", v.Msg, got, v.Uniform)
			}
			want := new(big.Int).SetBytes(expandMessage(v.Msg, v.Domain, 48))
			got := blst.HashToScalar([]byte(v.Msg), []byte(file.DST)).Serialize()
			if want.Mod(want, order).Cmp(new(big.Int).SetBytes(got)) != 0 {
				t.Errorf("%.20q: blst gives %x, want %x", v.Msg, got, want)
			}
		}
	})
}

func expandMessage(message string, domain []byte, n int) (out []byte) {
	first := sha256.Sum256(slices.Concat(make([]byte, 64), []byte(message), []byte{byte(n >> 8), byte(n), 0}, domain))
	var block [32]byte
	for i := byte(1); len(out) < n; i++ {
		subtle.XORBytes(block[:], block[:], first[:])
		block = sha256.Sum256(slices.Concat(block[:], []byte{i}, domain))
		out = append(out, block[:]...)
	}
	return out[:n]
}

// The vectors count the identity as a good point, but it is no key or signature.
func TestPointEncodingVectors(t *testing.T) {
	vectors(t, "eth-deserialization/*/*.yaml", func(t *testing.T, data []byte) {
		point, _ := hex.DecodeString(string(regexp.MustCompile(`[0-9a-f]{80,}`).Find(data)))
		want := bytes.Contains(data, []byte("output: true")) && point[0] != 0xc0
		var got bool
		switch len(point) {
		case len(Signature{}):
			got = verify(minusGenerator, nil, signatureDomain, Signature(point)) != errNotInGroup
		case len(PublicKey{}):
			got = openKey(new(blst.P2Affine), PublicKey(point), Signature{}) != errBadKey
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
