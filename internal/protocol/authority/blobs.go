package authority

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A blob's file is its bytes, which the digest in its name checks. The ledger can
	// then keep that file.
	blobPrefix = "stored-"

	// blobLife is how long a blob is kept after anything last named it.
	blobLife = 30 * time.Second
	// abandonAfter is how long every replica must have failed to supply a change.
	abandonAfter = time.Minute
)

// A blobStore keeps on disk the large changes and rosters that the replicated state names only
// by digest. In the replicated log they would hold up every statement behind them
// for as long as they took to copy.
type blobStore struct {
	env     core.Env
	fs      disk.FS
	fetcher *fetch.Fetcher
	all     []*blob // each digest at most once
	lacking bool    // something that the replicated state names is still being fetched
}

type blob struct {
	digest  cosign.Digest // of data
	data    []byte        // nil while it is fetched
	durable bool          // its file is synced
	batch   *ledger.Batch // nil until it has been prepared
	work    *work         // nil unless that is under way
	retryAt time.Time     // of the fetch or the write
	named   time.Time     // when anything last needed it
	sought  time.Time     // since when all other replicas have been there to ask
	askers  []core.Peer   // wait to hear that it is durable
}

// work is the writing of a blob and its preparation as a batch. That is done in
// the background, so that statements go on meanwhile, and its own is not slow.
type work struct {
	job     *disk.Job     // fills in the rest
	durable bool          // the file was written and synced
	batch   *ledger.Batch // the prepared batch, if it could be made
}

func (s *blobStore) store(it *blob, on *ledger.Tip) {
	w, file, data := new(work), it.file(), it.data
	it.work = w
	s.env.Work.Expect(core.Long)
	w.job = s.fs.Background(func() {
		if w.durable = disk.WriteFile(s.fs, file, data) == nil; w.durable {
			w.batch = new(on.Prepare(data))
			w.batch.File = file
		}
	})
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

func (it *blob) file() string { return blobPrefix + hex.EncodeToString(it.digest.Root[:]) }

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
		it := &blob{digest: cosign.DigestOf(data), data: data, durable: true, named: env.Clock.Now()}
		if it.file() == name {
			store.all = append(store.all, it)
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

func (s *blobStore) get(d cosign.Digest) []byte {
	for _, it := range s.all {
		if it.digest == d {
			return it.data
		}
	}
	return nil
}

// name returns the blob d, new if need be, and keeps it for a while longer.
func (s *blobStore) name(d cosign.Digest) *blob {
	i := slices.IndexFunc(s.all, func(it *blob) bool { return it.digest == d })
	if i < 0 {
		i, s.all = len(s.all), append(s.all, &blob{digest: d})
	}
	s.all[i].named = s.env.Clock.Now()
	return s.all[i]
}

// fetch makes sure that d is in the store or on its way.
func (s *blobStore) fetch(d cosign.Digest, number uint64, from func() []core.Peer) *blob {
	it := s.name(d)
	if now := s.env.Clock.Now(); it.data == nil && d.Size > 0 && !now.Before(it.retryAt) {
		it.retryAt = now.Add(500 * time.Millisecond)
		s.fetcher.Fetch(d, number, from())
	}
	return it
}

// onStore fetches d from another replica, and tells it once that is on disk.
func (r *Replica) onStore(from core.Peer, d cosign.Digest) {
	if d.Size == 0 || d.Size > cosign.MaxBatch {
		return
	}
	it := r.blobs.name(d)
	if first := r.zone; it.data == nil && len(first) == d.Size && cosign.DigestOf(first) == d {
		it.data = first
	}
	r.blobs.fetch(d, 0, func() []core.Peer { return []core.Peer{from} })
	if !slices.Contains(it.askers, from) {
		it.askers = append(it.askers, from)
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
			it.retryAt = r.now.Add(500 * time.Millisecond)
			r.blobs.store(it, r.top())
		}
		if w := it.work; w != nil && w.job.Done() {
			it.durable, it.batch, it.work, r.tendAt = w.durable, w.batch, nil, r.now
		}
		if it.durable && len(it.askers) > 0 {
			r.env.Net.Send(&wire.Stored{Digest: it.digest}, it.askers...)
			it.askers = nil
		}
	}
}

// tendBlobs fetches all that the replicated state names, and clears away the rest.
func (r *Replica) tendBlobs() {
	r.blobs.lacking = false
	need := func(d cosign.Digest, number uint64) {
		from := r.sources
		if number == 0 {
			from = r.neighbours
		}
		if d.Size > 0 && r.blobs.fetch(d, number, from).data == nil {
			r.blobs.lacking = true
		}
	}
	if r.state.StoredBytes > 0 {
		for _, c := range r.state.Backlog {
			if need(c.Stored, 0); c.Stored.Size > 0 && r.leading != nil {
				r.abandonIfLost(c)
			}
		}
	}
	for _, s := range r.state.Open {
		for _, c := range s.Batch {
			need(c.Stored, s.Number)
		}
		if s.Number == r.top().Number+1 {
			// Witnesses know the payload only by the statement's own digests.
			if parsed, err := cosign.ParseStatement(s.Bytes); err == nil && s != r.unfit {
				need(parsed.Batch, s.Number)
				if s.Tick == 0 {
					need(parsed.Changes, s.Number)
				}
			}
		}
	}
	if p := r.state.Proposed; p != nil {
		need(p.File, 0)
	}
	if !r.log.CaughtUp() {
		return // the replicated state may be about to name more
	}
	r.blobs.all = slices.DeleteFunc(r.blobs.all, func(it *blob) bool {
		// The ledger's copy must be durable before this one goes.
		return r.now.Sub(it.named) > blobLife && it.work == nil &&
			(it.data == nil || r.ledger.Presync() && r.ledger.Sync() == nil && r.config.FS.Remove(it.file()) == nil)
	})
}

// abandonIfLost gives up on a change that no replica has any more, which takes the
// loss of a majority of the disks. It would hold up every later change for ever.
func (r *Replica) abandonIfLost(c *fsm.Change) {
	it := r.blobs.name(c.Stored)
	if it.data != nil || it.sought.IsZero() || len(r.log.Neighbours()) < len(r.others) {
		it.sought = r.now
	}
	// A slow copy gets ten seconds more for each megabyte.
	if r.now.Sub(it.sought) > abandonAfter+time.Duration(c.Stored.Size)*10*time.Microsecond && r.propose(&fsm.Abandon{Seq: c.Seq}) {
		r.env.Log.Error("an acknowledged change was lost with the replicas' disks: submit it again", "id", hex.EncodeToString(c.ID[:]))
		it.sought = r.now
	}
}
