package light

import "halden.example/halden/snapshot"

// An Exact zone says itself which names exist, and so needs no chain. A private log's is one.
type Exact interface {
	Apex() snapshot.Name
	// Records returns well-formed records, sorted by type.
	Records(snapshot.Name) ([]snapshot.Record, error)
	// Exists reports whether a name above every delegation has records, or names below it.
	Exists(snapshot.Name) (bool, error)
}

// ReplyOf returns what such a zone says to a question. The reply has no proofs.
func ReplyOf(zone Exact, name snapshot.Name, rrtype uint16) (*Reply, error) {
	z := &view{source: exact{zone}}
	if name.Within(zone.Apex()) {
		z.top = z.lookup(zone.Apex())
		z.apex = zone.Apex()
	}
	if z.err != nil {
		return nil, z.err
	}
	z.hasBelow = func(name snapshot.Name) bool {
		exists, err := zone.Exists(name)
		if err != nil {
			z.fail(err)
		}
		return exists
	}
	return z.reply(name, rrtype)
}

// exact is the source that such a zone is.
type exact struct{ Exact }

func (e exact) lookup(name snapshot.Name) ([]snapshot.Record, error) { return e.Records(name) }

func (exact) covering(*view, snapshot.Name) (snapshot.Name, error) { return "", errChain }
