package zone

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"math/big"
	"slices"
	"testing"
)

func p256Claims(t testing.TB, secret *big.Int, count int) (*ecdsa.PrivateKey, *p256Key, []claim) {
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret.FillBytes(make([]byte, 32)))
	if err != nil {
		t.Fatal(err)
	}
	public, _ := private.PublicKey.Bytes()
	claims := make([]claim, count)
	for i := range claims {
		digest := sha256.Sum256([]byte{byte(i), byte(i >> 8)})
		if i < 2 { // the least and the greatest
			digest = [32]byte(slices.Repeat([]byte{byte(-i)}, 32))
		}
		r, s, _ := ecdsa.Sign(rand.Reader, private, digest[:])
		claims[i] = claim{digest, signatureOf(r, s)}
	}
	return private, newP256Key(public[1:]), claims
}

func signatureOf(r, s *big.Int) []byte {
	return append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...)
}

var someSecret = number(sum(crypto.SHA256, []byte("secret")))

func TestManySignaturesAreJudgedAsByTheStandardLibrary(t *testing.T) {
	order := elliptic.P256().Params().N
	private, key, claims := p256Claims(t, someSecret, 600)
	for i, c := range claims[:512] {
		spoilt, other := slices.Clone(c.signature), c.digest
		spoilt[i/8] ^= 1 << (i % 8)
		other[i/16] ^= 1 << (i % 8)
		r, s := number(c.signature[:32]), number(c.signature[32:])
		claims = append(claims, claim{c.digest, spoilt}, claim{other, c.signature}, claim{c.digest, signatureOf(r, s.Sub(order, s))})
	}
	for _, r := range []*big.Int{big.NewInt(0), big.NewInt(1), order, number(claims[0].signature[:32])} {
		for _, s := range []*big.Int{big.NewInt(0), big.NewInt(1), order} {
			claims = append(claims, claim{claims[0].digest, signatureOf(r, s)})
		}
	}
	quickest, portable := key.prove(claims), portableKey(private).prove(claims)
	for i, c := range claims {
		if want := isTrueClaim(private, c); quickest[i] != want || portable[i] != want {
			t.Errorf("claim %d is proved: %v, and by the portable code: %v, want %v", i, quickest[i], portable[i], want)
		}
	}
}

func isTrueClaim(private *ecdsa.PrivateKey, c claim) bool {
	return ecdsa.Verify(&private.PublicKey, c.digest[:], number(c.signature[:32]), number(c.signature[32:]))
}

func portableKey(private *ecdsa.PrivateKey) *p256Key {
	public, _ := private.PublicKey.Bytes()
	var p point
	p.X.SetBytes(public[1:33])
	p.Y.SetBytes(public[33:])
	solve := portableSolver(p)
	return &p256Key{func() solver { return solve }}
}

// With the generator or its opposite as the key, a forger can make two terms equal, or the sum the point at infinity.
func TestNoFalseSignatureIsProvedUnderAnOddKey(t *testing.T) {
	order := elliptic.P256().Params().N
	for _, secret := range []*big.Int{big.NewInt(1), big.NewInt(2), big.NewInt(1 << digitBits), new(big.Int).Sub(order, big.NewInt(1))} {
		private, key, claims := p256Claims(t, secret, 203)
		for _, c := range claims[:100] {
			r := number(c.signature[:32])
			same := new(big.Int).Mod(new(big.Int).Mul(r, secret), order) // with this digest, both halves of the sum are equal
			for _, digest := range []*big.Int{same, new(big.Int).Sub(order, same)} {
				claims = append(claims, claim{[32]byte(digest.FillBytes(make([]byte, 32))), c.signature})
			}
		}
		for _, k := range []*p256Key{key, portableKey(private)} {
			count := 0
			for i, proved := range k.prove(claims) {
				if count += oneIf(proved); proved && !isTrueClaim(private, claims[i]) {
					t.Errorf("with the secret %v, the false claim %d is proved", secret, i)
				}
			}
			if count < 180 {
				t.Errorf("with the secret %v, only %d of 203 true claims are proved", secret, count)
			}
		}
	}
}

// The formula for two points does not hold if they have one x coordinate.
func TestASumOfEqualPointsProvesNothing(t *testing.T) {
	g := generatorMultiples()[0][0]
	var minus point
	terms, sound := []point{g, g, g, *minus.Neg(&g), g, generatorMultiples()[0][1]}, []bool{true, true, true}
	if addUp(terms, 2, sound); !slices.Equal(sound, []bool{false, false, true}) || terms[4] != generatorMultiples()[0][2] {
		t.Errorf("sound is %v, and G+2G is %v", sound, terms[4])
	}
}

func BenchmarkP256(b *testing.B) {
	private, key, claims := p256Claims(b, someSecret, 6400)
	key.prove(claims[:1])
	b.Run("alone", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			c := claims[i%len(claims)]
			ecdsa.Verify(&private.PublicKey, c.digest[:], number(c.signature[:32]), number(c.signature[32:]))
		}
	})
	b.Run("by 64", func(b *testing.B) {
		for i := 0; i < b.N; i += 64 {
			key.prove(claims[i%len(claims):][:64])
		}
	})
	b.Run("by 64, portable", func(b *testing.B) {
		portable := portableKey(private)
		b.ResetTimer()
		for i := 0; i < b.N; i += 64 {
			portable.prove(claims[i%len(claims):][:64])
		}
	})
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			multiplesOf(generatorMultiples()[0][0])
		}
	})
}
