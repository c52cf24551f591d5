package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// A rollover is a signer, the log that follows it, and a validating Unbound that is fed by halden resolver.
type rollover struct {
	*stockPrimary
	t         *testing.T
	sidecar   *sidecar
	validator string // its address
}

// rolloverTTL is that of every record, and of the keys.
const rolloverTTL = time.Second

func rolloverZone(serial int) string {
	text := fmt.Sprintf("$TTL 1\n. SOA ns. h. %d 1800 900 604800 1\n. NS ns.\nns. A 127.0.0.9\n*.wild. TXT x\n", serial)
	for i := range 20 {
		text += fmt.Sprintf("d%d. NS ns.\nd%[1]d. DS 1 13 2 %064d\n", i, i)
	}
	return text
}

// shell runs a script in a folder, and returns what it prints.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

// startValidator starts an Unbound that trusts the keys in a file.
func (r *rollover) startValidator(anchors string) *process {
	unbound := startUnbound(r.t, r.validator, r.sidecar.address, fmt.Sprintf("trust-anchor-file: %q\ntrust-anchor-signaling: no\nval-log-level: 2", anchors))
	r.awaitValidator()
	return unbound
}

func soaSerial(server string) (serial uint32) {
	var word string
	fmt.Sscan(dig(server, "+short", ".", "SOA"), &word, &word, &serial)
	return serial
}

// awaitValidator waits until Unbound has what halden resolver has now.
func (r *rollover) awaitValidator() {
	r.t.Helper()
	want := soaSerial(r.sidecar.address)
	eventually(r.t, func() error {
		if have := soaSerial(r.validator); have < want {
			return fmt.Errorf("Unbound has serial %d, and not %d", have, want)
		}
		return nil
	})
}

// keepAsking has the validator prove cached and new answers, and denials, until stop. Each must be secure.
func (r *rollover) keepAsking() (stop func()) {
	var asking sync.WaitGroup
	done, answers := make(chan struct{}), 0
	asking.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-done:
				return
			case <-time.After(5 * time.Millisecond):
			}
			q := []struct {
				name           string
				rrtype         uint16
				rcode, records int
			}{
				{fmt.Sprintf("d%d.", i/4%20), dns.TypeDS, dns.RcodeSuccess, 1},
				{fmt.Sprintf("q%d.wild.", i), dns.TypeTXT, dns.RcodeSuccess, 1},
				{fmt.Sprintf("d%d-%d.", i/4%20, i), dns.TypeTXT, dns.RcodeNameError, 0},
				{"ns.", dns.TypeTXT, dns.RcodeSuccess, 0},
			}[i%4]
			question := new(dns.Msg).SetQuestion(q.name, q.rrtype)
			question.AuthenticatedData = true
			reply, err := dns.Exchange(question, r.validator)
			if err != nil {
				continue // the machine is slow
			}
			if answers++; !reply.AuthenticatedData || reply.Rcode != q.rcode || len(reply.Answer) != q.records {
				r.t.Errorf("at %v, Unbound answers\n%v", time.Now().Format(time.TimeOnly), reply)
				return
			}
		}
	})
	return func() {
		close(done)
		if asking.Wait(); answers == 0 {
			r.t.Error("Unbound has given no answer")
		}
		r.t.Logf("%d answers", answers)
	}
}

// signing says which keys the cosigned zone has, which sign it, and the bytes of its NSEC3 salts. A key that signs only a part has a tilde.
func (r *rollover) signing(name func(algorithm uint8, tag uint16) string) string {
	keys, signers, chains := map[string]bool{}, map[string]bool{}, map[string]bool{}
	rrsets, signed := map[string]bool{}, map[string]int{}
	records := dns.NewZoneParser(strings.NewReader(r.sidecar.axfr()), ".", "")
	for rr, ok := records.Next(); ok; rr, ok = records.Next() {
		switch rr := rr.(type) {
		case *dns.DNSKEY:
			keys[name(rr.Algorithm, rr.KeyTag())] = true
		case *dns.RRSIG:
			signer := name(rr.Algorithm, rr.KeyTag)
			if signers[signer] = true; !slices.Contains([]uint16{dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY}, rr.TypeCovered) {
				rrsets[fmt.Sprint(rr.Hdr.Name, rr.TypeCovered)] = true
				signed[signer]++
			}
		case *dns.NSEC:
			chains["NSEC"] = true
		case *dns.NSEC3:
			chains[fmt.Sprint("salt", rr.SaltLength)] = true
		}
	}
	for signer, count := range signed {
		if count < len(rrsets) {
			delete(signers, signer)
			signers[signer+"~"] = true
		}
	}
	return fmt.Sprint(slices.Sorted(maps.Keys(keys)), slices.Sorted(maps.Keys(signers)), slices.Sorted(maps.Keys(chains)))
}

// rolloverTools has shell functions for each signer. They are run in the folder of the keys, where the file
// of each key's name says what the signer calls it. CONF is the server's configuration.
var rolloverTools = map[string]string{
	"Knot": `
k() { keymgr -D . . "$@"; }
generate() { k generate algorithm=$2 $([ $3 = KSK ] && echo ksk=yes) publish=+1y ready=+1y active=+1y >$1; k dnskey $(cat $1) >$1.key; }
publish() { k set $(cat $1) publish=-9; }
activate() { k set $(cat $1) publish=-9 ready=-8 active=-8; }
retire() { k set $(cat $1) retire=-1; }
remove() { k delete $(cat $1); }
salt() { sed -i "s/nsec3: off/nsec3: on/; s/salt-length: .*/salt-length: $1/" CONF; knotc -c CONF reload; }
sign() { knotc -c CONF -b -t 120 zone-sign .; }
`,
	"BIND": `
r() { rndc -s 127.0.0.1 -p CONTROL -k rndc.key "$@"; }
generate() { dnssec-keygen -q -G -L 1 -a $2 $([ $3 = KSK ] && echo -f KSK) . >$1; cp $(cat $1).key $1.key; }
publish() { dnssec-settime -P -9 $(cat $1); }
activate() { dnssec-settime -P -9 -A -8 $(cat $1); }
remove() { dnssec-settime -I -2 -D -1 $(cat $1); }
salt() { r signing -nsec3param 1 0 0 $(echo ABCDEF01 | cut -c-$((2 * $1))) .; }
sign() { r sign .; }
`,
}

// knotSigning returns the pairs of strings by which Knot signs with the keys in dir.
func knotSigning(dir, settings string) []string {
	return []string{
		"storage: DIR", "storage: DIR, kasp-db: " + dir,
		"zone: [", "policy: [id: p, dnskey-ttl: 1, " + settings + "]\nzone: [",
		"zonefile-sync", "dnssec-signing: on, dnssec-policy: p, zonefile-sync",
	}
}

// startSigner starts a server that signs with the keys in dir. settings are for its policy. BIND without any follows the dates of the keys.
func startSigner(t *testing.T, server, dir, control, settings string) *rollover {
	write(t, filepath.Join(dir, "rndc.key"), fmt.Sprintf("key halden { algorithm hmac-sha256; secret %q; };", primarySecret))
	policy, use := "", "auto-dnssec maintain; dnssec-dnskey-kskonly yes;"
	if settings != "" {
		policy, use = "dnssec-policy p { dnskey-ttl 1; "+settings+" };", "dnssec-policy p;"
	}
	pairs := map[string][]string{
		"Knot": knotSigning(dir, settings),
		"BIND": {
			"controls { };", fmt.Sprintf("controls { inet 127.0.0.1 port %s allow { 127.0.0.1; } keys { halden; }; }; %s", portOf(control), policy),
			"ixfr-from-differences yes;", fmt.Sprintf("inline-signing yes; key-directory %q; %s", dir, use),
		},
	}[server]
	return newRollover(t, startUnsigned(t, dir).startPrimary(server, rolloverZone(2), pairs...))
}

// startUnsigned starts a log whose first zone is the signer's, without signatures.
func startUnsigned(t *testing.T, dir string) *network {
	return startNetwork(t, "--interval", "200ms", "--zone", write(t, filepath.Join(dir, "first"), rolloverZone(1)))
}

func newRollover(t *testing.T, p *stockPrimary) *rollover {
	r := &rollover{t: t, stockPrimary: p, validator: testport.Free()}
	r.sidecar = p.n.startResolver(testport.Free(), p.n.urls("witness"), "--notify", r.validator)
	return r
}

// rolloverKeys returns a script that makes three pairs of keys, the last of another algorithm than ECDSA, and has the first pair sign.
func rolloverKeys(algorithm int) string {
	return fmt.Sprintf(`for i in 1 2 3; do generate K$i $((i < 3 ? 13 : %d)) KSK; generate Z$i $((i < 3 ? 13 : %[1]d)) ZSK; done
		activate K1; activate Z1; cat K?.key >anchors`, algorithm)
}

// A rolloverStep is a script, and what [rollover.signing] says after it.
type rolloverStep struct{ script, signing string }

var (
	retireAtOnce = rolloverStep{"activate Z2; retire Z1", "[K1 Z1 Z2] [K1 Z2] [NSEC]"}
	signWithBoth = rolloverStep{"activate Z2", "[K1 Z1 Z2] [K1 Z1 Z2] [NSEC]"}
)

func TestRolloversReachAValidatingResolver(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "keymgr", "named", "rndc", "unbound", "dig")
	t.Parallel()
	for server, settings := range map[string]string{"Knot": "manual: on, nsec3: off, nsec3-salt-length: 0", "BIND": ""} {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			dir, control := t.TempDir(), testport.Free()
			tools := strings.ReplaceAll(rolloverTools[server], "CONTROL", portOf(control))
			shell(t, dir, tools+rolloverKeys(15))
			r, swap := startSigner(t, server, dir, control, settings), retireAtOnce
			if server == "BIND" { // which keeps a retired key's signatures for weeks
				swap = signWithBoth
			}
			r.play(dir, strings.ReplaceAll(tools, "CONF", r.cmd.Args[len(r.cmd.Args)-1]), swap)
		})
	}
}

// play rolls the keys in dir, the salt and the algorithm. Each step waits until Unbound has the one before, and then for the TTL, so the machine's speed plays no part.
func (r *rollover) play(dir, tools string, swap rolloverStep) {
	t, names := r.t, map[string]string{}
	for _, file := range must(filepath.Glob(dir + "/??.key")) {
		key := must(dns.NewRR(string(must(os.ReadFile(file))))).(*dns.DNSKEY)
		names[fmt.Sprint(key.Algorithm, key.KeyTag())] = filepath.Base(file)[:2]
	}
	signing := func() string {
		return r.signing(func(algorithm uint8, tag uint16) string { return names[fmt.Sprint(algorithm, tag)] })
	}
	awaitText(t, "[K1 Z1] [K1 Z1] [NSEC]", signing)
	r.startValidator(filepath.Join(dir, "anchors"))
	defer r.keepAsking()()
	for _, step := range []rolloverStep{
		{"publish Z2", "[K1 Z1 Z2] [K1 Z1] [NSEC]"},
		swap,
		{"remove Z1; activate K2", "[K1 K2 Z2] [K1 K2 Z2] [NSEC]"},
		{"remove K1; salt 2", "[K2 Z2] [K2 Z2] [salt2]"},
		{"salt 4", "[K2 Z2] [K2 Z2] [salt4]"},
		{"activate K3; activate Z3", "[K2 K3 Z2 Z3] [K2 K3 Z2 Z3] [salt4]"},
		{"remove K2; remove Z2", "[K3 Z3] [K3 Z3] [salt4]"},
	} {
		t.Log(time.Now().Format(time.TimeOnly), step.script)
		shell(t, dir, tools+step.script+"; sign")
		awaitText(t, step.signing, signing)
		r.awaitValidator()
		time.Sleep(2 * rolloverTTL) // a cache counts whole seconds
	}
}
