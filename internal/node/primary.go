package node

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// followPrimary starts to follow the hidden primary, if c names one, until stop.
func (n *node) followPrimary(c config.Primary, r *authority.Replica, token string) (stop func(), err error) {
	if c == (config.Primary{}) {
		return func() {}, nil
	}
	p := primary.Config{Address: c.Address, Listen: c.Notify, Log: n.env.Log}
	if p.Zone, err = snapshot.ParseName(c.Zone); err != nil {
		return nil, fmt.Errorf("the primary's zone: %w", err)
	}
	text, err := os.ReadFile(c.Key)
	if err != nil {
		return nil, fmt.Errorf("the primary's tsig_key: %w", err)
	}
	if p.Key, err = primary.ParseKey(string(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Key, err)
	}
	// Its changes come in by the same door as everyone's, and meet the same checks.
	p.Authority.Writer = &writeapi.Client{
		Servers: []string{"http://" + n.listener.Addr().String()}, Token: token,
		HTTP: &http.Client{Transport: new(http.Transport)}, // never through a proxy
	}
	p.Authority.Published = func(context.Context) (*snapshot.Snapshot, uint64, error) {
		if !r.Serving() {
			return nil, 0, nil
		}
		head := r.Ledger().Head()
		return head.Snapshot, head.Number, nil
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
