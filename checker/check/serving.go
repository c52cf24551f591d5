package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

const (
	// neverPruned is how many of its last statements a node keeps, whatever its limits.
	neverPruned = 600
	// renewal is how soon a replica takes up a new TLS certificate: a second, and half of one to read it.
	renewal = 1500
)

// checkRedirections requires that a node sends readers away only for what it may have
// pruned, and only to the same path. The archive's answers are checked like any other.
func (c *checker) checkRedirections() {
	for _, e := range c.Exchanges {
		if e.Server == record.Archive && e.Status != 0 && !c.replicasFaulty(e.Began-calm, e.Ended) {
			c.require("requests that an archive had to serve", e.Status == http.StatusOK, Durable, "the archive answered %s with %d at %s", e.Path, e.Status, clock(e.Began))
		}
		if e.Status != http.StatusTemporaryRedirect {
			continue
		}
		c.require("redirections", strings.HasSuffix(e.Location, e.Path), Durable, "%s sent a reader of %s to %q", e.Server, e.Path, e.Location)
		// A node that has lost its disk does not fetch the past.
		wiped := slices.ContainsFunc(c.faultsOf[e.Server], func(f Fault) bool { return f.Do == "wipe" && f.From < e.Ended })
		switch kindOf(e) {
		case "roster", "handover":
			c.violate(Durable, "%s has pruned %s, which it must keep for good", e.Server, e.Path)
		case "statement", "certificate", "payload":
			if head := c.headAt(e.Ended + second); !wiped && numberOf(e)+neverPruned > head {
				c.violate(Durable, "%s has pruned %s, with the head at %d", e.Server, e.Path, head)
			}
		}
	}
}

// checkDerived checks the answers whose every byte follows from the log: proofs of consistency, tiles and rosters.
func (c *checker) checkDerived() {
	var leaves []format.Hash
	rosters := map[uint64]format.Hash{}
	for n, p := range c.log {
		if rosters[p.roster.Generation] = p.roster.ID; n > 0 {
			leaves = append(leaves, format.Leaf(p.bytes))
		}
	}
	for _, e := range c.Exchanges {
		if e.Status != http.StatusOK {
			continue
		}
		var a, b int
		scan := func(pattern string) bool {
			_, err := fmt.Sscanf(e.Path, pattern, &a, &b)
			return err == nil
		}
		var want []byte
		switch {
		case kindOf(e) == "roster":
			if id, known := rosters[numberOf(e)]; known {
				c.require("rosters fetched", format.Sum(e.Body) == id, Consent, "%s answered %s with another roster", e.Server, e.Path)
			}
			continue
		case scan("/consistency/%d/%d") && b <= len(leaves):
			want = format.Consistency(a, leaves[:b])
		case scan("/tile/0/%d.p/%d") && 256*a+b <= len(leaves):
			for _, leaf := range leaves[256*a:][:b] {
				want = append(want, leaf[:]...)
			}
		case scan("/tile/entries/%d.p/%d") && 256*a+b <= len(leaves):
			for _, p := range c.log[256*a+1:][:b] {
				want = append(binary.BigEndian.AppendUint16(want, uint16(len(p.bytes))), p.bytes...)
			}
		default:
			continue
		}
		c.require("answers worked out anew: /"+kindOf(e), bytes.Equal(e.Body, want), InOrder, "%s answered %s with what does not follow from the log", e.Server, e.Path)
	}
}

// checkHeaders requires that no cache may keep an answer which is true
// only for now, and that a submitter who must wait is told how long.
func (c *checker) checkHeaders() {
	for _, e := range c.Exchanges {
		if e.Status == http.StatusTooManyRequests {
			c.require("answers of 429", e.RetryAfter != "", Durable, "%s answered 429 without Retry-After", e.Server)
		}
		kind, unkept := kindOf(e), strings.Contains(e.Cache, "no-store")
		passing := e.Status == http.StatusNotFound || e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTemporaryRedirect
		if passing && (kind == "certificate" || kind == "statement" || kind == "entry") || kind == "evidence" && e.Status != 0 {
			c.require("answers that no cache may keep", unkept, Caching, "%s answered %s with %d and Cache-Control %q", e.Server, e.Path, e.Status, e.Cache)
		}
		if kind == "entries" && e.Status == http.StatusOK && c.endsAtHead(e) {
			c.require("runs of entries that no cache may keep", unkept, Caching, "%s ended %s at its head, with Cache-Control %q", e.Server, e.Path, e.Cache)
		}
		notYet := e.Status == http.StatusNoContent && kind == "entry" || e.Status == http.StatusNotFound && kind == "full"
		if notYet || e.Status == http.StatusOK && (isHead(e) || e.Path == "/full/checkpoint") {
			brief := slices.Contains(strings.Split(e.Cache, ", "), "max-age=1")
			c.require("answers that a cache may keep for 1 s", brief || unkept, Caching, "%s answered %s with Cache-Control %q", e.Server, e.Path, e.Cache)
		}
	}
}

// endsAtHead reports whether a run of entries is short, and not because of a handover.
func (c *checker) endsAtHead(e record.Exchange) bool {
	x, err := format.ParseExcerpt(e.Body)
	if err != nil {
		return false
	}
	last := x.Before.Size + uint64(len(x.Statements))
	return last < numberOf(e) && last <= c.head() && c.log[last].roster == c.log[last-1].roster
}

// checkTLS requires a replica to serve the newest certificate that it was given. Serials
// count the renewals. A handshake with a replica that is free of faults must succeed.
func (c *checker) checkTLS() {
	for _, e := range c.Exchanges {
		if kindOf(e) != "tls" || c.faulty(e.Server, e.Began-deadline, e.Ended) {
			continue
		}
		var renewals uint64
		for _, event := range c.Events {
			if event.Do == "renew" && event.Until+renewal < e.Began {
				renewals++
			}
		}
		if c.require("TLS handshakes", e.Status != 0, TLS, "a handshake with %s failed at %s: %s", e.Server, clock(e.Began), e.Error) && renewals > 0 {
			c.require("TLS handshakes after a renewal", numberOf(e) > renewals, TLS, "at %s, %s still served certificate %d", clock(e.Began), e.Server, numberOf(e))
		}
	}
}
