package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

// A place is where in the log a change is.
type place struct {
	number uint64
	order  int // among all changes
}

// encode works out, from the text that the recorder sent, the bytes that the log must hold.
func encode(key, text string) []byte {
	line, rest, _ := strings.Cut(text, "\n")
	var name string
	r := format.Record{Type: format.TypeTXT}
	if _, err := fmt.Sscanf(line, "replace %s %d TXT", &name, &r.TTL); err != nil {
		return nil
	}
	for _, quoted := range strings.Fields(line)[4:] {
		r.Data = append(append(r.Data, byte(len(quoted)-2)), strings.Trim(quoted, `"`)...)
	}
	change := format.Replacement(key, format.WireName(name), r)
	if rest == "advance .\n" {
		return format.Advancing(change)
	}
	return change
}

// ownSubmissions gathers the recorder's changes, and checks each answer to one.
func (c *checker) ownSubmissions() (all []*Submission) {
	byKey := map[string]*Submission{}
	for _, e := range c.Exchanges {
		if e.Key == "" {
			continue
		}
		key := e.Key
		if e.Token != "" {
			key = e.Token + "\n" + key
		}
		s := byKey[key]
		if s != nil && e.Sent != s.text {
			c.checkAfterthought(s, e)
			continue
		} else if s == nil {
			s = &Submission{Key: key, Change: encode(key, e.Sent), Sent: e.Began, text: e.Sent, refused: true}
			if e.Completed {
				s.Change = encode(key, e.Sent+"advance .\n")
			}
			s.Burst = len(s.Change) > 16<<10
			byKey[key], all = s, append(all, s)
		}
		s.Sent = min(s.Sent, e.Began)
		if e.Refuse != "" {
			if e.Status != 0 {
				c.require("answers to a change to be refused: "+e.Refuse, e.Status/100 != 2, Durable, "%s took change %q, though %s", e.Server, key, e.Refuse)
			}
			continue
		}
		s.refused = s.refused && e.Status/100 == 4
		if s.Acked == 0 {
			s.lastTry, s.deferred = max(s.lastTry, e.Began), s.deferred || e.Status == http.StatusTooManyRequests
		}
		unknown := c.Mixed && e.Token != "" && e.Status == http.StatusUnauthorized && (e.Began < s.Sent+second || c.faulty(e.Server, e.Began-deadline, e.Ended))
		if e.Status/100 == 4 && e.Status != http.StatusTooManyRequests && !unknown {
			c.violate(Durable, "%s refused the good change %q with %d: %s", e.Server, key, e.Status, e.Body)
		}
		var receipt struct{ Number uint64 }
		if e.Status/100 == 2 && json.Unmarshal(e.Body, &receipt) == nil {
			s.Acked = min(cmp.Or(s.Acked, never), e.Ended)
			c.require("confirmations", e.Status == http.StatusOK && receipt.Number != 0, Confirmed, "change %q was confirmed at %s, with no receipt", key, clock(e.Ended))
			c.noteReceipt(s, receipt.Number)
		} else if e.Status/100 == 2 {
			c.violate(Durable, "%s gave a bad receipt for %q", e.Server, key)
		}
	}
	return all
}

// checkAfterthought checks what the recorder asks once a change is acknowledged: for
// its receipt, or to take another change under its key.
func (c *checker) checkAfterthought(s *Submission, e record.Exchange) {
	var receipt struct{ Number uint64 }
	if e.Sent != "" && e.Status != 0 && e.Status < 500 && e.Status != http.StatusTooManyRequests {
		c.require("keys used for another change", e.Status == http.StatusConflict, Durable, "%s answered %d to another change under the key %q", e.Server, e.Status, s.Key)
	} else if e.Status/100 == 4 && e.Status != http.StatusTooManyRequests {
		c.violate(Current, "%s answered %d when it was asked for the receipt of %q, which is confirmed", e.Server, e.Status, s.Key)
	} else if e.Status == http.StatusOK && c.require("receipts fetched", json.Unmarshal(e.Body, &receipt) == nil && receipt.Number != 0, Durable, "%s gave a bad receipt for %q", e.Server, s.Key) {
		c.noteReceipt(s, receipt.Number)
	}
}

func (c *checker) noteReceipt(s *Submission, number uint64) {
	if s.Number = cmp.Or(s.Number, number); number != 0 && number != s.Number {
		c.violate(Durable, "change %q has receipts for statements %d and %d", s.Key, s.Number, number)
	}
}

// checkChanges requires the log to have each acknowledged change once, as it was
// sent, and nothing else.
func (c *checker) checkChanges() {
	own := c.ownSubmissions()
	all, byID := slices.Clone(own), map[[16]byte]*Submission{}
	// The lab counts a change as taken once it is said to be queued. That confirms nothing, but the lab then sends it until it is published.
	for i := range c.Submissions {
		all = append(all, &c.Submissions[i])
	}
	for _, s := range all {
		byID[format.ChangeID(s.Key)] = s
	}
	equivocated := c.first("equivocate")
	for number := uint64(1); number <= c.head(); number++ {
		var newest int64
		_, changes := format.SplitSeats(c.log[number].changes)
		for _, change := range changes {
			if before, twice := c.places[change.ID]; twice {
				c.violate(Durable, "change %x is in statement %d, and again in %d", change.ID, before.number, number)
				continue
			}
			c.places[change.ID] = place{number, len(c.places)}
			if s := byID[change.ID]; s != nil {
				c.require("changes held against what was sent", bytes.Equal(s.Change, change.Bytes), Durable, "statement %d has change %q, but not as it was sent", number, s.Key)
				newest = max(newest, s.Sent)
			} else if len(c.Submissions) > 0 && len(c.places) > 1 && c.log[number].seen < equivocated {
				// Only with the lab's history are all the senders known. The first change is the zone.
				c.violate(Durable, "statement %d has change %x, which nobody sent", number, change.ID)
			}
		}
		c.checkFreshness(number, newest)
	}
	for _, s := range all {
		at, published := c.places[format.ChangeID(s.Key)]
		if s.Number != 0 && s.Number <= c.head() && s.Number != at.number {
			c.violate(Durable, "change %q has a receipt for statement %d, and is not in it", s.Key, s.Number)
		}
		if s.Number > c.head()+window {
			c.violate(Durable, "change %q has a receipt for statement %d, but the log could be fetched only up to %d", s.Key, s.Number, c.head())
		}
		if s.Acked == 0 && !s.refused {
			c.Counts["changes that stayed in doubt"]++
		}
		if s.refused {
			c.require("refused changes", !published, Durable, "change %q was refused, and is in statement %d", s.Key, at.number)
		}
		if s.Acked != 0 {
			c.require("acknowledged changes", published || !c.overtaken(s, equivocated), Durable, "change %q was taken at %s, and is lost", s.Key, clock(s.Acked))
		}
		if seen := c.log[at.number].seen; s.Acked != 0 && published && seen > c.loadEnded() {
			c.require("changes that came out as the backlog drained", !c.overtaken(s, min(equivocated, c.loadEnded())), OnTime,
				"change %q is late: it was taken at %s, and published only at %s, once the load had ended", s.Key, clock(s.Acked), clock(seen))
		}
	}
	c.checkProgress(own)
	c.checkOrder(own)
}

// loadEnded returns when the lab began to wait for its backlog, if it did. What is
// published after that is not lost, but it makes up for nothing that was due in the run.
func (c *checker) loadEnded() int64 {
	if c.Run.Drained == 0 {
		return never
	}
	return c.Run.End + deadline
}

// overtaken reports whether the honest log has gone on for so long after a change
// was acknowledged, that the change cannot still be waiting.
func (c *checker) overtaken(s *Submission, until int64) bool {
	from, later := s.Acked, 0
	if s.Burst {
		from += 30 * second
	}
	for _, p := range c.log {
		if p.seen > from && p.seen < until {
			later++
		}
	}
	return later > window+2 && c.log[c.head()].seen > from+(window+2)*second
}

// checkOrder requires changes to one name to take effect in the order of their
// acknowledgements, where one was acknowledged before the other was sent.
func (c *checker) checkOrder(own []*Submission) {
	var waiting []*Submission
	own = slices.DeleteFunc(own, func(s *Submission) bool {
		absent := c.places[format.ChangeID(s.Key)].number == 0
		if absent && s.Acked != 0 {
			waiting = append(waiting, s)
		}
		return absent
	})
	slices.SortFunc(own, func(a, b *Submission) int {
		return c.places[format.ChangeID(a.Key)].order - c.places[format.ChangeID(b.Key)].order
	})
	var sent int64 // the latest of those so far
	for _, s := range own {
		c.require("changes held against their order", s.Acked == 0 || s.Acked >= sent, InOrder, "change %q follows one that was sent after it was acknowledged", s.Key)
		sent = max(sent, s.Sent)
	}
	// However long the backlog, a change that a later one to its name has passed is not merely waiting.
	for _, s := range waiting {
		c.require("changes still waiting at the end", s.Acked >= sent, InOrder, "change %q is not in the log, though one that was sent after its acknowledgement is", s.Key)
	}
}
