package light

import (
	"errors"
	"slices"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// The trie is in the order of hashes, so it cannot find the record that covers a name. But each record
// of the chain names the next. So a search walks the chain, from the nearest place that an earlier one has noted.

// stride is the number of records from one signpost to the next. A million records then take about 4 MB of them.
const stride = 16

var errChain = errors.New("the zone's chain of denials is broken")

// signposts are owners that have been in the chain, in canonical order. They are only hints:
// nothing updates them when the zone changes, and a search removes those that it finds outdated.
type signposts struct {
	mu     sync.RWMutex
	origin snapshot.Name // the owner of the apex's record, which differs for each kind of chain and each salt
	owners []snapshot.Name
	// far is held for each stride of a search but its first. Without it, all that run together would walk the same records.
	far sync.Mutex
}

// before returns the last signpost before an owner, going round if need be, or else origin.
func (s *signposts) before(origin, owner snapshot.Name) snapshot.Name {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.origin != origin {
		return origin
	}
	return before(s.owners, owner)
}

// before returns the last of some sorted owners that is before an owner, going round if need be.
func before(owners []snapshot.Name, owner snapshot.Name) snapshot.Name {
	i, _ := slices.BinarySearchFunc(owners, owner, zone.Compare)
	return owners[(i+len(owners)-1)%len(owners)]
}

// set adds a signpost, or removes one other than origin.
func (s *signposts) set(origin, owner snapshot.Name, stands bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.origin != origin {
		s.origin, s.owners = origin, []snapshot.Name{origin}
	}
	switch i, found := slices.BinarySearchFunc(s.owners, owner, zone.Compare); {
	case stands && !found:
		s.owners = slices.Insert(s.owners, i, owner)
	case !stands && found && owner != origin:
		s.owners = slices.Delete(s.owners, i, i+1)
	}
}

// fewSignposts are enough for every record of a small zone's chain, so that a search there takes one step.
const fewSignposts = 8192

// addWhileFew adds a signpost, unless there are many.
func (s *signposts) addWhileFew(origin, owner snapshot.Name) {
	s.mu.RLock()
	_, found := slices.BinarySearchFunc(s.owners, owner, zone.Compare)
	wanted := !found && len(s.owners) < fewSignposts
	s.mu.RUnlock()
	if wanted {
		s.set(origin, owner, true)
	}
}

// search returns the owner of the span that covers an owner, reading from a whole zone.
// It looks at the signposts after each stride, so searches that run together share their work, and one that is given up loses none.
func (s *signposts) search(from source, z *view, owner snapshot.Name, pay func(names int) error) (snapshot.Name, error) {
	z = &view{source: from, apex: z.apex, top: z.top, denier: z.denier}
	at := z.denier.Owner(z.apex)
	for strides, found := 0, false; !found; strides++ {
		err := pay(stride)
		if err == nil {
			at, found, err = s.walk(z, at, owner, strides > 0)
		}
		if err != nil {
			return "", err
		}
	}
	return at, nil
}

// walk goes one stride towards an owner, from at or a nearer signpost. It reports whether it has come to the record that covers it.
func (s *signposts) walk(z *view, at, owner snapshot.Name, far bool) (_ snapshot.Name, found bool, _ error) {
	if far {
		s.far.Lock()
		defer s.far.Unlock()
	}
	origin := z.denier.Owner(z.apex)
	if nearer := s.before(origin, owner); (zone.Span{From: at, To: owner}).Covers(nearer) {
		if _, ok := z.denier.Span(nearer, z.lookup(nearer)); !ok || !z.mayOwnSpan(nearer) {
			s.set(origin, nearer, false)
			return at, false, nil
		}
		at = nearer
	}
	for range stride {
		span, ok := z.denier.Span(at, z.lookup(at))
		if !ok || span.To == owner {
			return "", false, errChain
		} else if span.Covers(owner) {
			return at, true, nil
		}
		at = span.To // which is nearer to the owner, so the walk ends in any zone
	}
	s.set(origin, at, true)
	return at, false, nil
}
