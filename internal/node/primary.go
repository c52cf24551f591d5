package node

import (
	"context"
	"fmt"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// followPrimary starts to follow the hidden primary, if c names one, until stop.
func (n *node) followPrimary(c config.Primary, writes writeapi.Server) (stop func(), err error) {
	if c == (config.Primary{}) {
		return func() {}, nil
	}
	p := primary.Config{Address: c.Address, Listen: c.Notify, Log: n.env.Log}
	if p.Zone, err = zone.ParseName(c.Zone); err != nil {
		return nil, fmt.Errorf("the primary's zone: %w", err)
	}
	text, err := userfile.Text(c.Key, userfile.Small)
	if err != nil {
		return nil, fmt.Errorf("the primary's tsig_key: %w", err)
	}
	if p.Key, err = primary.ParseKey(string(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Key, err)
	}
	r := writes.Replica
	p.Authority.Writer = writeapi.Primary{Server: writes, Address: c.Address}
	p.Authority.Published = func(context.Context) (*snapshot.Snapshot, uint64, error) {
		if !r.Serving() {
			return nil, 0, nil
		}
		head := r.Ledger().Head()
		return head.Snapshot, head.Number, nil
	}
	p.Authority.Changes = func(number uint64) ([]byte, error) {
		statement, err := r.Ledger().Parsed(number)
		if err != nil || statement.PayloadSize() == 0 {
			return nil, err
		}
		payload, err := r.Ledger().Payload(number)
		if err != nil {
			return nil, err
		}
		return statement.ChangesIn(payload), nil
	}
	p.Authority.Root = func(number uint64) (snapshot.Hash, error) {
		statement, err := r.Ledger().Parsed(number)
		if err != nil {
			return snapshot.Hash{}, err
		}
		return statement.Snapshot, nil
	}
	follower, err := primary.Open(p)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := follower.Run(ctx); err != nil {
			n.env.Log.Error("no longer following the primary", "reason", err)
		}
	}()
	return func() { cancel(); <-done }, nil
}
