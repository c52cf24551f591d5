package light

import "halden.example/halden/snapshot"

// Shown is as much of one statement's zone as a proof shows: of a public log, or with passes of a private one.
type Shown interface {
	// Apex returns "" if none is shown.
	Apex() snapshot.Name
	Lookup(snapshot.Name) (records []snapshot.Record, shown bool)
	Reply(name snapshot.Name, rrtype uint16) (*Reply, error)
}

// ShownBy returns what a proof of a public log shows.
func ShownBy(proof *snapshot.Partial) Shown { return proven{proof} }

func (p proven) Apex() snapshot.Name {
	apex, _ := Apex(p.Partial)
	return apex
}

func (p proven) Reply(name snapshot.Name, rrtype uint16) (*Reply, error) {
	return ReplyFrom(p.Partial, name, rrtype)
}
