package setup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/deploy"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

const resolverDir = "/etc/halden" // as halden-resolver.service has it

// A ResolverKind is one way in which "halden resolver" feeds a DNS server.
type ResolverKind struct {
	role          string // which names its unit
	unbound, bind func(apex string) []byte
	findApex      func(context.Context, *client.Client) (snapshot.Name, error)
}

// A machine runs one of these for each of its zones.
var (
	WholeCopy = &ResolverKind{"resolver", deploy.Unbound, deploy.BIND, apexOfSnapshot}
	Light     = &ResolverKind{"light", deploy.LightUnbound, deploy.LightBIND, resolver.ProveApex}
)

// wholeWithStub is what [WholeCopy] becomes for a zone that Unbound would misread. It stays so, since such zones come back.
var wholeWithStub = &ResolverKind{"resolver", deploy.StubUnbound, deploy.BIND, apexOfSnapshot}

// Resolver starts "halden resolver", and writes the files with which Unbound or BIND takes the log's zone
// from there. With unbound, once there is a verified zone, it makes the machine's Unbound do so.
// The zone's name may be empty, and is then taken from the log. The machine's other zones stay as they are.
// A whole copy polls if every is not 0.
func (m Machine) Resolver(ctx context.Context, kind *ResolverKind, trust Trust, zoneName string, every time.Duration, unbound bool) error {
	if err := resolver.CheckEvery(every, resolver.DefaultMaxAge); err != nil {
		return err
	}
	roster, c, err := trust.client(ctx)
	if err != nil {
		return err
	}
	unboundDir := m.path("/etc/unbound/unbound.conf.d")
	if unbound && !exists(unboundDir) {
		return fmt.Errorf("there is no %s: install Unbound first", unboundDir)
	}
	apex, err := kind.zoneOf(ctx, c, zoneName)
	if err != nil {
		return err
	}
	s, others, err := m.seatFor(roster.ID(), apex, kind)
	if err != nil {
		return err
	}
	if err := m.checkNoRootHints(ctx, s); err != nil {
		return err
	}
	if err := m.checkKeepsPolicy(s); err != nil {
		return err
	}
	all := append(others, s)
	if err := m.checkFindable(trust.Servers, all); err != nil {
		return err
	}
	if err := m.pinForReader(filepath.Join(s.dir(), "roster.txt"), roster); err != nil {
		return err
	}
	if err := m.writeResolver(s, all, trust.Servers, every); err != nil {
		return err
	}
	if !unbound {
		m.say("The log has the zone %q. Have your DNS server include %s/unbound.conf or %s/bind.conf.", apex.String(), s.dir(), resolverDir)
	}
	if err := m.run("systemctl", "disable", s.named("halden-"+WholeCopy.role, "@"), s.named("halden-"+Light.role, "@")); err != nil {
		return err
	}
	role, ready := s.named(kind.role, "@"), "http://"+s.http()+"/readyz"
	if s.instance != "" {
		m.say("This machine now has %d zones. Watch this one at %s.", len(all), ready)
	}
	if err := m.start(ctx, role, ready, "serving", "the zone is verified"); err != nil {
		return err
	}
	if s.kind == WholeCopy && m.needsStub(ctx, c, s) {
		s.kind = wholeWithStub
		if err := m.checkNoRootHints(ctx, s); err != nil {
			return err
		}
		m.say("Unbound would misread a copy of this zone, so its file has it ask halden-%s for each name.", role)
		if err := m.writeResolver(s, all, trust.Servers, every); err != nil {
			return err
		}
	}
	if !unbound {
		return nil
	}

	included := filepath.Join(unboundDir, s.named("halden", "-")+".conf")
	if err := config.WritePublic(included, s.file(s.kind.unbound)); err != nil || m.Root != "" {
		return err
	}
	if apex == apex.Parent() {
		// That service would send every question around a copy of the root. Only Debian has it.
		_ = m.run("systemctl", "disable", "--now", "unbound-resolvconf")
	}
	if err := m.run("systemctl", "restart", "unbound"); err != nil {
		return err
	}
	m.say("Unbound now takes the zone %q from halden-%s, and from nowhere else. To undo that, remove %s.", apex.String(), role, included)
	return m.await(ctx, ready, "serving")
}

// checkNoRootHints refuses an Unbound whose root hints would take the place of a seat's stub zone.
// It does so whether or not setup switches Unbound over, since the operator may include the seat's file.
func (m Machine) checkNoRootHints(ctx context.Context, s seat) error {
	if s.kind == WholeCopy || s.apex != s.apex.Parent() {
		return nil
	}
	if hints, _ := exec.CommandContext(ctx, "unbound-checkconf", "-o", "root-hints", m.path("/etc/unbound/unbound.conf")).Output(); strings.TrimSpace(string(hints)) != "" {
		return errors.New("remove the line root-hints from Unbound's configuration, and run this again: with it, Unbound would ask the root servers")
	}
	return nil
}

// needsStub asks the seat's resolver for [resolver.NeedsStub], or if none was started, fetches the zone.
// It is false if the zone cannot be had. If that was wrong, /readyz says so.
func (m Machine) needsStub(ctx context.Context, c *client.Client, s seat) bool {
	if m.Root != "" {
		z, _, err := c.Snapshot(ctx)
		return err == nil && resolver.NeedsStub(z)
	}
	response, err := (&http.Client{Timeout: timeout}).Get("http://" + s.http() + "/metrics")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	return strings.Contains(string(metrics), "\n"+resolver.NeedsStubMetric+" 1\n")
}

// checkFindable wants a server that can be found without any of the machine's zones, or two zones could wait for each other.
func (m Machine) checkFindable(servers []string, seats []seat) error {
	var needed snapshot.Name
	for _, server := range servers {
		i := slices.IndexFunc(seats, func(s seat) bool { return !m.findsWithout(s.apex, server) })
		if i < 0 {
			return nil
		}
		needed = seats[i].apex
	}
	return fmt.Errorf("give at least one --server by its address, or list its name in /etc/hosts: "+
		"after a restart, this machine can look up no name in %v until it has reached a server", needed)
}

// writeResolver writes the settings of a seat's units, and the DNS servers' files.
func (m Machine) writeResolver(s seat, all []seat, servers []string, every time.Duration) error {
	write := func(dir, name string, data []byte) error {
		return config.WritePublic(m.path(filepath.Join(dir, name)), data)
	}
	settings := fmt.Appendf(nil, "SERVERS=%s\n", strings.Join(servers, ","))
	if every != 0 {
		settings = fmt.Appendf(settings, "EVERY=%v\n", every)
	}
	if s.instance != "" {
		settings = fmt.Appendf(settings, "LISTEN=127.0.0.1:%s\nHTTP=%s\n", s.port(), s.http())
		if exists(m.path(resolverDir + "/light.env")) { // which only a machine with BIND or Knot Resolver has
			if err := write(s.dir(), "light.env", fmt.Appendf(nil, "LISTEN=%s:53\n", s.lightHost())); err != nil {
				return err
			}
		}
	}
	if s.kind == Light {
		if err := write(s.dir(), "kresd.lua", s.file(deploy.LightKresd)); err != nil {
			return err
		}
	}
	bind := bindFile(all)
	return errors.Join(write(s.dir(), "resolver.env", settings), write(s.dir(), "unbound.conf", s.file(s.kind.unbound)),
		write(resolverDir, "bind.conf", bind), write(resolverDir, "bind-view.conf", deploy.BINDView(bind)))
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

// apexOfSnapshot fetches the whole zone only if no server proves its apex, as none of version 6 can.
func apexOfSnapshot(ctx context.Context, c *client.Client) (snapshot.Name, error) {
	if apex, err := resolver.ProveApex(ctx, c); err == nil {
		return apex, nil
	}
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
