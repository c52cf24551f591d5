package guard

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os/user"
	"strconv"

	"github.com/BurntSushi/toml"

	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// The defaults of the configuration.
const (
	DefaultFile     = "/etc/halden/guard.toml"
	DefaultHTTP     = "127.0.0.1:9529"
	DefaultResolver = "127.0.0.1:53"
	// DefaultServerUser is that of the shipped units.
	DefaultServerUser = "halden-zone"
)

// A Config is the guard's file.
type Config struct {
	// User is the name or number of the DNS resolver's user. Only that user's packets are guarded.
	User string `toml:"user"`
	// ServerUser is the user of each zone's "halden resolver". Only that user and root can answer the guard.
	ServerUser string `toml:"server_user,omitempty"`
	// Resolver is the address at which the guard asks the DNS resolver for the addresses of servers.
	Resolver string `toml:"resolver,omitempty"`
	// Flush is the command that empties the DNS resolver's cache, once answers may have gone round the guard.
	Flush []string `toml:"flush"`
	// Pass has the addresses or prefixes of declared forwarders and primaries. Their answers are not checked.
	Pass []string `toml:"pass,omitempty"`
	// Observe shows what the guard would do, at no risk: it changes no answer, and reports those that differ from the log.
	// It is off because it protects nothing. Turn it on for a first trial. See journal/a-guard-on-the-way-out.md.
	Observe bool `toml:"observe,omitempty"`
	// HTTP is the address for /readyz and /metrics.
	HTTP  string `toml:"http,omitempty"`
	Zones []Zone `toml:"zone"`
}

// A Zone is one that is guarded.
type Zone struct {
	Name string `toml:"name"`
	// Server is the address of the zone's "halden resolver".
	Server string `toml:"server"`
	// Island lets a signed zone resolve although its parent has no DS record for it. It is off because the parent's key may
	// then call the zone unsigned, which only a trust anchor stops. Turn it on for such a zone alone. See
	// journal/a-guard-on-the-way-out.md.
	Island bool `toml:"island,omitempty"`
}

// ReadConfig reads and checks a file.
func ReadConfig(path string) (*Config, error) {
	text, err := userfile.Text(path, userfile.Small)
	if err != nil {
		return nil, err
	}
	c, err := parseConfig(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func parseConfig(text string) (*Config, error) {
	c := new(Config)
	read, err := toml.Decode(text, c)
	if err != nil {
		return nil, err
	}
	if unknown := read.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("there is no setting %q", unknown[0].String())
	}
	c.Resolver = cmp.Or(c.Resolver, DefaultResolver)
	c.HTTP = cmp.Or(c.HTTP, DefaultHTTP)
	return c, c.check()
}

func (c *Config) check() error {
	switch {
	case c.User == "":
		return errors.New(`name the DNS resolver's user, such as: user = "unbound"`)
	case len(c.Flush) == 0:
		return errors.New(`give the command that empties the DNS resolver's cache, such as: flush = ["systemctl", "try-restart", "--no-block", "unbound.service"]`)
	case len(c.Zones) == 0:
		return errors.New("there is no [[zone]] to guard")
	}
	if _, err := netip.ParseAddrPort(c.Resolver); err != nil {
		return fmt.Errorf("resolver takes an address such as %s, not %q", DefaultResolver, c.Resolver)
	}
	seen := map[snapshot.Name]bool{}
	for _, z := range c.Zones {
		apex, err := snapshot.ParseName(z.Name)
		if err != nil {
			return fmt.Errorf("a zone's name: %w", err)
		}
		if seen[apex] {
			return fmt.Errorf("the zone %v is there twice", apex)
		}
		seen[apex] = true
		server, err := netip.ParseAddrPort(z.Server)
		if err != nil || !server.Addr().IsLoopback() {
			return fmt.Errorf("the server of %v must be a loopback address such as 127.0.0.1:5300, not %q", apex, z.Server)
		}
	}
	_, err := c.passed()
	return err
}

// passed returns Pass as prefixes.
func (c *Config) passed() ([]netip.Prefix, error) {
	var prefixes []netip.Prefix
	for _, text := range c.Pass {
		prefix, err := netip.ParsePrefix(text)
		if address, notBare := netip.ParseAddr(text); notBare == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || prefix.Bits() == 0 {
			return nil, fmt.Errorf("pass takes addresses such as 192.0.2.53 or 2001:db8::/64, not %q", text)
		}
		prefixes = append(prefixes, prefix.Masked())
	}
	return prefixes, nil
}

// serverUID returns the number of [Config.ServerUser]. On a machine that lacks the default one, that is root's.
func (c *Config) serverUID() (uint32, error) {
	uid, err := uidOf(cmp.Or(c.ServerUser, DefaultServerUser))
	if _, lacks := errors.AsType[user.UnknownUserError](err); lacks && c.ServerUser == "" {
		return 0, nil
	}
	return uid, err
}

// uidOf returns the number of a user who is given by name or by number.
func uidOf(name string) (uint32, error) {
	if uid, err := strconv.ParseUint(name, 10, 32); err == nil {
		return uint32(uid), nil
	}
	found, err := user.Lookup(name)
	if err != nil {
		return 0, err
	}
	uid, err := strconv.ParseUint(found.Uid, 10, 32)
	return uint32(uid), err
}
