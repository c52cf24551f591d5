package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// This file has what it takes to read single statements of the past.

// Statement returns one statement that is proved to be of the mark's log. It has its own certificate, unless it is from before
// the pinned roster, or the client has a policy. Its payload may be left out: see [Client.Complete].
func (c *Client) Statement(ctx context.Context, number uint64) (*Entry, error) {
	return race(ctx, c, c.quick(), func(s server) (*Entry, error) {
		entries, err := s.entriesAfter(cosign.Checkpoint{Number: number - 1}, false, fmt.Sprint("/entry/", number), cosign.MaxExcerpt)
		if err != nil {
			return nil, err
		} else if len(entries) > 1 {
			return nil, fmt.Errorf("it sent %d statements for one", len(entries))
		}
		return entries[0], nil
	})
}

// Complete fetches an entry's payload, unless that has come along.
func (c *Client) Complete(ctx context.Context, e *Entry) (err error) {
	if len(e.Payload) < e.Statement.PayloadSize() {
		e.Payload, err = (&Follower{client: c, Patience: 10 * time.Second}).payload(ctx, e.Statement, false, nil)
	}
	return err
}

// MaxEdited bounds the statements that one index lists for a name.
const MaxEdited = 100_000

// An UnlistedError says that a server, which may be the only honest archive, has listed nothing from a statement on.
type UnlistedError struct {
	From uint64
	Err  error
}

func (e *UnlistedError) Error() string {
	return fmt.Sprintf("not every archive has listed the statements from %d on: %v", e.From, e.Err)
}

func (e *UnlistedError) Unwrap() error { return e.Err }

// Edited returns, in order, the numbers from first to last that any server's index lists as editing a name. Only archives have an
// index. Nothing is proved: the list may have statements that do no such thing, and without an honest archive it may lack any.
//
// If one archive answers, and it or another lags or fails, the list comes with an [UnlistedError].
func (c *Client) Edited(ctx context.Context, name snapshot.Name, first, last uint64) ([]uint64, error) {
	if !name.Valid() {
		return nil, errNotCanonical
	}
	var (
		mu       sync.Mutex
		all      []uint64
		failures error
		answered bool
		unlisted = UnlistedError{From: last + 1}
	)
	c.askAll(ctx, func(_ int, s server) {
		numbers, next, err := s.editedSoFar(name, first, last)
		mu.Lock()
		defer mu.Unlock()
		if all, answered = append(all, numbers...), answered || err == nil || next > first; err == nil {
			return
		}
		err = fmt.Errorf("%s: %w", s.url, err)
		if failures = errors.Join(failures, err); !hasStatus(err, http.StatusNotFound) { // or else it is no archive
			unlisted = UnlistedError{min(unlisted.From, next), errors.Join(unlisted.Err, err)}
		}
	})
	if !answered {
		return nil, failures
	}
	if slices.Sort(all); unlisted.Err != nil {
		return slices.Compact(all), &unlisted
	}
	return slices.Compact(all), nil
}

// editedSoFar returns the server's list of the statements before next, and why that does not reach last.
func (s server) editedSoFar(name snapshot.Name, first, last uint64) (numbers []uint64, next uint64, err error) {
	if numbers, err = s.edited(name, first, last); err == nil {
		return numbers, last + 1, nil
	}
	if hasStatus(err, http.StatusServiceUnavailable) {
		data, _ := s.get("/checkpoint", cosign.MaxCertificate)
		if head, _ := cosign.PeekCheckpoint(data); first <= head.Number && head.Number < last {
			if numbers, again := s.edited(name, first, head.Number); again == nil {
				return numbers, head.Number + 1, err
			}
		}
	}
	return nil, first, err
}

func (s server) edited(name snapshot.Name, first, last uint64) (numbers []uint64, _ error) {
	const longestLine = 20
	data, err := s.get(fmt.Sprintf("/edited/%d/%d/%s", first, last, inPath(name)), MaxEdited*longestLine)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(data)) {
		n, err := strconv.ParseUint(strings.TrimSuffix(line, "\n"), 10, 64)
		if err != nil || n < first || n > last || len(numbers) == MaxEdited {
			return nil, errors.New("its index gives a malformed list")
		}
		numbers = append(numbers, n)
	}
	return numbers, nil
}
