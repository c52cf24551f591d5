package resolver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"halden.example/halden/client"
)

// PinsVariable is the variable of the environment that holds [Pins].
const PinsVariable = "HALDEN_PINS"

// Pins are the addresses of servers whose names lie in a zone of this machine, by those names in lower case.
// The machine cannot look such a name up until it has reached a server.
type Pins map[string][]netip.Addr

// ParsePins reads what [Pins.String] writes, such as "log.tld=192.0.2.10,log.tld=2001:db8::10".
func ParsePins(text string) (Pins, error) {
	pins := Pins{}
	for pin := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		host, value, _ := strings.Cut(strings.TrimSpace(pin), "=")
		address, err := netip.ParseAddr(value)
		if err != nil {
			return nil, fmt.Errorf("%s takes a list such as log.tld=192.0.2.10,log.tld=2001:db8::10, not %q", PinsVariable, pin)
		}
		pins[pinName(host)] = append(pins[pinName(host)], address)
	}
	return pins, nil
}

func pinName(host string) string { return strings.ToLower(strings.TrimRight(host, ".")) }

func (p Pins) String() string {
	var pins []string
	for _, host := range slices.Sorted(maps.Keys(p)) {
		for _, address := range p[host] {
			pins = append(pins, host+"="+address.String())
		}
	}
	return strings.Join(pins, ",")
}

// Together these leave a light resolver time for its proof, after a lookup that waits for that very proof, and a dead address.
const pinLookupTimeout, pinDialTimeout = time.Second, 2 * time.Second

// dial tries the addresses that the DNS has for a server, so that the server may move, and then those that are pinned.
func (p Pins) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // an address that this refuses has no pin
	pinned := p[pinName(host)]
	if len(pinned) == 0 {
		return (&net.Dialer{Timeout: 30 * time.Second}).DialContext(ctx, network, address)
	}
	lookup, cancel := context.WithTimeout(ctx, pinLookupTimeout)
	defer cancel()
	found, err := net.DefaultResolver.LookupNetIP(lookup, "ip", host)
	errs := []error{err}
	for _, ip := range slices.Concat(found[:min(len(found), 2)], pinned) {
		conn, err := (&net.Dialer{Timeout: pinDialTimeout}).DialContext(ctx, network, net.JoinHostPort(ip.Unmap().String(), port))
		if err == nil {
			return conn, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// client returns the one for a whole copy.
func (p Pins) client() *http.Client {
	transport := client.NewTransport()
	transport.DialContext = p.dial
	return &http.Client{Transport: transport}
}
