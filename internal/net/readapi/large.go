package readapi

import (
	"errors"
	"io"
	"maps"
	"runtime"
	"sync"
	"weak"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// No reader has a large answer in memory for itself. Snapshots, payloads and runs of entries are
// streamed, about largeSize bytes at a time, and all else is shared. So one that reads nothing
// costs no more than any other request, and nobody has to wait for it.

// A sharedBody is held in memory once, for as long as anyone is reading it.
type sharedBody struct{ data []byte }

func (b *sharedBody) WriteTo(w io.Writer) (int64, error) {
	defer runtime.KeepAlive(b)
	n, err := w.Write(b.data)
	return int64(n), err
}

// sharedBodies are made one at a time. Their keys are of the types below, or evidence.
type sharedBodies struct {
	mu     sync.Mutex
	bodies map[any]weak.Pointer[sharedBody]
}

type (
	rosterKey  uint64 // a generation
	payloadKey uint64 // a statement's number
)

// share returns the body with that key, which read makes unless someone is reading it.
func (a *api) share(key any, read func() ([]byte, error)) (*sharedBody, error) {
	a.shared.mu.Lock()
	defer a.shared.mu.Unlock()
	if body := a.shared.bodies[key].Value(); body != nil {
		return body, nil
	}
	data, err := read()
	if a.owe(len(data) / bytesAMicrosecond); err != nil {
		return nil, err
	}
	maps.DeleteFunc(a.shared.bodies, func(_ any, p weak.Pointer[sharedBody]) bool { return p.Value() == nil })
	body := &sharedBody{data}
	a.shared.bodies[key] = weak.Make(body)
	return body, nil
}

// pinnedBeyond is how much the readers of old snapshots may keep in memory, beyond four times the zone.
const pinnedBeyond = 64 << 20

var errOutrun = errors.New("the zone changes faster than its reader reads")

// An aging snapshot breaks off once [ledger.Ledger.Replaced] has passed a limit. That bounds what all
// readers together keep of old versions, and no reader can cut off another.
type aging struct {
	snapshot io.WriterTo
	ledger   *ledger.Ledger
	limit    int64
}

func (a aging) WriteTo(w io.Writer) (int64, error) {
	return a.snapshot.WriteTo(writerFunc(func(data []byte) (int, error) {
		if a.ledger.Replaced() > a.limit {
			return 0, errOutrun
		}
		return w.Write(data)
	}))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// joined is one stream after another.
type joined []io.WriterTo

func (j joined) WriteTo(w io.Writer) (written int64, err error) {
	for _, stream := range j {
		n, err := stream.WriteTo(w)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// A lateEntry is an entry of an excerpt, whose payload is read only when the reader is ready for it.
type lateEntry struct {
	ledger    *ledger.Ledger
	number    uint64
	statement []byte
}

func (e lateEntry) WriteTo(w io.Writer) (int64, error) {
	payload, err := e.ledger.Payload(e.number)
	if err != nil {
		return 0, err
	}
	n, err := w.Write(cosign.Entry{Statement: e.statement, Attachment: payload}.AppendTo(nil))
	return int64(n), err
}
