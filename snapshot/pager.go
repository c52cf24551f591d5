package snapshot

import (
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"
)

// A Store keeps pages for a [Pager]. Its methods are called from any goroutine.
type Store interface {
	// Spill returns what begins the drafts of one piece of work, one after another. Their pages need not be
	// durable yet, and they share no file with other work, so that they can go if nothing comes of this.
	Spill() (begin func() Draft)
	// Damaged hears of a lost page, just before the panic.
	Damaged(*DamageError)
}

// A Draft is the pages that are being written for one subtree.
type Draft interface {
	// Keeps reports whether they may refer to a subtree that has pages on that shelf, from that file on. If not, it is written again.
	Keeps(on Shelf, oldest uint32) bool
	// Append adds a copy of a page.
	Append(page []byte) (Place, error)
	// Commit returns where the subtree can be read, which has pages from that file on.
	Commit(oldest uint32) (Shelf, error)
	// Close ends the draft, and takes back its pages unless they are committed.
	Close()
}

// A Shelf reads pages for as long as anything refers to it.
type Shelf interface {
	// ReadPage fills page, which has the place's size.
	ReadPage(at Place, page []byte) error
	// Prefetch says that a page will soon be read, and does not wait for it.
	Prefetch(at Place)
}

// A Pager keeps large snapshots in a [Store], so that their memory follows their recent changes and not
// their size. Whatever is made from one of its snapshots is also one. They give the same answers as any other,
// or panic with a [*DamageError]. It is safe for concurrent use, and a nil Pager keeps everything in memory.
//
// Changes are made in memory, where they are loose. [Pager.Save] writes them, and from then on each
// snapshot that is changed first lets go of all that it has in common with the saved one.
// Only work that would leave too much loose writes pages by itself, as it goes. If the store refuses, they stay in memory.
type Pager struct {
	store Store
	above int
	saved atomic.Pointer[saved]
	lent  atomic.Pointer[Snapshot] // see [Snapshot.Lend]
	sound soundRuns
}

// A saved is the root that [Pager.Save] wrote last.
type saved struct {
	root   *node
	serial uint64
	last   atomic.Pointer[Snapshot] // the last that was rebased on it
}

// NewPager returns a pager for snapshots of over so many bytes. At most twice that is loose in any of them.
func NewPager(store Store, above int) *Pager { return &Pager{store: store, above: above} }

// paging is what a snapshot knows of its pager.
type paging struct {
	pager   *Pager
	paged   bool   // it may have pages, and so may all that is made from it
	spilled bool   // it has pages that the last save may lack
	loose   int    // if paged, an estimate of the bytes in memory, which errs upwards
	base    uint64 // the serial of the saved root on which it has been rebased
}

// Pager returns the pager of s, or nil.
func (s *Snapshot) Pager() *Pager { return s.pager }

// Large reports whether s belongs in the pages of its pager.
func (s *Snapshot) Large() bool { return s.paged || s.pager != nil && s.size > s.pager.above }

// Spilled reports whether s has written pages of its own, which the snapshot on which it was last rebased does not have.
func (s *Snapshot) Spilled() bool { return s.spilled }

// Loose estimates the bytes that s takes in memory.
func (s *Snapshot) Loose() int {
	if s.paged {
		return s.loose
	}
	return s.size
}

// Adopt returns s as one of p's snapshots.
func (p *Pager) Adopt(s *Snapshot) *Snapshot {
	if p == nil || s.pager == p {
		return s
	}
	return &Snapshot{s.root, s.tally, paging{pager: p, paged: s.paged, loose: s.loose}, s.fine}
}

// Rebased returns a snapshot with the same records, which holds in memory only its differences from
// the one that was saved last. Its cost follows those.
func (s *Snapshot) Rebased() *Snapshot {
	if s.IsRebased() {
		return s
	}
	to := s.pager.saved.Load()
	if last := to.last.Load(); last != nil && last.Root() == s.Root() {
		return last
	}
	next := &Snapshot{tally: s.tally, paging: paging{pager: s.pager, paged: true, base: to.serial}}
	if next.root = next.rebase(s.root, to.root); !next.spilled { // or a trial's pages would stay until the next save
		to.last.Store(next)
	}
	return next
}

// IsRebased reports whether [Snapshot.Rebased] has nothing to do.
func (s *Snapshot) IsRebased() bool {
	if !s.Large() {
		return true
	}
	to := s.pager.saved.Load()
	return to == nil || to.serial == s.base
}

// forChange returns s as a change begins with it.
func (s *Snapshot) forChange() *Snapshot {
	if s.fine {
		return s
	}
	return s.Rebased()
}

// rebase returns n with the subtrees of onto in place of those that are equal, and counts what is left in memory.
func (p *paging) rebase(n, onto *node) *node {
	switch {
	case n.sum() == onto.sum():
		return onto
	case n.isRun():
		p.loose += 2*nodeBytes + len(*n.run)
		return n
	case n.isPaged():
		p.loose, p.spilled = p.loose+2*nodeBytes, true
		return n.detached()
	case n == nil:
		return nil
	}
	if p.loose += nodeBytes; onto.isPaged() {
		p.loose += pageBytes
	}
	var halves [2]*node
	if onto = onto.open(); onto.isBranch() {
		halves = onto.child
	}
	return &node{hash: n.hash, child: [2]*node{p.rebase(n.child[0], halves[0]), p.rebase(n.child[1], halves[1])}}
}

// write returns a paged node for a subtree, and closes the draft.
func (p *Pager) write(d Draft, n *node, depth int) (*node, error) {
	defer d.Close()
	w, r := pageWriter{Draft: d, pager: p}, ref{oldest: math.MaxUint32}
	if w.keeps(n) {
		r = n.page.ref
	} else if n != nil {
		r = w.put(n.open(), depth)
	}
	if w.err != nil {
		return nil, w.err
	}
	shelf, err := d.Commit(r.oldest)
	if err != nil || n == nil {
		return nil, err
	}
	return &node{hash: n.hash, page: &page{ref: r, depth: depth, source: &source{Shelf: shelf, pager: p}}}, nil
}

// Save writes to the draft that begin returns what the store lacks of s. It returns what
// [Pager.Load] needs, and the bytes of all the pages of s. Only one may run at a time.
func (p *Pager) Save(begin func() Draft, s *Snapshot) (head []byte, total int64, err error) {
	s = p.Adopt(s).Rebased()
	root, err := p.write(begin(), s.root, 0)
	if err != nil {
		return nil, 0, err
	}
	head = []byte{formVersion}
	for _, n := range s.fields() {
		head = binary.AppendUvarint(head, uint64(*n))
	}
	if p.note(root); root == nil {
		return head, 0, nil
	}
	return root.page.ref.append(append(head, root.hash[:]...)), root.page.total, nil
}

func (p *Pager) note(root *node) uint64 {
	next := &saved{root: root, serial: 1}
	if root != nil {
		root.page.source.hot = new([256]atomic.Pointer[hotPage])
	}
	if last := p.saved.Load(); last != nil {
		next.serial += last.serial
	}
	p.saved.Store(next)
	return next.serial
}

// Forget says that the store no longer keeps what was saved.
func (p *Pager) Forget() {
	if last := p.saved.Load(); last != nil && last.root != nil {
		p.note(nil)
	}
}

// Load returns the snapshot that [Pager.Save] wrote. It trusts head, and reads no page
// unless a release with other rules for the form of records wrote that.
func (p *Pager) Load(head []byte, shelf Shelf) (*Snapshot, error) {
	s, c := &Snapshot{paging: paging{pager: p, paged: true}}, cursor{data: head}
	rules := c.wide()
	for _, n := range s.fields() {
		*n = int(c.wide())
	}
	if s.names > 0 {
		s.root = &node{page: &page{source: &source{Shelf: shelf, pager: p}}}
		copy(s.root.hash[:], c.take(len(Hash{})))
		s.root.page.ref = c.ref()
	}
	if c.err != nil || c.more() {
		return nil, errors.New("the head of a snapshot's pages is malformed")
	}
	if rules != formVersion {
		s.tally = measure(s.root).tally
	}
	s.base = p.note(s.root)
	p.sound.growFor(s.size)
	return s, nil
}

// Empty is [Empty] for one of p's snapshots.
func (p *Pager) Empty() *Snapshot { return p.Adopt(Empty()) }

// Scrub reads the pages whose paths start with the lowest bits of i, so that damage shows before they are needed.
func (s *Snapshot) Scrub(i, bits int) {
	n := s.root.open()
	for ; bits > 0 && n.isBranch(); bits-- {
		n = n.child[i>>(bits-1)&1].open()
	}
	n.runs(func(*run) bool { return true })
}

// Files returns the numbers of the files in which s has pages. It reads all those of branches, and no others.
func (s *Snapshot) Files() map[uint32]bool {
	files := map[uint32]bool{}
	var visit func(n *node)
	visit = func(n *node) {
		if n.isPaged() {
			if files[n.page.File] = true; n.page.hasMore() {
				n = n.open()
			}
		}
		if n.isBranch() {
			visit(n.child[0])
			visit(n.child[1])
		}
	}
	visit(s.root)
	return files
}

// A spiller follows work that makes a trie from left to right, and writes out its finished subtrees
// once too much is loose.
type spiller struct {
	spilling bool
	refused  bool         // by the store, which this work does not ask again
	begin    func() Draft // nil until the first is needed
}

// spill returns a subtree of s in pages.
func (w *spiller) spill(s *Snapshot, n *node, depth int) (*node, error) {
	if w.begin == nil {
		w.begin = s.pager.store.Spill()
	}
	paged, err := s.pager.write(w.begin(), n, depth)
	if err == nil {
		s.paged, s.spilled = true, true
	}
	return paged, err
}

// settle returns n, paged if that is due. s is the snapshot so far, of which so much was loose before n was begun.
func (w *spiller) settle(s *Snapshot, n *node, depth, before int) *node {
	const chunks = 128 // so a subtree of up to 256 KiB waits for its parent, if snapshots are large from 32 MiB
	if s.pager == nil || depth%pageLevels != 0 || w.refused || !n.isBranch() || !s.Large() {
		return n
	}
	if w.spilling = w.spilling || s.loose > 2*s.pager.above; !w.spilling || s.loose-before <= s.pager.above/chunks {
		return n
	}
	paged, err := w.spill(s, n, depth)
	if w.refused = err != nil; w.refused {
		return n
	}
	s.loose = before + 2*nodeBytes
	return paged
}

// finish returns a copy of the snapshot that some work has made.
func (s Snapshot) finish() *Snapshot {
	if !s.paged {
		s.loose = 0
	}
	return &s
}
