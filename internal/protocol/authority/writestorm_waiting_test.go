package authority_test

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A change is waiting if most of the replicas have it and room for it, or it was answered with 202. It must then be published, unless it has an excuse:
//
//   - It has none while the newest leader is one that has taken it. So an excuse ends when a later leader takes the change over.
//   - Otherwise the excuses are that a minority has led, that its token is revoked, that it is risky, or that lost disks have left it on no majority.
//   - So is it that the log has gone on while most of the disks which had it took no write.
//   - It is also excused if it needs a change that was dropped with an excuse.
type waiting struct {
	waited    bool
	whole     bool              // it has had a 202, or most have had its batch too
	holders   map[*replica]bool // that have had it, on the disks that they have now
	diskLost  bool              // and that has left too few holders
	outrun    bool              // see [storm.fillDisks]
	risky     bool              // see [storm.signedChange]
	dropped   bool              // no replica has it any more, so nothing that comes later is an excuse
	published bool
	excuse    string
	keeper    wire.Ballot // the feed of the last leader that had it while that was the newest

	firstHeld, lastHeld uint64                 // the first and the last statement that were the newest draft while a replica had it
	places              map[wire.Ballot]uint64 // in each feed that had it until then
	feed                wire.Ballot            // the last of those
}

// leaders is what a storm remembers of who has led.
type leaders struct {
	newestTerm   wire.Ballot
	minority     *replica // see [storm.minorityLedLast]
	minorityTerm wire.Ballot
}

// sendOnce has two changes wait when the next fault comes. Other submitters repeat theirs, which would hide a loss.
func (s *storm) sendOnce() {
	s.submit(s.small(), 0)
	s.submit(anyOf(s, []func() *submission{s.small, s.small, s.large})(), 0)
	s.play(100*time.Millisecond, 0)
	s.noteWaiting()
}

func (s *storm) noteWaiting() {
	running, newest := s.running(), s.newestLeader()
	wasAlone := s.minority != nil
	alone := s.minorityLedLast() || wasAlone
	var top uint64
	for _, r := range running {
		top = max(top, r.head()+uint64(r.Status().Pending))
	}
	for _, c := range s.submissions {
		if c.published {
			continue
		}
		have := s.noteHolders(c)
		if !c.waited || c.dropped || c.published {
			continue
		}
		switch {
		case newest != nil && (newest.Place(c.ID).Serial != 0 && !c.yieldsAt(newest) || newest.Feed() == c.keeper):
			c.excuse, c.keeper = "", newest.Feed()
		case c.excuse != "":
		case alone:
			c.excuse = "a minority"
		case c.token != nil && slices.ContainsFunc(running, func(r *replica) bool { return (r.Serving() || r == newest) && !r.knows(c.token) }):
			c.excuse = "its token"
		case c.risky:
			c.excuse = "a key that may be too new"
		case c.diskLost:
			c.excuse = "a lost disk"
		case c.outrun:
			c.excuse = "full disks"
		}
		if c.dropped = have == 0 && len(running) == len(s.replicas); have > 0 {
			c.firstHeld, c.lastHeld = cmp.Or(c.firstHeld, top), max(c.lastHeld, top) // a ledger can go back in a power cut
		}
	}
}

// noteHolders returns how many running replicas know of c.
func (s *storm) noteHolders(c *submission) (have int) {
	whole := 0
	for _, r := range s.running() {
		if c.yieldsAt(r) {
			continue
		}
		if number, known := r.Receipt(c.ID); known {
			if have++; !r.LacksBatchOf(c.ID) && !slices.Contains(s.full, r.disk) {
				whole++
				if c.holders == nil {
					c.holders = map[*replica]bool{}
				}
				c.holders[r] = true
			}
			if number != 0 {
				c.published, c.excuse = true, ""
			}
		}
		if at := r.Place(c.ID); at.Serial != 0 && !c.dropped {
			if c.places == nil {
				c.places = map[wire.Ballot]uint64{}
			}
			if c.places[at.Ballot] = at.Serial; at.Ballot.Above(c.feed) {
				c.feed = at.Ballot
			}
		}
	}
	c.diskLost = c.diskLost && 2*whole <= len(s.replicas)
	c.waited, c.whole = c.waited || 2*have > len(s.replicas), c.whole || 2*whole > len(s.replicas)
	return have
}

// yieldsAt reports whether another change has the key of c at r.
func (c *submission) yieldsAt(r *replica) bool { return c.contested && r.Supplanted(c.ID, c.sum) }

// countWaiting tells -v how much the check has demanded.
func (s *storm) countWaiting(c *submission, published bool) {
	switch {
	case c.whole && published:
		s.reach("a waiting change is published")
	case c.whole && c.excuse != "":
		s.reach("a waiting change is dropped because of " + c.excuse)
	}
}

// newestLeader returns the running leader that nobody has succeeded, or nil.
func (s *storm) newestLeader() (newest *replica) {
	for _, r := range s.running() {
		if r.Leads() && !s.newestTerm.Above(r.Ballot()) {
			newest, s.newestTerm = r, r.Ballot()
		}
	}
	return newest
}

// excuseDependants takes the zone of each statement, and what is published so far. A change that was dropped is judged by the last zone
// in which none had overtaken it. It is excused if it fits behind all that waited ahead of it, and not without those that were dropped with an excuse, and no later.
func (s *storm) excuseDependants(r *replica, number uint64, zone *snapshot.Snapshot, published map[*submission][]uint64) {
	for _, c := range s.byPlace(func(c *submission) wire.Ballot { return c.feed }) {
		if c.excuse != "" && c.excuse != needed || !c.waited || c.published || number < c.firstHeld || number > c.lastHeld || c.isOvertaken(published) {
			continue
		}
		with, without := zone, zone
		for _, o := range s.byPlace(func(*submission) wire.Ballot { return c.feed }) {
			if place := o.places[c.feed]; place == 0 || place >= c.places[c.feed] || published[o] != nil {
				continue
			}
			change := snapshot.AppendChange(nil, o.Change)
			if with = testnet.Must(with.Apply(change)); o.published || o.excuse == "" || o.keeper.Above(c.keeper) {
				without = testnet.Must(without.Apply(change))
			}
		}
		fits := func(zone *snapshot.Snapshot) bool {
			return r.Policy().CheckAt(s.Now(), zone, snapshot.AppendChange(nil, c.Change)) == nil
		}
		if c.excuse = ""; fits(with) && !fits(without) {
			c.excuse = needed
		}
	}
}

const needed = "a change that it needed"

// isOvertaken reports whether a change that was not ahead of c has been published since c began to wait.
func (c *submission) isOvertaken(published map[*submission][]uint64) bool {
	for o, numbers := range published {
		if place := o.places[c.feed]; numbers[0] > c.firstHeld && (place == 0 || place > c.places[c.feed]) {
			return true
		}
	}
	return false
}

// byPlace sorts the submissions by their places in a feed.
func (s *storm) byPlace(feed func(*submission) wire.Ballot) []*submission {
	return slices.SortedStableFunc(slices.Values(s.submissions), func(a, b *submission) int { return cmp.Compare(a.places[feed(a)], b.places[feed(b)]) })
}

// minorityLedLast reports whether a minority leads, or has not been succeeded yet. What a deposed leader takes meanwhile, the log has gone on without.
func (s *storm) minorityLedLast() bool {
	for _, r := range s.running() {
		if r.Leads() && (r == s.minority || r.Ballot().Above(s.minorityTerm)) {
			s.minority = nil
		}
	}
	for _, r := range s.running() {
		if s.leadsAMinority(r) && (s.minority == nil || r.Ballot().Above(s.minorityTerm)) {
			s.minority, s.minorityTerm = r, r.Ballot()
		}
	}
	return s.minority != nil
}

// leadsAMinority reports whether r can publish without most of the listed replicas. Half of its set are enough for that.
func (s *storm) leadsAMinority(r *replica) bool {
	status := r.Status()
	if !status.Leading {
		return false
	}
	following := len(slices.DeleteFunc(s.running(), func(other *replica) bool { return other.Status().Leader != r.peer || other != r && !r.lists(other) }))
	return 2*r.SetSize() <= len(status.Replicas) || 2*following <= len(status.Replicas) && 2*following >= r.SetSize()
}
