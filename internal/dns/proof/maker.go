package proof

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"halden.example/halden/client"
	"halden.example/halden/snapshot"
)

// A Maker puts what its client has verified into proofs. Those can be checked with the client's
// pinned roster, or with any later one up to that of their first statement. It is safe for concurrent use.
type Maker struct {
	Client *client.Client

	mu        sync.Mutex
	handovers []Part // from the pinned roster on, as far as they have been needed
}

// AddRecords adds a proof of some names in an entry's snapshot.
func (m *Maker) AddRecords(ctx context.Context, f *File, e *client.Entry, proof []byte) error {
	return m.add(ctx, f, &f.Records, e, proof)
}

// AddEdits adds the changes of an entry that has its payload.
func (m *Maker) AddEdits(ctx context.Context, f *File, e *client.Entry) error {
	return m.add(ctx, f, &f.Edits, e, e.Payload)
}

// AddLookup adds a name's present records.
func (m *Maker) AddLookup(ctx context.Context, f *File, name snapshot.Name) error {
	answer, err := m.Client.Lookup(ctx, name)
	if err != nil {
		return err
	}
	return m.AddRecords(ctx, f, answer.Head, answer.Proof)
}

func (m *Maker) add(ctx context.Context, f *File, parts *[]Part, e *client.Entry, data []byte) error {
	excerpt, certificate, err := m.Client.Excerpt(ctx, e)
	if err != nil {
		return err
	}
	handovers, err := m.handoversTo(ctx, certificate.Roster().Generation)
	if err != nil {
		return err
	}
	if len(handovers) > len(f.Handovers) {
		f.Handovers = handovers
	}
	*parts = append(*parts, Part{excerpt, data})
	return nil
}

// Prepare fetches the handovers so far, so that the next proof need not wait for them.
func (m *Maker) Prepare(ctx context.Context) error {
	_, err := m.handoversTo(ctx, m.Client.Roster().Generation)
	return err
}

func (m *Maker) handoversTo(ctx context.Context, generation uint64) ([]Part, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rosters := m.Client.Rosters()
	count := int(generation - rosters[0].Generation)
	for i := len(m.handovers); i < count; i++ {
		e, err := m.Client.Handover(ctx, rosters[i+1])
		if err != nil {
			return nil, fmt.Errorf("fetching the handover to roster %d: %w", rosters[i+1].Generation, err)
		}
		excerpt, _, err := m.Client.Excerpt(ctx, e)
		if err != nil {
			return nil, err
		}
		m.handovers = append(m.handovers, Part{excerpt, rosterDifference(rosters[i].Bytes(), rosters[i+1].Bytes())})
	}
	return slices.Clone(m.handovers[:count]), nil
}
