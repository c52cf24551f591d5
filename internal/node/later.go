package node

import (
	"log/slog"
	"sync"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// A laterRoster keeps the roster in office in a witness's data folder. Without its ledger the
// witness begins again at the first roster, and by then no node may have a key that it lists.
type laterRoster struct {
	config *config.Node
	log    *slog.Logger
	mu     sync.Mutex // held during a write
	writes sync.WaitGroup
}

// keep writes in the background, since the next tick must not wait for it.
func (l *laterRoster) keep(r *cosign.Roster) {
	if r.Generation == 1 {
		return
	}
	l.writes.Go(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if _, err := config.AdvanceRoster(l.config.OwnRosterFile(), r); err != nil {
			l.log.Warn(`cannot keep the roster in office: save the output of "halden roster fetch" there`, "file", l.config.LaterRosterFile(), "because", err)
		}
	})
}
