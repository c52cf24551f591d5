package snapshot

import "fmt"

// A Prepared is a list of changes that has been applied to one snapshot, and so is
// cheap to apply to others that are much the same. It never changes, and refers to
// the changes for as long as it lives.
type Prepared struct {
	script       script
	steps        []step
	bundling     bundling // of those
	base, result *Snapshot
	reapplied    int
	overflowed   Name // see [applier]
}

// Prepare is [Snapshot.Apply], for changes that may turn out to belong after others.
func (s *Snapshot) Prepare(changes []byte) (*Prepared, error) {
	return s.prepareIn(bundlingFor, changes)
}

func (s *Snapshot) prepareIn(choose func(int, scanner) bundling, changes []byte) (*Prepared, error) {
	script, steps, b, err := planIn(choose, changes)
	if err != nil {
		return nil, err
	}
	s = s.forChange()
	a := s.follow(script, steps, b)
	return &Prepared{script, steps, b, s, a.finish(), 0, a.overflowed}, nil
}

// Overflow returns the error that [Snapshot.Weigh] would, on the snapshot on which the changes were first prepared.
func (p *Prepared) Overflow() error {
	if p.overflowed == "" {
		return nil
	}
	return fmt.Errorf("%v: %w", p.overflowed, ErrOverflow)
}

// Result returns the snapshot after the changes.
func (p *Prepared) Result() *Snapshot { return p.result }

// Reapplied returns how many bytes of the changes [Prepared.On] had to apply again to make p.
func (p *Prepared) Reapplied() int { return p.reapplied }

// On returns what s.Prepare would, at a cost that follows the differences between
// s and the snapshot on which p was prepared.
func (p *Prepared) On(s *Snapshot) *Prepared {
	s = s.forChange()
	a := newApplier(p.result, p.script, p.bundling.names(p.steps))
	a.fine = s.fine
	// To rebase the result would walk all that has changed since the last save. There is no need if both its sources have been rebased on that.
	if a.pager != s.pager || a.base != s.base {
		a.base = 0
	}
	if s.pager != nil {
		a.pager = s.pager
	}
	a.paged, a.spilled, a.loose = a.paged || s.paged, a.spilled || s.spilled, a.loose+max(0, s.Loose()-p.base.Loose())
	a.root = a.reapply(s.root, p.base.root, p.result.root, 0, p.steps, p.bundling)
	return &Prepared{p.script, p.steps, p.bundling, s, a.finish(), a.reapplied, p.overflowed}
}

// reapply is apply, knowing that the steps make done of base. What they make of a
// subtree depends on nothing outside it, and equal hashes are equal subtrees.
func (a *applier) reapply(n, base, done *node, depth int, steps []step, in bundling) *node {
	if n.sum() == base.sum() {
		return done
	}
	if depth == int(in) {
		steps, in = in.undo(a.script, steps), 0
	}
	n, base, done = a.open(n), base.open(), a.open(done)
	if done.isBranch() && (n.isBranch() && base.isBranch() || in.count(steps) > manySteps) {
		half, now, was := a.script.split(steps, depth), halves(n, depth), halves(base, depth)
		left := a.reapply(now[0], was[0], done.child[0], depth+1, half[0], in)
		right := a.reapply(now[1], was[1], done.child[1], depth+1, half[1], in)
		return a.join(left, right, depth)
	}
	// The counts so far are as if done stayed, and apply will count on from n.
	a.add(measure(done).tally, -1)
	a.add(measure(n).tally, 1)
	for _, s := range steps {
		a.reapplied += int(s.size)
	}
	return a.apply(n, depth, in.undo(a.script, steps))
}

// halves also splits a run or an empty subtree, of which a batch may have made a whole zone.
func halves(n *node, depth int) [2]*node {
	if n == nil {
		return [2]*node{}
	}
	return n.children(depth)
}
