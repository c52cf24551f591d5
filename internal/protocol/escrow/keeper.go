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
	keptName   = "escrow"
	keptSize   = 16 << 10 // the room set aside, which grows with the orders
	keptFormat = "halden-escrow/v1"

	// A witness fetches for so long after it was last asked to.
	fetchFor = 30 * time.Second
	// A download gives way to a later escrow of its ballot only after this, or a stream of orders would let none end.
	finishFor = 3 * time.Second
)

// kept is what a witness has on its disk. Once it has been made it does not change.
type kept struct {
	promised wire.Label // the first that it saw of the highest ballot
	held     wire.Label // of its escrow; zero if it has none
	blobs    blobs      // all of that escrow, and perhaps the roster that it names
}

func (k *kept) Code(c *wire.Codec) {
	k.promised.Code(c)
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

// A Keeper is a witness's side of the escrow. It is a deterministic part of a [core.Machine].
type Keeper struct {
	env     core.Env
	fs      disk.FS
	log     *disk.Log // while a write is under way, only that uses it
	fetcher *fetch.Fetcher

	saved, latest *kept     // what is on disk, and what is to be
	saving        *saving   // nil unless a write is under way
	failure       error     // see [Keeper.Failure]
	coming        *download // of the promised ballot, or nil
	comingSince   time.Time
	fileAt        time.Time // when the roster is next asked for

	asked   *wire.Escrow // the last question of the promised ballot, until it has been answered in full
	askers  []core.Peer  // who asked that
	askedAt time.Time
	owes    bool // they have not been told what is on disk now
}

type saving struct {
	job  *disk.Job // fills in err
	kept *kept
	err  error
}

// OpenKeeper reads a witness's escrow. One that is damaged is as good as none, and the leader replaces it.
func OpenKeeper(env core.Env, fsys disk.FS, f *fetch.Fetcher) (*Keeper, error) {
	log, records, err := disk.OpenLog(fsys, keptName, keptSize)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("the escrow: %w", err)
	}
	k := &kept{blobs: blobs{}}
	if err == nil && len(records) == 1 {
		read := new(kept)
		if data, err := disk.Unseal(keptFormat, records[0]); err == nil && wire.Unmarshal(data, read) == nil {
			k = read
		}
	}
	return &Keeper{env: env, fs: fsys, log: log, fetcher: f, saved: k, latest: k}, nil
}

// Close closes the files, unless a write is still using them.
func (k *Keeper) Close() error {
	if k.saving != nil && !k.saving.job.Done() {
		return nil
	}
	return k.log.Close()
}

// Holds reports whether the witness has any escrow.
func (k *Keeper) Holds() bool { return k.latest.held.Serial > 0 }

// Find returns a part of the escrow, or nil.
func (k *Keeper) Find(d cosign.Digest) []byte { return k.latest.blobs[d] }

// Receive takes a replica's question. roster is the one in office.
func (k *Keeper) Receive(from core.Peer, m *wire.Escrow, roster *cosign.Roster) {
	l, now := &m.Label, k.env.Clock.Now()
	if !isSigned(roster, l) {
		return
	}
	switch compareBallots(l, &k.latest.promised) {
	case -1:
		k.env.Net.Send(&wire.Escrowed{Ballot: l.Ballot, Other: []wire.Label{k.latest.promised}}, from)
		return
	case 1:
		k.latest = &kept{*l, k.latest.held, k.latest.blobs}
		k.dismiss()
	}
	if k.asked == nil || !displaces(&k.asked.Label, l) {
		k.asked = m
	} else { // either the question is late, or the leader must learn that the other is a thief's
		k.env.Net.Send(&wire.Escrowed{Ballot: l.Ballot, Other: []wire.Label{k.asked.Label}}, from)
	}
	if k.askedAt, k.owes = now, true; !slices.Contains(k.askers, from) {
		k.askers = append(k.askers, from)
	}
}

// Wake does what is due, and returns when there will be more.
func (k *Keeper) Wake() time.Time {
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
	if serial := k.saved.serial(); k.owes && (serial > 0 || k.asked.Label.Serial == 0) {
		answer := &wire.Escrowed{Ballot: k.saved.promised.Ballot, Serial: serial}
		if serial == 0 {
			answer.Other = k.saved.escrow()
		} else {
			answer.File = k.saved.blobs[k.saved.held.File] != nil
		}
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
func (k *Keeper) dismiss() {
	if k.coming != nil {
		for _, d := range k.coming.missing {
			k.fetcher.Drop(d)
		}
	}
	k.asked, k.askers, k.coming = nil, nil, nil
}

func (k *kept) escrow() []wire.Label {
	if k.held.Serial == 0 {
		return nil
	}
	return []wire.Label{k.held}
}

// serial returns that of the escrow if it is of the promised ballot, or else 0.
func (k *kept) serial() uint64 {
	if compareBallots(&k.held, &k.promised) != 0 {
		return 0
	}
	return k.held.Serial
}

// fetchEscrow reports whether the witness has the escrow that it was asked to keep, or a later one.
func (k *Keeper) fetchEscrow(now time.Time) bool {
	for l := k.asked.Label; k.latest.serial() < l.Serial; {
		if k.coming == nil || k.coming.label.Serial < l.Serial && now.Sub(k.comingSince) > finishFor {
			k.coming, k.comingSince = newDownload(l, k.coming), now
		}
		d := k.coming
		if !d.advance(k.fetcher, now, k.latest.blobs, func() []core.Peer { return k.askers }) {
			// Left to itself, the fetcher takes over 2 s for each packet that is lost, and orders wait for that.
			k.fetcher.Retry(d.missing[0], fetchEvery)
			return false
		}
		if file := k.latest.blobs[d.label.File]; file != nil {
			d.got[d.label.File] = file
		}
		k.latest, k.coming = &kept{k.latest.promised, d.label, d.got}, nil
	}
	return true
}

// fetchFile reports whether the witness has the roster that its escrow names, or need not have it.
func (k *Keeper) fetchFile(now time.Time) bool {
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
	k.latest = &kept{k.latest.promised, k.latest.held, maps.Clone(k.latest.blobs)}
	k.latest.blobs[d] = file
	return true
}

// Failure returns the error of a write that has failed since the last call, or nil.
func (k *Keeper) Failure() (err error) {
	err, k.failure = k.failure, nil
	return err
}

// save moves the latest state towards the disk, in the background.
func (k *Keeper) save() error {
	for k.saving != nil || k.saved != k.latest {
		if k.saving == nil {
			s := &saving{kept: k.latest}
			s.job = k.fs.Background(func() { s.err = k.log.Rewrite(disk.Seal(keptFormat, wire.Marshal(s.kept))) })
			k.saving = s
		}
		s := k.saving
		if !s.job.Done() {
			break
		}
		if k.saving = nil; s.err != nil {
			return s.err
		}
		k.saved, k.owes = s.kept, true
	}
	return nil
}
