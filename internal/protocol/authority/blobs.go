package authority

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

const (
	// A blob's file is its bytes, which the digest in its name checks. The ledger can
	// then keep that file.
	blobPrefix = "stored-"

	// blobLife is how long a blob is kept after anything last named it.
	blobLife = 30 * time.Second
	// trialLife is the same for its preparation, which holds the pages of two zones.
	trialLife = 3 * remindEvery
	// A write that has failed is tried again after half a second, and a second more for each 20 MB.
	// Each try may fill the disk for a moment, and the ledger needs the room in between.
	rewriteAfter, rewriteAfterPerByte = 500 * time.Millisecond, 50 * time.Nanosecond
	// remindEvery is how often the other replicas are told that a blob is still needed.
	remindEvery = time.Second
	// refetchAfter is how long a download may be silent. A small one has no later chunk to show that its only one was lost.
	refetchAfter = 300 * time.Millisecond
)

// A blobStore keeps on disk the large changes, the rosters and the orders, which plans name only by digest.
// A blob stays while anything names it: a request, the gate, the backlog, the plan or the orders.
type blobStore struct {
	env     core.Env
	fs      disk.FS
	fetcher *fetch.Fetcher
	all     []*blob // each digest at most once
	lacking bool    // a change that waits is still being fetched
}

type blob struct {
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

	others map[core.Peer]custody
}

// work is the writing of a blob and its preparation as a batch. That is done in
// the background, so that statements go on meanwhile, and its own is not slow.
type work struct {
	job   *disk.Job     // fills in the rest
	err   error         // nil if the file was written and synced
	batch *ledger.Batch // the prepared batch, if it could be made
}

// store writes a blob, and prepares it unless the zone is in pages, or would be. There each trial can take as much room as the zone, so it waits for its turn.
func (s *blobStore) store(it *blob, on *ledger.Tip) {
	w, file, data, d := &work{batch: it.batch}, it.file(), it.data, it.digest
	it.work = w
	s.env.Work.Expect(core.Long)
	w.job = s.fs.Background(func() {
		defer core.MustStillBe(d, data)
		if w.err = disk.WriteFile(s.fs, file, data); on.Snapshot.Large() || len(data) > pages.Large {
			return
		} else if w.err == nil {
			w.batch = new(on.Prepare(data))
			w.batch.File = file
		} else if w.batch == nil {
			w.batch = new(on.Prepare(data)) // or its statement would do all that on the machine's thread
		}
	})
}

// failure returns the error of any blob whose last write failed.
func (s *blobStore) failure() error {
	for _, it := range s.all {
		if it.failure != nil {
			return it.failure
		}
	}
	return nil
}

// prepared returns the batch d, if that has been done.
func (s *blobStore) prepared(d cosign.Digest) (ledger.Batch, bool) {
	for _, it := range s.all {
		if it.digest == d && it.batch != nil {
			return *it.batch, true
		}
	}
	return ledger.Batch{}, false
}

// tried reports whether a write of the blob has ended. A replica whose disk refuses it still has it in memory.
func (it *blob) tried() bool { return it.durable || it.failure != nil }

func (it *blob) file() string { return storedName(it.digest) }

func storedName(d cosign.Digest) string { return blobPrefix + hex.EncodeToString(d.Root[:]) }

func openBlobs(env core.Env, fs disk.FS, s *fetch.Fetcher) (*blobStore, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	store := &blobStore{env: env, fs: fs, fetcher: s}
	for _, name := range names {
		if !strings.HasPrefix(name, blobPrefix) {
			continue
		}
		data, err := disk.ReadFile(fs, name)
		if err != nil {
			return nil, fmt.Errorf("reading a stored change: %w", err)
		}
		if d := cosign.DigestOf(data); storedName(d) == name {
			store.put(d, data).durable = true
		} else if err := fs.Remove(name); err != nil { // if it is needed, it is fetched again
			env.Log.Warn("cannot remove a damaged file", "error", err)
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

func (s *blobStore) find(d cosign.Digest) *blob {
	if i := slices.IndexFunc(s.all, func(it *blob) bool { return it.digest == d }); i >= 0 {
		return s.all[i]
	}
	return nil
}

func (s *blobStore) get(d cosign.Digest) []byte {
	if it := s.find(d); it != nil {
		return it.data
	}
	return nil
}

// name returns the blob d, new if need be, and keeps it for a while longer.
func (s *blobStore) name(d cosign.Digest) *blob {
	it, now := s.find(d), s.env.Clock.Now()
	if it == nil {
		it = &blob{digest: d, since: now, others: map[core.Peer]custody{}}
		s.all = append(s.all, it)
	}
	it.named = now
	return it
}

// put is like name, for a caller that has the bytes.
func (s *blobStore) put(d cosign.Digest, data []byte) *blob {
	it := s.name(d)
	if it.data == nil {
		it.data, it.retryAt = data, time.Time{}
	}
	return it
}

// fetch makes sure that d is in the store or on its way.
func (s *blobStore) fetch(d cosign.Digest, number uint64, from func() []core.Peer) *blob {
	it := s.name(d)
	if now := s.env.Clock.Now(); it.data == nil && d.Size > 0 && !now.Before(it.retryAt) {
		it.retryAt = now.Add(refetchAfter)
		if s.fetcher.Fetch(d, number, from()); d.Size <= cosign.ChunkSize {
			s.fetcher.Retry(d, refetchAfter)
		}
	}
	return it
}

// onStore fetches d from another replica, and tells it once that is on disk.
func (r *Replica) onStore(from core.Peer, d cosign.Digest) {
	if d.Size == 0 || d.Size > snapshot.MaxLimit.Batch() {
		return
	}
	it := r.blobs.name(d)
	if first := r.zone; it.data == nil && first != nil && first.entry.Stored == d {
		it.data = first.data
	}
	r.blobs.fetch(d, 0, func() []core.Peer { return r.sourcesFrom(from) })
	if !slices.Contains(it.askers, from) {
		it.askers = append(it.askers, from)
	}
	if it.data == nil {
		r.env.Net.Send(&wire.NotStored{Digest: d}, from)
	}
}

// IsFetchingZone reports whether the replica has been asked to store a blob of the size of a zone, and lacks it.
func (r *Replica) IsFetchingZone() bool {
	return slices.ContainsFunc(r.blobs.all, func(it *blob) bool { return it.data == nil && it.digest.Size > pages.Large })
}

// Supply ends the fetching of the blob d, if that is under way. data must have that digest.
func (r *Replica) Supply(d cosign.Digest, data []byte) {
	if it := r.blobs.find(d); it != nil && it.data == nil {
		r.blobs.put(d, data)
		r.fetcher.Drop(d)
	}
}

// receiveStored takes in what has been fetched, and writes what has been taken in.
func (r *Replica) receiveStored() {
	for _, it := range r.blobs.all {
		if it.data == nil {
			if it.data = r.fetcher.Get(it.digest); it.data == nil {
				continue
			}
			it.retryAt, r.choresAt = time.Time{}, time.Time{}
		}
		if !it.durable && it.work == nil && !r.now.Before(it.retryAt) {
			r.blobs.store(it, r.top())
		}
		if w := it.work; w != nil && w.job.Done() {
			it.durable, it.failure, it.batch, it.work, r.inbox.sweepAt = w.err == nil, w.err, w.batch, nil, r.now
			it.retryAt = r.now.Add(rewriteAfter + time.Duration(len(it.data))*rewriteAfterPerByte)
		}
		if it.tried() && len(it.askers) > 0 {
			r.env.Net.Send(&wire.Stored{Digest: it.digest, Unsaved: !it.durable}, it.askers...)
			it.askers = nil
		}
		it.collect()
	}
}

// tendBlobs fetches all that waits to be published, and clears away what nothing names.
func (r *Replica) tendBlobs() {
	s := &r.standby
	r.blobs.lacking = false
	if r.backlog.StoredBytes > 0 {
		for _, c := range r.backlog.Waiting() {
			if c.IsBatch() && r.blobs.fetch(c.Stored, 0, r.neighbours).data == nil {
				r.blobs.lacking = true
			}
		}
	}
	if s.leftovers != nil {
		for _, c := range s.leftovers.Changes {
			if r.blobs.get(c.Stored) != nil {
				r.blobs.name(c.Stored)
			}
		}
	}
	r.refreshNext()
	if r.gather(s.plan, s.leader); r.orders().Proposal != nil {
		file := r.orders().Proposal.File
		r.blobs.fetch(file, 0, func() []core.Peer {
			return append(r.neighbours(), escrow.Draw(r.env.Rand, r.seals.Panel(r.head.Roster, file))...)
		})
	}
	for _, a := range r.orders().Annexes {
		if a.Until >= r.expired() {
			r.blobs.fetch(a.File, 0, r.neighbours)
		}
	}
	if r.leading != nil {
		for _, d := range r.leading.desk.gate.Batches() {
			if r.blobs.get(d) != nil {
				r.spread(r.blobs.name(d))
			}
		}
	}
	maps.DeleteFunc(s.payloads, func(_ cosign.Digest, p *payloadBytes) bool {
		return r.now.Sub(p.named) > restampEvery && r.claim == nil && s.coming == nil
	})
	for _, it := range r.blobs.all {
		if r.now.Sub(it.named) > trialLife {
			it.batch = nil
		}
	}
	if !r.Serving() {
		return // the others may have plans that name more
	}
	r.blobs.all = slices.DeleteFunc(r.blobs.all, func(it *blob) bool {
		// The ledger's copy must be durable before this one goes.
		return r.now.Sub(it.named) > blobLife && it.work == nil &&
			(it.data == nil || r.ledger.Presync() && r.syncLedger() == nil && r.config.FS.Remove(it.file()) == nil)
	})
}
