package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// An OutsideError says that a name is not in the log's zone. The log knows nothing of it, so it may well exist.
type OutsideError struct {
	Name, Zone snapshot.Name
	Head       *Entry // from [Client.Lookup], the statement that has no records for Name; otherwise nil
}

func (e *OutsideError) Error() string {
	return fmt.Sprintf("%v is not in the log's zone, %v, so the log proves nothing of it: write the name in full, or ask its own zone's log", e.Name, e.Zone)
}

// CheckInZone returns an [*OutsideError] unless the name is the zone's own or lies below it. In a log
// that has no SOA record, every name passes. It makes one request, until the client has learned the zone's name.
func (c *Client) CheckInZone(ctx context.Context, name snapshot.Name) error {
	return c.checkInZone(ctx, name, nil)
}

func (c *Client) checkInZone(ctx context.Context, name snapshot.Name, head *Entry) error {
	apex, err := c.proveApex(ctx)
	if errors.Is(err, errNoZone) && head != nil {
		apex, err = c.searchApex(ctx, head)
	}
	switch {
	case errors.Is(err, errNoZone):
		return nil
	case err != nil:
		return fmt.Errorf("asking for the name of the log's zone: %w", err)
	case !name.Within(apex):
		return &OutsideError{name, apex, head}
	}
	return nil
}

var errNoZone = errors.New("it shows no SOA record")

// proveApex takes a statement of any age, since no change can move a zone's SOA record.
// A server that hides the record is passed over for the next.
func (c *Client) proveApex(ctx context.Context) (snapshot.Name, error) {
	if known := c.apex.Load(); known != nil {
		return *known, nil
	}
	return race(ctx, c, c.quick(), func(s server) (snapshot.Name, error) {
		proof, _, err := s.proofFor(0, "\x00")
		if err != nil {
			return "", err
		}
		for name := range proof.Names() {
			records, _ := proof.Lookup(name)
			if (&Answer{Records: records}).Has(dns.TypeSOA) {
				c.apex.Store(&name)
				return name, nil
			}
		}
		return "", final{errNoZone}
	})
}

// maxWithoutZone bounds the snapshot that is read to see that it has no SOA record.
const maxWithoutZone = 16 << 20

// searchApex is for when no server shows an SOA record. They may all hide it, and only the whole snapshot proves that there is none.
func (c *Client) searchApex(ctx context.Context, head *Entry) (snapshot.Name, error) {
	root, last := head.Statement.Snapshot, c.withoutZone.Load()
	if root == snapshot.Empty().Root() || last != nil && *last == root {
		return "", errNoZone
	}
	whole, _, err := c.snapshotWithin(ctx, maxWithoutZone)
	if err != nil {
		return "", fmt.Errorf("no server shows an SOA record, or a snapshot of up to %d MiB without one: %w", maxWithoutZone>>20, err)
	}
	var apex snapshot.Name
	for name, records := range whole.All() {
		if (&Answer{Records: records}).Has(dns.TypeSOA) && (apex == "" || len(name) < len(apex)) {
			apex = name
		}
	}
	if apex == "" {
		c.withoutZone.Store(new(whole.Root()))
		return "", errNoZone
	}
	c.apex.Store(&apex)
	return apex, nil
}
