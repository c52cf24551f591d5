// Package config reads and writes the files that an operator keeps beside a
// node: its configuration, its keys and the roster. None of them is in the data
// folder, so a node that loses that folder still knows who it is.
//
// Begin with config.go, which has the settings. keys.go has the secrets, and [LayOut]
// makes all the files of a network at once.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// Node is what every configuration file says. Paths are relative to the file.
type Node struct {
	Key    string `toml:"key"`    // the file of secret keys
	Roster string `toml:"roster"` // the roster with which the log began
	Data   string `toml:"data"`   // the data folder

	Listen    string `toml:"listen"`              // the UDP address for other nodes
	Advertise string `toml:"advertise,omitempty"` // where they reach it; by default, Listen
	HTTP      string `toml:"http"`                // the TCP address for clients

	// Authorities lists the advertised address of every replica, spelled as that
	// replica spells it.
	Authorities []string `toml:"authorities"`

	LogLevel slog.Level `toml:"log_level,omitzero"` // "debug", "info" (the default), "warn" or "error"
	// Profile serves /debug/pprof/, which shows where a node's time and memory go. It is off because any reader could then
	// draw profiles, and their tables grow to a tenth of a witness's memory. Turn it on while you look into a node that
	// strangers cannot reach. The gain was not measured, and there is no journal entry.
	Profile bool `toml:"profile,omitempty"`

	Keep Keep `toml:"keep,omitempty"`
}

// Witness configures a witness.
type Witness struct {
	Node
	// AuditLog names a file, outside the data folder, that gets a line before
	// each piece is released.
	//
	// With it a checker can hold what the witness signed against the promises, even after the data folder is lost. It is
	// off because the file grows without limit, and the witness abstains if it cannot write there. Set it for a trial, as
	// the lab does. Neither gain nor cost was measured; journal/independent-review.md tells of its use.
	AuditLog string `toml:"audit_log,omitempty"`

	dir string // of the configuration file
}

// Replica configures a replica of the authority.
type Replica struct {
	Node
	Token    string        `toml:"token"`             // the file of the main token, which may do anything
	Zone     string        `toml:"zone,omitempty"`    // the zone file of the first snapshot; read only while the log is empty
	Interval time.Duration `toml:"interval,omitzero"` // between statements; by default, a second

	// ZoneLimitMiB raises the log's limit on its zone, which cannot be lowered again.
	//
	// With it a zone may take over 512 MiB, and one version may change over 256. It is off because clients of a1858023 cannot
	// read the statements from then on, and because the nodes need memory for the largest change. Set it on every replica
	// when a refusal asks for it. See journal/a-limit-in-the-statement.md.
	ZoneLimitMiB uint32 `toml:"zone_limit_mib,omitzero"`

	// Rebuild is the operator's word that no replica runs but those in Authorities. They then replace the list of replicas.
	// Lost or old disks need no rebuild.
	//
	// It moves an authority all of whose replicas are gone to new addresses, and goes on without orders that the key cannot
	// open; there is no figure for that. It is off because it shuts out any other replica, which may be running. Turn it on
	// when a replica's log asks for it, and off again afterwards. See journal/one-consensus.md.
	Rebuild bool `toml:"rebuild,omitempty"`
	// Replay lets a root zone whose signatures have expired begin the log, or take the place of an unsigned placeholder.
	//
	// It lets a trial use the root zones that were once published. It is off because validating resolvers fail for such a zone,
	// and a signer's slip has the very same bytes. Turn it on only for a log that nobody resolves by. See
	// journal/bugs/F2104-the-first-signed-version-escapes-two-rules.md.
	Replay bool `toml:"replay,omitempty"`
	// Orders is the answer to a question in the replica's log. It holds for one run, so no file has it.
	Orders string `toml:"-"`

	HTTPS   HTTPS       `toml:"https,omitempty"`
	Policy  gate.Policy `toml:"policy,omitempty"`
	Primary Primary     `toml:"primary,omitempty"`
}

// Limit returns ZoneLimitMiB in bytes.
func (c *Replica) Limit() snapshot.Limit { return snapshot.Limit(c.ZoneLimitMiB) << 20 }

// Primary names a DNS server whose zone the authority publishes. It is optional.
//
// With it, each new version there is published without "halden submit". It is off because it needs such a server and
// its key, and each version undoes any change that was made by hand. Set it if the zone is kept or signed there. The
// gain was not measured. See journal/who-raises-the-serial.md and journal/the-highest-serial.md.
type Primary struct {
	Address string `toml:"address"`  // its HOST:PORT
	Zone    string `toml:"zone"`     // the zone's name
	Key     string `toml:"tsig_key"` // the file of the TSIG keys: a line of ALGORITHM:NAME:BASE64 for each
	Notify  string `toml:"notify"`   // the address at which this replica takes NOTIFY

	Standby string `toml:"standby,omitempty"` // the HOST:PORT of a second server with the same zone, if there is one
	// BelieveIXFR has a version published without waiting for an AXFR, which takes 3 s for each million delegations. It is off because a primary that uses a serial twice,
	// or leaves a change out of its journal, then has a zone cosigned that it never had. Set it if that wait is too long. See journal/a-version-is-checked-by-a-sum.md.
	BelieveIXFR bool `toml:"believe_ixfr,omitempty"`
	// TLSRoots is the file of the certificates to trust for transfers over TLS. That hides the zone on its way here; TSIG
	// authenticates it in any case. It is off because the primary must be set up for it, and its cost was not measured.
	// Set it if the primary insists on TLS. See journal/believing-an-ixfr.md.
	TLSRoots string `toml:"tls_ca,omitempty"`
	TLSName  string `toml:"tls_name,omitempty"` // in the server's certificate; by default, the host in its address
}

// ReadWitness reads a witness's configuration file.
func ReadWitness(path string) (*Witness, error) { return read(path, parseWitness) }

// ReadReplica reads a replica's configuration file.
func ReadReplica(path string) (*Replica, error) { return read(path, parseReplica) }

// ReadNode reads either kind of configuration file. Only a replica's has a token.
func ReadNode(path string) (n *Node, isReplica bool, err error) {
	n, err = read(path, func(text, dir string) (*Node, error) {
		var settings map[string]any
		toml.Decode(text, &settings) // the parsers below report what is wrong
		if _, isReplica = settings["token"]; isReplica {
			c, err := parseReplica(text, dir)
			return &cmp.Or(c, new(Replica)).Node, err
		}
		c, err := parseWitness(text, dir)
		return &cmp.Or(c, new(Witness)).Node, err
	})
	return n, isReplica, err
}

// Write writes a [Witness] or a [Replica] to a configuration file.
func Write[C Witness | Replica](path string, c *C) error {
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(c); err != nil {
		return err
	}
	return WritePublic(path, bytes.Replace(text.Bytes(), fmt.Appendln(nil, "removal_percent =", noRemovals), []byte("removal_percent = 0\n"), 1))
}

// noRemovals stands for a file's removal_percent of 0. To the gate, 0 is the default.
const noRemovals = math.SmallestNonzeroFloat64

// Decode is the inverse of [Write]. It checks no setting, and leaves the paths as they are.
func Decode(text string, whole any) (toml.MetaData, error) {
	meta, err := toml.Decode(text, whole)
	if c, ok := whole.(*Replica); ok && c.Policy.RemovalPercent == 0 && slices.ContainsFunc(meta.Keys(), func(key toml.Key) bool {
		return strings.EqualFold(key.String(), "policy.removal_percent") // the decoder ignores case too
	}) {
		c.Policy.RemovalPercent = noRemovals
	}
	return meta, err
}

func read[C any](path string, parse func(text, dir string) (*C, error)) (*C, error) {
	text, err := userfile.Text(path, userfile.Small)
	if err != nil {
		return nil, fmt.Errorf("%w: \"halden keygen\" writes a configuration file", err)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	c, err := parse(string(text), dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func parseWitness(text, dir string) (*Witness, error) {
	c := &Witness{dir: dir}
	if err := c.parse(text, dir, c, &c.AuditLog); err != nil {
		return nil, err
	}
	if c.AuditLog != "" && inside(c.Data, c.AuditLog) {
		return nil, errors.New("audit_log is inside the data folder, which it must outlive: move it")
	}
	return c, nil
}

func parseReplica(text, dir string) (*Replica, error) {
	c := &Replica{Interval: time.Second}
	err := c.parse(text, dir, c, &c.Token, &c.Zone, &c.Primary.Key, &c.Primary.TLSRoots, &c.HTTPS.Certificate, &c.HTTPS.Key)
	switch {
	case err != nil:
		return nil, err
	case c.Token == "":
		return nil, errors.New("token is not set")
	case c.Interval < 10*time.Millisecond:
		return nil, errors.New(`interval must be at least "10ms"`)
	case c.Limit() != 0 && !c.Limit().Valid():
		return nil, fmt.Errorf("zone_limit_mib must be from %d to %d", snapshot.MaxSize>>20, snapshot.MaxLimit>>20)
	case !(0 <= c.Policy.RemovalPercent && c.Policy.RemovalPercent <= 100):
		return nil, errors.New("policy.removal_percent must be from 0 to 100")
	case c.HTTPS != HTTPS{} && slices.Contains([]string{c.HTTPS.Listen, c.HTTPS.Certificate, c.HTTPS.Key}, ""):
		return nil, errors.New("https needs all of listen, certificate and key")
	case c.Primary != Primary{} && slices.Contains([]string{c.Primary.Address, c.Primary.Zone, c.Primary.Key, c.Primary.Notify}, ""):
		return nil, errors.New("primary needs all of address, zone, tsig_key and notify")
	case c.Primary.TLSName != "" && c.Primary.TLSRoots == "":
		return nil, errors.New("primary.tls_name needs tls_ca, or the transfers would not use TLS")
	case !slices.Contains(c.Authorities, c.Advertise):
		return nil, fmt.Errorf("authorities must list this replica's own address, %q", c.Advertise)
	}
	return c, nil
}

// parse decodes text into whole, of which n is a part, and checks that part.
// It makes n's paths, and the further ones given, absolute.
func (n *Node) parse(text, dir string, whole any, paths ...*string) error {
	meta, err := Decode(text, whole)
	if err != nil {
		return err
	}
	unknown := meta.Undecoded()
	if len(unknown) > 0 && len(unknown[0]) > 1 {
		return fmt.Errorf("unknown setting %q: check its spelling, or move it above the first heading if it is not for [%s]", unknown[0], unknown[0][0])
	}
	if len(unknown) > 0 {
		return fmt.Errorf("unknown setting %q", unknown[0])
	}
	for _, s := range [][2]string{{"key", n.Key}, {"roster", n.Roster}, {"data", n.Data}, {"listen", n.Listen}, {"http", n.HTTP}} {
		if s[1] == "" {
			return fmt.Errorf("%s is not set", s[0])
		}
	}
	for _, p := range append(paths, &n.Key, &n.Roster, &n.Data) {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	n.Advertise = cmp.Or(n.Advertise, n.Listen)
	if err := CheckAddress(n.Advertise); err != nil {
		return fmt.Errorf("set advertise to the address at which other nodes reach this one: %w", err)
	}
	if len(n.Authorities) == 0 {
		return errors.New("authorities is empty: list the addresses of the authority's replicas")
	}
	for i, address := range n.Authorities {
		if err := CheckAddress(address); err != nil {
			return fmt.Errorf("authorities: %w", err)
		}
		if slices.Contains(n.Authorities[:i], address) {
			return fmt.Errorf("authorities lists %q twice", address)
		}
	}
	return n.Keep.check()
}

// Endpoints returns the settings of a node that others reach at address. A public
// address often belongs to a router, so the node then listens on all of its own.
func Endpoints(address string) (listen, advertise string) {
	if host, port, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
		return ":" + port, address
	}
	return address, ""
}

// CheckAddress checks that other machines could dial address.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if n, _ := strconv.ParseUint(port, 10, 32); err != nil || n == 0 || n > 65535 || len(address) > 200 {
		return fmt.Errorf("%q is not HOST:PORT", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q names no host", address)
	}
	return nil
}

// CheckListen checks the form of an address at which a node is to listen. The host may be left out.
func CheckListen(setting, address string) error {
	_, port, err := net.SplitHostPort(address)
	if _, notNumber := strconv.ParseUint(port, 10, 16); err != nil || notNumber != nil {
		return fmt.Errorf("%s must be HOST:PORT, or :PORT for all of this machine's addresses, and not %q", setting, address)
	}
	return nil
}

func inside(dir, path string) bool {
	return strings.HasPrefix(filepath.Clean(path), filepath.Clean(dir)+string(filepath.Separator))
}
