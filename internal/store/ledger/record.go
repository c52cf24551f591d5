package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// A record is the unit of the history file:
//
//	checksum of the rest (4), length of the body (4), kind (1), number (8), body
//
// It says what it is, so a stale or damaged index can hide a record, but can
// never pass one off as another.
type record struct {
	kind   kind
	number uint64
	body   []byte
}

const (
	recordHeader = 17
	maxRecord    = recordHeader + 2*cosign.MaxBatch
)

type kind byte

const (
	kindStatement kind = iota
	kindPayload        // left out if it is empty; only the changes, if the batch is archived
	kindCertificate
	// kindHashes holds the roots of the complete subtrees that end with this
	// number, largest first. At the edge of a hole only the largest is known.
	kindHashes

	indexedKinds = 4

	kindRoster kind = 0x10 // its number is the generation
	kindFormat kind = 0x11 // the first record of all
)

func (k kind) String() string {
	return [...]string{"statement", "payload", "certificate", "hashes of statement", "record"}[min(k, indexedKinds)]
}

var be = binary.BigEndian

func (r record) appendTo(dst []byte) []byte {
	start := len(dst)
	dst = be.AppendUint32(be.AppendUint32(dst, 0), uint32(len(r.body)))
	dst = append(be.AppendUint64(append(dst, byte(r.kind)), r.number), r.body...)
	be.PutUint32(dst[start:], disk.Checksum(dst[start+4:]))
	return dst
}

// recordSize returns the size of the record that starts with header.
func recordSize(header []byte) int64 { return recordHeader + int64(be.Uint32(header[4:])) }

// parseRecord takes exactly one record.
func parseRecord(data []byte) (record, error) {
	if be.Uint32(data) != disk.Checksum(data[4:]) {
		return record{}, disk.ErrCorrupt
	}
	return record{kind(data[8]), be.Uint64(data[9:]), data[recordHeader:]}, nil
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

// appendFrontier adds records for those of f's hashes that the ledger lacks. They
// stand in for a hole in every proof about later statements.
func (l *Ledger) appendFrontier(records []record, f cosign.Frontier) []record {
	end := f.Size()
	for _, hash := range slices.Backward(f.Hashes()) {
		if _, err := l.store.get(kindHashes, end); err != nil {
			records = append(records, record{kindHashes, end, hash[:]})
		}
		end &= end - 1
	}
	return records
}
