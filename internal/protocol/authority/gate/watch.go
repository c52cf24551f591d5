package gate

import (
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// rereadAfter is the pause after a reading that took in the whole zone, and would again.
const rereadAfter = 10 * time.Second

// A Watch verifies the published zone in the background, by each difference. Every replica has one, so a
// new leader's gate begins with a zone that has passed. That saves work, and alters no verdict.
type Watch struct {
	Past Past // the rest of what a new gate takes over
	// Check, if not nil, stands in for [Check].
	Check Checker

	index  indexer
	saved  savedIndexes
	last   reading         // the newest that has ended
	job    *disk.Job       // nil unless a zone is being read
	next   *reading        // belongs to the job
	of     snapshot.Hash   // the root of the snapshot whose reading began last
	began  time.Time       // when that was
	passed []snapshot.Hash // the roots that a leader's gate has verified, and that were not read yet; oldest first
}

type reading struct {
	good   *zone.Verified     // the last published zone that passed, or nil
	zone   *snapshot.Snapshot // that of good
	expiry time.Time          // of the zone that was read, even if it did not pass
	whole  bool               // it has a ZONEMD record, or did not pass
	fault  error              // why validators would refuse it, whatever the time; or nil
}

// Tend begins to read s, unless that has been done or must wait.
func (w *Watch) Tend(fs disk.FS, policy Policy, s *snapshot.Snapshot, now time.Time) {
	w.tend(fs, policy, s, now, state{})
}

// TendWatch is [Watch.Tend] on a leader. Once a batch is published, the watch goes on from the indexes that the gate has made for it.
func (g *Gate) TendWatch(s *snapshot.Snapshot, now time.Time) {
	g.log.Watch().tend(g.fs, g.policy, s, now, g.state)
}

// nearer returns own, unless that index is far from s and the gate's is not.
func nearer[I interface {
	comparable
	Zone() *snapshot.Snapshot
}](own, gates I, s *snapshot.Snapshot) I {
	var none I
	if gates != none && !isNear(own.Zone(), s) && isNear(gates.Zone(), s) {
		return gates
	}
	return own
}

// isNear reports whether at most [quickNames] differ.
func isNear(a, b *snapshot.Snapshot) bool {
	left := quickNames
	for range snapshot.Differences(a, b) {
		left--
		if left < 0 {
			return false
		}
	}
	return true
}

func (w *Watch) tend(fs disk.FS, policy Policy, s *snapshot.Snapshot, now time.Time, ofGate state) {
	if w.isRestoring() {
		return
	}
	if !policy.Off {
		w.index.tend(fs, s, ofGate.index)
	}
	w.collect()
	if w.job != nil || s.Root() == w.of {
		return
	}
	if !zone.SealsOf(s).DNSSEC {
		w.last, w.of = reading{}, s.Root()
		return
	}
	if w.last.whole && now.Sub(w.began) < rereadAfter {
		return
	}
	i := slices.Index(w.passed, s.Root())
	keeps := s.Large() && !policy.Off
	next := new(w.last)
	w.next = next
	w.of = s.Root()
	w.began = now
	w.passed = w.passed[i+1:]
	w.job = fs.Background(func() {
		// With the policy off, only the expiry is used.
		trusted := i >= 0 || policy.Off || keeps && next.good == nil && wasVerified(fs, s.Root())
		w.read(next, nearer(next.good, ofGate.verified, s), s, trusted)
		if keeps && next.zone == s {
			keepVerified(fs, s.Root())
		}
		if policy.Off {
			next.fault = nil
		}
	})
	w.collect()
}

// A Checker verifies s by its difference from old. If s is trusted, that is only to make its indexes.
type Checker func(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error)

// Check is the [Checker] of a real replica.
func Check(old *zone.Verified, s *snapshot.Snapshot, trusted bool) (*zone.Verified, error) {
	if trusted {
		return old.Recall(s)
	}
	return old.Next(s)
}

func (w *Watch) read(r *reading, from *zone.Verified, s *snapshot.Snapshot, trusted bool) {
	check := w.Check
	if check == nil {
		check = Check
	}
	if good, err := check(from, s, trusted); err == nil {
		*r = reading{good, s, good.Expiry(), zone.SealsOf(s).ZONEMD, zone.CheckEntry(s)}
	} else {
		r.expiry = zone.Expiry(s)
		r.whole = true
		r.fault = err
	}
	r.expiry = zone.Sooner(r.expiry, zone.EntryExpiry(s))
}

func (w *Watch) collect() {
	if w.job != nil && w.job.Done() {
		w.last = *w.next
		w.job = nil
		w.next = nil
	}
}

// Expiry returns when the published zone's first signature expires, or the zero time if it is not signed.
func (w *Watch) Expiry() time.Time { return w.last.expiry }

// Fault says why the published zone does not verify, or returns "". It may lag by [rereadAfter].
func (w *Watch) Fault() string {
	if w.last.fault == nil {
		return ""
	}
	return w.last.fault.Error()
}

// Pass spares the watch the signatures of a zone that a gate has verified: this replica's, or its leader's.
// Whether a zone verifies depends on its root alone.
func (w *Watch) Pass(root snapshot.Hash) {
	w.passed = append(w.passed[max(0, len(w.passed)-maxWaiting):], root)
}

// HasPassed reports whether a gate has verified the zone with that root, which is not yet published.
func (w *Watch) HasPassed(root snapshot.Hash) bool { return slices.Contains(w.passed, root) }

// isGood reports whether the gate's zone is known to verify. In one that was broken by force, every change is examined in full.
// So it is while the watch is a whole batch behind, which the replica could not wait to read.
func (g *Gate) isGood() bool {
	read := g.log.Watch().last.zone
	return g.good == g.snapshot.Root() || read != nil && isNear(read, g.snapshot) && zone.AltersNothingSigned(read, g.snapshot)
}

// borrowVerified gives a gate that has no verified zone that of the watch. It reports
// false while the watch is at work, since to begin beside it would only do that work twice.
func (g *Gate) borrowVerified(w *waiter) bool {
	if g.verified != nil || g.policy.Off || w.Force {
		return true
	}
	watch := g.log.Watch()
	if watch.isRestoring() {
		return false
	}
	watch.collect()
	if watch.job == nil {
		g.verified = watch.last.good
	}
	return watch.job == nil
}
