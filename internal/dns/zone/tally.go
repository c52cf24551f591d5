package zone

import (
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/snapshot"
)

// A tally gives a count to each of millions of keys, in their order. It is an immutable B-tree, so a changed copy shares
// all but a few pages with it. A key takes about 3 bytes more than what it does not share with the one before. nil is empty.
type tally struct {
	first string   // the least key
	size  int      // the number of keys; none has the count 0
	page  []byte   // in a leaf, for each key: the bytes shared, the bytes that follow, the count, and those that follow
	kids  []*tally // elsewhere; all are of one height
}

type counted struct {
	key   string
	count int
}

// fanOut bounds the keys of a page, and the kids of a branch.
const fanOut = 64

// scan yields the entries of a leaf. Each key is overwritten by the next.
func (t *tally) scan(yield func(key []byte, count int) bool) {
	key := make([]byte, 0, 64)
	for rest := t.page; len(rest) > 0; {
		var count int
		key, count, rest = nextEntry(key, rest)
		if !yield(key, count) {
			return
		}
	}
}

// nextEntry reads the first entry of a page, or of its rest. It overwrites the key before it.
func nextEntry(last, page []byte) (key []byte, count int, rest []byte) {
	shared, a := binary.Uvarint(page)
	more, b := binary.Uvarint(page[a:])
	signed, c := binary.Varint(page[a+b:])
	page = page[a+b+c:]
	return append(last[:shared], page[:more]...), int(signed), page[more:]
}

// A list is entries in order, on their way into leaves. It leaves the collector nothing to visit.
type list struct {
	keys    []byte // one after another
	entries []listed
	scratch []byte
}

type listed struct{ from, to, count int } // the key is keys[from:to]

var spareLists = sync.Pool{New: func() any { return new(list) }}

// enlist leaves out an entry whose count is 0.
func enlist[K string | []byte](l *list, key K, count int) {
	if count != 0 {
		l.entries = append(l.entries, listed{len(l.keys), len(l.keys) + len(key), count})
		l.keys = append(l.keys, key...)
	}
}

func (l *list) newLeaf(entries []listed) *tally {
	page, last := l.scratch[:0], []byte(nil)
	for _, e := range entries {
		key, shared := l.keys[e.from:e.to], 0
		for shared < min(len(last), len(key)) && last[shared] == key[shared] {
			shared++
		}
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(shared)), uint64(len(key)-shared))
		page, last = append(binary.AppendVarint(page, int64(e.count)), key[shared:]...), key
	}
	l.scratch = page
	return &tally{first: string(l.keys[entries[0].from:entries[0].to]), size: len(entries), page: slices.Clone(page)}
}

// mergeLeaf is [tally.merge] for a leaf.
func (t *tally) mergeLeaf(sums []counted) []*tally {
	l := spareLists.Get().(*list)
	defer spareLists.Put(l)
	l.keys, l.entries = l.keys[:0], l.entries[:0]
	key := l.scratch[:0]
	for rest := t.page; len(rest) > 0; {
		var count int
		key, count, rest = nextEntry(key, rest)
		for ; len(sums) > 0 && sums[0].key <= string(key); sums = sums[1:] {
			if sums[0].key == string(key) {
				count += sums[0].count
			} else {
				enlist(l, sums[0].key, sums[0].count)
			}
		}
		enlist(l, key, count)
	}
	for _, sum := range sums {
		enlist(l, sum.key, sum.count)
	}
	return divide(l.entries, l.newLeaf)
}

func newBranch(kids []*tally) *tally {
	t := &tally{first: kids[0].first, kids: slices.Clone(kids)}
	for _, kid := range kids {
		t.size += kid.size
	}
	return t
}

// divide puts items into as few nodes as can hold them, evenly.
func divide[T any](items []T, node func([]T) *tally) (nodes []*tally) {
	for i, n := 0, (len(items)+fanOut-1)/fanOut; i < n; i++ {
		nodes = append(nodes, node(items[:len(items)/(n-i)]))
		items = items[len(items)/(n-i):]
	}
	return nodes
}

// total sorts terms in place, and adds up those of one key.
func total(terms []counted) []counted {
	slices.SortFunc(terms, func(a, b counted) int { return strings.Compare(a.key, b.key) })
	sums := terms[:0]
	for _, term := range terms {
		sums = appendTerm(sums, term)
	}
	return sums
}

func appendTerm(sums []counted, term counted) []counted {
	last := len(sums) - 1
	if last < 0 || sums[last].key != term.key {
		return append(sums, term)
	}
	if sums[last].count += term.count; sums[last].count == 0 {
		return sums[:last]
	}
	return sums
}

// plus returns t with terms added. It may reorder and overwrite them.
func (t *tally) plus(terms []counted) *tally {
	if t == nil {
		t = new(tally)
	}
	return treeOf(t.deal(terms))
}

// treeOf returns the tally that has some nodes of one height, in order.
func treeOf(nodes []*tally) *tally {
	for len(nodes) > 1 {
		nodes = divide(nodes, newBranch)
	}
	if len(nodes) == 0 || nodes[0].size == 0 {
		return nil
	}
	return nodes[0]
}

func (t *tally) appendLeaves(leaves []*tally) []*tally {
	if t == nil {
		return leaves
	}
	if t.kids == nil {
		return append(leaves, t)
	}
	for _, kid := range t.kids {
		leaves = kid.appendLeaves(leaves)
	}
	return leaves
}

// dealAbove terms take about a millisecond to merge.
const dealAbove = 1 << 10

// deal is [tally.merge] for terms in any order. Many are dealt out to the kids, and merged on all processors but one.
func (t *tally) deal(terms []counted) []*tally {
	if t.kids == nil || t.kids[0].kids == nil || len(terms) <= dealAbove {
		return t.merge(total(terms))
	}
	hands, merged := t.handsOf(terms), make([][]*tally, len(t.kids))
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for i, kid := range t.kids {
		group.Go(func() error {
			merged[i] = kid.deal(hands[i])
			return nil
		})
	}
	_ = group.Wait() // none fails
	return divide(slices.Concat(merged...), newBranch)
}

// handsOf returns the terms that belong to each kid.
func (t *tally) handsOf(terms []counted) [][]counted {
	kidOf, sizes := make([]uint8, len(terms)), make([]int, len(t.kids))
	for i, term := range terms {
		kidOf[i] = uint8(t.kidFor(term.key))
		sizes[kidOf[i]]++
	}
	hands, dealt := make([][]counted, len(t.kids)), make([]counted, len(terms))
	for i, size := range sizes {
		hands[i], dealt = dealt[:0:size], dealt[size:]
	}
	for i, term := range terms {
		hands[kidOf[i]] = append(hands[kidOf[i]], term)
	}
	return hands
}

// merge returns the nodes that take the place of t, once the result of [total] is added.
func (t *tally) merge(sums []counted) []*tally {
	if len(sums) == 0 {
		return []*tally{t}
	}
	if t.kids == nil {
		return t.mergeLeaf(sums)
	}
	kids := make([]*tally, 0, len(t.kids)+1)
	for i, kid := range t.kids {
		n := sort.Search(len(sums), func(j int) bool { return i+1 < len(t.kids) && sums[j].key >= t.kids[i+1].first })
		kids, sums = append(kids, kid.merge(sums[:n])...), sums[n:]
	}
	return divide(kids, newBranch)
}

// kidFor returns the index of the kid in which a key belongs.
func (t *tally) kidFor(key string) int {
	return sort.Search(len(t.kids)-1, func(i int) bool { return t.kids[i+1].first > key })
}

// from yields the keys that are not less than start, in order, with their counts.
func (t *tally) from(start string) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) { t.walk(start, nil, yield) }
}

// since yields the keys whose counts are not those in old, and the other keys of their pages.
func (t *tally) since(old *tally) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) { t.walk("", old, yield) }
}

func (t *tally) walk(start string, except *tally, yield func(string, int) bool) bool {
	if t == nil || except.shares(t) {
		return true
	}
	for key, count := range t.scan {
		if string(key) >= start && !yield(string(key), count) {
			return false
		}
	}
	return t.kids == nil || !slices.ContainsFunc(t.kids[t.kidFor(start):], func(kid *tally) bool { return !kid.walk(start, except, yield) })
}

func (t *tally) shares(node *tally) bool {
	for t != node && t != nil && t.kids != nil {
		t = t.kids[t.kidFor(node.first)]
	}
	return t == node
}

// floor returns the greatest key that is not greater than key. Its count is 0 if there is none.
func (t *tally) floor(key string) (found counted) {
	if t == nil {
		return found
	}
	for t.kids != nil {
		t = t.kids[t.kidFor(key)]
	}
	last := make([]byte, 0, 64)
	for k, count := range t.scan {
		if string(k) > key {
			break
		}
		last, found.count = append(last[:0], k...), count
	}
	found.key = string(last)
	return found
}

func (t *tally) count(key string) int {
	if e := t.floor(key); e.key == key {
		return e.count
	}
	return 0
}

// An adder adds to a tally from many goroutines. The sum does not depend on their order.
type adder struct {
	mu      sync.Mutex
	pending []counted
	enough  int // pending terms are added once they are a quarter of the sum, which bounds both memory and copying

	merging sync.Mutex
	sum     *tally
}

func (a *adder) add(terms []counted) {
	if len(terms) == 0 {
		return
	}
	a.mu.Lock()
	a.pending = append(a.pending, terms...)
	var due []counted
	if len(a.pending) > max(a.enough, fanOut*fanOut) {
		due, a.pending = a.pending, make([]counted, 0, len(a.pending)*5/4)
	}
	a.mu.Unlock()
	if due != nil {
		a.merge(due)
	}
}

func (a *adder) merge(terms []counted) {
	a.merging.Lock()
	defer a.merging.Unlock()
	if a.sum = a.sum.plus(terms); a.sum != nil {
		a.mu.Lock()
		a.enough = a.sum.size / 4
		a.mu.Unlock()
	}
}

// result must not run beside add.
func (a *adder) result() *tally {
	a.merge(a.pending)
	a.pending = nil
	return a.sum
}

// beginSum adds to a tally the terms of each difference in a pass.
func beginSum(pass *snapshot.Pass, to *tally, appendTerms func([]counted, snapshot.Difference) []counted) func() (*tally, error) {
	sum := &adder{sum: to}
	add := func(share []snapshot.Difference) error {
		var terms []counted
		for _, d := range share {
			terms = appendTerms(terms, d)
		}
		sum.add(terms)
		return nil
	}
	wait := snapshot.Join(pass, add, itself)
	return func() (*tally, error) {
		err := wait()
		return sum.result(), err
	}
}

func itself(err error) error { return err }
