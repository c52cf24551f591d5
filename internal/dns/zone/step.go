package zone

import (
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"halden.example/halden/snapshot"
)

// A step checks a signed zone by its difference from one that has passed.
type step struct {
	old     *Verified
	next    view
	trusted bool // the signatures of next are known to be true
	excused excuses

	altered map[keyID]bool // the IDs of the keys that are in only one of the two zones
	settled map[keyID]bool // the IDs that name one key, which is the same in both
	all     bool           // see [step.bearsOnAll]

	cuts []snapshot.Name // the names that differ, and begin or cease to hide the names below them, or to link those

	sums [tables]adder // those of old at first, and in the end those of next
	read atomic.Int64  // bytes of records

	fresh atomic.Int64 // the signatures by keys on P-256 that have had to be checked
}

func (v *Verified) stepTo(next view, trusted bool) (*Verified, error) {
	return v.beginStep(snapshot.NewPass(snapshot.Empty(), next.snapshot), next, trusted, excuses{})()
}

func (v *Verified) beginStep(pass *snapshot.Pass, next view, trusted bool, excused excuses) func() (*Verified, error) {
	if v == nil || v.apex != next.apex {
		v = &Verified{view: view{snapshot: snapshot.Empty(), apex: next.apex}}
	}
	if err := next.chain.check(); err != nil {
		return concluded(nil, err)
	}
	s := &step{old: v, next: next, trusted: trusted, excused: excused}
	s.compareKeys()
	s.all = s.bearsOnAll()
	for i := range s.sums {
		s.sums[i].sum = v.tables[i]
	}
	wait := snapshot.Join(pass.From(v.snapshot), s.visitShare, func(f finding) error {
		s.cuts = append(s.cuts, f.cuts...)
		return f.err
	})
	return func() (*Verified, error) {
		if err := wait(); err != nil {
			return nil, err
		}
		return s.conclude()
	}
}

// A finding is what a share of the differences has shown.
type finding struct {
	err  error
	cuts []snapshot.Name
}

func (s *step) visitShare(share []snapshot.Difference) (f finding) {
	for _, d := range share {
		if !s.all && d.Name != s.next.apex && s.movesCut(d) && s.old.hasNamesBelow(d.Name) {
			f.cuts = append(f.cuts, d.Name)
		}
	}
	f.err = s.visit(share)
	return f
}

// movesCut reports whether a name begins or ceases to hide the names below it, to allow them links, or to lead the chain through them.
func (s *step) movesCut(d snapshot.Difference) bool {
	if hidesBelow(d.Old) != hidesBelow(d.New) || isUnsignedCut(d.Old) != isUnsignedCut(d.New) {
		return true
	}
	return hidesBelow(d.New) && s.relinks(d)
}

func (s *step) relinks(d snapshot.Difference) bool {
	return s.old.linksBelow(d.Name, d.Old) != s.next.linksBelow(d.Name, d.New)
}

// conclude follows the visits of the names that differ.
func (s *step) conclude() (*Verified, error) {
	if err := inBatches(s.unchanged, s.visit); err != nil {
		return nil, err
	}
	s.addEmptyNonTerminals()
	result := &Verified{view: s.next, read: int(s.read.Load())}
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
	if s.old.snapshot.Len() == 0 {
		return false // every name differs
	}
	if s.old.chain != s.next.chain || s.old.moved != s.next.moved {
		return true
	}
	apex := s.next.apex
	if s.next.moved && s.relinks(snapshot.Difference{Name: apex, Old: s.old.snapshot.Lookup(apex), New: s.next.snapshot.Lookup(apex)}) {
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

// unchanged yields, once each, the names that do not differ and on which the change bears: all, or those that it hides or uncovers.
func (s *step) unchanged(yield func(snapshot.Difference) bool) {
	old, next := s.old.snapshot, s.next.snapshot
	if s.all {
		inOld := func(share iter.Seq[snapshot.Difference]) (same []snapshot.Difference) {
			for d := range share {
				d.Old = old.Lookup(d.Name)
				if slices.EqualFunc(d.Old, d.New, snapshot.Record.Equal) {
					same = append(same, d)
				}
			}
			return same
		}
		flatten(snapshot.Spread(snapshot.Empty(), next, inOld))(yield)
		return
	}
	seen := map[snapshot.Name]bool{}
	for _, cut := range s.cuts {
		for name := range s.old.namesFrom(cut) {
			records := old.Lookup(name)
			if seen[name] || !slices.EqualFunc(records, next.Lookup(name), snapshot.Record.Equal) {
				continue
			}
			seen[name] = true
			if !yield(snapshot.Difference{Name: name, Old: records, New: records}) {
				return
			}
		}
	}
}

// namesFrom yields those of v's [deepNames] that are at or below a name.
func (v *Verified) namesFrom(name snapshot.Name) iter.Seq[snapshot.Name] {
	return func(yield func(snapshot.Name) bool) {
		top := nameKey(name)
		for key := range v.tables[deepNames].from(top) {
			if !strings.HasPrefix(key, top) || !yield(nameAt(key)) {
				return
			}
		}
	}
}

func (v *Verified) hasNamesBelow(name snapshot.Name) bool {
	if v.tables[deepNames] == nil {
		return false
	}
	for range v.namesFrom(name) {
		return true
	}
	return false
}

var spareSums = sync.Pool{New: func() any { return new(terms) }}

// visit checks what each name shows alone, and replaces its terms. It runs on many goroutines.
func (s *step) visit(batch []snapshot.Difference) error {
	t := spareSums.Get().(*terms)
	defer spareSums.Put(t)
	for i := range t {
		t[i] = t[i][:0]
	}
	read, pairs := 0, make([]pair, len(batch))
	for i, d := range batch {
		pairs[i] = pair{was: s.old.node(d.Name, d.Old), is: s.next.node(d.Name, d.New)}
		if !s.trusted {
			pairs[i].signed = pairs[i].is.signed()
		}
	}
	proved := s.proveTogether(pairs)
	for i, d := range batch {
		was, is := pairs[i].was, pairs[i].is
		oldLinks, links := s.old.linksAt(was), s.next.linksAt(is)
		if err := s.checkSignatures(pairs[i], proved); err != nil {
			return err
		}
		if err := s.next.checkOwner(is, links); err != nil && !s.excused.forChain(err.Error()) {
			return err
		}
		t.addNode(s.old.view, was, oldLinks, -1)
		t.addNode(s.next, is, links, +1)
		s.noteForLater(t, was, is, links)
		for _, r := range d.New {
			read += len(r.Data)
		}
	}
	s.add(t)
	s.read.Add(int64(read))
	return nil
}

func (s *step) add(t *terms) {
	for i := range t {
		s.sums[i].add(t[i])
	}
}

// A pair is one name in the old zone and in the next.
type pair struct {
	was, is node
	signed  []uint16 // the types of is whose signatures are to be checked
}

// passed returns what reports whether a signature of one of p's RRsets was found true in the old zone.
func (s *step) passed(p pair, rrtype uint16) func(rrsig) bool {
	return func(signature rrsig) bool {
		return hasSignature(p.was.records, signature) && s.settled[signature.keyID()] &&
			slices.Contains(p.was.signed(), rrtype) && slices.EqualFunc(p.was.rrset(rrtype), p.is.rrset(rrtype), snapshot.Record.Equal)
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
	proved := make(map[proof]bool, len(pairs))
	for i, k := range s.next.keys {
		named := func(other key) bool { return other.id == k.id }
		if k.p256 == nil || slices.ContainsFunc(s.next.keys[:i], named) || slices.ContainsFunc(s.next.keys[i+1:], named) {
			continue
		}
		claims, proofs := make([]claim, 0, len(pairs)), make([]proof, 0, len(pairs))
		for _, p := range pairs {
			for _, rrtype := range p.signed {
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
	for _, rrtype := range p.signed {
		known := func(signature rrsig) bool {
			return proved[proof{p.is.name, &signature[0]}] || s.passed(p, rrtype)(signature)
		}
		if err := verifyRRset(p.is.name, p.is.records, rrtype, s.next.keys, known); err != nil && !s.excused.forRRset(p.is, rrtype) {
			return err
		}
	}
	return nil
}
