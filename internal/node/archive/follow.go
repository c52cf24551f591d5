package archive

import (
	"context"

	"halden.example/halden/internal/store/ledger"
)

// maxWaiting bounds the payloads that wait in memory for the certificate at the end of their run.
const maxWaiting = 16 << 20

// follow adds statement after statement to the ledger, from where that is.
func (a *Archive) follow(ctx context.Context) error {
	newest, err := a.client.Newest(ctx)
	a.stranded.Store(err != nil)
	if err != nil {
		return err
	}
	goal, tip := max(newest.Number, a.client.Mark().Number), a.ledger.Head()
	statements := a.client.Follow(tip.Checkpoint)
	var waiting []*ledger.Tip
	for size := 0; ; {
		if a.ledger.Head().Number >= goal && !a.caughtUp.Swap(true) {
			a.log.Info("caught up, and serving", "statement", a.ledger.Head().Number)
		}
		e, err := statements.Next(ctx)
		if err != nil {
			return err
		}
		if tip, err = tip.Extend(e.Bytes, e.Payload); err != nil {
			return err
		}
		waiting, size = append(waiting, tip), size+len(e.Payload)
		certificate := e.Certificate
		if certificate.Number != e.Number && size > maxWaiting {
			if own, err := a.client.Certificate(ctx, e.Checkpoint); err == nil { // or else a later one will do
				certificate = own
			}
		}
		if certificate.Number != e.Number {
			continue
		}
		if err := a.write(func() error { return a.ledger.Publish(waiting, certificate) }); err != nil {
			return err
		}
		waiting, size = nil, 0
		if err := a.write(a.ledger.Sync); err != nil {
			return err
		}
	}
}
