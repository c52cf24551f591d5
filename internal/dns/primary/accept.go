package primary

import (
	"context"
	"net/http"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// This file is the operator's way past the gate. Only the leader's gate knows the policy and the zone's past,
// so the operator goes by what it has told the replicas that follow the primary.

// HeldBack is a version that the gate has refused. Its serial was higher than any before, or it would not have come that far.
type HeldBack struct {
	Serial uint32    `json:"serial"`
	Reason string    `json:"reason"`
	At     time.Time `json:"at"`
}

const heldBackPath = "/primary/held-back"

// Route serves the last [HeldBack] version, or null once a version has been published. A reason tells of records that
// are not published, so it needs the token. f may be nil.
func (f *Follower) Route() writeapi.Route {
	return writeapi.Route{Pattern: "GET " + heldBackPath, Guarded: true, Handle: func(*http.Request) (any, error) {
		if f == nil {
			return (*HeldBack)(nil), nil
		}
		return f.heldBack.Load(), nil
	}}
}

// askLimit is how long [AskHeldBack] waits for a replica that is down.
const askLimit = 3 * time.Second

// AskHeldBack returns the newest refusal that one of the replicas tells of, or nil.
func AskHeldBack(ctx context.Context, replicas *writeapi.Client) (newest *HeldBack) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	answers := make(chan *HeldBack)
	for _, server := range replicas.Servers {
		one := writeapi.Client{Servers: []string{server}, Token: replicas.Token, HTTP: replicas.HTTP, PlainHTTP: replicas.PlainHTTP}
		go func() {
			var held *HeldBack
			_ = one.Get(ctx, heldBackPath, &held) // a replica that fails tells of none
			answers <- held
		}()
	}
	for range replicas.Servers {
		held := <-answers
		if held != nil && (newest == nil || held.At.After(newest.At)) {
			newest = held
		}
	}
	return newest
}

// MayRenumber reports whether a version is that one or a later one, and can be given the next free serial. h may be nil.
func (h *HeldBack) MayRenumber(version *snapshot.Snapshot) bool {
	return h != nil && !isSigned(version) && !zone.Newer(h.Serial, serialOf(version, zone.FindApex(version)))
}

// PublishRenumbered is [Publish] for a version that [HeldBack.MayRenumber]. It makes the change that a follower would.
func PublishRenumbered(ctx context.Context, a Authority, version *snapshot.Snapshot) (uint64, error) {
	apex := zone.FindApex(version)
	return a.change(ctx, func(published *snapshot.Snapshot, _ uint64) (*zone.Delta, error) {
		if !hasSOA(published, apex) {
			return deltaTo(version, published, apex), CheckSerial(published, version, apex)
		}
		if CheckSerial(published, version, apex) != nil && sameRecords(published, version, apex) {
			return nil, nil
		}
		return versionEdits(published, version, apex), nil
	})
}
