// Package reader gives resolvers and owners the clear zone of a private log, as far as they know its names.
//
// A [Zone] is one statement's. It reads entries from a snapshot or a proof, opens them with the passes at hand, and notes
// what it lacks. It never waits. A [Reader] has the passes and the memory of the log's keys, and fetches what a zone lacks.
//
// Begin at [Reader.Read].
package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

var (
	// ErrNeedsOracle is for a private log that is read as a public one.
	ErrNeedsOracle = errors.New("this is a private log, whose names only its oracle can open: give --oracle URL")
	// ErrPublic is for the reverse.
	ErrPublic = fmt.Errorf("%w: leave out --oracle", private.ErrNotPrivate)
)

// CheckKind returns one of those two, unless a log with that apex is read as what it is. r is nil for a public log.
func CheckKind(r *Reader, logApex snapshot.Name) error {
	_, isPrivate := private.ZoneOf(logApex)
	switch {
	case isPrivate && r == nil:
		return ErrNeedsOracle
	case !isPrivate && r != nil:
		return ErrPublic
	}
	return nil
}

// A Config needs only the oracle.
type Config struct {
	Oracle *private.Oracle
	Store  client.Store // keeps the passes and the keys between runs; may be nil
	// FirstKey has the IDs, with commas between them, of the keys that a reader without a memory may find in use or announced.
	// If it is empty, the reader trusts the first head that it sees.
	FirstKey string
	// Room is how many passes of existing names are kept, by default [DefaultRoom]. A tenth as many of other names come on top.
	Room int
}

// A Reader is safe for concurrent use.
type Reader struct {
	config Config
	passes passCache
	oracle oracleState

	lastApex atomic.Pointer[openedApex]

	mu      sync.Mutex
	keys    private.Keyring
	saved   private.Keyring // what the store has
	writing sync.Mutex      // is held during a save
}

// New returns a reader, having read the store.
func New(config Config) (*Reader, error) {
	r := &Reader{config: config}
	r.passes.init(config.Room)
	return r, r.load()
}

// Admit notes a statement's head, and returns an error unless its key may be used there. asOf is the statement's time.
func (r *Reader) Admit(head private.Head, asOf time.Time) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keys.Key == (private.Key{}) && r.config.FirstKey != "" {
		err = checkFirstHead(head, r.config.FirstKey)
	}
	if err == nil {
		r.keys, err = r.keys.Admit(head, asOf)
	}
	return err
}

// checkFirstHead also checks an announced key, since a new reader has only the registry's word for its date. It could be due at once.
func checkFirstHead(head private.Head, firstKey string) error {
	ids, inUse := strings.Split(firstKey, ","), head.Key.Key.ID()
	if !slices.Contains(ids, inUse) {
		return fmt.Errorf("%w: it uses key %s, and --pass-key is %s", private.ErrUnannounced, inUse, firstKey)
	}
	if next := head.Next.Key.ID(); !head.Next.IsZero() && !slices.Contains(ids, next) {
		return unconfirmedError{inUse, next}
	}
	return nil
}

// An unconfirmedError counts as [private.ErrUnannounced].
type unconfirmedError struct{ inUse, next string }

func (e unconfirmedError) Error() string {
	return fmt.Sprintf("the private log announces key %s, which --pass-key lacks: confirm that id with others, then give --pass-key %s,%[1]s", e.next, e.inUse)
}

func (unconfirmedError) Unwrap() error { return private.ErrUnannounced }

// LogApex returns that of the zone which r remembers, or "" before it has admitted a head.
func (r *Reader) LogApex() snapshot.Name {
	r.mu.Lock()
	defer r.mu.Unlock()
	zone, err := snapshot.ParseName(r.keys.Zone)
	if r.keys.Zone == "" || err != nil {
		return ""
	}
	return private.LogApex(zone)
}

// Open returns the zone of a statement, if its key may be used.
func (r *Reader) Open(logApex snapshot.Name, entries Entries, asOf time.Time) (*Zone, error) {
	head, err := HeadOf(logApex, entries)
	if err != nil {
		return nil, err
	}
	return r.Under(head.Key.Key, head, entries), r.Admit(head, asOf)
}

// Under returns what the entries say under any key. That is for an owner, who wants to see also what no resolver should use.
func (r *Reader) Under(key private.Key, head private.Head, entries Entries) *Zone {
	z := NewZone(head, key, entries, r.passes.under(key))
	z.lastApex = &r.lastApex
	return z
}

// A Proved zone has what one proof shows.
type Proved struct {
	*Zone
	Proof *client.Proof
}

// Read calls read on zones of a fresh head until one lacks nothing that it asks for, and returns that zone and read's last error.
// So all that read has seen in its last call is of one statement.
func (r *Reader) Read(ctx context.Context, c *client.Client, read func(*Zone) error) (*Proved, error) {
	var labels []snapshot.Name
	for {
		proof, err := Prove(ctx, c, labels)
		if err != nil {
			return nil, err
		}
		z, err := r.readProof(ctx, proof, read)
		if z == nil {
			return nil, err
		}
		if !z.IsHidden() {
			return &Proved{z, proof}, err
		}
		labels = Union(labels, z.Labels())
	}
}

// readProof returns no zone if it fails for another reason than read's.
func (r *Reader) readProof(ctx context.Context, proof *client.Proof, read func(*Zone) error) (*Zone, error) {
	logApex, err := light.Apex(proof.Partial)
	if err != nil {
		return nil, err
	}
	for {
		z, err := r.Open(logApex, proof.Lookup, proof.Head.AsOf)
		if err != nil {
			return nil, err
		}
		err = read(z)
		if len(z.Missing()) == 0 {
			return z, err
		}
		err = r.Fetch(ctx, z.Key, z.Missing())
		if err != nil {
			return nil, err
		}
	}
}

// MaxLabels fit one request, whatever the zone's name is likely to be.
const MaxLabels = 32

var errTooManyLabels = fmt.Errorf("the answer depends on over %d entries of the private log", MaxLabels)

// Prove returns a proof of the log's apex and of the needed labels, and perhaps of further ones.
func Prove(ctx context.Context, c *client.Client, needed []snapshot.Name, further ...snapshot.Name) (*client.Proof, error) {
	if len(needed) > MaxLabels {
		return nil, errTooManyLabels
	}
	names := Union(needed, further)
	if len(names) == 0 {
		names = []snapshot.Name{"\x00"}
	}
	enough := func(p *snapshot.Partial) error {
		for _, label := range needed {
			_, shown := p.Lookup(label)
			if !shown {
				return fmt.Errorf("%w: it hides %v", light.ErrIncomplete, label)
			}
		}
		_, err := light.Apex(p)
		return err
	}
	return c.Prove(ctx, names[0], enough, names[1:]...)
}

// Union returns the names of a, and then those of b that it lacks.
func Union(a, b []snapshot.Name) []snapshot.Name {
	all := slices.Clone(a)
	for _, name := range b {
		if !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return all
}
