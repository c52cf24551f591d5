package node

import (
	"context"
	"errors"
	"fmt"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// ReadPrimary returns the settings for following a hidden primary, with what the files that c names hold.
func ReadPrimary(c config.Primary) (p primary.Config, err error) {
	p = primary.Config{Address: c.Address, Standby: c.Standby, Listen: c.Notify, BelieveIXFR: c.BelieveIXFR}
	if p.Zone, err = zone.ParseName(c.Zone); err != nil {
		return p, fmt.Errorf("the primary's zone: %w", err)
	}
	text, err := userfile.Text(c.Key, userfile.Small)
	if err != nil {
		return p, fmt.Errorf("the primary's tsig_key: %w", err)
	}
	if p.Keys, err = primary.ParseKeys(string(text)); err != nil {
		return p, fmt.Errorf("%s: %w", c.Key, err)
	}
	if c.TLSRoots != "" {
		if text, err = userfile.Text(c.TLSRoots, userfile.Small); err == nil {
			p.TLS, err = primary.ParseTLS(text, c.TLSName)
		}
		if err != nil {
			return p, fmt.Errorf("the primary's tls_ca: %w", err)
		}
	}
	return p, nil
}

// openPrimary returns the follower of the hidden primary, or nil if c names none.
func (n *node) openPrimary(c config.Primary, writes writeapi.Server) (*primary.Follower, error) {
	if c == (config.Primary{}) {
		return nil, nil
	}
	p, err := ReadPrimary(c)
	if err != nil {
		return nil, err
	}
	p.Folder, p.Log = n.folder, n.env.Log
	r := writes.Replica
	p.Pager = r.Ledger().Head().Snapshot.Pager()
	api := writeapi.Primary{Server: writes, Address: c.Address}
	p.Authority.Writer, p.Orders, p.Leads, p.Limit = api, api, api.Leads, r.Limit
	p.Authority.Published = func(context.Context) (*snapshot.Snapshot, uint64, error) {
		if !r.Serving() {
			return nil, 0, nil
		}
		head := r.Ledger().Head()
		return head.Snapshot, head.Number, nil
	}
	p.Changes = func(number uint64) ([]snapshot.Change, snapshot.Hash, error) {
		changes, root, err := changesAt(r.Ledger(), number, p.Zone)
		if errors.Is(err, ledger.ErrMissing) {
			err = primary.ErrNotYet
		}
		return changes, root, err
	}
	return primary.Open(p)
}

// changesAt returns the changes of a published statement, with only their edits of one name, and the root of its zone.
func changesAt(l *ledger.Ledger, number uint64, name snapshot.Name) (changes []snapshot.Change, root snapshot.Hash, err error) {
	statement, err := l.Parsed(number)
	if err != nil {
		return nil, root, err
	}
	if statement.PayloadSize() == 0 {
		return nil, statement.Snapshot, nil
	}
	if statement.Handover == nil && statement.Batch.Size > ledger.LargeBatch && l.SeemsToHold(number) { // to read it whole would write it once more
		if changes, err := snapshot.SiftChanges(l.StreamPayload(statement), name); err == nil {
			return changes, statement.Snapshot, nil
		}
	}
	payload, err := l.Payload(number)
	if err == nil {
		changes, err = snapshot.ChangesAt(statement.ChangesIn(payload), name)
	}
	return changes, statement.Snapshot, err
}

// follow runs a follower, unless that is nil, until stop.
func (n *node) follow(follower *primary.Follower) (stop func()) {
	if follower == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := follower.Run(ctx); err != nil {
			n.env.Log.Error("no longer following the primary", "reason", err)
		}
	}()
	return func() { cancel(); <-done }
}
