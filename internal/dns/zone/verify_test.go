package zone

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

func TestTheRealRootZonesVerify(t *testing.T) {
	var last *snapshot.Snapshot
	for _, path := range rootZones(t) {
		s := must(LoadFile(path))
		if SealsOf(s) != (Seals{true, true}) || Expiry(s).Before(time.Date(2026, 5, 1, 0, 0, 0, 0, time.UTC)) {
			t.Errorf("%s: seals %v, expiry %v", path, SealsOf(s), Expiry(s))
		}
		for _, err := range []error{s.Check(), CheckForm(snapshot.Empty(), s), Verify(s, nil), Verify(s, last)} {
			if err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
		if last != nil && !Vouches(last, s) {
			t.Errorf("%s: the keys before it do not vouch for it", path)
		}
		last = s
	}
}

const toSign = `$ORIGIN test.
$TTL 60
@ SOA NS.Example. Admin.Example. 1 1800 900 604800 60
@ NS NS.Example.
@ MX 10 Mail.test.
*.wild TXT "Any"
deep.down.here A 192.0.2.1
alias CNAME Mail.test.
call NAPTR 1 1 "S" "SIP+D2U" "" _Sip._UDP.test.
secure NS ns.secure
secure DS 1 13 2 50D858E0985ECC7F60418AAF0CC5AB587F42C2570A884095A9E8CCACD0F6545C
ns.secure A 192.0.2.2
insecure NS ns.example.
`

// A zone from another signer passes, and fails with any one signed record gone or altered.
func TestZonesThatLdnsHasSigned(t *testing.T) {
	if _, err := exec.LookPath("ldns-signzone"); err != nil {
		prereq.Missing(t, "ldns-signzone is not installed")
	}
	for _, c := range []struct{ algorithm, flags string }{
		{"ECDSAP256SHA256", ""}, {"ED25519", "-n -t 0"}, {"RSASHA256", "-n -t 2 -s ABCD -p"}, {"ED25519", "-z 1:1"}, {"ED25519", "-n -t 0 -z 1:2"},
		{"ED448", ""},
	} {
		dir := t.TempDir()
		run := func(name string, args ...string) string {
			cmd := exec.Command(name, args...)
			cmd.Dir = dir
			return strings.TrimSpace(string(must(cmd.Output())))
		}
		must(0, os.WriteFile(filepath.Join(dir, "zone"), []byte(toSign), 0o644))
		run("ldns-signzone", append(strings.Fields(c.flags), "zone", run("ldns-keygen", "-k", "-a", c.algorithm, "test."))...)
		s := must(LoadFile(filepath.Join(dir, "zone.signed")))
		if err := Verify(s, nil); err != nil || !SealsOf(s).DNSSEC {
			t.Fatalf("%v: %v", c, err)
		}
		for name, records := range s.All() {
			for _, r := range records {
				unsigned := name.String() == "ns.secure.test." || r.Type == dns.TypeNS && name.String() != "test."
				if unsigned && !SealsOf(s).ZONEMD || r.Type == dns.TypeSOA {
					continue
				}
				altered := r
				altered.Data = slices.Clone(r.Data)
				altered.Data[len(r.Data)-2] ^= 1
				remove := snapshot.Edit{Op: snapshot.Remove, Name: name, Records: []snapshot.Record{r}}
				for _, edits := range [][]snapshot.Edit{{remove}, {remove, {Op: snapshot.Add, Name: name, Records: []snapshot.Record{altered}}}} {
					broken := must(Apply(s, edits))
					if SealsOf(broken) == SealsOf(s) && (Verify(broken, nil) == nil || Verify(broken, s) == nil) {
						t.Errorf("%v: it passes after %d edits of %s", c, len(edits), Text(name, r))
					}
				}
			}
		}
		// What was glue needs signatures once its delegation has gone.
		if Verify(must(Apply(s, must(ParseEdits(strings.NewReader("remove secure.test."))))), s) == nil {
			t.Errorf("%v: it passes without a delegation", c)
		}
	}
}

func TestARingMustTakeInEveryOwnerInOrder(t *testing.T) {
	for order, closes := range map[string]bool{"a": true, "abc": true, "acb": false, "ab c": false, "ac bd": false} {
		name := func(letter byte) string { return strings.TrimPrefix(string(letter)+".test.", "a.") }
		text := "test. 0 SOA a. b. 1 1 1 1 1\n"
		for _, cycle := range strings.Fields(order) {
			for i := range cycle {
				text += name(cycle[i]) + " 0 NSEC " + name(cycle[(i+1)%len(cycle)]) + map[byte]string{'a': " SOA"}[cycle[i]] + " NSEC\n"
			}
		}
		if _, err := nothingVerified.stepTo(viewOf(must(Load(strings.NewReader(text), "ring"))), true); (err == nil) != closes {
			t.Errorf("%s: %v", order, err)
		}
	}
}

func BenchmarkVerifyTheRootZone(b *testing.B) {
	s := must(LoadFile(slices.Max(rootZones(b))))
	for name, verified := range map[string]*Verified{"all": nil, "known": must(nothingVerified.Next(s))} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(verified.Next(s))
			}
		})
	}
}
