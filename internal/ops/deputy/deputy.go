// Package deputy acts for a witness's operator, beside the witness. It tells the operator of a proposed roster,
// approves one that the operator's standing consent covers, and renews the witness's application.
//
// It has a goroutine of its own, and the witness never waits for it. Begin at [Deputy.Run].
package deputy

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/ledger"
)

// requestLimit bounds each request to the authority. A later turn tries again.
const requestLimit = 15 * time.Second

// A Witness is what a deputy needs of [witness.Witness].
type Witness interface {
	Status() witness.Status
	ProposedRoster() cosign.Digest
	FetchProposedRoster() []byte
	Ledger() *ledger.Ledger
}

// Config connects a deputy to its node.
type Config struct {
	Settings *config.Witness
	Keys     []*config.WitnessKey // the present ones, and any next
	Witness  Witness
	// Do runs f on the machine's goroutine, and waits for it.
	Do  func(ctx context.Context, f func()) error
	Log *slog.Logger
}

// A Deputy is that of one witness.
type Deputy struct {
	Config
	report  atomic.Pointer[Report]
	servers atomic.Pointer[[]string] // the authority's, if one of them took the last application; or nil

	proposal proposal
	renewal  renewal
	rosters  map[uint64]*cosign.Roster // from the ledger: the reviewed one, and the one that was approved by hand
}

// New returns a deputy, which has nothing to report until it runs.
func New(c Config) *Deputy {
	d := &Deputy{Config: c}
	d.report.Store(new(Report))
	return d
}

// Report returns what the operator is to know. It is safe for concurrent use.
func (d *Deputy) Report() Report { return *d.report.Load() }

// Run works until ctx ends.
func (d *Deputy) Run(ctx context.Context) {
	for {
		// With 2,000 witnesses that is 10 s. Nothing here is urgent, and many may share a machine.
		pause := max(time.Second, 5*time.Millisecond*time.Duration(len(d.inOffice().Witnesses)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		d.takeTurn(ctx, pause)
	}
}

// takeTurn does all that is due. pause is the time since the last turn.
func (d *Deputy) takeTurn(ctx context.Context, pause time.Duration) {
	var status witness.Status
	var proposed cosign.Digest
	err := d.Do(ctx, func() { status, proposed = d.Witness.Status(), d.Witness.ProposedRoster() })
	if err != nil {
		return // the node is stopping
	}
	d.follow(ctx, proposed)
	report := d.consider(ctx, status, pause)
	report.Application = d.renew(ctx, status)
	d.report.Store(&report)
}

func (d *Deputy) inOffice() *cosign.Roster { return d.Witness.Ledger().Head().Roster }
