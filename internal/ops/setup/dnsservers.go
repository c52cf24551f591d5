package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/deploy"
	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/ops/config"
)

// A DNSServer is a stock resolver, as Debian lays it out.
type DNSServer struct {
	Name  string // of its flag
	Title string

	user   string
	unit   string            // may be a pattern
	config string            // its main file, which shows that it is installed
	copies map[string]string // where it reads some of the files of [deploy.Resolver.Files], by their names
	// Unless it reads all of those unasked, hookLine at the end of hookFile has it do so.
	hookFile, hookLine string
	included           string   // the copy that its operator may include in further places, or ""
	check              []string // a command that fails for a configuration with which it would not start; may be nil
}

// DNSServers are those that setup can switch over.
var DNSServers = []DNSServer{{
	Name: "unbound", Title: "Unbound", user: "unbound", unit: "unbound.service", config: "/etc/unbound/unbound.conf.d",
	copies: map[string]string{"unbound.conf": "/etc/unbound/unbound.conf.d/halden.conf", "unbound-last.conf": "/etc/unbound/unbound.conf.d/zz-halden.conf"},
	check:  []string{"unbound-checkconf"},
}, {
	Name: "bind", Title: "BIND", user: "bind", unit: "named.service", config: "/etc/bind/named.conf",
	copies:   map[string]string{"bind.conf": "/etc/bind/halden-zones.conf"},
	hookFile: "/etc/bind/named.conf.local", hookLine: `include "/etc/bind/halden-zones.conf";`,
	included: "/etc/bind/halden-zones.conf",
	check:    []string{"named-checkconf"},
}, {
	Name: "kresd", Title: "Knot Resolver", user: "knot-resolver", unit: "kresd@*.service", config: "/etc/knot-resolver/kresd.conf",
	hookFile: "/etc/knot-resolver/kresd.conf", hookLine: `dofile('/etc/halden/kresd.lua')`,
}, {
	Name: "pdns", Title: "PowerDNS Recursor", user: "pdns", unit: "pdns-recursor.service", config: "/etc/powerdns/recursor.conf",
	copies:   map[string]string{"pdns.conf": "/etc/powerdns/recursor.d/halden.conf"},
	hookFile: "/etc/powerdns/recursor.lua", hookLine: `dofile("/etc/halden/pdns.lua")`,
	check: []string{"pdns_recursor", "--config=check"},
}}

// dropIn returns the path of [deploy.GuardedUnit].
func (s DNSServer) dropIn() string {
	return "/etc/systemd/system/" + strings.Replace(s.unit, "*", "", 1) + ".d/halden.conf"
}

// server returns the plan's DNS server, or one with no files and no unit.
func (p *plan) server() DNSServer {
	for _, s := range DNSServers {
		if s.Name == p.Server {
			return s
		}
	}
	return DNSServer{}
}

// chooseServer gives the plan the DNS server that is named, or the one that it had, or the only one that is installed.
func (m Machine) chooseServer(p *plan, named string) error {
	var installed []string
	for _, s := range DNSServers {
		if exists(m.path(s.config)) {
			installed = append(installed, s.Name)
		}
	}
	switch {
	case named != "" && p.Server != "" && named != p.Server:
		return fmt.Errorf("this machine is set up for %s: run \"halden setup resolver --undo\" first", p.server().Title)
	case named != "":
		p.Server = named
	case p.Server != "":
	case len(installed) == 1:
		p.Server = installed[0]
	case len(installed) > 1:
		return fmt.Errorf("say which DNS server resolves on this machine: --%s", strings.Join(installed, " or --"))
	case m.Root != "":
		return nil
	default:
		return errors.New("install a resolver first: Unbound, BIND, Knot Resolver or PowerDNS Recursor")
	}
	if !slices.Contains(installed, p.Server) {
		return fmt.Errorf("there is no %s: install %s first", p.server().config, p.server().Title)
	}
	return nil
}

// checkNoEarlierViews refuses a BIND that has the file of an earlier release, into which its operator has moved other zones.
func (m Machine) checkNoEarlierViews(p *plan) error {
	const earlier = "/etc/bind/halden.conf"
	if p.Server != "bind" || !exists(m.path(earlier)) {
		return nil
	}
	return fmt.Errorf("%s is of an earlier release: move your own zones from it back to named.conf, "+
		"delete it and the lines that include it or bind-view.conf, and run this again without restarting BIND", earlier)
}

// A fileSet holds the contents of some files by their paths. Nil stands for a file that is absent.
type fileSet map[string][]byte

// put writes the files, and returns what they were.
func (m Machine) put(files fileSet) (before fileSet, err error) {
	before = fileSet{}
	for path, data := range files {
		old, err := os.ReadFile(m.path(path))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return before, err
		}
		if (old == nil) == (data == nil) && slices.Equal(old, data) {
			continue
		}
		before[path] = old
		if _, noted := m.replaced[path]; !noted && m.replaced != nil {
			m.replaced[path] = old
		}
		switch {
		case data == nil:
			err = os.Remove(m.path(path))
		case old != nil && !strings.Contains(path, "halden"): // the operator's own
			err = config.Rewrite(m.path(path), data)
		default:
			err = config.WritePublic(m.path(path), data)
		}
		if err != nil {
			return before, err
		}
	}
	return before, nil
}

// serverFiles returns the files that follow from the plan: those for all four DNS servers, and the copies for the machine's.
func (p *plan) serverFiles() fileSet {
	r := deploy.Resolver{AnyAddress: guard.StubAddress}
	for _, z := range p.Zones {
		if p.Observe {
			break
		}
		if z.Closed {
			continue
		}
		zone := deploy.Zone{Name: z.Name, Light: z.Light, Uncached: z.Light || z.Island, Deep: dns.CountLabel(z.Name) > 1, Anchors: z.Anchors}
		if z.SignLocally {
			zone.SignerPort = z.port()
		} else if z.Name != "." && !z.FallBack {
			zone.Stub = guard.StubAddress
		}
		r.Zones = append(r.Zones, zone)
	}
	byName := r.Files()
	files := fileSet{}
	for name, data := range byName {
		files[filepath.Join(resolverDir, name)] = data
	}
	for name, path := range p.server().copies {
		files[path] = byName[name]
	}
	return files
}

// configureServer gives the DNS server the plan's files, or if it would not start with those, changes nothing.
func (m Machine) configureServer(p *plan) error {
	files := p.serverFiles()
	m.retireEarlierFiles(p, files)
	s := p.server()
	if s.hookFile != "" && !m.isHooked(s) {
		text, err := os.ReadFile(m.path(s.hookFile))
		if err != nil {
			return err
		}
		files[s.hookFile] = []byte(strings.TrimSuffix(string(text), "\n") + "\n" + s.hookLine + "\n")
	}
	if err := m.setBINDOptions(s, p.Zones, files); err != nil {
		return err
	}
	return m.putChecked(s, files)
}

// putChecked writes a DNS server's files, or if it would not start with those, changes nothing.
func (m Machine) putChecked(s DNSServer, files fileSet) error {
	before, err := m.put(files)
	if err == nil && s.check != nil {
		err = m.run(s.check...)
	}
	if err != nil {
		_, undoing := m.put(before)
		return errors.Join(fmt.Errorf("%s is left as it was: %w", s.Title, err), undoing)
	}
	return nil
}

// retireEarlierFiles adds the files that earlier releases wrote for each further zone. Those that an operator may include stay, and are empty.
func (m Machine) retireEarlierFiles(p *plan, files fileSet) {
	for _, z := range p.Zones {
		if z.Instance == "" {
			continue
		}
		files["/etc/unbound/unbound.conf.d/halden-"+z.Instance+".conf"] = nil
		for _, name := range []string{"/unbound.conf", "/kresd.lua"} {
			if exists(m.path(z.dir() + name)) {
				files[z.dir()+name] = []byte("\n")
			}
		}
	}
	files[resolverDir+"/bind-view.conf"] = nil
}

// hookedFiles returns the files beside the server's hookFile that have its hookLine, where its operator may have moved that.
func (m Machine) hookedFiles(s DNSServer) fileSet {
	files := fileSet{}
	dir := filepath.Dir(s.hookFile)
	entries, _ := os.ReadDir(m.path(dir)) // a folder that cannot be read has no such file
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		file, err := os.Stat(m.path(path)) // which follows a link
		if err != nil || !file.Mode().IsRegular() {
			continue
		}
		text, _ := os.ReadFile(m.path(path))
		if slices.ContainsFunc(strings.Split(string(text), "\n"), s.beginsWithHook) {
			files[path] = text
		}
	}
	return files
}

func (s DNSServer) isHook(line string) bool { return strings.TrimSpace(line) == s.hookLine }

func (s DNSServer) beginsWithHook(line string) bool {
	return strings.HasPrefix(strings.TrimSpace(line), s.hookLine)
}

func (m Machine) isHooked(s DNSServer) bool { return len(m.hookedFiles(s)) > 0 }

// releaseServer takes Halden out of the DNS server's configuration. A file that an operator may still include stays, with no zone.
// It changes nothing if the server runs, and would not start again.
func (m Machine) releaseServer(s DNSServer, isRunning bool) error {
	files := new(plan).serverFiles()
	for name, path := range s.copies {
		files[path] = nil
		if path == s.included && exists(m.path(path)) {
			files[path] = files[filepath.Join(resolverDir, name)]
		}
	}
	if s.hookFile != "" {
		for path, text := range m.hookedFiles(s) {
			files[path] = []byte(strings.Join(slices.DeleteFunc(strings.Split(string(text), "\n"), s.isHook), "\n"))
		}
	}
	if err := m.setBINDOptions(s, nil, files); err != nil {
		return err
	}
	unlessStopped := s
	if !isRunning {
		unlessStopped.check = nil // its package may be gone
	}
	if err := m.putChecked(unlessStopped, files); err != nil {
		return err
	}
	if files[s.included] == nil {
		return nil
	}
	// Only the server's own check can tell that nothing includes the file.
	if m.Root != "" || m.putChecked(s, fileSet{s.included: nil}) != nil {
		m.say("%s stays, with no zone, since the configuration of %s may still include it.", s.included, s.Title)
	}
	return nil
}
