package ledger

import (
	"io"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// streamBuffer is all that a payload takes in memory while it is streamed.
const streamBuffer = 8 * cosign.ChunkSize

// StreamPayload returns what copies a published statement's payload from the disk, on any goroutine.
// If that turns out to be damaged, the copy fails before its end. The result is nil unless the
// payload seems to be on the disk: [Ledger.Payload] then has it, or says why not.
func (l *Ledger) StreamPayload(s *cosign.Statement) io.WriterTo {
	at, _ := l.store.find(slotOf(kindPayload, s.Number))
	if _, damaged := l.damaged.Load(s.Number); damaged || len(l.store.unsyncedBetween(at, at+1)) > 0 {
		return nil
	}
	batch, changes := l.openParts(s)
	if batch == nil {
		return nil
	}
	return payloadStream{{batch, s.Batch}, {changes, s.Changes}}
}

// A payloadStream is a batch and its changes.
type payloadStream [2]struct {
	*BatchReader
	cosign.Digest
}

func (p payloadStream) WriteTo(w io.Writer) (written int64, err error) {
	buffer := make([]byte, streamBuffer)
	for _, part := range p {
		var tree cosign.Frontier
		for at := 0; at < part.Size; at += len(buffer) {
			data := buffer[:min(len(buffer), part.Size-at)]
			n, _ := part.ReadAt(data, int64(at))
			for chunk := range slices.Chunk(data, cosign.ChunkSize) {
				tree = tree.Append(tlog.RecordHash(chunk))
			}
			if n < len(data) || at+n == part.Size && tree.Root() != part.Root {
				part.Damaged()
				return written, disk.ErrCorrupt
			}
			n, err = w.Write(data)
			if written += int64(n); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}
