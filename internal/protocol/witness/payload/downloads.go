package payload

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/snapshot"
)

// An offer takes only a replica's transport key, and a proposal only a stamp. These bound the
// memory for payloads that no certificate names.
const (
	maxDownloads = 32 // and twice the bytes of the largest, or of [cosign.MaxBatch]
	// A download that nobody has asked for in idleAfter makes room for another. The leader offers every second.
	idleAfter = 3 * time.Second
)

// A download is a payload that the fetcher is getting, and that no certificate names.
type download struct {
	cosign.Digest
	offeredBy core.Peer // the replica that is charged for it, or "" if a candidate names it
}

// Downloads bounds the payloads that a witness fetches although no certificate names them.
type Downloads struct {
	clock   core.Clock
	fetcher *fetch.Fetcher
	limit   func() snapshot.Limit
	all     []download // oldest first; at most maxDownloads
}

// NewDownloads returns the bound for that fetcher. It admits nothing that is larger than the limit allows a batch to be.
func NewDownloads(clock core.Clock, fetcher *fetch.Fetcher, limit func() snapshot.Limit) *Downloads {
	return &Downloads{clock: clock, fetcher: fetcher, limit: limit}
}

// Admit reports whether a payload may be fetched now, and if so counts it. offeredBy is "" if a candidate names it.
// A replica's offers have one download at a time, and those give way to what a candidate names.
func (s *Downloads) Admit(digest cosign.Digest, offeredBy core.Peer) bool {
	d := download{digest, offeredBy}
	if d.Size > s.limit().Batch() {
		return false
	}
	if i := slices.IndexFunc(s.all, func(o download) bool { return o.Digest == d.Digest }); i >= 0 {
		if d.offeredBy == "" {
			s.all[i] = d
		}
		return true
	}
	s.all = slices.DeleteFunc(s.all, func(o download) bool { return s.fetcher.AskedAt(o.Digest).IsZero() })
	for {
		bytes := d.Size
		largest := max(d.Size, cosign.MaxBatch)
		inTheWay := func(o download) bool { return d.offeredBy != "" && o.offeredBy == d.offeredBy }
		for _, o := range s.all {
			bytes, largest = bytes+o.Size, max(largest, o.Size)
		}
		if !slices.ContainsFunc(s.all, inTheWay) {
			if len(s.all) < maxDownloads && bytes-largest <= largest {
				s.all = append(s.all, d)
				return true
			}
			inTheWay = func(download) bool { return true }
		}
		i := slices.IndexFunc(s.all, func(o download) bool { return inTheWay(o) && s.givesWay(o, d) })
		if i < 0 {
			return false
		}
		s.fetcher.Drop(s.all[i].Digest)
		s.all = slices.Delete(s.all, i, i+1)
	}
}

func (s *Downloads) givesWay(old, next download) bool {
	return old.offeredBy != "" && next.offeredBy == "" || s.clock.Now().Sub(s.fetcher.AskedAt(old.Digest)) >= idleAfter
}
