package zone

import (
	"crypto/sha1"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// With a record left over, no proof can be made that its name is absent.
func strayError(owner snapshot.Name) error {
	return fmt.Errorf("the NSEC3 record of %v belongs to no name of the zone", owner)
}

// strayError names the hidden name that has a hash, if the change bears on one.
func (s *step) strayError(hash string) error {
	names := map[string]snapshot.Name{hash: ""}
	s.next.findNames(names, s.visited)
	name := names[hash]
	if name != "" && name.Within(s.next.apex) && s.next.hiderOf(name) != "" {
		return hiddenLinkError(s.next.chain, name, s.next.hiderOf(name))
	}
	return strayError(s.next.ownerAt(hash))
}

// noteForLater notes what a name's change may do to other names, which shows only once all have been visited.
func (s *step) noteForLater(t *terms, was, is node, links []link) {
	if (was.answers() || is.answers()) && (s.old.chain != nsec || s.next.chain != nsec) {
		for above := range s.next.above(is.name) {
			t.add(suspects, nameKey(above), 1)
		}
		if _, isParent := needBelow(s.old.tables[parents], is.name); isParent {
			t.add(suspects, nameKey(is.name), 1)
		}
	}
	if s.next.chain != nsec && links != nil && !links[0].optOut && s.old.tables[unmatched] != nil {
		t.add(fullSpans, s.next.place(is.name)+s.next.place(links[0].next), 1)
	}
}

// needBelow returns the greatest need of the names below a name, if the zone answers for any.
func needBelow(parents *tally, name snapshot.Name) (_ need, found bool) {
	for _, need := range []need{required, mayOptOut} {
		if parents.count(nameKey(name)+string(need)) > 0 {
			return need, true
		}
	}
	return "", false
}

// addEmptyNonTerminals replaces the terms of the names that exist only because of names below them.
func (s *step) addEmptyNonTerminals() {
	newParents := s.sums[parents].result()
	for key := range s.sums[suspects].result().from("") {
		var t terms
		name := nameAt(key)
		add := func(v view, parents *tally, sign int) {
			if need, found := needBelow(parents, name); found && !v.lookup(name).answers() {
				t.addName(v, name, nil, need, sign)
			}
		}
		add(s.old.view, s.old.tables[parents], -1)
		add(s.next, newParents, +1)
		s.add(&t)
	}
}

// checkHashes checks that every NSEC3 record of v lists the types of a name, or of a nested delegation, and that opt-out covers
// every name that has none. It sets v.uncovered.
func (s *step) checkHashes(v *Verified) error {
	v.uncovered = map[string]snapshot.Name{}
	var mu sync.Mutex
	check := func(doubt counted) error {
		hash, types := doubt.key[:sha1.Size], doubt.key[sha1.Size:]
		// If every link has the flag, and their ring turns out whole, they cover every other hash. That saves two lookups a name.
		between := v.tables[plain] == nil && v.tables[optOuts].count(hash) == 0
		var fault func() error // its words take a search
		switch owner := v.ownerAt(hash); {
		case doubt.count < 0 && v.tables[nestedCuts].count(hash) > 0 && listsDelegation(types):
		case doubt.count < 0 && !v.lacksLink(hash):
			fault = func() error { return s.strayError(hash) }
		case !between && v.linksAt(v.lookup(owner)) != nil:
			fault = func() error {
				return fmt.Errorf("the NSEC3 record for %s lists other types than it has", s.describe(hash))
			}
		case v.tables[optOuts] == nil, types != "" && types != typesKey(dns.TypeNS), types == "" && v.tables[needed].count(hash) > 0:
			fault = func() error { return fmt.Errorf("%s has no NSEC3 record", s.describe(hash)) }
		case !between && !v.optsOut(hash):
			mu.Lock()
			defer mu.Unlock()
			v.uncovered[hash] = s.old.uncovered[hash]
		}
		if fault == nil || s.excused.forChain("unmatched "+doubt.key) {
			return nil
		}
		return fault()
	}
	doubts := func(yield func(counted) bool) {
		s.doubtful(v)(func(key string, count int) bool { return yield(counted{key, count}) })
	}
	err := inBatches(doubts, func(batch []counted) (err error) {
		for i := 0; i < len(batch) && err == nil; i++ {
			err = check(batch[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	// A validator looks for opt-out only at the highest name that is left out.
	v.findNames(v.uncovered, s.visited)
	v.findNames(v.uncovered, v.deepNames)
	for _, hash := range slices.Sorted(maps.Keys(v.uncovered)) {
		name := v.uncovered[hash]
		isHighest := name == "" || !v.lacksLink(v.chain.hash(name.Parent()))
		if isHighest && !s.excused.forChain("uncovered "+hash) {
			return fmt.Errorf("%s has no NSEC3 record, and opt-out does not cover it", s.describe(hash))
		}
	}
	return nil
}

// doubtful yields those keys of v's [unmatched] table that the old zone does not vouch for, and a few others.
func (s *step) doubtful(v *Verified) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		// between yields the keys of the hashes from first to last, and reports whether to go on.
		between := func(first, last string) bool {
			for key, count := range v.tables[unmatched].from(first) {
				if key[:sha1.Size] > last {
					break
				} else if !yield(key, count) {
					return false
				}
			}
			return true
		}
		for key, count := range v.tables[unmatched].since(s.old.tables[unmatched]) {
			if !yield(key, count) {
				return
			}
		}
		hashes := slices.Sorted(maps.Keys(s.old.uncovered))
		for hash := range v.tables[needed].since(s.old.tables[needed]) {
			hashes = append(hashes, hash)
		}
		for hash := range s.old.tables[nestedCuts].since(v.tables[nestedCuts]) {
			hashes = append(hashes, hash)
		}
		for _, hash := range hashes {
			if !between(hash, hash) {
				return
			}
		}
		for span := range s.sums[fullSpans].result().from("") {
			first, last := span[:sha1.Size], span[sha1.Size:]
			if first < last && !between(first, last) || first >= last && !(between(first, afterAllHashes) && between("", last)) {
				return
			}
		}
	}
}

var afterAllHashes = string(slices.Repeat([]byte{0xff}, sha1.Size+1))

// lacksLink reports whether a name has this hash, and no NSEC3 record that lists its types.
func (v *Verified) lacksLink(hash string) bool {
	for key, count := range v.tables[unmatched].from(hash) {
		if key[:sha1.Size] != hash || count > 0 {
			return key[:sha1.Size] == hash
		}
	}
	return false
}

// optsOut reports whether a hash lies in the span of a link with the opt-out flag. The zone must have such a link.
func (v *Verified) optsOut(hash string) bool {
	before := v.tables[optOuts].floor(hash)
	if before.count == 0 {
		before = v.tables[optOuts].floor(afterAllHashes)
	}
	first, last := before.key, v.place(v.linksAt(v.lookup(v.ownerAt(before.key)))[0].next)
	if first < last {
		return first < hash && hash < last
	}
	return first < hash || hash < last
}

// findNames fills in the names that are "" in a map from hashes, if they are among the candidates or above one.
func (v view) findNames(names map[string]snapshot.Name, candidates iter.Seq[snapshot.Name]) {
	missing := 0
	for _, name := range names {
		if name == "" {
			missing++
		}
	}
	if missing == 0 {
		return
	}
	for candidate := range candidates {
		for _, name := range append(slices.Collect(v.above(candidate)), candidate) {
			hash := v.chain.hash(name)
			if known, wanted := names[hash]; wanted && known == "" {
				if names[hash], missing = name, missing-1; missing == 0 {
					return
				}
			}
		}
	}
}

func (s *step) visited(yield func(snapshot.Name) bool) {
	for _, names := range []iter.Seq[snapshot.Difference]{snapshot.Differences(s.old.snapshot, s.next.snapshot), s.unchanged} {
		for d := range names {
			if !yield(d.Name) {
				return
			}
		}
	}
}

func (v *Verified) deepNames(yield func(snapshot.Name) bool) {
	v.tables[deepNames].from("")(func(key string, _ int) bool { return yield(nameAt(key)) })
}

// describe words the name that has a hash. It does not search the zone for one on which the change does not bear.
func (s *step) describe(hash string) string {
	names := map[string]snapshot.Name{hash: ""}
	if s.next.findNames(names, s.visited); names[hash] != "" {
		return names[hash].String()
	}
	return "the name whose hash is " + hashText.EncodeToString([]byte(hash))
}
