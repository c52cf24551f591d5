package sim

import (
	"cmp"
	"reflect"
	"runtime"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/snapshot"
)

// The prices of checking a signed zone. BenchmarkSignedCosts measures them.
const (
	examineCost = 400 * time.Microsecond // of any change at the gate: the keys, their signature, and the policy's rules
	ecdsaCost   = 110 * time.Microsecond
	indexCost   = 70 * time.Microsecond // for each name that differs

	// Beyond the first few of one check, names share their lookups, and signatures are proved together.
	firstFew                       = 256
	laterIndexCost, laterECDSACost = 45 * time.Microsecond, 25 * time.Microsecond

	namesTogether = 64 // the verifier gives each core that many at a time, and leaves one core to the replica
)

// A verification is the extent of a check of a signed zone.
type verification struct{ names, signatures int }

func (v verification) cost() time.Duration {
	price := func(count int, first, later time.Duration) time.Duration {
		return time.Duration(min(count, firstFew))*first + time.Duration(max(count-firstFew, 0))*later
	}
	return price(v.names, indexCost, laterIndexCost) + price(v.signatures, ecdsaCost, laterECDSACost)
}

func (n *node) chargeFor(v verification) {
	cost := v.cost()
	n.spend(cost)
	n.job.waits -= cost - cost/time.Duration(min(1+v.names/namesTogether, replicaCores-1))
}

// chargeGate charges a replica's job if it was the gate's check of a change to a signed zone. The verifier tells no
// [core.Meter] of its signatures, so the job is known by its name, and the work is counted from what it was given.
func (n *node) chargeGate(work func()) {
	if strings.Contains(runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name(), "(*Gate).trySlowly") {
		n.spend(examineCost)
		n.chargeFor(verificationOf(n.job.shared))
	}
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

// checker returns nil unless the scenario signs its zone.
func (n *node) checker() gate.Checker {
	if !n.world.scenario.Signed() {
		return nil
	}
	return n.check
}

// check is the [gate.Checker] of a replica's watch. The verdict does not depend on which zone has passed before, so it is
// reached from the last that any replica read. The charge is for the difference from this replica's own: after a start,
// from the zone whose indexes it has restored, or else all.
func (n *node) check(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error) {
	w := n.world
	if n.watched != nil || n.boot > 1 || w.first == nil { // or else the founding has read it
		v := n.difference(cmp.Or(n.watched, old.Zone()), s)
		if trusted {
			v.signatures = 0
		}
		n.chargeFor(v)
	}
	type checked snapshot.Hash
	type verdict struct {
		good *zone.Verified
		err  error
	}
	v := n.Once(checked(s.Root()), func() any {
		good, err := gate.Check(w.verified, s, trusted)
		return verdict{good, err}
	}).(verdict)
	if v.err == nil {
		w.verified, n.watched = v.good, s
	}
	return v.good, v.err
}

func (n *node) difference(old, next *snapshot.Snapshot) verification {
	type step struct{ old, next snapshot.Hash }
	return n.Once(step{old.Root(), next.Root()}, func() any {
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
}
