package escrow

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	// The escrow is the one record of a log, which is overwritten in place. Every order makes every
	// witness write it, and to replace a file takes two syncs of metadata, which a vote on that disk waits for.
	keptFormat = "halden-escrow/v2"

	// A witness fetches for so long after it was last asked to.
	fetchFor = 30 * time.Second
	// A download gives way to a later escrow of its ballot only after this, or a stream of orders would let none end.
	finishFor = 3 * time.Second
)

// kept is what a witness has on its disk. Once it has been made it does not change.
type kept struct {
	held  wire.Label // of its escrow; zero if it has none
	blobs blobs      // all of that escrow, and perhaps the roster that it names
}

func (k *kept) bytes() []byte { return disk.Seal(keptFormat, wire.Marshal(k)) }

func parseKept(sealed []byte) (*kept, error) {
	data, err := disk.Unseal(keptFormat, sealed)
	if err != nil {
		return nil, err
	}
	k := new(kept)
	return k, wire.Unmarshal(data, k)
}

func (k *kept) Code(c *wire.Codec) {
	k.held.Code(c)
	var all [][]byte
	for _, data := range k.blobs {
		all = append(all, data)
	}
	slices.SortFunc(all, bytes.Compare)
	wire.List(c, &all, maxPages+2, func(data *[]byte) { c.Bytes(data, MaxBytes) })
	if k.blobs == nil {
		k.blobs = blobs{}
		for _, data := range all {
			k.blobs.add(data)
		}
	}
}

// A Store is a witness's side of the escrow. It is a deterministic part of a [core.Machine].
type Store struct {
	env     core.Env
	fs      disk.FS
	log     *disk.Log // while a write is under way, only that uses it
	fetcher *fetch.Fetcher

	saved, latest *kept     // what is on disk, and what is to be
	saving        *saving   // nil unless a write is under way
	failure       error     // see [Store.Failure]
	coming        *download // or nil
	comingSince   time.Time
	fileAt        time.Time // when the roster is next asked for

	asked   *wire.Escrow // the highest question, until it has been answered in full
	askers  []core.Peer  // who asked that
	askedAt time.Time
	owes    bool // they have not been told what is on disk now
}

type saving struct {
	job  *disk.Job // fills in err
	kept *kept
	err  error
}

// OpenStore reads a witness's escrow. If that is damaged it has lost it, and holds none.
func OpenStore(env core.Env, folder disk.Mirrored, f *fetch.Fetcher) (_ *Store, lost bool, err error) {
	log, records, err := folder.OpenLog(LogName, LogSize)
	if log == nil {
		return nil, false, fmt.Errorf("the escrow: %w", err)
	}
	var k *kept
	if err == nil && len(records) == 1 {
		k, err = parseKept(records[0])
	}
	if errors.Is(err, disk.ErrVersion) {
		log.Close()
		return nil, false, fmt.Errorf("the escrow: %w", err)
	}
	if err != nil || k == nil {
		k = &kept{blobs: blobs{}}
	}
	return &Store{env: env, fs: folder.FS, log: log, fetcher: f, saved: k, latest: k}, err != nil, nil
}

// Clear replaces a damaged escrow by none. It is for a witness that is not running.
func (k *Store) Clear() error { return k.log.Rewrite() }

// JoinMirror is [disk.Mirrored.Join]. It must come before the store receives anything.
func (k *Store) JoinMirror(folder disk.Mirrored) error { return folder.Join(k.log, LogSize) }

// Close closes the files, unless a write is still using them.
func (k *Store) Close() error {
	if k.saving != nil && !k.saving.job.Done() {
		return nil
	}
	return k.log.Close()
}

// Held returns the label of the escrow, or nil. One that is still on its way to the disk counts.
func (k *Store) Held() *wire.Label {
	if k.latest.held.Serial == 0 {
		return nil
	}
	return &k.latest.held
}

// Saved returns the rank of the escrow on disk.
func (k *Store) Saved() wire.Rank { return k.saved.held.Rank }

// Forbid ends the work on any ballot that is no longer admitted.
func (k *Store) Forbid(admits func(wire.Ballot) bool) {
	if k.asked != nil && !admits(k.asked.Label.Ballot) {
		k.dismiss()
	}
}

// Find returns a part of the escrow, or nil.
func (k *Store) Find(d cosign.Digest) []byte { return k.latest.blobs[d] }

// Receive takes a replica's question. The witness has checked its label, and admits that ballot.
func (k *Store) Receive(from core.Peer, m *wire.Escrow) {
	l := &m.Label
	if k.asked != nil && l.Ballot.Above(k.asked.Label.Ballot) {
		k.dismiss()
	}
	if k.asked == nil || k.asked.Label.Ballot == l.Ballot && !displaces(&k.asked.Label, l) {
		k.asked = m
	}
	k.askedAt, k.owes = k.env.Clock.Now(), true
	if !slices.Contains(k.askers, from) {
		k.askers = append(k.askers, from)
	}
}

// answer returns what to say of the escrow on disk, or nil if that is of no use to the asker yet.
func (k *kept) answer(asked *wire.Label) wire.Message {
	isRival := k.held.Serial == asked.Serial && k.held.Signature != asked.Signature
	if k.held.Ballot != asked.Ballot || isRival {
		return nil
	}
	return &wire.Escrowed{Rank: k.held.Rank, File: k.blobs[k.held.File] != nil}
}

// Wake does what is due, and returns when there will be more.
func (k *Store) Wake() time.Time {
	if k.asked == nil {
		return core.Never
	}
	now := k.env.Clock.Now()
	whole := k.fetchEscrow(now) && k.fetchFile(now)
	if err := k.save(); err != nil {
		k.asked, k.failure = nil, err // the leader asks again
		return core.Never
	}
	if k.saved != k.latest {
		return core.Never // the end of the write wakes the machine
	}
	if answer := k.saved.answer(&k.asked.Label); k.owes && answer != nil {
		k.owes = false
		k.env.Net.Send(answer, slices.Clone(k.askers)...)
	}
	if whole || now.Sub(k.askedAt) > fetchFor {
		k.dismiss()
		return core.Never
	}
	return now.Add(fetchEvery)
}

// dismiss forgets the question, and stops fetching for it. Its leader may have restarted without
// the pages, and all witnesses would go on asking it for each, three times a second.
func (k *Store) dismiss() {
	if k.coming != nil {
		for _, d := range k.coming.missing {
			k.fetcher.Drop(d)
		}
	}
	k.asked = nil
	k.askers = nil
	k.coming = nil
}

// fetchEscrow reports whether the witness has the escrow that it was asked to keep, or a later one.
func (k *Store) fetchEscrow(now time.Time) bool {
	for l := k.asked.Label; l.Rank.Above(k.latest.held.Rank); {
		if k.coming == nil || k.coming.label.Serial < l.Serial && now.Sub(k.comingSince) > finishFor {
			k.coming, k.comingSince = newDownload(l, k.coming), now
		}
		d := k.coming
		for _, part := range k.asked.Parts {
			d.spare.add(part)
		}
		if !d.advance(k.fetcher, now, k.latest.blobs, func() []core.Peer { return k.askers }) {
			// Left to itself, the fetcher takes over 2 s for each packet that is lost, and orders wait for that.
			k.fetcher.Retry(d.missing[0], fetchEvery)
			return false
		}
		if file := k.latest.blobs[d.label.File]; file != nil {
			d.got[d.label.File] = file
		}
		k.latest, k.coming = &kept{d.label, d.got}, nil
	}
	return true
}

// fetchFile reports whether the witness has the roster that its escrow names, or need not have it.
func (k *Store) fetchFile(now time.Time) bool {
	d := k.latest.held.File
	if !k.asked.File || d.Size == 0 || d.Size > MaxBytes || k.latest.blobs[d] != nil {
		return true
	}
	file := k.fetcher.Get(d)
	if file == nil {
		if !now.Before(k.fileAt) {
			k.fileAt = now.Add(fetchEvery)
			k.fetcher.Fetch(d, 0, k.askers)
		}
		return false
	}
	k.latest = &kept{k.latest.held, maps.Clone(k.latest.blobs)}
	k.latest.blobs[d] = file
	return true
}

// Failure returns the error of a write that has failed since the last call, or nil.
func (k *Store) Failure() (err error) {
	err, k.failure = k.failure, nil
	return err
}

// save moves the latest state towards the disk, in the background.
func (k *Store) save() error {
	for k.saving != nil || k.saved != k.latest {
		if k.saving == nil {
			s := &saving{kept: k.latest}
			s.job = k.fs.Background(func() { s.err = k.log.Rewrite(s.kept.bytes()) })
			k.saving = s
		}
		s := k.saving
		if !s.job.Done() {
			break
		}
		k.saving = nil
		if s.err != nil {
			return s.err
		}
		k.saved, k.owes = s.kept, true
	}
	return nil
}
