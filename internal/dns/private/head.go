package private

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The types of a private log's records, from the range for private use.
const (
	TypeEntry   = 65400 // at a label: a sealed node
	TypeKey     = 65401 // at the apex: the key in use
	TypeNextKey = 65402 // at the apex: the key that is to follow
	TypeSerial  = 65403 // at the apex: the signer's serial
)

const invalid = "\x07invalid\x00"

// LogApex returns the apex of a zone's private log, such as de.invalid. for de. No real name lies below it.
func LogApex(zone snapshot.Name) snapshot.Name { return zone[:len(zone)-1] + invalid }

// ZoneOf is the inverse of [LogApex]. It reports false for a name that is not below invalid.
func ZoneOf(logApex snapshot.Name) (zone snapshot.Name, ok bool) {
	if !logApex.Valid() || !logApex.Within(invalid) {
		return "", false
	}
	return snapshot.Name(strings.TrimSuffix(string(logApex), invalid)) + "\x00", true
}

// FirstZone returns the zone file with which a zone's private log begins.
func FirstZone(zone snapshot.Name) string {
	return fmt.Sprintf("%[1]v 0 IN SOA invalid. invalid. 1 3600 3600 604800 0\n%[1]v 0 IN NS invalid.\n", LogApex(zone))
}

// A Head is what a private log says in the clear, at its apex.
type Head struct {
	Zone   snapshot.Name // such as de.
	Serial uint32        // of the signer's version that the entries show
	Key    DatedKey      // under which readers look for entries
	Next   DatedKey      // zero unless a change of the key is announced
}

// A DatedKey is a key with the time, in whole seconds, at which the registry says that it announced the key.
type DatedKey struct {
	Key       Key       `json:"key"`
	Announced time.Time `json:"announced"`
}

// IsZero reports whether there is no key.
func (k DatedKey) IsZero() bool { return k.Key == Key{} }

// The errors of [ReadHead].
var (
	ErrNotPrivate = errors.New("the log is not a private log")
	ErrNoKey      = errors.New("the private log has no key for passes: its first load is not complete")
	ErrBadHead    = errors.New("the apex of the private log is malformed")
)

// ReadHead reads the records at the apex of a log. Whether a reader may use the key is for a [Keyring] to say.
func ReadHead(logApex snapshot.Name, records []snapshot.Record) (Head, error) {
	zone, ok := ZoneOf(logApex)
	if !ok {
		return Head{}, ErrNotPrivate
	}
	h := Head{Zone: zone}
	for i, r := range records {
		if r.Type != TypeKey && r.Type != TypeNextKey && r.Type != TypeSerial {
			continue
		}
		switch {
		case has(records[:i], r.Type):
			return Head{}, ErrBadHead
		case r.Type == TypeSerial && len(r.Data) == 4:
			h.Serial = binary.BigEndian.Uint32(r.Data)
		case r.Type == TypeKey && len(r.Data) == datedKeySize:
			h.Key = readDatedKey(r.Data)
		case r.Type == TypeNextKey && len(r.Data) == datedKeySize:
			h.Next = readDatedKey(r.Data)
		default:
			return Head{}, ErrBadHead
		}
	}
	if h.Key.IsZero() {
		return Head{}, ErrNoKey
	}
	return h, nil
}

const datedKeySize = len(Key{}) + 4

func readDatedKey(data []byte) DatedKey {
	return DatedKey{Key(data), time.Unix(int64(binary.BigEndian.Uint32(data[len(Key{}):])), 0).UTC()}
}

func (k DatedKey) data() []byte {
	return binary.BigEndian.AppendUint32(k.Key[:], uint32(k.Announced.Unix()))
}

// Records returns those of the log's apex. The SOA and NS records are there because every log holds a zone.
func (h Head) Records() []snapshot.Record {
	soa, _ := binary.Append([]byte(invalid+invalid), binary.BigEndian, []uint32{1, 3600, 3600, 604800, 0}) // as in [FirstZone]
	records := []snapshot.Record{
		{Type: dns.TypeNS, Data: []byte(invalid)},
		{Type: dns.TypeSOA, Data: soa},
	}
	if h.Key.IsZero() {
		return records
	}
	records = append(records, snapshot.Record{Type: TypeKey, Data: h.Key.data()})
	if !h.Next.IsZero() {
		records = append(records, snapshot.Record{Type: TypeNextKey, Data: h.Next.data()})
	}
	return append(records, snapshot.Record{Type: TypeSerial, Data: binary.BigEndian.AppendUint32(nil, h.Serial)})
}

// WithSerial returns a node's record as the zone has it: an SOA record gets its serial back.
func (h Head) WithSerial(r snapshot.Record) snapshot.Record {
	if r.Type == dns.TypeSOA {
		r.Data = withSerial(r.Data, h.Serial)
	}
	return r
}

// soaNumbers is the size of the five numbers that end an SOA record. The serial is the first.
const soaNumbers = 20

func withSerial(soa []byte, serial uint32) []byte {
	soa = slices.Clone(soa)
	binary.BigEndian.PutUint32(soa[len(soa)-soaNumbers:], serial)
	return soa
}
