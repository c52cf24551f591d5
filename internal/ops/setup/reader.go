package setup

import (
	"context"
	"errors"
	"path/filepath"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/ops/config"
)

// A resolver and an archive only read the log. They have no keys, and no user of their own.

// client returns the roster that t must name, and a client of its servers.
func (t Trust) client(ctx context.Context) (*cosign.Roster, *client.Client, error) {
	roster, err := t.roster(ctx)
	if err != nil {
		return nil, nil, err
	} else if roster == nil {
		return nil, nil, errors.New("give --roster-id, with an id that you have from others than the authority, or a --roster file")
	}
	if roster, err = cosign.ParseRoster(roster.Bytes()); err != nil {
		return nil, nil, err
	}
	c, err := client.New(client.Config{Roster: roster, Servers: t.Servers, MaxAge: resolver.DefaultMaxAge})
	return roster, c, err
}

func (m Machine) pinForReader(path string, roster *cosign.Roster) error {
	path = m.path(path)
	if err := m.makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := m.pin(path, roster); err != nil {
		return err
	}
	// This keeps the outcome of checking every key, where the service could not write it.
	_, err := config.ReadRoster(path)
	return err
}
