package client

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stride is how many bytes count as progress. With a patience of 10 s, that asks for 52 kbit/s.
const stride = 64 << 10

// untilStalled returns a context that ends once patience has passed without another stride
// of bytes being heard of. So a long answer on a thin link is never cut off for its length.
func untilStalled(parent context.Context, patience time.Duration) (ctx context.Context, heard func(bytes int), cancel func()) {
	ctx, end := context.WithCancelCause(parent)
	stalled := time.AfterFunc(patience, func() { end(fmt.Errorf("next to nothing has come for %v", patience)) })
	count := 0
	heard = func(bytes int) {
		if count += bytes; count >= stride {
			count = 0
			stalled.Reset(patience)
		}
	}
	return ctx, heard, func() {
		stalled.Stop()
		end(nil)
	}
}

// A watchedBody says how much of it has come.
type watchedBody struct {
	io.ReadCloser
	heard func(bytes int) // may be nil
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.heard != nil {
		b.heard(n)
	}
	return n, err
}
