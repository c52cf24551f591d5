package check

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"

	"halden.example/review/format"
)

// A change of the authority's key may lower the log's limit, but not below this, or twice the zone before it.
const leastLimit = 1 << 29

// A published statement has been replayed.
type published struct {
	limit    uint64 // 0 unless the statement has one
	bytes    []byte
	changes  []format.Change
	frontier format.Frontier
	snapshot *format.Trie
	roster   *format.Roster // which signs the next statement
	broken   bool           // the zone is signed, and the recorder has forced an unsigned record into it

	seen         int64 // when a client first had a certificate of it or of a later one
	certificates []*format.Certificate
	firsts       []*format.Certificate // those that were not served as full ones
}

func (c *checker) head() uint64 { return uint64(len(c.log) - 1) }

// headAt returns the number of the last statement that a client had seen by some time.
func (c *checker) headAt(at int64) uint64 {
	return uint64(sort.Search(int(c.head()), func(i int) bool { return c.log[i+1].seen > at }))
}

// entries gathers the statements that came with their payloads, by number.
func (c *checker) entries() map[uint64]Entry {
	all, payloads := slices.Clone(c.Entries), map[string][]byte{}
	for _, e := range c.Exchanges {
		if e.Status == http.StatusOK && kindOf(e) == "payload" {
			payloads[e.Path] = e.Body
		}
	}
	for _, e := range c.Exchanges {
		if x, err := format.ParseExcerpt(e.Body); err == nil && kindOf(e) == "entry" {
			all = append(all, Entry{x.Statements[0], x.Attachments[0]}, Entry{x.Statements[0], payloads[fmt.Sprint("/payload/", x.Before.Size+1)]})
		}
	}
	byNumber := map[uint64]Entry{}
	for _, e := range all {
		s, err := format.ParseStatement(e.Statement)
		if err != nil {
			c.violate(InOrder, "a client took a malformed statement: %v", err)
			continue
		}
		if len(e.Payload) == 0 && !s.Owns(nil) {
			continue // it was left out
		}
		if !c.require("payloads held against their digests", s.Owns(e.Payload), NothingHidden, "statement %d was served with another's payload", s.Number) {
			continue
		}
		if first, ok := byNumber[s.Number]; !ok {
			byNumber[s.Number] = e
		} else if !bytes.Equal(first.Statement, e.Statement) {
			c.violate(OneStatement, "clients were served two statements numbered %d", s.Number)
		}
	}
	return byNumber
}

// replay builds the log and its snapshots from the first statement on.
func (c *checker) replay() error {
	roster, err := format.ParseRoster(c.Roster)
	if err != nil {
		return fmt.Errorf("the roster: %w", err)
	}
	c.log = []*published{{roster: roster}}
	if len(c.Run.Witnesses) == 0 {
		c.Run.Witnesses = roster.Names
	}
	entries := c.entries()
	for number := uint64(1); entries[number].Statement != nil; number++ {
		e, last := entries[number], c.log[number-1]
		s, _ := format.ParseStatement(e.Statement)
		p := &published{bytes: e.Statement, frontier: last.frontier.Append(format.Leaf(e.Statement)), roster: last.roster, seen: never}
		c.require("statements replayed", s.History == last.frontier.Root() && s.Origin == roster.Origin, InOrder, "statement %d does not extend the log", number)
		if s.Roster != last.roster.ID {
			c.violate(Consent, "statement %d names a roster that is not in office", number)
		}
		p.changes, err = s.ChangesIn(e.Payload)
		if p.snapshot, _ = last.snapshot.Apply(p.changes); err != nil || p.snapshot.Root() != s.Snapshot {
			c.violate(NothingHidden, "the changes of statement %d do not give its snapshot", number)
		}
		if s.Handover != nil {
			next, err := last.roster.Successor(s, e.Payload[:s.Batch.Size])
			if c.require("handovers", err == nil, Consent, "the handover in statement %d: %v", number, err) {
				p.roster = next
			}
		}
		if p.limit = s.Limit; p.limit < last.limit && (p.roster.SameAuthority(last.roster) || p.limit < max(leastLimit, 2*last.snapshot.Size())) {
			c.violate(InOrder, "statement %d lowers the log's limit", number)
		}
		c.log = append(c.log, p)
	}
	if c.head() == 0 {
		return errors.New("statement 1 was not recorded, so nothing can be checked")
	}
	return nil
}

// certificate checks one that a server gave out at some time, and returns it if it is good.
func (c *checker) certificate(data []byte, server string, at int64) *format.Certificate {
	cert, known := c.certificates[string(data)]
	if !known {
		cert = c.verify(data, server)
		c.certificates[string(data)] = cert
	}
	if cert != nil {
		for n := min(cert.Number, c.head()); n > 0 && c.log[n].seen > at; n-- {
			c.log[n].seen = at
		}
	}
	return cert
}

func (c *checker) verify(data []byte, server string) *format.Certificate {
	cert, err := format.ParseCertificate(data)
	if err == nil {
		err = c.log[min(cert.Number-1, c.head())].roster.Verify(cert)
	}
	if !c.require("certificates verified", err == nil, Threshold, "%s served a bad certificate: %v", server, err) {
		return nil
	}
	if cert.Number > c.head() {
		// A recording can end while a few statements are on their way to its followers.
		c.require("certificates past the replayed log", cert.Number <= c.head()+window, Durable, "statement %d was published, but the log could be fetched only up to %d", cert.Number, c.head())
		return cert
	}
	p := c.log[cert.Number]
	if cert.Root != p.frontier.Root() {
		c.violate(OneStatement, "%s served a valid certificate of another log at %d", server, cert.Number)
		return nil
	}
	p.certificates = append(p.certificates, cert)
	return cert
}
