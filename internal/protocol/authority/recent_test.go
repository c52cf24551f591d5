package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// afterAnAbsence runs a test in which a replica misses the change that miss makes and the next minute, and then leads alone.
// told says whether another replica could tell it what it had missed.
func afterAnAbsence(t *testing.T, test func(n *network, absence func(miss func()), told bool)) {
	t.Parallel()
	for _, disk := range []string{"old", "empty", "empty like all"} {
		t.Run(disk, func(t *testing.T) {
			n := newNetwork(t, 3)
			test(n, func(miss func()) {
				n.publishes(2, time.Minute)
				absent := n.followers()[0]
				n.kill(absent)
				n.publishes(600, time.Hour) // too many to replay
				miss()
				n.Run(time.Minute)
				others := n.running()
				if disk != "old" {
					n.start(absent)
					n.wipe(absent)
				}
				if disk == "empty like all" {
					n.wipe(others...)
					n.start(others...)
				}
				n.start(absent)
				n.await(5*time.Minute, "all to serve", n.allServe)
				n.publishes(3, time.Minute)
				n.kill(others...)
				n.publishes(3, time.Minute)
			}, disk != "empty like all")
		})
	}
}

func TestAReplicaThatWasAwayKnowsAKeysAge(t *testing.T) {
	afterAnAbsence(t, func(n *network, absence func(func()), told bool) {
		key, signed := zoneKey(1)
		nextKey, signedAnew := zoneKey(2)
		key, nextKey = strings.Replace(key, "3600", "300", 1), strings.Replace(nextKey, "3600", "300", 1)
		const servers, wait = "test. 3600 NS ns.test.", 4*time.Minute + time.Second // the TTL, less the signer's minute
		n.wantVerdict("", "signing", signed(key)+signed(servers)+
			signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC test. NS SOA RRSIG NSEC DNSKEY"), false)
		var since time.Time
		absence(func() {
			n.wantVerdict("", "new key", signed(key, nextKey), false)
			n.publishes(1, time.Minute)
			since = n.Now()
		})
		if !told {
			since = n.Now()
		}
		n.wantVerdict("which some resolvers lack", "too soon", signedAnew(servers), false)
		n.wantVerdict("", "as before", signed("test. 3600 NS ns.example."), false)
		n.wantVerdict("", "forced", signed(servers), true)
		n.wantVerdict("which some resolvers lack", "after force", signedAnew(servers), false)
		n.Run(since.Add(wait).Sub(n.Now()))
		n.wantVerdict("", "in time", signedAnew(servers), false)
	})
}

func TestAReplicaThatWasAwayKnowsOfLostDSRecords(t *testing.T) {
	each := func(from, to int, format string) (edits string) {
		for i := from; i < to; i++ {
			edits += fmt.Sprintf(format+"\n", i)
		}
		return edits
	}
	afterAnAbsence(t, func(n *network, absence func(func()), told bool) {
		const unsecure = "remove d%d.test. DS"
		n.wantVerdict("", "zone", each(0, 200, "add d%d.test. NS x.\nadd d%[1]d.test. DS 1 13 2 "+strings.Repeat("00", 32)), false)
		absence(func() { n.wantVerdict("", "ten", each(0, 10, unsecure), false) })
		if told {
			n.wantVerdict("from 21 of the 200", "eleven more", each(10, 21, unsecure), false)
			n.wantVerdict("", "ten more", each(10, 20, unsecure), false)
		} else {
			n.wantVerdict("no replica knows", "eleven more", each(10, 21, unsecure), false)
			n.wantVerdict("", "five more", each(10, 15, unsecure), false)
		}
	})
}
