package config

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"halden.example/halden/internal/dns/oracle"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// Blinder configures the writer of a private log. Paths are relative to the file.
type Blinder struct {
	PassKeys string   `toml:"pass_keys"` // the file of the keys for passes
	Roster   string   `toml:"roster"`
	Token    string   `toml:"token"`   // the file of a token that may edit every name
	Servers  []string `toml:"servers"` // the replicas' URLs
	// PlainHTTP is off by default: writeapi.Client says why, and when to set it.
	PlainHTTP bool     `toml:"plain_http,omitempty"`
	Oracles   []string `toml:"oracles,omitempty"` // their URLs, which are asked before a key is announced
	Data      string   `toml:"data"`
	HTTP      string   `toml:"http"` // the TCP address of the status and the metrics

	Primary Primary     `toml:"primary,omitempty"`
	File    ZoneFile    `toml:"file,omitempty"` // in place of a primary
	Policy  gate.Policy `toml:"policy,omitempty"`
}

// A ZoneFile is read again whenever it has changed.
type ZoneFile struct {
	Zone string `toml:"zone"` // the zone's name
	Path string `toml:"path"`
}

func (c *Blinder) policy() *gate.Policy { return &c.Policy }

// Zone returns the name of the zone that the blinder publishes.
func (c *Blinder) Zone() (snapshot.Name, error) {
	return ParsePrivateZone(cmp.Or(c.Primary.Zone, c.File.Zone))
}

// ParsePrivateZone reads the name of a zone that has room for the names of its private log.
func ParsePrivateZone(text string) (snapshot.Name, error) {
	name, err := zone.ParseName(text)
	if err != nil {
		return "", err
	}
	if !(private.Pass{}).Label(private.LogApex(name)).Valid() {
		return "", fmt.Errorf("the name %v is too long for a private log", name)
	}
	return name, nil
}

// ReadBlinder reads a blinder's configuration file.
func ReadBlinder(path string) (*Blinder, error) {
	return read(path, func(text, dir string) (*Blinder, error) {
		c := new(Blinder)
		err := decodeIn(text, dir, c, &c.PassKeys, &c.Roster, &c.Token, &c.Data, &c.Primary.Key, &c.Primary.TLSRoots, &c.File.Path)
		return c, cmp.Or(err, c.Check())
	})
}

// Check returns what is wrong with the settings. It reads no file.
func (c *Blinder) Check() error {
	_, badZone := c.Zone()
	switch {
	case slices.Contains([]string{c.PassKeys, c.Roster, c.Token, c.Data, c.HTTP}, "") || len(c.Servers) == 0:
		return errors.New("a blinder needs all of pass_keys, roster, token, servers, data and http")
	case (c.Primary == Primary{}) == (c.File == ZoneFile{}):
		return errors.New("a blinder needs either [primary] or [file]")
	case c.File != ZoneFile{} && (c.File.Zone == "" || c.File.Path == ""):
		return errors.New("file needs both zone and path")
	}
	return cmp.Or(checkPolicy(c.Policy), c.Primary.check(), badZone)
}

// Oracle configures the service that gives out a private log's passes.
type Oracle struct {
	PassKeys string   `toml:"pass_keys"`
	HTTP     string   `toml:"http"`
	Rate     int      `toml:"rate"`            // passes a second, for a client whose network is not listed
	Rates    []string `toml:"rates,omitempty"` // those of listed networks, such as "192.0.2.0/24=5000"
}

// ReadOracle reads an oracle's configuration file.
func ReadOracle(path string) (*Oracle, error) {
	return read(path, func(text, dir string) (*Oracle, error) {
		c := &Oracle{Rate: oracle.DefaultRate}
		if err := decodeIn(text, dir, c, &c.PassKeys); err != nil {
			return nil, err
		}
		if c.PassKeys == "" || c.HTTP == "" {
			return nil, errors.New("an oracle needs both pass_keys and http")
		}
		_, err := oracle.NewLimits(c.Rate, c.Rates)
		return c, err
	})
}

// PrivateRole returns "blinder" or "oracle" if a file configures one, and otherwise "".
func PrivateRole(path string) string {
	var settings map[string]any
	text, _ := userfile.Text(path, userfile.Small)
	toml.Decode(string(text), &settings) // the readers above report what is wrong
	switch {
	case settings["pass_keys"] == nil:
		return ""
	case settings["servers"] == nil:
		return "oracle"
	}
	return "blinder"
}

// After this line, a file of keys for passes has one for each key: its ID, and its seed in base64.
const passKeysHeader = "halden-pass-keys/v1"

// ReadPassKeys returns the one or more keys in a file.
func ReadPassKeys(path string) ([]*private.Secret, error) { return readSecret(path, parsePassKeys) }

func parsePassKeys(text string) (secrets []*private.Secret, err error) {
	words := strings.Fields(text)
	if len(words) < 3 || words[0] != passKeysHeader {
		return nil, errors.New("it is not a file of keys for passes, or has none, or is of a newer version")
	}
	for pair := range slices.Chunk(words[1:], 2) {
		seed, err := base64.StdEncoding.DecodeString(pair[len(pair)-1])
		if err != nil || len(seed) != 32 {
			return nil, errDamagedPassKeys
		}
		secret := private.NewSecret([32]byte(seed))
		if secret.Key().ID() != pair[0] {
			return nil, errDamagedPassKeys
		}
		if clashes(secrets, secret) {
			return nil, fmt.Errorf("the key %s is there twice, or cannot be told from another in the log: remove its line", pair[0])
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}

var errDamagedPassKeys = errors.New("the file of keys is damaged: restore it from a backup")

func clashes(secrets []*private.Secret, with *private.Secret) bool {
	return slices.ContainsFunc(secrets, func(s *private.Secret) bool { return s.Key().Tag() == with.Key().Tag() })
}

// AddPassKey adds a new key to a file, which it makes if there is none.
func AddPassKey(path string) (private.Key, error) {
	others, err := ReadPassKeys(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return private.Key{}, err
	}
	var seed [32]byte
	var secret *private.Secret
	for secret == nil || clashes(others, secret) {
		rand.Read(seed[:])
		secret = private.NewSecret(seed)
	}
	line := secret.Key().ID() + " " + base64.StdEncoding.EncodeToString(seed[:])
	if others == nil {
		return secret.Key(), WriteSecret(path, passKeysHeader+"\n"+line)
	}
	text, err := userfile.Text(path, maxSecretFile)
	if err != nil {
		return private.Key{}, err
	}
	return secret.Key(), Rewrite(path, []byte(strings.TrimSpace(string(text))+"\n"+line+"\n"))
}

// WatchPassKeys returns a function that gives the keys which are in a file now. While that cannot be read, it gives the last.
func WatchPassKeys(path string, log *slog.Logger) (func() []*private.Secret, error) {
	first, err := ReadPassKeys(path)
	if err != nil {
		return nil, err
	}
	hasWarned := false
	return rereading(first, func(last []*private.Secret) []*private.Secret {
		next, err := ReadPassKeys(path)
		if err != nil && !hasWarned {
			log.Warn("keeping the keys for passes that were read earlier", "error", err)
		}
		if hasWarned = err != nil; hasWarned {
			return last
		}
		return next
	}), nil
}
