package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
)

// A WitnessPlan says how to set one up.
type WitnessPlan struct {
	Trust    Trust
	Operator application.Operator // what the operator has said in this run

	Create   func(dir string) error // makes the keys and the configuration, unless the machine has them
	Announce func(cosign.Listing)   // is given the witness's line
	// Matches, unless it is nil, returns an error if the operator has described another witness than the one that the machine has.
	Matches func(*config.Witness, cosign.Listing) error
}

// role returns what stands for "witness" or "authority" in the names of the instance's folder and unit.
func (m Machine) role(kind string) (string, error) {
	if m.Instance == "" {
		return kind, nil
	}
	if !plainInstance.MatchString(m.Instance) {
		return "", fmt.Errorf("--instance takes a short name such as gov, of small letters, digits, dots and hyphens, not %q", m.Instance)
	}
	return kind + "@" + m.Instance, nil
}

// Witness sets one up. Once that has a roster, it applies to the authority and starts.
func (m Machine) Witness(ctx context.Context, plan WitnessPlan) error {
	role, err := m.role("witness")
	if err != nil {
		return err
	}
	trust, again := plan.Trust, "halden setup witness"
	if m.Instance != "" {
		again += " --instance " + m.Instance
	}
	first, err := trust.roster(ctx)
	if err != nil {
		return err
	}
	if first != nil && first.Generation != 1 {
		return fmt.Errorf("that is roster %d, and a witness verifies the log from roster 1: ask for the id of that one", first.Generation)
	}
	var c *config.Witness
	err = m.asService(role, func(dir string) (err error) {
		file := filepath.Join(dir, "witness.toml")
		fresh := !exists(file)
		if fresh {
			if err := allOrNone(dir, func() error { return plan.Create(dir) }); err != nil {
				return err
			}
		}
		if c, err = config.ReadWitness(file); err != nil {
			return err
		}
		key, err := config.ReadWitnessKey(c.Key)
		if err != nil {
			return err
		}
		if !fresh && plan.Matches != nil {
			if err := plan.Matches(c, key.Listing()); err != nil {
				return fmt.Errorf("%s: %w", dir, err)
			}
			m.say("Keeping the keys and the configuration in %s.", dir)
		}
		plan.Announce(key.Listing())
		if fresh {
			m.say("Back up %s, which is secret, and %s.", c.Key, file)
		}
		if first != nil {
			pinned, _ := os.ReadFile(c.Roster) // pin says why it cannot be read
			if old, err := cosign.PeekRoster(pinned); err == nil && old.Origin != first.Origin {
				return fmt.Errorf("%s is another roster, of the log %s: to witness this log too, give it a name with --instance, and another port", c.Roster, old.Origin)
			}
			if err := m.pin(c.Roster, first); err != nil {
				return err
			}
		}
		if exists(c.Roster) && len(trust.Servers) > 0 {
			if err := m.fetchPresent(ctx, &c.Node, trust.Servers); err != nil {
				return err
			}
		}
		applied, err := m.apply(ctx, plan, c, key)
		if err != nil || lists(first, key.Listing()) {
			return err
		}
		if !applied {
			m.say("Send the roster line to the authority, unless you have already.")
		}
		if form, _ := application.ReadForm(c); succession.Domain(key.Name) != "" && (!applied || len(form.Endorsements) == 0) {
			m.say("To show the other operators that it is yours, %s", vouch.Advice(key.Listing()))
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case !exists(c.Roster) && len(trust.Servers) > 0:
		return errors.New("the witness is not started: add --roster-id, with the id of the log's first roster as other operators know it")
	case !exists(c.Roster):
		m.say("When the authority has sent you the roster, run: %s --roster FILE", again)
		return nil
	}
	return m.start(ctx, role, "http://"+c.HTTP+"/healthz", "ok")
}

// Beside returns an error if a new witness or replica would need a port that another on the machine has. With
// anyHTTP it first moves the node's HTTP port up to one that is free. The port after the usual one is an archive's.
func (m Machine) Beside(n *config.Node, anyHTTP bool) error {
	port := func(address string) string { _, port, _ := net.SplitHostPort(address); return port }
	nodes, err := m.nodes()
	if err != nil {
		return err
	}
	var tcp []string
	for file, other := range nodes {
		if clash(other.Listen, n.Listen) {
			return fmt.Errorf("the node of %s has the UDP port %s: give this one an address with another port", file, port(n.Listen))
		}
		tcp = append(tcp, other.HTTP)
	}
	wanted := n.HTTP
	taken := func() bool { return slices.ContainsFunc(tcp, func(other string) bool { return clash(other, n.HTTP) }) }
	host, _, _ := net.SplitHostPort(wanted)
	for next := 7482; anyHTTP && taken(); next++ {
		n.HTTP = net.JoinHostPort(host, fmt.Sprint(next))
	}
	if taken() {
		return fmt.Errorf("another node here has the TCP port %s: give this one another in --http", port(n.HTTP))
	}
	if n.HTTP != wanted {
		m.say("Another node here has the TCP port %s, so this one serves clients at %s.", port(wanted), n.HTTP)
	}
	return nil
}

// nodes returns the machine's witnesses and replicas, by their configuration files.
func (m Machine) nodes() (map[string]*config.Node, error) {
	folders, err := os.ReadDir(m.Dir(""))
	if err != nil {
		return nil, err
	}
	nodes := map[string]*config.Node{}
	for _, folder := range folders {
		kind, _, _ := strings.Cut(folder.Name(), "@")
		file := filepath.Join(m.Dir(folder.Name()), kind+".toml")
		if kind != "witness" && kind != "authority" || !exists(file) {
			continue
		}
		if nodes[file], _, err = config.ReadNode(file); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// clash reports whether two nodes may be unable to listen at these addresses at once.
func clash(a, b string) bool {
	hostA, portA, _ := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	ipA, ipB := net.ParseIP(hostA), net.ParseIP(hostB)
	return portA == portB && (ipA == nil || ipB == nil || ipA.IsUnspecified() || ipB.IsUnspecified() || ipA.Equal(ipB))
}

// lists reports whether there is a roster, and it has that line.
func lists(r *cosign.Roster, l cosign.Listing) bool {
	return r != nil && bytes.Contains(r.Bytes(), fmt.Appendln(nil, l))
}

// fetchPresent keeps the roster in office beside the first, so that the node knows its peers.
func (m Machine) fetchPresent(ctx context.Context, c *config.Node, servers []string) error {
	first, err := config.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	present, err := succession.Present(ctx, first, servers)
	if present == nil { // in an outage, which may last until this witness is back, replicas may give no head
		if present, err = succession.Stopped(ctx, first, servers); present != nil && err == nil {
			err = fmt.Errorf("roster %d is the last that these servers know of", present.Generation)
		}
	}
	switch {
	case present == nil:
		return fmt.Errorf("%w\nIf the log has not begun, leave out --server", err)
	case err == nil:
		m.say("Roster %d is in office.", present.Generation)
		return config.WritePublic(c.LaterRosterFile(), present.Bytes())
	}
	// The node follows later handovers by itself, if it can find anybody. These servers may know less than it does.
	m.say("Note that %v.", err)
	kept, err := config.AdvanceRoster(c.LaterRosterFile(), present)
	if kept.Generation > present.Generation {
		m.say("Keeping roster %d in %s.", kept.Generation, c.LaterRosterFile())
	}
	return err
}
