package setup

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"halden.example/halden/internal/node/archive"
	"halden.example/halden/internal/ops/config"
)

// Archive starts "halden archive" at a TCP address, and waits until that is copying the log.
func (m Machine) Archive(ctx context.Context, trust Trust, address string, outside []string) error {
	if err := archive.CheckOutside(outside); err != nil {
		return err
	}
	own, err := ownAddress(address)
	if err != nil {
		return err
	}
	roster, _, err := trust.client(ctx)
	if err != nil {
		return err
	}
	if err := archive.CheckRoster(roster); err != nil {
		return err
	}
	if err := m.pinForReader(resolverDir+"/archive-roster.txt", roster); err != nil {
		return err
	}
	settings := fmt.Appendf(nil, "SERVERS=%s\nHTTP=%s\nC2SP_WITNESSES=%s\n", strings.Join(trust.Servers, ","), address, strings.Join(outside, ","))
	if err := config.WritePublic(filepath.Join(m.path(resolverDir), "archive.env"), settings); err != nil {
		return err
	}
	return m.start(ctx, "archive", fmt.Sprintf("http://%v/readyz", own), "serving", "catching up")
}

// ownAddress returns where this machine reaches a service without privileges that listens at address.
func ownAddress(address string) (netip.AddrPort, error) {
	host, port, _ := net.SplitHostPort(address) // without a port, the next line fails
	own, err := netip.ParseAddrPort(net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil || own.Port() < 1024 {
		return own, fmt.Errorf("--http takes an address such as :7481 or 127.0.0.1:7481, with a port from 1024 up, not %q", address)
	}
	return own, nil
}
