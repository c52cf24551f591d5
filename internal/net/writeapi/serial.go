package writeapi

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"halden.example/halden/internal/protocol/authority/orders"
)

// This file has both ends of the order for the highest serial, and a hidden primary's use of it.

// A SerialOrder keeps the highest serial that a change has taken.
type SerialOrder = orders.Serial

// A Source is the server, of a hidden primary and its standby, that such an order names.
type Source = orders.Server

const (
	NoServer    = orders.NoServer
	BothServers = orders.BothServers
)

// NoZone is [orders.NoZone].
var NoZone = orders.NoZone

// SourceAt returns the server with that address.
func SourceAt(address string) Source { return orders.ServerAt(address) }

// SetHighestSerial has a hidden primary's versions published from above that serial on, whatever came before.
// from says which server has the right zone: "primary" or "standby", as the replica that takes the order has them, or "both". It may be empty.
func (c *Client) SetHighestSerial(ctx context.Context, serial uint32, from string) error {
	path := fmt.Sprint("/serial/", serial)
	if from != "" {
		path += "/" + url.PathEscape(from) // an earlier release would ignore a query
	}
	return c.call(ctx, request{method: "PUT", path: path}, nil)
}

func (s Server) putSerial(r *http.Request) (any, error) {
	serial, err := strconv.ParseUint(r.PathValue("serial"), 10, 32)
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, "a serial is a number from 0 to 4294967295"}
	}
	var from Source
	switch word, i := r.PathValue("from"), slices.Index([]string{"primary", "standby"}, r.PathValue("from")); {
	case word == "":
	case word == "both":
		from = BothServers
	case i < 0:
		return nil, &Refusal{http.StatusBadRequest, "the server must be primary, standby or both"}
	case s.Primaries[i] == "":
		return nil, &Refusal{http.StatusBadRequest, "this replica's configuration has no " + word}
	default:
		from = SourceAt(s.Primaries[i])
	}
	return s.order(r, func(done func(error)) { s.Replica.SetHighestSerial(uint32(serial), from, done) })
}

// Serial returns the order as it was at some time after the call.
func (p Primary) Serial(ctx context.Context) (SerialOrder, error) {
	s := p.Server
	if err := s.await(ctx, s.Replica.CatchUp); err != nil {
		return SerialOrder{}, err
	}
	return ask(ctx, s, s.Replica.Serial)
}

// NoteSerial replaces the order, if that is still old.
func (p Primary) NoteSerial(ctx context.Context, old, next SerialOrder) error {
	return p.Server.await(ctx, func(done func(error)) { p.Server.Replica.NoteSerial(old, next, done) })
}

// Leads reports whether the replica is known to be the leader.
func (p Primary) Leads(ctx context.Context) bool {
	leads, _ := ask(ctx, p.Server, p.Server.Replica.Leads)
	return leads
}
