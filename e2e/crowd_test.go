package e2e

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A crowd tries handovers with many real keys; there is no figure for what that gains. It is off because it takes
// minutes and many cores. Give it after a change to handovers. See journal/two-thousand-new-keys.md.
var crowd = flag.Int("crowd", 0, "run the test of a crowd with this many witnesses, at least 30; it wants a core for every ten")

// restartAll restarts witnesses a few at a time, so that a threshold goes on signing.
func (n *byHand) restartAll(names []string) {
	n.t.Helper()
	for few := range slices.Chunk(names, max(1, *crowd/8)) {
		n.stop(few...)
		for _, name := range few {
			n.start(name)
		}
		n.awaitSigning(few...)
	}
}

// It takes minutes, and is meant to be run with -on-time 3s.
func TestACrowdGoesThroughEveryChangeUnderLoad(t *testing.T) {
	if *crowd == 0 {
		t.Skip("give -crowd 120")
	}
	named := func(prefix string, count int) (names []string) {
		for i := range count {
			names = append(names, fmt.Sprint(prefix, i))
		}
		return names
	}
	names, threshold := named("w", *crowd), *crowd*7/10
	n := setUp(t, "abc", threshold, names...)
	spare := n.placeReplica("d")
	finish := n.load()
	// Only as many approve as must, and all sign afterwards.
	handOver := func(what string, approvers []string, next int, args ...string) {
		n.handOver(approvers[:threshold], append(args, "--threshold", fmt.Sprint(next))...)
		threshold = next
		n.awaitSigning(names...)
		t.Logf("by statement %d: %s", n.head(), what)
	}

	old, leaving, joining := names, names[:*crowd/3], named("new", *crowd/3)
	args := []string{"--remove", strings.Join(leaving, ",")}
	for _, name := range joining {
		args = append(args, n.keygen(name))
		n.copy(n.path("roster"), n.hosts[name].dir)
		n.start(name)
	}
	names = slices.Concat(names[len(leaving):], joining)
	handOver("a third were replaced, and there is no threshold without the newcomers", old, threshold, args...)
	n.stop(leaving...)

	args = nil
	for _, name := range names {
		args = append(args, n.save(name+".line", "keygen", "next", n.as(name)))
	}
	n.restartAll(names)
	handOver("every witness has new keys", names, threshold, args...)

	handOver("the threshold has risen", names, *crowd*4/5)
	handOver("the authority has a new key", names, *crowd*7/10, n.nextAuthorityKey("a", "b", "c"))
	for _, name := range []string{"a", "b", "c"} {
		n.retireKey(name)
	}

	n.cloneReplica(n.hosts["a"], spare)
	n.copy(n.path("roster"), spare.dir)
	n.copy(n.save("roster.now", "roster", "fetch", n.server()), spare.dir)
	n.halden("replica", "add", spare.address, n.server())
	n.start("d")
	n.await(spare.address+"  votes", "replica", "list", n.server())
	n.halden("replica", "remove", n.hosts["a"].address, n.server())
	n.stop("a")
	n.awaitSigning(names...)
	t.Logf("by statement %d: a replica was replaced", n.head())

	// The retired keys are shut out two minutes after the last handover.
	for end := n.head() + 130; n.head() < end; {
		n.awaitSigning(names...)
	}
	finish()
}
