package setup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority"
)

// A Sibling is a machine's first witness, from which that of a further log takes what the operator leaves out.
type Sibling struct {
	*config.Witness
	Key *config.WitnessKey
}

// Sibling returns the first witness, or nil if the machine has none or that one is being set up.
func (m Machine) Sibling() (*Sibling, error) {
	file := filepath.Join(m.Dir("witness"), "witness.toml")
	if m.Instance == "" || !exists(file) {
		return nil, nil
	}
	c, err := config.ReadWitness(file)
	if err != nil {
		return nil, err
	}
	key, err := config.ReadWitnessKey(c.Key)
	return &Sibling{c, key}, err
}

// FreeAddress returns the host of an address, with the first UDP port above it that no node here has.
func (m Machine) FreeAddress(address string) (string, error) {
	nodes, err := m.nodes()
	if err != nil {
		return "", err
	}
	host, digits, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(digits)
	for isTaken := true; isTaken; {
		port++
		isTaken = false
		for _, other := range nodes {
			isTaken = isTaken || clash(other.Listen, fmt.Sprint(":", port))
		}
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), nil
}

// Authorities asks a replica where they all are. A false answer could only keep the witness from being heard.
func Authorities(ctx context.Context, servers []string) (addresses []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout/4)
	defer cancel()
	var status struct{ Replicas []authority.ReplicaInfo }
	if err := (&writeapi.Client{Servers: servers}).Get(ctx, "/status", &status); err != nil {
		return nil, fmt.Errorf("asking for the replicas' addresses: %w: check --server, or give --authorities", err)
	}
	for _, r := range status.Replicas {
		addresses = append(addresses, r.Address)
	}
	if addresses == nil {
		return nil, errors.New("--server names no replica of the authority: name one, or give --authorities")
	}
	return addresses, nil
}

// apply sends the witness's application, if the operator has said who runs it: now, in an earlier run, or for the first witness.
func (m Machine) apply(ctx context.Context, plan WitnessPlan, c *config.Witness, key *config.WitnessKey) (applied bool, err error) {
	if !exists(c.Roster) || len(plan.Trust.Servers) == 0 {
		return false, nil
	}
	first, err := config.ReadRoster(c.Roster)
	if err != nil {
		return false, err
	}
	form, err := application.ReadForm(c)
	if err != nil {
		return false, err
	}
	// A run that restores a witness may be in an outage, with another witness for --server.
	inOffice, _ := c.ReadLaterRoster(first)
	if plan.Operator == (application.Operator{}) && (len(form.Servers) > 0 || lists(inOffice, key.Listing())) {
		return true, nil
	}
	form.Servers, form.Operator = plan.Trust.Servers, plan.Operator.Or(form.Operator)
	sibling, err := m.Sibling()
	if err != nil {
		return false, err
	}
	if sibling != nil && sibling.Key.Name == key.Name {
		siblings, err := application.ReadForm(sibling.Witness)
		if err != nil {
			return false, err
		}
		form.Operator = form.Operator.Or(siblings.Operator)
		form.Add(application.Endorse(sibling.Key, first.Origin, key.Listing()))
	}
	if form.Operator == (application.Operator{}) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout/2)
	defer cancel()
	if err := form.Submit(ctx, c); err != nil {
		return false, fmt.Errorf("applying to the authority: %w\nThe keys are kept, so you can repeat this command", err)
	}
	m.say("The authority has the application.")
	return true, nil
}
