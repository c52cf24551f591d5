package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
)

// Witness calls create to make the keys and the configuration, unless the machine has
// them, and gives announce the witness's line. Once it has a roster it starts the witness.
func (m Machine) Witness(ctx context.Context, trust Trust, create func(dir string) error, announce func(cosign.Listing)) error {
	first, err := trust.roster(ctx)
	if err != nil {
		return err
	}
	if first != nil && first.Generation != 1 {
		return fmt.Errorf("that is roster %d, and a witness verifies the log from roster 1: ask for the id of that one", first.Generation)
	}
	var c *config.Witness
	err = m.asService("witness", func(dir string) (err error) {
		file := filepath.Join(dir, "witness.toml")
		fresh := !exists(file)
		if fresh {
			if err := allOrNone(dir, func() error { return create(dir) }); err != nil {
				return err
			}
		} else {
			m.say("Keeping the keys and the configuration in %s.", dir)
		}
		if c, err = config.ReadWitness(file); err != nil {
			return err
		}
		key, err := config.ReadWitnessKey(c.Key)
		if err != nil {
			return err
		}
		announce(key.Listing())
		if fresh {
			m.say("Back up %s, which is secret, and %s.", c.Key, file)
		}
		if !lists(first, key.Listing()) {
			m.say("Send the roster line to the authority, unless you have already.")
			if succession.Domain(key.Name) != "" {
				m.say("To show the other operators that it is yours, %s", vouch.Advice(key.Listing()))
			}
		}
		if first != nil {
			if err := m.pin(c.Roster, first); err != nil {
				return err
			}
		}
		if !exists(c.Roster) || len(trust.Servers) == 0 {
			return nil
		}
		return m.fetchPresent(ctx, &c.Node, trust.Servers)
	})
	switch {
	case err != nil:
		return err
	case !exists(c.Roster) && len(trust.Servers) > 0:
		return errors.New("the witness is not started: add --roster-id, with the id of the log's first roster as other operators know it")
	case !exists(c.Roster):
		m.say("When the authority has sent you the roster, run: halden setup witness --roster FILE")
		return nil
	}
	return m.start(ctx, "witness", "http://"+c.HTTP+"/healthz", "ok")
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
