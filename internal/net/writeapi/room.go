package writeapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
)

const (
	// roomWait bounds a request's wait for room. Nothing notices a sender's hanging up meanwhile.
	roomWait = 3 * time.Second
	// measured is the most that is read of a body to learn its length. A longer one takes all of its token's room for batches.
	measured = 2 << 20
)

var errNoRoom = &Refusal{http.StatusTooManyRequests, "this token's other requests take all of its memory at this replica"}

// A room is the memory for one token's bodies. A batch can take minutes, so no other request waits for one.
type room struct {
	batches   *semaphore.Weighted
	others    *semaphore.Weighted // small changes and bundles
	measuring *semaphore.Weighted // held for the one heavy body without a length that is in memory, and not counted yet
}

func (s Server) roomOf(by bearer) *room {
	v, found := s.room.Load(by.label)
	if !found {
		fresh := &room{semaphore.NewWeighted(cosign.MaxBatch), semaphore.NewWeighted(cosign.MaxBatch), semaphore.NewWeighted(1)}
		v, _ = s.room.LoadOrStore(by.label, fresh)
	}
	return v.(*room)
}

// reserve waits until the heavy bodies of one token and kind that are in memory, with r's, take at most
// [cosign.MaxBatch], or r's is the only one. So one submitter can neither exhaust the replica's memory nor hold up another.
// A limited token is charged for every body, and for all that it may grow to.
func (s Server) reserve(r *http.Request, by bearer) (release func(), err error) {
	room := s.roomOf(by)
	if r.ContentLength < 0 {
		if err := measure(r, heavyBody); err != nil {
			return nil, err
		}
	}
	if r.ContentLength < 0 {
		if err := acquire(r.Context(), room.measuring, 1); err != nil {
			return nil, err
		}
		defer room.measuring.Release(1)
		if err := measure(r, measured); err != nil {
			return nil, err
		}
	}
	if r.ContentLength < 0 {
		r.ContentLength = cosign.MaxBatch
	}
	if r.ContentLength == 0 || r.ContentLength <= heavyBody && !by.limited() {
		return func() {}, nil
	}
	share := room.batches
	if r.ContentLength <= intake.Large || r.Pattern == bundleRoute && r.ContentLength <= maxBundle {
		share = room.others
	}
	size := min(cosign.MaxBatch, min(cosign.MaxBatch, r.ContentLength)*int64(cosign.MaxBatch/by.maxBody(0)))
	return func() { share.Release(size) }, acquire(r.Context(), share, size)
}

// acquire waits for up to [roomWait].
func acquire(ctx context.Context, share *semaphore.Weighted, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	if share.Acquire(ctx, size) != nil {
		return errNoRoom
	}
	return nil
}

// measure reads ahead in a body without a length, and gives it one unless it has over so many bytes.
func measure(r *http.Request, most int) error {
	start, err := io.ReadAll(io.LimitReader(r.Body, int64(most)+1))
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body))
	if len(start) <= most {
		r.ContentLength = int64(len(start))
	}
	return err
}
