package authority_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// overtakeBugKey returns a DNSKEY record, and a function that returns the edits for an RRset with that key's signature.
func overtakeBugKey(seed byte) (record string, signed func(records ...string) string) {
	secret := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
	record = "test. 3600 DNSKEY 257 3 15 " + base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
	tag := testnet.Must(dns.NewRR(record)).(*dns.DNSKEY).KeyTag()
	return record, func(records ...string) (edits string) {
		var rrset []dns.RR
		for _, r := range records {
			rrset, edits = append(rrset, testnet.Must(dns.NewRR(r))), edits+"replace "+r+"\n"
		}
		s := &dns.RRSIG{Hdr: dns.RR_Header{Ttl: 3600}, Algorithm: dns.ED25519, KeyTag: tag, SignerName: "test.", Expiration: 1<<31 - 1}
		return edits + "replace " + testnet.Must(s, s.Sign(secret, rrset)).String() + "\n"
	}
}

// The gate judges each change on the zone as the earlier ones will leave it, but a small change is published before an
// earlier batch if their names differ. Here the batch brings a new key, and the small change is signed with it. Neither is forced.
func TestBugASignedZoneVerifiesInEveryStatement(t *testing.T) {
	if knownbug.Open(t, "F22") {
		return
	}
	for _, wait := range []bool{true, false} { // the first is the control
		t.Run(fmt.Sprint("wait ", wait), func(t *testing.T) {
			n := newNetwork(t, 3)
			key, signed := overtakeBugKey(1)
			nextKey, signedAnew := overtakeBugKey(2)
			first := parseChange("signing", signed(key)+signed("test. 3600 NS ns.test.")+
				signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC a.test. NS SOA RRSIG NSEC DNSKEY")+
				signed("a.test. 3600 TXT x")+signed("a.test. 3600 NSEC b.test. TXT RRSIG NSEC")+
				signed("b.test. 3600 TXT x")+signed("b.test. 3600 NSEC test. TXT RRSIG NSEC"))
			n.must(n.submit(n.leader(), first))
			n.awaitPublished(first, 5*time.Second)

			batch := parseChange("new key", signed(key, nextKey)+signedAnew("a.test. 3600 TXT"+strings.Repeat(" "+strings.Repeat("y", 200), 100)))
			n.untilPhase(900 * time.Millisecond)
			if n.must(n.submit(n.leader(), batch)); wait {
				n.awaitPublished(batch, 5*time.Second)
			}
			n.must(n.submit(n.leader(), parseChange("small", signedAnew("b.test. 3600 TXT y"))))
			for range 5 {
				n.publishes(1, 3*time.Second)
				n.Run(100 * time.Millisecond)
				head := n.leader().Ledger().Head()
				if err := zone.Verify(head.Snapshot, nil); err != nil {
					t.Fatalf("the zone of statement %d does not verify: %v", head.Number, err)
				}
			}
		})
	}
}
