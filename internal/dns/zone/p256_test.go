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
	for i, proved := range key.prove(claims) {
		c := claims[i]
		if want := ecdsa.Verify(&private.PublicKey, c.digest[:], number(c.signature[:32]), number(c.signature[32:])); proved != want {
			t.Errorf("claim %d is proved: %v, want %v", i, proved, want)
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
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			multiplesOf(generatorMultiples()[0][0])
		}
	})
}
