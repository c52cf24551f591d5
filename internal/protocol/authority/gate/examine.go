package gate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A state is the zone after some changes, with what the rules must know of its past.
type state struct {
	snapshot  *snapshot.Snapshot // the zone
	verified  *zone.Verified     // this zone or an earlier one, by whose difference signatures are checked; or nil
	index     *zone.Dependents   // of this zone or one near it, or nil
	lent      *zone.Dependents   // of the published zone, or nil
	average   wire.Average       // of its number of delegations, for the hourly limit on removals
	taken     memory             // of the changes that this gate has taken
	published memory             // of those that are published, whoever took them
	now       time.Time          // when a change was last given to the background; zero if that is not known
}

// An examination is all of a verdict that takes time: one change, tried on one state.
type examination struct {
	policy    Policy             // off, if the change is forced
	base      *snapshot.Snapshot // the zone before the change
	data      []byte             // the change, as it is tried
	setsSOA   bool               // it adds an SOA record
	tried     *snapshot.Prepared // the change, applied to base
	weight    int                // the bytes of the records that it touches
	lost      losses             // by the zone
	inquiry   inquiry            // for the delegations that it cuts off
	oversized bool               // only a statement that states a limit may have it
	settled   []byte             // the change with the TTLs that it left open, or nil if it goes into the log as it came
	verified  *zone.Verified     // the result, if its signatures have passed
	aloof     bool               // it was quick though the zone is signed, since it alters nothing that is
	validAt   time.Time          // its inception, if that is still to come
	err       error              // the reason to refuse it, or nil

	// These are as of the verdict.
	excused         share   // what other tokens have taken away lately, which is not held against this one
	average, lately float64 // as in [Policy.checkRemovals] and [Policy.checkSecured], without that
}

// quickWeight is the most that a change may take and touch to be examined while the
// replica waits. That is about a millisecond's work.
const quickWeight = 2 * intake.Large

var (
	errSlow  = errors.New("the change must be examined in the background")
	errStale = errors.New("the change must be examined again")
)

// examine tries a change on s, from any goroutine. If it must be quick, it may end in errSlow.
func (s state) examine(work core.Work, policy Policy, data []byte, quick bool) *examination {
	x := &examination{policy: policy, base: s.snapshot, inquiry: inquiry{index: s.index, lent: s.lent, quick: quick}}
	x.err = x.run(work, s, data, quick)
	if quick && x.isSealed(x.base) && (x.err != nil || !x.aloof) {
		x.err = errSlow // in its turn, since it may build on a change that waits
	}
	return x
}

func (x *examination) run(work core.Work, s state, data []byte, quick bool) error {
	allowed := weightLimit(len(data))
	if x.policy.wholeZone {
		allowed = math.MaxInt // it cannot be sent in parts, and touches no more than the zone
	}
	limit := allowed
	if quick {
		limit = quickWeight - len(data)
		if limit < 0 || x.isSealed(x.base) && snapshot.Adds(data, dns.TypeRRSIG) || !x.policy.Off && snapshot.Adds(data, dns.TypeDNAME) {
			return errSlow
		}
	}
	var err error
	x.oversized, err = x.policy.checkSize(work, data)
	if err != nil {
		return err
	}
	work.Charge(core.Checking, len(data))
	if quick || limit < x.base.Size() { // otherwise it may touch the whole zone
		x.weight, err = x.base.Weigh(data, limit)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: give that name fewer", err)
	case quick && x.weight > limit:
		return errSlow
	}
	if err := cmp.Or(checkWeight(x.weight, allowed, len(data)), checkAdvance(x.policy.token, x.base, data)); err != nil {
		return err
	}
	x.settled, err = settle(x.base, data)
	if err != nil {
		return err
	} else if x.settled != nil {
		data = x.settled
	}
	x.tried, err = work.Prepare(x.base, data)
	if err != nil {
		return err
	}
	if err := x.tried.Overflow(); err != nil {
		return fmt.Errorf("%w: give that name fewer", err)
	}
	x.data, x.setsSOA = data, !x.policy.anySerial && x.base.Len() > 0 && snapshot.Adds(data, dns.TypeSOA)
	next := x.tried.Result()
	if next.Size() > x.policy.limit.Size() { // before the minutes that its signatures would take
		return x.policy.checkResult(next)
	}
	return x.checkRules(work, s, quick)
}

// readers are the rules that look at each name that differs. They share one reading with [Policy.checkNames].
type readers struct {
	index      func() (*zone.Dependents, error) // nil unless it is to be moved on
	forKnot    func() error
	verify     func() (*zone.Verified, error) // nil unless the signatures are to be checked
	succession func(losses) error             // likewise
}

func (x *examination) beginReaders(pass *snapshot.Pass, s state, quick bool) (r readers) {
	if !quick && s.index != nil {
		r.index = s.index.Begin(pass) // the replica could not wait for that
	}
	r.forKnot = x.policy.beginForKnot(pass)
	if !quick && pass.Old.Root() != pass.New.Root() && x.isSealed(pass.Old, pass.New) {
		r.verify, r.succession = s.verified.Begin(pass), x.policy.beginSuccession(pass, s.published.RecentKeys, s.now)
	}
	return r
}

// checkRules is the examination of a change that has been tried.
func (x *examination) checkRules(work core.Work, s state, quick bool) (err error) {
	next := x.tried.Result()
	if next.CheckWithin(snapshot.MaxLimit) != nil { // the other rules could not read its records
		_, err := x.policy.checkNames(snapshot.NewPass(x.base, next))
		return cmp.Or(err, x.policy.checkResult(next))
	}
	pass := snapshot.NewPass(x.base, next)
	r := x.beginReaders(pass, s, quick)
	x.lost, err = x.policy.checkNames(pass)
	if err != nil {
		return err
	}
	if r.index != nil {
		x.inquiry.index, err = r.index()
	}
	if err != nil || x.policy.Off {
		return err
	}
	if err := cmp.Or(x.checkTogether(work, next, x.data), r.forKnot()); err != nil {
		return err
	}
	if len(x.data) > quickBytes && x.inquiry.index != nil {
		x.inquiry.index = x.inquiry.index.Of(next)
		x.lost.dropUnused(x.inquiry.index, zone.FindApex(next))
	}
	if x.isSealed(x.base, next) {
		err = x.verify(work, r, s, quick)
	}
	return cmp.Or(err, x.policy.checkSerial(x.base, next, x.setsSOA))
}

// verify is the rest of the examination, for a zone that is signed before or after the change.
func (x *examination) verify(work core.Work, r readers, s state, quick bool) error {
	next := x.tried.Result()
	if next.Root() == x.base.Root() {
		return nil // it breaks nothing, even if the zone was broken by force; a primary's tag is such a change
	}
	if quick {
		x.aloof = zone.AltersNothingSigned(x.base, next)
		if x.aloof {
			return nil
		}
		return errSlow
	}
	report, err := checkSeals(x.base, next, func() (zone.Report, error) { return x.checkSignatures(r, s.verified) })
	if err != nil {
		return err
	}
	work.Charge(core.Checking, report.Read())
	x.validAt = report.Inception(s.now)
	return r.succession(x.lost)
}

// checkSignatures holds against a change only the faults that it brings. It sets x.verified if the result has none at all.
func (x *examination) checkSignatures(r readers, good *zone.Verified) (zone.Report, error) {
	verified, err := r.verify()
	if err == nil {
		x.verified = verified
		return verified, nil
	}
	if !zone.SealsOf(x.base).DNSSEC || good.Zone().Root() == x.base.Root() {
		return nil, err
	}
	return good.NextDespite(x.base, x.tried.Result())
}

// ErrOpenTTL refuses a large change in which an add leaves out a TTL that is not the default.
var ErrOpenTTL = fmt.Errorf("in a change of over %d KiB an add must give the TTL of its RRset: write it, or use halden submit, which fills it in", intake.Large>>10)

// settle returns a change after [zone.SettleTTLs], or nil if that does not alter it. A large
// change cannot be altered, since the replicas have stored it before it comes to the gate.
func settle(s *snapshot.Snapshot, data []byte) ([]byte, error) {
	if !snapshot.AddsUntyped(data) {
		return nil, nil
	}
	changes, err := snapshot.ParseChanges(data)
	if err != nil || len(changes) != 1 || !zone.SettleTTLs(s, changes[0].Edits) {
		return nil, nil
	}
	settled := snapshot.AppendChange(nil, changes[0])
	if max(len(data), len(settled)) > intake.Large {
		return nil, ErrOpenTTL
	}
	return settled, nil
}

// lags reports whether the change has passed on another zone than s.
func (x *examination) lags(s *snapshot.Snapshot) bool {
	return x.err == nil && x.base.Root() != s.Root()
}

// moveTo puts the change after those that have passed its examination and made old, from any goroutine. It repeats
// each rule that those can bear on, at a cost that follows how many they are, or else ends in errStale.
func (x *examination) moveTo(work core.Work, old *snapshot.Snapshot) error {
	if !x.holdsFor(old) {
		return errStale
	}
	if len(x.data) > quickBytes {
		work.Charge(core.Checking, len(x.data)) // the search for the edits of their names
	}
	moved := work.Rebase(x.tried, old)
	next := moved.Result()
	apex := zone.FindApex(old)
	names := map[snapshot.Name]bool{}
	if err := x.policy.checkResult(next); err != nil {
		return err
	}
	if !x.agreesWith(next) {
		return errStale
	}
	for d := range snapshot.Differences(x.base, old) {
		was := snapshot.Difference{Name: d.Name, Old: d.Old, New: x.tried.Result().Lookup(d.Name)}
		x.lost.recount(was, snapshot.Difference{Name: d.Name, Old: d.New, New: next.Lookup(d.Name)}, apex)
		if !x.policy.Off {
			x.lost.recall(d.Name, apex, old, next)
		}
		names[d.Name] = true
	}
	x.inquiry.quick, x.inquiry.read = len(x.data) <= quickBytes, 0
	if x.inquiry.index != nil {
		x.inquiry.index = x.inquiry.index.Of(next)
	}
	x.inquiry.passedBy(x.base, old, x.lost)
	x.base, x.tried = old, moved
	if x.policy.Off {
		return nil
	}
	x.lost.tied = true
	err := x.checkTogether(work, next, snapshot.AppendChange(nil, snapshot.Change{Edits: snapshot.EditsAt(x.data, names)}))
	if err == errSlow {
		return errStale
	}
	return cmp.Or(err, x.policy.checkSerial(old, next, x.setsSOA))
}

// checkTogether has the rules of the policy that need no look at each name that differs.
func (x *examination) checkTogether(work core.Work, next *snapshot.Snapshot, edits []byte) error {
	if x.lost.areMany() {
		work.Charge(core.Rehashing, x.lost.lookups()*levelsPerLookup)
	}
	return cmp.Or(
		forcible(zone.CheckRemovals(x.base, next, edits)),
		x.policy.checkRemovals(x.base, next, x.lost.removed, 0), // a zone file that was cut short should be called that
		x.policy.checkFinalDots(x.base, x.lost),
		x.policy.checkHidden(x.base, next, &x.lost, &x.inquiry),
		x.policy.checkServed(x.base, next, x.lost, &x.inquiry),
		x.policy.checkGlue(x.base, next, x.lost),
		forcible(checkOwnServers(x.base, next)),
	)
}

// decide returns the state after the change, or why it is refused. s may have moved on since the examination.
func (x *examination) decide(work core.Work, s state, now time.Time) (state, error) {
	if x.lags(s.snapshot) {
		x.err = x.moveTo(work, s.snapshot)
	}
	if x.err != nil {
		return s, x.err // which was so at a moment when the submitter was waiting
	}
	old, next := s.snapshot, x.tried.Result()
	if err := x.policy.checkResult(next); err != nil {
		return s, err
	}
	if err := checkInception(x.validAt, now); err != nil {
		return s, err
	}
	average := float64(next.Delegations()) // a forced change makes a new beginning
	usual := averageAt(s.average, old.Delegations(), now)
	lately := max(averageAt(s.taken.Unsecured, 0, now), averageAt(s.published.Unsecured, 0, now))
	x.average, x.lately = usual-x.excused.removed, max(0, lately-x.excused.unsecured)
	if !x.policy.Off {
		average = usual
		if err := cmp.Or(x.policy.checkRemovals(old, next, x.lost.removed, x.average), x.policy.checkSecured(old, x.lost, x.lately, averageAt(s.published.Unseen, 0, now))); err != nil {
			return s, err
		}
		s.taken.lose(x.lost, now)
		if next.Root() != old.Root() && x.verified != nil {
			s.verified = x.verified
		}
	} else if next.Root() != old.Root() {
		s.verified = nil // the watch will verify what was forced
	}
	if x.policy.Off {
		s.taken.forgetLosses()
		s.published.forgetLosses()
	}
	s.index = cmp.Or(x.inquiry.index, s.index)
	s.snapshot = next
	if next.Delegations() != old.Delegations() {
		s.average = wire.Average{Millionths: int64(average * 1e6), Time: now.UnixMilli()}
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
	if x.isSealed(other, next) && !zone.AltersNothingSigned(x.base, other) {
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

func (x *examination) isSealed(zones ...*snapshot.Snapshot) bool {
	return !x.policy.Off && slices.ContainsFunc(zones, func(s *snapshot.Snapshot) bool { return zone.SealsOf(s).Any() })
}

// agreesWith reports whether the changes that passed the examination, and with it made next, would also have been taken after it.
func (x *examination) agreesWith(next *snapshot.Snapshot) bool {
	if x.isSealed(next) && !zone.AltersNothingSigned(x.tried.Result(), next) {
		return false
	}
	for d := range snapshot.Differences(x.tried.Result(), next) {
		if zone.CheckTTLs(d) != nil {
			return false
		}
	}
	return x.policy.beginForKnot(snapshot.NewPass(x.tried.Result(), next))() == nil
}

// Check returns why a gate with this policy would refuse a change to s, as the difference to a whole zone, if there is a reason.
// It does not know of recent removals, nor the time.
func (p Policy) Check(s *snapshot.Snapshot, change []byte) error {
	return p.ForWholeZones().CheckAt(time.Time{}, s, change)
}

// CheckAt is [Policy.Check] at a time, and for edits unless the policy is [Policy.ForWholeZones].
func (p Policy) CheckAt(now time.Time, s *snapshot.Snapshot, change []byte) error {
	before := state{snapshot: s, now: now}
	_, err := before.examine(core.Work{}, p, change, false).decide(core.Work{}, before, now)
	return err
}

// ForWholeZones returns the policy as it is for the difference between two versions of the zone.
func (p Policy) ForWholeZones() Policy {
	p.wholeZone, p.anySerial = true, true
	return p
}

// ErrOldFirstZone is wrapped by the refusal of a first zone with which an earlier time or release could begin a log.
var ErrOldFirstZone = errors.New("no log can begin with this zone now")

// CheckZone returns why a log may not begin with these changes, if there is a reason.
func (p Policy) CheckZone(work core.Work, changes []byte, now time.Time) error {
	s, err := work.Apply(snapshot.Empty(), changes)
	if err == nil {
		err = s.CheckWithin(p.limit)
	}
	if errors.Is(err, snapshot.ErrMalformed) {
		return zone.CheckForm(snapshot.Empty(), s)
	} else if errors.Is(err, snapshot.ErrTooLarge) {
		return p.checkResult(s)
	} else if err != nil || p.Off {
		return err
	}
	for name, records := range s.All() {
		d := snapshot.Difference{Name: name, New: records}
		if err := cmp.Or(zone.CheckName(d), zone.CheckTTLs(d), zone.CheckForBIND(d)); err != nil {
			return fmt.Errorf("%w: correct the file", err)
		}
	}
	if err := checkOwnServers(snapshot.Empty(), s); err != nil {
		return err
	}
	if zone.Uncheckable(s) {
		return errors.New(uncheckable + ", or turn the policy off")
	}
	verified, err := (*zone.Verified)(nil).Next(s)
	if err := cmp.Or(err, zone.CheckEntry(s)); err != nil {
		return fmt.Errorf("it is signed, and does not verify: %w. Use the file as its signer made it, or turn the policy off", err)
	}
	if err := zone.CheckForValidators(snapshot.Empty(), s); err != nil {
		return fmt.Errorf("%w: %w", ErrOldFirstZone, err)
	}
	if validAt := verified.Inception(now); validAt.After(now) {
		return fmt.Errorf("some records have no signature that is valid before %s: set the clocks right, or turn the policy off", validAt.Format(time.RFC3339))
	}
	if now.IsZero() || !zone.SealsOf(s).DNSSEC || p.replay && zone.IsOldRoot(s, now) {
		return nil
	}
	switch err := zone.CheckSuccession(snapshot.Empty(), s, zone.RecentKeys{}, now); {
	case err == nil:
		return nil
	case zone.IsOldRoot(s, now):
		return fmt.Errorf("%w: %w; or, to replay old root zones, put replay = true at the top of each replica's configuration", ErrOldFirstZone, err)
	default:
		return fmt.Errorf("%w: %w", ErrOldFirstZone, err)
	}
}
