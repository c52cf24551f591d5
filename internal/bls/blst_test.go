//go:build cgo && !purego && (arm64 || (amd64 && (linux || freebsd)))

package bls

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	c "github.com/supranational/blst/bindings/go"
)

func FuzzSecrets(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte{0x73}, 32))
	f.Add(bytes.Repeat([]byte{0x74}, 32))
	f.Fuzz(func(t *testing.T, data []byte) {
		var given Secret
		copy(given[:], data)
		seed := sha256.Sum256(data)
		agree(t, func(l Library) string {
			if l == (blst{}) {
				return describe(l, Secret(c.KeyGen(seed[:]).Serialize()), true) + describe(l, given, new(c.SecretKey).Deserialize(given[:]) != nil)
			}
			return describe(l, KeyGen(seed), true) + describe(l, given, given.Valid())
		})
	})
}

func describe(l Library, s Secret, valid bool) string {
	if !valid {
		return "invalid"
	}
	return fmt.Sprint(s, l.PublicKey(&s), l.Sign(&s, nil, domain))
}

func TestBothPairingsGiveTheSameVerdict(t *testing.T) {
	if len(native()) == 0 {
		t.Skip("blst cannot run on this processor")
	}
	available := inLanes
	defer func() { inLanes = available }()
	l, message := blst{}, []byte("message")
	key, signature := keyOf(l, secretOf(1)), l.Sign(secretOf(1), message, domain)
	for _, inLanes = range []bool{false, available} {
		if l.Verify(key, message, domain, signature) != nil || l.Verify(key, message[1:], domain, signature) != ErrMismatch {
			t.Errorf("with lanes = %v, a verdict is wrong", inLanes)
		}
	}
}
