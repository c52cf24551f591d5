package ledger

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

// To look a number up takes some twenty files opened and closed. A sieve reads the index and history in large pieces
// instead, for numbers in rising order, so that a scrub has to look up only those that it does not pass.
type sieve struct {
	store          *store
	index, history window
	bases          [indexedKinds]placed // the last that was read of each kind; without a body if it is damaged
}

// A window is a piece of a numbered file.
type window struct {
	file   int
	offset int64
	data   []byte
}

// windowSize holds about 150 quiet statements. A larger record does not pass.
const windowSize = 64 << 10

// read returns so many bytes of a file, or fewer if it cannot. They last until the next read.
func (v *sieve) read(w *window, name func() string, file int, offset, size int64) []byte {
	if w.file != file || offset < w.offset || offset+size > w.offset+int64(len(w.data)) {
		if w.data == nil {
			w.data = make([]byte, windowSize)
		}
		n := 0
		if f, err := v.store.fsys.Open(name()); err == nil {
			n, _ = f.ReadAt(w.data[:windowSize], offset) // what is not read does not pass
			f.Close()
		}
		*w = window{file, offset, w.data[:n]}
	}
	data := w.data[offset-w.offset:]
	return data[:min(size, int64(len(data)))]
}

func (v *sieve) find(i slot) place {
	v.store.mu.RLock()
	at := v.store.places[i]
	v.store.mu.RUnlock()
	if at != 0 {
		return at
	}
	if data := v.read(&v.index, i.volume, int(i/volumeSlots), i.offset(), placeSize); len(data) == placeSize {
		return place(be.Uint64(data))
	}
	return 0
}

// record returns the body of a sound record and, if that is a difference, of its sound base. Otherwise both are nil.
func (v *sieve) record(k kind, n uint64) (body, base []byte) {
	at := v.find(slotOf(k, n))
	if at == 0 {
		return nil, nil
	}
	read := func(size int64) []byte {
		return v.read(&v.history, func() string { return segmentFile(at.segment()) }, at.segment(), at.offset(), size)
	}
	_, size := measureRecord(read(maxRecordHeader))
	r, err := parseRecord(read(size))
	if err != nil || r.kind != k || r.number != n {
		return nil, nil
	}
	back, _ := binary.Uvarint(r.body)
	if !k.isText() || back == 0 {
		return r.body, nil
	}
	b := &v.bases[k]
	if b.at != at-place(back) {
		b.at = at - place(back)
		b.record, _ = v.store.recordAt(b.at)
	}
	if b.body == nil {
		return nil, nil
	}
	return r.body, b.body
}

// passes reports whether history has all the records of a number, and those hold all of its payload.
func (v *sieve) passes(n uint64) bool {
	if hashes, _ := v.record(kindHashes, n); len(hashes) != (bits.TrailingZeros64(n)+1)*tlog.HashSize {
		return false
	}
	body, base := v.record(kindStatement, n)
	text, _ := unpack(body, func(place) []byte { return base }) // without a text, parsing fails
	s, err := cosign.ParseStatement(text)
	if err != nil {
		return false
	}
	if payload, _ := v.record(kindPayload, n); len(payload) != s.PayloadSize() {
		return false
	}
	certificate, _ := v.record(kindCertificate, n)
	return certificate != nil
}
