package setup

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
)

const (
	replicaConfig = "authority.toml"
	firstZone     = "first.zone"
	// bySetting is an empty file in an export. It says that each of the others is the one that its setting names.
	bySetting = "by-setting"
)

// namedFiles, companions and the configuration are all that one replica passes to another. Its data is not among them.

// namedFiles returns the settings that name files, by the names of those in an export.
func namedFiles(c *config.Replica) map[string]*string {
	return map[string]*string{
		"authority.key": &c.Key, "token": &c.Token, "roster": &c.Roster, firstZone: &c.Zone,
		"tsig.key": &c.Primary.Key, "primary.crt": &c.Primary.TLSRoots, "tls.crt": &c.HTTPS.Certificate, "tls.key": &c.HTTPS.Key,
	}
}

// companions returns the paths of the files that may lie beside those, in the same way.
func companions(c *config.Replica) map[string]string {
	return map[string]string{"authority.key.next": c.NextKeyFile(), "roster.now": c.LaterRosterFile()}
}

// A Log is what the first replica begins with.
type Log struct {
	Origin    string
	Zone      string // the path of a zone file
	Replay    bool   // see [config.Replica]
	Witnesses []cosign.Listing
	Threshold int // by default, [config.DefaultThreshold]
	Node      config.Node
	AnyHTTP   bool // the operator has not chosen the HTTP port, so it may give way to another node's
	Key       config.KeySource
	// OwnWitness, unless it is "", is the country of a witness that is made on this machine, and listed too.
	OwnWitness string
}

func (l Log) roster(authority string) (*cosign.Roster, error) {
	threshold := cmp.Or(l.Threshold, config.DefaultThreshold(len(l.Witnesses)))
	return cosign.ParseRoster(cosign.FormatRoster(l.Origin, 1, authority, threshold, l.Witnesses))
}

// Authority makes the key, the first roster and the first replica of a new log, and starts that.
func (m Machine) Authority(ctx context.Context, log Log) (roster *cosign.Roster, err error) {
	role, err := m.role("authority")
	if err != nil {
		return nil, err
	}
	if exists(filepath.Join(m.Dir(role), replicaConfig)) {
		return nil, fmt.Errorf("%s has a replica already: start it with systemctl, and never begin a new log to end an outage. For a further zone, give --instance", m.Dir(role))
	}
	// All that can be wrong with the input is found before the authority's key is written.
	trial, err := cosign.GenerateAuthorityKey(rand.Reader, log.Origin)
	if err == nil {
		_, err = zone.LoadFile(log.Zone)
	}
	if err == nil && log.OwnWitness != "" {
		err = m.makeOwnWitness(&log)
	}
	if err == nil {
		_, err = log.roster(trial.Verifier())
	}
	if err != nil {
		return nil, err
	}
	text, err := userfile.Bytes(log.Zone, maxZoneFile)
	if err != nil {
		return nil, err
	}
	err = m.asService(role, func(dir string) error {
		if err := m.Beside(&log.Node, log.AnyHTTP); err != nil {
			return err
		}
		return allOrNone(dir, func() error {
			verifier, err := config.CreateAuthority(dir, log.Origin, log.Key)
			if err != nil {
				return err
			}
			if roster, err = log.roster(verifier); err != nil {
				return err
			}
			if err := errors.Join(m.pin(filepath.Join(dir, "roster"), roster), config.WritePublic(filepath.Join(dir, firstZone), text)); err != nil {
				return err
			}
			secret := filepath.Join(dir, "authority.key")
			if log.Key.Agent != "" {
				secret = "the agent's key, which " + secret + " only names"
			}
			m.say("Back up %s: the log cannot go on without it.", secret)
			return config.Write(filepath.Join(dir, replicaConfig), &config.Replica{Node: log.Node, Token: "token", Zone: firstZone, Replay: log.Replay})
		})
	})
	if err != nil {
		return nil, err
	}
	err = m.start(ctx, role, "http://"+log.Node.HTTP+"/healthz", "ok")
	if log.OwnWitness == "" {
		return roster, err
	}
	// This command cannot be repeated, so the witness gets its roster even if the replica has not started.
	trust := Trust{File: filepath.Join(m.Dir(role), "roster")}
	return roster, errors.Join(err, m.Witness(ctx, WitnessPlan{Trust: trust, Announce: func(cosign.Listing) {}}))
}

// makeOwnWitness adds to the log a witness that is named after the first replica's host. It keeps the keys of a run that failed later.
func (m Machine) makeOwnWitness(log *Log) error {
	role, _ := m.role("witness")
	return m.asService(role, func(dir string) error {
		if exists(filepath.Join(dir, "roster")) {
			return fmt.Errorf("%s has the witness of another log: give this log a name with --instance", dir)
		}
		file := filepath.Join(dir, "witness.toml")
		if !exists(file) {
			if err := allOrNone(dir, func() error { return m.createOwnWitness(file, log) }); err != nil {
				return err
			}
		}
		key, err := config.ReadWitnessKey(filepath.Join(dir, "witness.key"))
		if err != nil {
			return err
		}
		log.Witnesses = append(log.Witnesses, key.Listing())
		return nil
	})
}

func (m Machine) createOwnWitness(file string, log *Log) error {
	replica := log.Node.Authorities[0]
	address, err := m.FreeAddress(replica)
	if err != nil {
		return err
	}
	n := config.Node{Key: "witness.key", Roster: "roster", Data: "data", Authorities: log.Node.Authorities}
	n.Listen, n.Advertise = config.Endpoints(address)
	n.HTTP = ownWitnessHTTP(log.Node.HTTP)
	if err := m.Beside(&n, true); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(replica)
	if _, err := config.CreateWitness(filepath.Dir(file), strings.ToLower(strings.ReplaceAll(host, ":", "-")), log.OwnWitness); err != nil {
		return err
	}
	m.say("This machine's witness has the address %s: open that UDP port too.", address)
	return config.Write(file, &config.Witness{Node: n})
}

// ownWitnessHTTP returns the local address two ports above the replica's. The one between is an archive's.
func ownWitnessHTTP(replica string) string {
	_, digits, _ := net.SplitHostPort(replica)
	port, _ := strconv.Atoi(digits)
	return fmt.Sprint("127.0.0.1:", port+2)
}

// Export writes this machine's replica as a tar file for [Machine.Replica]. It is secret.
func (m Machine) Export(w io.Writer) error {
	role, err := m.role("authority")
	if err != nil {
		return err
	}
	if !exists(filepath.Join(m.Dir(role), replicaConfig)) {
		return fmt.Errorf("%s has no replica", m.Dir(role))
	}
	return m.asService(role, func(dir string) error {
		c, err := config.ReadReplica(filepath.Join(dir, replicaConfig))
		if err != nil {
			return err
		}
		archive := tar.NewWriter(w)
		if err := archive.WriteHeader(&tar.Header{Name: bySetting, Mode: 0o600}); err != nil {
			return err
		}
		for name, path := range companions(c) {
			if err := addFile(archive, name, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		for name, path := range namedFiles(c) {
			if *path == "" || (path == &c.Token || path == &c.Zone) && !exists(*path) { // a replica runs without those two
				continue
			}
			if err := addFile(archive, name, *path); err != nil {
				return err
			}
		}
		if err := addFile(archive, replicaConfig, filepath.Join(dir, replicaConfig)); err != nil {
			return err
		}
		return archive.Close()
	})
}

// maxZoneFile bounds the first zone, which is the largest of a replica's files, and is copied in memory.
const maxZoneFile = 2<<30 - 1

func addFile(archive *tar.Writer, name, path string) error {
	data, err := userfile.Bytes(path, maxZoneFile)
	if err == nil {
		err = archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))})
	}
	if err == nil {
		_, err = archive.Write(data)
	}
	return err
}

// Replica makes a further replica of an export, at an address of its own, and starts it.
// An empty http keeps that of the original, unless another node here has it.
func (m Machine) Replica(ctx context.Context, export io.Reader, address, http string) error {
	role, err := m.role("authority")
	if err != nil {
		return err
	}
	if err := config.CheckAddress(address); err != nil {
		return err
	}
	if http != "" {
		if err := config.CheckListen("--http", http); err != nil {
			return err
		}
	}
	var c config.Replica
	files, named := map[string][]byte{}, namedFiles(&c)
	for archive := tar.NewReader(export); files[replicaConfig] == nil; { // which comes last
		header, err := archive.Next()
		if err == nil && (companions(&c)[header.Name] != "" || named[header.Name] != nil || header.Name == replicaConfig || header.Name == bySetting) {
			files[header.Name], err = userfile.Read(archive, maxZoneFile)
		}
		if err != nil {
			return fmt.Errorf(`the input is not the whole output of "halden setup export": %w`, err)
		}
	}
	// The archive's end follows. If nobody read that, its writer would die of a broken pipe.
	if _, err := io.Copy(io.Discard, export); err != nil {
		return err
	}
	text, err := io.ReadAll(userfile.Decode(bytes.NewReader(files[replicaConfig])))
	if err == nil {
		_, err = config.Decode(string(text), &c)
	}
	if err != nil {
		return err
	}
	if _, sure := files[bySetting]; !sure && (c.Key != "authority.key" || c.Token != "token" || c.Roster != "roster") {
		return errors.New("the export may lack the key, token or roster that its configuration names: make it again, with this release")
	}
	delete(files, bySetting)
	delete(files, replicaConfig)
	for name, path := range named {
		if filepath.IsAbs(*path) && exists(m.path(*path)) && path != &c.Key && path != &c.Roster { // this machine has its own
			delete(files, name)
		} else if files[name] != nil {
			*path = name
		}
	}
	if files["tls.crt"] != nil {
		m.say("The TLS certificate is the original's. Unless it is for this machine's name too, replace tls.crt and tls.key.")
	}
	if c.Keep != (config.Keep{}) {
		m.say("It has the original's [keep], and so will not fetch all of the log. For a replica that keeps everything, export from one that does.")
	}
	c.Listen, c.Advertise = config.Endpoints(address)
	c.HTTPS.Listen, c.Primary.Notify = m.ownAddress("[https] listen", c.HTTPS.Listen), m.ownAddress("[primary] notify", c.Primary.Notify)
	if _, ok := portOnOneMachine(c.HTTP); ok && http == "" {
		m.say("It has the original's http = %q. Unless this machine has that address too, change it in %s.", c.HTTP, replicaConfig)
	}
	if c.HTTP = cmp.Or(http, c.HTTP); !slices.Contains(c.Authorities, address) {
		m.say(`%s is not one of %v. Add it with "halden replica add", unless you have already.`, address, c.Authorities)
		c.Authorities = append(c.Authorities, address)
	}
	err = m.asService(role, func(dir string) error {
		// The configuration comes last, so a run that was cut short can be made again with the same key.
		key, err := os.ReadFile(filepath.Join(dir, "authority.key"))
		if exists(filepath.Join(dir, replicaConfig)) || !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(key, files["authority.key"]) {
			return fmt.Errorf("%s has a replica already: for a further zone, give --instance", dir)
		}
		if err := m.Beside(&c.Node, http == ""); err != nil {
			return err
		}
		for name, data := range files {
			if err := config.WritePrivate(filepath.Join(dir, name), data); err != nil {
				return err
			}
		}
		return config.Write(filepath.Join(dir, replicaConfig), &c)
	})
	if err != nil {
		return err
	}
	return m.start(ctx, role, "http://"+c.HTTP+"/healthz", "ok")
}

// ownAddress returns where this machine is to listen for what the original takes at address. It is
// only for what has TLS or TSIG, and so may be reached from anywhere.
func (m Machine) ownAddress(setting, address string) string {
	port, ok := portOnOneMachine(address)
	if !ok {
		return address
	}
	m.say("The original's %s is %q. Here it is %q, which is all of this machine's addresses: narrow that in %s if you wish.", setting, address, ":"+port, replicaConfig)
	return ":" + port
}

// portOnOneMachine returns the port of an address, and whether its host is one that not every machine can listen at.
func portOnOneMachine(address string) (string, bool) {
	host, port, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	return port, host != "" && host != "localhost" && !ip.IsLoopback() && !ip.IsUnspecified()
}
