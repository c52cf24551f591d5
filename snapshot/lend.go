package snapshot

// Lend is for a snapshot that other work with the same [Pager] is about to make again, as when its difference is
// published. Until end is called, that work takes over the pages of s in place of writing equal ones. It still
// works out every hash by itself, so s has no say in its result. A pager has one lender at a time.
func (s *Snapshot) Lend() (end func()) {
	if !s.paged || s.pager == nil {
		return func() {}
	}
	s.pager.lent.Store(s)
	return func() { s.pager.lent.CompareAndSwap(s, nil) }
}

func (p *Pager) lender() *Snapshot {
	if p == nil {
		return nil
	}
	return p.lent.Load()
}

// borrow replaces a shard that has been made by the lender's page for it, if there is one. It lies at that depth, on the path of a name.
func (a *applier) borrow(lender *Snapshot, name keyed, depth int) {
	n := lender.root
	for level := range depth {
		n = n.open()
		if !n.isBranch() {
			return
		}
		n = n.child[name.bit(level)]
	}
	if n.isPaged() && n.hash == a.root.sum() && !a.root.isPaged() {
		a.root, a.loose, a.spilled = n.detached(), 2*nodeBytes, true
	}
}
