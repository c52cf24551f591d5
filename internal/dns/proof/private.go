package proof

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A proof from a private log has entries in place of records, and the passes that open them. Whoever has the file can read all past and future entries of those names.

// A Pass is one name's, under one key.
type Pass struct {
	Name snapshot.Name
	Key  private.Key
	Pass private.Pass
}

// isClear reports whether a name lies where no private log has any.
func isClear(name snapshot.Name) bool {
	_, isPrivate := private.ZoneOf(name)
	return !isPrivate
}

// showsClear reports whether a proof has records of such a name.
func showsClear(p *snapshot.Partial) bool {
	return slices.ContainsFunc(slices.Collect(p.Names()), isClear)
}

// AddPasses adds those with which a zone has read. It returns the names of the log that a proof of the same reading must show.
func (f *File) AddPasses(z *reader.Zone) []snapshot.Name {
	for _, step := range z.Steps() {
		p := Pass{step.Name, z.Key, step.Pass}
		if step.Label != "" && !slices.Contains(f.Passes, p) {
			f.Passes = append(f.Passes, p)
		}
	}
	return slices.Concat(z.Labels(), []snapshot.Name{"\x00"}, private.Steps("\x00", private.LogApex(z.Apex())))
}

// AddOpened is [Maker.AddRecords] for a private log.
func (m *Maker) AddOpened(ctx context.Context, f *File, p *reader.Proved) error {
	f.AddPasses(p.Zone)
	return m.AddRecords(ctx, f, p.Proof.Head, p.Proof.Bytes)
}

func (f *File) addPass(fields []string) error {
	if len(fields) != 3 {
		return errors.New("a pass has a key, itself and a name")
	}
	key, badKey := text.DecodeString(fields[0])
	pass, badPass := text.DecodeString(fields[1])
	name, badName := snapshot.ParseName(fields[2])
	err := cmp.Or(badKey, badPass, badName)
	if err != nil {
		return err
	}
	if len(key) != len(private.Key{}) || len(pass) != len(private.Pass{}) {
		return errors.New("a pass or its key has the wrong length")
	}
	f.Passes = append(f.Passes, Pass{name, private.Key(key), private.Pass(pass)})
	return nil
}

// maxPasses take a few seconds to check.
const maxPasses = 4096

func checkPasses(passes []Pass) error {
	if len(passes) > maxPasses {
		return fmt.Errorf("it has over %d passes", maxPasses)
	}
	for _, p := range passes {
		checker, err := p.Key.Checker()
		if err == nil {
			err = checker.Check(p.Name, p.Pass)
		}
		if err != nil {
			return fmt.Errorf("its pass of %v: %w", p.Name, err)
		}
	}
	return nil
}

// givenPasses are those of a file under one key.
type givenPasses map[snapshot.Name]private.Pass

func (g givenPasses) Get(name snapshot.Name) (private.Pass, bool) {
	pass, ok := g[name]
	return pass, ok
}

func (givenPasses) Opened(snapshot.Name) {}

// openEntries returns the clear zone, under the key that the statement itself has in use.
func openEntries(p *snapshot.Partial, passes []Pass) (*reader.Zone, error) {
	logApex, err := light.Apex(p)
	if err != nil {
		return nil, err
	}
	head, err := reader.HeadOf(logApex, p.Lookup)
	if err != nil {
		return nil, err
	}
	given := givenPasses{}
	for _, p := range passes {
		if p.Key == head.Key.Key {
			given[p.Name] = p.Pass
		}
	}
	return reader.NewZone(head, head.Key.Key, p.Lookup, given), nil
}

// logApexIn returns the apex of the private log whose entries some facts open, or "" if they open none.
func logApexIn(facts []Fact) (logApex snapshot.Name, _ error) {
	for _, fact := range facts {
		if fact.Key == (private.Key{}) {
			continue
		}
		shown := private.LogApex(fact.Zone.Apex())
		if logApex != "" && shown != logApex {
			return "", fmt.Errorf("%w: %v and %v", private.ErrOtherZone, logApex, shown)
		}
		logApex = shown
	}
	return logApex, nil
}

// OpenEdits spells a statement's edits of the entries that some passes open. A line before each names its key, which the changes do not show to be in use.
// A label is the same under every apex, so the log's must be known. If it is "", an edit of an entry is an error.
func OpenEdits(changes []byte, passes []Pass, logApex snapshot.Name) (lines []string, _ error) {
	firstLabel := func(name []byte) string { return string(name[:min(len(name), 1+int(name[0]))]) }
	labels, byLabel := make([]string, len(passes)), map[string][]snapshot.Edit{}
	for i, p := range passes {
		labels[i] = firstLabel([]byte(p.Pass.Label("\x00")))
		byLabel[labels[i]] = nil
	}
	edits, err := snapshot.EditsOf(changes, func(name []byte) bool {
		_, wanted := byLabel[firstLabel(name)]
		return wanted
	})
	for _, edit := range edits {
		label := firstLabel([]byte(edit.Name))
		byLabel[label] = append(byLabel[label], edit)
	}
	for i, p := range passes {
		for _, own := range zone.ByName(byLabel[labels[i]]) {
			apex, isPrivate := private.ZoneOf(own[0].Name.Parent())
			if !isPrivate || !p.Name.Within(apex) {
				continue // anyone who holds a name of a public zone can make it look like a label
			}
			if logApex == "" {
				return nil, errors.New("it has edits of a private log, and does not show the log's apex")
			}
			if own[0].Name.Parent() != logApex {
				lines = append(lines, fmt.Sprintf("; %v poses as the entry of %v, and is not. No blinder writes that, so treat it as an attack", own[0].Name, p.Name))
				continue
			}
			lines = append(lines, fmt.Sprintf("; the entry of %v, at %v, under key %s", p.Name, own[0].Name, p.Key.ID()))
			lines = append(lines, reader.FormatEdits(p.Name, p.Pass, own)...)
		}
	}
	return lines, err
}
