package full

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
)

// Kept is how long a full certificate is served, at least.
const Kept = time.Hour

// A certificate is dropped once a newer one is stamped this much later. The extra
// minute covers the time from a stamp to its certificate, and the leaders' clocks.
const keptFor = Kept + time.Minute

// A Store holds the last hour's full certificates: 2.3 MB for 2,000 witnesses. Any
// goroutine may read it, and one may add to it.
type Store struct {
	contents atomic.Pointer[contents]
	filling  atomic.Bool
	oldest   atomic.Uint64 // the first of the last hour's statements; 0 if no collector fills the store
	// fewest are kept whatever their times say: an hour's statements. Else one wrong time would drop them all.
	fewest int

	withholding atomic.Bool // there are others, which the disk has refused
	lag         uint64      // the newest is overdue if it is more statements than this behind the head; 0 if no collector fills the store
}

// contents never change.
type contents struct {
	held     []*held       // in rising order
	outdated chan struct{} // closed when newer contents replace these
}

// A held is one full certificate.
type held struct {
	number uint64      // of its statement
	time   int64       // of its stamp, in Unix milliseconds
	roster cosign.Hash // the id of the one that signed it
	absent cosign.Set  // those who did not, who are the fewer
	bytes  []byte      // as served
}

// NewStore returns an empty store.
func NewStore() *Store {
	s := new(Store)
	s.contents.Store(&contents{outdated: make(chan struct{})})
	return s
}

// Add stores a certificate that has been checked, unless there is one of its number.
// It returns its bytes.
func (s *Store) Add(c *cosign.Certificate) []byte {
	h := heldOf(c)
	s.insert(h)
	return h.bytes
}

func heldOf(c *cosign.Certificate) *held {
	r := c.Roster()
	return &held{c.Number, c.Time, r.ID(), c.Aggregate.Signers.Complement(len(r.Witnesses)), c.Bytes()}
}

func (s *Store) insert(h *held) {
	old := s.contents.Load()
	all := old.held
	switch i, found := indexOf(all, h.number); {
	case found:
		return
	case i == len(all):
		all = append(all, h) // readers of the old contents never look that far
	default:
		all = slices.Concat(all[:i], []*held{h}, all[i:])
	}
	for newest := all[len(all)-1]; len(all) > s.fewest && max(newest.time-all[0].time, all[0].time-newest.time) > keptFor.Milliseconds(); {
		all = all[1:]
	}
	s.contents.Store(&contents{all, make(chan struct{})})
	close(old.outdated)
}

func indexOf(all []*held, number uint64) (int, bool) {
	return slices.BinarySearchFunc(all, number, func(h *held, n uint64) int { return cmp.Compare(h.number, n) })
}

// since returns the certificates from a number on.
func (s *Store) since(number uint64) []*held {
	all := s.contents.Load().held
	i, _ := indexOf(all, number)
	return all[i:]
}

// Certificate returns the full certificate of a statement, or nil.
func (s *Store) Certificate(number uint64) []byte {
	if later := s.since(number); len(later) > 0 && later[0].number == number {
		return later[0].bytes
	}
	return nil
}

// Newest returns the full certificate with the highest number, or 0 and nil.
func (s *Store) Newest() (uint64, []byte) {
	all := s.contents.Load().held
	if len(all) == 0 {
		return 0, nil
	}
	return all[len(all)-1].number, all[len(all)-1].bytes
}

// Outdated reports whether another replica may well have a later certificate than [Store.Newest] gives,
// when the log is at head.
func (s *Store) Outdated(head uint64) bool {
	newest, _ := s.Newest()
	return newest < head && (s.withholding.Load() || s.lag > 0 && newest+s.lag < head)
}

// Filling reports whether the other replicas may still have certificates that are missing here.
func (s *Store) Filling() bool { return s.filling.Load() }

// MayCome reports whether a published statement's full certificate must not be denied. For each
// of the last hour's, nothing shows that a replica which is out of touch does not serve it.
func (s *Store) MayCome(number uint64) bool {
	oldest := s.oldest.Load()
	return s.Filling() || 0 < oldest && oldest <= number
}

// Changed returns a channel that is closed when the next certificate is added.
func (s *Store) Changed() <-chan struct{} { return s.contents.Load().outdated }

// signedBy returns the certificates since r took office.
func (s *Store) signedBy(r *cosign.Roster) []*held {
	all := s.contents.Load().held
	i := len(all)
	for id := r.ID(); i > 0 && all[i-1].roster == id; {
		i--
	}
	return all[i:]
}
