package private

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"

	"halden.example/halden/internal/bls"
	"halden.example/halden/snapshot"
)

// domain keeps passes apart from every other BLS signature.
var domain = []byte("HALDEN-PASS-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_")

// A Key checks passes. The zero Key is none.
type Key [bls.KeySize]byte

// ID names a key to people and to the oracle, in 32 hexadecimal digits.
func (k Key) ID() string {
	sum := sha256.Sum256(k[:])
	return hex.EncodeToString(sum[:16])
}

// Tag is the TTL that blinders give to the entries under a key, to tell them from those under another. Readers ignore it.
func (k Key) Tag() uint32 { return uint32(k[len(k)-2]&0x3f)<<8 | uint32(k[len(k)-1]) }

// MarshalText returns all of the key, in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText is the inverse of [Key.MarshalText].
func (k *Key) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil || len(data) != len(k) {
		return errors.New("a key for passes has 192 hexadecimal digits")
	}
	*k = Key(data)
	return nil
}

// ErrFalsePass means that a pass is not the name's. It could open a second, hidden entry.
var ErrFalsePass = errors.New("the pass is not the registry's signature of the name")

// A Checker is a decoded [Key]. Decoding costs a tenth of a check.
type Checker struct {
	id    string
	point bls.Key
}

// Checker fails for a key under which a name could have no pass, or several.
func (k Key) Checker() (*Checker, error) {
	c := &Checker{id: k.ID()}
	if !bls.Default.Open(&c.point, (*[bls.KeySize]byte)(&k)) {
		return nil, errors.New("the key for passes is not a valid BLS key")
	}
	return c, nil
}

// Check returns [ErrFalsePass] unless p is the name's pass.
func (c *Checker) Check(name snapshot.Name, p Pass) error {
	if bls.Default.Verify(&c.point, []byte(name), domain, p) != nil {
		return ErrFalsePass
	}
	return nil
}

// A Secret makes passes. Whoever has it can guess names without the oracle.
type Secret struct {
	scalar bls.Secret
	key    Key
}

// NewSecret derives a secret from a random seed.
func NewSecret(seed [32]byte) *Secret {
	scalar := bls.KeyGen(seed)
	return &Secret{scalar, bls.Default.PublicKey(&scalar)}
}

// Key returns the key that checks the passes of s.
func (s *Secret) Key() Key { return s.key }

// SecretOf returns the secret of a key, or nil if that is not among some.
func SecretOf(secrets []*Secret, key Key) *Secret {
	for _, s := range secrets {
		if s.Key() == key {
			return s
		}
	}
	return nil
}

// Pass returns a name's pass.
func (s *Secret) Pass(name snapshot.Name) Pass {
	return bls.Default.Sign(&s.scalar, []byte(name), domain)
}

// A Point is a request to the oracle, or its answer.
type Point = [bls.SignatureSize]byte

// Answer is the oracle's step. It refuses what is not a point of the subgroup.
func (s *Secret) Answer(request Point) (_ Point, ok bool) {
	return bls.Default.Multiply(&s.scalar, request)
}

// hide returns a request for a name's pass, which is a random point to everyone
// else, and the number that makes the pass of the answer.
func hide(name snapshot.Name) (request Point, undo bls.Secret) {
	var seed [32]byte
	rand.Read(seed[:])
	factor := bls.KeyGen(seed)
	return bls.Default.Sign(&factor, []byte(name), domain), factor.Inverse()
}

// A Pass finds and opens one name's entry, in every statement.
type Pass [bls.SignatureSize]byte

// What [Pass.derive] is used for.
const (
	forLabel = 1 + iota
	forCipher
	forIV
)

func (p Pass) derive(purpose byte, data []byte) []byte {
	mac := hmac.New(sha256.New, p[:])
	mac.Write([]byte{purpose})
	mac.Write(data)
	return mac.Sum(nil)
}

var labelEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// Label returns the owner of the pass's entry, in the log whose apex is given.
func (p Pass) Label(logApex snapshot.Name) snapshot.Name {
	return snapshot.Name(labelEncoding.AppendEncode([]byte{LabelSize}, p.derive(forLabel, nil)[:16])) + logApex
}

// LabelSize is the length of an entry's label.
const LabelSize = 26

// Seal returns the entry of a node. It is always the same, so all blinders agree.
func (p Pass) Seal(n *Node) snapshot.Record {
	plain := n.encode()
	iv := p.derive(forIV, plain)[:aes.BlockSize]
	return snapshot.Record{Type: TypeEntry, Data: append(iv, p.crypt(iv, plain)...)}
}

// ErrUnreadable means that the log has something at a name's label that is not its node.
// Only the registry, or a thief of its write token, can cause that.
var ErrUnreadable = errors.New("the name's entry in the private log is unreadable")

// Open returns a name's node, given all the records at its label. With no records
// the node is absent, and Open returns nil. Its only error is [ErrUnreadable].
func (p Pass) Open(name snapshot.Name, records []snapshot.Record) (*Node, error) {
	if len(records) == 0 {
		return nil, nil
	}
	if len(records) > 1 || records[0].Type != TypeEntry || len(records[0].Data) <= aes.BlockSize {
		return nil, ErrUnreadable
	}
	iv, sealed := records[0].Data[:aes.BlockSize], records[0].Data[aes.BlockSize:]
	plain := p.crypt(iv, sealed)
	if !hmac.Equal(iv, p.derive(forIV, plain)[:aes.BlockSize]) {
		return nil, ErrUnreadable
	}
	return decode(name, plain)
}

func (p Pass) crypt(iv, data []byte) []byte {
	block, err := aes.NewCipher(p.derive(forCipher, nil))
	if err != nil {
		panic(err) // only for a key of another size
	}
	out := make([]byte, len(data))
	cipher.NewCTR(block, iv).XORKeyStream(out, data)
	return out
}
