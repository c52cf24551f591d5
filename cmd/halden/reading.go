package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/config"
)

// Statuses of the commands that read the log, besides 0 and 1.
const (
	statusChanged = 2
	statusCheated = 3
)

// readingFlags are those of every command that reads the log.
type readingFlags struct {
	roster  string
	policy  policyFlag
	servers []string
	state   string
	maxAge  time.Duration
	json    bool
}

func (f *readingFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.roster, "roster", "", "the `file` of the roster to trust (required)")
	f.policy.addTo(cmd)
	listVar(flags, &f.servers, "server", "the `URL` of a replica, witness or cache (required; may be repeated)")
	// Off by default: [client.Config.Store] says why, and when to give it.
	flags.StringVar(&f.state, "state", "", "a `folder` in which to remember how far the log has come, so that no server can turn it back")
	flags.DurationVar(&f.maxAge, "max-age", client.DefaultMaxAge, "the age at which a head is stale")
	flags.BoolVar(&f.json, "json", false, "print JSON, one object a line")
	cmd.MarkFlagRequired("roster")
	cmd.MarkFlagRequired("server")
}

// store returns nil if there is no folder for state.
func (f *readingFlags) store() client.Store {
	if f.state == "" {
		return nil
	}
	return client.Folder(f.state)
}

// lockPlace keeps out a second run of a command, with which this one would skip or repeat what it prints.
// It allows 3 s for one that is just ending.
func (f *readingFlags) lockPlace(command, name string) (unlock func(), err error) {
	type lock struct {
		unlock func()
		err    error
	}
	locked, tooLate := make(chan lock), make(chan struct{})
	go func() {
		unlock, err := client.Lock(f.store(), name)
		select {
		case locked <- lock{unlock, err}:
		case <-tooLate:
			if err == nil {
				unlock()
			}
		}
	}()
	select {
	case l := <-locked:
		return l.unlock, l.err
	case <-time.After(3 * time.Second):
		close(tooLate)
		return nil, fmt.Errorf("another halden %s keeps its place in %s: give this one a --state of its own", command, f.state)
	}
}

// client returns a client that tells log, which may be nil, of bad servers.
func (f *readingFlags) client(log *slog.Logger) (*client.Client, error) {
	return f.clientWith(f.store(), log)
}

func (f *readingFlags) clientWith(store client.Store, log *slog.Logger) (*client.Client, error) {
	roster, err := config.ReadRoster(f.roster)
	if err != nil {
		return nil, err
	}
	if err := f.policy.checkWhole(store); err != nil {
		return nil, err
	}
	return client.New(client.Config{Roster: roster, Policy: f.policy.Policy, Servers: f.servers, Store: store, MaxAge: f.maxAge, Log: log})
}

// show prints a result as a line of JSON, or else in its own words.
func show(w io.Writer, asJSON bool, result fmt.Stringer) error {
	if asJSON {
		return json.NewEncoder(w).Encode(result)
	}
	_, err := fmt.Fprintln(w, result)
	return err
}

// withEvidence makes sure that the proof of a fork is not lost with the process.
func withEvidence(err error) error {
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok {
		return err
	}
	if proof := fork.Proof(); len(proof) > 0 {
		err = fmt.Errorf("%w\nSave the lines below, and publish them: \"halden verify\" checks them.\n%s", err, proof)
	}
	return exitError{statusCheated, err}
}

// A certified is what people are told of a valid certificate.
type certified struct {
	Origin     string      `json:"origin"`
	Number     uint64      `json:"number"`
	Root       cosign.Hash `json:"root"`
	Time       time.Time   `json:"time"`
	Generation uint64      `json:"generation"`
	Signers    int         `json:"signers"`
	Threshold  int         `json:"threshold"`
	Witnesses  int         `json:"witnesses"`
}

func describeCertificate(c *cosign.Certificate) certified {
	r := c.Roster()
	return certified{c.Origin, c.Number, c.Root, time.UnixMilli(c.Time).UTC(), r.Generation, c.Aggregate.Signers.Count(), r.Threshold, len(r.Witnesses)}
}

func (c certified) String() string {
	return fmt.Sprintf("statement %d of %s, stamped %s, signed by %d of %d witnesses (it takes %d)",
		c.Number, c.Origin, c.Time.Format(stampLayout), c.Signers, c.Witnesses, c.Threshold)
}

const stampLayout = monitor.StampLayout
