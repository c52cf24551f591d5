package check

import (
	"encoding/json"
	"fmt"
	"net/http"

	"halden.example/review/format"
	"halden.example/review/record"
)

// checkCurrent requires that a replica which answers is current, whatever has befallen it. It gives
// no head that was passed 3 s before, denies no statement that it has named in a receipt, and
// does not refuse for good to add a token.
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
			head, least := headIn(e), c.headAt(e.Began-deadline)
			c.require("heads of replicas", head >= least, Current, "%s gave %d as its head at %s, when %d had been out for 3 s", e.Server, head, clock(e.Began), least)
		case e.Path == "/tokens":
			refused := e.Status/100 == 4 && e.Status != http.StatusTooManyRequests
			c.require("answers to a new token", !refused, Current, "%s refused a new token with %d: %s", e.Server, e.Status, e.Body)
		}
	}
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
