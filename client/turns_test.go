package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
)

// A slowProof has more than an ordinary proof, and its end comes only when end is closed.
type slowProof struct {
	start *bytes.Reader
	end   chan struct{}
	open  *atomic.Int32
}

func (p slowProof) Read(into []byte) (int, error) {
	if p.start.Len() > 0 {
		return p.start.Read(into)
	}
	<-p.end
	return 0, io.ErrUnexpectedEOF
}

func (p slowProof) Close() error {
	p.open.Add(-1)
	return nil
}

// F3840: large proofs take turns, and each that waits holds memory.
func TestACallThatHasEndedNoLongerWaitsForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		end, open := make(chan struct{}), new(atomic.Int32)
		defer close(end)
		slow := roundTripper(func(r *http.Request) (*http.Response, error) {
			open.Add(1)
			body := slowProof{bytes.NewReader(make([]byte, 16<<10+1)), end, open}
			return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: cancellable{body, r.Context()}}, nil
		})
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://s"}, HTTP: &http.Client{Transport: slow}}))
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := c.Prove(ctx, "\x00", nil); err == nil {
				t.Error("a proof has come")
			}
			cancel()
		}
		synctest.Wait()
		if n := open.Load(); n != 1 {
			t.Errorf("%d answers are open, want only the one that has the turn", n)
		}
	})
}

// A cancellable body begins no read once its request is cancelled.
type cancellable struct {
	io.ReadCloser
	request context.Context
}

func (c cancellable) Read(into []byte) (int, error) {
	if err := c.request.Err(); err != nil {
		return 0, err
	}
	return c.ReadCloser.Read(into)
}
