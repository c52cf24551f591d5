// Package fakebls replaces BLS with arithmetic that is thousands of times
// cheaper, and secure against nobody, for the simulator.
//
// A witness's key is a number that follows from its line in the roster, and its
// signature is that number times a hash of the message, modulo a prime. What
// the protocol relies on carries over: signatures add, a sum verifies only for
// exactly its signers and its message, and wrong pieces can cancel. As with a
// compressed point, the top bit of a signature must be set, and the third bit
// negates it. Keys can cancel too (see [SignerOf]): their sum is the identity, which
// can be added but never verifies. The authority's Ed25519 signatures stay real.
package fakebls

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

const (
	prime      = 1<<61 - 1
	compressed = 0x80
	infinity   = 0x40
	negated    = 0x20
)

func hash(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])%(prime-1) + 1
}

func multiply(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return bits.Rem64(high, low, prime)
}

func encode(v uint64) (s cosign.Signature) {
	if s[0] = compressed; v == 0 {
		s[0] |= infinity
	}
	binary.BigEndian.PutUint64(s[8:], v)
	return s
}

func decode(s cosign.Signature) (uint64, bool) {
	v := binary.BigEndian.Uint64(s[8:]) % prime
	if s[0]&negated != 0 {
		v = (prime - v) % prime
	}
	return v, s[0]&compressed != 0 && (s[0]&infinity == 0 || s == encode(0))
}

// A Signer makes one witness's pieces.
type Signer uint64

// SignerOf returns the key of w. Those of witnesses named plus-X and minus-X cancel.
func SignerOf(w cosign.Witness) Signer {
	switch sign, pair, _ := strings.Cut(w.Name, "-"); sign {
	case "plus":
		return Signer(hash([]byte(pair)))
	case "minus":
		return Signer(prime - hash([]byte(pair)))
	}
	return Signer(hash(w.TransportKey))
}

// Sign implements core.Signer.
func (k Signer) Sign(message []byte) cosign.Signature {
	return encode(multiply(uint64(k), hash(message)))
}

// Crypto implements core.Crypto. It remembers which of the authority's
// signatures were good, so machines on one goroutine do well to share one.
type Crypto struct {
	keys   map[cosign.Hash][]Signer
	stamps map[cosign.Stamp]bool
	claims map[claim]bool
}

type claim struct {
	roster     cosign.Hash
	checkpoint cosign.Checkpoint
	signature  [ed25519.SignatureSize]byte
}

// Add implements core.Crypto.
func (*Crypto) Add(signatures []cosign.Signature) (cosign.Signature, error) {
	var sum uint64
	for _, s := range signatures {
		v, ok := decode(s)
		if !ok {
			return cosign.Signature{}, errors.New("malformed fake signature")
		}
		sum = (sum + v) % prime
	}
	return encode(sum), nil
}

// Verify implements core.Crypto.
func (c *Crypto) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	keys, point := c.keysOf(r), hash(message)
	valid := make([]bool, len(aggregates))
	for i, a := range aggregates {
		if !a.Signers.Fits(len(keys)) || a.Signers.Count() == 0 {
			continue
		}
		var key uint64
		for w := range a.Signers.All() {
			key = (key + uint64(keys[w])) % prime
		}
		v, ok := decode(a.Signature)
		valid[i] = ok && key != 0 && v == multiply(key, point)
	}
	return valid
}

func (c *Crypto) keysOf(r *cosign.Roster) []Signer {
	keys, ok := c.keys[r.ID()]
	if !ok {
		for _, w := range r.Witnesses {
			keys = append(keys, SignerOf(w))
		}
		remember(&c.keys, r.ID(), keys)
	}
	return keys
}

func remember[K comparable, V any](m *map[K]V, k K, v V) {
	if *m == nil || len(*m) >= 1<<16 {
		*m = map[K]V{}
	}
	(*m)[k] = v
}

// CheckStamp implements core.Crypto.
func (c *Crypto) CheckStamp(r *cosign.Roster, s *cosign.Stamp) error {
	if s.Roster == r.ID() && c.stamps[*s] {
		return nil
	}
	if err := r.CheckStamp(s); err != nil {
		return err
	}
	remember(&c.stamps, *s, true)
	return nil
}

// CheckCertificate implements core.Crypto.
func (c *Crypto) CheckCertificate(r *cosign.Roster, cert *cosign.Certificate) error {
	key := claim{r.ID(), cert.Checkpoint, cert.Signature}
	if !c.claims[key] || cert.Roster().ID() != r.ID() || cert.Aggregate.Signers.Count() < r.Threshold {
		if err := r.CheckClaim(cert); err != nil {
			return err
		}
		remember(&c.claims, key, true)
	}
	if !c.Verify(r, cert.Message(), cert.Aggregate)[0] {
		return fmt.Errorf("invalid certificate %d: not signed by the witnesses that it lists", cert.Number)
	}
	return nil
}

// NewNetwork is [testnet.New] without BLS keys, which would take seconds to
// make and check for thousands of witnesses.
func NewNetwork(witnesses, threshold int) *testnet.Network {
	random := rand.NewChaCha8([32]byte{})
	n := &testnet.Network{Authority: testnet.Must(cosign.GenerateAuthorityKey(random, testnet.Origin))}
	listings := make([]cosign.Listing, witnesses)
	for i := range listings {
		seed := make([]byte, ed25519.SeedSize)
		testnet.Must(random.Read(seed))
		transport := ed25519.NewKeyFromSeed(seed)
		n.TransportKeys = append(n.TransportKeys, transport)
		listings[i].Witness = cosign.Witness{Name: fmt.Sprint("w", i), Country: "NO", TransportKey: transport.Public().(ed25519.PublicKey)}
		testnet.Must(random.Read(listings[i].Key[:]))
	}
	n.Roster = testnet.Must(cosign.PeekRoster(cosign.FormatRoster(testnet.Origin, 1, n.Authority.Verifier(), threshold, listings)))
	return n
}
