package ledger

import (
	"bytes"
	"io"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// streamBuffer is all that a payload takes in memory while it is streamed, until the reader has taken longAfter bytes.
// Each read finds and opens the file anew, which would then be half of the time.
const (
	streamBuffer          = 8 * cosign.ChunkSize
	longBuffer, longAfter = 8 * streamBuffer, 32 << 20
)

// SeemsToHold reports, without reading it, whether the payload of statement n is stored and
// has never been found damaged. If not, [Ledger.Payload] has it all the same, or says why not.
func (l *Ledger) SeemsToHold(n uint64) bool {
	at, err := l.store.find(slotOf(kindPayload, n))
	_, damaged := l.damaged.Load(n)
	return err == nil && at != 0 && !damaged
}

// StreamPayload returns what copies a payload that the ledger [Ledger.SeemsToHold], on any
// goroutine. If that turns out to be damaged, the copy fails before its end.
func (l *Ledger) StreamPayload(s *cosign.Statement) io.WriterTo { return payloadStream{l, s} }

type payloadStream struct {
	l *Ledger
	s *cosign.Statement
}

func (p payloadStream) WriteTo(w io.Writer) (written int64, err error) {
	buffer := make([]byte, streamBuffer)
	for i, part := range [2]cosign.Digest{p.s.Batch, p.s.Changes} {
		var tree cosign.Frontier
		for at := 0; at < part.Size; at += len(buffer) {
			if at == longAfter {
				buffer = make([]byte, longBuffer)
			}
			data := buffer[:min(len(buffer), part.Size-at)]
			n, _ := p.parts()[i].ReadAt(data, int64(at))
			for chunk := range slices.Chunk(data, cosign.ChunkSize) {
				tree = tree.Append(tlog.RecordHash(chunk))
			}
			if n < len(data) || at+n == part.Size && tree.Root() != part.Root {
				return written, p.l.noteMissing(kindPayload, p.s.Number, disk.ErrCorrupt)
			}
			n, err = w.Write(data)
			if written += int64(n); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

// parts finds the batch and the changes anew for each read, so that a slow reader
// keeps no record in memory that has been synced since.
func (p payloadStream) parts() [2]io.ReaderAt {
	at, _ := p.l.store.find(slotOf(kindPayload, p.s.Number))
	if held := p.l.store.unsyncedBetween(at, at+1); len(held) > 0 {
		body := held[0].body
		if len(body) == p.s.PayloadSize() {
			return [2]io.ReaderAt{bytes.NewReader(body), bytes.NewReader(body[p.s.Batch.Size:])}
		}
		return [2]io.ReaderAt{&BatchReader{p.l, p.s.Number, archivedBatch(p.s.Number), 0}, bytes.NewReader(body)}
	}
	if batch, changes := p.l.openParts(p.s); batch != nil {
		return [2]io.ReaderAt{batch, changes}
	}
	return [2]io.ReaderAt{new(bytes.Reader), new(bytes.Reader)} // it has just been pruned
}
