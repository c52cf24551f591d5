package gate

import (
	"errors"
	"fmt"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// A state is the zone after some changes, with what the rules must know of its past.
type state struct {
	snapshot *snapshot.Snapshot // the zone
	verified snapshot.Hash      // the root of the last snapshot that passed [zone.Verify]
	average  fsm.Average        // of its number of delegations, for the hourly limit on removals
	now      time.Time          // when a change was last given to the background; zero if that is not known
}

// An examination is all of a verdict that takes time: one change, tried on one state.
type examination struct {
	policy  Policy             // off, if the change is forced
	base    *snapshot.Snapshot // the zone before the change
	tried   *snapshot.Prepared // the change, applied to base
	weight  int                // the bytes of the records that it touches
	removed int                // delegations
	validAt time.Time          // the inception of the result, if its signatures are checked
	err     error              // the reason to refuse it, or nil
}

// quickWeight is the most that a change may take and touch to be examined while the
// replica waits. That is about a millisecond's work.
const quickWeight = 2 * fsm.Large

var (
	errSlow  = errors.New("the change must be examined in the background")
	errStale = errors.New("the change must be examined again")
)

// examine tries a change on s, from any goroutine. If it must be quick, it may end in errSlow.
func (s state) examine(work core.Work, policy Policy, data []byte, quick bool) *examination {
	x := &examination{policy: policy, base: s.snapshot}
	x.err = x.run(work, s, data, quick)
	return x
}

func (x *examination) run(work core.Work, s state, data []byte, quick bool) error {
	sealed := func(s *snapshot.Snapshot) bool { return !x.policy.Off && zone.SealsOf(s).Any() }
	limit := weightLimit(len(data))
	if quick {
		if limit = quickWeight - len(data); limit < 0 || sealed(x.base) {
			return errSlow
		}
	}
	work.Charge(core.Checking, len(data))
	weight, err := x.base.Weigh(data, limit)
	switch x.weight = weight; {
	case err != nil:
		return fmt.Errorf("%w: give that name fewer", err)
	case quick && weight > limit:
		return errSlow
	}
	if err := checkWeight(weight, len(data)); err != nil {
		return err
	}
	if x.tried, err = work.Prepare(x.base, data); err != nil {
		return fmt.Errorf("%w: send it in smaller changes", err)
	}
	next := x.tried.Result()
	if !x.policy.Off {
		if err := zone.CheckRemovals(x.base, next, data); err != nil {
			return fmt.Errorf("%w"+orForce, err)
		}
	}
	if x.removed, err = checkNames(x.base, next); err != nil || !sealed(x.base) && !sealed(next) {
		return err
	}
	if next.Root() == x.base.Root() {
		return nil // it breaks nothing, even if the zone was broken by force; a primary's tag is such a change
	}
	// A zone file that was cut short should be called that, and not badly signed.
	if err := x.policy.checkRemovals(x.base, next, x.removed, 0); err != nil {
		return err
	}
	if quick {
		return errSlow
	}
	work.Charge(core.Checking, next.Size())
	x.validAt = zone.Inception(next, s.now)
	if s.verified == x.base.Root() {
		return checkSeals(x.base, next, x.base)
	}
	return checkSeals(x.base, next, nil)
}

// decide returns the state after the change, or why it is refused. s may have moved on
// since the examination; the cost then follows how far, or the outcome is errStale.
func (x *examination) decide(work core.Work, s state, now time.Time) (state, error) {
	if x.err != nil {
		return s, x.err // which was so at a moment when the submitter was waiting
	}
	old, next := s.snapshot, x.tried.Result()
	if old.Root() != x.base.Root() {
		if !x.holdsFor(old) {
			return s, errStale
		}
		next = work.Rebase(x.tried, old).Result()
	}
	if err := checkResult(next); err != nil {
		return s, err
	}
	if err := checkInception(x.validAt, now); err != nil {
		return s, err
	}
	average := float64(next.Delegations()) // a forced change makes a new beginning
	if !x.policy.Off {
		average = averageAt(s.average, old.Delegations(), now)
		if err := x.policy.checkRemovals(old, next, x.removed, average); err != nil {
			return s, err
		}
		if next.Root() != old.Root() { // or else it has not been verified
			s.verified = next.Root()
		}
	}
	if s.snapshot = next; next.Delegations() != old.Delegations() {
		s.average = fsm.Average{Millionths: int64(average * 1e6), Time: now.UnixMilli()}
	}
	return s, nil
}

// holdsFor reports whether the examination would have gone the same way on another
// snapshot, but for what decide checks itself. A signature covers a whole zone, and two
// changes that each fit a name may not fit it together.
func (x *examination) holdsFor(other *snapshot.Snapshot) bool {
	next := x.tried.Result()
	if apex := zone.FindApex(x.base); zone.FindApex(other) != apex || zone.FindApex(next) != apex {
		return false
	}
	if !x.policy.Off && (zone.SealsOf(other).Any() || zone.SealsOf(next).Any()) {
		return false
	}
	for d := range snapshot.Differences(x.base, other) {
		size := 0
		for _, r := range append(next.Lookup(d.Name), d.New...) {
			size += len(r.Data) + 11 // the most that a record's numbers take
		}
		if size > min(snapshot.MaxRecords, zone.MaxRRset) {
			return false
		}
	}
	return true
}

// Check returns why a gate with this policy would refuse a change to s, if there is a reason.
// It does not know of recent removals, nor the time.
func (p Policy) Check(s *snapshot.Snapshot, change []byte) error {
	before := state{snapshot: s}
	_, err := before.examine(core.Work{}, p, change, false).decide(core.Work{}, before, time.Time{})
	return err
}

// CheckZone returns why a log may not begin with these changes, if there is a reason.
func (p Policy) CheckZone(work core.Work, changes []byte, now time.Time) error {
	s, err := work.Apply(snapshot.Empty(), changes)
	if err == nil {
		err = s.Check()
	}
	if errors.Is(err, snapshot.ErrMalformed) {
		return zone.CheckForm(snapshot.Empty(), s)
	} else if err != nil || p.Off {
		return err
	}
	if zone.Uncheckable(s) {
		return errors.New(uncheckable + ", or turn the policy off")
	}
	if err := zone.Verify(s, nil); err != nil {
		return fmt.Errorf("it is signed, and does not verify: %w. Use the file as its signer made it, or turn the policy off", err)
	}
	if validAt := zone.Inception(s, now); validAt.Sub(now) > maxEarly {
		return fmt.Errorf("some records have no signature that is valid before %s: set the clocks right, or turn the policy off", validAt.Format(time.RFC3339))
	}
	return nil
}
