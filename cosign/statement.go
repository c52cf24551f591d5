package cosign

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/snapshot"
)

const (
	statementHeader = "halden-statement/v1"

	// MaxStatement bounds the bytes of a statement.
	MaxStatement = 65535
	// MaxBatch bounds a statement's changes, and its batch unless it states a limit.
	MaxBatch = snapshot.MaxBatch
	// ChunkSize is the unit in which what a [Digest] names can be verified.
	ChunkSize = 8 << 10
)

// A Digest names bytes by their length and the root of an RFC 6962 tree over
// their chunks. No bytes have the zero Digest.
type Digest struct {
	Size int
	Root Hash
}

// DigestOf returns the name of data.
func DigestOf(data []byte) Digest {
	if len(data) == 0 {
		return Digest{}
	}
	var tree Frontier
	for part := range slices.Chunk(data, hashedTogether*runtime.GOMAXPROCS(0)) {
		for _, hash := range hashChunks(part) {
			tree = tree.Append(hash)
		}
	}
	return Digest{len(data), tree.Root()}
}

// hashedTogether bytes take a processor under a millisecond.
const hashedTogether = 128 * ChunkSize

// hashChunks uses a goroutine for each [hashedTogether] bytes.
func hashChunks(data []byte) []Hash {
	hashes := make([]Hash, (len(data)+ChunkSize-1)/ChunkSize)
	hash := func(from int) {
		for at := from; at < min(from+hashedTogether, len(data)); at += ChunkSize {
			hashes[at/ChunkSize] = tlog.RecordHash(data[at:min(at+ChunkSize, len(data))])
		}
	}
	var others sync.WaitGroup
	for from := hashedTogether; from < len(data); from += hashedTogether {
		others.Go(func() { hash(from) })
	}
	hash(0)
	others.Wait()
	return hashes
}

// A Statement is one leaf of the log. Its payload, which is kept beside the log,
// is its batch followed by its changes; they are applied in that order.
type Statement struct {
	Origin   string
	Number   uint64
	History  Hash // the root of the log at size Number-1
	Snapshot Hash // the root of the snapshot after the payload
	// Batch is large changes, sent over several seconds, and Changes are the small ones.
	// In a handover the batch is not changes but the new roster's file.
	Batch, Changes Digest
	Roster         Hash // the id of the roster that signs this statement
	Handover       *Handover
	Limit          snapshot.Limit // on the snapshot and the batch; 0 if the log states none
}

// LeafHash returns the hash by which the log, and a [Stamp], name a statement.
func LeafHash(statement []byte) Hash { return tlog.RecordHash(statement) }

// Bytes returns the statement's one encoding.
func (s *Statement) Bytes() []byte {
	data := fmt.Appendf(make([]byte, 0, 320), "%s\norigin %s\nnumber %d\nhistory %s\nsnapshot %s\nroster %s\n",
		statementHeader, s.Origin, s.Number, s.History, s.Snapshot, s.Roster)
	if s.Limit != 0 {
		data = fmt.Appendf(data, "limit %d\n", s.Limit)
	}
	if s.Batch != (Digest{}) {
		data = fmt.Appendf(data, "batch %d %s\n", s.Batch.Size, s.Batch.Root)
	}
	if s.Changes != (Digest{}) {
		data = fmt.Appendf(data, "changes %d %s\n", s.Changes.Size, s.Changes.Root)
	}
	if h := s.Handover; h != nil {
		data = fmt.Appendf(data, "handover %s %s %s\n",
			h.Roster, b64.EncodeToString(h.Approvals.Signature[:]), b64.EncodeToString(h.Approvals.Signers))
	}
	return data
}

// ParseStatement is the inverse of [Statement.Bytes].
func ParseStatement(data []byte) (*Statement, error) {
	if len(data) > MaxStatement {
		return nil, fmt.Errorf("malformed statement: it has %d bytes, and the limit is %d", len(data), MaxStatement)
	}
	s, st := scanner{rest: data}, new(Statement)
	s.expect(statementHeader)
	st.Origin = s.origin(s.field("origin"))
	st.Number = s.number(s.field("number"), 1, maxNumber)
	st.History = s.hash(s.field("history"))
	st.Snapshot = s.hash(s.field("snapshot"))
	st.Roster = s.hash(s.field("roster"))
	if s.at("limit") {
		st.Limit = snapshot.Limit(s.number(s.field("limit"), snapshot.MaxSize, uint64(snapshot.MaxLimit)))
	}
	st.Batch = s.optionalDigest("batch", st.Limit.Batch())
	st.Changes = s.optionalDigest("changes", MaxBatch)
	if s.at("handover") {
		var f [3][]byte
		s.fields("handover", f[:])
		st.Handover = &Handover{s.hash(f[0]), Aggregate{Signers: s.appendBase64(nil, f[2])}}
		s.fixed(st.Handover.Approvals.Signature[:], f[1])
		if st.Batch.Size == 0 {
			s.fail("a handover needs the new roster as its batch")
		}
	}
	if err := s.end(); err != nil {
		return nil, fmt.Errorf("malformed statement: %w", err)
	}
	return st, nil
}

func (s *scanner) optionalDigest(key string, most int) Digest {
	if !s.at(key) {
		return Digest{}
	}
	var f [2][]byte
	s.fields(key, f[:])
	return Digest{int(s.number(f[0], 1, uint64(most))), s.hash(f[1])}
}

// PayloadSize returns the length of the statement's payload.
func (s *Statement) PayloadSize() int { return s.Batch.Size + s.Changes.Size }

// SplitPayload checks that payload is the statement's, and returns its parts.
func (s *Statement) SplitPayload(payload []byte) (batch, changes []byte, err error) {
	if len(payload) != s.PayloadSize() {
		return nil, nil, fmt.Errorf("a payload of %d bytes, where the statement names %d", len(payload), s.PayloadSize())
	}
	batch, changes = payload[:s.Batch.Size:s.Batch.Size], payload[s.Batch.Size:]
	if DigestOf(batch) != s.Batch || DigestOf(changes) != s.Changes {
		return nil, nil, errors.New("the payload is not the one that the statement names")
	}
	return batch, changes, nil
}

// ChangesIn returns the part of the statement's payload that changes the snapshot.
func (s *Statement) ChangesIn(payload []byte) []byte {
	if s.Handover != nil {
		return payload[s.Batch.Size:]
	}
	return payload
}
