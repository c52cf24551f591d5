package monitor

import (
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A signer renews a name's signatures every few days, and rewrites its NSEC record whenever a neighbour comes or goes. Neither
// changes what the name resolves to. But records that stay and lose their last valid signature do: validators then refuse them.

// ofSubstance returns those of some records that are not the signer's routine work, given the types whose signatures are spoilt.
func ofSubstance(records []snapshot.Record, spoilt []uint16) []snapshot.Record {
	return slices.DeleteFunc(records, func(r snapshot.Record) bool {
		return zone.IsSignersOwn(r.Type) && !slices.Contains(spoilt, r.Covers()) && !slices.Contains(spoilt, r.Type)
	})
}

func describeSpoilt(spoilt []uint16, when func() period) string {
	if len(spoilt) == 0 {
		return ""
	}
	var types []string
	for _, rrtype := range spoilt {
		types = append(types, dns.Type(rrtype).String())
	}
	text := "Its " + strings.Join(types, " and ") + " records have no valid signature"
	if p := when(); !p.from.Equal(p.by) {
		text += " if the statement is as early as " + p.from.UTC().Format(StampLayout) + ". No server gives its own certificate, which would date it"
	}
	return text + "."
}

// losesKey reports whether a difference takes a key from an apex. That may spoil the signatures of names that have not changed.
func losesKey(d snapshot.Difference) bool {
	return has(d.Old, dns.TypeDNSKEY) && has(d.Old, dns.TypeSOA) && has(zone.Lacking(d.Old, d.New), dns.TypeDNSKEY)
}

// signedAsBefore returns, as differences that change nothing, the names with a watched signature that are not among some differences.
func (v *view) signedAsBefore(differences []snapshot.Difference) (same []snapshot.Difference) {
	changed := map[snapshot.Name]bool{}
	for _, d := range differences {
		changed[d.Name] = true
	}
	for name, records := range v.All() {
		if !changed[name] && v.onSignatures(snapshot.Difference{Name: name, Old: records, New: records}) != "" {
			same = append(same, snapshot.Difference{Name: name, Old: records, New: records})
		}
	}
	return same
}

// onSignatures returns a watched name that rests on one of a difference's new signatures, or "".
func (b *dependencies) onSignatures(d snapshot.Difference) snapshot.Name {
	_, watched := restedOn(d.New, func(r snapshot.Record) snapshot.Name {
		if r.Type != dns.TypeRRSIG {
			return ""
		}
		return b.onChange(d, r)
	})
	return watched
}

// A signer has the zone's keys before a statement and after it.
type signer struct {
	before, after *keyring
	lostKey       bool
}

func newSigner(before, after *snapshot.Snapshot, differences []snapshot.Difference) signer {
	return signer{&keyring{zone: before}, &keyring{zone: after}, slices.ContainsFunc(differences, losesKey)}
}

// A keyring reads the keys of a zone once they are needed. It is safe for concurrent use.
type keyring struct {
	zone *snapshot.Snapshot

	mu   sync.Mutex
	apex snapshot.Name
	keys zone.ApexKeys

	isOld *bool // nil until [Monitor.isOldZone] has found out
}

// keysFor returns the highest name above a name that has an SOA record, and its keys. Even a light monitor has those names.
func (k *keyring) keysFor(name snapshot.Name) (apex snapshot.Name, _ zone.ApexKeys) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.apex != "" && name.Within(k.apex) {
		return k.apex, k.keys
	}
	k.apex, k.keys = "", nil
	for ; ; name = name.Parent() {
		records := k.zone.Lookup(name)
		if has(records, dns.TypeSOA) {
			k.apex, k.keys = name, zone.KeysAt(name, records)
		}
		if name == name.Parent() {
			return k.apex, k.keys
		}
	}
}

// mustSign reports whether validators demand a signature of an RRset: the zone is signed, and it is no part of a referral but the DS records.
func (k *keyring) mustSign(name snapshot.Name, rrtype uint16) bool {
	apex, keys := k.keysFor(name)
	if len(keys) == 0 || zone.IsSignersOwn(rrtype) || !hasSignature(k.zone.Lookup(apex), dns.TypeDNSKEY) {
		return false
	}
	for owner := name; owner != apex; owner = owner.Parent() {
		records := k.zone.Lookup(owner)
		isCut := has(records, dns.TypeNS) && (owner != name || rrtype != dns.TypeDS)
		if isCut || owner != name && has(records, dns.TypeDNAME) {
			return false
		}
	}
	return true
}

// spoilt returns, for each difference, the types that it leaves without a valid signature. when
// may take a request. It uses all processors, since a new signing changes every name.
func (s signer) spoilt(differences []snapshot.Difference, when func() period) [][]uint16 {
	spoilt := make([][]uint16, len(differences))
	workers := min(runtime.GOMAXPROCS(0), len(differences))
	var working sync.WaitGroup
	for first := range workers {
		working.Go(func() {
			for i := first; i < len(differences); i += workers {
				spoilt[i] = s.spoiltBy(differences[i], when)
			}
		})
	}
	working.Wait()
	return spoilt
}

func (s signer) spoiltBy(d snapshot.Difference, when func() period) []uint16 {
	var changed []uint16
	for _, r := range slices.Concat(d.Removed(), d.Added()) {
		changed = append(changed, r.Type, r.Covers())
	}
	if s.lostKey {
		for _, r := range d.New {
			changed = append(changed, r.Covers())
		}
	}
	slices.Sort(changed)
	return slices.DeleteFunc(slices.Compact(changed), func(rrtype uint16) bool { return !s.spoils(d, rrtype, when) })
}

// spoils counts a signature that is only out of date if the zone's were in date. Otherwise an old zone is being replayed.
func (s signer) spoils(d snapshot.Difference, rrtype uint16, when func() period) bool {
	isNew := !has(d.Old, rrtype)
	switch {
	case !has(d.New, rrtype):
		return false
	case isNew && !s.after.mustSign(d.Name, rrtype), !isNew && !hasSignature(d.Old, rrtype):
		return false
	case !hasSignature(d.New, rrtype):
		return true
	}
	apex, after := s.after.keysFor(d.Name)
	_, before := s.before.keysFor(d.Name)
	switch {
	case len(before)+len(after) == 0 || validThroughout(after, d, rrtype, when()):
		return false
	case !isNew && !before.HaveSigned(d.Name, d.Old, rrtype):
		return false
	case !after.HaveSigned(d.Name, d.New, rrtype):
		return true
	case isNew:
		return after.Validate(apex, s.after.zone.Lookup(apex), dns.TypeDNSKEY, when().by)
	}
	return before.Validate(d.Name, d.Old, rrtype, when().by)
}

func validThroughout(keys zone.ApexKeys, d snapshot.Difference, rrtype uint16, p period) bool {
	return keys.Validate(d.Name, d.New, rrtype, p.by) && (p.from.Equal(p.by) || keys.Validate(d.Name, d.New, rrtype, p.from))
}

func hasSignature(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeRRSIG && r.Covers() == rrtype })
}
