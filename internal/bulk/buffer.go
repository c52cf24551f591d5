package bulk

// A Buffer collects bytes whose number is not known, and before which a short head is to go. If its guesses are right,
// it writes each byte once. A wrong one costs a copy.
type Buffer struct {
	Likely     int // at most so many bytes will be added, if they are over [Large]
	LikelyHead int // the size of the head

	placed []byte // nil while all fits in plain memory, and then room for the head and the first bytes
	plain  []byte // the bytes after those
	sum    uint32 // of the bytes that are placed
}

// Add appends a copy of data.
func (b *Buffer) Add(data []byte) {
	b.plain = append(b.plain, data...)
	if b.placed != nil && len(b.plain) >= copiedAtOnce || len(b.plain) > plainBytes && b.Likely > Large {
		b.place()
	}
}

func (b *Buffer) place() {
	if b.placed == nil {
		b.placed = Make(b.LikelyHead + b.Likely)[:b.LikelyHead]
	}
	if size := len(b.placed) + len(b.plain); size > cap(b.placed) {
		b.placed = Append(Make(2 * size)[:0], b.placed)
	}
	b.placed, b.sum = Append(b.placed, b.plain), checksum(b.sum, b.plain)
	b.plain = b.plain[:0]
}

// After returns head, and then all that was added. The buffer must not be used again.
func (b *Buffer) After(head []byte) Piece {
	body := b.plain
	if b.placed != nil {
		b.place()
		body = Piece{b.placed[b.LikelyHead:], b.sum}.Bytes()
	}
	whole := b.placed
	if len(whole) > Large && len(head) == b.LikelyHead {
		whole = shorten(whole)
		Copy(whole, head)
	} else {
		whole = Append(Append(Make(len(head) + len(body))[:0], head), body)
	}
	return Piece{whole, checksum(checksum(0, head), body)}
}
