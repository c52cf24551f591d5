package record

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Config says whom to ask, and how much.
type Config struct {
	Replicas, Witnesses []string // URLs
	TokenFile           string
	Writes, Reads       float64       // a second
	Name                string        // the one name that is changed
	Advance             bool          // whether each change also advances the serial
	Rare                bool          // whether a limited token also tries a record that it may not add
	Flood               int           // changes that are sent at once, every 25 s
	Crowd               int           // small changes that are each sent until confirmed, after which the recording ends
	Resolver, DNS       string        // the URL of halden resolver, and the address of its DNS server
	Unbound             string        // the control socket of that server, if it is an Unbound
	Primary             string        // the address of a hidden primary that signs the zone, and takes updates
	Liar                string        // the address at which to be a cache that lies
	PlainHTTP           bool          // the token may go unencrypted to another host
	WriteFor            time.Duration // after this no new change is made, unless it is 0
	For                 time.Duration

	endFile   string // the recording ends when this exists
	drainFile string // no flood begins once this exists, since the lab is waiting for its backlog
}

// checkPrivacy refuses to send the token across a network in the clear.
func (c *Config) checkPrivacy() error {
	for _, replica := range c.Replicas {
		u, err := url.Parse(replica)
		if err != nil {
			return err
		}
		if local := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback(); !local && u.Scheme != "https" && !c.PlainHTTP {
			return fmt.Errorf("the token would go to %s unencrypted: use https, or give --plain-http", replica)
		}
	}
	return nil
}

// List returns a flag's parser for a list with commas.
func List(into *[]string) func(string) error {
	return func(s string) error { *into = strings.Split(s, ","); return nil }
}

// Attach waits for the nodes.json in dir, and takes the network from it.
func (c *Config) Attach(ctx context.Context, dir string) error {
	var nodes []struct{ Role, URL string }
	for {
		data, err := os.ReadFile(filepath.Join(dir, "nodes.json"))
		if err == nil {
			err = json.Unmarshal(data, &nodes)
		}
		if err == nil {
			break
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no network in %s: %w", dir, err)
		case <-time.After(200 * time.Millisecond):
		}
	}
	for _, n := range nodes {
		if n.Role == "witness" {
			c.Witnesses = append(c.Witnesses, n.URL)
		} else {
			c.Replicas = append(c.Replicas, n.URL)
		}
	}
	for _, file := range []string{filepath.Join(dir, "token"), filepath.Join(dir, "nodes", "token")} {
		if _, err := os.Stat(file); err == nil && c.TokenFile == "" {
			c.TokenFile = file
		}
	}
	c.endFile, c.drainFile = filepath.Join(dir, "history", "run.jsonl"), filepath.Join(dir, "draining")
	return nil
}
