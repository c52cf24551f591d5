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
	// A write that has failed is tried again after half a second, and a second more for each 20 MB.
	// Each try may fill the disk for a moment, and the ledger needs the room in between.
	rewriteAfter, rewriteAfterPerByte = 500 * time.Millisecond, 50 * time.Nanosecond
	// remindEvery is how often the other replicas are told that a blob is still needed.
	remindEvery = time.Second
	// abandonAfter is how long a leader must have asked for a change, with no replica saying that it has it.
	// It is deniedFor if every other replica says all that time that it has not.
	abandonAfter = 30 * time.Second
	deniedFor    = 3 * remindEvery
)

// A blobStore keeps on disk the large changes and rosters that the replicated state names only
// by digest. In the replicated log they would hold up every statement behind them
// for as long as they took to copy.
//
// A blob stays while anything names it: a request, the gate, an entry of the log or the state.
type blobStore struct {
	env      core.Env
	fs       disk.FS
	fetcher  *fetch.Fetcher
	all      []*blob // each digest at most once
	lacking  bool    // something that the replicated state names is still being fetched
	complete bool    // the replica has caught up, and all that the state names is on its disk, or nowhere
	nowhere  bool    // see [Replica.isNowhere]
}

type blob struct {
	digest   cosign.Digest // of data
	data     []byte        // nil while it is fetched
	durable  bool          // its file is synced
	failure  error         // of its last write
	batch    *ledger.Batch // nil until it has been prepared
	work     *work         // nil unless that is under way
	retryAt  time.Time     // of the fetch or the write
	named    time.Time     // when anything last needed it
	remindAt time.Time     // when the other replicas are next asked to store it
	offered  time.Time     // when one last said that it has it, or this one last had no reason to ask
	askers   []core.Peer   // wait to hear that it is durable

	denied map[core.Peer]time.Time // when each other replica last said that it lacks it
}

// work is the writing of a blob and its preparation as a batch. That is done in
// the background, so that statements go on meanwhile, and its own is not slow.
type work struct {
	job   *disk.Job     // fills in the rest
	err   error         // nil if the file was written and synced
	batch *ledger.Batch // the prepared batch, if it could be made
}

func (s *blobStore) store(it *blob, on *ledger.Tip) {
	w, file, data := new(work), it.file(), it.data
	it.work = w
	s.env.Work.Expect(core.Long)
	w.job = s.fs.Background(func() {
		if w.err = disk.WriteFile(s.fs, file, data); w.err == nil {
			w.batch = new(on.Prepare(data))
			w.batch.File = file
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
		it = &blob{digest: d, offered: now, denied: map[core.Peer]time.Time{}}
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
	r.blobs.fetch(d, 0, func() []core.Peer {
		return append([]core.Peer{from}, slices.DeleteFunc(r.neighbours(), func(p core.Peer) bool { return p == from })...)
	})
	if !slices.Contains(it.askers, from) {
		it.askers = append(it.askers, from)
	}
	if it.data == nil {
		r.env.Net.Send(&wire.NotStored{Digest: d}, from)
	}
}

func (r *Replica) onNotStored(from core.Peer, d cosign.Digest) {
	if it := r.blobs.find(d); it != nil && it.data == nil {
		it.denied[from] = r.now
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
			it.durable, it.failure, it.batch, it.work, r.tendAt = w.err == nil, w.err, w.batch, nil, r.now
			it.retryAt = r.now.Add(rewriteAfter + time.Duration(len(it.data))*rewriteAfterPerByte)
		}
		if it.durable && len(it.askers) > 0 {
			r.env.Net.Send(&wire.Stored{Digest: it.digest}, it.askers...)
			it.askers = nil
		}
	}
}

// tendBlobs fetches all that the replicated state names, and clears away the rest.
func (r *Replica) tendBlobs() {
	r.blobs.lacking, r.blobs.complete = false, r.log.CaughtUp()
	need := func(d cosign.Digest, number uint64) {
		from := r.sources
		if number == 0 {
			from = r.neighbours
		}
		if d.Size > 0 {
			it := r.blobs.fetch(d, number, from)
			r.blobs.lacking, r.blobs.complete = r.blobs.lacking || it.data == nil, r.blobs.complete && it.durable
		}
	}
	if r.state.StoredBytes > 0 {
		for i, c := range r.state.Backlog {
			if need(c.Stored, 0); c.Stored.Size > 0 && r.isLost(c.Stored) {
				r.abandon(i)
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
	r.blobs.nowhere = false
	if p, complete := r.state.Proposed, r.blobs.complete; p != nil {
		if need(p.File, 0); r.isNowhere(p.File) {
			r.blobs.nowhere, r.blobs.complete = true, complete
		}
	}
	r.keepComing()
	if !r.log.CaughtUp() || !r.Serving() || r.log.Leader() == "" {
		return // the others may have entries that name more
	}
	r.blobs.all = slices.DeleteFunc(r.blobs.all, func(it *blob) bool {
		// The ledger's copy must be durable before this one goes.
		return r.now.Sub(it.named) > blobLife && it.work == nil &&
			(it.data == nil || r.ledger.Presync() && r.syncLedger() == nil && r.config.FS.Remove(it.file()) == nil)
	})
}

// keepComing keeps the blobs that are on their way into the replicated state, here and on the other replicas.
func (r *Replica) keepComing() {
	if len(r.blobs.all) == 0 {
		return
	}
	for _, q := range r.requests {
		if q.data != nil {
			r.remind(r.blobs.put(q.digest, q.data))
		}
	}
	if r.leading != nil {
		for _, d := range r.leading.gate.Batches() {
			if r.blobs.get(d) != nil {
				r.remind(r.blobs.name(d))
			}
		}
	}
	for _, data := range r.log.Unapplied() {
		switch entry, _ := fsm.Decode(data); e := entry.(type) {
		case *fsm.Change:
			if e.IsBatch() {
				r.blobs.name(e.Stored)
			}
		case *fsm.Proposed:
			r.blobs.name(e.File)
		}
	}
}

// remind asks the other replicas to store a blob. Each answers if it has it.
func (r *Replica) remind(it *blob) {
	if !r.now.Before(it.remindAt) {
		it.remindAt = r.now.Add(remindEvery)
		r.env.Net.Send(&wire.Store{Digest: it.digest}, r.others...)
	}
}

// isNowhere reports whether a proposed roster has been missing for [abandonAfter], and every replica in touch has said since that it lacks it.
// That is no reason to keep a replica from voting. The proposal stays, for it may have been confirmed, and its keepers be away.
func (r *Replica) isNowhere(d cosign.Digest) bool {
	it := r.blobs.name(d)
	if it.data != nil || r.now.Sub(it.offered) < abandonAfter || r.log.Leader() == "" {
		return false
	}
	r.remind(it)
	return !slices.ContainsFunc(r.neighbours(), func(p core.Peer) bool { return !it.denied[p].After(it.offered) })
}

// isLost reports whether this replica has led for [abandonAfter] without d, and no other has offered it.
// A leader hears a majority, and a majority stored d. So that takes a lost disk and a silent replica at least.
// If none is silent, there is nobody to wait for.
func (r *Replica) isLost(d cosign.Digest) bool {
	it := r.blobs.name(d)
	if r.leading == nil || it.data != nil {
		it.offered = r.now
		return false
	}
	if it.offered.Before(r.leading.since) {
		it.offered = r.leading.since // the entry may have waited in its log since long before
	}
	wait := deniedFor
	if slices.ContainsFunc(r.others, func(p core.Peer) bool { return r.now.Sub(it.denied[p]) > 2*remindEvery }) {
		wait = abandonAfter
	}
	if r.remind(it); r.now.Sub(it.offered) <= wait {
		return false
	}
	it.offered = r.now
	return true
}

// abandon gives up on a change in the backlog, which would hold up every later one for ever. It was never
// confirmed, and its sender sends it again. The later ones were judged with it, and go too.
func (r *Replica) abandon(i int) {
	if gone := r.state.Foresee(r.leading.proposed)[i:]; r.drop(gone) {
		r.env.Log.Error("a waiting change is dropped with those after it, because no replica in touch has all of it: submit them again",
			"id", hex.EncodeToString(gone[0].ID[:]), "changes", len(gone))
	}
}
