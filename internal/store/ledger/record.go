package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A record is the unit of history:
//
//	checksum of the rest (4), kind (1), number (varint), length of the body (varint), body
//
// It says what it is, so a stale or damaged index can hide a record, but can
// never pass one off as another.
type record struct {
	kind   kind
	number uint64
	body   []byte
}

const maxRecordHeader = 4 + 1 + 2*binary.MaxVarintLen64

var maxRecord = uint64(snapshot.MaxLimit.Batch() + cosign.MaxBatch)

type kind byte

const (
	kindStatement kind = iota
	kindPayload        // left out if it is empty; only the changes, if the batch is archived
	kindCertificate
	// kindHashes holds the roots of the complete subtrees that end with this
	// number, largest first. At the edge of a hole only the largest is known.
	kindHashes

	indexedKinds = 4

	kindRoster  kind = 0x10 // its number is the generation
	kindPreface kind = 0x11 // starts a segment, whose number it has
)

func (k kind) String() string {
	return [...]string{"statement", "payload", "certificate", "hashes of statement", "record"}[min(k, indexedKinds)]
}

var be = binary.BigEndian

// isText reports whether records of this kind are stored as squeeze.go says.
func (k kind) isText() bool { return k == kindStatement || k == kindCertificate }

func (r record) appendTo(dst []byte) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, 0, 0, 0, 0, byte(r.kind)), r.number)
	dst = append(binary.AppendUvarint(dst, uint64(len(r.body))), r.body...)
	be.PutUint32(dst[start:], disk.Checksum(dst[start+4:]))
	return dst
}

// size returns the bytes that [record.appendTo] adds.
func (r record) size() int64 {
	var header [maxRecordHeader]byte
	return int64(len(binary.AppendUvarint(binary.AppendUvarint(header[:5], r.number), uint64(len(r.body)))) + len(r.body))
}

// measureRecord returns where the body starts, and ends, of the record with which data
// starts. Both are 0 if its header is malformed or cut short.
func measureRecord(data []byte) (from, to int64) {
	_, n := binary.Uvarint(data[min(5, len(data)):])
	if n <= 0 {
		return 0, 0
	}
	size, m := binary.Uvarint(data[5+n:])
	if m <= 0 || size > maxRecord {
		return 0, 0
	}
	return int64(5 + n + m), int64(5+n+m) + int64(size)
}

// parseRecord takes exactly one record.
func parseRecord(data []byte) (record, error) {
	from, to := measureRecord(data)
	if to == 0 || to != int64(len(data)) || be.Uint32(data) != disk.Checksum(data[4:]) {
		return record{}, disk.ErrCorrupt
	}
	number, _ := binary.Uvarint(data[5:])
	return record{kind(data[4]), number, data[from:]}, nil
}

// baseServes is how many records may be differences from one base. Damage to the base
// takes them all with it.
const baseServes = 64

// A base is the last record of a kind that was stored whole.
type base struct {
	place    place
	squeezed []byte
	served   int
}

// pack returns the body of a record of text at a place. That is a zero and the squeezed
// text, or else how many bytes back the base is, the text's checksum, and the difference.
func (b *base) pack(text []byte, at place) []byte {
	squeezed := squeeze(text)
	if b.served++; b.squeezed != nil && b.place.segment() == at.segment() && b.served <= baseServes {
		body := be.AppendUint32(binary.AppendUvarint(nil, uint64(at-b.place)), disk.Checksum(text))
		if body = appendDifference(body, b.squeezed, squeezed); len(body) < len(squeezed)*7/8 {
			return body
		}
	}
	*b = base{place: at, squeezed: squeezed}
	return append([]byte{0}, squeezed...)
}

// unpack is the inverse of pack. read returns the body that lies so many bytes back.
func unpack(body []byte, read func(back place) []byte) ([]byte, error) {
	var text []byte
	switch back, n := binary.Uvarint(body); {
	case n <= 0:
	case back == 0:
		text = unsqueeze(body[n:])
	case len(body) >= n+4:
		if whole := read(place(back)); len(whole) > 0 {
			if text = unsqueeze(applyDifference(whole[1:], body[n+4:])); disk.Checksum(text) != be.Uint32(body[n:]) {
				text = nil
			}
		}
	}
	if text == nil {
		return nil, disk.ErrCorrupt
	}
	return text, nil
}

// An Entry is a statement with its payload.
type Entry struct{ Statement, Payload []byte }

// appendStatement adds the records of the statement that follows before, but for its payload.
func appendStatement(records []record, before cosign.Frontier, statement []byte) []record {
	n, left := before.Size()+1, before.Hashes()
	hashes := make([]byte, (bits.TrailingZeros64(n)+1)*tlog.HashSize)
	hash := cosign.LeafHash(statement)
	for at := len(hashes) - tlog.HashSize; ; at -= tlog.HashSize {
		if copy(hashes[at:], hash[:]); at == 0 {
			break
		}
		hash, left = tlog.NodeHash(left[len(left)-1], hash), left[:len(left)-1]
	}
	return append(records, record{kindHashes, n, hashes}, record{kindStatement, n, statement})
}

// frontierRecords returns records for those of f's hashes that the ledger lacks. They
// stand in for a hole in every proof about later statements.
func (l *Ledger) frontierRecords(f cosign.Frontier) (records []record, err error) {
	end, failure := f.Size(), l.fsys.Watch()
	for _, hash := range slices.Backward(f.Hashes()) {
		records = l.appendHashes(records, end, hash[:])
		end &= end - 1
	}
	return records, failure()
}

// appendHashes adds a record of the first hashes of statement n, unless the ledger has those where
// they will last. It never replaces a record by a shorter one, provided that no read fails.
func (l *Ledger) appendHashes(records []record, n uint64, hashes []byte) []record {
	known, _ := l.store.get(kindHashes, n)
	switch {
	case len(known) < len(hashes):
		return append(records, record{kindHashes, n, hashes})
	case l.store.isStray(kindHashes, n):
		return append(records, record{kindHashes, n, known})
	}
	return records
}
