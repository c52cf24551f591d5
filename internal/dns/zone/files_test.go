package zone

import (
	"crypto"
	"crypto/ed25519"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const apexLines = "$TTL 100\n. SOA a. b. 1 1 1 1 77\n. NS ns.\n"

// A stray closing bracket after one of these types would end the file for the library, without an
// error. BIND refuses each of these files.
func TestBugAZoneFileEndsSilentlyAtAStrayBracket(t *testing.T) {
	for _, line := range []string{
		"a. TXT x )", // the control
		"a. HTTPS 1 . alpn=h2 )", "a. NSEC b. A NS )", "a. LOC 52 N 4 E 10m )", "a. CSYNC 1 1 A )",
	} {
		s, err := Load(strings.NewReader(apexLines+line+"\nb. NS ns.\nc. NS ns.\n"), "z")
		if err == nil && s.Len() != 4 {
			t.Errorf("after %q, the delegations b. and c. are dropped without an error: %d names", line, s.Len())
		}
	}
}

// Each file is valid, and want is what BIND makes of it. To refuse it would be right too.
func TestBugAZoneFileIsReadAsOtherRecords(t *testing.T) {
	for _, c := range []struct {
		file  string
		owner snapshot.Name
		want  snapshot.Record
	}{
		{apexLines + "a. NS ns.\n", "\x01a\x00", snapshot.Record{Type: dns.TypeNS, TTL: 100, Data: []byte("\x02ns\x00")}}, // the control
		{apexLines + "$GENERATE 1-2 h$ NS ns.\n", "\x02h1\x00", snapshot.Record{Type: dns.TypeNS, TTL: 100, Data: []byte("\x02ns\x00")}},
		{". IN SOA a. b. 1 1 1 1 77\n. IN NS ns.\na. IN NS ns.\n", "\x01a\x00", snapshot.Record{Type: dns.TypeNS, TTL: 77, Data: []byte("\x02ns\x00")}},
		{apexLines + "a. TXT ( a\nb )\n", "\x01a\x00", snapshot.Record{Type: dns.TypeTXT, TTL: 100, Data: []byte("\x01a\x01b")}},
		{apexLines + "a. AMTRELAY 10 1 1 192.0.2.1\n", "\x01a\x00", snapshot.Record{Type: dns.TypeAMTRELAY, TTL: 100, Data: []byte{10, 0x81, 192, 0, 2, 1}}},
		{apexLines + `a. TYPE257 \# 9 000569737375655c41` + "\n", "\x01a\x00", snapshot.Record{Type: dns.TypeCAA, TTL: 100, Data: []byte("\x00\x05issue\\A")}},
	} {
		s, err := Load(strings.NewReader(c.file), "z")
		if err != nil {
			t.Logf("refused: %v", err)
		} else if got := s.Lookup(c.owner); len(got) != 1 || !got[0].Equal(c.want) {
			t.Errorf("%q gives %v, want %v", strings.TrimPrefix(c.file, apexLines), got, c.want)
		}
	}
}

// A wildcard directly below the root has a signature with 0 labels. If a true one is called
// false, the gate refuses such a zone and, if it is forced, every resolver holds it back.
func TestBugATrueSignatureOfTheRootsWildcardIsCalledFalse(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	k := &dns.DNSKEY{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: 257, Protocol: 3,
		Algorithm: dns.ED25519, PublicKey: base64.StdEncoding.EncodeToString(public)}
	for labels, owner := range []snapshot.Name{"\x01*\x00", "\x01*\x01c\x00"} { // the second is the control
		txt := snapshot.Record{Type: dns.TypeTXT, TTL: 60, Data: []byte("\x01x")}
		// RFC 4034, section 3.1.8.1.
		fields := be.AppendUint16([]byte{0, byte(dns.TypeTXT), dns.ED25519, byte(labels), 0, 0, 0, 60, 0x7f, 0, 0, 0, 0, 0, 0, 1}, k.KeyTag())
		fields = append(fields, 0)
		signed := string(fields) + string(owner) + "\x00\x10\x00\x01\x00\x00\x00\x3c\x00\x02\x01x"
		signature, _ := private.Sign(nil, []byte(signed), crypto.Hash(0))
		records := []snapshot.Record{txt, {Type: dns.TypeRRSIG, TTL: 60, Data: append(fields, signature...)}}
		if err := verifyRRset(owner, records, dns.TypeTXT, []key{{k, "\x00", idOf(k.Algorithm, k.KeyTag()), checkers[dns.ED25519](public), nil}}, nil); err != nil {
			t.Error(err)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	for _, line := range []string{"a. NS a.", "a. TXT x", `a. NAPTR 1 2 "b" "" "c" a.`} {
		f.Add(must((&dns.Msg{Answer: []dns.RR{must(dns.NewRR(line))}, Compress: true}).Pack()))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		r, _, err := new(WireReader).Read(message, 12)
		if _, hasNames := foldedNames[r.Type]; err == nil && (!r.Name.Valid() || !hasNames && !strings.Contains(string(message), string(r.Data))) {
			t.Fatalf("%v was not in the message", r)
		}
	})
}

// BIND refuses each of these too, except the first, in which it finds two records.
func TestWhatWouldBeMisreadIsRefusedWithItsLine(t *testing.T) {
	const start = "$TTL 60\r\n. SOA ns. b. 1 1 1 1 1\r\n"
	if _, err := Load(strings.NewReader(start), "control"); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{
		"a TXT x\rb TXT y",
		"a 18446744073709551617 TXT x",
		"$TTL 18446744073709551617",
		"a L32 1 ::1",
		"a NID 1 0014:4fff:ff20:ee6400",
		"$GENERATE 1-2 a$ TXT " + strings.Repeat("x", 300),
	} {
		if _, err := Load(strings.NewReader(start+line), "test"); err == nil || !strings.HasSuffix(err.Error(), "line: 3") {
			t.Errorf("%.40q: %v", line, err)
		}
	}
}
