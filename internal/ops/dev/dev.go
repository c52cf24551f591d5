// Package dev runs a whole network on one machine, each node in a process of its
// own, for "halden dev".
//
// Begin at [Start].
package dev

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
)

const (
	replicas = 3
	// DefaultWitnesses is the size of a new network.
	DefaultWitnesses = 10

	zoneFile = "first.snapshot"
	// A zone of over largeZone bytes is handed to the witnesses. Sending it is paced for
	// links of 100 Mbit/s, and would take seconds.
	largeZone = 4 << 20
)

// Options describe a network. Only Dir is needed, and Say with Zone.
type Options struct {
	Dir       string
	Witnesses int    // by default as many as Dir has, or else [DefaultWitnesses]
	Listen    string // the first replica's HTTP address
	Zone      string // a zone file; by default, the example zone
	Interval  time.Duration
	Profile   bool
	Say       func(progress string) // hears of a long start
}

// A Network is running.
type Network struct {
	*config.Network
	Dir string
	// Exits reports each node that ends before [Network.Stop].
	Exits <-chan Exit

	lock      *disk.Folder
	ports     portPicker
	processes *processGroup
}

// Start lays out a network, or resumes the one in o.Dir, and starts its nodes.
// There can be one in a process, which must start no other children.
func Start(o Options) (_ *Network, err error) {
	n := new(Network)
	if n.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if n.lock, err = disk.OpenFolder(n.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			n.Stop()
		}
	}()
	plan, err := n.plan(o)
	if err != nil {
		return nil, err
	}
	var batch []byte
	if o.Zone != "" {
		if batch, err = n.takeZone(o); err != nil {
			return nil, err
		}
	}
	_, resumed := config.SitesIn(n.Dir)
	plan.Replica.Replay = len(resumed) == 0 // a new network is a trial, and may begin with a root zone of the past
	if err := n.lock.Remove(nodesFile); err != nil {
		return nil, err
	}
	if err := acceptMove(n.Dir); err != nil {
		return nil, err
	}
	err = n.ports.place(&plan, o.Listen)
	if err == nil {
		n.Network, err = config.LayOut(plan)
	}
	if err == nil && len(resumed) == 0 && len(batch) > largeZone {
		o.Say(fmt.Sprintf("the zone takes %d MB, and each node will now check it", len(batch)/1e6))
		err = n.HandOut(batch)
	}
	if n.ports.release(); err != nil {
		return nil, err
	}
	n.processes, err = startGroup(n.members())
	n.Exits = n.processes.exits
	return n, err
}

func (n *Network) plan(o Options) (p config.Plan, err error) {
	p = config.Plan{Dir: n.Dir, Replica: config.Replica{Interval: o.Interval}, Mirrors: true}
	p.Replica.Profile, p.Witness.Profile = o.Profile, o.Profile
	if p.Program, err = os.Executable(); err != nil {
		return p, err
	}
	p.Replicas, p.Witnesses = config.SitesIn(n.Dir)
	switch had := len(p.Witnesses); {
	case o.Witnesses < 0 || o.Witnesses > maxWitnesses:
		return p, fmt.Errorf("--witnesses must be from 1 to %d", maxWitnesses)
	case had == 0:
		p.Replicas, p.Witnesses = make([]config.Site, replicas), make([]config.Site, cmp.Or(o.Witnesses, DefaultWitnesses))
	case len(p.Replicas) != replicas:
		return p, fmt.Errorf("the configuration of authority %d in %s is missing or damaged: choose another --dir", len(p.Replicas), n.Dir)
	case o.Witnesses != 0 && o.Witnesses != had:
		return p, fmt.Errorf("%s holds a network of %d witnesses, not %d: choose another --dir", n.Dir, had, o.Witnesses)
	}
	countries := []string{"NL", "US", "JP", "BR", "DE", "IN", "ZA", "AU", "CA", "NO", "KE", "SG"}
	for i := range p.Witnesses {
		p.Witnesses[i].Country = countries[i%len(countries)]
	}
	if o.Zone == "" {
		p.Replica.Zone = filepath.Join(n.Dir, "example.zone")
		return p, os.WriteFile(p.Replica.Zone, []byte(zone.Example), 0o644)
	}
	p.Replica.Zone = filepath.Join(n.Dir, zoneFile)
	return p, nil
}

// takeZone parses the zone once for all the replicas, and returns its batch.
func (n *Network) takeZone(o Options) ([]byte, error) {
	first, err := zone.LoadFileSaying(o.Zone, o.Say)
	if err != nil {
		return nil, err
	}
	if now := time.Now(); zone.HasLapsed(first, now) && !zone.IsOldRoot(first, now) {
		o.Say("the zone's SOA record has no current signature, so no new log can begin with it: sign it again")
	}
	return zone.FirstChanges(first), disk.WriteStream(n.lock, zoneFile, func(w io.Writer) error {
		_, err := first.WriteTo(w)
		return err
	})
}

func (n *Network) members() []config.Member { return slices.Concat(n.Replicas, n.Witnesses) }

const nodesFile = "nodes.json"

// WriteNodes writes nodes.json, which tells people and programs where the nodes
// are. It first gives those that are slow to start up to 3 s to do so.
func (n *Network) WriteNodes() error {
	type node struct {
		Role  string   `json:"role"`
		Index int      `json:"index"`
		PID   int      `json:"pid"`
		URL   string   `json:"url"`
		Data  string   `json:"data"`
		Argv  []string `json:"argv"`
	}
	var nodes []node
	deadline := time.Now().Add(3 * time.Second)
	for i, m := range n.members() {
		for !started(m) && time.Now().Before(deadline) {
			time.Sleep(10 * time.Millisecond)
		}
		nodes = append(nodes, node{m.Role, m.Index, n.processes.pids[i], m.URL, m.Data, m.Argv})
	}
	text, err := json.MarshalIndent(nodes, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(n.lock, nodesFile, append(text, '\n'))
}

// started reports whether a witness has opened its port, or a replica gives its head. For that a
// follower needs its leader's word, which can come a keepalive after the first statement.
func started(m config.Member) bool {
	if m.Role == "authority" {
		response, err := (&http.Client{Timeout: time.Second}).Get(m.URL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	return listening(m)
}

// listening reports whether a node's HTTP port is open.
func listening(m config.Member) bool {
	c, err := net.DialTimeout("tcp", m.HTTP, time.Second)
	return err == nil && c.Close() == nil
}

// Stop ends every node that Start started, and waits for them.
func (n *Network) Stop() {
	if n.processes != nil {
		n.processes.stop()
	}
	n.ports.unclaim()
	n.lock.Close()
}
