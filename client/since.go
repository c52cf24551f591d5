package client

import (
	"context"
	"errors"
	"fmt"

	"halden.example/halden/cosign"
)

// HeadSince is [Client.Head] for a caller that polls, and has the head of its last call. If that is still
// the mark, it takes one request in place of two, and about half the bytes. last may be nil.
func (c *Client) HeadSince(ctx context.Context, last *Entry) (*Entry, error) {
	if last == nil {
		return c.Head(ctx)
	}
	floor, err := c.floor()
	if err != nil {
		return nil, err
	}
	return race(ctx, c, c.forHead(), func(s server) (*Entry, error) {
		head, err := s.headSince(last)
		if _, refused := errors.AsType[*statusError](err); refused || errors.Is(err, errNoBridge) {
			head, _, err = s.head("/head") // which every version serves, and which shows a fork
		} else if err == nil && head.Number > last.Number {
			s.bridged = [2]cosign.Checkpoint{last.Checkpoint, head.Checkpoint}
		}
		if err != nil {
			return nil, err
		}
		return head, s.acceptNewest(head, floor)
	})
}

var errNoBridge = errors.New("it shows no way from the last head to a later one")

// headSince fetches a certified head that is proved to extend last.
func (s server) headSince(last *Entry) (*Entry, error) {
	data, err := s.get(fmt.Sprint("/since/", last.Number), maxSingle)
	if err != nil {
		return nil, err
	}
	x, err := cosign.ParseExcerpt(data)
	if err != nil {
		return nil, errNoBridge
	}
	at, err := cosign.PeekCheckpoint(x.Certificate)
	if err != nil || len(x.Entries) > 1 {
		return nil, errNoBridge
	}
	if x.Before, err = last.before.Append(cosign.LeafHash(last.Bytes)).Cross(at.Number-1, x.Entries[0].Attachment); err != nil {
		return nil, errNoBridge
	}
	if _, err := x.UncertifiedLeaves(); err != nil {
		return nil, errNoBridge
	}
	head, _, err := s.openHead(x.Bytes())
	return head, err
}
