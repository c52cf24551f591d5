package proof

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// A Fact is what one certified statement says of a proof's names.
type Fact struct {
	Certificate *cosign.Certificate
	// Either Zone is part of the snapshot after the statement, and Names are those of the proof's that it shows,
	Zone  *snapshot.Partial
	Names []snapshot.Name
	// or Edits are all the statement's edits of the proof's names.
	Edits []snapshot.Edit
}

// Open checks all of a proof, and returns its facts in the log's order. The rosters are
// those that the caller trusts, the earliest first. The proof's handovers lead on from the last.
// A proof need not have the handovers between those rosters, so the caller holds each fact to [CheckNotRetired].
func (f *File) Open(rosters []*cosign.Roster) (facts []Fact, err error) {
	t := trust{rosters: slices.Clone(rosters), retired: map[uint64]uint64{}}
	for _, p := range f.Handovers {
		err := t.follow(p)
		if err != nil {
			return nil, fmt.Errorf("a handover: %w", err)
		}
	}
	unshown := map[snapshot.Name]bool{}
	for _, name := range f.Names {
		unshown[name] = true
	}
	for _, p := range f.Edits {
		fact, err := t.openEdits(p, unshown)
		if err != nil {
			return nil, err
		}
		facts = append(facts, fact)
	}
	for _, p := range f.Records {
		fact, err := t.openRecords(p, f.Names)
		if err != nil {
			return nil, err
		}
		for _, name := range fact.Names {
			delete(unshown, name)
		}
		facts = append(facts, fact)
	}
	if len(facts) == 0 {
		return nil, errors.New("it has no statement")
	}
	if len(f.Edits) == 0 {
		for name := range unshown {
			return nil, fmt.Errorf("it does not show %v", name)
		}
	}
	slices.SortStableFunc(facts, func(a, b Fact) int { return cmp.Compare(a.Certificate.Number, b.Certificate.Number) })
	return facts, nil
}

// A trust is a line of rosters.
type trust struct {
	rosters []*cosign.Roster
	retired map[uint64]uint64 // by generation, the last statement of each that has handed over in the proof
}

// follow passes over a handover from a roster that it does not know: the reader may trust a later one than the maker did.
func (t *trust) follow(p Part) error {
	certificate, statement, err := t.open(p)
	if errors.Is(err, cosign.ErrOtherRoster) {
		return nil
	} else if err != nil {
		return err
	} else if statement.Handover == nil {
		return fmt.Errorf("statement %d is none", statement.Number)
	}
	old := certificate.Roster()
	t.retired[old.Generation] = statement.Number
	if old.Generation < t.rosters[len(t.rosters)-1].Generation { // the reader has its successor
		return nil
	}
	file, err := applyDifference(old.Bytes(), p.Data)
	if err != nil {
		return err
	}
	next, err := old.OpenHandover(statement.Handover, file)
	if err != nil {
		return err
	}
	t.rosters = append(t.rosters, next)
	return nil
}

func (t *trust) open(p Part) (*cosign.Certificate, *cosign.Statement, error) {
	for _, roster := range t.rosters {
		certificate, statement, err := certified(roster, p.Excerpt)
		if errors.Is(err, cosign.ErrOtherRoster) {
			continue
		}
		last, retired := t.retired[roster.Generation]
		if err == nil && retired {
			err = CheckNotRetired(certificate, last)
		}
		return certificate, statement, err
	}
	return nil, nil, cosign.ErrOtherRoster
}

// CheckNotRetired fails for a certificate of a later statement than the one in which its roster handed over.
func CheckNotRetired(c *cosign.Certificate, handover uint64) error {
	if c.Number > handover {
		return fmt.Errorf("statement %d is signed by roster %d, which had retired", c.Number, c.Roster().Generation)
	}
	return nil
}

func certified(roster *cosign.Roster, x *cosign.Excerpt) (*cosign.Certificate, *cosign.Statement, error) {
	certificate, err := roster.OpenCertificate(x.Certificate)
	if err != nil {
		return nil, nil, err
	}
	leaves, err := x.Leaves(certificate)
	if err != nil {
		return nil, nil, err
	}
	return certificate, leaves[len(leaves)-1].Statement, nil
}

func (t *trust) openRecords(p Part, names []snapshot.Name) (Fact, error) {
	certificate, statement, err := t.open(p)
	if err != nil {
		return Fact{}, err
	}
	zone, err := snapshot.OpenPartial(statement.Snapshot, p.Data)
	if err != nil {
		return Fact{}, fmt.Errorf("its records are not those of statement %d: %w", statement.Number, err)
	}
	hidden := func(name snapshot.Name) bool { _, shown := zone.Lookup(name); return !shown }
	return Fact{Certificate: certificate, Zone: zone, Names: slices.DeleteFunc(slices.Clone(names), hidden)}, nil
}

func (t *trust) openEdits(p Part, names map[snapshot.Name]bool) (Fact, error) {
	certificate, statement, err := t.open(p)
	if err != nil {
		return Fact{}, err
	}
	_, _, err = statement.SplitPayload(p.Data)
	if err != nil {
		return Fact{}, fmt.Errorf("its changes are not those of statement %d: %w", statement.Number, err)
	}
	edits, err := snapshot.EditsOf(statement.ChangesIn(p.Data), func(name []byte) bool { return names[snapshot.Name(name)] })
	return Fact{Certificate: certificate, Edits: edits}, err
}
