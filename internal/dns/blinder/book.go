package blinder

import (
	"math/rand/v2"
	"slices"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

// A label is the first label of an entry's owner.
type label [private.LabelSize]byte

func labelOf(owner, logApex snapshot.Name) (l label, ok bool) {
	if int(owner[0]) != len(l) || owner.Parent() != logApex {
		return l, false
	}
	copy(l[:], owner[1:])
	return l, true
}

func (l label) owner(logApex snapshot.Name) snapshot.Name {
	return snapshot.Name(append([]byte{byte(len(l))}, l[:]...)) + logApex
}

// A book says what the log should hold under one key. Once no name waits, the
// log is right at every label of that key which is not in doubt.
type book struct {
	key     private.Key
	logApex snapshot.Name
	tree    *private.Tree
	passes  *passes

	waiting []snapshot.Name         // whose labels are yet to be entered or struck out
	names   map[label]snapshot.Name // of the nodes
	doubted backlog[label]          // the log may be wrong there
	unknown map[label]struct{}      // in the log under this key, and perhaps of a name that waits
}

// await has names entered. They take a random order, or the statement in which an entry first came would tell something of its name.
func (b *book) await(names []snapshot.Name) {
	start := len(b.waiting)
	b.waiting = append(b.waiting, names...)
	added := b.waiting[start:]
	rand.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
}

// has reports whether a label is that of a node. b may be nil.
func (b *book) has(l label) bool { return b != nil && b.names[l] != "" }

func (b *book) isComplete() bool { return len(b.waiting) == 0 }

// enter takes at most so many of the names that wait. An error says only that their passes are not on the disk.
func (b *book) enter(most int) error {
	rest := max(0, len(b.waiting)-most)
	names := b.waiting[rest:]
	b.waiting = b.waiting[:rest]
	err := b.passes.learn(names)
	type entry struct {
		label   label
		owner   snapshot.Name
		hasNode bool
	}
	for i, e := range inParallel(names, func(name snapshot.Name) entry {
		owner := b.passes.of(name).Label(b.logApex)
		l, _ := labelOf(owner, b.logApex)
		return entry{l, owner, b.tree.Has(name)}
	}) {
		b.doubted.add(e.label, e.owner)
		delete(b.unknown, e.label)
		if e.hasNode {
			b.names[e.label] = names[i]
		} else {
			delete(b.names, e.label)
		}
	}
	if b.isComplete() {
		b.waiting = nil
	}
	return err
}

// A correction is the edit that one label needs, if its Op is not 0.
type correction struct {
	snapshot.Edit
	name    snapshot.Name // in the zone; "" if the entry is to go
	trimmed bool
}

// corrections returns what is wrong in the log, and whether that is all. It stops soon after it has found most, or
// has looked at four times as many. It leaves the labels of the other book, which may be nil, to that.
func (b *book) corrections(log *snapshot.Snapshot, most int, other *book) (found []correction, all bool) {
	if b.isComplete() && len(b.unknown) > 0 {
		for l := range b.unknown {
			b.doubted.add(l, l.owner(b.logApex))
		}
		b.unknown = map[label]struct{}{}
	}
	const atOnce = 2048
	var labels []label
	looked := 0
	look := func() {
		for i, c := range inParallel(labels, func(l label) correction { return b.correction(log, l) }) {
			if c.Op == 0 || other.has(labels[i]) {
				b.doubted.remove(labels[i], c.Name)
			} else {
				found = append(found, c)
			}
		}
		labels, looked = labels[:0], looked+len(labels)
	}
	for l := range b.doubted.all() {
		if len(found) >= most || looked/4 >= most {
			return found, false
		}
		labels = append(labels, l)
		if len(labels) == atOnce {
			look()
		}
	}
	look()
	return found, b.isComplete()
}

func (b *book) correction(log *snapshot.Snapshot, l label) correction {
	c := correction{Edit: snapshot.Edit{Op: snapshot.Remove, Name: l.owner(b.logApex)}, name: b.names[l]}
	var node *private.Node
	if c.name != "" {
		node, c.trimmed = b.tree.Node(c.name)
	}
	if node != nil {
		entry := b.passes.of(c.name).Seal(node)
		entry.TTL = b.key.Tag()
		c.Op, c.Records = snapshot.Replace, []snapshot.Record{entry}
	}
	if slices.EqualFunc(log.Lookup(c.Name), c.Records, snapshot.Record.Equal) {
		c.Op = 0
	}
	return c
}
