package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"halden.example/halden/client"
	"halden.example/halden/internal/ops/config"
)

// These are as halden-resolver.service has them.
const (
	resolverDir   = "/etc/halden"
	resolverReady = "http://127.0.0.1:9530/readyz"
)

// Resolver starts "halden resolver". With unbound, once that has a verified zone, it
// makes the machine's Unbound take the root zone from there.
func (m Machine) Resolver(ctx context.Context, trust Trust, unbound bool) error {
	roster, err := trust.roster(ctx)
	if err != nil {
		return err
	} else if roster == nil {
		return errors.New("give --roster-id, with an id that you have from others than the authority, or a --roster file")
	}
	if _, err := client.New(client.Config{Roster: roster, Servers: trust.Servers}); err != nil {
		return err
	}
	dir, unboundDir := m.path(resolverDir), m.path("/etc/unbound/unbound.conf.d")
	var snippet []byte
	if unbound {
		if !exists(unboundDir) {
			return fmt.Errorf("there is no %s: install Unbound first", unboundDir)
		}
		if snippet, err = shipped("unbound/halden.conf"); err != nil {
			return err
		}
	}
	if err := m.makeDir(dir); err != nil {
		return err
	}
	if err := m.pin(filepath.Join(dir, "roster.txt"), roster); err != nil {
		return err
	}
	// This checks every key, and keeps the outcome where the service could not write it.
	if _, err := config.ReadRoster(filepath.Join(dir, "roster.txt")); err != nil {
		return err
	}
	if err := config.WritePublic(filepath.Join(dir, "resolver.env"), fmt.Appendf(nil, "SERVERS=%s\n", strings.Join(trust.Servers, ","))); err != nil {
		return err
	}
	if err := m.start(ctx, "resolver", resolverReady, "serving", "the zone is verified"); err != nil || !unbound {
		return err
	}

	if err := config.WritePublic(filepath.Join(unboundDir, "halden.conf"), snippet); err != nil || m.Root != "" {
		return err
	}
	// That service would send every question around the local copy. Only Debian has it.
	_ = m.run("systemctl", "disable", "--now", "unbound-resolvconf")
	if err := m.run("systemctl", "restart", "unbound"); err != nil {
		return err
	}
	m.say("Unbound now takes the root zone from halden-resolver, and from nowhere else. To undo that, remove %s.", filepath.Join(unboundDir, "halden.conf"))
	return await(ctx, resolverReady, "serving")
}

// shipped reads a file that the package or the archive has put beside the program.
func shipped(name string) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(self, "../../share/halden", name))
	if err != nil {
		return nil, fmt.Errorf("%w: install halden from its package or its archive", err)
	}
	return data, nil
}
