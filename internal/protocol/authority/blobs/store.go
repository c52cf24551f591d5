package blobs

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
)

const (
	// A blob's file is its bytes, which the digest in its name checks. The ledger can
	// then keep that file.
	prefix = "stored-"

	// Life is how long a blob is kept after anything last named it.
	Life = 30 * time.Second
	// trialLife is the same for its preparation, which holds the pages of two zones.
	trialLife = 3 * remindEvery
	// A write that has failed is tried again after half a second, and a second more for each 20 MB.
	// Each try may fill the disk for a moment, and the ledger needs the room in between.
	rewriteAfter, rewriteAfterPerByte = 500 * time.Millisecond, 50 * time.Nanosecond
	// supplyPerByte is about what one core takes to encode a batch.
	supplyPerByte = 20 * time.Nanosecond
	// remindEvery is how often the other replicas are told that a blob is still needed.
	remindEvery = time.Second
	// RefetchAfter is how long a download may be silent. A small one has no later chunk to show that its only one was lost.
	RefetchAfter = 300 * time.Millisecond
)

// Config is what a [Store] needs of its replica.
type Config struct {
	Env     core.Env
	FS      disk.FS
	Fetcher *fetch.Fetcher

	AskEvery time.Duration // how often the replicas are asked to store a blob, while one in touch lacks it

	Now        func() time.Time   // the time of the replica's present step
	Top        func() *ledger.Tip // of the chain, on which a batch is prepared
	Neighbours func() []core.Peer // the other replicas in touch, in a list that the store may change
	Audience   func() []core.Peer // the replicas that are asked to store a blob
}

// A Store is the blobs of one replica. It is a deterministic part of a [core.Machine].
type Store struct {
	config Config
	all    []*Blob // each digest at most once
}

// A Blob is one that the store has, or wants.
type Blob struct {
	digest   cosign.Digest // of data
	data     []byte        // nil while it is fetched
	durable  bool          // its file is synced
	failure  error         // of its last write
	putOff   bool          // the gate has examined it in vain, since too few replicas had it
	batch    *ledger.Batch // nil until it has been prepared
	work     *work         // nil unless that is under way
	refresh  *work         // nil unless it is being prepared on a later tip
	retryAt  time.Time     // of the fetch or the write
	named    time.Time     // when anything last needed it
	remindAt time.Time     // when the other replicas are next asked to store it
	since    time.Time     // when it was first named
	askers   []core.Peer   // wait to hear that it is stored

	others map[core.Peer]report
}

// work is the writing of a blob and its preparation as a batch. That is done in
// the background, so that statements go on meanwhile, and its own is not slow.
type work struct {
	job   *disk.Job     // fills in the rest
	err   error         // nil if the file was written and synced
	batch *ledger.Batch // the prepared batch, if it could be made
}

// Data returns the blob's bytes, or nil while they are fetched.
func (it *Blob) Data() []byte { return it.data }

// Durable reports whether the blob's file is synced.
func (it *Blob) Durable() bool { return it.durable }

// Tried reports whether a write of the blob has ended. A replica whose disk refuses it still has it in memory.
func (it *Blob) Tried() bool { return it.durable || it.failure != nil }

// Hurry lets the next [Store.Fetch] ask again at once. It is for a blob whose bytes have not come.
func (it *Blob) Hurry() { it.retryAt = time.Time{} }

func (it *Blob) file() string { return FileName(it.digest) }

// FileName returns the name of the file that has the blob d.
func FileName(d cosign.Digest) string { return prefix + hex.EncodeToString(d.Root[:]) }

// Open reads the blobs that a folder has, and removes the damaged ones.
func Open(c Config) (*Store, error) {
	fs := c.FS
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	store := &Store{config: c}
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		data, err := disk.ReadFile(fs, name)
		if err != nil {
			return nil, fmt.Errorf("reading a stored change: %w", err)
		}
		if d := cosign.DigestOf(data); FileName(d) == name {
			store.Put(d, data).durable = true
		} else if err := fs.Remove(name); err != nil { // if it is needed, it is fetched again
			c.Env.Log.Warn("cannot remove a damaged file", "error", err)
		}
	}
	// A process that was killed before its sync can leave names that a power cut would take.
	if len(store.all) > 0 && fs.Sync() != nil {
		for _, it := range store.all {
			it.durable = false
		}
	}
	return store, nil
}

// Find returns the blob d, or nil if nothing has named it lately.
func (s *Store) Find(d cosign.Digest) *Blob {
	if i := slices.IndexFunc(s.all, func(it *Blob) bool { return it.digest == d }); i >= 0 {
		return s.all[i]
	}
	return nil
}

// Get returns the bytes of the blob d, or nil.
func (s *Store) Get(d cosign.Digest) []byte {
	if it := s.Find(d); it != nil {
		return it.data
	}
	return nil
}

// Name returns the blob d, new if need be, and keeps it for a while longer.
func (s *Store) Name(d cosign.Digest) *Blob {
	it, now := s.Find(d), s.config.Env.Clock.Now()
	if it == nil {
		it = &Blob{digest: d, since: now, others: map[core.Peer]report{}}
		s.all = append(s.all, it)
	}
	it.named = now
	return it
}

// Put is like [Store.Name], for a caller that has the bytes.
func (s *Store) Put(d cosign.Digest, data []byte) *Blob {
	it := s.Name(d)
	if it.data == nil {
		it.data, it.retryAt = data, time.Time{}
	}
	return it
}

// Fetch makes sure that d is in the store or on its way.
func (s *Store) Fetch(d cosign.Digest, number uint64, from func() []core.Peer) *Blob {
	it := s.Name(d)
	if now := s.config.Env.Clock.Now(); it.data == nil && d.Size > 0 && !now.Before(it.retryAt) {
		it.retryAt = now.Add(RefetchAfter)
		s.config.Fetcher.Fetch(d, number, from())
		if d.Size <= cosign.ChunkSize {
			s.config.Fetcher.Retry(d, RefetchAfter)
		}
	}
	return it
}

// Failure returns the error of any blob whose last write failed.
func (s *Store) Failure() error {
	for _, it := range s.all {
		if it.failure != nil {
			return it.failure
		}
	}
	return nil
}

func (it *Blob) isMissingZone() bool { return it.data == nil && it.digest.Size > pages.Large }

// LacksZone reports whether a blob of the size of a zone is named, and its bytes have not come.
func (s *Store) LacksZone() bool { return slices.ContainsFunc(s.all, (*Blob).isMissingZone) }

// AwaitSupply stops the fetching of such blobs until [Store.Supply], or for as long as it may take to encode them.
func (s *Store) AwaitSupply() {
	for _, it := range s.all {
		if it.isMissingZone() {
			it.retryAt = s.config.Env.Clock.Now().Add(time.Duration(it.digest.Size) * supplyPerByte)
			s.config.Fetcher.Drop(it.digest)
		}
	}
}

// Supply ends the fetching of the blob d, if that is under way, and lets that of others go on. data must have that digest.
func (s *Store) Supply(d cosign.Digest, data []byte) {
	if it := s.Find(d); it != nil && it.data == nil {
		s.Put(d, data)
		s.config.Fetcher.Drop(d)
	}
	for _, it := range s.all {
		if it.isMissingZone() {
			it.retryAt = time.Time{}
		}
	}
}

// Tend takes in what has been fetched, and writes what has been taken in.
// It reports whether the bytes of any blob have come, and whether any write has ended.
func (s *Store) Tend() (fetched, written bool) {
	now := s.config.Now()
	for _, it := range s.all {
		if it.data == nil {
			it.data = s.config.Fetcher.Get(it.digest)
			if it.data == nil {
				continue
			}
			it.retryAt = time.Time{}
			fetched = true
		}
		if !it.durable && it.work == nil && !now.Before(it.retryAt) {
			s.write(it, s.config.Top())
		}
		if w := it.work; w != nil && w.job.Done() {
			it.durable = w.err == nil
			it.failure = w.err
			it.batch = w.batch
			it.work = nil
			written = true
			it.retryAt = now.Add(rewriteAfter + time.Duration(len(it.data))*rewriteAfterPerByte)
		}
		if it.Tried() && len(it.askers) > 0 {
			s.config.Env.Net.Send(&wire.Stored{Digest: it.digest, Unsaved: !it.durable}, it.askers...)
			it.askers = nil
		}
		it.collect()
	}
	return fetched, written
}

// write saves a blob, and prepares it unless the zone is in pages, or would be. There each trial can take as much room as the zone, so it waits for its turn.
func (s *Store) write(it *Blob, on *ledger.Tip) {
	core.Assert(it.data != nil && it.work == nil, "a blob is written once it has come, and by one job at a time")
	w := &work{batch: it.batch}
	file := it.file()
	data := it.data
	d := it.digest
	it.work = w
	s.config.Env.Work.Expect(core.Long)
	w.job = s.config.FS.Background(func() {
		defer core.MustStillBe(d, data)
		w.err = disk.MustLeave(s.config.FS, len(data), min(len(data), pages.Large)) // for its pages, and for the statements after it
		if w.err == nil {
			w.err = disk.WriteFile(s.config.FS, file, data)
		}
		if on.Snapshot.Large() || len(data) > pages.Large {
			return
		} else if w.err == nil {
			w.batch = new(on.Prepare(data))
			w.batch.File = file
		} else if w.batch == nil {
			w.batch = new(on.Prepare(data)) // or its statement would do all that on the machine's thread
		}
	})
}

// Sweep removes the blobs that nothing has named for their [Life]. Before it removes a file, it has syncLedger make
// the ledger's copy durable, and keeps the blob if that reports false.
func (s *Store) Sweep(syncLedger func() bool) {
	now := s.config.Now()
	s.all = slices.DeleteFunc(s.all, func(it *Blob) bool {
		if now.Sub(it.named) <= Life || it.work != nil {
			return false
		}
		return it.data == nil || syncLedger() && s.config.FS.Remove(it.file()) == nil
	})
}
