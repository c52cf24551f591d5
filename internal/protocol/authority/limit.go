package authority

import (
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// A log's limit is in its statements, so that every witness and client knows it. Under one key it only rises.
// A log states none until its operator sets one or its first zone needs one.

// Limit returns the limit by which a change would be judged now, on any goroutine.
func (r *Replica) Limit() snapshot.Limit { return max(r.ledger.Head().NextLimit(), r.config.Limit) }

// StateLimit has this leader's statements state at least that limit.
func (r gateView) StateLimit(limit snapshot.Limit) { r.leading.limit = max(r.leading.limit, limit) }

// withOwnLimit is for the statement that retires a key, whose thief may have raised the limit. That falls to the
// operator's setting, but leaves the zone room to double.
func (r *Replica) withOwnLimit(top *ledger.Tip) *ledger.Tip {
	lowered := *top
	lowered.Limit = min(top.Limit, max(r.config.Limit, snapshot.MaxSize, 2*snapshot.Limit(top.Snapshot.Size())))
	r.leading.limit = min(r.leading.limit, lowered.Limit)
	return &lowered
}
