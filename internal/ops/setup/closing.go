package setup

import (
	"context"
	"time"

	"halden.example/halden/internal/dns/resolver"
)

// releaseIfClosed gives a zone whose log has closed back to the DNS server. The pinned trust anchor would fail at the zone's next rollover.
// halden-anchors has no right to remove the guard, so it only takes the zone from that. retryAt has the zones for which this has failed.
func (m Machine) releaseIfClosed(ctx context.Context, p *plan, z *zonePlan, retryAt map[string]time.Time) {
	if z.Closed || time.Now().Before(retryAt[z.Name]) || !resolver.SaysClosed(ctx, m.path(z.sockets())) {
		return
	}
	z.Closed = true
	if err := m.restartByPlan(p); err != nil {
		z.Closed, retryAt[z.Name] = false, time.Now().Add(time.Minute)
		m.say("The log of %s is closed, but the zone cannot be given back to the DNS server: %v", z.Name, err)
		return
	}
	m.say("The log of %s is closed, so the zone comes from its own servers again, under ordinary DNSSEC. To remove the rest, run: halden setup resolver --undo", z.Name)
}

// restartByPlan gives the guard and the DNS server the plan, without its closed zones. It writes the plan last, so that a run that was cut short is repeated.
func (m Machine) restartByPlan(p *plan) error {
	if err := m.writeServerFiles(p); err != nil {
		return err
	}
	if c := p.guardConfig(); len(c.Zones) > 0 {
		if err := m.writeTOML(guardFile, c); err != nil {
			return err
		}
		if err := m.run("systemctl", "try-restart", guardUnit); err != nil {
			return err
		}
	}
	if err := m.run("systemctl", "try-restart", p.server().unit); err != nil {
		return err
	}
	return m.writePlan(p)
}
