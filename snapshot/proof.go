package snapshot

import (
	"bytes"
	"errors"
	"fmt"
)

var errHidden = errors.New("it hides a subtree that is needed")

// Prove returns a proof of the records of a name, or that it has none. On a zone like the
// DNS root, one takes about 700 bytes.
func (s *Snapshot) Prove(name Name) []byte { return s.ProveAll([]Name{name}) }

// CheckLookup returns all the records of a name in the snapshot with the given
// root, as shown by a proof from [Snapshot.Prove]. No records and no error
// mean that the name is proved absent.
func CheckLookup(root Hash, name Name, proof []byte) ([]Record, error) {
	n, err := open(root, proof)
	if err == nil {
		if records, ok := n.find(name); ok {
			return records, nil
		}
		err = errHidden
	}
	return nil, fmt.Errorf("bad proof for %v: %w", name, err)
}

// ProveApply returns as much of s as [CheckApply] needs to apply the changes.
// If they are malformed, that is only the root.
func (s *Snapshot) ProveApply(changes []byte) []byte {
	script, steps, _ := plan(changes)
	var proof bytes.Buffer
	script.writePaths(&proof, s.root, 0, steps, len(steps) > 0)
	return proof.Bytes()
}

// CheckApply returns the root that changes make of the snapshot with the given
// root, using a proof from [Snapshot.ProveApply] in place of that snapshot.
func CheckApply(root Hash, changes, proof []byte) (Hash, error) {
	n, err := open(root, proof)
	if err != nil {
		return Hash{}, fmt.Errorf("bad proof of changes: %w", err)
	}
	next, err := (&Snapshot{root: n}).Apply(changes)
	if err != nil {
		return Hash{}, fmt.Errorf("bad proof of changes: %w", err)
	}
	return next.Root(), nil
}

// writePaths writes the paths of steps through n. It also shows whether each subtree
// beside a path is a leaf, which would move up if the path were emptied, and hides the rest.
func (c script) writePaths(w sink, n *node, depth int, steps []step, shown bool) {
	if !shown {
		writeHidden(w, n)
		return
	}
	switch n = n.open(); {
	case n == nil || n.isLeaf():
		writeWhole(w, n)
	default:
		w.WriteByte(tagBranch)
		half := c.split(steps, depth)
		for side, child := range n.children(depth) {
			c.writePaths(w, child, depth+1, half[side], len(steps) > 0)
		}
	}
}
