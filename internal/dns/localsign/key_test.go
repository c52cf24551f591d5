package localsign

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// e2e/localsign_test.go has stock resolvers judge whole replies.

func must[T any](v T, err error) T { return testnet.Must(v, err) }

func TestOnlyAP256KeyIsTaken(t *testing.T) {
	text := NewKey()
	saved := must(ParseKey(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))))
	if saved.Anchor("\x00").String() != must(ParseKey(text)).Anchor("\x00").String() {
		t.Error("with CRLF it is another key")
	}
	other := must(x509.MarshalPKCS8PrivateKey(must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))))
	for _, text := range [][]byte{nil, text[:len(text)/2], pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: other})} {
		if _, err := ParseKey(text); err != errNoKey {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(NewKey())
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := ParseKey(text); err == nil && len(key.dnskey) != 68 {
			t.Fatalf("a key of %d bytes", len(key.dnskey))
		}
	})
}

// The same records are signed again and again, so most signatures come from the table.
func TestASignatureOutlastsItsTTLAndNotFiveMinutes(t *testing.T) {
	key, apex := must(ParseKey(NewKey())), must(snapshot.ParseName("tld."))
	record := snapshot.Record{Type: dns.TypeCNAME, TTL: maxTTL, Data: []byte("\x05Mixed\x00")}
	for now := time.Unix(1_800_000_000, 0); now.Unix() < 1_800_000_400; now = now.Add(7 * time.Second) {
		signature := must(zone.RR(apex, must(key.sign(apex, apex, []snapshot.Record{record}, now)))).(*dns.RRSIG)
		if err := signature.Verify(key.Anchor(apex), []dns.RR{must(zone.RR(apex, record))}); err != nil {
			t.Fatal(err)
		}
		if !signature.ValidityPeriod(now) || !signature.ValidityPeriod(now.Add(maxTTL*time.Second)) || signature.ValidityPeriod(now.Add(301*time.Second)) {
			t.Fatalf("at %v: %v", now.UTC(), signature)
		}
	}
}
