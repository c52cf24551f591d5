// Package escrow keeps the authority's orders on the witnesses' disks, so that a
// confirmed one outlasts whatever happens to those of the replicas.
//
// Orders are written under the leader's ballot, and are safe once a threshold of witnesses keep them.
// Every later claim then finds them. No witness can make up a [wire.Label].
//
// The orders are cut into pages, which are encrypted, and named by a table of contents. The
// same orders make the same pages, so a witness fetches only those that an order has changed.
//
//   - seal.go makes labels and pages, and opens them;
//   - store.go is a witness's side;
//   - reader.go is a claimant's, and writer.go a leader's.
package escrow

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// MaxBytes bounds the pages of one escrow, and so what it can cost a witness.
	MaxBytes = 16 << 20
	maxPages = 1 << 14

	fetchEvery  = 500 * time.Millisecond
	fetchAtOnce = 32 // pages
)

// displaces reports whether a witness that works on a will not turn to b, of the same ballot.
// A leader makes one label for each serial, so none of its own displaces its newest.
func displaces(a, b *wire.Label) bool {
	return a.Serial > b.Serial || a.Serial == b.Serial && a.Signature != b.Signature
}

// contents lists the pages of an escrow, in order.
type contents []cosign.Digest

func (t *contents) Code(c *wire.Codec) { wire.List(c, (*[]cosign.Digest)(t), maxPages, c.Digest) }

// parseContents reports false for a table that is malformed, or names over [MaxBytes].
func parseContents(data []byte) (t contents, ok bool) {
	if wire.Unmarshal(data, &t) != nil {
		return nil, false
	}
	room := MaxBytes
	for _, d := range t {
		if d.Size == 0 || d.Size > room {
			return nil, false
		}
		room -= d.Size
	}
	return t, true
}

// blobs are tables of contents, pages and rosters, by their digests.
type blobs map[cosign.Digest][]byte

// A download is the fetching of one escrow.
type download struct {
	label   wire.Label
	got     blobs           // its parts, as far as they have come
	spare   blobs           // those of the download that it has replaced, and those that came unasked
	table   contents        // once it has come
	missing []cosign.Digest // the table, or else the pages that have not come
	asked   int             // so many of those have been asked for
	askAt   time.Time       // when they are asked for again
}

// newDownload goes on from what has come of another, unless that is nil.
func newDownload(l wire.Label, replaced *download) *download {
	d := &download{label: l, got: blobs{}, spare: blobs{}, missing: []cosign.Digest{l.Contents}}
	if replaced != nil {
		d.spare = replaced.got
	}
	return d
}

// advance takes what has come or is at hand, asks for more, and reports whether the escrow is whole.
func (d *download) advance(f *fetch.Fetcher, now time.Time, atHand blobs, from func() []core.Peer) bool {
	if !now.Before(d.askAt) {
		d.asked, d.askAt = 0, now.Add(fetchEvery)
	}
	for i := 0; i < min(len(d.missing), fetchAtOnce); {
		digest := d.missing[i]
		data := atHand[digest]
		if data == nil {
			data = d.spare[digest]
		}
		if data == nil {
			data = f.Get(digest)
		}
		if data == nil {
			i++
			if i > d.asked && digest.Size <= MaxBytes {
				d.asked = i
				f.Fetch(digest, 0, from())
			}
			continue
		}
		if i < d.asked {
			d.asked--
		}
		d.got[digest], d.missing = data, append(d.missing[:i], d.missing[i+1:]...)
		if digest == d.label.Contents {
			var ok bool
			d.table, ok = parseContents(data)
			if !ok {
				d.missing = []cosign.Digest{digest}
				return false
			}
			d.missing = append(d.missing, d.table...)
		}
	}
	return len(d.missing) == 0
}
