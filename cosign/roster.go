package cosign

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"weak"

	"halden.example/halden/internal/bls"
)

const (
	rosterHeader = "halden-roster/v1"

	// MaxWitnesses bounds a roster.
	MaxWitnesses = 1 << 16
	// MaxRoster bounds the bytes of a roster's file.
	MaxRoster = 32 << 20
)

// A Roster says who must sign. It is safe for concurrent use, and its fields
// must not be changed.
type Roster struct {
	Origin     string
	Generation uint64
	Authority  string // a verifier key, as in c2sp.org/signed-note
	Threshold  int
	Witnesses  []Witness

	data      []byte
	lines     []uint32 // where each witness's line begins in data, and then where the last ends
	id        Hash
	index     map[string]int32
	authority authority
	cosigners noteKey

	keys       []bls.Key // nil after PeekRoster
	everybody  *keySum
	lastQuorum atomic.Pointer[keySum]
	// vetted is the last successor found valid. Were it not weak, a pinned roster
	// would hold every later one in memory.
	vetted atomic.Pointer[weak.Pointer[Roster]]
}

// A Witness is the part of a roster's line that is needed every day. For the
// rest, see [Roster.Listing].
type Witness struct {
	Name, Country string
	TransportKey  ed25519.PublicKey
}

// A Listing is a witness's whole line in a roster.
type Listing struct {
	Witness
	Key   PublicKey
	Proof Signature // of possession
}

// Listing returns the line with which k's owner joins a roster.
func (k *SecretKey) Listing(w Witness) Listing {
	return Listing{w, k.PublicKey(), k.ProvePossession()}
}

// String returns the line, without its newline.
func (l Listing) String() string {
	return strings.Join([]string{"witness", l.Name, l.Country,
		b64.EncodeToString(l.Key[:]), b64.EncodeToString(l.Proof[:]), b64.EncodeToString(l.TransportKey)}, " ")
}

// ParseListing is the inverse of [Listing.String].
func ParseListing(line string) (Listing, error) {
	s := scanner{rest: []byte(line + "\n")}
	l := s.listing()
	if err := s.end(); err != nil {
		return Listing{}, fmt.Errorf("malformed listing of a witness: %w", err)
	}
	return l, nil
}

func (s *scanner) listing() (l Listing) {
	var f [5][]byte
	s.fields("witness", f[:])
	l.Witness = s.witness(f)
	s.fixed(l.Key[:], f[2])
	s.fixed(l.Proof[:], f[3])
	return l
}

func (s *scanner) witness(f [5][]byte) Witness {
	w := Witness{string(f[0]), string(f[1]), make(ed25519.PublicKey, ed25519.PublicKeySize)}
	if !isWitnessName(w.Name) {
		s.fail("name %.70q must be 1 to 63 of a-z, 0-9, dots and hyphens", w.Name)
	}
	if !isCountry(w.Country) {
		s.fail("country %.10q must be an ISO 3166 code of two capitals", w.Country)
	}
	s.fixed(w.TransportKey, f[4])
	return w
}

// FormatRoster returns a roster's file. [ParseRoster] says whether it is valid.
func FormatRoster(origin string, generation uint64, authority string, threshold int, listings []Listing) []byte {
	data := fmt.Appendf(nil, "%s\norigin %s\ngeneration %d\nauthority %s\nthreshold %d\n",
		rosterHeader, origin, generation, authority, threshold)
	for _, l := range listings {
		data = append(append(data, l.String()...), '\n')
	}
	return data
}

// PeekRoster checks all of a roster but its BLS keys and their proofs, and so
// returns one that accepts no aggregate. The roster keeps data.
func PeekRoster(data []byte) (*Roster, error) {
	r, _, err := peekRoster(data)
	return r, err
}

func peekRoster(data []byte) (*Roster, []Listing, error) {
	var listings []Listing
	r, err := scanRoster(data, func(s *scanner) Witness {
		if listings == nil { // no sooner, since data may be a batch of changes
			listings = make([]Listing, 0, mostWitnesses(s.rest))
		}
		listings = append(listings, s.listing())
		return listings[len(listings)-1].Witness
	})
	if err != nil {
		return nil, nil, err
	}
	owners := make(map[string]string, 2*len(listings)+1)
	owners[string(r.authority.key)] = "the authority"
	for _, l := range listings {
		for _, key := range []string{string(l.Key[:]), string(l.TransportKey)} {
			if owner, taken := owners[key]; taken {
				return nil, nil, fmt.Errorf("invalid roster: witness %s repeats a key of %s", l.Name, owner)
			}
			owners[key] = l.Name
		}
	}
	return r, listings, nil
}

// mostWitnesses bounds the number of witnesses that valid lines can list.
func mostWitnesses(lines []byte) int {
	const shortestLine = 250
	return min(len(lines)/shortestLine, MaxWitnesses)
}

// scanRoster reads a roster, calling witness to read each witness's line.
func scanRoster(data []byte, witness func(*scanner) Witness) (*Roster, error) {
	if len(data) > MaxRoster {
		return nil, fmt.Errorf("invalid roster: it has %d bytes, and the limit is %d", len(data), MaxRoster)
	}
	s := &scanner{rest: data}
	s.expect(rosterHeader)
	r := &Roster{data: data}
	r.Origin = s.origin(s.field("origin"))
	r.Generation = s.number(s.field("generation"), 1, maxNumber)
	r.Authority = string(s.field("authority"))
	r.authority = s.authority(r.Authority)
	r.Threshold = int(s.number(s.field("threshold"), 1, MaxWitnesses))

	room := mostWitnesses(s.rest)
	r.Witnesses, r.index = make([]Witness, 0, room), make(map[string]int32, room)
	r.lines = append(make([]uint32, 0, room+1), uint32(len(data)-len(s.rest)))
	for len(s.rest) > 0 {
		w := witness(s)
		if _, taken := r.index[w.Name]; taken {
			s.fail("the name %s repeats", w.Name)
		}
		if len(r.Witnesses) == MaxWitnesses {
			s.fail("more than %d witnesses", MaxWitnesses)
		}
		r.index[w.Name] = int32(len(r.Witnesses))
		r.Witnesses = append(r.Witnesses, w)
		r.lines = append(r.lines, uint32(len(data)-len(s.rest)))
	}
	if err := s.end(); err != nil {
		return nil, fmt.Errorf("invalid roster: %w", err)
	}
	if n := len(r.Witnesses); r.Threshold <= n/2 || r.Threshold > n {
		return nil, fmt.Errorf("invalid roster: threshold %d must be more than half of its %d witnesses, and not more than all", r.Threshold, n)
	}
	// Last, since a witness finds out here that a batch of changes is no roster.
	r.id = sha256.Sum256(data)
	r.cosigners = cosignersKey(r.Origin, r.id)
	return r, nil
}

// ID returns the SHA-256 of the roster's file.
func (r *Roster) ID() Hash { return r.id }

// Bytes returns the roster's file, which the caller must not change.
func (r *Roster) Bytes() []byte { return r.data }

// Index returns the position of the witness with that name.
func (r *Roster) Index(name string) (int, bool) {
	i, ok := r.index[name]
	return int(i), ok
}

// AuthorityKey returns the key in the roster's authority line.
func (r *Roster) AuthorityKey() ed25519.PublicKey { return r.authority.key }

// line returns the line of witness i, with its newline.
func (r *Roster) line(i int) []byte { return r.data[r.lines[i]:r.lines[i+1]] }

// Listing decodes the whole line of witness i. The caller may change the result.
func (r *Roster) Listing(i int) Listing {
	s := scanner{rest: r.line(i)}
	return s.listing()
}

// Listings returns the [Roster.Listing] of every witness.
func (r *Roster) Listings() []Listing {
	listings := make([]Listing, len(r.Witnesses))
	for i := range listings {
		listings[i] = r.Listing(i)
	}
	return listings
}

// SameLine reports whether other has exactly the line of r's witness i, and at which position.
func (r *Roster) SameLine(i int, other *Roster) (int, bool) {
	j, listed := other.Index(r.Witnesses[i].Name)
	return j, listed && bytes.Equal(r.line(i), other.line(j))
}

// Key returns the BLS key of witness i. It must not be called after [PeekRoster].
func (r *Roster) Key(i int) PublicKey { return bls.Default.Compress(&r.keys[i]) }

// UncompressedKey is [Roster.Key] with both coordinates, x first.
func (r *Roster) UncompressedKey(i int) [2 * len(PublicKey{})]byte {
	return bls.Default.Save(&r.keys[i])
}

// Names returns the names of the witnesses in s, which must fit the roster.
func (r *Roster) Names(s Set) []string {
	names := make([]string, 0, s.Count())
	for i := range s.All() {
		names = append(names, r.Witnesses[i].Name)
	}
	return names
}
