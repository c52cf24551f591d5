package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// A Plan describes a whole network whose secrets are all made in one place, as
// they may be for a demonstration or a test.
type Plan struct {
	Dir       string
	Program   string // the path of halden, for each node's Argv
	Origin    string // by default, halden.example/root
	Threshold int    // by default, [DefaultThreshold]

	Replicas, Witnesses []Site

	// Replica holds the settings that all replicas share, and Witness those of
	// all witnesses. Their paths and addresses are ignored, except for Zone.
	Replica Replica
	Witness Witness
	Audit   bool // give every witness an audit log
	Mirrors bool // and a folder for the mirror of its signing record
}

// A Site says where a node runs. The addresses are those of [Node].
type Site struct {
	Listen, Advertise, HTTP string
	Country                 string // of a witness; by default, ZZ
}

// A Network is a [Plan] that has been laid out. Its paths are absolute.
type Network struct {
	Roster                       *cosign.Roster
	RosterFile, TokenFile, Token string
	Replicas, Witnesses          []Member
}

// A Member is one node of a [Network].
type Member struct {
	Site
	Role  string // "authority" or "witness"
	Index int
	Name  string // in the roster, for a witness
	URL   string
	Argv  []string // starts it, from any folder

	Dir                         string // holds its data folder and its own files
	Config, Data, Key, AuditLog string
}

// LayOut makes a network's keys, first signing records, roster and configuration
// files. In a folder where it has done so before, it keeps all but the
// configuration files, and so resumes the same log.
//
//	roster, roster.checked, authority.key, token
//	authority-0/ authority.toml, data/
//	witness-0/   witness.toml, witness.key, audit.log, data/
func LayOut(p Plan) (*Network, error) {
	dir, err := filepath.Abs(p.Dir)
	if err != nil {
		return nil, err
	}
	n := &Network{RosterFile: filepath.Join(dir, "roster"), TokenFile: filepath.Join(dir, "token")}
	var authorities []string
	for i, site := range p.Replicas {
		m := newMember(dir, p.Program, "authority", i, site)
		m.Key = filepath.Join(dir, "authority.key")
		n.Replicas, authorities = append(n.Replicas, m), append(authorities, m.Advertise)
	}
	for i, site := range p.Witnesses {
		m := newMember(dir, p.Program, "witness", i, site)
		m.Name, m.Key = fmt.Sprintf("witness-%d", i), filepath.Join(m.Dir, "witness.key")
		if p.Audit {
			m.AuditLog = filepath.Join(m.Dir, "audit.log")
		}
		n.Witnesses = append(n.Witnesses, m)
	}

	// The roster is written last, so it marks a folder whose keys are complete.
	if _, err := os.Stat(n.RosterFile); errors.Is(err, fs.ErrNotExist) {
		if err := n.generate(p, dir); err != nil {
			return nil, err
		}
	}
	if n.Roster, err = ReadRoster(n.RosterFile); err != nil {
		return nil, err
	}
	if have := len(n.Roster.Witnesses); have != len(n.Witnesses) {
		return nil, fmt.Errorf("%s holds a network of %d witnesses, not %d: choose another folder", dir, have, len(n.Witnesses))
	}
	// A token that has been revoked stays so, and stops no start.
	if n.Token, err = ReadToken(n.TokenFile); unlessRevoked(err) != nil {
		return nil, err
	}
	return n, n.configure(p, authorities)
}

func newMember(dir, program, role string, index int, site Site) Member {
	site.Advertise, site.Country = cmp.Or(site.Advertise, site.Listen), cmp.Or(site.Country, "ZZ")
	m := Member{Site: site, Role: role, Index: index, URL: "http://" + site.HTTP}
	if host, port, err := net.SplitHostPort(site.HTTP); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		m.URL = "http://127.0.0.1:" + port
	}
	m.Dir = filepath.Join(dir, fmt.Sprintf("%s-%d", role, index))
	m.Config, m.Data = filepath.Join(m.Dir, role+".toml"), filepath.Join(m.Dir, "data")
	m.Argv = []string{program, role, "--config", m.Config}
	return m
}

func (n *Network) generate(p Plan, dir string) error {
	origin := cmp.Or(p.Origin, "halden.example/root")
	verifier, err := CreateAuthority(dir, origin, KeySource{})
	if err != nil {
		return err
	}
	listings := make([]cosign.Listing, len(n.Witnesses))
	var workers errgroup.Group
	workers.SetLimit(128) // they mostly wait for the disk, which syncs many at once
	for i, m := range n.Witnesses {
		workers.Go(func() error {
			key, err := CreateWitness(m.Dir, m.Name, m.Country)
			if err == nil {
				listings[i] = key.Listing()
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	threshold := cmp.Or(p.Threshold, DefaultThreshold(len(listings)))
	return os.WriteFile(n.RosterFile, cosign.FormatRoster(origin, 1, verifier, threshold, listings), 0o644)
}

func (n *Network) configure(p Plan, authorities []string) error {
	place := func(c *Node, m Member) {
		c.Key, c.Roster, c.Data = m.Key, n.RosterFile, m.Data
		c.Listen, c.Advertise, c.HTTP, c.Authorities = m.Listen, m.Advertise, m.HTTP, authorities
	}
	for _, m := range n.Replicas {
		c := p.Replica
		place(&c.Node, m)
		c.Token = n.TokenFile
		if err := errors.Join(os.MkdirAll(m.Dir, 0o755), Write(m.Config, &c)); err != nil {
			return err
		}
	}
	for _, m := range n.Witnesses {
		c := p.Witness
		place(&c.Node, m)
		c.AuditLog = m.AuditLog
		if p.Mirrors {
			if err := os.MkdirAll(MirrorBeside(m.Data), 0o700); err != nil {
				return err
			}
		}
		if err := Write(m.Config, &c); err != nil {
			return err
		}
	}
	return nil
}

// CreateAuthority writes a new authority.key and token in dir, and returns the key as a roster has it.
func CreateAuthority(dir, origin string, source KeySource) (verifier string, err error) {
	if err := MakeFolder(dir); err != nil {
		return "", err
	}
	if verifier, err = source.Create(filepath.Join(dir, "authority.key"), origin); err != nil {
		return "", err
	}
	return verifier, WriteSecret(filepath.Join(dir, "token"), rand.Text())
}

// CreateWitness writes a new witness.key in dir, and its first signing record in
// dir's data folder. The two are only ever made together: a key that finds no
// record must assume that it has signed before.
func CreateWitness(dir, name, country string) (*WitnessKey, error) {
	if country == "UK" { // it would count as a country apart from GB
		return nil, errors.New("the United Kingdom's ISO 3166 code is GB")
	}
	key, err := GenerateWitnessKey(name, country)
	if err != nil {
		return nil, err
	}
	if err := MakeFolder(dir); err != nil {
		return nil, err
	}
	if err := key.Write(filepath.Join(dir, "witness.key")); err != nil {
		return nil, err
	}
	folder, err := disk.OpenFolder(filepath.Join(dir, "data"))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return key, witness.Create(folder, name, key.Signing.PublicKey())
}

// SitesIn returns the addresses of the network that was laid out in dir, if any.
func SitesIn(dir string) (replicas, witnesses []Site) {
	for {
		c, err := ReadReplica(newMember(dir, "", "authority", len(replicas), Site{}).Config)
		if err != nil {
			break
		}
		replicas = append(replicas, Site{Listen: c.Listen, HTTP: c.HTTP})
	}
	for {
		c, err := ReadWitness(newMember(dir, "", "witness", len(witnesses), Site{}).Config)
		if err != nil {
			return replicas, witnesses
		}
		witnesses = append(witnesses, Site{Listen: c.Listen, HTTP: c.HTTP})
	}
}

// MovedWitnesses returns the data folders of those witnesses in dir that were laid out at another path.
func MovedWitnesses(dir string) (folders []string) {
	for i := 0; ; i++ {
		m := newMember(dir, "", "witness", i, Site{})
		c, err := ReadWitness(m.Config)
		if err != nil {
			return folders
		}
		if c.Data != m.Data {
			folders = append(folders, m.Data)
		}
	}
}
