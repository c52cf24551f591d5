package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/BurntSushi/toml"

	"halden.example/halden/cosign"
	"halden.example/halden/deploy"
	"halden.example/halden/snapshot"
)

// A machine's first zone has the plain units, and its files in resolverDir. Each further
// one has an instance of the units that deploy/templates makes, a folder in zonesDir, and the next ports.

const (
	resolverDir = "/etc/halden" // as halden-resolver.service has it
	zonesDir    = resolverDir + "/zones"
	planFile    = resolverDir + "/resolver.toml"
	maxZones    = 100
)

// A plan is all that setup has been told of a resolver's machine. The files of the guard and of the DNS server follow from it.
type plan struct {
	Server  string     `toml:"server"`  // the name of one of [DNSServers], or "" if the operator includes the files by hand
	User    string     `toml:"user"`    // the DNS server's, unless that is Debian's
	Pass    []string   `toml:"pass"`    // the addresses of its forwarders and primaries
	Observe bool       `toml:"observe"` // no answer is changed
	Zones   []zonePlan `toml:"zone"`
}

// A zonePlan is the place of one zone on the machine.
type zonePlan struct {
	Name     string `toml:"name"`
	Instance string `toml:"instance"` // of its units; "" for the first
	Index    int    `toml:"index"`    // is added to each port of the first
	Roster   string `toml:"roster"`   // the id of the one that is pinned
	ZoneOptions
	Closed   bool            `toml:"closed,omitempty"`   // its log is, so the DNS server and the guard leave it alone
	Unsigned bool            `toml:"unsigned,omitempty"` // it was when last seen, so its parent may rightly deny its DS record once it has keys
	Anchors  []deploy.Anchor `toml:"anchor"`             // none for the root, whose anchor is the DNS server's own, nor for an unsigned zone

	hasOpenPort bool // it is signed locally, but its resolver still listens where release 0.8.0 had it
}

// ZoneOptions are an operator's choices for one zone.
type ZoneOptions struct {
	Light       bool `toml:"light"`        // "halden resolver" holds no copy
	Island      bool `toml:"island"`       // the zone is signed, but its parent has no DS record for it
	FallBack    bool `toml:"fall_back"`    // ordinary DNSSEC takes over once the log is stale
	SignLocally bool `toml:"sign_locally"` // in place of the guard
}

func (z zonePlan) dir() string {
	if z.Instance == "" {
		return resolverDir
	}
	return filepath.Join(zonesDir, z.Instance)
}

// unitOf returns the zone's instance of a unit.
func (z zonePlan) unitOf(role string) string {
	return strings.TrimSuffix("halden-"+role+"@"+z.Instance, "@")
}

func (z zonePlan) unit() string {
	if z.Light {
		return z.unitOf("light")
	}
	return z.unitOf("resolver")
}

// port is a privileged one where no guard keeps other accounts from answering in Halden's place.
func (z zonePlan) port() int {
	if z.SignLocally && !z.hasOpenPort {
		return 200 + z.Index
	}
	return 5300 + z.Index
}

func (z zonePlan) address() string { return fmt.Sprint("127.0.0.1:", z.port()) }
func (z zonePlan) http() string    { return fmt.Sprint("127.0.0.1:", 9530+z.Index) }
func (z zonePlan) readyz() string  { return "http://" + z.http() + "/readyz" }

// sockets returns the folder that the zone's unit, whole or light, has for them.
func (z zonePlan) sockets() string { return "/run/" + z.unitOf("resolver") }

// withPlan calls change while no other program that keeps the plan does.
func (m Machine) withPlan(change func(*plan) error) error { return m.withLock(syscall.LOCK_EX, change) }

// unlessBusy is like [Machine.withPlan], but does nothing while setup runs, which may be waiting for this program to stop.
func (m Machine) unlessBusy(change func(*plan) error) error {
	err := m.withLock(syscall.LOCK_EX|syscall.LOCK_NB, change)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil
	}
	return err
}

func (m Machine) withLock(how int, change func(*plan) error) error {
	folder, err := os.Open(m.path(resolverDir))
	if errors.Is(err, fs.ErrNotExist) {
		return change(new(plan)) // no keeper of anchors runs yet
	} else if err != nil {
		return err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), how); err != nil {
		return err
	}
	p, err := m.readPlan()
	if err != nil {
		return err
	}
	return change(p)
}

func (m Machine) readPlan() (*plan, error) {
	p := new(plan)
	_, err := toml.DecodeFile(m.path(planFile), p)
	if errors.Is(err, fs.ErrNotExist) {
		p.Zones, err = m.earlierZones()
		return p, err
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", planFile, err)
	}
	for i, z := range p.Zones {
		p.Zones[i].hasOpenPort = z.SignLocally && !m.listensAtItsPort(z)
	}
	return p, nil
}

// listensAtItsPort goes by the file that the zone's unit reads.
func (m Machine) listensAtItsPort(z zonePlan) bool {
	settings, _ := os.ReadFile(m.path(z.dir() + "/resolver.env")) // without it the unit listens nowhere
	return strings.Contains(string(settings), z.address())
}

func (m Machine) writePlan(p *plan) error { return m.writeTOML(planFile, p) }

func (m Machine) writeTOML(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	const header = "# Written by \"halden setup resolver\", which replaces any edit.\n"
	_, err = m.put(fileSet{path: append([]byte(header), text...)})
	return err
}

// Earlier releases kept no plan. What a zone was is in the file that they wrote for Unbound.
var (
	zoneInFile = regexp.MustCompile(`(?m)^\s*name: "(.*)"$`)
	portInFile = regexp.MustCompile(`127\.0\.0\.1@53(\d\d)`)
)

func (m Machine) earlierZones() (zones []zonePlan, err error) {
	instances := []string{""}
	further, _ := fs.Glob(os.DirFS(m.path(zonesDir)), "*/unbound.conf") // the pattern is well-formed
	for _, file := range further {
		instances = append(instances, filepath.Dir(file))
	}
	for _, instance := range instances {
		z := zonePlan{Instance: instance}
		file, _ := os.ReadFile(m.path(z.dir() + "/unbound.conf")) // without it, no run of setup was finished
		name, port := zoneInFile.FindSubmatch(file), portInFile.FindSubmatch(file)
		if name == nil || port == nil {
			continue
		}
		data, err := os.ReadFile(m.path(z.dir() + "/roster.txt"))
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		roster, err := cosign.PeekRoster(data)
		if err != nil {
			return nil, fmt.Errorf("%s/roster.txt: %w", z.dir(), err)
		}
		z.Name, z.Roster = string(name[1]), roster.ID().String()
		z.Index, _ = strconv.Atoi(string(port[1]))
		z.Light = strings.Contains(string(file), `"halden resolver --light"`)
		zones = append(zones, z)
	}
	return zones, nil
}

var plainInstance = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,99}$`)

// place returns the zone that has this name or this roster, or else adds one.
func (p *plan) place(roster cosign.Hash, apex snapshot.Name) (*zonePlan, error) {
	i := slices.IndexFunc(p.Zones, func(z zonePlan) bool { return z.Name == apex.String() })
	if i < 0 {
		i = slices.IndexFunc(p.Zones, func(z zonePlan) bool { return z.Roster == roster.String() })
	}
	if i < 0 {
		var z zonePlan
		if len(p.Zones) > 0 {
			z.Instance, z.Index = instanceFor(apex), 1
		}
		for slices.ContainsFunc(p.Zones, func(other zonePlan) bool { return other.Index == z.Index }) {
			z.Index++
		}
		if z.Index >= maxZones {
			return nil, fmt.Errorf("a machine can have %d zones", maxZones)
		}
		i = len(p.Zones)
		p.Zones = append(p.Zones, z)
	}
	z := &p.Zones[i]
	if z.Name != apex.String() {
		z.Anchors = nil
	}
	z.Name, z.Roster = apex.String(), roster.String()
	return z, nil
}

func instanceFor(apex snapshot.Name) string {
	switch name := strings.TrimSuffix(apex.String(), "."); {
	case name == "":
		return "_root"
	case plainInstance.MatchString(name):
		return name
	}
	return fmt.Sprintf("_%.8x", sha256.Sum256([]byte(apex)))
}
