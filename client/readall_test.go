package client

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

func TestALargeBodyIsReadIntoOneBufferOnceItHasShownToBeLarge(t *testing.T) {
	const limit = 64 << 20
	body := bytes.Repeat([]byte("payload"), limit/7+1)
	for size, room := range map[int]int{0: 1 << 20, limit/16 - 1: limit / 8, limit / 16: limit + 1<<20, limit: limit + 1<<20} {
		if got, err := readAll(bytes.NewReader(body[:size]), limit); err != nil || !bytes.Equal(got, body[:size]) || cap(got) > room {
			t.Errorf("of %d bytes: got %d in %d, and %v", size, len(got), cap(got), err)
		}
		if _, err := readAll(io.MultiReader(bytes.NewReader(body[:size]), iotest.ErrReader(errLate)), limit); !errors.Is(err, errLate) {
			t.Errorf("a failure after %d bytes: got %v", size, err)
		}
	}
}
