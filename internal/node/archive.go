package node

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/node/archive"
)

// RunArchive runs an archive, and serves it at a TCP address, until ctx ends.
func RunArchive(ctx context.Context, c archive.Config, address string) (err error) {
	a, err := archive.Open(c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serving readers: %w", err)
	}
	c.Log.Info("listening for readers", "address", listener.Addr())
	group, running := errgroup.WithContext(ctx)
	server := newServer(running, a.Handler(), c.Log)
	server.ConnState = newGuestLimiter(archive.Limits).note
	group.Go(func() error {
		a.Run(running)
		return server.Close()
	})
	group.Go(func() error { return server.Serve(listener) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
