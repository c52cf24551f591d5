package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// acrossLeaders runs a test with each way in which the next gate may never have seen the earlier changes.
func acrossLeaders(t *testing.T, test func(n *network, newLeader func())) {
	t.Parallel()
	for name, victims := range map[string]func(*network) []*replica{
		"the leader restarts": func(n *network) []*replica { return []*replica{n.leader()} },
		"all restart":         (*network).running,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			test(n, func() {
				n.publishes(1, 5*time.Second)
				dead := victims(n)
				n.kill(dead...)
				n.Run(3 * time.Second)
				n.start(dead...)
				n.publishes(3, time.Minute)
			})
		})
	}
}

// wantVerdict sends a change, which is refused with those words, or else published.
func (n *network) wantVerdict(refusal, key, edits string, force bool) {
	n.t.Helper()
	c, err := parseChange(key, edits), authority.ErrUnavailable
	n.await(time.Minute, "a verdict", func() bool {
		r, s := n.leader(), testnet.Must(authority.NewSubmission(core.Work{}, c, force))
		err = n.call(r, func(done func(error)) { r.Take(s, done) })
		return !errors.Is(err, authority.ErrUnavailable)
	})
	if n.expect(c, err); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
		n.t.Fatalf("%s: got %v, want %q", key, err, refusal)
	}
}

// F1023
func TestBugANewLeaderForgetsLostDSRecords(t *testing.T) {
	each := func(from, to int, format string) (edits string) {
		for i := from; i < to; i++ {
			edits += fmt.Sprintf(format+"\n", i)
		}
		return edits
	}
	acrossLeaders(t, func(n *network, newLeader func()) {
		n.wantVerdict("", "zone", each(0, 200, "add d%d.test. NS x.\nadd d%[1]d.test. DS 1 13 2 "+strings.Repeat("00", 32)), false)
		n.wantVerdict("", "first ten", each(0, 10, "remove d%d.test. DS"), false)
		newLeader()
		n.wantVerdict("", "second ten", each(10, 20, "remove d%d.test. DS"), false)
		newLeader()
		n.wantVerdict("from 21 of the 200", "one more", "remove d20.test. DS", false)

		n.wantVerdict("", "forced", each(20, 100, "remove d%d.test. DS"), true)
		n.wantVerdict("", "after that", "remove d100.test. DS", false)
		newLeader()
		n.wantVerdict("", "with another leader", "remove d101.test. DS", false)
	})
}

// F1023
func TestBugANewLeaderForgetsAKeysAge(t *testing.T) {
	acrossLeaders(t, func(n *network, newLeader func()) {
		key, signed := zoneKey(1)
		nextKey, signedAnew := zoneKey(2)
		key, nextKey = strings.Replace(key, "3600", "180", 1), strings.Replace(nextKey, "3600", "180", 1)
		const servers = "test. 3600 NS ns.test."
		n.wantVerdict("", "signing", signed(key)+signed(servers)+
			signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC test. NS SOA RRSIG NSEC DNSKEY"), false)
		n.wantVerdict("", "new key", signed(key, nextKey), false)
		published := n.Now()
		newLeader()
		n.wantVerdict("which some resolvers lack", "too soon", signedAnew(servers), false)
		n.Run(published.Add(2 * time.Minute).Sub(n.Now())) // the TTL, less the signer's minute
		n.wantVerdict("", "in time", signedAnew(servers), false)
	})
}
