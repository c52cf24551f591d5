package bls

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"halden.example/halden/internal/testkit/prereq"
)

var domain = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")

// agree checks that every library gives the same account of something.
func agree(t *testing.T, account func(Library) string) {
	libraries := Available()
	if len(libraries) < 2 {
		prereq.Missing(t, "only one library can run here")
	}
	if a, b := account(libraries[0]), account(libraries[1]); a != b {
		t.Errorf("%s: %s\n%s: %s", libraries[0].Name(), a, libraries[1].Name(), b)
	}
}

func secretOf(n byte) *Secret { return new(KeyGen([32]byte{n})) }

func keyOf(l Library, secret *Secret) *Key {
	var key Key
	l.Open(&key, new(l.PublicKey(secret)))
	return &key
}

// addEdges seeds a fuzzer with each setting of the three flags, over a good point,
// over the modulus, and over small coordinates, some of which are on the curve.
func addEdges(f *testing.F, good []byte) {
	bodies := [][]byte{good, bytes.Repeat(fp.Modulus().Bytes(), len(good)/fp.Bytes)}
	for x := range byte(6) {
		bodies = append(bodies, append(make([]byte, len(good)-1), x))
	}
	for _, body := range bodies {
		for flags := range byte(8) {
			f.Add(append([]byte{flags<<5 | body[0]&0x1f}, body[1:]...))
		}
	}
}

func FuzzSignatures(f *testing.F) {
	message := []byte("message")
	good := Default.Sign(secretOf(1), message, domain)
	addEdges(f, good[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var s [SignatureSize]byte
		copy(s[:], data)
		agree(t, func(l Library) string {
			key := keyOf(l, secretOf(1))
			alone, badAlone := l.Add([][SignatureSize]byte{s})
			sum, bad := l.Add([][SignatureSize]byte{good, s, s, good})
			return fmt.Sprint(alone, badAlone, sum, bad, l.Verify(key, message, domain, s), l.Verify(new(Key), message, domain, s),
				l.VerifyAll([]Claim{{key, message, s, [16]byte{1}}}, domain))
		})
	})
}

func FuzzKeys(f *testing.F) {
	key := keyOf(Default, secretOf(1))
	addEdges(f, new(Default.Compress(key))[:])
	addEdges(f, new(Default.Save(key))[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var saved [SavedSize]byte
		copy(saved[:], data)
		agree(t, func(l Library) (account string) {
			var k Key
			if l.Open(&k, (*[KeySize]byte)(saved[:])) {
				account += fmt.Sprint("opened ", l.Save(&k))
			}
			if l.Load(&k, &saved) {
				account += fmt.Sprint("loaded ", l.Compress(&k))
			}
			return account
		})
	})
}

// FuzzAggregates has each byte of a script add or subtract one of eight witnesses,
// so that terms repeat and cancel. Long scripts reach blst's addition in bulk.
func FuzzAggregates(f *testing.F) {
	for _, script := range []string{"", "\x00", "\x00\x00", "\x00\x08", "\x01\x02\x0b", "pack my box with five dozen liquor jugs, pack my box"} {
		f.Add([]byte(script), []byte("message"))
	}
	f.Fuzz(func(t *testing.T, script, message []byte) {
		agree(t, func(l Library) string {
			var keys [8]*Key
			var claims []Claim
			for i := range keys {
				secret := KeyGen(sha256.Sum256(append([]byte{byte(i)}, message...)))
				keys[i] = keyOf(l, &secret)
				claims = append(claims, Claim{keys[i], message, l.Sign(&secret, message, domain), [16]byte(secret[16:])})
			}
			var terms [2][]*Key
			var signatures [][SignatureSize]byte
			for _, b := range script {
				i, minus := b%8, b/8%2
				terms[minus] = append(terms[minus], keys[i])
				signatures = append(signatures, claims[i].Signature)
				signatures[len(signatures)-1][0] ^= minus << 5 // the sign of y
			}
			key := l.Sum(terms[0], terms[1])
			signature, _ := l.Add(signatures)
			if err := l.Verify(&key, message, domain, signature); (err == nil) == (key == Key{}) {
				t.Errorf("%s says of a true aggregate: %v", l.Name(), err)
			}
			if !l.VerifyAll(claims, domain) {
				t.Errorf("%s refuses true claims", l.Name())
			}
			claims[0].Signature, claims[1].Signature = claims[1].Signature, claims[0].Signature
			if l.VerifyAll(claims, domain) || l.Verify(&key, append(slices.Clip(message), 0), domain, signature) == nil {
				t.Errorf("%s accepts false claims", l.Name())
			}
			return fmt.Sprint(l.Save(&key), signature)
		})
	})
}

func BenchmarkLibraries(b *testing.B) {
	for _, l := range Available() {
		secret, message := secretOf(1), []byte("message")
		var keys []*Key
		var signatures [][SignatureSize]byte
		var claims []Claim
		for i := range 100 {
			s := secretOf(byte(i + 1))
			keys, signatures = append(keys, keyOf(l, s)), append(signatures, l.Sign(s, message, domain))
			claims = append(claims, Claim{keys[i], message, signatures[i], [16]byte(s[16:])})
		}
		compressed, saved := l.Compress(keys[0]), l.Save(keys[0])
		run := func(name string, f func()) {
			b.Run(l.Name()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					f()
				}
			})
		}
		run("Sign", func() { l.Sign(secret, message, domain) })
		run("Verify", func() { l.Verify(keys[0], message, domain, signatures[0]) })
		run("Add45", func() { l.Add(signatures[:45]) })
		run("Sum100", func() { l.Sum(keys, nil) })
		run("Open", func() { l.Open(new(Key), &compressed) })
		run("Load", func() { l.Load(new(Key), &saved) })
		run("VerifyAll100", func() { l.VerifyAll(claims, domain) })
	}
}
