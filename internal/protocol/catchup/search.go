package catchup

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// The pool has only a few of the witnesses, and prefers the near ones. All of those may have pruned what a far one keeps.
// So once searchAfter fills of a sweep have failed, the question of each that fails is put to the next few
// witnesses of the roster, one in lookEvery, until one answers it. That one is an archive, and is asked for later fills.
const (
	searchAfter = 3
	// How many one search asks. Witnesses are many, and must look up each address.
	witnessSearches, replicaSearches = 4, 32
	// searchWaits is the wait for an address, and for the answers after the last question.
	searchWaits = 2 * time.Second
	// After a pass over the roster, the search rests for as long as it has been in vain, but at most for longestSearchRest.
	longestSearchRest = time.Hour

	maxArchives = 4
	// An archive that gave what the pool could not is asked first for archiveLeads fills. Then the
	// pool has another turn, so that a liar cannot keep the sweep to itself and answer slowly.
	archiveLeads = 16
	// A payload must begin to come this soon if its statement came from an archive.
	archiveBegins = 15 * time.Second
)

// A search goes round the roster for the holes of one kind.
type search struct {
	fill      *fill     // the one under way, or nil. It does not hold up the sweep
	next      int       // the index of the next witness, modulo their number
	left      int       // how many this pass has yet to ask; 0 between passes
	since     time.Time // from when it has been in vain; zero if it has just found something
	restUntil time.Time // no pass begins before this
}

// searchFor puts the question of a fill that has failed to the next witnesses, if it is time.
func (c *Catchup) searchFor(now time.Time, v *search, failed *fill) {
	if v.fill != nil || now.Before(v.restUntil) {
		return
	}
	roster, count := c.ledger.Head().Roster, witnessSearches
	if c.env.Self.IsReplica() {
		count = replicaSearches
	}
	f := &fill{lack: failed.lack, first: failed.first, count: failed.count, searchUntil: now.Add(searchWaits)}
	// The far one may be a replica. Those ask each other every time, and a witness asks them once in a pass.
	if v.left == 0 || c.env.Self.IsReplica() {
		for _, peer := range c.otherReplicas() {
			f.others, count = append(f.others, &source{peer: peer, trip: unmeasuredTrip}), count+1
		}
	}
	if v.left == 0 {
		// From a random place, or all would ask the same witness, and each always about the same part of a hole.
		v.next, v.left = c.env.Rand.IntN(len(roster.Witnesses)), len(roster.Witnesses)
	}
	if v.since.IsZero() {
		v.since = now
	}
	for ; v.left > 0 && len(f.others) < count; v.next, v.left = v.next+1, v.left-1 {
		if peer := core.Witness(roster, v.next%len(roster.Witnesses)); peer != c.env.Self {
			f.others = append(f.others, &source{peer: peer, trip: unmeasuredTrip})
		}
	}
	v.fill, c.fills = f, append(c.fills, f)
}

// wakeSearch asks the next witness whose address is known, without waiting for the one before.
func (c *Catchup) wakeSearch(now time.Time, f *fill) (next time.Time, over bool) {
	if now.Before(f.askAt) {
		return f.askAt, false
	}
	if witnesses := witnessesOf(f.others); c.config.Visit != nil && len(witnesses) > 0 && !now.Before(f.visitAt) {
		f.visitAt = now.Add(searchWaits / 2)
		c.config.Visit(witnesses...)
	}
	known := func(s *source) bool { return c.config.Visit == nil || s.peer.IsReplica() || c.config.CanVisit(s.peer) }
	if i := slices.IndexFunc(f.others, known); i >= 0 {
		c.askOther(now, f, i)
		f.askAt, f.searchUntil = now.Add(lookEvery), now.Add(searchWaits)
	}
	awaited := len(f.others) > 0 || slices.ContainsFunc(c.calls, func(k *call) bool { return k.task == &f.task })
	return now.Add(lookEvery), !awaited || !now.Before(f.searchUntil)
}

// end notes that the search's fill is over.
func (v *search) end(now time.Time, found bool) {
	v.fill = nil
	if found {
		v.since = time.Time{}
	} else if v.left == 0 {
		v.restUntil = now.Add(min(now.Sub(v.since), longestSearchRest))
	}
}

// askOther asks f.others[i], who is not in the pool. If it answers, it is the first of the archives, and if it lies, it is none.
func (c *Catchup) askOther(now time.Time, f *fill, i int) {
	s, q := f.others[i], c.questionFor(f)
	f.others = slices.Delete(f.others, i, i+1)
	if f.since.IsZero() {
		f.since = now
	}
	take := q.take
	q.take = func(s *source, m message) error {
		err := take(s, m)
		if !errors.Is(err, errUseless) {
			c.archives = slices.DeleteFunc(c.archives, func(other *source) bool { return other.peer == s.peer })
		}
		if err == nil {
			c.archives, f.archived = slices.Insert(c.archives[:min(len(c.archives), maxArchives-1)], 0, s), true
		}
		return err
	}
	c.send(now, s, &f.task, q)
}

// withheld reports whether an archive gave f's statements, and nothing of their payload has come in time.
// Any liar can become an archive, and must not hold up a sweep for [fillLasts] with that.
func (c *Catchup) withheld(now time.Time, f *fill) bool {
	s, fetcher := f.entries.large, c.config.Fetcher
	return f.archived && now.Sub(f.since) > archiveBegins && fetcher.ProgressOf(s.Batch)+fetcher.ProgressOf(s.Changes) == 0
}

func peersOf(sources []*source) (peers []core.Peer) {
	for _, s := range sources {
		peers = append(peers, s.peer)
	}
	return peers
}

func witnessesOf(sources []*source) []core.Peer {
	return slices.DeleteFunc(peersOf(sources), core.Peer.IsReplica)
}
