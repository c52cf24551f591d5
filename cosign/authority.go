package cosign

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// A noteKey is how a signed note names the key of a signature.
type noteKey struct {
	name string
	id   uint32
}

// An authority is the public half of an [AuthorityKey].
type authority struct {
	noteKey
	key ed25519.PublicKey
}

func (s *scanner) authority(text string) authority {
	if v, err := note.NewVerifier(text); err == nil && len(v.Name()) <= maxOrigin && isKeyName(v.Name()) {
		key := keyMaterial(text, 2)
		if canonical, _ := note.NewEd25519VerifierKey(v.Name(), key); canonical == text {
			return authority{noteKey{v.Name(), v.KeyHash()}, key}
		}
	}
	s.fail("%.100q is not an Ed25519 verifier key of the form name+id+base64", text)
	return authority{}
}

// keyMaterial returns the 32 bytes in a key that package note has accepted. They
// follow that many plus signs and a byte for the algorithm.
func keyMaterial(text string, pluses int) []byte {
	data, _ := b64.DecodeString(strings.SplitN(text, "+", pluses+1)[pluses])
	return data[min(1, len(data)):]
}

// An AuthoritySigner makes the authority's plain Ed25519 signatures, wherever its secret is.
type AuthoritySigner interface {
	crypto.Signer
	// Verifier returns the public key, as a roster's authority line has it.
	Verifier() string
}

// An AuthorityKey is an [AuthoritySigner] that holds its own secret.
type AuthorityKey struct {
	name, secret, verifier string
	key                    ed25519.PrivateKey
}

// GenerateAuthorityKey makes a key from 32 bytes of rand. Its name is usually the
// log's origin.
func GenerateAuthorityKey(rand io.Reader, name string) (*AuthorityKey, error) {
	if len(name) > maxOrigin || !isKeyName(name) {
		return nil, fmt.Errorf("the name of an authority's key must be 1 to %d bytes without spaces or plus signs", maxOrigin)
	}
	secret, _, err := note.GenerateKey(rand, name)
	if err != nil {
		return nil, fmt.Errorf("generating the authority's key: %w", err)
	}
	return ParseAuthorityKey(secret)
}

// ParseAuthorityKey is the inverse of [AuthorityKey.Secret].
func ParseAuthorityKey(secret string) (*AuthorityKey, error) {
	if signer, err := note.NewSigner(secret); err == nil {
		if seed := keyMaterial(secret, 4); len(seed) == ed25519.SeedSize {
			key := ed25519.NewKeyFromSeed(seed)
			verifier, err := note.NewEd25519VerifierKey(signer.Name(), key.Public().(ed25519.PublicKey))
			return &AuthorityKey{signer.Name(), secret, verifier, key}, err
		}
	}
	return nil, errors.New("an authority's key must be of the form PRIVATE+KEY+name+id+base64")
}

// Secret returns the key as a signer key of golang.org/x/mod/sumdb/note.
func (k *AuthorityKey) Secret() string { return k.secret }

// Verifier returns the public key, as a roster's authority line has it.
func (k *AuthorityKey) Verifier() string { return k.verifier }

// PrivateKey returns the secret.
func (k *AuthorityKey) PrivateKey() ed25519.PrivateKey { return k.key }

// Public implements [crypto.Signer].
func (k *AuthorityKey) Public() crypto.PublicKey { return k.key.Public() }

// Sign implements [crypto.Signer].
func (k *AuthorityKey) Sign(rand io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return k.key.Sign(rand, message, options)
}

// Stamp proposes the statement with that leaf hash, at a time in Unix milliseconds.
func (k *AuthorityKey) Stamp(c Checkpoint, statement, roster Hash, time int64) Stamp {
	s := Stamp{Checkpoint: c, Statement: statement, Roster: roster, Time: time}
	copy(s.Signature[:], ed25519.Sign(k.key, s.Signed()))
	return s
}

// Certify signs the checkpoint of s, and joins it with an aggregate of s's
// message, which the caller has verified.
func (k *AuthorityKey) Certify(r *Roster, s *Stamp, a Aggregate) *Certificate {
	return NewCertificate(r, s, a, ed25519.Sign(k.key, s.appendText(nil)))
}

// NewCertificate is [AuthorityKey.Certify], given the authority's signature of [Checkpoint.Text].
func NewCertificate(r *Roster, s *Stamp, a Aggregate, signature []byte) *Certificate {
	c := &Certificate{Checkpoint: s.Checkpoint, Time: s.Time, Aggregate: a, roster: r}
	copy(c.Signature[:], signature)
	return c
}
