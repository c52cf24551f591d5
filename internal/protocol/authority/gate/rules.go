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
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// This file is the rules. They only look, and change nothing. Each error says what is
// wrong, and how to go on.

// A Policy is what the authority refuses of its own accord, unless a change is forced.
// The zero value is the default.
type Policy struct {
	// Off takes every change as if it were forced, and so saves verifying a signed zone for each: for the root 97 ms, or
	// 31 once its signatures have passed. It is not the default, because a truncated or badly signed zone would then reach
	// every resolver. Set it only where the signatures are not meant to verify, as in the lab. See
	// journal/a-gate-in-front-of-the-log.md.
	Off bool `toml:"off,omitempty"`
	// RemovalPercent of the delegations may go in one change, or in one hour. As large a share may lose
	// their DS records, their glue or their final dots. 0 means 10.
	RemovalPercent float64 `toml:"removal_percent,omitzero"`

	replay    bool           // a log may begin with a root zone that has expired
	wholeZone bool           // the change at hand is the difference between two versions of the zone
	anySerial bool           // and its sender has compared their serials
	token     *orders.Token  // that of the change at hand, or nil
	limit     snapshot.Limit // the log's, which no force lifts
}

// Within returns the policy as it is in a log with that limit.
func (p Policy) Within(limit snapshot.Limit) Policy {
	p.limit = limit
	return p
}

// Replaying returns the policy of a log that replays old root zones, or of one that does not.
func (p Policy) Replaying(replay bool) Policy {
	p.replay = replay
	return p
}

const (
	defaultRemovalPercent = 10
	// freeRemovals are allowed whatever their share. In a zone of ten, one is a tenth.
	freeRemovals = 5
	// A zone of fewer than placeholder delegations, such as the example, may give way to a
	// real one: the share is then of the larger.
	placeholder = 100
	// averageOver is the time constant of the average number of delegations.
	averageOver = time.Hour

	// A change may touch records of weightPerByte times its own size, and baseWeight more.
	// To remove a delegation that is signed with RSA touches about 40 times its size.
	weightPerByte = 256
	baseWeight    = 4 * snapshot.MaxRecords

	orForce = "; if this is meant, send it with --force (in the API, ?force=1)"

	uncheckable = "the zone's signatures cannot be checked, and most resolvers would ignore them: sign it with RSA, ECDSA or EdDSA"
)

// weightLimit bounds the work that a change of that size causes every witness.
func weightLimit(size int) int { return baseWeight + weightPerByte*size }

func checkWeight(weight, allowed, size int) error {
	if weight > allowed {
		return fmt.Errorf("the change takes %d bytes but touches over %d bytes of records, which is too much work at once: send it in smaller changes", size, allowed)
	}
	return nil
}

// checkNames holds each name that differs to the rules for one name, and counts what the zone loses.
func (p Policy) checkNames(pass *snapshot.Pass) (lost losses, err error) {
	apex, founds := zone.FindApex(pass.Old), false
	atApex, shareOf := pass.Old.Lookup(apex), p.shareOf(apex)
	var findApex func() (snapshot.Name, error)
	if apex == "" {
		findApex = zone.BeginApex(pass)
	}
	type finding struct {
		fault, unlessForced error
		lost                losses
		founds              bool
	}
	look := func(share []snapshot.Difference) (f finding) {
		for _, d := range share {
			f.fault = cmp.Or(checkForm(d), checkPlace(d, apex))
			if f.fault != nil {
				break
			}
			if !p.Off && f.unlessForced == nil {
				f.unlessForced = zone.CheckForBIND(d)
				f.lost.count(d, apex)
				f.lost.tied, f.lost.own = f.lost.tied || restsOnOthers(d, apex, atApex), f.lost.own.plus(shareOf(d), 1)
			}
			f.founds = f.founds || apex == "" && has(d.New, dns.TypeSOA)
		}
		return f
	}
	fault := snapshot.Join(pass, look, func(f finding) error {
		err, founds = cmp.Or(err, f.unlessForced), founds || f.founds
		lost.add(f.lost)
		return f.fault
	})()
	if fault != nil { // what cannot be forced is said first
		return lost, fault
	}
	if founds {
		if _, err := findApex(); err != nil {
			return lost, fmt.Errorf("the result would be no zone, for %w: remove what is in the way in the same change", err)
		}
	}
	return lost, forcible(err)
}

// forcible adds to an error, which may be nil, that it is only the policy's.
func forcible(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w"+orForce, err)
}

// checkForm refuses malformed records, and an RRset with two TTLs.
func checkForm(d snapshot.Difference) error {
	if err := zone.CheckName(d); err != nil {
		return fmt.Errorf("%w: correct the records, or remove those in the way in the same change", err)
	}
	if err := zone.CheckTTLs(d); err != nil {
		return fmt.Errorf("%w: give the present TTL, or replace all those records", err)
	}
	return nil
}

// checkPlace refuses a name outside the zone, and keeps the one SOA record at the apex.
func checkPlace(d snapshot.Difference, apex snapshot.Name) error {
	switch soa := has(d.New, dns.TypeSOA); {
	case apex == "": // a log may begin without a zone
	case len(d.New) > 0 && !d.Name.Within(apex):
		return fmt.Errorf("%v is outside the zone %v: leave it out", d.Name, apex)
	case soa && d.Name != apex:
		return fmt.Errorf("%v cannot have an SOA record, for only %v can: leave it out", d.Name, apex)
	case !soa && d.Name == apex:
		return fmt.Errorf("%v would have no SOA record: to alter that record, replace it", apex)
	}
	return nil
}

// beginForKnot refuses what only Knot would not load. A whole zone is exempt: a registrant's DNAME
// record at a hidden primary would otherwise stop the zone for all the servers that do load it.
func (p Policy) beginForKnot(pass *snapshot.Pass) func() error {
	if p.Off || p.wholeZone {
		return func() error { return nil }
	}
	check := zone.BeginForKnot(pass)
	return func() error { return forcible(check()) }
}

// ErrSerial is wrapped by the refusal of a change that does not raise the serial.
var ErrSerial = errors.New("DNS servers would not fetch this change")

// checkSerial refuses edits that set the SOA record and do not raise its serial, since no DNS server would fetch
// the result.
func (p Policy) checkSerial(old, next *snapshot.Snapshot, setsSOA bool) error {
	if p.anySerial || old.Root() == next.Root() || !setsSOA {
		return nil
	}
	apex := zone.FindApex(old)
	if was, is := zone.SOA(apex, old.Lookup(apex)), zone.SOA(apex, next.Lookup(apex)); was != nil && is != nil && !zone.Newer(is.Serial, was.Serial) {
		return fmt.Errorf("%w, since its serial %d is not above %d: raise the serial"+orForce, ErrSerial, is.Serial, was.Serial)
	}
	return nil
}

// checkOwnServers refuses to give the zone a name server that nobody can find. Those of the root are known without it.
// A first zone cannot be forced, so there only a name that ends in the zone's twice is refused.
func checkOwnServers(old, next *snapshot.Snapshot) error {
	apex := zone.FindApex(next)
	for _, r := range (snapshot.Difference{Old: old.Lookup(apex), New: next.Lookup(apex)}).Added() {
		if r.Type == dns.TypeNS && len(apex) > 1 && isLost(next, apex, zone.ServerOf(r)) && (old.Len() > 0 || zone.ServerOf(r).Within(apex[:len(apex)-1]+apex)) {
			return fmt.Errorf("the zone's own name server %v would have no address: check its final dot, or add the address", zone.ServerOf(r))
		}
	}
	return nil
}

// checkFinalDots refuses a zone whose export has dropped the final dots of many names.
func (p Policy) checkFinalDots(old *snapshot.Snapshot, lost losses) error {
	if limit := p.allowance(float64(old.Delegations())); lost.undotted > limit {
		return fmt.Errorf("the change appends %v to what the records of %d names point to, and the limit is %d: check that the zone file has its final dots"+orForce, zone.FindApex(old), lost.undotted, limit)
	}
	return nil
}

// checkGlue refuses a zone whose export has dropped the addresses of all its own name servers. See also [Policy.checkServed].
// An edit may not drop those of even one, since BIND loads no such zone from a file.
func (p Policy) checkGlue(old, next *snapshot.Snapshot, lost losses) error {
	if lost.bared == 0 && lost.removed == 0 {
		return nil
	}
	apex := zone.FindApex(old)
	if lost.bared > 0 && len(apex) > 1 && isReachable(old, apex) && !isReachable(next, apex) {
		return errors.New("none of the zone's own name servers would have an address: keep one, or name other servers" + orForce)
	}
	if apex == "" || p.wholeZone {
		return nil
	}
	for _, server := range serversOf(next, apex) {
		if isLost(next, apex, server) && !isLost(old, apex, server) {
			return fmt.Errorf("the zone's own name server %v would have no address, and BIND loads no such zone from a file: remove its NS record too"+orForce, server)
		}
	}
	return nil
}

// checkSecured refuses to take DNSSEC from as many delegations as may not be removed, or from most that have it.
// lately is how many have lost it in the last hour or so, less those that have gained it.
// unseen is the share of that hour which this replica has missed, and whose allowance counts as spent.
func (p Policy) checkSecured(old *snapshot.Snapshot, lost losses, lately, unseen float64) error {
	had, gone := float64(old.Secured())+lately, lost.unsecured+int(math.Round(lately))
	limit := min(p.allowance(float64(old.Delegations())), max(p.allowance(had), int(had/2)))
	if lost.unsecured > 0 && gone > limit {
		return fmt.Errorf("within an hour, the DS records would go from %d of the %.0f delegations that had them, and the limit is %d: check that the export has them"+orForce, gone, had, limit)
	}
	if left := max(freeRemovals, limit-int(unseen*float64(limit))); lost.unsecured > 0 && gone > left {
		return fmt.Errorf("the DS records would go from %d delegations, and only %d may for now, since no replica knows how many lost theirs in the last hour: check that the export has them, or wait"+orForce, gone, left)
	}
	return nil
}

// beginSuccession refuses expired signatures in place of current ones, and a key rollover that leaves out a step or a wait,
// unless the time is not known. In a replay, a zone that takes the place of an unsigned placeholder may be an old root zone, as the first zone may.
func (p Policy) beginSuccession(pass *snapshot.Pass, recent zone.RecentKeys, now time.Time) func(losses) error {
	if now.IsZero() {
		return func(losses) error { return nil }
	}
	old, check := pass.Old, zone.BeginSuccession(pass, recent, now)
	return func(lost losses) error {
		displaced := lost.removed > p.allowance(float64(old.Delegations())) // see [Policy.checkRemovals]
		if p.replay && displaced && !zone.SealsOf(old).DNSSEC && zone.IsOldRoot(pass.New, now) {
			return nil
		}
		return forcible(check())
	}
}

// checkSize refuses a change that no statement of this log may have. It reports whether the statement must state a limit.
func (p Policy) checkSize(work core.Work, change []byte) (oversized bool, err error) {
	if len(change) > p.limit.Batch() {
		err = fmt.Errorf("the change takes %d bytes, and the limit is %d", len(change), p.limit.Batch())
	} else if err = work.CheckWork(change); p.limit != 0 {
		return err != nil || len(change) > snapshot.MaxBatch, nil
	}
	if err != nil {
		err = fmt.Errorf("%w: send it in smaller changes, %s", err, zone.OrRaiseLimit)
	}
	return false, err
}

// checkResult is what every witness will check. It takes constant time.
func (p Policy) checkResult(next *snapshot.Snapshot) error {
	switch err := next.CheckWithin(p.limit); {
	case errors.Is(err, snapshot.ErrTooLarge):
		return fmt.Errorf("the zone would take %d bytes, and the limit is %d: remove records first, %s", next.Size(), p.limit.Size(), zone.OrRaiseLimit)
	case err != nil:
		return errors.New("together with a change that came just before it, this would put a CNAME record beside other data, or two at one name: look the names up, and try again")
	}
	return nil
}

// checkSeals refuses a zone that validating resolvers would. verify checks the signatures of next.
func checkSeals(old, next *snapshot.Snapshot, verify func() (zone.Report, error)) (zone.Report, error) {
	was, is := zone.SealsOf(old), zone.SealsOf(next)
	switch {
	case was.DNSSEC && !is.DNSSEC:
		return nil, errors.New("the zone would lose its DNSSEC keys or their signatures, and validating resolvers would fail" + orForce)
	case was.ZONEMD && !is.ZONEMD:
		return nil, errors.New("the zone would lose its ZONEMD record, which resolvers may insist on" + orForce)
	case zone.Uncheckable(next) && !zone.Uncheckable(old): // after that, it goes on like an unsigned one
		return nil, errors.New(uncheckable + orForce)
	}
	verified, err := verify()
	if err == nil && zone.CheckEntry(old) == nil { // a fault that was forced holds up nothing else
		err = zone.CheckEntry(next)
	}
	if err != nil {
		return nil, fmt.Errorf("the zone is signed, and would not verify: %w. Make the change in the zone's signer, and send all that it signs"+orForce, err)
	}
	if err := cmp.Or(verified.CheckSpares(old), zone.CheckForValidators(old, next)); err != nil {
		return nil, forcible(err)
	}
	if was.DNSSEC && !zone.Vouches(old, next) {
		return nil, errors.New("no present key signs the new DNSKEY records, so resolvers could not trust them: publish a new key before it is used, and have a key-signing key sign" + orForce)
	}
	return verified, nil
}

// checkInception refuses signatures that are not valid yet, unless the time is not known.
func checkInception(validAt, now time.Time) error {
	if !now.IsZero() && validAt.After(now) {
		return fmt.Errorf("some records have no signature that is valid before %s: set the signer's clock, and sign the zone again"+orForce, validAt.Format(time.RFC3339))
	}
	return nil
}

func (p Policy) allowance(delegations float64) int {
	percent := p.RemovalPercent
	if percent == 0 {
		percent = defaultRemovalPercent
	}
	return max(freeRemovals, int(delegations*percent/100))
}

// checkRemovals refuses a change that removes too many delegations, alone or together
// with those before it, or that leaves the zone itself without servers.
func (p Policy) checkRemovals(old, next *snapshot.Snapshot, removed int, average float64) error {
	before := old.Delegations()
	after := next.Delegations()
	apex := zone.FindApex(old)
	limit := p.allowance(float64(before))
	if before < placeholder {
		limit = max(limit, p.allowance(float64(after)))
	}
	switch fall := int(math.Round(average)) - after; {
	case removed > limit:
		return fmt.Errorf("the change removes %d of the %d delegations, and the limit is %d: check that the zone file is whole"+orForce, removed, before, limit)
	case after < before && fall > p.allowance(average):
		return fmt.Errorf("the zone would have %d delegations, %d fewer than its average of the last hour, and the limit is %d: find out what is removing them, or wait"+orForce, after, fall, p.allowance(average))
	case has(old.Lookup(apex), dns.TypeNS) && !has(next.Lookup(apex), dns.TypeNS):
		return fmt.Errorf("%v would have no NS records, and DNS servers load no such zone: replace them instead"+orForce, apex)
	}
	return nil
}

// averageAt returns the average at a time, if the zone has had so many delegations since a.
func averageAt(a wire.Average, delegations int, now time.Time) float64 {
	if a == (wire.Average{}) {
		return float64(delegations)
	}
	past := math.Exp(-float64(max(0, now.Sub(time.UnixMilli(a.Time)))) / float64(averageOver))
	return past*float64(a.Millionths)/1e6 + (1-past)*float64(delegations)
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
