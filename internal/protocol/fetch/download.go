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
	// Chunks asked of one peer over all blobs: its places in that peer's queue. It would drop more.
	peerWindow = 2 * window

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
	number  uint64      // of the statement said to name it, or 0
	sources []*source   // who may be asked
	askedAt []time.Time // when each chunk was last asked for
	first   int         // no chunk before this one is missing
}

// A source is a peer that is asked for chunks.
type source struct {
	peer      core.Peer
	owed      []int         // the chunks that it has been asked for and not sent
	reached   time.Time     // when the latest chunk that it has sent was asked for
	trip      time.Duration // and how long it took; 0 once the source has been slower
	heard     time.Time     // its last chunk, or when it began to owe one
	restUntil time.Time     // it is not asked before this
	lacked    bool          // it is another replica that had nothing, and has sent nothing good since
	failed    bool          // it was silent, skipped a chunk, had nothing or lied, and has sent nothing good since
}

// lied reports whether s is resting for a wrong chunk. No other rest is so long.
func (s *source) lied(now time.Time) bool { return s.restUntil.Sub(now) > silentAfter }

func (s *Fetcher) fetchOf(b *blob) *download {
	if b.fetch == nil {
		b.fetch = &download{askedAt: make([]time.Time, len(b.has))}
	}
	s.changed = true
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
	source.owed, source.restUntil = nil, until
}

func (s *Fetcher) onLack(f *download, from core.Peer) {
	if source := f.find(from); source != nil && len(source.owed) > 0 {
		f.rest(source, s.env.Clock.Now().Add(lackingFor))
		source.failed = true
		source.lacked = s.betweenReplicas(from)
		s.changed = true
	}
}

func (s *Fetcher) onChunk(b *blob, from core.Peer, c *wire.Chunk) {
	f, now := b.fetch, s.env.Clock.Now()
	source := f.find(from)
	if source == nil || c.Index >= len(b.has) || source.lied(now) {
		return
	}
	s.changed = true
	fresh := !b.has[c.Index]
	if fresh && !b.add(c) {
		f.rest(source, now.Add(liarRestsFor))
		source.failed = true
		return
	}
	if at := slices.Index(source.owed, c.Index); at >= 0 {
		source.owed, source.heard = slices.Delete(source.owed, at, at+1), now
		if s.betweenReplicas(from) {
			s.windows[from] = s.windows[from].after(now.Sub(f.askedAt[c.Index]))
		}
		if asked := f.askedAt[c.Index]; asked.After(source.reached) {
			source.reached, source.trip = asked, now.Sub(asked)
		}
	}
	if !fresh {
		return
	}
	b.used = now
	source.failed = false
	source.lacked = false
	if b.missing == 0 {
		b.fetch = nil
	}
}

// wakeDownloads shares the peers among the blobs. The one that lacks least goes first, so
// that a large batch never holds up a statement's changes.
func (s *Fetcher) wakeDownloads(now time.Time) time.Time {
	var blobs []*blob
	for _, b := range s.blobs {
		if b.fetch != nil {
			blobs = append(blobs, b)
		}
	}
	if len(blobs) == 0 {
		clear(s.windows)
		return core.Never
	}
	if !s.changed && now.Before(s.lookAt) {
		return s.lookAt
	}
	owed := map[core.Peer]int{}
	for _, b := range blobs {
		for _, source := range b.fetch.sources {
			before := len(source.owed)
			b.fetch.writeOff(source, now)
			if s.betweenReplicas(source.peer) {
				s.windows[source.peer] = s.windows[source.peer].changedBy(lossCosts * float64(len(source.owed)-before))
			}
			if !source.lacked {
				owed[source.peer] += len(source.owed)
			}
		}
	}
	slices.SortStableFunc(blobs, func(a, b *blob) int { return a.missing - b.missing })
	for _, b := range blobs {
		s.fillWindows(b, owed, now)
	}
	s.changed, s.lookAt = false, now.Add(lookEvery)
	return s.lookAt
}

// fillWindows asks each of b's sources for what it has room for, given what each peer owes in all.
func (s *Fetcher) fillWindows(b *blob, owed map[core.Peer]int, now time.Time) {
	f := b.fetch
	for b.has[f.first] {
		f.first++
	}
	for _, source := range slices.SortedStableFunc(slices.Values(f.sources), byTurn) {
		switch {
		case now.Before(source.restUntil):
		case source.lacked:
			// One chunk, outside the window, so that blobs which nobody has keep no other waiting.
			s.ask(b, source, 1-len(source.owed), now)
		default:
			owed[source.peer] += s.ask(b, source, s.room(source, owed[source.peer]), now)
		}
	}
}

// byTurn puts the sources that have let this node down after the rest. Those take turns, or a few
// silent ones would pass the last chunks among themselves for ever.
func byTurn(a, b *source) int {
	switch {
	case a.failed && b.failed:
		return a.heard.Compare(b.heard)
	case a.failed:
		return 1
	case b.failed:
		return -1
	}
	return 0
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
			f.askedAt[i], source.failed = time.Time{}, true
		}
		return lost
	})
	if len(source.owed) > 0 && now.Sub(source.heard) >= silentAfter {
		f.rest(source, now.Add(lackingFor))
		source.failed = true
	}
}

func (s *Fetcher) betweenReplicas(p core.Peer) bool { return p.IsReplica() && s.env.Self.IsReplica() }

// room returns how many chunks may be asked of a source, whose peer owes so many of all blobs.
func (s *Fetcher) room(source *source, owed int) int {
	room := min(window-len(source.owed), peerWindow-owed)
	if s.betweenReplicas(source.peer) {
		room = s.windows[source.peer].size() - owed
	}
	// Asking for several chunks at a time saves requests.
	if room < window/2 {
		return 0
	}
	return room
}

// ask asks a source for up to room chunks, and returns how many that were.
func (s *Fetcher) ask(b *blob, source *source, room int, now time.Time) int {
	f := b.fetch
	var chunks []int
	for i := f.first; i < len(b.has) && len(chunks) < room; i++ {
		due := f.askedAt[i].IsZero() || len(source.owed) == 0 && now.Sub(f.askedAt[i]) >= askElsewhereAfter
		if due && !b.has[i] && !slices.Contains(source.owed, i) {
			chunks, f.askedAt[i] = append(chunks, i), now
		}
	}
	if len(chunks) == 0 {
		return 0
	}
	if len(source.owed) == 0 {
		source.heard = now
	}
	source.owed = append(source.owed, chunks...)
	for some := range slices.Chunk(chunks, wire.MaxWanted) {
		s.env.Net.Send(&wire.Want{Digest: b.digest, Number: f.number, Chunks: some, Accept: Accepted(s.env.Self)}, source.peer)
	}
	return len(chunks)
}
