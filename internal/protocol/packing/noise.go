package packing

import (
	"encoding/binary"
	"iter"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const (
	// A change begins with its ID, and the number of its edits in one to four bytes.
	idSize, mostCountBytes = len(snapshot.Change{}.ID), 4

	// leastNoise is the shortest run that is worth its marker.
	leastNoise = 8

	maxName, maxLabel = 255, 63
)

// noiseIn yields where each run of noise begins and ends, in order. It tries every place until one looks like the start
// of an edit, and never goes back over a record. So it needs nothing before the stretch, and takes linear time.
func noiseIn(stretch []byte) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		lastEnd := 0 // of an edit
		for at := 0; at < len(stretch); {
			head, size := editHead(stretch[at:])
			if head == 0 {
				at++
				continue
			}
			if gap := at - lastEnd; gap > idSize && gap <= idSize+mostCountBytes && !yield(lastEnd, lastEnd+idSize) {
				return
			}
			at += head
			for end := min(at+size, len(stretch)); at < end; {
				rrtype, from, to := recordIn(stretch[at:end])
				if to == 0 {
					break
				}
				noiseFrom, noiseTo := noiseInData(rrtype, stretch[at+from:at+to])
				if noiseTo-noiseFrom >= leastNoise && !yield(at+from+noiseFrom, at+from+noiseTo) {
					return
				}
				at += to
			}
			lastEnd = at
		}
	}
}

// editHead returns the length of all that comes before an edit's records, and theirs. The first is 0 if data does not look like an edit.
func editHead(data []byte) (head, size int) {
	op := snapshot.Op(data[0])
	if op < snapshot.Add || op > snapshot.Advance {
		return 0, 0
	}
	name := nameLength(data[1:])
	if name == 0 {
		return 0, 0
	}
	r := reader{data: data, at: 1 + name}
	selected := r.number()
	if selected == int(dns.TypeRRSIG) {
		r.number()
	}
	size = r.number()
	head = r.at
	if size == 0 && op >= snapshot.Remove && !r.failed {
		return head, 0
	}
	first := r.number()
	r.number()
	length := r.number()
	if r.failed || op == snapshot.Advance || size > snapshot.MaxRecords || selected != 0 && first != selected || r.at-head+length > size {
		return 0, 0
	}
	return head, size
}

// recordIn returns the type of the first of some records, and where its data is, as far as it is there. to is 0 if there is none.
func recordIn(records []byte) (rrtype, from, to int) {
	r := reader{data: records}
	rrtype = r.number()
	r.number()
	length := r.number()
	if r.failed {
		return 0, 0, 0
	}
	return rrtype, r.at, min(r.at+length, len(records))
}

// noiseInData returns where the noise is in a record's data.
func noiseInData(rrtype int, data []byte) (from, to int) {
	switch {
	case rrtype == int(dns.TypeRRSIG) && len(data) > 18: // after the signer's name
		return 18 + nameLength(data[18:]), len(data)
	case rrtype == int(dns.TypeDS), rrtype == int(dns.TypeDNSKEY):
		return 4, len(data)
	case rrtype == int(dns.TypeNSEC3) && len(data) > 5: // the next name's hash, after the salt and a length
		from = 6 + int(data[4])
		return from, min(from+20, len(data))
	}
	return 0, 0
}

// nameLength returns that of the name with which data begins, or 0.
func nameLength(data []byte) int {
	for at := 0; at < min(len(data), maxName) && data[at] <= maxLabel; at += 1 + int(data[at]) {
		if data[at] == 0 {
			return at + 1
		}
	}
	return 0
}

// A reader reads numbers. Once it has failed, they are all 0.
type reader struct {
	data   []byte
	at     int
	failed bool
}

func (r *reader) number() int {
	value, n := binary.Uvarint(r.data[r.at:])
	if r.failed || n <= 0 || value >= 1<<31 {
		r.failed = true
		return 0
	}
	r.at += n
	return int(value)
}
