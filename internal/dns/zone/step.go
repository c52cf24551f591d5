package zone

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A step checks a signed zone by its difference from one that has passed.
type step struct {
	old     *Verified
	next    view
	trusted bool // the signatures of next are known to be true

	altered map[keyID]bool // the IDs of the keys that are in only one of the two zones
	settled map[keyID]bool // the IDs that name one key, which is the same in both
	all     bool           // see [step.bearsOnAll]

	sums [tables]adder // those of old at first, and in the end those of next
	read atomic.Int64  // bytes of records

	fresh atomic.Int64 // the signatures by keys on P-256 that have had to be checked
}

func (v *Verified) stepTo(next view, trusted bool) (*Verified, error) {
	if v == nil || v.apex != next.apex {
		v = &Verified{view: view{snapshot: snapshot.Empty(), apex: next.apex}}
	}
	if err := next.chain.check(); err != nil {
		return nil, err
	}
	s := &step{old: v, next: next, trusted: trusted}
	s.compareKeys()
	s.all = s.bearsOnAll()
	for i := range s.sums {
		s.sums[i].sum = v.tables[i]
	}
	if err := inBatches(s.names, s.visit); err != nil {
		return nil, err
	}
	s.addEmptyNonTerminals()
	result := &Verified{view: next, read: int(s.read.Load())}
	for i := range suspects {
		result.tables[i] = s.sums[i].result()
	}
	if err := s.checkChain(result); err != nil {
		return nil, err
	}
	return result, nil
}

func (s *step) compareKeys() {
	s.altered, s.settled = map[keyID]bool{}, map[keyID]bool{}
	for _, k := range slices.Concat(s.old.keys, s.next.keys) {
		if !k.in(s.old.keys) || !k.in(s.next.keys) {
			s.altered[k.id] = true
		}
	}
	for _, k := range s.next.keys {
		_, second := s.settled[k.id]
		s.settled[k.id] = !second && !s.altered[k.id]
	}
}

// bearsOnAll reports whether every name must be read: for another chain, a DNAME record at the apex, or a key that
// comes or goes while names that do not change have its signatures. A signature that has passed is still not checked again.
func (s *step) bearsOnAll() bool {
	if s.old.snapshot.Len() == 0 || s.old.chain != s.next.chain || s.old.moved != s.next.moved {
		return true
	}
	elsewhere := 0
	for id := range s.altered {
		elsewhere += s.old.tables[signers].count(string(id[:]))
	}
	if elsewhere == 0 {
		return false
	}
	for d := range snapshot.Differences(s.old.snapshot, s.next.snapshot) {
		for id := range (node{records: d.Old}).signers {
			if s.altered[id] {
				elsewhere--
			}
		}
	}
	return elsewhere > 0
}

// names yields, once each, the names on which the change bears: those that differ, and those that it hides or uncovers.
func (s *step) names(yield func(snapshot.Difference) bool) {
	if s.all {
		s.allNames(yield)
		return
	}
	old, next, seen := s.old.snapshot, s.next.snapshot, map[string]bool{}
	for d := range flatten(snapshot.Spread(old, next, slices.Collect)) {
		if !yield(d) {
			return
		}
		if d.Name == s.next.apex || hidesBelow(d.Old) == hidesBelow(d.New) {
			continue
		}
		top := nameKey(d.Name)
		for key := range s.old.tables[deepNames].from(top) {
			if !strings.HasPrefix(key, top) {
				break
			}
			name := nameAt(key)
			if records := old.Lookup(name); !seen[key] && slices.EqualFunc(records, next.Lookup(name), snapshot.Record.Equal) {
				if seen[key] = true; !yield(snapshot.Difference{Name: name, Old: records, New: records}) {
					return
				}
			}
		}
	}
}

func (s *step) allNames(yield func(snapshot.Difference) bool) {
	old, next := s.old.snapshot, s.next.snapshot
	withOld := func(share iter.Seq[snapshot.Difference]) (all []snapshot.Difference) {
		for d := range share {
			d.Old = old.Lookup(d.Name)
			all = append(all, d)
		}
		return all
	}
	for d := range flatten(snapshot.Spread(snapshot.Empty(), next, withOld)) {
		if !yield(d) {
			return
		}
	}
	if old.Len() == 0 {
		return
	}
	for d := range flatten(snapshot.Spread(old, next, slices.Collect)) {
		if len(d.New) == 0 && !yield(d) {
			return
		}
	}
}

// visit checks what each name shows alone, and replaces its terms. It runs on many goroutines.
func (s *step) visit(batch []snapshot.Difference) error {
	var t terms
	read, pairs := 0, make([]pair, len(batch))
	for i, d := range batch {
		pairs[i] = pair{s.old.node(d.Name, d.Old), s.next.node(d.Name, d.New)}
	}
	proved := s.proveTogether(pairs)
	for i, d := range batch {
		was, is := pairs[i].was, pairs[i].is
		oldLinks, links := s.old.linksAt(was), s.next.linksAt(is)
		if err := s.checkSignatures(pairs[i], proved); err != nil {
			return err
		}
		if err := s.next.checkOwner(is, links); err != nil {
			return err
		}
		t.addNode(s.old.view, was, oldLinks, -1)
		t.addNode(s.next, is, links, +1)
		s.noteForLater(&t, was, is, links)
		for _, r := range d.New {
			read += len(r.Data)
		}
	}
	s.add(&t)
	s.read.Add(int64(read))
	return nil
}

func (s *step) add(t *terms) {
	for i := range t {
		s.sums[i].add(t[i])
	}
}

// A pair is one name in the old zone and in the next.
type pair struct{ was, is node }

// passed returns what reports whether a signature of one of p's RRsets was found true in the old zone.
func (s *step) passed(p pair, rrtype uint16) func(rrsig) bool {
	same := slices.Contains(p.was.signed(), rrtype) && slices.EqualFunc(p.was.rrset(rrtype), p.is.rrset(rrtype), snapshot.Record.Equal)
	return func(signature rrsig) bool {
		return same && s.settled[signature.keyID()] && slices.ContainsFunc(p.was.records, func(r snapshot.Record) bool {
			return r.Type == dns.TypeRRSIG && bytes.Equal(r.Data, signature)
		})
	}
}

// A proof says that one signature, of a name, is true under the only key that it names.
type proof struct {
	name      snapshot.Name
	signature *byte // its first
}

// tableAfter signatures, checked one by one, take as long as it does to make a key's [multiples].
const tableAfter = 256

// proveTogether checks the new signatures by keys on P-256, once the step has turned out to have many.
func (s *step) proveTogether(pairs []pair) map[proof]bool {
	if s.trusted {
		return nil
	}
	proved := map[proof]bool{}
	for i, k := range s.next.keys {
		named := func(other key) bool { return other.id == k.id }
		if k.p256 == nil || slices.ContainsFunc(s.next.keys[:i], named) || slices.ContainsFunc(s.next.keys[i+1:], named) {
			continue
		}
		var claims []claim
		var proofs []proof
		for _, p := range pairs {
			for _, rrtype := range p.is.signed() {
				for signature := range signaturesOf(p.is.records, rrtype) {
					if signature.keyID() != k.id || s.passed(p, rrtype)(signature) {
						continue
					}
					if signed, rest := signature.parts(k, p.is.name, p.is.records); len(rest) == claimSize {
						claims, proofs = append(claims, claim{sha256.Sum256(signed), rest}), append(proofs, proof{p.is.name, &signature[0]})
					}
				}
			}
		}
		if len(claims) > 0 && s.fresh.Add(int64(len(claims))) > tableAfter {
			for i, isTrue := range k.p256.prove(claims) {
				proved[proofs[i]] = isTrue
			}
		}
	}
	return proved
}

func (s *step) checkSignatures(p pair, proved map[proof]bool) error {
	if s.trusted {
		return nil
	}
	for _, rrtype := range p.is.signed() {
		known := func(signature rrsig) bool {
			return proved[proof{p.is.name, &signature[0]}] || s.passed(p, rrtype)(signature)
		}
		if err := verifyRRset(p.is.name, p.is.records, rrtype, s.next.keys, known); err != nil {
			return err
		}
	}
	return nil
}
