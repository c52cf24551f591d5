package zone

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"math/big"
	"slices"
	"testing"

	"github.com/miekg/dns"
)

func TestRSAKeysOfAnyExponent(t *testing.T) {
	t.Parallel()
	secret, message := must(rsa.GenerateKey(rand.Reader, 2560)), []byte("signed")
	one, n := big.NewInt(1), secret.N
	totient := new(big.Int).Mul(new(big.Int).Sub(secret.Primes[0], one), new(big.Int).Sub(secret.Primes[1], one))
	block := number(must(rsa.SignPKCS1v15(nil, secret, crypto.SHA256, sum(crypto.SHA256, message))))
	block.Exp(block, big.NewInt(int64(secret.E)), n)
	for _, bits := range []uint{1, 16, 31, 32, 64, 2100} {
		e, d := new(big.Int).Lsh(one, bits), new(big.Int)
		for d.ModInverse(e, totient) == nil {
			e.Add(e, one)
		}
		size := []byte{byte(len(e.Bytes()))}
		if len(e.Bytes()) > 255 {
			size = be.AppendUint16([]byte{0}, uint16(len(e.Bytes())))
		}
		verifies := checkers[dns.RSASHA256](slices.Concat(size, e.Bytes(), n.Bytes()))
		signature := new(big.Int).Exp(block, d, n).FillBytes(make([]byte, secret.Size()))
		if !verifies(message, signature) || verifies(message[1:], signature) || verifies(message, append([]byte{0}, signature...)) {
			t.Errorf("a wrong verdict with an exponent of %d bits", e.BitLen())
		}
	}
	if checkers[dns.RSASHA256](append([]byte{1, 1}, n.Bytes()...))(message, block.FillBytes(make([]byte, secret.Size()))) {
		t.Error("with the exponent 1, anyone can sign")
	}
}

func FuzzCheckers(f *testing.F) {
	f.Add([]byte{0, 1}, []byte{1})
	f.Add(append([]byte{1, 3}, bytes.Repeat([]byte{255}, 128)...), make([]byte, 128))
	f.Fuzz(func(t *testing.T, public, signature []byte) {
		for algorithm, read := range checkers {
			// EdDSA has keys of small order, under which one signature is true of many messages.
			if verifies := read(public); verifies([]byte("a"), signature) && verifies([]byte("b"), signature) && algorithm < dns.ED25519 {
				t.Errorf("algorithm %d takes one signature for two messages", algorithm)
			}
		}
	})
}
