package gate

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/snapshot"
)

// This file is the rules. They only look, and change nothing. Each error says what is
// wrong, and how to go on.

// A Policy is what the authority refuses of its own accord, unless a change is forced.
// The zero value is the default.
type Policy struct {
	// Off takes every change as if it were forced, and so saves verifying a signed zone for each: for the root 145 ms, or
	// 37 once its signatures have passed. It is not the default, because a truncated or badly signed zone would then reach
	// every resolver. Set it only where the signatures are not meant to verify, as in the lab. See
	// journal/a-gate-in-front-of-the-log.md.
	Off bool `toml:"off,omitempty"`
	// RemovalPercent of the delegations may go in one change, or in one hour. 0 means 10.
	RemovalPercent float64 `toml:"removal_percent,omitzero"`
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

	// maxEarly is how far a signer's clock may be ahead. Unbound allows that much.
	maxEarly = time.Hour

	orForce = "; if this is meant, send it with --force (in the API, ?force=1)"

	uncheckable = "the zone's signatures cannot be checked, and most resolvers would ignore them: sign it with RSA, ECDSA or EdDSA"
)

// weightLimit bounds the work that a change of that size causes every witness.
func weightLimit(size int) int { return baseWeight + weightPerByte*size }

func checkWeight(weight, size int) error {
	if weight > weightLimit(size) {
		return fmt.Errorf("the change takes %d bytes but touches over %d bytes of records, which is too much work at once: send it in smaller changes", size, weightLimit(size))
	}
	return nil
}

// checkNames looks at the names that differ: their form, and that they are the zone's.
// It returns how many of them are no longer delegated.
func checkNames(old, next *snapshot.Snapshot) (removed int, err error) {
	if err := zone.CheckForm(old, next); err != nil {
		return 0, fmt.Errorf("%w: correct the records, or remove those in the way in the same change", err)
	}
	apex, founds := zone.FindApex(old), false
	for d := range snapshot.Differences(old, next) {
		switch soa := has(d.New, dns.TypeSOA); {
		case apex == "": // a log may begin without a zone
			founds = founds || soa
		case len(d.New) > 0 && !d.Name.Within(apex):
			return 0, fmt.Errorf("%v is outside the zone %v: leave it out", d.Name, apex)
		case soa && d.Name != apex:
			return 0, fmt.Errorf("%v cannot have an SOA record, for only %v can: leave it out", d.Name, apex)
		case !soa && d.Name == apex:
			return 0, fmt.Errorf("%v would have no SOA record: to alter that record, replace it", apex)
		}
		if d.Name != apex && has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS) {
			removed++
		}
	}
	if founds {
		if _, err := zone.Apex(next); err != nil {
			return 0, fmt.Errorf("the result would be no zone, for %w: remove what is in the way in the same change", err)
		}
	}
	return removed, nil
}

// checkResult is what every witness will check. It takes constant time.
func checkResult(next *snapshot.Snapshot) error {
	switch err := next.Check(); {
	case errors.Is(err, snapshot.ErrTooLarge):
		return fmt.Errorf("the zone would take %d bytes, and the limit is %d: remove records first", next.Size(), snapshot.MaxSize)
	case err != nil:
		return errors.New("together with a change that came just before it, this would put a CNAME record beside other data, or two at one name: look the names up, and try again")
	}
	return nil
}

// checkSeals refuses a zone that validating resolvers would. verified is as for [zone.Verify].
func checkSeals(old, next, verified *snapshot.Snapshot) error {
	was, is := zone.SealsOf(old), zone.SealsOf(next)
	switch {
	case was.DNSSEC && !is.DNSSEC:
		return errors.New("the zone would lose its DNSSEC keys or their signatures, and validating resolvers would fail" + orForce)
	case was.ZONEMD && !is.ZONEMD:
		return errors.New("the zone would lose its ZONEMD record, which resolvers may insist on" + orForce)
	case zone.Uncheckable(next) && !zone.Uncheckable(old): // after that, it goes on like an unsigned one
		return errors.New(uncheckable + orForce)
	}
	if err := zone.Verify(next, verified); err != nil {
		return fmt.Errorf("the zone is signed, and would not verify: %w. Make the change in the zone's signer, and send all that it signs"+orForce, err)
	}
	if was.DNSSEC && !zone.Vouches(old, next) {
		return errors.New("no present key signs the new DNSKEY records, so resolvers could not trust them: publish a new key before it is used, and have a key-signing key sign" + orForce)
	}
	return nil
}

// checkInception refuses signatures that are not valid yet, unless the time is not known.
func checkInception(validAt, now time.Time) error {
	if !now.IsZero() && validAt.Sub(now) > maxEarly {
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
	before, after, apex := old.Delegations(), next.Delegations(), zone.FindApex(old)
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
func averageAt(a fsm.Average, delegations int, now time.Time) float64 {
	if a == (fsm.Average{}) {
		return float64(delegations)
	}
	past := math.Exp(-float64(max(0, now.Sub(time.UnixMilli(a.Time)))) / float64(averageOver))
	return past*float64(a.Millionths)/1e6 + (1-past)*float64(delegations)
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
