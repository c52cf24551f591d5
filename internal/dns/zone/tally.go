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
		shared, a := binary.Uvarint(rest)
		more, b := binary.Uvarint(rest[a:])
		count, c := binary.Varint(rest[a+b:])
		rest = rest[a+b+c:]
		if key, rest = append(key[:shared], rest[:more]...), rest[more:]; !yield(key, int(count)) {
			return
		}
	}
}

// appendEntries appends those of a leaf. All their keys are one allocation.
func (t *tally) appendEntries(entries []counted) []counted {
	var ends, counts [fanOut]int
	keys, n := make([]byte, 0, 4096), 0
	for key, count := range t.scan {
		keys = append(keys, key...)
		ends[n], counts[n] = len(keys), count
		n++
	}
	all, from := string(keys), 0
	for i, end := range ends[:n] {
		entries, from = append(entries, counted{all[from:end], counts[i]}), end
	}
	return entries
}

func newLeaf(entries []counted) *tally {
	page, last := make([]byte, 0, 2048), ""
	for _, e := range entries {
		shared := 0
		for shared < min(len(last), len(e.key)) && last[shared] == e.key[shared] {
			shared++
		}
		page = binary.AppendUvarint(binary.AppendUvarint(page, uint64(shared)), uint64(len(e.key)-shared))
		page, last = append(binary.AppendVarint(page, int64(e.count)), e.key[shared:]...), e.key
	}
	return &tally{first: strings.Clone(entries[0].key), size: len(entries), page: slices.Clone(page)}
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
	nodes := t.deal(terms)
	for len(nodes) > 1 {
		nodes = divide(nodes, newBranch)
	}
	if len(nodes) == 0 || nodes[0].size == 0 {
		return nil
	}
	return nodes[0]
}

// dealAbove terms take about a millisecond to merge.
const dealAbove = 1 << 10

// deal is [tally.merge] for terms in any order. Many are dealt out to the kids, and merged on all processors but one.
func (t *tally) deal(terms []counted) []*tally {
	if t.kids == nil || t.kids[0].kids == nil || len(terms) <= dealAbove {
		return t.merge(total(terms))
	}
	hands, merged := make([][]counted, len(t.kids)), make([][]*tally, len(t.kids))
	for i, kid := range t.kids {
		hands[i] = make([]counted, 0, int(1.2*float64(len(terms))*float64(kid.size)/float64(t.size)))
	}
	for _, term := range terms {
		i := t.kidFor(term.key)
		hands[i] = append(hands[i], term)
	}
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

// merge returns the nodes that take the place of t, once the result of [total] is added.
func (t *tally) merge(sums []counted) []*tally {
	if len(sums) == 0 {
		return []*tally{t}
	}
	if t.kids == nil {
		var olds [fanOut]counted
		merged := make([]counted, 0, t.size+len(sums))
		for _, e := range t.appendEntries(olds[:0]) {
			for ; len(sums) > 0 && sums[0].key <= e.key; sums = sums[1:] {
				merged = append(merged, sums[0])
			}
			merged = appendTerm(merged, e)
		}
		return divide(append(merged, sums...), newLeaf)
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
	enough  int // pending terms are added once they are an eighth of the sum, which bounds both memory and copying

	merging sync.Mutex
	sum     *tally
}

func (a *adder) add(terms []counted) {
	if len(terms) == 0 {
		return
	}
	terms = total(terms)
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
		a.enough = a.sum.size / 8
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
