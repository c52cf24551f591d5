package fetch

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	maxSources = 64

	// Chunks asked of one source at a time. Chunks do not wait for a congestion
	// window, so this is what bounds their rate on a path.
	window = wire.MaxInTransit / 4
	// A replica has only one source for a new change, and its submitter is waiting. The
	// rest of what the transport can put together at a time is left to Raft.
	replicaWindow = wire.MaxInTransit * 3 / 4

	overtakenBy       = 50 * time.Millisecond  // a source serves in order, so a chunk is lost if one that was asked for so much later has come
	lostAfter         = time.Second            // a chunk, if its source has sent others since
	askElsewhereAfter = 400 * time.Millisecond // a chunk, if a source has nothing else to do
	silentAfter       = 2 * time.Second        // a source that owes chunks and sends none
	lackingFor        = 300 * time.Millisecond
	liarRestsFor      = time.Hour
	lookEvery         = 100 * time.Millisecond
)

// A download is the getting of one blob's missing chunks.
type download struct {
	number  uint64
	sources []*source
	askedAt []time.Time // when each chunk was last asked for
	first   int         // no chunk before this one is missing

	stirred bool // something has happened since the last look
	lookAt  time.Time
}

// A source is a peer that is asked for chunks.
type source struct {
	peer    core.Peer
	owed    []int
	reached time.Time     // when the latest chunk that it has sent was asked for
	trip    time.Duration // and how long it took; 0 once the source has been slower
	heard   time.Time     // its last chunk, or when it began to owe one
	restsTo time.Time
	failed  bool // it was silent, had nothing or lied, and has sent nothing good since
}

// lied reports whether s is resting for a wrong chunk. No other rest is so long.
func (s *source) lied(now time.Time) bool { return s.restsTo.Sub(now) > silentAfter }

func (s *Fetcher) fetchOf(b *blob) *download {
	if b.fetch == nil {
		b.fetch = &download{askedAt: make([]time.Time, len(b.has))}
	}
	b.fetch.stirred = true
	return b.fetch
}

func (f *download) find(p core.Peer) *source {
	for _, source := range f.sources {
		if source.peer == p {
			return source
		}
	}
	return nil
}

// add makes p a source, unless it is one or there are too many.
func (f *download) add(p core.Peer) {
	if f.find(p) == nil && (len(f.sources) < maxSources || p.IsReplica()) {
		f.sources = append(f.sources, &source{peer: p})
	}
}

// rest gives a source's chunks to the others, and leaves it alone for a while.
func (f *download) rest(source *source, until time.Time) {
	for _, i := range source.owed {
		f.askedAt[i] = time.Time{}
	}
	source.owed, source.restsTo, f.stirred = nil, until, true
}

func (f *download) onLack(from core.Peer, now time.Time) {
	if source := f.find(from); source != nil && len(source.owed) > 0 {
		f.rest(source, now.Add(lackingFor))
		source.failed = true
	}
}

func (s *Fetcher) onChunk(b *blob, from core.Peer, c *wire.Chunk) {
	f, now := b.fetch, s.env.Clock.Now()
	source := f.find(from)
	if source == nil || c.Index >= len(b.has) || source.lied(now) {
		return
	}
	fresh := !b.has[c.Index]
	if fresh && !b.add(c) {
		f.rest(source, now.Add(liarRestsFor))
		source.failed = true
		return
	}
	if at := slices.Index(source.owed, c.Index); at >= 0 {
		source.owed, source.heard, f.stirred = slices.Delete(source.owed, at, at+1), now, true
		if asked := f.askedAt[c.Index]; asked.After(source.reached) {
			source.reached, source.trip = asked, now.Sub(asked)
		}
	}
	if !fresh {
		return
	}
	b.used, source.failed = now, false
	if b.whole() {
		b.fetch = nil
	}
}

// wakeFetch fills every source's window.
func (s *Fetcher) wakeFetch(b *blob, now time.Time) time.Time {
	f := b.fetch
	if !f.stirred && now.Before(f.lookAt) {
		return f.lookAt
	}
	for b.has[f.first] {
		f.first++
	}
	for _, source := range f.sources {
		f.writeOff(source, now)
	}
	// A source that has let this node down is asked after those that have not.
	for _, failed := range []bool{false, true} {
		for _, source := range f.sources {
			if source.failed == failed && !now.Before(source.restsTo) {
				s.ask(b, source, now)
			}
		}
	}
	f.stirred, f.lookAt = false, now.Add(lookEvery)
	return f.lookAt
}

// writeOff stops waiting for the chunks that a source has skipped, and for all if it is silent.
func (f *download) writeOff(source *source, now time.Time) {
	// Nothing overtakes the last chunks, so those are asked for again, once, after three trips.
	overdue := source.trip > 0 && len(source.owed) > 0 && now.Sub(source.heard) >= 3*source.trip+overtakenBy
	if overdue {
		source.trip = 0
	}
	source.owed = slices.DeleteFunc(source.owed, func(i int) bool {
		lost := !f.askedAt[i].IsZero() && (overdue || source.heard.Sub(f.askedAt[i]) >= lostAfter || source.reached.Sub(f.askedAt[i]) >= overtakenBy)
		if lost {
			f.askedAt[i] = time.Time{}
		}
		return lost
	})
	if len(source.owed) > 0 && now.Sub(source.heard) >= silentAfter {
		f.rest(source, now.Add(lackingFor))
		source.failed = true
	}
}

func (s *Fetcher) ask(b *blob, source *source, now time.Time) {
	f := b.fetch
	limit := window
	if source.peer.IsReplica() && s.env.Self.IsReplica() {
		limit = replicaWindow
	}
	// Asking for several chunks at a time saves requests.
	if len(source.owed) > limit-window/2 {
		return
	}
	var chunks []int
	for i := f.first; i < len(b.has) && len(source.owed)+len(chunks) < limit; i++ {
		if b.has[i] || slices.Contains(source.owed, i) {
			continue
		}
		if f.askedAt[i].IsZero() || len(source.owed) == 0 && now.Sub(f.askedAt[i]) >= askElsewhereAfter {
			chunks, f.askedAt[i] = append(chunks, i), now
		}
	}
	if len(chunks) == 0 {
		return
	}
	if len(source.owed) == 0 {
		source.heard = now
	}
	source.owed = append(source.owed, chunks...)
	s.env.Net.Send(&wire.Want{Digest: b.digest, Number: f.number, Chunks: chunks}, source.peer)
}
