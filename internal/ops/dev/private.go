package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	privateNodesFile = "private-nodes.json"
	clearZoneFile    = "private.zone"
)

// Private is what a private log has beside its replicas and witnesses.
type Private struct {
	Blinder, Oracle config.Member
	ZoneFile        string        // which the blinder follows
	SomeName        snapshot.Name // a delegation of that zone, or else its apex

	zone snapshot.Name
}

const exampleZone = `$ORIGIN example.
$TTL 3600
@           SOA  a.nic hostmaster.nic 1 3600 600 604800 60
@           NS   a.nic
a.nic       A    192.0.2.53
bakery      NS   ns.bakery
ns.bakery   A    192.0.2.1
bank        NS   ns.bakery
bank        DS   12345 13 2 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef
school.co   NS   ns.hoster.test.
`

// planPrivate returns nil unless o asks for a private log, or the folder has one. The replicas then get no more of the zone than its name.
func (n *Network) planPrivate(o Options, plan *config.Plan) (*Private, error) {
	p := &Private{ZoneFile: filepath.Join(n.Dir, clearZoneFile)}
	_, err := os.Stat(p.ZoneFile)
	isNew := errors.Is(err, fs.ErrNotExist)
	replicas, _ := config.SitesIn(n.Dir)
	switch {
	case isNew && !o.Private:
		return nil, nil
	case isNew && len(replicas) > 0:
		return nil, fmt.Errorf("%s holds a public log: choose another --dir", n.Dir)
	case isNew && o.Zone == "":
		err = os.WriteFile(p.ZoneFile, []byte(exampleZone), 0o600)
	case isNew:
		err = n.copyZone(o.Zone)
	}
	if err != nil {
		return nil, err
	}
	clear, err := zone.LoadFileSaying(p.ZoneFile, o.Say)
	if err == nil {
		p.zone, err = config.ParsePrivateZone(zone.FindApex(clear).String())
	}
	if err != nil {
		if isNew {
			os.Remove(p.ZoneFile)
		}
		return nil, err
	}
	p.SomeName = p.zone
	for name, records := range clear.All() {
		if name != p.zone && records[0].Type == dns.TypeNS {
			p.SomeName = name
			break
		}
	}
	plan.Replica.Zone = filepath.Join(n.Dir, "first.zone")
	plan.Replica.ZoneLimitMiB = uint32(min(int64(snapshot.MaxLimit)>>20, 512+int64(clear.Len()>>11))) // twice 256 bytes a name
	return p, os.WriteFile(plan.Replica.Zone, []byte(private.FirstZone(p.zone)), 0o644)
}

func (n *Network) copyZone(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return disk.WriteStream(n.lock, clearZoneFile, func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}

func (n *Network) layOutPrivate(program string) (err error) {
	p, keys := n.Private, filepath.Join(n.Dir, "pass.keys")
	if _, err := os.Stat(keys); errors.Is(err, fs.ErrNotExist) {
		if _, err := config.AddPassKey(keys); err != nil {
			return err
		}
	}
	if p.Blinder, err = n.privateMember("blinder", program); err != nil {
		return err
	}
	if p.Oracle, err = n.privateMember("oracle", program); err != nil {
		return err
	}
	p.Blinder.Data = filepath.Join(p.Blinder.Dir, "data")
	settings := &config.Blinder{
		PassKeys: keys, Roster: n.RosterFile, Token: n.TokenFile, Oracles: []string{p.Oracle.URL}, Data: p.Blinder.Data, HTTP: p.Blinder.HTTP,
		File: config.ZoneFile{Zone: p.zone.String(), Path: p.ZoneFile},
	}
	for _, replica := range n.Replicas {
		settings.Servers = append(settings.Servers, replica.URL)
	}
	oracle := &config.Oracle{PassKeys: keys, HTTP: p.Oracle.HTTP, Rates: []string{"127.0.0.0/8=100000"}} // it serves this machine alone
	return errors.Join(config.Write(p.Blinder.Config, settings), config.Write(p.Oracle.Config, oracle))
}

// privateMember keeps the port of an earlier run, if that is free.
func (n *Network) privateMember(role, program string) (m config.Member, err error) {
	m = config.Member{Role: role, Dir: filepath.Join(n.Dir, role)}
	m.Config = filepath.Join(m.Dir, role+".toml")
	var earlier struct{ HTTP string }
	if config.ReadOptional(m.Config, &earlier) == nil && earlier.HTTP != "" && n.ports.take("tcp", earlier.HTTP) == nil {
		m.HTTP = earlier.HTTP
	} else if m.HTTP, err = n.ports.pick("tcp"); err != nil {
		return m, err
	}
	m.URL, m.Argv = "http://"+m.HTTP, []string{program, role, "--config", m.Config}
	return m, config.MakeFolder(m.Dir)
}

func (p *Private) members() []config.Member {
	if p == nil {
		return nil
	}
	return []config.Member{p.Blinder, p.Oracle}
}

// AwaitLoad returns once the log shows a version of the zone, or the blinder has refused the first. p may be nil.
func (p *Private) AwaitLoad(ctx context.Context) error {
	for ; p != nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		response, err := (&http.Client{Timeout: time.Second}).Get(p.Blinder.URL + "/status")
		if err != nil {
			continue
		}
		var s blinder.Status
		err = json.NewDecoder(response.Body).Decode(&s)
		response.Body.Close()
		if err == nil && s.Key != "" {
			return nil
		}
		if err == nil && s.Refused {
			return fmt.Errorf("the blinder has refused %s: %s says why", p.ZoneFile, filepath.Join(p.Blinder.Data, blinder.DetailsFile))
		}
	}
	return ctx.Err()
}
