package writeapi

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"

	"halden.example/halden/cosign"
)

// Newest returns a number that no statement is past which was confirmed before the call, or 0 if none of the servers is a replica.
// A head alone does not show that, since a replica serves its own for a moment after it is cut off. But one
// that says that it has no change with some key, or that a token is wrong, has first caught up with a leader.
func (c *Client) Newest(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		number uint64
		err    error
	}
	answers := make(chan answer, len(c.Servers))
	for _, server := range c.Servers {
		go func() {
			one := &Client{Servers: []string{server}, Token: c.Token, HTTP: c.HTTP, PlainHTTP: c.PlainHTTP}
			number, err := one.headOnceCurrent(ctx)
			answers <- answer{number, err}
		}()
	}
	var failure error
	for range c.Servers {
		if a := <-answers; a.number != 0 {
			return a.number, nil
		} else if a.err != nil {
			failure = a.err
		}
	}
	return 0, failure
}

func (c *Client) headOnceCurrent(ctx context.Context) (uint64, error) {
	_, err := c.Read(ctx, "/changes/"+rand.Text())
	if r, refused := errors.AsType[*Refusal](err); !refused {
		return 0, err
	} else if *r != *errNoChange && *r != *errBadToken {
		return 0, nil
	}
	data, err := c.Read(ctx, "/checkpoint")
	if r, refused := errors.AsType[*Refusal](err); refused && r.Status == http.StatusNotFound {
		return 0, nil // the log has not begun
	} else if err != nil {
		return 0, err
	}
	checkpoint, err := cosign.PeekCheckpoint(data)
	return checkpoint.Number, err
}
