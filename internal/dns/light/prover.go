package light

import (
	"errors"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// MaxProof bounds a proof, and with it what a reader must hold for each question. That is three names of the greatest size.
const MaxProof = 224 << 10

// ErrTooLarge reports a name whose proof would be over [MaxProof].
var ErrTooLarge = errors.New("the answers about that name depend on over 224 KiB of records")

// A Prover makes proofs from the snapshots of one log. The zero value is ready, and safe for concurrent use.
type Prover struct {
	signposts signposts
	popular   popular // only for [Prover.Reply]
}

// Prove returns a proof that passes [Check] and [Apex], unless the zone is broken. It calls
// pay with the number of names that it is about to skim, and gives up if that fails.
// The proof also passes [Check] for the first of the further names, as many as [enoughRecords] allows.
func (p *Prover) Prove(s *snapshot.Snapshot, name snapshot.Name, pay func(names int) error, further ...snapshot.Name) ([]byte, error) {
	r := &recorder{whole: whole{s, &p.signposts, pay}, read: map[snapshot.Name][]snapshot.Record{}}
	// What is wrong with the zone, the reader will find in the same names.
	if readAll(r, name).apex == "" {
		if apex := zone.FindApex(s); apex != "" {
			viewFor(r, apex)
		}
	}
	if r.failure != nil {
		return nil, r.failure
	}
	needed := len(r.names)
	proof := s.ProveAll(r.names[:r.readFurther(further)])
	if len(proof) > MaxProof && len(further) > 0 {
		proof = s.ProveAll(r.names[:needed])
	}
	if len(proof) > MaxProof {
		return nil, ErrTooLarge
	}
	return proof, nil
}

// A further name is left out of a proof if it takes that past so many bytes of records, or so many names.
const enoughRecords, enoughNames = 32 << 10, 256

// readFurther reads for as many further names as fit, and returns how many of r.names those and the earlier ones need.
func (r *recorder) readFurther(further []snapshot.Name) (needed int) {
	for _, name := range further {
		needed = len(r.names)
		readAll(r, name)
		if r.failure != nil || r.size > enoughRecords || len(r.names) > enoughNames {
			return needed
		}
	}
	return len(r.names)
}

// whole is the source that a snapshot is.
type whole struct {
	snapshot  *snapshot.Snapshot
	signposts *signposts
	pay       func(names int) error
}

func (w whole) lookup(name snapshot.Name) ([]snapshot.Record, error) {
	records := w.snapshot.Lookup(name)
	return records, snapshot.CheckRecords(name, records)
}

func (w whole) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	return w.signposts.search(w, z, owner, w.pay)
}

// A recorder notes the names that an answer reads, but not those that the search for a span does.
type recorder struct {
	whole   whole
	read    map[snapshot.Name][]snapshot.Record // with their records, if those are well-formed
	names   []snapshot.Name                     // the same, in the order of their reading
	size    int                                 // of those records' data
	failure error                               // why there will be no proof
}

func (r *recorder) lookup(name snapshot.Name) ([]snapshot.Record, error) {
	if records, ok := r.read[name]; ok || r.failure != nil {
		return records, r.failure
	}
	records, err := r.whole.lookup(name)
	for _, record := range records {
		if r.size += len(record.Data); r.size > MaxProof {
			r.failure = ErrTooLarge
		}
	}
	if err != nil {
		records = nil
	}
	r.read[name] = records
	r.names = append(r.names, name)
	return records, err
}

func (r *recorder) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	from, err := r.whole.covering(z, owner)
	if err != nil && err != errChain {
		r.failure = err
	}
	return from, err
}
