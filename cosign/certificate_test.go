package cosign_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"golang.org/x/mod/sumdb/note"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// This reads a certificate as the specification says, without package cosign.
func TestCertificateIsAsSpecified(t *testing.T) {
	data := certificateBy(small, first, 1, 9).Bytes()
	n := must(note.Open(data, note.VerifierList(must(note.NewVerifier(small.Roster.Authority)))))
	if want := "halden.example/test\n1\nAQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=\n"; n.Text != want {
		t.Errorf("checkpoint %q, want %q", n.Text, want)
	}
	id := sha256.Sum256(small.Roster.Bytes())
	keyID := sha256.Sum256([]byte("halden.example/test/witnesses\n\xffhalden-cosignature/v1" + string(id[:])))
	line := n.UnverifiedSigs[0]
	raw := must(base64.StdEncoding.DecodeString(line.Base64))
	if line.Name != "halden.example/test/witnesses" || !bytes.Equal(raw[:4], keyID[:4]) ||
		binary.BigEndian.Uint64(raw[4:]) != uint64(now) || !bytes.Equal(raw[60:], []byte{0b1, 0b10}) {
		t.Errorf("wrong line of the witnesses: %s %x", line.Name, raw)
	}
	var key curve.G2Affine
	for _, line := range strings.Split(string(small.Roster.Bytes()), "\n")[5+1 : 5+9] {
		key.Add(&key, onCurve[curve.G2Affine](must(base64.StdEncoding.DecodeString(strings.Fields(line)[3]))))
	}
	message := fmt.Appendf(nil, "halden-cosignature/v1\nroster %s\ntime %d\n%s", base64.StdEncoding.EncodeToString(id[:]), now, n.Text)
	hash := must(curve.HashToG1(message, []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")))
	_, _, _, generator := curve.Generators()
	if !must(curve.PairingCheck([]curve.G1Affine{*hash.Neg(&hash), *onCurve[curve.G1Affine](raw[12:60])}, []curve.G2Affine{key, generator})) {
		t.Error("the aggregate does not verify")
	}
}

func TestThreshold(t *testing.T) {
	prereq.Long(t)
	skipIfSlow(t)
	r := full().Roster
	if _, err := r.OpenCertificate(certificateBy(full(), first, 600, 2000).Bytes()); err != nil {
		t.Error(err)
	}
	short := certificateBy(full(), first, 601, 2000)
	_, err := r.OpenCertificate(short.Bytes())
	refused(t, "1,399 signers", err, "1399 witnesses signed, and it takes 1400")
	short.Aggregate.Signers.Add(0)
	_, err = r.OpenCertificate(short.Bytes())
	refused(t, "1,399 signers listed as 1,400", err, "not signed by the witnesses that it lists")
}

func TestFalseCertificatesAreRefused(t *testing.T) {
	outside := cosign.Signature(offSubgroup[curve.G1Affine](48))
	for name, c := range map[string]struct {
		edit   func(*cosign.Certificate)
		reason string
	}{
		"signer added":     {func(c *cosign.Certificate) { c.Aggregate.Signers.Add(9) }, "does not match"},
		"signer hidden":    {func(c *cosign.Certificate) { c.Aggregate.Signers.Remove(0) }, "does not match"},
		"later time":       {func(c *cosign.Certificate) { c.Time++ }, "does not match"},
		"negative time":    {func(c *cosign.Certificate) { c.Time = -1 }, "out of range"},
		"other root":       {func(c *cosign.Certificate) { c.Root[5]++ }, "authority did not sign"},
		"other number":     {func(c *cosign.Certificate) { c.Number++ }, "authority did not sign"},
		"number 0":         {func(c *cosign.Certificate) { c.Number = 0 }, "line 2"},
		"other log":        {func(c *cosign.Certificate) { c.Origin = "other" }, "another roster"},
		"identity":         {func(c *cosign.Certificate) { c.Aggregate.Signature = cosign.Signature{0xc0} }, "identity"},
		"outside subgroup": {func(c *cosign.Certificate) { c.Aggregate.Signature = outside }, "subgroup"},
		"not a point":      {func(c *cosign.Certificate) { c.Aggregate.Signature = cosign.Signature{} }, "not a point"},
		"stamp for authority's signature": {func(c *cosign.Certificate) {
			c.Signature = small.Authority.Stamp(c.Checkpoint, cosign.Hash{}, small.Roster.ID(), now).Signature
		}, "authority did not sign"},
		// The pairing cannot see this point, so only the check of the subgroup can.
		"valid plus a point of small order": {func(c *cosign.Certificate) {
			var point curve.G1Jac // times the subgroup's order, without the shortcuts that hold only in it
			for order, bit := fr.Modulus(), fr.Bits-1; bit >= 0; bit-- {
				if point.DoubleAssign(); order.Bit(bit) == 1 {
					point.AddMixed(onCurve[curve.G1Affine](outside[:]))
				}
			}
			torsion := cosign.Signature(new(curve.G1Affine).FromJacobian(&point).Bytes())
			c.Aggregate.Signature = must(cosign.Add([]cosign.Signature{c.Aggregate.Signature, torsion}))
		}, "subgroup"},
	} {
		certificate := certificateBy(small, first, 0, 8)
		c.edit(certificate)
		_, err := small.Roster.OpenCertificate(certificate.Bytes())
		refused(t, name, err, c.reason)
	}

	other := testnet.New(10, 8) // the same keys, in a roster with another id
	if _, err := small.Roster.OpenCertificate(other.Certify(first, now).Bytes()); !errors.Is(err, cosign.ErrOtherRoster) {
		t.Errorf("another roster's certificate: %v", err)
	}
	refused(t, "parsed for another roster", small.Roster.CheckCertificate(other.Certify(first, now)), "another roster")
}

func TestSignatureLines(t *testing.T) {
	split := func(c *cosign.Certificate) (text, authority, witnesses string) {
		lines := strings.SplitAfter(string(c.Bytes()), "\n")
		return strings.Join(lines[:4], ""), lines[4], lines[5]
	}
	good := small.Certify(first, now)
	text, authority, witnesses := split(good)
	_, wrongAuthority, wrongWitnesses := split(small.Certify(cosign.Checkpoint{Origin: first.Origin, Number: 2}, now))
	const unknown = "— someone.example AAAAAAAA\n"
	rewritten := func(edit func([]byte) []byte) string {
		fields := strings.Fields(witnesses)
		fields[2] = base64.StdEncoding.EncodeToString(edit(must(base64.StdEncoding.DecodeString(fields[2]))))
		return strings.Join(fields, " ") + "\n"
	}
	for lines, reason := range map[string]string{
		witnesses + authority:                                   "",
		unknown + authority + unknown + witnesses:               "",
		authority + witnesses + wrongAuthority + wrongWitnesses: "",

		wrongAuthority + authority + witnesses: "authority did not sign",
		authority + wrongWitnesses + witnesses: "does not match",
		witnesses:                              "no signature by the authority",
		authority:                              "no signature by the witnesses",
		"":                                     "line 5",
		authority + witnesses + "\n":           "line 7",
		authority + witnesses + "— x AAAA\n":   "line 7",

		authority + strings.TrimSpace(witnesses):                                 "newline",
		authority + witnesses + strings.Repeat(unknown, 5000):                    "limit",
		authority + rewritten(func(b []byte) []byte { return append(b, 0) }):     "roster of 10",
		authority + rewritten(func(b []byte) []byte { return b[:20] }):           "roster of 10",
		authority + rewritten(func(b []byte) []byte { b[61] |= 0x80; return b }): "roster of 10",
	} {
		c, err := small.Roster.OpenCertificate([]byte(text + lines))
		if reason != "" {
			refused(t, fmt.Sprintf("%.400q", lines), err, reason)
		} else if err != nil || !bytes.Equal(c.Bytes(), good.Bytes()) {
			t.Errorf("%q: %v", lines, err)
		}
	}
	_, err := small.Roster.OpenCertificate(replaced(good.Bytes(), "\n\n", "\nextension\n\n"))
	refused(t, "an extension line", err, "line 4")
}

// Verify reaches a set's key from one of three sums, and goroutines share the third.
func TestVerifyAnySigners(t *testing.T) {
	prereq.Long(t)
	n, message := testnet.New(43, 22), []byte("message")
	var verifiers sync.WaitGroup
	for seed := range uint64(4) {
		verifiers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			signers := cosign.NewSet(43)
			for range 40 {
				for range 1 + random.IntN(12) {
					signers.Add(random.IntN(43))
				}
				for range random.IntN(6) {
					signers.Remove(random.IntN(42))
				}
				signers.Add(42)
				var pieces []cosign.Signature
				for i := range signers.All() {
					pieces = append(pieces, n.Keys[i].Sign(message))
				}
				a := cosign.Aggregate{Signers: signers, Signature: must(cosign.Add(pieces))}
				if err := n.Roster.Verify(message, a); err != nil {
					t.Errorf("signers %08b: %v", signers, err)
				}
				a.Signers = slices.Clone(signers)
				a.Signers[random.IntN(5)] ^= 1 << random.IntN(8)
				refused(t, "one signer more or less", n.Roster.Verify(message, a), "does not match")
			}
		})
	}
	verifiers.Wait()

	nobody := cosign.Aggregate{Signers: cosign.NewSet(43), Signature: must(cosign.Add(nil))}
	refused(t, "nobody", n.Roster.Verify(message, nobody), "0 witnesses")
	refused(t, "another length", n.Roster.Verify(message, small.Sign(message, 0, 1)), "roster of 43")
	_, err := cosign.Add([]cosign.Signature{n.Keys[0].Sign(message), {}})
	refused(t, "adding junk", err, "signature 1 is not a point")
}

func TestStampCoversEveryField(t *testing.T) {
	good := small.Authority.Stamp(first, cosign.Hash{2}, small.Roster.ID(), now)
	if err := small.Roster.CheckStamp(&good); err != nil {
		t.Fatal(err)
	}
	for i, edit := range []func(*cosign.Stamp){
		func(s *cosign.Stamp) { s.Origin += "x" },
		func(s *cosign.Stamp) { s.Number++ },
		func(s *cosign.Stamp) { s.Root[0]++ },
		func(s *cosign.Stamp) { s.Statement[0]++ },
		func(s *cosign.Stamp) { s.Roster[0]++ },
		func(s *cosign.Stamp) { s.Time++ },
		func(s *cosign.Stamp) { s.Signature = small.Certify(first, now).Signature },
		func(s *cosign.Stamp) { *s = small.Authority.Stamp(first, s.Statement, s.Roster, -1) },
	} {
		s := good
		edit(&s)
		refused(t, fmt.Sprint("edit ", i), small.Roster.CheckStamp(&s), "invalid stamp")
	}
}

// BenchmarkOpenCertificate has 600 of 2,000 absent, and opens two certificates in
// turn, whose signers differ by the number of witnesses in its name.
func BenchmarkOpenCertificate(b *testing.B) {
	for _, shift := range []int{0, 50, 600} {
		pair := [2][]byte{certificateBy(full(), first, 0, 1400).Bytes(), certificateBy(full(), first, shift, 1400+shift).Bytes()}
		b.Run(fmt.Sprint(2*shift), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				must(full().Roster.OpenCertificate(pair[i%2]))
			}
		})
	}
}
