package cosign

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxCertificate bounds a certificate, with room for the signatures of others.
	MaxCertificate = 128 << 10

	signatureMark = "—"
	keyIDSize     = 4
	timeSize      = 8
)

// A Certificate is a checkpoint that the authority and its witnesses have signed.
// It comes from [ParseCertificate] or [AuthorityKey.Certify].
type Certificate struct {
	Checkpoint
	Time      int64 // of the stamp, in Unix milliseconds
	Aggregate Aggregate
	Signature [ed25519.SignatureSize]byte // the authority's, of the checkpoint

	roster  *Roster
	outside []cosignature // the lines of outside witnesses that it came with
}

// cosignersKey names a roster's witnesses, all together, in a signed note.
func cosignersKey(origin string, roster Hash) noteKey {
	name := origin + "/witnesses"
	sum := sha256.Sum256(append([]byte(name+"\n\xff"+cosignatureHeader), roster[:]...))
	return noteKey{name, binary.BigEndian.Uint32(sum[:])}
}

// Roster returns the roster for which the certificate was made or parsed.
func (c *Certificate) Roster() *Roster { return c.roster }

// Message returns what the certificate's witnesses signed.
func (c *Certificate) Message() []byte {
	return c.appendMessage(make([]byte, 0, 192), c.roster.id, c.Time)
}

// Bytes returns the signed note, with no signatures but the two that count.
func (c *Certificate) Bytes() []byte {
	r := c.roster
	absent := c.Aggregate.Signers.Complement(len(r.Witnesses))
	data := append(c.appendText(make([]byte, 0, 384+2*len(absent))), '\n')
	data = r.authority.appendSignature(data, c.Signature[:])
	return r.cosigners.appendSignature(data,
		slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(c.Time)), c.Aggregate.Signature[:], absent))
}

func (k noteKey) appendSignature(dst, signature []byte) []byte {
	dst = fmt.Appendf(dst, "%s %s ", signatureMark, k.name)
	return append(b64.AppendEncode(dst, append(binary.BigEndian.AppendUint32(nil, k.id), signature...)), '\n')
}

// PeekCheckpoint returns what a certificate claims, without checking it.
func PeekCheckpoint(data []byte) (Checkpoint, error) {
	s := scanner{rest: data}
	c := s.checkpoint()
	if s.expect(""); s.err != nil {
		return Checkpoint{}, fmt.Errorf("malformed certificate: %w", s.err)
	}
	return c, nil
}

// ParseCertificate reads a certificate of r, and checks no signature. If it is
// not one of r, the error is [ErrOtherRoster].
func ParseCertificate(r *Roster, data []byte) (*Certificate, error) {
	c := &Certificate{roster: r}
	checkpoint, byAuthority, byWitnesses, err := r.parseNote(data, &c.outside)
	c.Checkpoint = checkpoint
	switch {
	case err != nil:
		return nil, err
	case c.Origin != r.Origin:
		return nil, fmt.Errorf("certificate of %s, not of %s: %w", c.Origin, r.Origin, ErrOtherRoster)
	case byWitnesses == nil:
		return nil, fmt.Errorf("certificate %d has no signature by the witnesses of generation %d: %w", c.Number, r.Generation, ErrOtherRoster)
	case len(byAuthority) != len(c.Signature):
		return nil, fmt.Errorf("certificate %d has no signature by the authority", c.Number)
	}
	copy(c.Signature[:], byAuthority)
	if err := c.parseCosignature(byWitnesses); err != nil {
		return nil, fmt.Errorf("malformed certificate: %w", err)
	}
	return c, nil
}

// parseNote returns a signed checkpoint, and the first signature under each of
// the roster's two keys. It adds what may be cosignatures to outside, unless that is nil.
func (r *Roster) parseNote(data []byte, outside *[]cosignature) (c Checkpoint, byAuthority, byWitnesses []byte, err error) {
	if len(data) > MaxCertificate {
		return c, nil, nil, fmt.Errorf("malformed certificate: it has %d bytes, and the limit is %d", len(data), MaxCertificate)
	}
	s := scanner{rest: data}
	c = s.checkpoint()
	s.expect("")
	for more := true; more; more = len(s.rest) > 0 {
		switch key, signature := s.signature(); {
		case key == r.authority.noteKey && byAuthority == nil:
			byAuthority = signature
		case key == r.cosigners && byWitnesses == nil:
			byWitnesses = signature
		case outside != nil && len(*outside) < MaxCosignatures && len(signature) == cosignatureSize && len(key.name) <= maxOrigin:
			*outside = append(*outside, cosignature{key, signature})
		}
	}
	if s.err != nil {
		return c, nil, nil, fmt.Errorf("malformed certificate: %w", s.err)
	}
	return c, byAuthority, byWitnesses, nil
}

// signature reads a signature line of a signed note.
func (s *scanner) signature() (noteKey, []byte) {
	var f [2][]byte
	s.fields(signatureMark, f[:])
	name, data := string(f[0]), s.appendBase64(nil, f[1])
	if !isKeyName(name) || len(data) <= keyIDSize {
		s.fail("want the name of a key, and its id and signature")
		return noteKey{}, nil
	}
	return noteKey{name, binary.BigEndian.Uint32(data)}, data[keyIDSize:]
}

func (c *Certificate) parseCosignature(data []byte) error {
	const fixed = timeSize + len(Signature{})
	n := len(c.roster.Witnesses)
	if len(data) < fixed || !Set(data[fixed:]).Fits(n) {
		return fmt.Errorf("its list of the absent is not for a roster of %d", n)
	}
	time := binary.BigEndian.Uint64(data)
	if time > maxNumber {
		return errors.New("its time is out of range")
	}
	c.Time = int64(time)
	c.Aggregate = Aggregate{Set(data[fixed:]).Complement(n), Signature(data[timeSize:])}
	return nil
}

// OpenCertificate parses a certificate and checks it.
func (r *Roster) OpenCertificate(data []byte) (*Certificate, error) {
	c, err := ParseCertificate(r, data)
	if err != nil {
		return nil, err
	}
	if err := r.CheckCertificate(c); err != nil {
		return nil, err
	}
	return c, nil
}

// CheckCertificate checks that the authority and a threshold of witnesses signed
// c. Whether c is recent enough is for the caller to judge.
func (r *Roster) CheckCertificate(c *Certificate) error {
	if err := r.CheckClaim(c); err != nil {
		return err
	}
	if err := r.Verify(c.Message(), c.Aggregate); err != nil {
		return fmt.Errorf("invalid certificate %d: not signed by the witnesses that it lists: %w", c.Number, err)
	}
	return nil
}

// CheckClaim is the cheap half of [Roster.CheckCertificate]: the authority signed
// c's checkpoint, and c lists enough signers. It does not show that they signed.
func (r *Roster) CheckClaim(c *Certificate) error {
	if c.roster == nil || c.roster.id != r.id || c.Origin != r.Origin {
		return fmt.Errorf("invalid certificate %d: %w", c.Number, ErrOtherRoster)
	}
	if err := r.checkSigners(c.Aggregate.Signers, r.Threshold); err != nil {
		return fmt.Errorf("invalid certificate %d: %w", c.Number, err)
	}
	if !ed25519.Verify(r.authority.key, c.appendText(nil), c.Signature[:]) {
		return fmt.Errorf("invalid certificate %d: the authority did not sign it", c.Number)
	}
	return nil
}
