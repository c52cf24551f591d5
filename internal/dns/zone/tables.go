package zone

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The indexes of a zone are sums. Each name adds a few terms to them, so a change takes
// away the old terms of the names that it bears on, and adds their new ones.

// A table is one of those indexes. Each comment gives its keys, and what is counted.
type table int

const (
	deepNames   table = iota // the names with records that are two or more labels below the apex, which a new cut may hide
	spareOwners              // the names that have [node.spares]
	signers                  // key IDs: the signatures that name each
	expiries                 // times: the RRsets that lose their last signature then
	earlyEnds                // times: the RRsets that lose an earlier one then, which only some validators mind
	inceptions               // periods: the RRsets that have each

	// If every owner is led to once, the links make rings. Each ring turns back, so with one turn there is one ring, in order.
	looseEnds // names or hashes: the links that stand there, less those that lead there. Empty in a good zone
	turns     // the owners whose links lead to no later name. One in a good zone

	// The rest are empty unless the chain is of NSEC3 records.
	unmatched  // hashes with types: the names that have them, less the links that list them. What is left is opted out
	optOuts    // the hashes whose links have the opt-out flag
	plain      // the empty key: the links without that flag
	parents    // names, each with a [need]: the names below it, of that need, for which the zone answers
	needed     // the hashes of the names without types that opt-out may not leave out
	nestedCuts // the hashes of the hidden names that may have a link

	// These last only for one step.
	suspects  // the names that may have become empty non-terminals, ceased to be, or changed their need
	fullSpans // two hashes: the links without the opt-out flag from one to the other

	tables
)

// nameKey reverses the labels of a name, so that its key begins those of all the names below it.
func nameKey(name snapshot.Name) string {
	key := make([]byte, len(name)-1)
	for ; len(name) > 1; name = name.Parent() {
		copy(key[len(name.Parent())-1:], name[:1+name[0]])
	}
	return string(key)
}

func nameAt(key string) snapshot.Name {
	return snapshot.Name(nameKey(snapshot.Name(key+"\x00")) + "\x00")
}

// A need says whether a name must have an NSEC3 record.
type need string

const (
	mayOptOut need = "o" // it is a delegation without DS records, or leads only to such
	required  need = "r"
)

func needOf(types []uint16) need {
	if slices.Equal(types, []uint16{dns.TypeNS}) {
		return mayOptOut
	}
	return required
}

func typesKey(types ...uint16) string {
	key := make([]byte, 0, 16)
	for _, t := range types {
		key = be.AppendUint16(key, t)
	}
	return string(key)
}

// terms are what some names add to each table.
type terms [tables][]counted

// add joins a term with the one before it, if that has the same key. Most signatures have the key and the dates of the last.
func (t *terms) add(to table, key string, count int) { t[to] = appendTerm(t[to], counted{key, count}) }

// addNode adds the terms of n and its links, as they are in v. With the sign -1 it takes them away.
func (t *terms) addNode(v view, n node, links []link, sign int) {
	if len(n.records) > 0 && len(n.name.Parent()) > len(v.apex) {
		t.add(deepNames, nameKey(n.name), sign)
	}
	if n.spares(v.chain) != nil {
		t.add(spareOwners, nameKey(n.name), sign)
	}
	for id := range n.signers {
		t.add(signers, string(id[:]), sign)
	}
	for _, rrtype := range n.signed() {
		periods := v.periods(n, rrtype)
		for _, p := range periods {
			t.add(inceptions, timesKey(p.inception, p.from, p.until), sign)
		}
		if len(periods) == 0 {
			continue
		}
		last := periods[len(periods)-1].until
		t.add(expiries, timesKey(last), sign)
		first := v.lastsUntil(n, rrtype, periods)
		if first != last {
			t.add(earlyEnds, timesKey(first), sign)
		}
	}
	for _, l := range links {
		t.addLink(v, n.name, l, sign)
	}
	if v.chain != nsec && n.answers() {
		types := n.types()
		t.addName(v, n.name, types, needOf(types), sign)
		for above := range v.above(n.name) {
			t.add(parents, nameKey(above)+string(needOf(types)), sign)
		}
	}
	if v.chain != nsec && n.nested {
		t.add(nestedCuts, v.chain.hash(n.name), sign)
	}
}

func (t *terms) addLink(v view, owner snapshot.Name, l link, sign int) {
	from := v.place(owner)
	t.add(looseEnds, from, sign)
	t.add(looseEnds, v.place(l.next), -sign)
	if Compare(l.next, owner) <= 0 {
		t.add(turns, from, sign)
	}
	if v.chain != nsec {
		t.add(unmatched, from+typesKey(l.types()...), -sign)
	}
	if l.optOut {
		t.add(optOuts, from, sign)
	} else if v.chain != nsec {
		t.add(plain, "", sign)
	}
}

// addName is for a name that NSEC3 must not deny.
func (t *terms) addName(v view, name snapshot.Name, types []uint16, need need, sign int) {
	hash := v.chain.hash(name)
	t.add(unmatched, hash+typesKey(types...), sign)
	if types == nil && need == required {
		t.add(needed, hash, sign)
	}
}
