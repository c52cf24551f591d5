package transport

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestAHandoverComesInPagesOrNotAtAll(t *testing.T) {
	r, w := replica(t), witness(t, 0)
	handover, asked := make([]byte, 100*pageSize+1), 0
	rand.Read(handover)
	w.GiveHandovers(func(generation uint64) []byte {
		if asked++; generation != 2 || asked == 50 { // as if that one were lost
			return nil
		}
		return handover
	})
	r.noteStranger(route{remote: w.addr()})
	if got, err := r.AskStranger(t.Context(), 2, 1<<20); err != nil || !bytes.Equal(got, handover) {
		t.Errorf("%d bytes, %v", len(got), err)
	}
	r.noteStranger(route{remote: w.addr()})
	if got, err := r.AskStranger(t.Context(), 2, 100*pageSize); err == nil {
		t.Errorf("it took %d bytes, which are too many", len(got))
	}
}
