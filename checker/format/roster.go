package format

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

// The domain tags.
const (
	MessageTag    = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	PossessionTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// A Roster has had all its proofs checked.
type Roster struct {
	ID         Hash
	Origin     string
	Generation uint64
	Threshold  int
	Names      []string
	Countries  []string

	keys          []*bls.G2
	authority     ed25519.PublicKey
	authorityName string
	authorityID   []byte
}

var listing = regexp.MustCompile(`^[a-z0-9.-]{1,63} [A-Z]{2}$`)

// ParseRoster parses and checks a roster.
func ParseRoster(data []byte) (*Roster, error) {
	r, roster := &reader{rest: data}, &Roster{ID: Sum(data)}
	r.literal("halden-roster/v1\n")
	roster.Origin = r.value("origin")
	roster.Generation = r.decimal(r.value("generation"))

	name, rest, _ := strings.Cut(r.value("authority"), "+")
	id, encoded, _ := strings.Cut(rest, "+")
	key := r.base64(encoded, 1+ed25519.PublicKeySize)
	sum := Sum([]byte(name+"\n"), key)
	r.require(key[0] == 1 && id == fmt.Sprintf("%x", sum[:4]), "the authority's key is malformed")
	roster.authority, roster.authorityName, roster.authorityID = key[1:], name, sum[:4]

	roster.Threshold = int(r.decimal(r.value("threshold")))
	seen := map[string]bool{string(key[1:]): true}
	for r.more() {
		f := r.fields("witness", 5)
		key, proof, transport := r.base64(f[2], 96), r.base64(f[3], 48), r.base64(f[4], 32)
		r.require(listing.MatchString(f[0]+" "+f[1]), "%q has a bad name or country", f[0])
		for _, unique := range []string{f[0], string(key), string(transport)} {
			r.require(!seen[unique], "%s repeats a name or a key", f[0])
			seen[unique] = true
		}
		point := new(bls.G2)
		r.require(point.SetBytes(key) == nil && pairs(point, key, PossessionTag, proof), "%s has a bad key or proof", f[0])
		roster.Names, roster.keys = append(roster.Names, f[0]), append(roster.keys, point)
		roster.Countries = append(roster.Countries, f[1])
	}
	n := len(roster.Names)
	r.require(2*roster.Threshold > n && roster.Threshold <= n, "the threshold is out of range")
	return roster, r.end()
}

// pairs reports whether signature is key's. Decoding a point checks its subgroup.
func pairs(key *bls.G2, message []byte, tag string, signature []byte) bool {
	var s, m bls.G1
	if s.SetBytes(signature) != nil || s.IsIdentity() || key.IsIdentity() {
		return false
	}
	m.Hash(message, []byte(tag))
	return bls.Pair(&s, bls.G2Generator()).IsEqual(bls.Pair(&m, key))
}

// checkAggregate returns the witnesses whose bits have the value signed, if
// they are a threshold and the signature is theirs.
func (roster *Roster) checkAggregate(message string, signature, bitmap []byte, signed byte) (signers []int, err error) {
	n := len(roster.keys)
	if len(bitmap) != (n+7)/8 || n%8 != 0 && bitmap[n/8]>>(n%8) != 0 {
		return nil, errors.New("the bitmap is malformed")
	}
	var total bls.G2
	total.SetIdentity()
	for i, key := range roster.keys {
		if bitmap[i/8]>>(i%8)&1 == signed {
			signers = append(signers, i)
			total.Add(&total, key)
		}
	}
	if len(signers) < roster.Threshold {
		return nil, fmt.Errorf("%d signed, and the threshold is %d", len(signers), roster.Threshold)
	}
	if !pairs(&total, []byte(message), MessageTag, signature) {
		return nil, errors.New("the aggregate is not that of its signers")
	}
	return signers, nil
}

// WitnessesKeyID is the key id of a certificate's line for the witnesses.
func (roster *Roster) WitnessesKeyID() []byte {
	sum := Sum([]byte(roster.Origin+"/witnesses\n\xffhalden-cosignature/v1"), roster.ID[:])
	return sum[:4]
}

// Successor checks the handover in s, whose batch is the next roster.
func (roster *Roster) Successor(s *Statement, batch []byte) (*Roster, error) {
	h := s.Handover
	message := fmt.Sprintf("halden-approval/v1\nfrom %v\nto %v\n", roster.ID, h.Roster)
	if _, err := roster.checkAggregate(message, h.Signature, h.Approvers, 1); err != nil {
		return nil, fmt.Errorf("the approvals: %w", err)
	}
	next, err := ParseRoster(bytes.Clone(batch))
	if err == nil && (next.ID != h.Roster || next.Origin != roster.Origin || next.Generation != roster.Generation+1) {
		err = errors.New("the batch is not the approved successor")
	}
	return next, err
}

// Usurped names the witnesses that the next roster lists under new keys, and that did not approve the handover.
func (roster *Roster) Usurped(h *Handover, next *Roster) (names []string) {
	for i, name := range roster.Names {
		if j := slices.Index(next.Names, name); j >= 0 && !next.keys[j].IsEqual(roster.keys[i]) && h.Approvers[i/8]>>(i%8)&1 == 0 {
			names = append(names, name)
		}
	}
	return names
}

// SameAuthority reports whether both name the same key as the authority's.
func (r *Roster) SameAuthority(other *Roster) bool { return r.authority.Equal(other.authority) }
