package cosign

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"halden.example/halden/internal/bls"
)

// ParseRoster checks a roster in full. Each proof of possession costs over half a
// millisecond, so do it once, and keep [Roster.Checked] for [LoadRoster]. The
// roster keeps data.
func ParseRoster(data []byte) (*Roster, error) {
	r, listings, err := peekRoster(data)
	if err != nil {
		return nil, err
	}
	return newVetting(r, listings, nil).Continue(MaxWitnesses)
}

// Check verifies the listing's key and its proof of possession.
func (l Listing) Check() error {
	if err := checkPossession(l.Key, l.Proof); err != nil {
		return fmt.Errorf("witness %s: %w", l.Name, err)
	}
	return nil
}

const checkedHeader = "halden-checked-roster/v1\n"

// Checked returns the outcome of checking the roster: its id, its keys and their
// sum uncompressed, and a checksum. Whoever can forge it can forge certificates
// for those who load it, so store it as safely as the roster, and never fetch it.
// After [PeekRoster] it is empty.
func (r *Roster) Checked() []byte {
	if r.keys == nil {
		return nil
	}
	out := make([]byte, 0, len(checkedHeader)+2*sha256.Size+bls.SavedSize*(len(r.keys)+1))
	out = append(append(out, checkedHeader...), r.id[:]...)
	for i := range r.keys {
		out = append(out, new(bls.Default.Save(&r.keys[i]))[:]...)
	}
	out = append(out, new(bls.Default.Save(new(r.everybody.key)))[:]...)
	sum := sha256.Sum256(out)
	return append(out, sum[:]...)
}

var errChecked = errors.New("the record of the roster's check is damaged, of another version or of another roster: check the roster again")

// LoadRoster is [ParseRoster] for a file that has passed it before, and gave
// checked. The roster keeps data, but not checked.
func LoadRoster(data, checked []byte) (*Roster, error) {
	r, err := scanRoster(data, func(s *scanner) Witness {
		var f [5][]byte
		s.fields("witness", f[:])
		return s.witness(f)
	})
	if err != nil {
		return nil, err
	}
	n := len(r.Witnesses)
	points, ok := bytes.CutPrefix(checked, append([]byte(checkedHeader), r.id[:]...))
	if !ok || len(points) != bls.SavedSize*(n+1)+sha256.Size {
		return nil, errChecked
	}
	if end := len(checked) - sha256.Size; sha256.Sum256(checked[:end]) != [sha256.Size]byte(checked[end:]) {
		return nil, errChecked
	}
	keys := make([]bls.Key, n+1)
	for i := range keys {
		if !bls.Default.Load(&keys[i], (*[bls.SavedSize]byte)(points[i*bls.SavedSize:])) {
			return nil, errChecked
		}
	}
	r.keys, r.everybody = keys[:n], &keySum{Set(nil).Complement(n), keys[n]}
	return r, nil
}
