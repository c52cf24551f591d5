package zone

import (
	"slices"
	"sync"
	"time"

	"halden.example/halden/snapshot"
)

// An operator may force a zone that does not verify. Its faults must hold up no change to other records.

// NextDespite is [Verified.Next] for a zone that follows a broken one. It excuses the faults that s has kept: an RRset that
// is as it was, with its signatures, and the same flaw at the same place in the chain. It never excuses a false digest.
//
// The result tells of s, but vouches for no other zone. So each zone costs its difference from v, until one verifies again.
func (v *Verified) NextDespite(broken, s *snapshot.Snapshot) (Report, error) {
	if !SealsOf(broken).DNSSEC || !SealsOf(s).DNSSEC || broken.CheckWithin(snapshot.MaxLimit) != nil || s.CheckWithin(snapshot.MaxLimit) != nil {
		return v.Next(s)
	}
	old := viewOf(broken)
	flaws := sync.OnceValue(func() map[string]bool { return v.flawsOfChain(old) })
	kept := excuses{rrset: old.hasBrokenRRset, chain: func(flaw string) bool { return flaws()[flaw] }}
	next, err := v.beginStep(snapshot.NewPass(snapshot.Empty(), s), viewOf(s), false, kept)()
	if err != nil {
		return nil, err
	}
	return next, next.checkDigest()
}

// A Report is what a check has learned of a zone.
type Report interface {
	CheckSpares(old *snapshot.Snapshot) error
	Inception(now time.Time) time.Time
	Read() int
}

// excuses says which faults a [step] lets pass, on any goroutine. The zero value excuses none.
type excuses struct {
	rrset func(n node, rrtype uint16) bool
	chain func(flaw string) bool // a flaw is a text that is the same in any zone that has it
}

func (e excuses) forRRset(n node, rrtype uint16) bool { return e.rrset != nil && e.rrset(n, rrtype) }

func (e excuses) forChain(flaw string) bool { return e.chain != nil && e.chain(flaw) }

// hasBrokenRRset reports whether v has one of n's RRsets with the same signatures, and they fail there too.
func (v view) hasBrokenRRset(n node, rrtype uint16) bool {
	withSignatures := func(n node) []snapshot.Record {
		return slices.DeleteFunc(slices.Clone(n.records), func(r snapshot.Record) bool { return r.Type != rrtype && r.Covers() != rrtype })
	}
	own := v.lookup(n.name)
	return slices.Contains(own.signed(), rrtype) && slices.EqualFunc(withSignatures(own), withSignatures(n), snapshot.Record.Equal) &&
		verifyRRset(own.name, own.records, rrtype, v.keys, nil) != nil
}

// flawsOfChain returns all those of a zone, at the cost of its difference from v.
func (v *Verified) flawsOfChain(of view) map[string]bool {
	flaws := map[string]bool{}
	var mu sync.Mutex
	note := func(flaw string) bool {
		mu.Lock()
		defer mu.Unlock()
		flaws[flaw] = true
		return true
	}
	_, _ = v.beginStep(snapshot.NewPass(snapshot.Empty(), of.snapshot), of, true, excuses{chain: note})() // a chain that cannot be read excuses nothing
	return flaws
}
