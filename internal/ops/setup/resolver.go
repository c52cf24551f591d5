package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/deploy"
	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

const (
	guardFile              = resolverDir + "/guard.toml"
	guardUnit, anchorsUnit = "halden-guard", "halden-anchors"
	resolvconfUnit         = "unbound-resolvconf"
)

// ResolverOptions say how to set up one zone. The last four are for the whole machine.
type ResolverOptions struct {
	Trust    Trust
	ZoneName string        // if empty, it is taken from the log
	Every    time.Duration // unless it is 0, a whole copy polls
	ZoneOptions

	Server  string   // the name of one of [DNSServers]; if empty, as before, or the only one that is installed
	User    string   // the DNS server's; if empty, as before
	Pass    []string // the addresses of its forwarders and primaries; if nil, as before
	Observe bool
}

func (m Machine) check(o ResolverOptions) error {
	for _, text := range o.Pass {
		_, notAddress := netip.ParseAddr(text)
		if _, notPrefix := netip.ParsePrefix(text); notAddress != nil && notPrefix != nil {
			return fmt.Errorf("--pass takes an address such as 192.0.2.53, or a network such as 2001:db8::/64, not %q", text)
		}
	}
	if runtime.GOOS != "linux" && !o.SignLocally {
		return errors.New("the guard needs Linux: give --sign-locally")
	}
	for _, program := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(program); err != nil && m.Root == "" && !o.SignLocally {
			return fmt.Errorf("the guard needs the packages iproute2 and nftables: %w", err)
		}
	}
	return resolver.CheckEvery(o.Every, resolver.DefaultMaxAge)
}

// Resolver starts "halden resolver" for the zone of one log. Once that is verified, it puts the guard on the way out of the
// machine's DNS server, and gives that server the zone's keys as a trust anchor. The machine's other zones stay.
func (m Machine) Resolver(ctx context.Context, o ResolverOptions) error {
	if err := m.check(o); err != nil {
		return err
	}
	roster, c, err := o.Trust.client(ctx)
	if err != nil {
		return err
	}
	offline := m.Root != "" && o.ZoneName != ""
	apex, keys, err := zoneOf(ctx, c, o.ZoneName, offline)
	if err != nil {
		return err
	}
	if c.Roster().IsClosed(time.Now()) {
		return fmt.Errorf("the registry closed that log at %s", c.Roster().ClosesAt().Format(time.RFC3339))
	}
	var pins resolver.Pins
	if !offline {
		pins = lookUpPins(ctx, o.Trust.Servers)
	}
	return m.withPlan(func(p *plan) error {
		zonesBefore := slices.Clone(p.Zones)
		z, err := p.place(roster.ID(), apex)
		if err != nil {
			return err
		}
		if err := m.choose(p, z, o); err != nil {
			return err
		}
		if err := m.checkFindable(o.Trust.Servers, pins, p); err != nil {
			return err
		}
		if err := m.pinForReader(filepath.Join(z.dir(), "roster.txt"), roster); err != nil {
			return err
		}
		parentIsUnheard, err := m.anchor(ctx, z, apex, keys)
		if err != nil {
			return err
		}
		point := m.restorePointFor(zonesBefore, *z, p.server())
		noting := m
		noting.replaced = point.files
		err = noting.startZone(ctx, p, *z, o, pins)
		if err == nil {
			err = noting.takeOver(ctx, p, *z, apex, point)
		}
		if err == nil && parentIsUnheard {
			err = z.checkParentLate(ctx, keys)
		}
		if err != nil {
			return m.goBack(point, *z, p.server(), err)
		}
		m.sayDone(p, *z)
		return nil
	})
}

// takeOver has the DNS server take the plan's zones from their logs, and sees that it resolves what it did before.
func (m Machine) takeOver(ctx context.Context, p *plan, z zonePlan, apex snapshot.Name, point *restorePoint) error {
	names := m.resolvingNames(ctx, apex)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := m.configureServer(p); err != nil {
		return err
	}
	if err := m.writePlan(p); err != nil {
		return err
	}
	point.hasSwitched = true
	if err := m.switchOver(p); err != nil {
		return err
	}
	if err := m.confirm(ctx, p, z); err != nil {
		return err
	}
	return checkStillResolves(ctx, p.server(), names)
}

// choose puts the options into the plan.
func (m Machine) choose(p *plan, z *zonePlan, o ResolverOptions) error {
	if err := p.checkMayObserve(*z, o); err != nil {
		return err
	}
	old := *z
	z.ZoneOptions = o.ZoneOptions
	z.Closed = false
	z.hasOpenPort = false
	if old.SignLocally != z.SignLocally || old.Closed {
		z.Anchors = nil
	}
	p.User, p.Observe = cmp.Or(o.User, p.User), o.Observe
	if o.Pass != nil {
		p.Pass = o.Pass
	}
	if err := m.chooseServer(p, o.Server); err != nil {
		return err
	}
	if z.SignLocally && (p.Server != "unbound" && p.Server != "" || z.Name == ".") {
		return errors.New("--sign-locally is for Unbound, and a zone other than the root: docs/local-signing.md has the steps for the rest")
	}
	if p.Observe && slices.ContainsFunc(p.Zones, func(z zonePlan) bool { return z.SignLocally }) {
		return errors.New("--observe is for the guard, and this machine signs a zone locally")
	}
	return errors.Join(m.checkKeepsPolicy(old, *z), m.checkNoEarlierViews(p), m.checkNoCopy(p, *z))
}

// checkMayObserve refuses to end the protection of another zone, for one guard serves them all.
func (p *plan) checkMayObserve(z zonePlan, o ResolverOptions) error {
	if !o.Observe || p.Observe {
		return nil
	}
	for _, other := range p.Zones {
		if other.Name != z.Name && !other.Closed && !other.SignLocally {
			return fmt.Errorf("--observe is for the whole machine, and would end the protection of %s: leave it out, or observe on another machine", other.Name)
		}
	}
	return nil
}

// zoneOf returns the apex of the log's zone, and unless the machine is offline its keys.
func zoneOf(ctx context.Context, c *client.Client, given string, offline bool) (apex snapshot.Name, keys keySet, err error) {
	if given != "" {
		if apex, err = zone.ParseName(given); err != nil || offline {
			return apex, keys, err
		}
	}
	proved, records, err := resolver.ProveApex(ctx, c)
	if err != nil {
		return "", keys, fmt.Errorf("no server shows which zone the log has; check --server: %w", err)
	}
	if given != "" && proved != apex {
		return "", keys, fmt.Errorf("the log has the zone %v, and not %v", proved, apex)
	}
	var rrs []dns.RR
	for _, r := range records {
		if rr, err := zone.RR(proved, r); err == nil {
			rrs = append(rrs, rr)
		}
	}
	return proved, keySetIn(rrs), nil
}

// anchor gives a zone its first trust anchors. Later ones are for [Machine.KeepAnchors] to judge.
// It reports whether the DNS server could not say what the zone's parent lists, which must then be asked again.
func (m Machine) anchor(ctx context.Context, z *zonePlan, apex snapshot.Name, keys keySet) (parentIsUnheard bool, err error) {
	switch {
	case z.SignLocally:
		key, err := m.localKey(*z)
		if err == nil {
			z.Anchors = []deploy.Anchor{anchorOf(key.Anchor(apex).ToDS(dns.SHA256))}
		}
		return false, err
	case z.Name == "." || len(z.Anchors) > 0:
		return false, nil
	}
	var parent parentsWord
	if m.Root == "" {
		parent = askParent(ctx, z.Name)
	}
	if parent.secure && len(keys.keys) == 0 && isDenied(ctx, z.Name) {
		return false, fmt.Errorf("%s is unsigned, and its signed parent does not delegate it, so your resolver would refuse every answer: have the zone signed and give --island, or give --sign-locally", z.Name)
	}
	z.Anchors, err = z.anchorsUnder(parent, keys)
	z.Unsigned = m.Root == "" && len(keys.keys) == 0
	return parent.failure != nil && len(z.Anchors) > 0 && !z.Island, err
}

// anchorsUnder returns the zone's first anchors, unless its parent contradicts the log or the operator.
func (z zonePlan) anchorsUnder(parent parentsWord, keys keySet) ([]deploy.Anchor, error) {
	if parent.secure && len(parent.listed) == 0 && len(keys.keys) > 0 && !z.Island {
		return nil, fmt.Errorf("%s is signed, but its parent has no DS record for it: if you expect that, give --island", z.Name)
	}
	anchors, err := firstAnchors(keys, parent)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; tell the authority", z.Name, err)
	}
	return anchors, nil
}

// checkParentLate is for a DNS server that did not run before, or could not reach the parent.
func (z zonePlan) checkParentLate(ctx context.Context, keys keySet) error {
	var parent parentsWord
	err := persistently(ctx, func() error {
		parent = askParent(ctx, z.Name)
		return parent.failure
	})
	if err != nil {
		return fmt.Errorf("nothing shows that the parent of %s lists the keys in the log: %w\nTry \"dig @127.0.0.1 %[1]s DS\". If the parent has no DS record for the zone, give --island", z.Name, err)
	}
	_, err = z.anchorsUnder(parent, keys)
	return err
}

// localKey makes the zone's key for local signing, unless it has one.
func (m Machine) localKey(z zonePlan) (*localsign.Key, error) {
	path := m.path(z.dir() + "/local.key")
	if !exists(path) {
		if err := config.WritePrivate(path, localsign.NewKey()); err != nil {
			return nil, err
		}
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return localsign.ParseKey(text)
}

// settings returns the file of variables for a zone's units.
func (z zonePlan) settings(o ResolverOptions, pins resolver.Pins) []byte {
	text := fmt.Appendf(nil, "SERVERS=%s\n", strings.Join(o.Trust.Servers, ","))
	if len(pins) > 0 {
		text = fmt.Appendf(text, "%s=%v\n", resolver.PinsVariable, pins)
	}
	if o.Every != 0 {
		text = fmt.Appendf(text, "EVERY=%v\n", o.Every)
	}
	if z.FallBack {
		text = fmt.Appendf(text, "OPTIONS=--on-stale=dnssec\n")
	} else if z.SignLocally {
		text = fmt.Appendf(text, "OPTIONS=--sign-with=/run/credentials/%s.service/local.key\n", z.unit())
	}
	if z.Instance != "" || z.SignLocally {
		text = fmt.Appendf(text, "LISTEN=%s\nHTTP=%s\n", z.address(), z.http())
	}
	return text
}

// startZone starts a zone's "halden resolver", and waits until that has verified the zone.
func (m Machine) startZone(ctx context.Context, p *plan, z zonePlan, o ResolverOptions, pins resolver.Pins) error {
	if _, err := m.put(fileSet{z.dir() + "/resolver.env": z.settings(o, pins)}); err != nil {
		return err
	}
	// For BIND and Knot Resolver, earlier releases had a light resolver listen elsewhere.
	for _, other := range p.Zones {
		moved, err := m.put(fileSet{other.dir() + "/light.env": nil})
		if err == nil && len(moved) > 0 {
			err = m.run("systemctl", "try-restart", other.unitOf("light"))
		}
		if err != nil {
			return err
		}
	}
	err := m.runAll(
		[]string{"systemd-sysusers"}, // the package makes the users of the resolver and the guard, but an archive cannot
		[]string{"systemctl", "disable", z.unitOf("resolver"), z.unitOf("light")},
	)
	if err != nil {
		return err
	}
	if z.Instance != "" {
		m.say("This machine now has %d zones. Watch this one at %s.", len(p.Zones), z.readyz())
	}
	err = m.start(ctx, strings.TrimPrefix(z.unit(), "halden-"), z.readyz(), "serving", "the zone is verified")
	if err == nil && m.Root == "" && resolver.IsUndecided(ctx, z.address(), z.Name) {
		m.say("This zone is unsigned or uses opt-out, so a light resolver gives SERVFAIL for names that do not exist. For NXDOMAIN, leave out --light.")
	}
	return err
}

// guardConfig has no zone if the machine needs no guard.
func (p *plan) guardConfig() guard.Config {
	s := p.server()
	if p.Server == "" {
		s = DNSServers[0]
	}
	c := guard.Config{
		User: cmp.Or(p.User, s.user), Resolver: resolverAddress, Pass: p.Pass, Observe: p.Observe, HTTP: guard.DefaultHTTP,
		Flush: []string{"systemctl", "try-restart", "--no-block", s.unit},
	}
	var closed []guard.Zone
	for _, z := range p.Zones {
		guarded := guard.Zone{Name: z.Name, Server: z.address(), Island: z.Island || z.Unsigned}
		if !z.SignLocally && z.Closed {
			closed = append(closed, guarded)
		} else if !z.SignLocally {
			c.Zones = append(c.Zones, guarded)
		}
	}
	if c.Zones == nil && closed != nil { // a guard needs a zone, and one that observes stands in nobody's way
		c.Zones, c.Observe = closed, true
	}
	return c
}

// switchOver starts the guard for the plan, and restarts the DNS server behind it.
func (m Machine) switchOver(p *plan) error {
	if slices.ContainsFunc(p.Zones, func(z zonePlan) bool { return z.Name == "." }) && p.Server == "unbound" && !p.Observe {
		// That service would have Unbound forward every question. Only Debian has it.
		_ = m.run("systemctl", "disable", "--now", resolvconfUnit)
	}
	c := p.guardConfig()
	if len(c.Zones) == 0 {
		return errors.Join(m.removeGuard(), m.putDropIn(p.server(), nil), m.runAll(
			[]string{"systemctl", "restart", p.server().unit},
			[]string{"systemctl", "enable", anchorsUnit}, // which waits for the log to close
			[]string{"systemctl", "restart", anchorsUnit},
		))
	}
	if err := m.writeTOML(guardFile, c); err != nil {
		return err
	}
	if err := m.putDropIn(p.server(), []byte(deploy.GuardedUnit)); err != nil {
		return err
	}
	return m.runAll(
		[]string{"systemctl", "enable", guardUnit, anchorsUnit},
		[]string{"systemctl", "restart", guardUnit},
		[]string{"systemctl", "restart", p.server().unit},
		[]string{"systemctl", "restart", anchorsUnit},
	)
}

// putDropIn gives the DNS server's unit a drop-in, or for nil takes that away.
func (m Machine) putDropIn(s DNSServer, text []byte) error {
	if s.unit == "" {
		return nil
	}
	if text != nil {
		if err := m.makeDir(m.path(filepath.Dir(s.dropIn()))); err != nil {
			return err
		}
	}
	if _, err := m.put(fileSet{s.dropIn(): text}); err != nil {
		return err
	}
	return m.run("systemctl", "daemon-reload")
}

// confirm waits until the zone's /readyz shows that all works.
func (m Machine) confirm(ctx context.Context, p *plan, z zonePlan) error {
	if m.Root != "" {
		return nil
	}
	if p.Observe {
		if err := m.await(ctx, "http://"+guard.DefaultHTTP+"/metrics", "#"); err != nil {
			return fmt.Errorf("%w\nIts log may say why: journalctl -u %s", err, guardUnit)
		}
		return nil
	}
	// The zone's own /readyz may still go by the guard that ran before.
	if !z.SignLocally {
		if err := m.await(ctx, "http://"+guard.DefaultHTTP+"/readyz?zone="+url.QueryEscape(z.Name), "guarding"); err != nil {
			return err
		}
	}
	return m.await(ctx, z.readyz(), "serving")
}

func (m Machine) sayDone(p *plan, z zonePlan) {
	switch {
	case m.Root != "" && p.Server == "":
		m.say("No DNS server is installed there. The files for each are in %s, and %s is for Unbound.", resolverDir, guardFile)
	case m.Root != "" && z.SignLocally:
	case m.Root != "":
		m.say("Then run: systemctl enable --now %s %s", guardUnit, anchorsUnit)
	case p.Observe:
		m.say("The guard changes no answer, and protects nothing. It logs each reply that differs from the log: journalctl -fu %s", guardUnit)
	default:
		m.say("%s now takes the zone %q from the log, and from nowhere else. To undo that, run: halden setup resolver --undo", p.server().Title, z.Name)
	}
}

func (m Machine) removeGuard() error {
	if !exists(m.path(guardFile)) {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := m.runAll([]string{"systemctl", "disable", "--now", guardUnit}, []string{self, "guard", "remove"}); err != nil {
		return err
	}
	_, err = m.put(fileSet{guardFile: nil})
	return err
}

// UndoResolver gives the DNS server back one zone, or if no name is given all of them. Rosters and data folders stay.
func (m Machine) UndoResolver(zoneName string) error {
	return m.withPlan(func(p *plan) error { return m.undo(p, zoneName) })
}

// undo writes the plan last, so that a run that was cut short can be repeated.
func (m Machine) undo(p *plan, zoneName string) (err error) {
	dropped, kept := p.Zones, []zonePlan(nil)
	if zoneName != "" {
		apex, err := zone.ParseName(zoneName)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(p.Zones, func(z zonePlan) bool { return z.Name == apex.String() })
		if i < 0 {
			return fmt.Errorf("this machine does not have the zone %v", apex)
		}
		dropped, kept = p.Zones[i:i+1], slices.Concat(p.Zones[:i], p.Zones[i+1:])
	}
	switch {
	case len(dropped) == 0:
		m.say("This machine takes no zone from a log.")
		return nil
	case !exists(m.path(planFile)):
		return errors.New("an earlier release set this machine up: take its files out of the DNS server's configuration, and disable its units")
	case len(kept) > 0:
		p.Zones = kept
		if err = m.configureServer(p); err == nil {
			err = m.switchOver(p)
		}
	default:
		err = m.release(p.server())
		p = new(plan)
	}
	if err != nil {
		return err
	}
	for _, z := range dropped {
		if err := m.run("systemctl", "disable", "--now", z.unitOf("resolver"), z.unitOf("light")); err != nil {
			return err
		}
		m.say("The zone %q comes from its own servers again. Its roster stays in %s.", z.Name, z.dir())
	}
	return m.writePlan(p)
}

// release takes all of Halden out of the DNS server's way.
func (m Machine) release(s DNSServer) error {
	isRunning := m.isRunning(s.unit)
	if err := m.releaseServer(s, isRunning); err != nil {
		return err
	}
	if err := errors.Join(m.run("systemctl", "disable", "--now", anchorsUnit), m.removeGuard(), m.putDropIn(s, nil)); err != nil {
		return err
	}
	// One that waits for the guard has yet to read its configuration, and goes on by itself.
	if !isRunning && !m.isRunning(s.unit) {
		return nil
	}
	return m.run("systemctl", "restart", s.unit)
}
