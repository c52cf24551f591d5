package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// DNS servers refuse a whole zone for one record. So whatever a token for a few names can get
// past the gate, they must take. This draws up to 40 records of each type, one at a wildcard.
func TestDNSServersTakeAllThatALimitedTokenMayAdd(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named")
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var edits []snapshot.Edit
	for rrtype := range uint16(270) {
		for try, found := 0, 0; try < 20_000 && found < 40 && rrtype != 6; try++ { // the gate allows no second SOA record
			name := must(snapshot.ParseName(fmt.Sprintf("%s.t%d.", []string{"*", fmt.Sprint(found)}[min(found, 1)], rrtype)))
			r := snapshot.Record{Type: rrtype, TTL: 60, Data: make([]byte, 1+random.IntN(8<<random.IntN(4)))}
			for i, small := 0, random.IntN(4); i < len(r.Data); i++ {
				if r.Data[i] = byte(random.Uint32()); random.IntN(4) < small {
					r.Data[i] = byte(random.IntN(2) * random.IntN(6))
				}
			}
			if r.Check() != nil {
				continue
			}
			if _, err := zone.RR(name, r); err == nil {
				if found++; zone.CheckOrdinary(name, rrtype) == nil {
					edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}})
				}
			}
		}
	}
	log := testlog.New(testnet.New(4, 3))
	log.PublishBatch(snapshot.AppendChange(nil, snapshot.Change{Edits: edits}), testlog.Changes(soaEdit(1), "add . NS ns.", "add ns. A 127.0.0.9"))
	for _, kind := range []string{"bind", "unbound"} {
		h := newHop(t, log, log.Serve(t), kind, ".")
		eventually(t, func() error {
			if held, err := h.dump(); err != nil || len(held) < len(edits) {
				return fmt.Errorf("%s holds %d of %d records (%v); /readyz says %s", kind, len(held), len(edits), err, strings.TrimSpace(h.get("/readyz")))
			}
			return nil
		})
	}
}
