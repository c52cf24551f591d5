package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// An offer takes only a replica's transport key, and a proposal only a stamp. These bound the
// memory for payloads that no certificate names.
const (
	maxDownloads = 32 // and twice the bytes of the largest, or of [cosign.MaxBatch]
	// A download that nobody has asked for in idleAfter makes room for another. The leader offers every second.
	idleAfter = 3 * time.Second

	// maxLarge candidates may hold over [ledger.LargeBatch] each. An honest authority has no more pending.
	maxLarge = cosign.Window
)

// pendingRate is for the answers to witnesses' [wire.AskPending], in bytes on the link. 500 liars get 24 Mbit/s.
var pendingRate = wire.Rate{Sure: 4000, Each: 200_000, All: 1_000_000}

// A download is a payload that the fetcher is getting, and that no certificate names.
type download struct {
	cosign.Digest
	offeredBy core.Peer // the replica that is charged for it, or "" if a candidate names it
}

// roomToFetch reports whether d may be fetched now, and if so counts it. A replica's offers
// have one download at a time, and those give way to what a candidate names.
func (w *Witness) roomToFetch(d download) bool {
	if d.Size > w.limit().Batch() {
		return false
	}
	if i := slices.IndexFunc(w.downloads, func(o download) bool { return o.Digest == d.Digest }); i >= 0 {
		if d.offeredBy == "" {
			w.downloads[i] = d
		}
		return true
	}
	w.downloads = slices.DeleteFunc(w.downloads, func(o download) bool { return w.fetcher.AskedAt(o.Digest).IsZero() })
	for {
		bytes, largest, inTheWay := d.Size, max(d.Size, cosign.MaxBatch), func(o download) bool { return d.offeredBy != "" && o.offeredBy == d.offeredBy }
		for _, o := range w.downloads {
			bytes, largest = bytes+o.Size, max(largest, o.Size)
		}
		if !slices.ContainsFunc(w.downloads, inTheWay) {
			if len(w.downloads) < maxDownloads && bytes-largest <= largest {
				w.downloads = append(w.downloads, d)
				return true
			}
			inTheWay = func(download) bool { return true }
		}
		i := slices.IndexFunc(w.downloads, func(o download) bool { return inTheWay(o) && w.givesWay(o, d) })
		if i < 0 {
			return false
		}
		w.fetcher.Drop(w.downloads[i].Digest)
		w.downloads = slices.Delete(w.downloads, i, i+1)
	}
}

// limit bounds the batches that the witness takes in. Only a certificate raises it.
func (w *Witness) limit() snapshot.Limit { return w.ledger.Head().NextLimit() }

func (w *Witness) givesWay(old, next download) bool {
	return old.offeredBy != "" && next.offeredBy == "" || w.env.Clock.Now().Sub(w.fetcher.AskedAt(old.Digest)) >= idleAfter
}

// roomToHold reports whether c may take its payload now. If not, it waits until an earlier
// statement has been published.
func (w *Witness) roomToHold(c *candidate) bool {
	if c.statement.PayloadSize() <= ledger.LargeBatch || w.votedFor(c) {
		return true
	}
	large := 0
	for _, o := range w.pool {
		if o != c && (len(o.Changes) > ledger.LargeBatch || o.tip != nil && o.statement.PayloadSize() > ledger.LargeBatch) {
			large++
		}
	}
	return large < maxLarge
}
