package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/node/archive"
)

// RunArchive runs an archive, and serves it at a TCP address, until ctx ends.
func RunArchive(ctx context.Context, c archive.Config, address string) (err error) {
	a, err := archive.Open(c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	return serveGuests(ctx, newServer(ctx, a.Handler(), c.Log), address, archive.Limits, c.Log, func(ctx context.Context) error {
		a.Run(ctx)
		return nil
	})
}

// serveGuests serves at a TCP address for as long as work runs, which must end with its context.
func serveGuests(ctx context.Context, server *http.Server, address string, limits readapi.Limits, log *slog.Logger, work func(context.Context) error) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serving readers: %w", err)
	}
	log.Info("listening for readers", "address", listener.Addr())
	server.ConnState = newGuestLimiter(limits).note
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer server.Close()
		return work(running)
	})
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}
