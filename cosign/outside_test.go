package cosign_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func outsider(seed byte) *torchwood.CosignatureSigner {
	return testnet.Must(torchwood.NewCosignatureSigner("witness.example", ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))))
}

func lineOf(signer note.Signer, at cosign.Checkpoint) string {
	return strings.TrimPrefix(string(testnet.Must(note.Sign(&note.Note{Text: at.Text()}, signer))), at.Text()+"\n")
}

func TestOutsideWitnessesAddToTheThresholdAndNeverCountTowardsIt(t *testing.T) {
	n, a, b := testnet.New(4, 3), outsider(1), outsider(2)
	at, other := cosign.Checkpoint{Origin: testnet.Origin, Number: 7}, cosign.Checkpoint{Origin: testnet.Origin, Number: 7, Root: cosign.Hash{1}}
	keys := fmt.Sprintf("witness a %v https://a.example\nwitness b %v\ngroup both all a b\ngroup one any a b\n", a.Verifier(), b.Verifier())
	for _, c := range []struct {
		rules, lines string
		signers      int
		later        time.Duration
		want         string
	}{
		{"quorum both\nquorum one", lineOf(a, at) + lineOf(b, at), 3, 0, "<nil>"},
		{"quorum both\nquorum one", lineOf(a, other) + lineOf(b, at) + lineOf(a, at), 3, 0, "<nil>"},
		{"quorum both\nquorum one", lineOf(a, at) + lineOf(a, at), 3, 0, "2 of the group both, and there are 1 (absent: b)"},
		{"quorum a\nquorum both\nquorum one", lineOf(a, other) + lineOf(outsider(3), at), 4, 0, "asks for a cosignature of a"},
		{"quorum both\nquorum one", lineOf(a, at) + lineOf(b, at), 3, time.Hour, "(absent: a, b)"},
		{"quorum both\nquorum one\nsigners 4", lineOf(a, at) + lineOf(b, at), 3, 0, "4 signers, and there are 3"},
		{"quorum both\nquorum one", lineOf(a, at) + lineOf(b, at), 2, 0, "invalid certificate"},
	} {
		policy := testnet.Must(cosign.ParsePolicy([]byte(keys + c.rules + "\n")))
		testnet.Must(0, policy.Fits(n.Roster))
		data := append(n.CertifyBy(at, time.Now().Add(c.later-time.Hour/2).UnixMilli(), 0, c.signers).Bytes(), c.lines...)
		certificate, err := n.Roster.OpenCertificate(data)
		if err == nil {
			err = errors.Join(policy.Check(certificate), policy.CheckAfter(n.Roster, certificate))
			if !bytes.Equal(certificate.WithCosignatures(), data) {
				t.Errorf("it is saved as %s", certificate.WithCosignatures())
			}
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%q: got %v, want %s", c.rules, err, c.want)
		}
		if policy.Approves(n.Roster, n.Approve(testnet.Generation(2, 4, 3).Roster)) {
			t.Error("outside witnesses have approved a handover")
		}
	}
}

func TestAPolicyTakesEachOutsideKeyOnceAndWhole(t *testing.T) {
	key := outsider(1).Verifier().String()
	for text, want := range map[string]string{
		"witness a " + key + "\nwitness b " + key + "\nquorum a\nquorum b\n":        "would count twice",
		"witness a " + key + "\nsigners 3\n":                                        "the witness a is never used",
		"witness a " + strings.Replace(key, "witness", "other", 1) + "\nquorum a\n": "verifier key for cosignatures",
		"witness a " + testnet.New(4, 3).Roster.Authority + "\nquorum a\n":          "verifier key for cosignatures",
	} {
		if _, err := cosign.ParsePolicy([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
	id := func(seed byte) cosign.Hash {
		return testnet.Must(cosign.ParsePolicy(fmt.Appendf(nil, "witness a %v\nquorum a\n", outsider(seed).Verifier()))).ID()
	}
	if id(1) == id(2) {
		t.Error("another key makes the same policy")
	}
}
