package ledger

import (
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

var (
	// ErrUnpublished means that a number is past the head, or is 0.
	ErrUnpublished = errors.New("not known to be published")
	// ErrMissing means that something published is in a hole.
	ErrMissing = errors.New("published, but not on this node's disk yet")
)

// Latest returns the newest published tip and its certificate, nil at number 0.
func (l *Ledger) Latest() (*Tip, []byte) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.head, l.certificate
}

// Head returns the newest published tip.
func (l *Ledger) Head() *Tip {
	head, _ := l.Latest()
	return head
}

// Certificate returns the newest certificate, or nil if there is none.
func (l *Ledger) Certificate() []byte {
	_, certificate := l.Latest()
	return certificate
}

// Changed returns a channel that is closed when the head next moves or a hole is
// filled. To miss nothing, take it before looking.
func (l *Ledger) Changed() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// read returns a record of a published number.
func (l *Ledger) read(k kind, n uint64) ([]byte, error) {
	if n == 0 || n > l.Head().Number {
		return nil, fmt.Errorf("%v %d: %w", k, n, ErrUnpublished)
	}
	data, err := l.store.get(k, n)
	return data, l.noteMissing(k, n, err)
}

// noteMissing lists what could not be read as a hole, whether it was never there or
// the disk has damaged it.
func (l *Ledger) noteMissing(k kind, n uint64, err error) error {
	floor := l.lowestWanted()
	if err == nil {
		return nil
	} else if !l.wants(n) {
		return l.absent(k, n)
	}
	if k == kindPayload && err != errAbsent {
		l.damaged.Store(n, nil)
	}
	lack := Statements
	if k == kindCertificate {
		lack = Certificates
	}
	l.mu.Lock()
	isNew := l.holes[lack].add(n, n)
	if isNew && err == errAbsent && k != kindCertificate {
		// The index has lost its place, and a disk loses a page at a time.
		first := n / pageNumbers * pageNumbers
		for lack := range l.holes {
			l.holes[lack].add(max(first, floor), min(first+pageNumbers-1, l.head.Number))
		}
	}
	if k.isText() && err != errAbsent {
		// Its neighbours may be differences from it, or from the same base.
		l.holes[lack].add(max(n, floor+baseServes)-baseServes, min(n+baseServes, l.head.Number))
	}
	l.mu.Unlock()
	if isNew && err != errAbsent {
		l.config.Log.Warn("a record cannot be read, and will be fetched again", "kind", k.String(), "number", n, "error", err)
	}
	return l.absent(k, n)
}

// Statement returns the bytes of statement n.
func (l *Ledger) Statement(n uint64) ([]byte, error) {
	if head := l.Head(); n == head.Number && n > 0 {
		return head.Bytes, nil
	}
	return l.read(kindStatement, n)
}

// Parsed returns statement n.
func (l *Ledger) Parsed(n uint64) (*cosign.Statement, error) {
	if head := l.Head(); n == head.Number && n > 0 {
		return head.Statement, nil
	}
	data, err := l.read(kindStatement, n)
	if err != nil {
		return nil, err
	}
	return cosign.ParseStatement(data)
}

// Payload returns the payload of statement n.
func (l *Ledger) Payload(n uint64) ([]byte, error) {
	if head := l.Head(); n == head.Number && head.payloadSize() > 0 {
		return head.Payload(), nil
	}
	s, err := l.Parsed(n)
	if err != nil {
		return nil, err
	}
	payload, err := l.storedPayload(s)
	return payload, l.noteMissing(kindPayload, n, err)
}

// Find returns the part of statement n's payload that d names, or nil. A peer pays only for
// what it gets, so Find reads at most a chunk more than that.
func (l *Ledger) Find(n uint64, d cosign.Digest) []byte {
	s, err := l.Parsed(n)
	if err != nil || d.Size == 0 || d != s.Batch && d != s.Changes {
		return nil
	}
	if s.PayloadSize()-d.Size > cosign.ChunkSize {
		return l.readPart(s, d)
	}
	payload, err := l.Payload(n)
	switch {
	case err != nil:
		return nil
	case d == s.Batch:
		return payload[:d.Size:d.Size]
	}
	return payload[s.Batch.Size:]
}

// CertificateAt returns a certificate of statement n.
func (l *Ledger) CertificateAt(n uint64) ([]byte, error) {
	if head, certificate := l.Latest(); n == head.Number && n > 0 {
		return certificate, nil
	}
	return l.read(kindCertificate, n)
}

// RootAt returns the root of the log at size n.
func (l *Ledger) RootAt(n uint64) (cosign.Hash, error) {
	if head := l.Head(); n >= head.Number {
		if n > head.Number {
			return cosign.Hash{}, fmt.Errorf("statement %d: %w", n, ErrUnpublished)
		}
		return head.Root, nil
	}
	if next, err := l.Parsed(n + 1); err == nil {
		return next.History, nil
	}
	f, err := l.FrontierAt(n)
	return f.Root(), err
}

// FrontierAt returns the right edge of the log at size n.
func (l *Ledger) FrontierAt(n uint64) (cosign.Frontier, error) {
	if head := l.Head(); n == head.Number {
		return head.Frontier, nil
	}
	hashes := make([]cosign.Hash, bits.OnesCount64(n))
	for i, end := len(hashes)-1, n; i >= 0; i, end = i-1, end&(end-1) {
		var err error
		if hashes[i], err = l.subtree(end, bits.TrailingZeros64(end)); err != nil {
			return cosign.Frontier{}, err
		}
	}
	return cosign.NewFrontier(n, hashes)
}

// subtree returns the root of the 1<<level statements that end with number end.
func (l *Ledger) subtree(end uint64, level int) (cosign.Hash, error) {
	hashes, err := l.read(kindHashes, end)
	if err != nil {
		return cosign.Hash{}, err
	}
	at := (bits.TrailingZeros64(end) - level) * tlog.HashSize
	if at+tlog.HashSize > len(hashes) {
		return cosign.Hash{}, l.absent(kindHashes, end)
	}
	return cosign.Hash(hashes[at:]), nil
}

// ReadHashes implements [tlog.HashReader], for proofs and tiles.
func (l *Ledger) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		var err error
		if hashes[i], err = l.subtree(uint64(n+1)<<level, level); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// ProveTree proves that the log at size newer extends the log at size older.
func (l *Ledger) ProveTree(newer, older uint64) (tlog.TreeProof, error) {
	switch {
	case newer > l.Head().Number:
		return nil, fmt.Errorf("statement %d: %w", newer, ErrUnpublished)
	case older > newer:
		return nil, fmt.Errorf("a log of size %d cannot extend one of size %d", newer, older)
	case older == 0:
		return nil, nil
	}
	proof, err := tlog.ProveTree(int64(newer), int64(older), l)
	if isAbsent(err) && l.config.Trail {
		if proof, ok := l.proveByTrail(newer, older); ok {
			return proof, nil
		}
	}
	return proof, err
}
