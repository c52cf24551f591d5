package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"halden.example/review/format"
	"halden.example/review/record"
)

// checkCurrent requires that a replica which answers is current, whatever has befallen it. It gives
// no head below a statement that any node had served when the request was sent, and denies no such statement,
// nor one that it has named in a receipt. It does not refuse for good to add a token.
func (c *checker) checkCurrent() {
	named := map[string]int64{} // when a receipt first named it, by server and path
	for _, e := range c.Exchanges {
		if e.Server[0] != 'r' || e.Server == record.Resolver || c.liar(e.Server, e.Began-deadline, e.Ended) {
			continue
		}
		var receipt struct{ Number uint64 }
		switch at, known := named[e.Server+e.Path]; {
		case known && at <= e.Began:
			c.require("statements that a replica had named", e.Status != http.StatusNotFound, Current, "%s answered %s with 404 at %s, after its receipt for it", e.Server, e.Path, clock(e.Began))
		case e.Key != "" && json.Unmarshal(e.Body, &receipt) == nil && receipt.Number != 0:
			if key := fmt.Sprint(e.Server, "/certificate/", receipt.Number); named[key] == 0 {
				named[key] = e.Ended
			}
		case isHead(e) && e.Status == http.StatusOK:
			head, least := headIn(e), c.owedHead(e)
			c.require("heads of replicas", head >= least, Current, "%s gave %d as its head at %s, when %d had been served", e.Server, head, clock(e.Began), least)
		case isByNumber(e) && e.Status == http.StatusNotFound:
			c.require("denials by replicas", numberOf(e) > c.owedHead(e), Current, "%s denied %s at %s, when %d had been served", e.Server, e.Path, clock(e.Began), c.owedHead(e))
		case e.Path == "/tokens":
			refused := e.Status/100 == 4 && e.Status != http.StatusTooManyRequests
			c.require("answers to a new token", !refused, Current, "%s refused a new token with %d: %s", e.Server, e.Status, e.Body)
		}
	}
}

// owedHead returns the last statement that a replica must know of in answer to a request. The release before had 3 s.
func (c *checker) owedHead(e record.Exchange) uint64 {
	if c.Mixed {
		return c.headAt(e.Began - deadline)
	}
	return c.headAt(e.Began - 1) // times are in whole milliseconds
}

// isByNumber reports whether a request asks for a part of one statement.
func isByNumber(e record.Exchange) bool {
	return numberOf(e) != 0 && slices.Contains([]string{"certificate", "statement", "payload", "entry"}, kindOf(e))
}

// headIn returns the number of the certificate in an answer, or 0.
func headIn(e record.Exchange) uint64 {
	data := e.Body
	if x, err := format.ParseExcerpt(data); err == nil {
		data = x.Certificate
	}
	if cert, err := format.ParseCertificate(data); err == nil {
		return cert.Number
	}
	return 0
}
