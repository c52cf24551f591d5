package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F2842. The date is wrong by two days for 4 s. Behind, a zone comes that expired yesterday. Ahead, one that expires tomorrow.
func TestNoChangeIsJudgedByAWrongDate(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, skew := range []time.Duration{-2 * day, 2 * day} {
		for _, how := range []string{"just set", "set earlier", "from the start"} {
			t.Run(fmt.Sprint(skew, " ", how), func(t *testing.T) {
				plain := testzone.New(20)
				first := testzone.SignUntil(plain, 2*testzone.Expiry)
				n := newNetwork(t, 1, beginningWith(first))
				r := n.replicas[0]
				next := testzone.SignUntil(testzone.Edit(plain, "advance test."), uint32(n.Now().Add(skew/2).Unix()))
				if r.skew = skew; how == "from the start" {
					n.kill(r)
					n.start(r)
				}
				if how != "just set" {
					n.Run(2 * time.Second)
				}
				c := snapshot.Change{ID: snapshot.ChangeID("next"), Edits: snapshot.Diff(first, next)}
				r.Submit(c, func(error) {})
				n.Wake(r.peer)
				n.Run(4 * time.Second)
				r.skew = 0
				n.Run(30 * time.Second)
				verdict := n.confirm(r, c)
				published := r.Ledger().Head().Snapshot.Root() == next.Root()
				if isGood := skew > 0; published != isGood || errors.Is(verdict, authority.ErrInvalid) == isGood {
					t.Errorf("published: %v; the verdict: %v", published, verdict)
				}
			})
		}
	}
}

// The machine boots with a wrong date, which is set before the log begins. No certificate can come before the first zone is judged.
func TestALogBeginsAfterTheDateHasBeenSet(t *testing.T) {
	newNetwork(t, 1, func(n *network) {
		n.replicas[0].skew = -time.Hour
		n.meddle = func() { n.replicas[0].skew = 0 }
	})
}

// Certificates have agreed with the date since it was set. The first change comes when the last is over a minute old.
func TestADateThatWasSetLongAgoHoldsUpNoChangeInAnOutage(t *testing.T) {
	n := newNetwork(t, 3)
	for _, r := range n.replicas {
		n.kill(r)
		r.skew = -time.Hour
		n.start(r)
		r.skew = 0
		n.recovers()
	}
	n.Run(5 * time.Second)
	n.silenceWitnesses()
	n.Run(70 * time.Second)
	n.must(n.offerWith(n.leader(), nil, n.change("a")))
	n.drop, n.unaudited = nil, true
}

// F2812: a standby's date is two days behind while a key is published. It is set right, and that replica leads.
func TestAWrongDateMakesNoKeyOlder(t *testing.T) {
	n := newNetwork(t, 3)
	key, signed := zoneKey(1)
	nextKey, signedAnew := zoneKey(2)
	const servers = "test. 3600 NS ns.test."
	n.wantVerdict("", "signing", signed(key)+signed(servers)+
		signed("test. 3600 SOA ns.test. admin.test. 2 1800 900 604800 86400")+signed("test. 3600 NSEC test. NS SOA RRSIG NSEC DNSKEY"), false)
	wrong := n.followers()[0]
	wrong.skew = -48 * time.Hour
	n.Run(3 * time.Second)
	n.wantVerdict("", "new key", signed(key, nextKey), false)
	n.Run(3 * time.Second)
	wrong.skew = 0
	n.Run(3 * time.Second)
	n.kill(slices.DeleteFunc(n.running(), func(r *replica) bool { return r == wrong })...)
	n.publishes(3, time.Minute)
	n.wantVerdict("which some resolvers lack", "too soon", signedAnew(servers), false)
}
