package main

import (
	"context"
	"fmt"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/proof"
)

// A retirement is where the servers' log leaves a roster.
type retirement struct {
	reader   *client.Client // which trusts that roster
	handover uint64
}

// checkRetired refuses what a retired roster of the line has signed after its handover, or beside the log. Its keys may have leaked.
func (v *verifyCommand) checkRetired(ctx context.Context, c *cosign.Certificate) error {
	generation := c.Roster().Generation
	if generation >= v.line[len(v.line)-1].Generation {
		return nil
	}
	r, err := v.retirementOf(ctx, c.Roster())
	if err != nil {
		return fmt.Errorf("roster %d has retired, and no server says when: %w", generation, err)
	}
	err = proof.CheckNotRetired(c, r.handover)
	if err != nil {
		return err
	}
	logged, err := r.reader.Statement(ctx, c.Number) // only an archive need have it
	if err == nil && logged.Checkpoint != c.Checkpoint {
		return fmt.Errorf("statement %d is signed by roster %d, which has retired, and the log has another of that number", c.Number, generation)
	}
	return nil
}

func (v *verifyCommand) retirementOf(ctx context.Context, roster *cosign.Roster) (*retirement, error) {
	if known := v.retirements[roster.Generation]; known != nil {
		return known, nil
	}
	reader, err := client.New(client.Config{Roster: roster, Servers: v.servers})
	if err != nil {
		return nil, err
	}
	handover, err := reader.Handover(ctx, v.line[roster.Generation-v.roster.Generation+1])
	if err != nil {
		return nil, err
	}
	v.retirements[roster.Generation] = &retirement{reader, handover.Number}
	return v.retirements[roster.Generation], nil
}
