package gate

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// A signer is a key, and the dates that it gives its signatures, from now.
type signer struct {
	flags       uint16
	secret      ed25519.PrivateKey
	from, until time.Duration
}

func newSigner(flags uint16, seed int) signer {
	sum := sha256.Sum256(fmt.Append(nil, seed))
	return signer{flags, ed25519.NewKeyFromSeed(sum[:]), -24 * time.Hour, 24 * time.Hour}
}

func (s signer) dated(from, until time.Duration) signer {
	s.from, s.until = from, until
	return s
}

func (s signer) key(apex string) *dns.DNSKEY {
	return &dns.DNSKEY{
		Hdr:   dns.RR_Header{Name: apex, Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET, Ttl: 60},
		Flags: s.flags, Protocol: 3, Algorithm: dns.ED25519, PublicKey: base64.StdEncoding.EncodeToString(s.secret.Public().(ed25519.PublicKey)),
	}
}

func (s signer) tag() uint16 { return s.key(".").KeyTag() }

// twins returns two keys of one tag.
func twins(flags, otherFlags uint16) (signer, signer) {
	byTag := map[uint16]signer{}
	for seed := 1000; ; seed += 2 {
		one, other := newSigner(flags, seed), newSigner(otherFlags, seed+1)
		byTag[one.tag()] = one
		if twin, ok := byTag[other.tag()]; ok {
			return twin, other
		}
	}
}

// A design says how a zone is signed. The parent names the first key.
type design struct {
	keys, ofKeys, ofRest []signer
	nsec3                string   // its iterations and salt, or "" for NSEC
	refusal              string   // what the gate says, or ""
	lines                []string // further keys, and signatures that are left as they are. APEX stands for the zone
}

// keysTTL is long enough that a new key must wait.
const keysTTL = 3600

// build signs a zone with those further records, which must be at the names www or of delegations.
func (d design) build(apex string, now time.Time, lines ...string) *snapshot.Snapshot {
	names := map[string]map[uint16][]dns.RR{}
	add := func(rr dns.RR) {
		switch rr := rr.(type) { // the library miscounts a salt of over 127 bytes
		case *dns.NSEC3:
			rr.SaltLength = uint8(len(rr.Salt) / 2)
		case *dns.NSEC3PARAM:
			rr.SaltLength = uint8(len(rr.Salt) / 2)
		}
		h := rr.Header()
		if names[h.Name] == nil {
			names[h.Name] = map[uint16][]dns.RR{}
		}
		names[h.Name][h.Rrtype] = append(names[h.Name][h.Rrtype], rr)
	}
	read := func(line string) {
		add(testnet.Must(dns.NewRR("$ORIGIN " + apex + "\n$TTL 60\n" + strings.ReplaceAll(line, "APEX", apex))))
	}
	for _, line := range append(slices.Concat(lines, d.lines), "@ SOA ns.example. h.example. 1 1800 900 604800 60", "@ NS ns.example.", "www TXT x") {
		read(line)
	}
	for _, k := range d.keys {
		rr := k.key(apex)
		rr.Hdr.Ttl = keysTTL
		add(rr)
	}
	typesAt := func(name string, more ...uint16) (text string) {
		for _, rrtype := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(more, maps.Keys(names[name]))))) {
			text += " " + dns.Type(rrtype).String()
		}
		return text
	}
	if d.nsec3 == "" {
		order := slices.SortedFunc(maps.Keys(names), func(a, b string) int {
			return zone.Compare(testnet.Must(snapshot.ParseName(a)), testnet.Must(snapshot.ParseName(b)))
		})
		for i, name := range order {
			read(name + " NSEC " + order[(i+1)%len(order)] + typesAt(name, dns.TypeRRSIG, dns.TypeNSEC))
		}
	} else {
		read("@ NSEC3PARAM 1 0 " + d.nsec3)
		param, types := names[apex][dns.TypeNSEC3PARAM][0].(*dns.NSEC3PARAM), map[string]string{}
		for name := range names {
			types[dns.HashName(name, dns.SHA1, param.Iterations, param.Salt)] = typesAt(name, dns.TypeRRSIG)
		}
		order := slices.Sorted(maps.Keys(types))
		for i, hash := range order {
			read(hash + " NSEC3 1 0 " + d.nsec3 + " " + order[(i+1)%len(order)] + types[hash])
		}
	}
	var b zone.Builder
	for name, rrsets := range names {
		for rrtype, rrset := range rrsets {
			signers := d.ofRest
			if rrtype == dns.TypeDNSKEY {
				signers = d.ofKeys
			} else if rrtype == dns.TypeRRSIG || rrtype == dns.TypeNS && name != apex {
				signers = nil
			}
			for _, rr := range rrset {
				testnet.Must(0, b.Add(rr))
			}
			for _, k := range signers {
				s := &dns.RRSIG{
					Hdr: dns.RR_Header{Ttl: rrset[0].Header().Ttl}, Algorithm: dns.ED25519, KeyTag: k.tag(), SignerName: apex,
					Inception: uint32(now.Add(k.from).Unix()), Expiration: uint32(now.Add(k.until).Unix()),
				}
				testnet.Must(0, s.Sign(k.secret, rrset))
				testnet.Must(0, b.Add(s))
			}
		}
	}
	return testnet.Must(b.Snapshot())
}

// designs has zones on both sides of each limit of the stock validators.
func designs() map[string]design {
	const ksk, zsk = dns.ZONE | dns.SEP, dns.ZONE
	type keys = []signer
	// The key that signs has the highest tag, so its signatures come last.
	var others keys
	for seed := range 10 {
		others = append(others, newSigner(zsk, seed))
	}
	slices.SortFunc(others, func(a, b signer) int { return int(a.tag()) - int(b.tag()) })
	entry, key, others := newSigner(ksk, 10), others[9], others[:9]
	a, b := twins(zsk, zsk)
	entryTwin, keyTwin := twins(ksk, zsk)
	signedBy := func(refusal string, signers ...signer) design {
		return design{keys{entry, key}, keys{entry}, signers, "", refusal, nil}
	}
	hashed := func(refusal, nsec3 string) design {
		return design{keys{entry, key}, keys{entry}, keys{key}, nsec3, refusal, nil}
	}
	with := func(refusal string, lines ...string) design {
		d := signedBy(refusal, key)
		d.lines = lines
		return d
	}
	// These sort before the zone's keys, and the signatures before its own.
	idle := func(algorithm int, public string) string {
		return fmt.Sprintf("@ %d DNSKEY 256 3 %d %s", keysTTL, algorithm, base64.StdEncoding.EncodeToString([]byte(public)))
	}
	ones := func(count int) string { return strings.Repeat("\xff", count) }
	leftover := func(fields, signer string) string {
		return fmt.Sprintf("www RRSIG TXT %s 20600101000000 20200101000000 1 %s %s", fields, signer, base64.StdEncoding.EncodeToString([]byte(ones(64))))
	}
	byDSA := func(ttl int) string {
		return fmt.Sprintf("www RRSIG TXT 3 2 %d 20600101000000 20200101000000 1028 APEX AAAA", ttl)
	}
	flagged := func(refusal string, flag uint16) design {
		k := newSigner(zsk|flag, 0)
		return design{keys: keys{entry, k}, ofKeys: keys{entry}, ofRest: keys{k}, refusal: refusal}
	}
	crowded := func(refusal string, count int) design {
		d := with(refusal)
		for i := range count - len(d.keys) {
			d.lines = append(d.lines, idle(100, fmt.Sprint(string(rune(i+1)), "a")))
		}
		return d
	}
	const year = 365 * 24 * time.Hour
	expired := func(count int) (all keys) {
		for i := range time.Duration(count) {
			all = append(all, key.dated(-48*time.Hour, -24*time.Hour-i*time.Hour))
		}
		return append(all, key)
	}
	salt := func(size int) string { return strings.Repeat("ab", size) }
	return map[string]design{
		"sound": signedBy("", key),

		"early":             signedBy("valid before", key.dated(45*time.Minute, 48*time.Hour)),
		"early-by-a-second": signedBy("valid before", key.dated(time.Second, 48*time.Hour)),
		"signed-just-now":   signedBy("", key.dated(0, 48*time.Hour)),
		"early-and-current": signedBy("BIND", key.dated(45*time.Minute, 2*time.Hour), key),
		"expired-1":         signedBy("BIND", expired(1)...),
		"expired-9":         signedBy("BIND", expired(9)...),
		"strangers-1":       signedBy("", others[0], key),
		"strangers-2":       signedBy("PowerDNS", others[0], others[1], key),
		"strangers-9":       signedBy("PowerDNS", append(others[:9:9], key)...),
		"key-strangers-2":   {keys{entry, key}, keys{others[0], others[1], entry}, keys{key}, "", "", nil},
		"key-signers-10":    {append(keys{entry, key}, others...), append(keys{entry}, others...), keys{key}, "", "", nil},
		"ten-signers":       {append(keys{entry, key}, others...), keys{entry}, append(keys{key}, others...), "", "", nil},

		"entry-expired-too": {keys{entry, key}, keys{entry.dated(-48*time.Hour, -time.Hour), entry}, keys{key}, "", "", nil},
		"entry-early-too":   {keys{entry, key}, keys{entry.dated(time.Hour, 2*time.Hour), entry}, keys{key}, "", "", nil},
		"keys-expired-too":  {keys{entry, key, others[0]}, keys{others[0].dated(-48*time.Hour, -time.Hour), entry}, keys{key}, "", "", nil},
		"keys-early-too":    {keys{entry, key, others[0]}, keys{others[0].dated(time.Hour, 2*time.Hour), entry}, keys{key}, "", "", nil},
		"other-expired":     {keys{entry, key, others[0]}, keys{entry}, keys{others[0].dated(-48*time.Hour, -time.Hour), key}, "", "BIND", nil},
		"stranger-expired":  signedBy("", others[0].dated(-48*time.Hour, -time.Hour), key),
		"first-twin-signs":  {keys{entry, a, b}, keys{entry}, keys{a}, "", "tag", nil},
		"second-twin-signs": {keys{entry, a, b}, keys{entry}, keys{b}, "", "tag", nil},
		"both-twins-sign":   {keys{entry, a, b}, keys{entry}, keys{a, b}, "", "tag", nil},
		"idle-twins":        {keys{entry, key, a, b}, keys{entry}, keys{key}, "", "tag", nil},
		"entry-and-signer":  {keys{entryTwin, keyTwin}, keys{entryTwin}, keys{keyTwin}, "", "tag", nil},
		"entry-and-idle":    {keys{entryTwin, keyTwin, key}, keys{entryTwin}, keys{key}, "", "tag", nil},

		"idle-off-the-curve": with("cannot read", idle(13, ones(64))),
		"idle-short-ecdsa":   with("cannot read", idle(14, ones(60))),
		"idle-short-eddsa":   with("cannot read", idle(15, "\x00\x01")),
		"idle-broken-rsa":    with("cannot read", idle(8, "\x09\x01\x00\x01")),
		"idle-dh":            with("cannot read", idle(2, ones(10))),
		"idle-unknown":       with("", idle(100, ones(10))),
		"idle-rsa-512":       with("", idle(8, "\x01\x03"+ones(64))),
		"idle-rsa-768":       with("768 bits", idle(10, "\x01\x03"+ones(96))),
		"idle-rsa-1024":      with("", idle(10, "\x01\x03"+ones(128))),
		"idle-exponent-35":   with("", idle(8, "\x05\x07"+ones(4+128))),
		"idle-exponent-36":   with("exponent", idle(8, "\x05\x0f"+ones(4+128))),
		"keys-100":           crowded("", 100),
		"keys-101":           crowded("at most 100", 101),
		"flag-0x007e":        flagged("", 0x007e),
		"flag-0x0200":        flagged("flags", 0x0200),
		"flag-0x0400":        flagged("flags", 0x0400),
		"flag-0x0800":        flagged("flags", 0x0800),
		"flag-0x1000":        flagged("flags", 0x1000),
		"flag-0x2000":        flagged("flags", 0x2000),
		"flag-0x4000":        flagged("flags", 0x4000),
		"flag-0x8000":        flagged("flags", 0x8000),

		"span-67-years":    signedBy("", key.dated(-27*year, 40*year)),
		"span-69-years":    signedBy("68 years apart", key.dated(-27*year, 42*year)),
		"leftover":         with("", leftover("13 2 60", "APEX")),
		"leftover-foreign": with("another zone", leftover("13 2 60", "www.APEX")),
		"leftover-labels":  with("labels", leftover("13 1 60", "APEX")),
		"leftover-ttl":     with("original TTL", leftover("13 2 2147483648", "APEX")),
		"leftover-unknown": with("PowerDNS", leftover("3 2 60", "APEX"), leftover("3 2 61", "APEX")),
		"two-by-a-dsa-key": with("PowerDNS", fmt.Sprint("@ ", keysTTL, " DNSKEY 257 3 3 AAAA"), byDSA(60), byDSA(61)),

		"nsec3-0":           hashed("", "0 -"),
		"nsec3-50":          hashed("", "50 "+salt(8)),
		"nsec3-51":          hashed("iterations", "51 -"),
		"nsec3-150":         hashed("iterations", "150 -"),
		"nsec3-salt":        hashed("", "0 "+salt(255)),
		"nsec3-50-salt-44":  hashed("", "50 "+salt(44)),
		"nsec3-50-salt-45":  hashed("iterations", "50 "+salt(45)),
		"nsec3-9-salt-255":  hashed("", "9 "+salt(255)),
		"nsec3-10-salt-255": hashed("iterations", "10 "+salt(255)),
	}
}

// stockValidators has for each its command and its configuration. Each asks only the server at UPSTREAM, and trusts the root's key.
var stockValidators = map[string]struct{ command, file, config string }{
	"Unbound": {"unbound -d -c DIR/conf", "conf", `server:
interface: 127.0.0.1@PORT
username: ""
chroot: ""
pidfile: ""
directory: "DIR"
use-syslog: no
do-not-query-localhost: no
trust-anchor: ". DS TAG 15 2 DIGEST"
forward-zone:
name: "."
forward-addr: 127.0.0.1@UPSTREAM
`},
	"BIND": {"named -g -n 1 -c DIR/conf", "conf", `controls { };
trust-anchors { . static-ds TAG 15 2 "DIGEST"; };
options { directory "DIR"; pid-file none; session-keyfile none; listen-on port PORT { 127.0.0.1; }; listen-on-v6 { none; };
	dnssec-validation yes; forward only; forwarders { 127.0.0.1 port UPSTREAM; }; };
`},
	"Knot Resolver": {"kresd -n -c DIR/conf DIR", "conf", `net.listen('127.0.0.1', PORT)
for _, name in ipairs({'priming', 'detect_time_skew', 'ta_signal_query'}) do modules.unload(name) end
cache.size = 10 * MB
trust_anchors.remove('.')
trust_anchors.add('. DS TAG 15 2 DIGEST')
policy.add(policy.all(policy.FORWARD('127.0.0.1@UPSTREAM')))
`},
	"PowerDNS Recursor": {"pdns_recursor --config-dir=DIR --socket-dir=DIR --local-port=PORT --threads=1 --disable-syslog --security-poll-suffix= --hint-file=no " +
		"--dnssec=validate --forward-zones-recurse=.=127.0.0.1:UPSTREAM --lua-config-file=DIR/lua", "lua", `clearTA('.') addTA('.', 'TAG 15 2 DIGEST')`},
}

// startStock runs a server until the test ends, and returns its address once it has the root's SOA record.
func startStock(t *testing.T, command, file, config string, pairs ...string) string {
	dir, address := t.TempDir(), testport.Free()
	_, port, _ := net.SplitHostPort(address)
	fill := strings.NewReplacer(append(pairs, "DIR", dir, "MEMORY", prereq.MemoryFolder(t), "PORT", port)...).Replace
	testnet.Must(0, os.WriteFile(filepath.Join(dir, file), []byte(fill(config)), 0o644))
	argv := strings.Fields(fill(command))
	if _, err := exec.LookPath(argv[0]); err != nil {
		prereq.Missing(t, "%v", err)
	}
	log := testnet.Must(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	testnet.Must(0, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Signal(os.Interrupt)
		overdue := time.AfterFunc(10*time.Second, func() { cmd.Process.Kill() })
		cmd.Wait()
		overdue.Stop()
	})
	if reply := askStock(address, ".", dns.TypeSOA); reply == nil || len(reply.Answer) == 0 {
		t.Fatalf("%s says %v\n%s", argv[0], reply, testnet.Must(os.ReadFile(log.Name())))
	}
	return address
}

// askStock returns nil if no reply has come within two minutes.
func askStock(address, name string, rrtype uint16) *dns.Msg {
	question := new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(4096, true)
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
		if reply, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(question, address); err == nil {
			return reply
		}
	}
	return nil
}

// F3009 and F3010. Each design is judged as a log's first zone, and as the version after an unsigned one.
func TestTheGateRefusesWhatAStockValidatorWould(t *testing.T) {
	for name, d := range designs() {
		t.Run(name, func(t *testing.T) {
			s := d.build("test.", start)
			wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(s), start), d.refusal)
			play(t, snapshot.Empty(), version{0, s, d.refusal})
		})
	}
}

func TestTheStockValidatorsTakeAllThatTheGatePasses(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	all, now, dir := designs(), time.Now(), t.TempDir()
	config := `server: ip-address: 127.0.0.1@PORT username: "" database: "" pidfile: "" xfrdfile: "" zonelistfile: "DIR/list" xfrdir: "MEMORY" rrl-ratelimit: 0 remote-control: control-enable: no `
	serve := func(apex string, s *snapshot.Snapshot) {
		file := testnet.Must(os.Create(filepath.Join(dir, apex+"zone")))
		defer file.Close()
		testnet.Must(0, zone.Write(file, s))
		config += fmt.Sprintf("zone: name: %q zonefile: %q\n", apex, file.Name())
	}
	var delegations []string
	for name, d := range all {
		serve(name+".", d.build(name+".", now))
		delegations = append(delegations, name+" NS ns.example.", d.keys[0].key(name+".").ToDS(dns.SHA256).String())
	}
	serve(".", all["sound"].build(".", now, delegations...))
	_, upstream, _ := net.SplitHostPort(startStock(t, "nsd -d -c DIR/conf", "conf", config))
	anchor := all["sound"].keys[0].key(".").ToDS(dns.SHA256)
	for validator, stock := range stockValidators {
		address := startStock(t, stock.command, stock.file, stock.config, "UPSTREAM", upstream, "TAG", fmt.Sprint(anchor.KeyTag), "DIGEST", anchor.Digest)
		for _, name := range slices.Sorted(maps.Keys(all)) {
			for label, rcode := range map[string]int{"www.": dns.RcodeSuccess, "absent.": dns.RcodeNameError} {
				reply := askStock(address, label+name+".", dns.TypeTXT)
				switch {
				case reply == nil:
					t.Fatalf("%s does not answer", validator)
				case reply.Rcode == rcode && reply.AuthenticatedData:
				case all[name].refusal == "":
					t.Errorf("the gate passes %s, and %s says %s of %s, with AD %v", name, validator, dns.RcodeToString[reply.Rcode], label, reply.AuthenticatedData)
				default:
					t.Logf("%s: %s says %s of %s, with AD %v", name, validator, dns.RcodeToString[reply.Rcode], label, reply.AuthenticatedData)
				}
			}
		}
	}
}

// A zone that had such a fault before the gate knew of it must go on.
func TestAValidatorsLimitThatIsBrokenHoldsUpNoVersion(t *testing.T) {
	for _, name := range []string{"idle-twins", "nsec3-150", "idle-off-the-curve", "keys-101", "leftover-foreign"} {
		d := designs()[name]
		play(t, d.build("test.", start), version{0, d.build("test.", start, "www TXT y"), ""})
	}
}

// F5074: a resolver finds a key by its tag, which changes with the flags.
func TestAnOldKeyWithOtherFlagsWaitsLikeANewOne(t *testing.T) {
	entry, old, again := newSigner(dns.ZONE|dns.SEP, 0), newSigner(dns.ZONE, 1), newSigner(dns.ZONE|dns.SEP, 1)
	signedBy := func(k signer, keys ...signer) *snapshot.Snapshot {
		return design{keys: append(keys, entry, old), ofKeys: []signer{entry}, ofRest: []signer{k}}.build("test.", start)
	}
	play(t, signedBy(old),
		version{0, signedBy(old, again), ""},
		version{time.Second, signedBy(again, again), "some resolvers lack"},
		version{time.Hour, signedBy(again, again), ""})
}

// What release 0.8.0 has saved has no tags. That must not pass for a gap, after which few DS records may go.
func TestKeysThatWereSavedWithoutTagsKeepTheirAge(t *testing.T) {
	s := apexWith(3600, "Ka", "K", "a")
	kept := zone.RecentKeys{}.With(s, start)
	saved := kept
	saved.Tags = nil
	if later := saved.With(s, start.Add(time.Hour)); !saved.Equal(later) || !later.Equal(kept) {
		t.Errorf("%v has become %v", kept, later)
	}
}
