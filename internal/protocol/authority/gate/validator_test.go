package gate

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// apexWith returns a signed apex with a key for each letter of keys. Capitals are key-signing keys, and R is K revoked.
// The words of ofKeys sign the DNSKEY records, and those of ofRest the others. A word is a key, and a mark for odd dates.
func apexWith(ttl uint32, keys, ofKeys, ofRest string) *snapshot.Snapshot {
	return apexAt("test.", ttl, keys, ofKeys, ofRest)
}

func apexAt(apex string, ttl uint32, keys, ofKeys, ofRest string) *snapshot.Snapshot {
	const day = 24 * time.Hour
	dates := map[string][2]time.Duration{"": {-day, 30 * day}, ":expired": {-90 * day, -60 * day}, ":ending": {-day, time.Hour}, ":early": {day, 30 * day}, ":wrapped": {-day, 70 * 365 * day}}
	keyOf := func(letter rune) (*dns.DNSKEY, ed25519.PrivateKey) {
		k := &dns.DNSKEY{Hdr: dns.RR_Header{Name: apex, Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET, Ttl: ttl}, Flags: dns.ZONE, Protocol: 3, Algorithm: dns.ED25519}
		if letter == 'R' {
			k.Flags, letter = k.Flags|dns.REVOKE, 'K'
		}
		if unicode.IsUpper(letter) {
			k.Flags |= dns.SEP
		}
		secret := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(letter)}, ed25519.SeedSize))
		k.PublicKey = base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
		return k, secret
	}
	var b zone.Builder
	add := func(signers string, rrset ...dns.RR) {
		for _, rr := range rrset {
			testnet.Must(0, b.Add(rr))
		}
		for headReport := range strings.FieldsSeq(signers) {
			k, secret := keyOf(rune(headReport[0]))
			d := dates[headReport[1:]]
			s := &dns.RRSIG{Algorithm: dns.ED25519, KeyTag: k.KeyTag(), SignerName: apex, Inception: uint32(start.Add(d[0]).Unix()), Expiration: uint32(start.Add(d[1]).Unix())}
			testnet.Must(0, b.Add(testnet.Must(s, s.Sign(secret, rrset))))
		}
	}
	var rrset []dns.RR
	for _, letter := range keys {
		k, _ := keyOf(letter)
		rrset = append(rrset, k)
	}
	add(ofKeys, rrset...)
	for _, line := range []string{"SOA ns.example. admin.example. 2 1800 900 604800 60", "NS ns.example.", "NSEC " + apex + " NS SOA RRSIG NSEC DNSKEY"} {
		add(ofRest, testnet.Must(dns.NewRR(apex+" 60 "+line)))
	}
	return testnet.Must(b.Snapshot())
}

// A version is sent at some time after the start, and is refused with those words, or else published.
type version struct {
	after   time.Duration
	zone    *snapshot.Snapshot
	refusal string
}

func play(t *testing.T, first *snapshot.Snapshot, versions ...version) {
	t.Helper()
	s := state{snapshot: first}
	for _, v := range versions {
		s.now = start.Add(v.after)
		wantError(t, s.take(Policy{}.ForWholeZones(), encode(snapshot.Diff(s.snapshot, v.zone)), s.now), v.refusal)
	}
}

func TestOnlyAKeySigningKeysSignatureDatesTheKeys(t *testing.T) {
	sound := apexWith(3600, "KLa", "K a", "a")
	for ofKeys, refusal := range map[string]string{
		"K:expired a": "expired", "K:expired L a": "expired", "K:wrapped a": "expired", "K:early a": "valid before",
		"K a:expired": "", "K K:expired": "", "K:ending a": "",
	} {
		play(t, sound, version{0, apexWith(3600, "KLa", ofKeys, "a"), refusal})
	}
	ending := apexWith(3600, "Ka", "K:ending a", "a")
	verified := testnet.Must((*zone.Verified)(nil).Next(ending))
	for _, got := range []time.Time{verified.Expiry(), zone.Expiry(ending), zone.ExpiryOf(ending.Lookup("\x04test\x00"))} {
		if !got.Equal(start.Add(time.Hour)) {
			t.Errorf("the zone is said to last for %v, and not for an hour", got.Sub(start))
		}
	}
}

// F5521: each RRset has one signature that ends in an hour and one that lasts a month. BIND may fail once the first has expired.
func TestTheExpiryGoesByAnRRsetsFirstSignature(t *testing.T) {
	twice := apexWith(3600, "Ka", "K", "a:ending a")
	verified := testnet.Must((*zone.Verified)(nil).Next(twice))
	for _, got := range []time.Time{verified.Expiry(), zone.Expiry(twice), zone.FirstExpiryOf(twice.Lookup("\x04test\x00"))} {
		if lasts := got.Sub(start); lasts != time.Hour {
			t.Errorf("the zone is said to last for %v, and not for an hour", lasts)
		}
	}
	if lasts := verified.Lapse().Sub(start); lasts != 30*24*time.Hour {
		t.Errorf("other validators are said to take it for %v", lasts)
	}
}

func TestAKeySigningKeyRollsNoFasterThanAnother(t *testing.T) {
	first := apexWith(3600, "Ka", "K a", "a")
	play(t, first,
		version{0, apexWith(3600, "KLa", "K a", "a"), ""},
		version{time.Second, apexWith(3600, "La", "L a", "a"), "some resolvers lack"},
		version{time.Second, apexWith(3600, "KLa", "L a", "a"), "some resolvers lack"},
		version{time.Hour, apexWith(3600, "La", "L a", "a"), "would be gone"},
		version{time.Hour, apexWith(3600, "KLa", "L", "a"), ""},
		version{time.Hour, apexWith(3600, "La", "L", "a"), ""})
	play(t, first, // double signatures
		version{0, apexWith(3600, "KLa", "K L", "a"), ""},
		version{time.Second, apexWith(3600, "La", "L", "a"), "some resolvers lack"},
		version{time.Hour, apexWith(3600, "La", "L", "a"), ""})
	play(t, apexWith(3600, "KLa", "K", "a"), // a standby takes over from a revoked key
		version{0, apexWith(3600, "RLa", "R L", "a"), ""},
		version{0, apexWith(3600, "La", "L", "a"), ""})
	play(t, apexWith(3600, "Ka", "a", "a"), version{0, apexWith(3600, "Ka", "K", "a"), ""}) // a repair
}

func TestANewKeyWaitsForTheLongestTTLThatMayBeCached(t *testing.T) {
	play(t, apexWith(86400, "Ka", "K", "a"),
		version{0, apexWith(600, "Ka", "K", "a"), ""},
		version{time.Hour, apexWith(60, "Ka", "K", "a"), ""},
		version{2 * time.Hour, apexWith(60, "Kab", "K", "a"), ""},
		version{23 * time.Hour, apexWith(60, "Kab", "K", "b"), "some resolvers lack"},
		version{24 * time.Hour, apexWith(60, "Kab", "K", "b"), ""},
		version{24 * time.Hour, apexWith(60, "Kabc", "K", "b"), ""},
		version{24 * time.Hour, apexWith(60, "Kabc", "K", "c"), ""})
}

func TestAPrematureSignatureDoesNotCoverForANewKey(t *testing.T) {
	play(t, apexWith(3600, "Ka", "K", "a"), version{0, apexWith(3600, "Kab", "K", "a:early b"), "new key"})
}

func TestTheFirstSignedVersionIsJudgedLikeAnyOther(t *testing.T) {
	unanchored := apexWith(3600, "Ka", "a", "a")
	for _, first := range []*snapshot.Snapshot{snapshot.Empty(), testzone.New(0), testzone.New(3)} {
		play(t, first,
			version{0, unanchored, "key-signing key"},
			version{0, apexWith(3600, "Ka", "K:expired", "a:expired"), "expired"},
			version{0, apexWith(3600, "Ka", "K:expired a", "a"), "expired"},
			version{0, apexWith(3600, "Kab", "K", "a"), ""},
			version{0, apexWith(3600, "Kab", "K", "b"), ""}) // no cache has the keys without it
	}
	wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(unanchored), start), "key-signing key")
}

func TestCustomersCountWhenTheirHostersLoseTheirGlue(t *testing.T) {
	t.Parallel()
	// Of 2,000 delegations, 150 use the small hoster, 150 a reseller without glue who uses that too, and the rest the large one.
	on := testzone.Edit(testzone.New(2000), each(2000, "replace d%d.test. NS NS.large.test.")...)
	on = testzone.Edit(testzone.Edit(on, each(300, "replace d%d.test. NS ns.reseller.test.")...), each(150, "replace d%d.test. NS ns.small.test.")...)
	on = testzone.Edit(on, "add large.test. NS ns.large.test.", "add ns.large.test. A 192.0.2.1", "add reseller.test. NS ns.small.test.",
		"add small.test. NS ns.small.test.", "add ns.small.test. A 192.0.2.1", "add unused.large.test. A 192.0.2.1")
	for edits, refusal := range map[string]string{
		"remove ns.large.test.\nremove ns.small.test.":                "2003 delegations would lose",
		"remove ns.large.test.\nremove large.test.":                   "1700 delegations would lose",
		"remove ns.small.test.":                                       "302 delegations would lose",
		"remove ns.small.test.\nreplace reseller.test. NS elsewhere.": "",
		"remove ns.large.test.\nreplace large.test. NS elsewhere.":    "",
		"remove unused.large.test.":                                   "",
	} {
		wantForcible(t, Policy{}, on, parse(edits), refusal)
	}
}

func TestACutCountsForTheDelegationsThatItHides(t *testing.T) {
	t.Parallel()
	on := testzone.Edit(testzone.New(1599), append(each(201, "add d%d.x.co.test. NS ns.example."), each(200, "add d%d.org.test. NS ns.example.")...)...)
	for edits, refusal := range map[string]string{
		"add co.test. NS parked.":                   "hide 201",
		"add x.co.test. DNAME parked.":              "hide 201",
		"add test. DNAME parked.":                   "hide 2000",
		"add org.test. NS parked.\nremove d0.test.": "hide 200",
		"add org.test. NS parked.":                  "",
		"add co.test. TXT x":                        "",
	} {
		wantForcible(t, Policy{}.ForWholeZones(), on, parse(edits), refusal)
	}
	wantForcible(t, Policy{}, testzone.Edit(on, "add x.co.test. NS parked."), parse("add co.test. NS parked."), "")

	// Only a cut that hides many is examined in the background.
	on = testzone.Edit(testzone.New(quickNames), each(quickNames+1, "add d%d.co.test. NS x.")...)
	for edits, want := range map[string]error{"add new.test. NS x.": nil, "add co.test. NS x.": errSlow} {
		if x := indexed(on).examine(core.Work{}, Policy{}, parse(edits), true); x.err != want {
			t.Errorf("%s: %v, not %v", edits, x.err, want)
		}
	}
}

func TestWhatWouldStopBINDOrUnboundIsRefused(t *testing.T) {
	const soa = "replace test. SOA ns.example. admin.example. "
	on := testzone.Edit(testzone.New(1), "add r.test. RESINFO qnamemin")
	for edits, refusal := range map[string]string{
		"add r.test. RESINFO exterr=15": "two RESINFO", "replace r.test. RESINFO exterr=15": "",
		soa + "2 1800 900 0 60": "Unbound", soa + "2 1800 900 1 60": "Unbound", soa + "2 0 0 604800 60": "Unbound", soa + "2 60 60 120 0": "",
	} {
		wantForcible(t, Policy{}, on, parse(edits), refusal)
	}
	wantForcible(t, Policy{}, testzone.Edit(on, soa+"2 0 0 0 0"), parse(soa+"3 0 0 0 0"), "")
}

func TestAServersAddressDoesNotGoBeforeItsCustomersHaveMoved(t *testing.T) {
	on := testzone.Edit(testzone.New(100), append(each(100, "replace d%d.test. NS old.test."), "add old.test. A 192.0.2.1", "add unused.test. A 192.0.2.1")...)
	b := newBench(on)
	b.offer("move", parse(each(100, "replace d%d.test. NS new.example.")...))
	b.offer("old", parse("remove old.test."))
	b.offer("unused", parse("remove unused.test."))
	b.want(t, "move", "old", "unused")
	if waiting := b.backlog.Waiting(); waiting[1].Reach != intake.AllNames || waiting[2].Reach == intake.AllNames {
		t.Errorf("the removals reach %v and %v", waiting[1].Reach, waiting[2].Reach)
	}
}

// F2104: the zone is signed today, but the signature of its offline key has expired.
func TestOnlyAnOldFirstZoneMayHaveExpiredSignatures(t *testing.T) {
	wantError(t, Policy{replay: true}.CheckZone(core.Work{}, zone.FirstChanges(apexWith(3600, "Ka", "K:expired", "a")), start), "expired")
	wantError(t, Policy{replay: true}.CheckZone(core.Work{}, zone.FirstChanges(apexWith(3600, "Ka", "K", "a")), start), "")
	wantError(t, Policy{replay: true}.beginSuccession(snapshot.NewPass(testzone.New(20), apexWith(3600, "Ka", "K:expired", "a")), zone.RecentKeys{}, start)(losses{removed: 20}), "expired")
}

// F2104
func TestOnlyARootZoneMayBeReplayed(t *testing.T) {
	expired := apexWith(3600, "Ka", "K:expired", "a:expired")
	wantError(t, Policy{replay: true}.CheckZone(core.Work{}, zone.FirstChanges(expired), start), "expired")
	wantError(t, Policy{replay: true}.beginSuccession(snapshot.NewPass(testzone.New(20), expired), zone.RecentKeys{}, start)(losses{removed: 20}), "expired")
}

// F2104
func TestAnExpiredRootZoneBeginsOnlyAReplay(t *testing.T) {
	expired := apexAt(".", 3600, "Ka", "K:expired", "a:expired")
	for replay, refusal := range map[bool]string{false: "expired", true: ""} {
		policy := Policy{}.Replaying(replay)
		wantError(t, policy.CheckZone(core.Work{}, zone.FirstChanges(expired), start), refusal)
		wantError(t, policy.beginSuccession(snapshot.NewPass(testzone.New(20), expired), zone.RecentKeys{}, start)(losses{removed: 20}), refusal)
	}
}

// F2106
func TestHiddenDelegationsAddUp(t *testing.T) {
	s := state{snapshot: testzone.Edit(testzone.New(820), each(90, "add d%d.co.test. NS x.\nadd d%[1]d.org.test. NS x.")...)}
	wantError(t, s.take(Policy{}, parse("add co.test. NS parked."), start), "")
	wantError(t, s.take(Policy{}, parse("add org.test. NS parked."), start), "--force")
	wantError(t, s.take(Policy{}, parse("add new.test. NS parked."), start), "")
	wantError(t, s.take(Policy{}, parse("remove co.test."), start), "")
	wantError(t, s.take(Policy{}, parse("add org.test. NS parked."), start), "")
}

func TestAZoneWithOneKeyMayGainAKeySigningKey(t *testing.T) {
	play(t, apexWith(3600, "a", "a", "a"),
		version{0, apexWith(3600, "Ka", "K a:expired", "a"), "expired"},
		version{0, apexWith(3600, "Ka", "K a", "a"), ""},
		version{time.Hour, apexWith(3600, "Ka", "K", "a"), ""})
}

func TestASecondKeySigningKeySilencesNoWarning(t *testing.T) {
	b := newBench(apexWith(3600, "KLa", "K:ending L", "a"))
	b.watch.Tend(b, Policy{}, b.published, start)
	b.finishOne()
	if b.watch.Tend(b, Policy{}, b.published, start); !b.watch.Expiry().Equal(start.Add(time.Hour)) {
		t.Errorf("the zone is said to last for %v, and not for an hour", b.watch.Expiry().Sub(start))
	}
}

func TestAHarmlessChangeIsQuickHoweverLowTheLimit(t *testing.T) {
	t.Parallel()
	strict := Policy{RemovalPercent: 0.01}
	on := testzone.Edit(testzone.New(3*quickNames), each(6, "add g%d.test. NS ns.g%[1]d.test.\nadd ns.g%[1]d.test. A 192.0.2.1\nadd host%[1]d.test. A 192.0.2.1")...)
	for _, edits := range []string{"add new.test. NS x.", "remove host0.test."} {
		if x := indexed(on).examine(core.Work{}, strict, parse(edits), true); x.err != nil {
			t.Errorf("%s: %v", edits, x.err)
		}
	}
	wantForcible(t, strict, on, parse(each(6, "remove ns.g%d.test.")...), "6 delegations would lose")
}

// F2106
func TestAStrictLimitMissesNoHiddenDelegation(t *testing.T) {
	large := testzone.New(20_000)
	for _, label := range []string{"a", "b", "c", "d"} {
		on := testzone.Edit(large, each(6, "add d%d."+label+".test. NS x.")...)
		wantForcible(t, Policy{RemovalPercent: 0.01}, on, parse("add "+label+".test. NS parked."), "hide 6")
	}
}

func TestCustomersCountWhenAHosterWithoutGlueIsRemoved(t *testing.T) {
	on := testzone.Edit(testzone.New(100), append(each(100, "replace d%d.test. NS ns.hoster.test."), "add hoster.test. NS ns.example.")...)
	wantForcible(t, Policy{}, on, parse("remove hoster.test."), "100 delegations would lose")
	wantForcible(t, Policy{}, on, parse("remove d0.test."), "")
}

// F2495
func TestAHosterCannotMoveToServersThatNobodyFinds(t *testing.T) {
	s := testzone.Edit(testzone.New(50), append(each(1000, "add c%d.test. NS ns.hoster.test."), "add hoster.test. NS ns.example.")...)
	wantForcible(t, Policy{}, s, parse("replace hoster.test. NS ns.hoster.test."), "glue")
	wantError(t, Policy{}.Check(s, parse("replace hoster.test. NS ns.hoster.test.", "add ns.hoster.test. A 192.0.2.1")), "")
}
