package primary

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"iter"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// An IXFR names its base only by a serial, and is false if the primary has had two zones under that serial, or has left a change
// out of its journal. So a copy that IXFRs have made is checked against an AXFR. Nothing of that AXFR is kept or sorted:
// its records' hashes are added up as they arrive. The copy's own sum follows the differences.

// sumKey never leaves the process, so no registrant can choose records whose hashes cancel.
var sumKey = rand.Text()

// A sum is that of some records' keyed hashes. It does not depend on their order.
type sum [2]uint64

func (s sum) plus(other sum) sum  { return sum{s[0] + other[0], s[1] + other[1]} }
func (s sum) minus(other sum) sum { return sum{s[0] - other[0], s[1] - other[1]} }

// An adder adds records up. The zero value has had none.
type adder struct {
	total   sum
	scratch []byte
}

func (a *adder) add(name snapshot.Name, records ...snapshot.Record) {
	for _, r := range records {
		keyed := append(append(a.scratch[:0], sumKey...), name...) // a name shows where it ends
		a.scratch = append(be.AppendUint32(be.AppendUint16(keyed, r.Type), r.TTL), r.Data...)
		hash := sha256.Sum256(a.scratch)
		a.total = a.total.plus(sum{be.Uint64(hash[:]), be.Uint64(hash[8:])})
	}
}

// sumWhole returns the serial and the sum of the zone in an AXFR.
func sumWhole(read recordReader, apex snapshot.Name) (uint32, sum, error) {
	serial, err := firstSerial(read, apex)
	if err != nil {
		return 0, sum{}, err
	}
	second, err := read()
	if err != nil {
		return 0, sum{}, err
	}
	var a adder
	err = readWhole(read, second, apex, serial, func(r zone.WireRecord) error {
		a.add(r.Name, r.Record)
		return nil
	})
	return serial, a.total, err
}

// A runningSum knows the sum of one zone, and finds that of another from their difference. It is safe for concurrent use.
type runningSum struct {
	mu    sync.Mutex
	zone  *snapshot.Snapshot // nil until a sum has been asked for
	total sum                // of zone
}

func (r *runningSum) of(s *snapshot.Snapshot) sum {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.zone == nil {
		r.zone = snapshot.Empty()
	}
	r.moveTo(s)
	return r.total
}

// keepUp lets go of an older zone's memory, unless the sum is in use.
func (r *runningSum) keepUp(s *snapshot.Snapshot) {
	if !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	if r.zone != nil {
		r.moveTo(s)
	}
}

func (r *runningSum) moveTo(s *snapshot.Snapshot) {
	total := r.total
	for part := range snapshot.Spread(r.zone, s, sumDifferences) {
		total = total.plus(part)
	}
	r.zone, r.total = s, total
}

func sumDifferences(names iter.Seq[snapshot.Difference]) sum {
	var old, next adder
	for d := range names {
		old.add(d.Name, d.Old...)
		next.add(d.Name, d.New...)
	}
	return next.total.minus(old.total)
}

// errUnchecked ends a look at a version that must be checked before it is submitted or blamed.
var errUnchecked = errors.New("only an IXFR vouches for the version")

// needsCheck reports whether a copy may be a zone that the primary never had, and that is not allowed.
func (f *Follower) needsCheck(version *snapshot.Snapshot) bool {
	return !f.BelieveIXFR && version.Root() != f.vouched
}

// wholeLike returns the zone that a server's AXFR has, and whether that is the guess or what an IXFR makes of it.
// If so it has cost only a sum. The guess may be nil.
func (f *Follower) wholeLike(ctx context.Context, s server, guess *snapshot.Snapshot) (_ *snapshot.Snapshot, guessed bool, err error) {
	if guess == nil {
		whole, _, err := s.transfer(ctx, nil, nil)
		return whole, false, err
	}
	var meanwhile sync.WaitGroup
	meanwhile.Go(func() { f.sums.of(guess) })
	serial, total, err := s.sum(ctx)
	meanwhile.Wait()
	if err != nil {
		return nil, false, err
	}
	if serial != serialOf(guess, f.Zone) {
		next, isWhole, err := s.transfer(ctx, guess, &serial)
		if err != nil || isWhole {
			return next, false, err
		}
		guess = next
	}
	if f.sums.of(guess) == total {
		return guess, true, nil
	}
	// That need not be a fault: the AXFR may repeat a record, give an RRset two TTLs, or be signed anew.
	f.Log.Info("taking the primary's whole zone, since its records differ from the copy's", "serial", serial)
	return f.wholeLike(ctx, s, nil)
}
