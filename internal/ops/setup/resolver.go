package setup

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halden.example/halden/client"
	"halden.example/halden/deploy"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

// These are as halden-resolver.service has them.
const (
	resolverDir   = "/etc/halden"
	resolverReady = "http://127.0.0.1:9530/readyz"
)

// A ResolverKind is one way in which "halden resolver" feeds a DNS server.
type ResolverKind struct {
	role          string // which names its unit
	unbound, bind func(apex string) []byte
	findApex      func(context.Context, *client.Client) (snapshot.Name, error)
}

// A machine runs one of these.
var (
	WholeCopy = ResolverKind{"resolver", deploy.Unbound, deploy.BIND, apexOfSnapshot}
	Light     = ResolverKind{"light", deploy.LightUnbound, deploy.LightBIND, resolver.ProveApex}
)

// Resolver starts "halden resolver", and writes the files with which Unbound or BIND takes the log's zone
// from there. With unbound, once there is a verified zone, it makes the machine's Unbound do so.
// The zone's name may be empty, and is then taken from the log.
func (m Machine) Resolver(ctx context.Context, kind ResolverKind, trust Trust, zoneName string, unbound bool) error {
	roster, c, err := trust.client(ctx)
	if err != nil {
		return err
	}
	dir, unboundDir := m.path(resolverDir), m.path("/etc/unbound/unbound.conf.d")
	if unbound && !exists(unboundDir) {
		return fmt.Errorf("there is no %s: install Unbound first", unboundDir)
	}
	apex, err := kind.zoneOf(ctx, c, zoneName)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(trust.Servers, func(server string) bool { return m.findsWithout(apex, server) }) {
		return fmt.Errorf("give at least one --server by its address, or list its name in /etc/hosts: "+
			"after a restart, this machine can look up no name in %v until it has reached a server", apex)
	}
	if err := m.pinForReader("roster.txt", roster); err != nil {
		return err
	}
	if err := config.WritePublic(filepath.Join(dir, "resolver.env"), fmt.Appendf(nil, "SERVERS=%s\n", strings.Join(trust.Servers, ","))); err != nil {
		return err
	}
	snippet := kind.unbound(apex.String())
	if err := errors.Join(config.WritePublic(filepath.Join(dir, "unbound.conf"), snippet), config.WritePublic(filepath.Join(dir, "bind.conf"), kind.bind(apex.String()))); err != nil {
		return err
	}
	if !unbound {
		m.say("The log has the zone %q. Have your DNS server include %s/unbound.conf or %[2]s/bind.conf.", apex.String(), resolverDir)
	}
	if err := m.run("systemctl", "disable", "halden-"+WholeCopy.role, "halden-"+Light.role); err != nil {
		return err
	}
	if err := m.start(ctx, kind.role, resolverReady, "serving", "the zone is verified"); err != nil || !unbound {
		return err
	}

	if err := config.WritePublic(filepath.Join(unboundDir, "halden.conf"), snippet); err != nil || m.Root != "" {
		return err
	}
	if apex == apex.Parent() {
		// That service would send every question around a copy of the root. Only Debian has it.
		_ = m.run("systemctl", "disable", "--now", "unbound-resolvconf")
	}
	if err := m.run("systemctl", "restart", "unbound"); err != nil {
		return err
	}
	m.say("Unbound now takes the zone %q from halden-%s, and from nowhere else. To undo that, remove %s.", apex.String(), kind.role, filepath.Join(unboundDir, "halden.conf"))
	return await(ctx, resolverReady, "serving")
}

// zoneOf returns the apex of the log's zone, unless one is given.
func (k ResolverKind) zoneOf(ctx context.Context, c *client.Client, given string) (snapshot.Name, error) {
	if given != "" {
		return zone.ParseName(given)
	}
	apex, err := k.findApex(ctx, c)
	if err != nil {
		return "", fmt.Errorf("no server shows which zone the log has; check --server, or give --zone-name: %w", err)
	}
	return apex, nil
}

func apexOfSnapshot(ctx context.Context, c *client.Client) (snapshot.Name, error) {
	s, _, err := c.Snapshot(ctx)
	if err != nil {
		return "", err
	}
	apex := zone.FindApex(s)
	if zone.SOA(apex, s.Lookup(apex)) == nil {
		return "", errors.New("not all of the log's names lie under one SOA record")
	}
	return apex, nil
}

// findsWithout reports whether the machine can find a server's address while it has no copy of the zone.
func (m Machine) findsWithout(apex snapshot.Name, server string) bool {
	u, err := url.Parse(server)
	if err != nil {
		return false
	}
	host := strings.ToLower(strings.TrimSuffix(u.Hostname(), "."))
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return true
	}
	if name, err := zone.ParseName(host); err == nil && !name.Within(apex) {
		return true
	}
	hosts, _ := os.ReadFile(m.path("/etc/hosts")) // a file that cannot be read lists nobody
	for line := range strings.Lines(strings.ToLower(string(hosts))) {
		line, _, _ = strings.Cut(line, "#")
		if slices.Index(strings.Fields(line), host) > 0 {
			return true
		}
	}
	return false
}
