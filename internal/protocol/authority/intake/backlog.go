package intake

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/protocol/wire"
)

// A Backlog is the present leader's queue: the changes that it has taken, and not yet published. The leader numbers them, and feeds
// them to the standbys, so that those have each statement's changes before its plan comes.
//
// No promise rests on it. It is only in memory, and a new leader begins an empty one. The zero value is empty.
type Backlog struct {
	Feed wire.Ballot // names the feed
	Fed  uint64      // it has every change up to here that is not published
	Load             // of the changes that are in no draft

	changes []*Change            // in rising order of Seq
	byID    map[[16]byte]*Change // those that are not gone
	byToken map[string]*Load     // like Load; none is zero
	beyond  [][2]uint64          // the pieces of the feed that have come after a gap
}

// A Load is an amount of changes.
type Load struct{ Count, Bytes, StoredBytes, Batches int }

// Add counts a change of that size, or with a sign of -1, takes it off.
func (l *Load) Add(c *wire.Change, sign int) {
	l.Count = l.Count + sign
	l.Bytes = l.Bytes + sign*len(c.Data)
	l.StoredBytes = l.StoredBytes + sign*c.Stored.Size
	l.Batches += sign * min(c.Stored.Size, 1)
}

// Plus returns the sum.
func (l Load) Plus(o Load) Load {
	return Load{l.Count + o.Count, l.Bytes + o.Bytes, l.StoredBytes + o.StoredBytes, l.Batches + o.Batches}
}

// LoadOf returns the part of [Backlog.Load] that was sent with a token, and how many tokens have any.
func (b *Backlog) LoadOf(token string) (own Load, tokens int) {
	if l := b.byToken[token]; l != nil {
		own = *l
	}
	return own, len(b.byToken)
}

func (b *Backlog) count(c *Change, sign int) {
	if c.number != 0 {
		return
	}
	if b.byToken[c.Token] == nil {
		b.byToken[c.Token] = new(Load)
	}
	b.Load.Add(&c.Change, sign)
	b.byToken[c.Token].Add(&c.Change, sign)
	if b.byToken[c.Token].Count == 0 {
		delete(b.byToken, c.Token)
	}
}

// Position says how far which feed has come.
func (b *Backlog) Position() wire.Rank { return wire.Rank{Ballot: b.Feed, Serial: b.Fed} }

// Begin turns to another feed, and forgets the last.
func (b *Backlog) Begin(feed wire.Ballot) { *b = Backlog{Feed: feed} }

// Take adds a change at the end of the leader's own feed.
func (b *Backlog) Take(c *Change) {
	b.Fed++
	c.Seq = b.Fed
	b.insert(c)
}

func (b *Backlog) insert(c *Change) {
	if b.byID == nil {
		b.byID = map[[16]byte]*Change{}
	}
	if b.byToken == nil {
		b.byToken = map[string]*Load{}
	}
	if old := b.byID[c.ID]; old != nil {
		b.remove(old)
	}
	b.byID[c.ID] = c
	i, _ := b.search(c.Seq)
	b.changes = slices.Insert(b.changes, i, c)
	b.count(c, 1)
}

func (b *Backlog) search(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(b.changes, seq, func(c *Change, seq uint64) int { return cmp.Compare(c.Seq, seq) })
}

func (b *Backlog) remove(c *Change) {
	if !c.gone {
		b.count(c, -1)
		c.gone = true
		delete(b.byID, c.ID)
	}
}

// Receive takes a piece of the feed, less the changes that are published, and returns those that are new.
func (b *Backlog) Receive(m *wire.Taken, published func(id [16]byte) bool) (added []*Change) {
	if m.Feed.Above(b.Feed) {
		b.Begin(m.Feed)
	}
	if m.Feed != b.Feed {
		return nil
	}
	for _, c := range m.Changes {
		if _, found := b.search(c.Seq); c.Seq > b.Fed && !found && !published(c.ID) {
			added = append(added, &Change{Change: c})
			b.insert(added[len(added)-1])
		}
	}
	b.beyond = append(b.beyond, [2]uint64{m.First, m.Last})
	b.join()
	return added
}

// join moves Fed over the pieces that follow it.
func (b *Backlog) join() {
	slices.SortFunc(b.beyond, func(x, y [2]uint64) int { return cmp.Compare(x[0], y[0]) })
	for b.beyond = slices.Compact(b.beyond); len(b.beyond) > 0 && b.beyond[0][0] <= b.Fed+1; b.beyond = b.beyond[1:] {
		b.Fed = max(b.Fed, b.beyond[0][1])
	}
}

// Portion returns the feed from a place on, as far as fits in about so many bytes.
func (b *Backlog) Portion(first uint64, bytes int) *wire.Taken {
	m := &wire.Taken{Feed: b.Feed, First: first, Last: b.Fed}
	i, _ := b.search(first)
	for _, c := range b.changes[i:] {
		if bytes <= 0 {
			m.Last = c.Seq - 1
			break
		}
		if !c.gone {
			m.Changes, bytes = append(m.Changes, c.Change), bytes-WireSize(&c.Change)
		}
	}
	return m
}

// WireSize is about what a change takes in a message.
func WireSize(c *wire.Change) int { return 96 + len(c.Data) + len(c.Token) }

// Find returns the change with that ID, or nil.
func (b *Backlog) Find(id [16]byte) *Change { return b.byID[id] }

// At returns the changes at those places, if it has them all.
func (b *Backlog) At(seqs []uint64) (changes []*Change, ok bool) {
	for _, seq := range seqs {
		i, found := b.search(seq)
		if !found {
			return nil, false
		}
		changes = append(changes, b.changes[i])
	}
	return changes, true
}

// Draft notes that a statement has taken changes.
func (b *Backlog) Draft(number uint64, changes []*Change) {
	for _, c := range changes {
		if !c.gone {
			b.count(c, -1)
			c.number = number
		}
	}
}

// Published forgets the changes whose keys a statement has used.
func (b *Backlog) Published(changes []Print) {
	swept := true
	for _, f := range changes {
		if c := b.byID[f.ID]; c != nil {
			b.remove(c)
			swept = false
		}
	}
	if !swept {
		b.changes = slices.DeleteFunc(b.changes, isGone)
	}
}

func isGone(c *Change) bool { return c.gone }

// Skip takes the leader's word that nothing before a place waits any more.
func (b *Backlog) Skip(oldest uint64) {
	for ; len(b.changes) > 0 && b.changes[0].Seq < oldest; b.changes = b.changes[1:] {
		b.remove(b.changes[0])
	}
	b.Fed = max(b.Fed+1, oldest) - 1
	b.join()
}

// Oldest returns the place of the first change that is not published, or else of the next.
func (b *Backlog) Oldest() uint64 {
	if len(b.changes) == 0 {
		return b.Fed + 1
	}
	return b.changes[0].Seq
}

// Waiting returns the changes that are in no draft.
func (b *Backlog) Waiting() []*Change {
	return slices.DeleteFunc(slices.Clone(b.changes), func(c *Change) bool { return c.gone || c.number != 0 })
}
