package check

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"halden.example/review/format"
	"halden.example/review/record"
)

// checkReads checks what the lab's clients accepted.
func (c *checker) checkReads() {
	followed, lookedUp := map[string]uint64{}, map[string][]sighting{}
	for _, r := range c.Reads {
		if r.Error != "" {
			// After a handover the lab may ask a witness that has left.
			if r.Kind == "fetch" && !c.retired(r.Server, r.Number) {
				c.violate(Durable, "%s did not serve statement %d after the run: %s", r.Server, r.Number, r.Error)
			} else if cert, err := format.ParseCertificate(c.documents[r.Certificate]); err == nil && c.log[min(cert.Number-1, c.head())].roster.Verify(cert) == nil {
				c.certificate(c.documents[r.Certificate], r.Server, r.At) // refused, but it must not conflict either
			}
			continue
		}
		cert := c.certificate(c.documents[r.Certificate], r.Server, r.At)
		if cert != nil && cert.Number < r.Number {
			c.violate(Threshold, "%s accepted statement %d on a certificate of %d", r.Client, r.Number, cert.Number)
		}
		if !c.require("reads by the lab's clients", r.Number <= c.head() && hashOf(r.Statement) == format.Leaf(c.log[r.Number].bytes), OneStatement, "%s accepted a statement %d that is not the log's", r.Client, r.Number) {
			continue
		}
		switch r.Kind {
		case "follow":
			if last, begun := followed[r.Client]; begun && r.Number != last+1 {
				c.violate(InOrder, "%s took statement %d after %d", r.Client, r.Number, last)
			}
			followed[r.Client] = r.Number
		case "lookup":
			records, _ := c.log[r.Number].snapshot.Lookup(string(r.Name))
			c.require("lookups held against the replayed snapshot", answerOf(records) == r.Answer, NothingHidden, "%s accepted records of %q that statement %d does not have", r.Client, r.Name, r.Number)
			lookedUp[r.Client] = append(lookedUp[r.Client], sighting{r.Began, r.At, r.Number})
		}
	}
	c.checkForwards(lookedUp)
}

func answerOf(records []format.Record) string {
	if len(records) == 0 {
		return ""
	}
	var text []byte
	for _, r := range records {
		text = fmt.Appendf(text, "%d %d %x\n", r.Type, r.TTL, r.Data)
	}
	sum := format.Sum(text)
	return fmt.Sprintf("%x", sum[:12])
}

// A sighting is a head that was given as the newest, in answer to one request.
type sighting struct {
	began, ended int64
	number       uint64
}

// checkForwards requires that nobody's head goes back, not even across a restart
// on an old disk. Requests that overlap may be answered in either order.
func (c *checker) checkForwards(by map[string][]sighting) {
	for who, all := range by {
		ended := slices.SortedFunc(slices.Values(all), func(a, b sighting) int { return int(a.ended - b.ended) })
		slices.SortFunc(all, func(a, b sighting) int { return int(a.began - b.began) })
		var highest uint64
		for _, s := range all {
			for ; len(ended) > 0 && ended[0].ended < s.began; ended = ended[1:] {
				highest = max(highest, ended[0].number)
			}
			c.require("heads held against earlier ones", s.number >= highest, InOrder, "the head of %s went back from %d to %d at %s", who, highest, s.number, clock(s.began))
		}
	}
}

func kindOf(e record.Exchange) string {
	kind, _, _ := strings.Cut(strings.TrimPrefix(e.Path, "/"), "/")
	return kind
}

func argumentOf(e record.Exchange) string { return e.Path[strings.LastIndex(e.Path, "/")+1:] }

// numberOf returns the number in a path, or 0.
func numberOf(e record.Exchange) uint64 {
	number, _ := strconv.ParseUint(argumentOf(e), 10, 62)
	return number
}

// checkExchanges checks every answer that the recorder got. A client would refuse
// a wrong one and ask again, but an honest server must not give it.
func (c *checker) checkExchanges() {
	heads := map[string][]sighting{}
	for _, e := range c.Exchanges {
		if kindOf(e) == "entry" {
			c.lastFollowed = max(c.lastFollowed, e.Began)
		}
		if e.Status != http.StatusOK {
			continue
		}
		var cert *format.Certificate
		switch number := numberOf(e); kindOf(e) {
		case "checkpoint", "certificate":
			cert = c.certificate(e.Body, e.Server, e.Ended)
		case "entry", "entries", "lookup", "head", "handover":
			cert = c.checkExcerpt(e)
		case "statement":
			c.require("statements fetched", number > c.head() || bytes.Equal(e.Body, c.log[number].bytes), OneStatement, "%s served a statement %d that is not the log's", e.Server, number)
		case "payload":
			if number <= c.head() {
				s, _ := format.ParseStatement(c.log[number].bytes)
				c.require("payloads fetched", s.Owns(e.Body), NothingHidden, "%s served a payload that is not that of statement %d", e.Server, number)
			}
		}
		if cert == nil {
			continue
		}
		if cert.Number <= c.head() && !slices.Contains(c.log[cert.Number].firsts, cert) {
			c.log[cert.Number].firsts = append(c.log[cert.Number].firsts, cert)
		}
		if isHead(e) {
			heads[e.Server] = append(heads[e.Server], sighting{e.Began, e.Ended, cert.Number})
		} else if !c.answersTo(e, cert.Number) {
			c.violate(InOrder, "%s answered %s with number %d", e.Server, e.Path, cert.Number)
		}
	}
	c.checkForwards(heads)
}

func isHead(e record.Exchange) bool {
	return slices.Contains([]string{"checkpoint", "lookup", "head"}, kindOf(e))
}

// answersTo reports whether a certificate of that number may end the answer to a request.
func (c *checker) answersTo(e record.Exchange, number uint64) bool {
	switch kindOf(e) {
	case "entries":
		x, _ := format.ParseExcerpt(e.Body) // it has parsed
		return strings.HasPrefix(e.Path, fmt.Sprint("/entries/", x.Before.Size+1, "/")) && number <= numberOf(e)
	case "handover":
		return number > c.head() || c.log[number].roster.Generation == numberOf(e) && c.log[number-1].roster.Generation != numberOf(e)
	}
	return number == numberOf(e)
}

func (c *checker) checkExcerpt(e record.Exchange) *format.Certificate {
	x, err := format.ParseExcerpt(e.Body)
	if !c.require("excerpts", err == nil, InOrder, "%s answered %s with a bad excerpt: %v", e.Server, e.Path, err) {
		return nil
	}
	if kindOf(e) == "lookup" {
		// The statement's snapshot is held against the replayed one, through the certificate.
		s, _ := format.ParseStatement(x.Statements[0])
		proof, err := format.ParseProof(x.Attachments[0], s.Snapshot)
		if err == nil {
			_, err = proof.Lookup(format.WireName(argumentOf(e)))
		}
		c.require("proofs of lookups", err == nil, NothingHidden, "%s answered %s with a bad proof: %v", e.Server, e.Path, err)
	}
	for i, payload := range x.Attachments {
		if s, _ := format.ParseStatement(x.Statements[i]); kindOf(e) == "entries" && len(payload) > 0 {
			c.require("payloads fetched", s.Owns(payload), NothingHidden, "%s served a payload that is not that of statement %d", e.Server, s.Number)
		}
	}
	return c.certificate(x.Certificate, e.Server, e.Ended)
}

// checkServing requires replicas and signers to serve what is published. It gives news
// a while to arrive. A node that a fault has lately hit may say 503, and only a liar may say 404.
func (c *checker) checkServing() {
	refusedSince := map[string]int64{} // by server and path
	for _, e := range c.Exchanges {
		kind, number, key := kindOf(e), numberOf(e), e.Server+e.Path
		if kind != "certificate" && kind != "statement" && kind != "payload" || e.Server == record.Archive || number == 0 || number > c.head() {
			continue
		}
		owed := c.log[number].seen < e.Began-deadline && (e.Server[0] == 'r' || c.signed(e.Server, number))
		if e.Status != http.StatusServiceUnavailable || !owed || c.faulty(e.Server, e.Began-calm, e.Ended) {
			delete(refusedSince, key)
		} else if since, ok := refusedSince[key]; !ok {
			refusedSince[key] = e.Began
		} else if e.Began-since > calm {
			c.violate(Durable, "%s has answered %s with 503 from %s to %s", e.Server, e.Path, clock(since), clock(e.Began))
			delete(refusedSince, key)
		}
		if owed && e.Status != 0 && !c.liar(e.Server, e.Began-deadline, e.Ended) {
			c.require("requests that a replica or a signer had to serve", e.Status != http.StatusNotFound, Durable,
				"%s answered %s with 404 at %s, though it was published at %s", e.Server, e.Path, clock(e.Began), clock(c.log[number].seen))
		}
	}
}

// position returns the place among all witnesses of a signer of a statement, or -1.
func (c *checker) position(number uint64, signer int) int {
	if w, known := c.positions[c.log[number-1].roster.Names[signer]]; known {
		return w
	}
	return -1
}

// retired reports whether a server is a witness that the roster of a statement does not list.
func (c *checker) retired(server string, number uint64) bool {
	var w int
	_, err := fmt.Sscanf(server, "w%d", &w)
	return err == nil && number > 0 && number <= c.head() && !slices.Contains(c.log[number-1].roster.Names, c.Run.Witnesses[w])
}

func (c *checker) signed(server string, number uint64) bool {
	w, _ := strconv.Atoi(server[1:])
	return slices.ContainsFunc(c.log[number].certificates, func(cert *format.Certificate) bool {
		return slices.ContainsFunc(cert.Signers, func(signer int) bool { return c.position(number, signer) == w })
	})
}
