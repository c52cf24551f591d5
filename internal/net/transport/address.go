package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

const (
	// resolveEvery bounds the lookups for one peer, however often it announces a new name.
	resolveEvery = 10 * time.Second
	// A peer that was followed to another address is sought at its own after this much
	// silence, which is longer than one behind a NAT leaves between two packets.
	followFor = keepAlive + 2*sweepEvery
)

func (p *peer) locate(address string, now time.Time) {
	if address != p.announced {
		p.announced, p.addresses, p.followed = address, nil, false
		p.seekAtHome(now)
	}
}

// seekAtHome turns to the address that the peer has announced, unless that is a host
// name. One that has fallen silent elsewhere may have restarted, and be waiting there.
func (p *peer) seekAtHome(now time.Time) {
	addr, err := netip.ParseAddrPort(p.announced)
	p.named = err != nil && p.announced != ""
	if err == nil {
		p.addresses = []netip.AddrPort{unmap(addr)}
		p.goHome(unmap(addr), now)
	}
}

// goHome moves to an announced address. If the peer has just spoken from another, it
// may be behind a NAT, so it is asked there at once.
func (p *peer) goHome(addr netip.AddrPort, now time.Time) {
	p.followed = false
	p.moveTo(route{remote: addr}, now)
	if p.heardFrom.remote != addr && now.Sub(p.heard) < followFor {
		p.ping(p.heardFrom, forPath, now)
	}
}

// mayHaveLeft reports whether the peer has been silent for so long that its name counts for more than its last address.
func (p *peer) mayHaveLeft(now time.Time) bool {
	if p.followed {
		return now.Sub(p.heard) >= followFor
	}
	return now.Sub(p.heard) >= resolveEvery
}

// resolve looks up the peer's host name, if it has one.
func (p *peer) resolve(now time.Time) {
	if !p.named || now.Sub(p.resolved) < resolveEvery {
		return
	}
	p.resolved = now
	address := p.announced
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), resolveEvery)
		defer cancel()
		all, err := routable(ctx, address, p.t.socket.local(0))
		if err != nil {
			p.t.warn("cannot find a peer's address", "peer", p.name, "error", err)
			return
		}
		p.use(func(p *peer) {
			if p.announced != address {
				return
			}
			now := time.Now()
			p.addresses = all
			if !slices.Contains(all, p.addr) && p.mayHaveLeft(now) {
				p.goHome(all[0], now)
			}
		})
	}()
}

// ErrNoRoute means that this machine can send to none of a node's addresses, as when it
// has only IPv6 and the node only IPv4.
var ErrNoRoute = errors.New("this machine has no route to it")

// routable returns those of the addresses of HOST:PORT to which a socket at local, which
// may be nil, can send. There is at least one, and IPv4 comes first.
func routable(ctx context.Context, address string, local *net.UDPAddr) (all []netip.AddrPort, err error) {
	host, service, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, errors.New(strconv.Quote(address) + " is not HOST:PORT")
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	for _, ip := range ips[:min(len(ips), 16)] {
		addr := netip.AddrPortFrom(ip.Unmap(), uint16(port))
		// Connecting a UDP socket looks up the route, and sends nothing.
		if c, err := net.DialUDP("udp", local, net.UDPAddrFromAddrPort(addr)); err == nil {
			all = append(all, addr)
			c.Close()
		}
	}
	if len(all) == 0 {
		return nil, ErrNoRoute
	}
	slices.SortFunc(all, netip.AddrPort.Compare)
	return all, nil
}
