package setup

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
)

// After a restart, a machine can look up no name in its zones until it has reached a server of their logs. So their addresses are kept.

// hostOf returns "" for a server that needs no lookup.
func hostOf(server string) string {
	u, err := url.Parse(server)
	if err != nil {
		return "" // the client has refused it
	}
	host := strings.ToLower(strings.TrimSuffix(u.Hostname(), "."))
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return ""
	}
	return host
}

// lookUpPins leaves out a server that has no address now.
func lookUpPins(ctx context.Context, servers []string) resolver.Pins {
	pins := resolver.Pins{}
	for _, server := range servers {
		host := hostOf(server)
		if host == "" || pins[host] != nil {
			continue
		}
		addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		for _, address := range addresses {
			pins[host] = append(pins[host], address.Unmap())
		}
	}
	return pins
}

// checkFindable wants a server that can be found without any of the machine's zones, or two zones could wait for each other.
func (m Machine) checkFindable(servers []string, pins resolver.Pins, p *plan) error {
	var needed string
	for _, server := range servers {
		host := hostOf(server)
		i := slices.IndexFunc(p.Zones, func(z zonePlan) bool { return isWithin(host, z.Name) })
		if host == "" || i < 0 || pins[host] != nil || m.listsHost(host) {
			return nil
		}
		needed = p.Zones[i].Name
	}
	return fmt.Errorf("give at least one --server by its address, or list its name in /etc/hosts: "+
		"after a restart, this machine can look up no name in %v until it has reached a server", needed)
}

func isWithin(host, apex string) bool {
	name, badHost := zone.ParseName(host)
	above, badApex := zone.ParseName(apex)
	return badHost != nil || badApex != nil || name.Within(above)
}

func (m Machine) listsHost(host string) bool {
	hosts, _ := os.ReadFile(m.path("/etc/hosts")) // a file that cannot be read lists nobody
	for line := range strings.Lines(strings.ToLower(string(hosts))) {
		line, _, _ = strings.Cut(line, "#")
		if slices.Index(strings.Fields(line), host) > 0 {
			return true
		}
	}
	return false
}
