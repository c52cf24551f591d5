package authority

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/agenda"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// An item's file is its bytes, which the digest in its name checks. The ledger can
	// then keep that file.
	shelfPrefix = "stored-"

	// shelfLife is how long an item is kept after anything last named it.
	shelfLife = 30 * time.Second
	// abandonAfter is how long every replica must have failed to supply a change.
	abandonAfter = time.Minute
)

// A shelf keeps on disk the large changes and rosters that the agenda names only
// by digest. In the replicated log they would hold up every statement behind them
// for as long as they took to copy.
type shelf struct {
	env     core.Env
	fs      disk.FS
	fetcher *fetch.Fetcher
	items   []*item
	lacking bool // something that the agenda names is still being fetched
}

type item struct {
	digest  cosign.Digest
	data    []byte // nil while it is fetched
	durable bool
	batch   *ledger.Batch // nil until it has been prepared
	work    *work         // nil unless that is under way
	retryAt time.Time     // of the fetch or the write
	named   time.Time
	sought  time.Time   // since when all other replicas have been there to ask
	askers  []core.Peer // wait to hear that it is durable
}

// work is the writing of an item and its preparation as a batch. That is done in
// the background, so that statements go on meanwhile, and its own is not slow.
type work struct {
	job     *disk.Job // fills in the rest
	durable bool
	batch   *ledger.Batch
}

func (s *shelf) store(it *item, on *ledger.Tip) {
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
func (s *shelf) prepared(d cosign.Digest) (ledger.Batch, bool) {
	for _, it := range s.items {
		if it.digest == d && it.batch != nil {
			return *it.batch, true
		}
	}
	return ledger.Batch{}, false
}

func (it *item) file() string { return shelfPrefix + hex.EncodeToString(it.digest.Root[:]) }

func openShelf(env core.Env, fs disk.FS, s *fetch.Fetcher) (*shelf, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	sh := &shelf{env: env, fs: fs, fetcher: s}
	for _, name := range names {
		if !strings.HasPrefix(name, shelfPrefix) {
			continue
		}
		data, err := disk.ReadFile(fs, name)
		if err != nil {
			return nil, fmt.Errorf("reading a stored change: %w", err)
		}
		it := &item{digest: cosign.DigestOf(data), data: data, durable: true, named: env.Clock.Now()}
		if it.file() == name {
			sh.items = append(sh.items, it)
		} else if err := fs.Remove(name); err != nil { // if it is needed, it is fetched again
			env.Log.Warn("cannot remove a damaged file", "error", err)
		}
	}
	// A process that was killed before its sync can leave names that a power cut would take.
	if len(sh.items) > 0 && fs.Sync() != nil {
		for _, it := range sh.items {
			it.durable = false
		}
	}
	return sh, nil
}

func (s *shelf) get(d cosign.Digest) []byte {
	for _, it := range s.items {
		if it.digest == d {
			return it.data
		}
	}
	return nil
}

// name returns the item d, new if need be, and keeps it for a while longer.
func (s *shelf) name(d cosign.Digest) *item {
	i := slices.IndexFunc(s.items, func(it *item) bool { return it.digest == d })
	if i < 0 {
		i, s.items = len(s.items), append(s.items, &item{digest: d})
	}
	s.items[i].named = s.env.Clock.Now()
	return s.items[i]
}

// fetch makes sure that d is on the shelf or on its way.
func (s *shelf) fetch(d cosign.Digest, number uint64, from func() []core.Peer) *item {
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
	it := r.shelf.name(d)
	if first := r.zone; it.data == nil && len(first) == d.Size && cosign.DigestOf(first) == d {
		it.data = first
	}
	r.shelf.fetch(d, 0, func() []core.Peer { return []core.Peer{from} })
	if !slices.Contains(it.askers, from) {
		it.askers = append(it.askers, from)
	}
}

// receiveStored takes in what has been fetched, and writes what has been taken in.
func (r *Replica) receiveStored() {
	for _, it := range r.shelf.items {
		if it.data == nil {
			if it.data = r.fetcher.Get(it.digest); it.data == nil {
				continue
			}
			it.retryAt, r.choresAt = time.Time{}, time.Time{}
		}
		if !it.durable && it.work == nil && !r.now.Before(it.retryAt) {
			it.retryAt = r.now.Add(500 * time.Millisecond)
			r.shelf.store(it, r.top())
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

// tendShelf fetches all that the agenda names, and clears away the rest.
func (r *Replica) tendShelf() {
	r.shelf.lacking = false
	need := func(d cosign.Digest, number uint64) {
		from := r.sources
		if number == 0 {
			from = r.neighbours
		}
		if d.Size > 0 && r.shelf.fetch(d, number, from).data == nil {
			r.shelf.lacking = true
		}
	}
	if r.agenda.StoredBytes > 0 {
		for _, c := range r.agenda.Backlog {
			if need(c.Stored, 0); c.Stored.Size > 0 && r.reign != nil {
				r.abandonIfLost(c)
			}
		}
	}
	for _, s := range r.agenda.Open {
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
	if p := r.agenda.Proposed; p != nil {
		need(p.File, 0)
	}
	if !r.log.CaughtUp() {
		return // the agenda may be about to name more
	}
	r.shelf.items = slices.DeleteFunc(r.shelf.items, func(it *item) bool {
		// The ledger's copy must be durable before this one goes.
		return r.now.Sub(it.named) > shelfLife && it.work == nil &&
			(it.data == nil || r.ledger.Presync() && r.ledger.Sync() == nil && r.config.FS.Remove(it.file()) == nil)
	})
}

// abandonIfLost gives up on a change that no replica has any more, which takes the
// loss of a majority of the disks. It would hold up every later change for ever.
func (r *Replica) abandonIfLost(c *agenda.Change) {
	it := r.shelf.name(c.Stored)
	if it.data != nil || it.sought.IsZero() || len(r.log.Neighbours()) < len(r.others) {
		it.sought = r.now
	}
	// A slow copy gets ten seconds more for each megabyte.
	if r.now.Sub(it.sought) > abandonAfter+time.Duration(c.Stored.Size)*10*time.Microsecond && r.propose(&agenda.Abandon{Seq: c.Seq}) {
		r.env.Log.Error("an acknowledged change was lost with the replicas' disks: submit it again", "id", hex.EncodeToString(c.ID[:]))
		it.sought = r.now
	}
}
