// Package fetch gets bytes by their digest from whichever peers have them, in chunks
// that are verified one by one. It is how a node gets what it has missed: the payload
// of a statement, a change that another replica has stored, or the authority's orders.
//
// Chunks move only when asked for, so the receiver sets the pace, and a node
// never has to hold anything that it did not want. Begin with [Fetcher.Fetch];
// download.go is the side that asks, and serve.go the side that answers. spool.go fetches to the disk.
package fetch

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// Bounds on the spare blobs, which are kept only for peers to fetch. What the node
	// has asked for is never pushed out: whoever asks bounds that.
	maxBlobs, maxSpareBytes = 32, 2 * cosign.MaxBatch

	keptFor = 30 * time.Second // after anyone last cared about a blob
)

// Config configures a [Fetcher].
type Config struct {
	// Find returns a blob that the node holds elsewhere, or nil. The number is
	// that of the statement said to name it, or 0.
	Find func(number uint64, d cosign.Digest) []byte
	// Ledger, if not nil, has its large batches served from their files. FS runs the work on them.
	Ledger *ledger.Ledger
	FS     disk.FS

	// Pacer, if not nil, paces the chunks that witnesses have asked for.
	Pacer *pacer.Pacer
}

// A Fetcher is a deterministic part of a core.Machine that fetches and serves blobs.
type Fetcher struct {
	env    core.Env
	config Config
	blobs  []*blob // those being fetched or served; each digest at most once
	server server  // answers peers

	windows map[core.Peer]replicaWindow // while a replica has downloads, for each of the others

	changed bool      // a download has had news since the last look at them
	lookAt  time.Time // when they are looked at without any

	spooling *blob // the one of blobs that has a spool, or nil

	hashing *hashing  // nil unless a file is being hashed
	hashAt  time.Time // no other is before this
}

// New returns a Fetcher that holds nothing.
func New(env core.Env, config Config) *Fetcher {
	return &Fetcher{env: env, config: config, server: newServer(env, config.Pacer), windows: map[core.Peer]replicaWindow{}}
}

func (s *Fetcher) find(d cosign.Digest) *blob {
	for _, b := range s.blobs {
		if b.digest == d {
			return b
		}
	}
	return nil
}

// open returns the blob d, new if need be, and keeps it for a while longer.
func (s *Fetcher) open(d cosign.Digest) *blob {
	b := s.find(d)
	if b == nil {
		s.makeRoom()
		b = newBlob(d, s.env.Work)
		s.blobs = append(s.blobs, b)
	}
	b.used = s.env.Clock.Now()
	return b
}

// makeRoom drops spare blobs until one more may be opened. Those that only peers have asked
// for go first, and of them the smallest, since that is the cheapest to read again.
func (s *Fetcher) makeRoom() {
	now, bytes := s.env.Clock.Now(), 0
	spare := slices.DeleteFunc(slices.Clone(s.blobs), func(b *blob) bool { return !b.spare(now) })
	slices.SortStableFunc(spare, func(a, b *blob) int { return cmp.Or(a.wanted.Compare(b.wanted), a.digest.Size-b.digest.Size) })
	room := maxSpareBytes
	for _, b := range spare {
		room = max(room, len(b.data)+cosign.MaxBatch) // a log's limit may allow one that is larger
	}
	for i, b := range slices.Backward(spare) {
		if len(spare)-i >= maxBlobs || bytes+len(b.data) > room {
			s.Drop(b.digest)
		} else {
			bytes += len(b.data)
		}
	}
}

// want is open for a blob that this node cares about.
func (s *Fetcher) want(d cosign.Digest) *blob {
	if b := s.find(d); b != nil && (b.file != nil || b.spool != nil) {
		s.Drop(d) // the node needs the bytes themselves
	}
	b := s.open(d)
	b.wanted = b.used
	return b
}

// Put holds data, which must not change afterwards, for peers to fetch.
func (s *Fetcher) Put(data []byte) cosign.Digest {
	d := s.env.Work.Digest(data)
	if b := s.want(d); !b.whole() {
		s.fill(b, data)
	}
	return d
}

func (s *Fetcher) fill(b *blob, data []byte) {
	b.fill(data)
	b.fetch = nil
}

// Get returns the blob d, or nil if it is not all here.
func (s *Fetcher) Get(d cosign.Digest) []byte {
	if b := s.find(d); b != nil && b.whole() {
		b.awaited = false
		return b.data
	}
	return nil
}

// Fetch gets the blob d from any of the given peers, best first. The caller must
// know that the authority named d, since its size is taken on trust. Calling
// again adds to the peers. Downloads wait their turn at each peer, however many there are.
func (s *Fetcher) Fetch(d cosign.Digest, number uint64, from []core.Peer) {
	b := s.want(d)
	if !b.whole() {
		s.addSources(b, number, from)
	}
}

func (s *Fetcher) addSources(b *blob, number uint64, from []core.Peer) {
	f := s.fetchOf(b)
	f.number, b.awaited = max(f.number, number), true
	for _, p := range from {
		if p != s.env.Self {
			f.add(p)
		}
	}
}

// Retry asks again for what the sources of d owe, if they have been silent for so long. That is
// for a small blob: no later chunk shows that its only one was lost. The sources take turns.
func (s *Fetcher) Retry(d cosign.Digest, silence time.Duration) {
	b, now := s.find(d), s.env.Clock.Now()
	if b == nil || b.fetch == nil {
		return
	}
	var others, silent []*source
	for _, source := range b.fetch.sources {
		if len(source.owed) == 0 || now.Sub(source.heard) < silence {
			others = append(others, source)
			continue
		}
		b.fetch.rest(source, now)
		silent, s.changed = append(silent, source), true
	}
	b.fetch.sources = append(others, silent...)
}

// AskedAt returns when [Fetcher.Fetch] was last called for d, or zero if the node no longer waits for it.
func (s *Fetcher) AskedAt(d cosign.Digest) time.Time {
	if b := s.find(d); b != nil && !b.spare(s.env.Clock.Now()) {
		return b.wanted
	}
	return time.Time{}
}

// Progress returns how many bytes have come of all the blobs that are being fetched, and
// how many there are to come in all.
func (s *Fetcher) Progress() (have, all int) {
	for _, b := range s.blobs {
		if b.fetch != nil {
			have, all = have+(len(b.has)-b.missing)*cosign.ChunkSize, all+b.digest.Size
		}
	}
	return have, all
}

// ProgressOf returns about how many bytes of the blob d have come.
func (s *Fetcher) ProgressOf(d cosign.Digest) int {
	if b := s.find(d); b != nil && b.fetch != nil {
		return (len(b.has) - b.missing) * cosign.ChunkSize
	} else if b != nil && b.missing == 0 {
		return d.Size
	}
	return 0
}

// Drop forgets the blob d. One that is not dropped is forgotten half a minute
// after it was last asked for.
func (s *Fetcher) Drop(d cosign.Digest) {
	s.blobs = slices.DeleteFunc(s.blobs, func(b *blob) bool { return b.digest == d })
	s.tendSpool()
}

// Receive reports whether it has dealt with a message.
func (s *Fetcher) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Want:
		s.onWant(from, m)
	case *wire.Chunk:
		if b := s.find(m.Digest); b != nil && b.fetch != nil {
			s.onChunk(b, from, m)
		}
	case *wire.Lack:
		if b := s.find(m.Digest); b != nil && b.fetch != nil {
			s.onLack(b.fetch, from)
		}
	default:
		return false
	}
	return true
}

// Wake does what is due, and returns when there will be more.
func (s *Fetcher) Wake() time.Time {
	s.collectFile()
	if len(s.blobs) == 0 {
		return core.Never
	}
	now := s.env.Clock.Now()
	s.blobs = slices.DeleteFunc(s.blobs, func(b *blob) bool { return !now.Before(b.used.Add(keptFor)) })
	s.tendSpool()
	next := core.Earliest(s.server.wake(now), s.wakeDownloads(now))
	for _, b := range s.blobs {
		next = core.Earliest(next, b.used.Add(keptFor))
	}
	return next
}
