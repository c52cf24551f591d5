package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"halden.example/halden/internal/wire"
)

// On a stream, a message follows its length in four bytes.
const headerSize = 4

func frame(data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, headerSize+len(data)), uint32(len(data))), data...)
}

// An oversizedError is the length of a frame that no honest peer sends.
type oversizedError uint32

func (n oversizedError) Error() string {
	return fmt.Sprintf("message of %d bytes: the limit is %d", uint32(n), wire.MaxSize)
}

// readFrame returns the next message of a stream.
func readFrame(r io.Reader, header *[headerSize]byte) ([]byte, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > wire.MaxSize {
		return nil, oversizedError(size)
	}
	// Memory is spent only as the bytes arrive, so a false length is cheap.
	data := make([]byte, min(size, 16<<10))
	for read := 0; ; {
		if _, err := io.ReadFull(r, data[read:]); err != nil {
			return nil, err
		}
		if read = len(data); read == int(size) {
			return data, nil
		}
		data = append(data, make([]byte, min(int(size)-read, 3*read))...)
	}
}

// An outgoing message is framed once, however many peers it goes to.
type outgoing struct {
	frame []byte
	lane  wire.Lane
	at    time.Time
}

// stale reports whether m's sender will have asked again by now.
func (m outgoing) stale(now time.Time) bool {
	if m.lane == wire.Bulk {
		return now.Sub(m.at) > 10*time.Second
	}
	return now.Sub(m.at) > 2500*time.Millisecond
}

// A queue holds messages, oldest first. When it is full, the oldest makes room:
// after an outage it is the newest proposal that matters.
type queue struct {
	messages []outgoing
	bytes    int
}

const (
	maxQueued      = 1024
	maxQueuedBytes = 4 << 20 // a whole root zone, with room to spare
)

// push adds m, and returns the number of messages that were dropped for it.
func (q *queue) push(m outgoing) (dropped uint64) {
	for len(q.messages) >= maxQueued || len(q.messages) > 0 && q.bytes+len(m.frame) > maxQueuedBytes {
		q.pop()
		dropped++
	}
	q.messages = append(q.messages, m)
	q.bytes += len(m.frame)
	return dropped
}

func (q *queue) pop() outgoing {
	m := q.messages[0]
	q.messages[0] = outgoing{}
	q.bytes -= len(m.frame)
	if len(q.messages) == 1 && cap(q.messages) <= 8 {
		q.messages = q.messages[:0] // the usual case needs no allocation
	} else {
		q.messages = q.messages[1:]
	}
	return m
}

// expire drops the stale messages, and returns their number.
func (q *queue) expire(now time.Time) (dropped uint64) {
	for ; !q.empty() && q.messages[0].stale(now); dropped++ {
		q.pop()
	}
	return dropped
}

func (q *queue) empty() bool { return len(q.messages) == 0 }
