package client

import (
	"context"
	"errors"
	"fmt"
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
		entries, err := s.entriesAfter(cosign.Checkpoint{Number: number - 1}, false, fmt.Sprint("/entry/", number))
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
		e.Payload, err = (&Follower{client: c, Patience: 10 * time.Second}).payload(ctx, e.Statement, false)
	}
	return err
}

// MaxEdited bounds the statements that one index lists for a name.
const MaxEdited = 100_000

// Edited returns, in order, the numbers from first to last that any server's index lists as editing a name. Only archives have an
// index. Nothing is proved: the list may have statements that do no such thing, and without an honest archive it may lack any.
func (c *Client) Edited(ctx context.Context, name snapshot.Name, first, last uint64) ([]uint64, error) {
	if !name.Valid() {
		return nil, errNotCanonical
	}
	ctx, cancel := context.WithTimeout(ctx, c.quick().patience)
	defer cancel()
	lists, errs := make([][]uint64, len(c.servers)), make([]error, len(c.servers))
	var asking sync.WaitGroup
	for i, url := range c.servers {
		asking.Go(func() {
			if lists[i], errs[i] = (server{Client: c, ctx: ctx, url: url}).edited(name, first, last); errs[i] != nil {
				errs[i] = fmt.Errorf("%s: %w", url, errs[i])
			}
		})
	}
	if asking.Wait(); !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	for i, err := range errs {
		if status, ok := errors.AsType[*statusError](err); err != nil && !(ok && status.code == 404) { // or else it is no archive
			c.complain(i, err)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...)))), nil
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
