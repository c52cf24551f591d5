package escrow

import (
	"errors"
	"math/rand/v2"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
)

// sourcesAtOnce is how many of those who hold something are drawn each time that it is asked for.
const sourcesAtOnce = 8

// A Reader fetches one escrow from the witnesses that have reported it.
type Reader struct {
	*download
	pages key
}

// Open returns a reader, or nil unless l was sealed for the authority of roster, whose key must be [Keys.Ready].
func (k *Keys) Open(roster *cosign.Roster, l *wire.Label) *Reader {
	if pages, ok := k.of(roster).unseal(l); ok {
		return &Reader{newDownload(*l, nil), pages}
	}
	return nil
}

// ErrSpoilt means that a label names pages which do not open. Only a thief of the key makes one.
var ErrSpoilt = errors.New("the pages of the orders do not open")

// Read asks holders for what has not come, and reports whether all has.
func (r *Reader) Read(env core.Env, f *fetch.Fetcher, holders []core.Peer) (entries [][]byte, whole bool, err error) {
	if !r.advance(f, env.Clock.Now(), nil, func() []core.Peer { return Draw(env.Rand, holders) }) {
		return nil, false, nil
	}
	entries, ok := r.pages.entries(r.download)
	if !ok {
		return nil, true, ErrSpoilt
	}
	return entries, true, nil
}

// Draw picks a few peers at random, since liars can answer first.
func Draw(random *rand.Rand, peers []core.Peer) (some []core.Peer) {
	for range min(len(peers), sourcesAtOnce) {
		some = append(some, peers[random.IntN(len(peers))])
	}
	return some
}
