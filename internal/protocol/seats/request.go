package seats

import (
	"bytes"
	"crypto/ed25519"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// Requests travel in the ids of changes without edits, which alter nothing and which every reader accepts. A block is a
// header and then the requests, cut into ids. A sender's id is a hash, so no submitter can make a header.
//
//	header  = marker ‖ salt ‖ count            8, 6 and 2 bytes
//	request = index ‖ number ‖ nonce ‖ signature    2, 8, 8 and 64 bytes
//
// The salt is added to the start of each later id, so that a request which is entered twice repeats no id.
const (
	marker      = "seats/v1"
	idSize      = 16
	saltSize    = 6
	requestSize = 2 + 8 + 8 + ed25519.SignatureSize

	// MaxRequests is how many requests of one statement count. They take 20 KB, which the stream sends without asking who has it.
	MaxRequests = 224
)

// A Request is a witness's notice, as a statement carries it. Its signature may be false.
type Request struct {
	Witness int // its index in the roster that signs the statement
	Notice  wire.Notice
}

// Append adds one block with at most [MaxRequests] to a list of changes. salt should be random.
func Append(changes []byte, requests []Request, salt uint64) []byte {
	mask := binary.LittleEndian.AppendUint64(nil, salt)[:saltSize]
	header := binary.BigEndian.AppendUint16(slices.Concat([]byte(marker), mask), uint16(len(requests)))
	changes = snapshot.AppendChange(changes, snapshot.Change{ID: [idSize]byte(header)})

	var body []byte
	for _, r := range requests {
		body = binary.BigEndian.AppendUint16(body, uint16(r.Witness))
		body = binary.BigEndian.AppendUint64(body, r.Notice.Number)
		body = binary.BigEndian.AppendUint64(body, r.Notice.Nonce)
		body = append(body, r.Notice.Signature[:]...)
	}
	for part := range slices.Chunk(body, idSize) {
		var id [idSize]byte
		copy(id[:], part)
		subtle.XORBytes(id[:], id[:], mask)
		changes = snapshot.AppendChange(changes, snapshot.Change{ID: id})
	}
	return changes
}

// hasMarker looks first for the marker's end. A search stops at each copy of its first byte, and names have many an s but no slash.
func hasMarker(changes []byte) bool {
	fromSlash := marker[len("seats"):]
	return bytes.Contains(changes, []byte(fromSlash)) && bytes.Contains(changes, []byte(marker))
}

// In returns the requests that count in a statement's changes: the first of each witness, among the first [MaxRequests].
// A block that is cut short has none.
func In(changes []byte) (requests []Request) {
	if !hasMarker(changes) {
		return nil
	}
	ids, _ := snapshot.ChangeIDs(changes) // malformed changes have none
	for len(ids) > 0 && len(requests) < MaxRequests {
		length := blockLength(ids)
		if length > 0 {
			requests = append(requests, parseBlock(ids[:length])...)
		}
		ids = ids[max(length, 1):]
	}
	seen := map[int]bool{}
	return slices.DeleteFunc(requests[:min(len(requests), MaxRequests)], func(r Request) bool {
		isRepeat := seen[r.Witness]
		seen[r.Witness] = true
		return isRepeat || r.Notice.Number == 0
	})
}

// Without returns a list of changes, less those that carry requests. A malformed list comes back as it is.
func Without(changes []byte) []byte {
	if !hasMarker(changes) {
		return changes
	}
	list, err := snapshot.SplitChanges(changes)
	if err != nil {
		return changes
	}
	ids := make([][idSize]byte, len(list))
	for i, change := range list {
		ids[i] = [idSize]byte(change)
	}
	var others []byte
	inBlock := 0
	for i, change := range list {
		if inBlock == 0 {
			inBlock = blockLength(ids[i:])
		}
		if inBlock == 0 || len(change) > idSize+1 { // no header may hide an edit
			others = append(others, change...)
		}
		inBlock = max(inBlock-1, 0)
	}
	return others
}

// blockLength returns how many ids the block at the start of ids has, or 0 if no whole one begins there.
func blockLength(ids [][idSize]byte) int {
	if !bytes.HasPrefix(ids[0][:], []byte(marker)) {
		return 0
	}
	length := 1 + (countOf(ids[0])*requestSize+idSize-1)/idSize
	if length > len(ids) {
		return 0
	}
	return length
}

func countOf(header [idSize]byte) int {
	return int(binary.BigEndian.Uint16(header[len(marker)+saltSize:]))
}

func parseBlock(ids [][idSize]byte) []Request {
	mask := ids[0][len(marker):][:saltSize]
	var body []byte
	for _, id := range ids[1:] {
		subtle.XORBytes(id[:], id[:], mask)
		body = append(body, id[:]...)
	}
	requests := make([]Request, countOf(ids[0]))
	for i := range requests {
		r, data := &requests[i], body[i*requestSize:]
		r.Witness = int(binary.BigEndian.Uint16(data))
		r.Notice.Number = binary.BigEndian.Uint64(data[2:])
		r.Notice.Nonce = binary.BigEndian.Uint64(data[10:])
		copy(r.Notice.Signature[:], data[18:])
	}
	return requests
}
