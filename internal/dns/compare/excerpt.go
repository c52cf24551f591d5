package compare

import (
	"context"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/snapshot"
)

// An excerpt is all that one statement says to questions about a name. It is for one goroutine.
type excerpt struct {
	light.Shown
	proof  *client.Proof
	opened *reader.Zone // the same as Shown, if the log is private; otherwise nil
}

func (c *Checker) prove(ctx context.Context, name snapshot.Name) (*excerpt, error) {
	if c.Maker.Private != nil {
		return c.provePrivately(ctx, name)
	}
	p, err := c.Maker.Client.Prove(ctx, name, func(p *snapshot.Partial) error { return light.Check(p, name) })
	if err != nil {
		return nil, err
	}
	x := &excerpt{Shown: light.ShownBy(p.Partial), proof: p}
	return x, reader.CheckKind(nil, x.Apex())
}

// provePrivately leaves an unreadable entry for whoever asks the excerpt, so that it stops no other name's check.
func (c *Checker) provePrivately(ctx context.Context, name snapshot.Name) (*excerpt, error) {
	p, err := c.Maker.Private.Read(ctx, c.Maker.Client, func(z *reader.Zone) error {
		// The first follows every alias, and the second brings the addresses of the zone's own servers.
		z.Reply(name, dns.TypeNone)
		z.Reply(name, dns.TypeNS)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &excerpt{p.Zone, p.Proof, p.Zone}, nil
}

// names returns those that have records.
func (x *excerpt) names() []snapshot.Name {
	if x.opened == nil {
		return slices.Collect(x.proof.Names())
	}
	return slices.Collect(maps.Keys(maps.Collect(x.opened.All())))
}

// sourcesOf returns what the log has at the names that decide a name's records.
func (x *excerpt) sourcesOf(name snapshot.Name) map[snapshot.Name][]snapshot.Record {
	owners := []snapshot.Name{name}
	if x.opened != nil {
		owners = append(x.opened.For(name).Labels(), x.keySource())
	}
	sources := map[snapshot.Name][]snapshot.Record{}
	for _, owner := range owners {
		sources[owner], _ = x.proof.Lookup(owner)
	}
	return sources
}

// keySource returns the name at which a private log says which key is in use, or "" for a public log.
func (x *excerpt) keySource() snapshot.Name {
	if x.opened == nil {
		return ""
	}
	return private.LogApex(x.Apex())
}

// recordsFrom returns a name's records, given what the log has at its sources in another statement.
func (x *excerpt) recordsFrom(name snapshot.Name, sources map[snapshot.Name][]snapshot.Record) (_ []snapshot.Record, known bool) {
	if x.opened == nil {
		return sources[name], true
	}
	entries := func(label snapshot.Name) ([]snapshot.Record, bool) {
		records, shown := sources[label]
		return records, shown
	}
	head, err := reader.HeadOf(x.keySource(), entries)
	if err != nil || head.Key.Key != x.opened.Key { // no reader looks at these labels any more
		return nil, false
	}
	return x.opened.With(entries).Lookup(name)
}

func (x *excerpt) addTo(ctx context.Context, maker *proof.Maker, file *proof.File) error {
	if x.opened != nil {
		file.AddPasses(x.opened)
	}
	return maker.AddRecords(ctx, file, x.proof.Head, x.proof.Bytes)
}
