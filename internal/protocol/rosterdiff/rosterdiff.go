// Package rosterdiff writes the next roster's file as its difference from the present one, which every witness has.
//
// A handover's statement still names the whole file. But the file of 2,000 witnesses is 525 KB,
// and to replace one of them then takes a single packet.
package rosterdiff

import (
	"bytes"
	"errors"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// FirstVersion of the protocol whose witnesses understand a difference.
const FirstVersion = 8

// header begins neither a roster nor a list of changes.
const header = "halden-roster-difference/v1\n"

// A difference is the next file, in runs.
type difference struct {
	file cosign.Digest
	runs []run
}

// A run is some bytes of the present file, and then some new ones.
type run struct {
	from, size int
	added      []byte
}

func (d *difference) Code(c *wire.Codec) {
	c.Digest(&d.file)
	wire.List(c, &d.runs, 2*cosign.MaxWitnesses, func(r *run) {
		wire.Number(c, &r.from)
		wire.Number(c, &r.size)
		c.Bytes(&r.added, cosign.MaxRoster)
	})
}

// Make returns the difference between two rosters' files. It copies each line that both have.
func Make(present, next []byte) []byte {
	places, at := map[string]int{}, 0
	for line := range bytes.Lines(present) {
		places[string(line)] = at
		at += len(line)
	}
	d := difference{file: cosign.DigestOf(next), runs: []run{{}}}
	for line := range bytes.Lines(next) {
		last := &d.runs[len(d.runs)-1]
		switch from, shared := places[string(line)]; {
		case !shared:
			last.added = append(last.added, line...)
		case last.added == nil && last.from+last.size == from:
			last.size += len(line)
		default:
			d.runs = append(d.runs, run{from: from, size: len(line)})
		}
	}
	return append([]byte(header), wire.Marshal(&d)...)
}

var errNoDifference = errors.New("it is no difference from this roster")

// Apply returns the next file and its digest. It fails at once for bytes that are no difference at all.
func Apply(present, data []byte) ([]byte, cosign.Digest, error) {
	var d difference
	data, isOne := bytes.CutPrefix(data, []byte(header))
	if !isOne || wire.Unmarshal(data, &d) != nil || d.file.Size > cosign.MaxRoster {
		return nil, cosign.Digest{}, errNoDifference
	}
	next := make([]byte, 0, d.file.Size)
	for _, r := range d.runs {
		if r.from > len(present) || r.size > len(present)-r.from || r.size+len(r.added) > d.file.Size-len(next) {
			return nil, cosign.Digest{}, errNoDifference
		}
		next = append(append(next, present[r.from:r.from+r.size]...), r.added...)
	}
	if cosign.DigestOf(next) != d.file {
		return nil, cosign.Digest{}, errNoDifference
	}
	return next, d.file, nil
}
