package private

import (
	"cmp"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A Tree divides a zone into nodes, and says which of them a new version may have changed.
// [Tree.Node] is safe for concurrent use between calls of [Tree.Move].
type Tree struct {
	apex snapshot.Name
	zone *snapshot.Snapshot
	// children has, for each name below the apex, the names right below it that exist.
	// A name exists if it has logged records or children.
	children map[snapshot.Name]map[snapshot.Name]struct{}
}

// NewTree returns the tree of an empty zone.
func NewTree(apex snapshot.Name) *Tree {
	return &Tree{apex, snapshot.Empty(), map[snapshot.Name]map[snapshot.Name]struct{}{}}
}

// Zone returns the version to which t has last moved.
func (t *Tree) Zone() *snapshot.Snapshot { return t.zone }

// Move makes t the tree of next, which must lie within the apex. It returns, once each, the names
// whose nodes may have come, gone or changed. Its cost follows the difference.
func (t *Tree) Move(next *snapshot.Snapshot) []snapshot.Name {
	old := t.zone
	t.zone = next
	var changed, recut []snapshot.Name
	for d := range snapshot.Differences(old, next) {
		if slices.EqualFunc(logged(d.Old), logged(d.New), snapshot.Record.Equal) {
			continue
		}
		changed = append(changed, d.Name)
		if old.Len() > 0 && endsWalk(d.Old) != endsWalk(d.New) {
			recut = append(recut, d.Name)
		}
	}
	others := map[snapshot.Name]struct{}{}
	for _, name := range changed {
		t.link(name)
		for name != t.apex {
			name = name.Parent()
			others[name] = struct{}{}
		}
	}
	for _, name := range recut {
		t.eachBelow(name, func(below snapshot.Name) { others[below] = struct{}{} })
	}
	for _, name := range changed {
		delete(others, name)
	}
	return slices.DeleteFunc(slices.AppendSeq(changed, maps.Keys(others)), func(name snapshot.Name) bool {
		return t.isHidden(next, name) && (old.Len() == 0 || t.isHidden(old, name))
	})
}

// link brings children up to date, from a name to the apex.
func (t *Tree) link(name snapshot.Name) {
	for ; name != t.apex && name.Parent() != t.apex; name = name.Parent() {
		parent := name.Parent()
		if t.exists(name) {
			if t.children[parent] == nil {
				t.children[parent] = map[snapshot.Name]struct{}{}
			}
			t.children[parent][name] = struct{}{}
			continue
		}
		delete(t.children[parent], name)
		if len(t.children[parent]) == 0 {
			delete(t.children, parent)
		}
	}
}

func (t *Tree) exists(name snapshot.Name) bool {
	return t.children[name] != nil || len(logged(t.zone.Lookup(name))) > 0
}

func (t *Tree) eachBelow(name snapshot.Name, visit func(snapshot.Name)) {
	for child := range t.children[name] {
		visit(child)
		t.eachBelow(child, visit)
	}
}

// isHidden reports whether a walk in s ends above a name. A DNAME record at the apex
// hides nothing here, so that its coming and going changes one node.
func (t *Tree) isHidden(s *snapshot.Snapshot, name snapshot.Name) bool {
	for above := name.Parent(); len(above) > len(t.apex); above = above.Parent() {
		if endsWalk(s.Lookup(above)) {
			return true
		}
	}
	return false
}

func endsWalk(records []snapshot.Record) bool {
	return delegates(records) || has(records, dns.TypeDNAME)
}

// logged returns the records that nodes hold, with 0 for the serial.
func logged(records []snapshot.Record) (kept []snapshot.Record) {
	for _, r := range records {
		if r.Type == dns.TypeSOA && len(r.Data) >= soaNumbers {
			r.Data = withSerial(r.Data, 0)
		}
		if IsLogged(r.Type) {
			kept = append(kept, r)
		}
	}
	return kept
}

// Has reports whether a name has a node.
func (t *Tree) Has(name snapshot.Name) bool { return t.exists(name) && !t.isHidden(t.zone, name) }

// Names returns all that have a node.
func (t *Tree) Names() []snapshot.Name {
	names := slices.Collect(maps.Keys(t.children))
	for name, records := range t.zone.All() {
		if t.children[name] == nil && len(logged(records)) > 0 {
			names = append(names, name)
		}
	}
	return slices.DeleteFunc(names, func(name snapshot.Name) bool { return t.isHidden(t.zone, name) })
}

// Node returns a name's node, or nil if it has none. trimmed says that records were left out for lack of room.
func (t *Tree) Node(name snapshot.Name) (n *Node, trimmed bool) {
	records := logged(t.zone.Lookup(name))
	if len(records) == 0 && t.children[name] == nil || t.isHidden(t.zone, name) {
		return nil, false
	}
	n = &Node{Name: name, Records: records}
	if n.IsDelegation() {
		n.Records = slices.DeleteFunc(records, func(r snapshot.Record) bool { return !belongsAtCut(r.Type) })
		t.addGlue(n)
	} else if wildcard := zone.WildcardAt(name); wildcard.Valid() && !endsWalk(records) {
		n.Wildcard = t.exists(wildcard)
	}
	return n, n.trim()
}

func (t *Tree) addGlue(n *Node) {
	add := func(owner snapshot.Name) {
		for _, r := range t.zone.Lookup(owner) {
			if isAddress(r.Type) {
				n.Glue = append(n.Glue, Glue{owner, r})
			}
		}
	}
	add(n.Name)
	t.eachBelow(n.Name, add)
	slices.SortFunc(n.Glue, compareGlue)
}

// trim makes n fit an entry, since one registrant's records must not stop the zone. It keeps the first record
// of each of the node's own sets, then the second of each, and so on. The glue of the node's own servers
// follows in the same way, and then all other glue. It reports whether it has left any out.
func (n *Node) trim() bool {
	if len(n.encode()) <= maxNode {
		return false
	}
	type candidate struct {
		Glue
		class, rank int // class 0 is not glue
	}
	var all []candidate
	add := func(g Glue, class int) {
		c := candidate{Glue: g, class: class}
		if last := len(all) - 1; last >= 0 && all[last].Owner == g.Owner && all[last].Type == g.Type {
			c.rank = all[last].rank + 1
		}
		all = append(all, c)
	}
	servers := map[snapshot.Name]bool{}
	for _, r := range n.Records {
		servers[zone.ServerOf(r)] = true
		add(Glue{n.Name, r}, 0)
	}
	for _, g := range n.Glue {
		if servers[g.Owner] {
			add(g, 1)
		} else {
			add(g, 2)
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Or(a.class-b.class, a.rank-b.rank) })
	n.Records, n.Glue = nil, nil
	room := maxNode - 1
	for _, c := range all {
		size := recordOverhead + len(c.Owner) - len(n.Name) + len(c.Data)
		if size > room {
			continue
		}
		room -= size
		if c.class == 0 {
			n.Records = append(n.Records, c.Record)
		} else {
			n.Glue = append(n.Glue, c.Glue)
		}
	}
	slices.SortFunc(n.Records, compareRecords)
	slices.SortFunc(n.Glue, compareGlue)
	return true
}
