package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// A node whose roster is outdated may have the key of no witness that calls it, or believe no replica. It then reads the
// handovers from such a stranger, in pages that are not sealed. Whoever uses them must verify them.
//
//	askPageByte, a nonce (16), the generation (8), the page's index (4), padding
//	pageByte, the same 28 bytes, the number of pages (4), the page
const (
	generationAt = 1 + len(askNonce{})
	indexAt      = generationAt + 8
	pagesAt      = indexAt + 4
	pageAt       = pagesAt + 4
	pageSize     = 1024

	pagesAtOnce = 32
	// A stranger is given up once it has sent nothing in pageTries waits of pageWait.
	pageWait, pageTries = 500 * time.Millisecond, 5
)

// pages is a transport's state for that.
type pages struct {
	handover atomic.Pointer[func(generation uint64) []byte] // nil unless this node gives any
	stranger atomic.Pointer[route]                          // one that has called since the last was asked; or nil
	arrived  chan []byte
}

// GiveHandovers has the transport answer from handover, which must not block, and returns nil for what it does not have at hand.
func (t *Transport) GiveHandovers(handover func(generation uint64) []byte) {
	t.pages.handover.Store(&handover)
}

func (t *Transport) noteStranger(from route) {
	if t.pages.stranger.Load() == nil {
		t.pages.stranger.Store(new(from))
	}
}

func (t *Transport) receiveAskPage(in *socket, packet []byte, from route) {
	handover := t.pages.handover.Load()
	if handover == nil {
		return
	}
	all := (*handover)(binary.BigEndian.Uint64(packet[generationAt:]))
	if at := uint64(binary.BigEndian.Uint32(packet[indexAt:])) * pageSize; at < uint64(len(all)) {
		packet[0] = pageByte
		binary.BigEndian.PutUint32(packet[pagesAt:], uint32((len(all)+pageSize-1)/pageSize))
		in.reply(packet[:pageAt+copy(packet[pageAt:], all[at:])], from)
	}
}

func (t *Transport) receivePage(packet []byte) {
	if len(t.pages.arrived) < cap(t.pages.arrived) {
		select {
		case t.pages.arrived <- slices.Clone(packet):
		default:
		}
	}
}

var errNoHandover = errors.New("no stranger gives that handover")

// AskStranger returns what a node that no admitted roster lists gives as the handover to
// a generation, if that has at most so many bytes. It is for one goroutine at a time.
func (t *Transport) AskStranger(ctx context.Context, generation uint64, most int) ([]byte, error) {
	stranger := t.pages.stranger.Swap(nil)
	if stranger == nil {
		return nil, errNoHandover
	}
	ask := make([]byte, pageAt+pageSize)
	ask[0] = askPageByte
	rand.Read(ask[1:generationAt])
	binary.BigEndian.PutUint64(ask[generationAt:], generation)
	got := make([][]byte, 1) // the first page says how many there are
	for vain := 0; vain < pageTries; vain++ {
		awaited := 0
		for i := 0; i < len(got) && awaited < pagesAtOnce; i++ {
			if got[i] == nil {
				binary.BigEndian.PutUint32(ask[indexAt:], uint32(i))
				t.socket.writeUnpaced(ask, *stranger)
				awaited++
			}
		}
		if awaited == 0 {
			return bytes.Join(got, nil), nil
		}
		for timeout := time.After(pageWait); awaited > 0; {
			select {
			case page := <-t.pages.arrived:
				i, count := uint64(binary.BigEndian.Uint32(page[indexAt:])), uint64(binary.BigEndian.Uint32(page[pagesAt:]))
				if !bytes.Equal(page[1:indexAt], ask[1:indexAt]) || i >= min(count, uint64(len(got))) || got[i] != nil || count > uint64(most/pageSize) {
					continue
				}
				if i == 0 {
					got = make([][]byte, count)
				}
				got[i], awaited, vain = page[pageAt:], awaited-1, -1
			case <-timeout:
				awaited = 0
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return nil, errNoHandover
}
