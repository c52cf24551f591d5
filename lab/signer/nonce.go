package signer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/testkit/testnet"
)

// A nonce is the part of an ECDSA signature that takes time, and does not depend on the message. Here
// a million serve for all messages, which gives the key away: the lab's follows from a seed anyway.
// Fewer would let signatures be compressed.
type nonce struct{ r, inverse *big.Int }

var (
	order  = elliptic.P256().Params().N
	nonces = sync.OnceValue(func() []atomic.Pointer[nonce] { return make([]atomic.Pointer[nonce], 1<<20) })
)

// scalar returns a number below the curve's order that follows from some words, with its point.
func scalar(words ...any) (*big.Int, *ecdsa.PrivateKey) {
	secret := sha256.Sum256(fmt.Append(nil, words...))
	secret[0] &= 0x7f
	return new(big.Int).SetBytes(secret[:]), testnet.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
}

// signDigest returns the two halves of a signature by the secret d (RFC 6605, section 4).
func signDigest(d *big.Int, digest [sha256.Size]byte) (signature [64]byte) {
	i := int(be.Uint32(digest[:]) % uint32(len(nonces())))
	n := nonces()[i].Load()
	if n == nil {
		k, point := scalar("the lab's nonce ", i)
		x := new(big.Int).SetBytes(testnet.Must(point.PublicKey.Bytes())[1:33])
		n = &nonce{x.Mod(x, order), new(big.Int).ModInverse(k, order)}
		nonces()[i].Store(n)
	}
	s := new(big.Int).Mul(n.r, d)
	s.Mod(s.Mul(s.Add(s, new(big.Int).SetBytes(digest[:])), n.inverse), order).FillBytes(signature[32:])
	n.r.FillBytes(signature[:32])
	return signature
}
