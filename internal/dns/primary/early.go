package primary

import (
	"context"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
)

// The IXFR of a re-signing takes as long to apply as an AXFR takes to add up, and neither needs the other.
// So a replica that will check the version begins that AXFR as soon as the IXFR turns out to be long.

// longSteps is a number of records that take about a tenth of a second to apply.
const longSteps = 1 << 15

// An earlySum is a server whose sum may be under way before it is asked for.
type earlySum struct {
	server
	begun   bool
	running sync.WaitGroup // the rest belongs to this

	its   uint32 // the serial
	total sum
	err   error
}

// begin begins the sum, unless that has been done. It ends with ctx.
func (e *earlySum) begin(ctx context.Context) {
	if !e.begun {
		e.begun = true
		e.running.Go(func() { e.its, e.total, e.err = e.server.sum(ctx) })
	}
}

func (e *earlySum) sum(ctx context.Context) (uint32, sum, error) {
	e.running.Wait()
	if !e.begun || e.err != nil { // a server may have had no room for a second transfer
		return e.server.sum(ctx)
	}
	return e.its, e.total, nil
}

type longStepsKey struct{}

// onLongSteps returns a context in which an IXFR calls notice once it has had [longSteps] records, unless they are a whole zone.
func onLongSteps(ctx context.Context, notice func()) context.Context {
	return context.WithValue(ctx, longStepsKey{}, notice)
}

// noticingLongSteps returns the reader of a transfer that does what [onLongSteps] asks.
func noticingLongSteps(ctx context.Context, read recordReader) recordReader {
	notice, wanted := ctx.Value(longStepsKey{}).(func())
	if !wanted {
		return read
	}
	count, areSteps := 0, false
	return func() (zone.WireRecord, error) {
		r, err := read()
		count++
		areSteps = areSteps || count == 2 && r.Type == dns.TypeSOA
		if areSteps && count == longSteps {
			notice()
		}
		return r, err
	}
}
