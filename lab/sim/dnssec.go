package sim

import (
	"cmp"
	"reflect"
	"runtime"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The prices of checking a signed zone. BenchmarkSignedCosts measures them.
const (
	examineCost = 400 * time.Microsecond // of any change at the gate: the keys, their signature, and the policy's rules
	ecdsaCost   = 110 * time.Microsecond
	indexCost   = 70 * time.Microsecond // for each name that differs

	namesTogether = 64 // the verifier gives each core that many at a time, and leaves one core to the replica
)

// A verification is the extent of a check of a signed zone.
type verification struct{ names, signatures int }

func (v verification) cost() time.Duration {
	return time.Duration(v.names)*indexCost + time.Duration(v.signatures)*ecdsaCost
}

// chargeVerifier charges a replica's job for checking a signed zone. The verifier tells no [core.Meter] of its
// signatures, so its two callers are known by their names, and the work is counted from what they were given.
func (n *node) chargeVerifier(work func()) {
	var v verification
	switch name := runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name(); {
	case strings.Contains(name, "(*Gate).trySlowly"):
		n.spend(examineCost)
		v = verificationOf(n.job.shared)
	case strings.Contains(name, "(*Watch).Tend"):
		v = n.watchHead()
	}
	cost := v.cost()
	n.spend(cost)
	n.job.waits -= cost - cost/time.Duration(min(1+v.names/namesTogether, replicaCores-1))
}

func verificationOf(data []byte) (v verification) {
	changes, _ := snapshot.ParseChanges(data) // there are none if the gate did not get as far as to apply them
	names := map[snapshot.Name]bool{}
	for _, c := range changes {
		for _, e := range c.Edits {
			if names[e.Name] = true; e.Type == dns.TypeRRSIG {
				v.signatures += len(e.Records)
			}
		}
	}
	v.names = len(names)
	return v
}

// watchHead returns the work of reading the published zone by its difference from the last that was read.
// After a start that is all of it. Later the leader is spared the signatures, which its gate has checked.
func (n *node) watchHead() verification {
	type step struct{ old, next snapshot.Hash }
	w, old, next := n.world, cmp.Or(n.watched, snapshot.Empty()), n.server.Ledger().Head().Snapshot
	v := n.Once(step{old.Root(), next.Root()}, func() any {
		var v verification
		for d := range snapshot.Differences(old, next) {
			v.names++
			for _, r := range d.Added() {
				if r.Type == dns.TypeRRSIG {
					v.signatures++
				}
			}
		}
		return v
	}).(verification)
	if n.watched != nil && w.leaderAt(w.now-w.zero) == n.id {
		v.signatures = 0
	}
	n.watched = next
	return v
}
