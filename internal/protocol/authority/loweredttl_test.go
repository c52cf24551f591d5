package authority_test

import (
	"strings"
	"testing"
	"time"
)

// F2108: the version that brings a new key also lowers the keys' TTL from ten minutes to one.
func TestAReplicaThatWasAwayKnowsOfALoweredTTL(t *testing.T) {
	afterAnAbsence(t, func(n *network, absence func(func()), _ bool) {
		key, signed := zoneKey(1)
		nextKey, signedAnew := zoneKey(2)
		with := func(ttl, key string) string { return strings.Replace(key, "3600", ttl, 1) }
		const servers = "test. 3600 NS ns.test."
		n.wantVerdict("", "signing", signed(with("600", key))+signed(servers)+
			signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC test. NS SOA RRSIG NSEC DNSKEY"), false)
		var since time.Time
		absence(func() {
			n.wantVerdict("", "new key", signed(with("60", key), with("60", nextKey)), false)
			since = n.Now()
		})
		n.wantVerdict("which some resolvers lack", "too soon", signedAnew(servers), false)
		n.Run(since.Add(10 * time.Minute).Sub(n.Now()))
		n.wantVerdict("", "in time", signedAnew(servers), false)
	})
}
