package writeapi

import (
	"slices"
	"strings"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

const cannotTell = "it is not known whether each removal found something: look the names up"

// mayMiss reports whether a change's receipt may list removals that found nothing.
func mayMiss(key string, edits []snapshot.Edit) bool {
	return !strings.HasPrefix(key, ZoneKey) && slices.ContainsFunc(edits, func(e snapshot.Edit) bool { return e.Op == snapshot.Remove })
}

func (r *Receipt) warn(warning string) { r.Warning = strings.Trim(r.Warning+"; "+warning, "; ") }

// noteUnmatched tells in a receipt of the removals that found nothing. It goes by the zone just before
// the change, so a repeat of a removal that did find something is not blamed.
func (s Server) noteUnmatched(receipt *Receipt, c *change) {
	if !mayMiss(c.key, c.edits) {
		return
	}
	var known bool
	receipt.Unmatched, known = s.replays.unmatched(s.Replica.Ledger(), receipt.Number, c)
	receipt.warn(zone.UnmatchedWarning(receipt.Unmatched))
	if !known {
		receipt.warn("this replica no longer has the zone from before the change, so it cannot tell whether each removal found something: check their spelling")
	}
}

// replays has the removals that found nothing in the last statements. Each is replayed once, however many ask.
type replays struct {
	mu   sync.Mutex
	ring [64]replay // by number; a ledger keeps fewer snapshots
}

type replay struct {
	number    uint64
	unmatched map[[16]byte][]string // by ID, for each change but the first
	first     [16]byte              // its ID. It may be a whole zone, and nothing comes before it
}

func (r *replays) unmatched(log *ledger.Ledger, number uint64, c *change) (lines []string, known bool) {
	before := log.SnapshotAt(number - 1)
	if before == nil {
		return nil, false
	}
	p := r.of(log, number, before)
	if p.number != number {
		return nil, false
	} else if p.first == c.id {
		return zone.Unmatched(before, c.edits), true
	}
	return p.unmatched[c.id], true
}

// of returns the replay of a statement, or of another if that cannot be read.
func (r *replays) of(log *ledger.Ledger, number uint64, before *snapshot.Snapshot) replay {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.ring[number%uint64(len(r.ring))]
	if p.number == number {
		return *p
	}
	s, err := log.Parsed(number)
	payload, payloadErr := log.Payload(number)
	if err != nil || payloadErr != nil {
		return *p
	}
	var changes [][]byte
	for _, list := range intake.ChangesIn(s, payload[:s.Batch.Size], payload[s.Batch.Size:]) {
		more, _ := snapshot.SplitChanges(list) // witnesses have checked their form
		changes = append(changes, more...)
	}
	if len(changes) > 0 {
		*p = replay{number, zone.UnmatchedAfter(before, changes[0], changes[1:]), [16]byte(changes[0])}
	}
	return *p
}
