package proof

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/snapshot"
)

// A Fact is what one certified statement says of a proof's names.
type Fact struct {
	Certificate *cosign.Certificate
	// Either Zone is part of the snapshot after the statement, and Names are those of the proof's that it shows,
	Zone  light.Shown
	Names []snapshot.Name
	// or Edits are all the statement's edits of the proof's names.
	Edits []snapshot.Edit
	// From a private log, Key is that of Zone, and Opened are the edits of the entries.
	Key    private.Key
	Opened []string

	inClear bool // it shows records that no private log has
}

// Open checks all of a proof, and returns its facts in the log's order. The rosters are
// those that the caller trusts, the earliest first. The proof's handovers lead on from the last.
func (f *File) Open(rosters []*cosign.Roster) (facts []Fact, err error) {
	err = checkPasses(f.Passes)
	if err != nil {
		return nil, err
	}
	t := trust{rosters: slices.Clone(rosters)}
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
	var records []Fact
	for _, p := range f.Records {
		fact, err := t.openRecords(p, f.Names, f.Passes)
		if err != nil {
			return nil, err
		}
		records = append(records, fact)
	}
	logApex, err := logApexIn(records)
	if err != nil {
		return nil, err
	}
	for _, p := range f.Edits {
		fact, err := t.openEdits(p, unshown, f.Passes, logApex)
		if err != nil {
			return nil, err
		}
		facts = append(facts, fact)
	}
	if len(facts)+len(records) == 0 {
		return nil, errors.New("it has no statement")
	}
	// A private log holds no name as it is. So without passes, a name is absent only if the log is shown to be public.
	mayBeSealed := len(f.Passes) == 0 && !slices.ContainsFunc(records, func(fact Fact) bool { return fact.inClear })
	for _, fact := range records {
		if mayBeSealed {
			fact.Names = slices.DeleteFunc(fact.Names, isClear)
		}
		for _, name := range fact.Names {
			delete(unshown, name)
		}
		if len(fact.Names) > 0 || len(f.Names) == 0 {
			facts = append(facts, fact)
		}
	}
	if len(f.Edits) == 0 {
		for name := range unshown {
			if mayBeSealed {
				return nil, fmt.Errorf(`it does not show %v, nor that the log is public: "halden lookup --save" makes a whole proof`, name)
			}
			return nil, fmt.Errorf("it does not show %v", name)
		}
	}
	slices.SortStableFunc(facts, func(a, b Fact) int { return cmp.Compare(a.Certificate.Number, b.Certificate.Number) })
	return facts, nil
}

// A trust is a line of rosters.
type trust struct {
	rosters []*cosign.Roster
	retired map[*cosign.Roster]uint64 // the last statement of each that has handed over in the proof
}

// follow passes over a handover from another roster than the last: the reader may trust a later one than the maker did.
func (t *trust) follow(p Part) error {
	old := t.rosters[len(t.rosters)-1]
	_, statement, err := certified(old, p.Excerpt)
	if errors.Is(err, cosign.ErrOtherRoster) {
		return nil
	} else if err != nil {
		return err
	} else if statement.Handover == nil {
		return fmt.Errorf("statement %d is none", statement.Number)
	}
	file, err := applyDifference(old.Bytes(), p.Data)
	if err != nil {
		return err
	}
	next, err := old.OpenHandover(statement.Handover, file)
	if err != nil {
		return err
	}
	if t.retired == nil {
		t.retired = map[*cosign.Roster]uint64{}
	}
	t.rosters, t.retired[old] = append(t.rosters, next), statement.Number
	return nil
}

func (t *trust) open(p Part) (*cosign.Certificate, *cosign.Statement, error) {
	for _, roster := range t.rosters {
		certificate, statement, err := certified(roster, p.Excerpt)
		if errors.Is(err, cosign.ErrOtherRoster) {
			continue
		}
		last, retired := t.retired[roster]
		if err == nil && retired && statement.Number > last {
			err = fmt.Errorf("statement %d is signed by roster %d, which had retired", statement.Number, roster.Generation)
		}
		return certificate, statement, err
	}
	return nil, nil, cosign.ErrOtherRoster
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

func (t *trust) openRecords(p Part, names []snapshot.Name, passes []Pass) (Fact, error) {
	certificate, statement, err := t.open(p)
	if err != nil {
		return Fact{}, err
	}
	partial, err := snapshot.OpenPartial(statement.Snapshot, p.Data)
	if err != nil {
		return Fact{}, fmt.Errorf("its records are not those of statement %d: %w", statement.Number, err)
	}
	fact := Fact{Certificate: certificate, Zone: light.ShownBy(partial), inClear: showsClear(partial)}
	if len(passes) > 0 {
		opened, err := openEntries(partial, passes)
		if err != nil {
			return Fact{}, fmt.Errorf("statement %d: %w", statement.Number, err)
		}
		fact.Zone, fact.Key = opened, opened.Key
	}
	// A private apex speaks only for the names below it: for labels, or with passes for those of its zone.
	sealed := len(passes) > 0 || reader.CheckKind(nil, fact.Zone.Apex()) != nil
	fact.Names = slices.DeleteFunc(slices.Clone(names), func(name snapshot.Name) bool {
		_, shown := fact.Zone.Lookup(name)
		return !shown || sealed && !name.Within(fact.Zone.Apex())
	})
	return fact, nil
}

func (t *trust) openEdits(p Part, names map[snapshot.Name]bool, passes []Pass, logApex snapshot.Name) (Fact, error) {
	certificate, statement, err := t.open(p)
	if err != nil {
		return Fact{}, err
	}
	_, _, err = statement.SplitPayload(p.Data)
	if err != nil {
		return Fact{}, fmt.Errorf("its changes are not those of statement %d: %w", statement.Number, err)
	}
	opened, err := OpenEdits(statement.ChangesIn(p.Data), passes, logApex)
	if err != nil {
		return Fact{}, err
	}
	// Anyone can add a pass of their own to a file, so passes must take nothing away.
	edits, err := snapshot.EditsOf(statement.ChangesIn(p.Data), func(name []byte) bool { return names[snapshot.Name(name)] })
	return Fact{Certificate: certificate, Edits: edits, Opened: opened}, err
}
