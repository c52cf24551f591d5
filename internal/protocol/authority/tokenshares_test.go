package authority_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F2091: a token removes as many of its own delegations as it may.
func TestANewLeaderKnowsWhoseTheLossesWere(t *testing.T) {
	n := newNetwork(t, 3)
	lines := func(format string, from, to int) string {
		var b strings.Builder
		for i := from; i < to; i++ {
			fmt.Fprintf(&b, format+"\n", i)
		}
		return b.String()
	}
	n.wantVerdict("", "zone", "replace test. 60 SOA a. b. 1 1 1 1 1\n"+lines("add %d.own.test. 60 NS a.", 0, 190)+lines("add d%d.test. 60 NS a.", 0, 10), true)
	hash, r := sha256.Sum256([]byte("secret")), n.leader()
	n.must(n.call(r, func(done func(error)) {
		r.AddToken(orders.Token{Name: "tenant", Hash: hash, Scope: []snapshot.Name{"\x03own\x04test\x00"}}, done)
	}))
	removeOwn := func(from, to int) error {
		r := n.leader()
		c := parseChange(fmt.Sprint("own ", from), lines("remove %d.own.test.", from, to))
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		token, _ := r.Bearer(hash)
		s.SentWith(token)
		return n.expect(c, n.call(r, func(done func(error)) { r.Take(s, done) }))
	}
	n.must(removeOwn(0, 20))
	for i, fault := range []func(){func() { n.kill(n.leader()) }, func() { n.kill(n.running()...); n.start(n.replicas...) }} {
		n.Run(3 * time.Second)
		fault()
		n.recovers()
		n.Run(10 * time.Second)
		n.wantVerdict("", fmt.Sprint("takedown ", i), lines("remove d%d.test.", 2*i, 2*i+2), false)
		if err := removeOwn(30+10*i, 35+10*i); !errors.Is(err, authority.ErrInvalid) {
			t.Fatalf("the token has a new allowance: %v", err)
		}
	}
}

// F2492: the sender's other batches wait for its whole zone's turn.
func TestBatchesThatWaitForAWholeZoneDoNotKeepItOut(t *testing.T) {
	b := &bustle{network: newNetwork(t, 3)}
	r := b.leader()
	b.goOn(1500 * time.Millisecond)
	for range 2 {
		if err := b.sendZone(r, nil); err != authority.ErrStaleBase {
			t.Fatal(err)
		}
	}
	for i := range 70 {
		b.open++
		b.send(r, b.largeChange(fmt.Sprint("batch", i)), b.Now())
	}
	b.goOn(2 * time.Second)
	b.must(b.sendZone(r, nil))
	b.end()
}

// F2493: the first replica stands for a thief of the key, who raises the limit and leaves.
func TestAChangeOfTheKeyTakesBackAThiefsLimit(t *testing.T) {
	t.Parallel()
	for setting, want := range map[snapshot.Limit]snapshot.Limit{0: snapshot.MaxSize, 1 << 30: 1 << 30} {
		t.Run(fmt.Sprint(setting), func(t *testing.T) {
			key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
			n := newNetwork(t, 1, withRealKeys, func(n *network) { n.config.Limit = snapshot.MaxLimit })
			n.wantLimit(snapshot.MaxLimit)
			n.config.Limit, n.config.NextKey = setting, key
			n.kill(n.replicas...)
			n.start(n.replicas...)
			n.publishes(10, time.Minute)
			next, r := n.successor(key), n.leader()
			n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
			n.startWitness(next, 3)
			n.startWitness(next, 4)
			n.changeTheKey(next)
			n.insist(n.change("later"))
			n.wantLimit(want)
		})
	}
}
