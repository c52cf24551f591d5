package format

import (
	"bytes"
	"errors"
)

// A Trie is a snapshot, or a proof: a snapshot with parts hidden. It is never
// altered, and nil is the empty one.
type Trie struct {
	hash   Hash
	hidden bool
	sides  [2]*Trie // of a branch

	name    string // of an entry
	records []Record
}

var errHidden = errors.New("the proof hides a part that matters")

// Root returns the trie's hash.
func (t *Trie) Root() Hash {
	if t == nil {
		return Hash{}
	}
	return t.hash
}

// Size returns the bytes of the entries that are not hidden.
func (t *Trie) Size() uint64 {
	switch {
	case t == nil:
		return 0
	case t.name != "":
		return uint64(len(sized([]byte(t.name), appendRecords(nil, t.records))))
	}
	return t.sides[0].Size() + t.sides[1].Size()
}

func turn(name string, depth int) int {
	path := Sum([]byte(name))
	return int(path[depth/8] >> (7 - depth%8) & 1)
}

func entry(name string, records []Record) *Trie {
	if len(records) == 0 {
		return nil
	}
	return &Trie{hash: Sum([]byte{2}, sized([]byte(name), appendRecords(nil, records))), name: name, records: records}
}

func branch(sides [2]*Trie) *Trie {
	left, right := sides[0].Root(), sides[1].Root()
	return &Trie{hash: Sum([]byte{3}, left[:], right[:]), sides: sides}
}

// Lookup returns the records of a name in wire form.
func (t *Trie) Lookup(name string) ([]Record, error) {
	for depth := 0; t != nil; depth++ {
		switch {
		case t.hidden:
			return nil, errHidden
		case t.name == name:
			return t.records, nil
		}
		t = t.sides[turn(name, depth)]
	}
	return nil, nil
}

// set gives a name, whose path must not be hidden, its records.
func (t *Trie) set(depth int, name string, records []Record) (_ *Trie, err error) {
	if t == nil || t.name == name {
		return entry(name, records), nil
	}
	sides, i := t.sides, turn(name, depth)
	if t.name != "" {
		sides[turn(t.name, depth)] = t
	}
	if sides[i], err = sides[i].set(depth+1, name, records); err != nil {
		return nil, err
	}
	for i, only := range sides {
		if sides[1-i] == nil && (only == nil || only.name != "") {
			return only, nil
		} else if sides[1-i] == nil && only.hidden {
			return nil, errHidden
		}
	}
	return branch(sides), nil
}

// Apply returns the trie after some changes.
func (t *Trie) Apply(changes []Change) (*Trie, error) {
	for _, c := range changes {
		for _, e := range c.Edits {
			old, err := t.Lookup(e.Name)
			if records := e.apply(old); err == nil && !Equal(old, records) {
				t, err = t.set(0, e.Name, records)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

// ParseProof parses a proof, and checks it against a snapshot's root.
func ParseProof(data []byte, root Hash) (*Trie, error) {
	r := &reader{rest: data}
	t := r.subtree(nil)
	r.require(t.Root() == root, "the proof is of another snapshot")
	return t, r.end()
}

func (r *reader) subtree(turns []int) (t *Trie) {
	switch kind := r.take(1)[0]; {
	case kind == 0:
	case kind == 1:
		t = &Trie{hash: Hash(r.take(32)), hidden: true}
		r.require(t.hash != Hash{}, "an empty subtree is hidden")
	case kind == 2 && len(turns) < 256:
		t = branch([2]*Trie{r.subtree(append(turns, 0)), r.subtree(append(turns, 1))})
		for i, only := range t.sides {
			r.require(t.sides[1-i] != nil || only != nil && only.name == "", "a branch has fewer than two entries")
		}
	case kind == 3:
		size := r.take(3)
		run := &reader{rest: r.take(int(size[0])<<16 | int(size[1])<<8 | int(size[2]))}
		for last := (Hash{}); r.err == nil && run.more(); {
			name, records := run.name(), run.records()
			path := Sum([]byte(name))
			run.require(len(records) > 0 && bytes.Compare(last[:], path[:]) < 0, "out of order")
			for depth, want := range turns {
				run.require(turn(name, depth) == want, "out of place")
			}
			if last = path; run.err == nil {
				t, _ = t.set(len(turns), name, records) // nothing in a run is hidden
			}
		}
		r.require(run.err == nil && t != nil, "a run is malformed: %v", run.err)
	default:
		r.require(false, "a subtree is malformed")
	}
	return t
}
