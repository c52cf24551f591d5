package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/oracle"
	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/metrics"
)

// ReadBlinder returns a blinder's settings, with what the files that c names hold.
func ReadBlinder(c *config.Blinder, log *slog.Logger) (b blinder.Config, err error) {
	b = blinder.Config{File: c.File.Path, Policy: c.Policy, Servers: c.Servers, Data: c.Data, Log: log}
	if b.Zone, err = c.Zone(); err != nil {
		return b, err
	}
	if b.File == "" {
		if b.Primary, err = ReadPrimary(c.Primary); err != nil {
			return b, err
		}
	}
	if b.Secrets, err = config.WatchPassKeys(c.PassKeys, log); err != nil {
		return b, err
	}
	if b.Roster, err = config.ReadRoster(c.Roster); err != nil {
		return b, err
	}
	b.Writer = &writeapi.Client{Servers: c.Servers, PlainHTTP: c.PlainHTTP}
	if b.Writer.Token, err = config.ReadToken(c.Token); err != nil {
		return b, err
	}
	return b, b.Writer.CheckServers()
}

// RunBlinder runs a private log's blinder until ctx ends.
func RunBlinder(ctx context.Context, c *config.Blinder, log *slog.Logger) error {
	settings, err := ReadBlinder(c, log)
	if err != nil {
		return err
	}
	b, err := blinder.Open(settings)
	if err != nil {
		return err
	}
	mux := watchedBy(func() metrics.Source { return metrics.Blinder{Status: b.Status()} }, func() error { return b.Status().Unready() })
	return serveGuests(ctx, newServer(ctx, mux, log), c.HTTP, readapi.WitnessLimits, log, b.Run)
}

// RunOracle runs a private log's oracle until ctx ends.
func RunOracle(ctx context.Context, c *config.Oracle, log *slog.Logger) (err error) {
	var options oracle.Options
	if options.Secrets, err = config.WatchPassKeys(c.PassKeys, log); err != nil {
		return err
	}
	if options.Limits, err = oracle.NewLimits(c.Rate, c.Rates); err != nil {
		return err
	}
	o := oracle.New(options)
	mux := watchedBy(func() metrics.Source { return metrics.Oracle{Status: o.Status()} }, func() error { return nil })
	mux.Handle("/", o)
	server := newServer(ctx, mux, log)
	server.ReadTimeout, server.WriteTimeout = 10*time.Second, 10*time.Second // each way takes one packet
	return serveGuests(ctx, server, c.HTTP, readapi.ReplicaLimits, log, func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
}

// watchedBy returns the endpoints of [node.newMux] for a service that has no machine.
func watchedBy(status func() metrics.Source, unready func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /status", plain(func(context.Context) ([]byte, error) { return json.MarshalIndent(status(), "", "  ") }))
	mux.Handle("GET /metrics", shared(metrics.Handler(func(context.Context) (metrics.Source, error) { return status(), nil })))
	mux.Handle("GET /healthz", plain(func(context.Context) ([]byte, error) { return []byte("ok"), nil }))
	mux.Handle("GET /readyz", plain(func(context.Context) ([]byte, error) { return []byte("ok"), unready() }))
	return mux
}
