// Package submit prepares changes for people: it reads what is published, so
// that a change can be shown as a difference and can carry a new serial.
//
// It pins no roster, and so believes the replicas to which it hands its token.
package submit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// readOnceBegun waits for a new log's first statement, before which a replica answers 404.
func readOnceBegun(ctx context.Context, c *writeapi.Client, path string) ([]byte, error) {
	for {
		data, err := c.Read(ctx, path)
		if refusal, ok := errors.AsType[*writeapi.Refusal](err); !ok || refusal.Status != http.StatusNotFound {
			return data, err
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("the log has no statement yet: %w", err)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// lookup does without the roster, which takes seconds to check.
func lookup(ctx context.Context, c *writeapi.Client, name snapshot.Name) ([]snapshot.Record, error) {
	data, err := readOnceBegun(ctx, c, "/lookup/"+url.PathEscape(strings.TrimSuffix(name.String(), ".")))
	if err != nil {
		return nil, err
	}
	x, err := cosign.ParseExcerpt(data)
	if err != nil {
		return nil, err
	}
	head := x.Entries[len(x.Entries)-1]
	statement, err := cosign.ParseStatement(head.Statement)
	if err != nil {
		return nil, err
	}
	return snapshot.CheckLookup(statement.Snapshot, name, head.Attachment)
}

// An Apex is the top of the published zone.
type Apex struct {
	Name   snapshot.Name
	Signed bool // with DNSSEC or ZONEMD, both of which cover the serial
}

// FindApex returns the apex of the published zone that holds a name.
func FindApex(ctx context.Context, c *writeapi.Client, owner snapshot.Name) (Apex, error) {
	names := []snapshot.Name{owner}
	for len(names[0]) > 1 {
		names = slices.Insert(names, 0, names[0].Parent())
	}
	for _, name := range names {
		records, err := lookup(ctx, c, name)
		if err != nil {
			return Apex{}, fmt.Errorf("looking for the zone's serial (--serial keep does without): %w", err)
		}
		if zone.SOA(name, records) == nil {
			continue
		}
		return Apex{name, slices.ContainsFunc(records, func(r snapshot.Record) bool {
			return r.Covers() == dns.TypeSOA || r.Type == dns.TypeZONEMD
		})}, nil
	}
	return Apex{}, fmt.Errorf("no published zone holds %v: write names in full, or if the log is empty start with a whole zone, from --zone", owner)
}

// SetsSerial reports whether edits see to the serial themselves.
func SetsSerial(edits []snapshot.Edit) bool {
	return slices.ContainsFunc(edits, func(e snapshot.Edit) bool {
		return e.Op == snapshot.Advance || e.Op != snapshot.Remove && zone.SOA(e.Name, e.Records) != nil
	})
}

// ZoneName returns the name of the published zone. It fetches all of that.
func ZoneName(ctx context.Context, c *writeapi.Client) (snapshot.Name, error) {
	read, err := Published(ctx, c)
	if err != nil {
		return "", err
	}
	published, _, err := read(ctx)
	if err != nil {
		return "", err
	}
	if name := zone.FindApex(published); name != "" {
		return name, nil
	}
	return "", errors.New("no zone is published yet")
}

// OnlyRemoves reports whether edits are a take-down: they add no record.
func OnlyRemoves(edits []snapshot.Edit) bool {
	return !slices.ContainsFunc(edits, func(e snapshot.Edit) bool { return e.Op != snapshot.Remove && e.Op != snapshot.Advance })
}

// WriteDifference writes the records that go and come, in the manner of diff,
// and then a summary.
func WriteDifference(w io.Writer, old, next *snapshot.Snapshot) error {
	differences := slices.SortedFunc(snapshot.Differences(old, next), func(a, b snapshot.Difference) int {
		return zone.Compare(a.Name, b.Name)
	})
	buffered := bufio.NewWriter(w)
	var counts [2]int
	for _, d := range differences {
		for i, records := range [2][]snapshot.Record{d.Removed(), d.Added()} {
			counts[i] += len(records)
			for _, r := range records {
				fmt.Fprintf(buffered, "%c %s\n", "-+"[i], zone.Text(d.Name, r))
			}
		}
	}
	fmt.Fprintf(buffered, "; names that differ: %d, records removed: %d, added: %d\n", len(differences), counts[0], counts[1])
	return buffered.Flush()
}
