package resolver

import (
	"context"
	"errors"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/snapshot"
)

// After a start under an unmet policy, the stored zone may be that of an old disk, and the log's newest is not to be
// trusted. But the policy has vouched for whatever the two agree on, and that is current. So questions get those answers.

var errChanged = errors.New("that answer has changed since the policy was last met")

// A doubt is the stored zone, and a later one that has only the threshold.
type doubt struct {
	stored, newest *version
	prover         light.Prover // for the newest
}

// compareWithLog judges the good zone by a fresh head, which need not meet the policy. It reports whether that names the
// same zone, which shows that the disk is not an old one and nothing more: the zone's age stays what the policy made it.
func (f *follower) compareWithLog(ctx context.Context) (same bool) {
	c, err := client.New(client.Config{Roster: f.client.Roster(), Servers: f.config.Servers, MaxAge: f.config.MaxAge, Pager: f.pages.Pager})
	if err != nil {
		return false
	}
	head, err := c.Head(ctx)
	if err != nil || head.Number < f.client.Mark().Number {
		return false
	}
	if same = head.Statement.Snapshot == f.good.snapshot.Root(); same || f.doubt.Load() != nil || head.Statement.Snapshot == f.compared {
		return same
	}
	defer f.workOn("fetching the newest zone, to see which answers still hold")()
	s, head, err := c.Snapshot(ctx)
	if err != nil {
		return false
	}
	d := &doubt{stored: f.good}
	f.compared = s.Root()
	if d.newest, err = newVersion(position{head.Checkpoint, head.AsOf, s}, f.good); err == nil && d.newest.check(f.good) == nil {
		d.newest.survey(f.good)
		f.doubt.Store(d)
	}
	return false
}

// check returns an error unless the newest zone gives the same reply as the stored one has.
func (d *doubt) check(reply *dns.Msg, name snapshot.Name, rrtype uint16, dnssec bool) error {
	newest, err := d.prover.Answer(d.newest.snapshot, d.newest.shape, name, rrtype, dnssec)
	if err == nil && (reply.Rcode != newest.Rcode || !slices.Equal(gist(reply), gist(newest))) {
		return errChanged
	}
	return err
}

// gist lists a reply's records, less the signatures and the proofs of absence, which change with time or with other names.
func gist(reply *dns.Msg) (records []string) {
	for i, rr := range slices.Concat(reply.Answer, reply.Ns, reply.Extra) {
		rrtype := rr.Header().Rrtype
		proves := i >= len(reply.Answer) && (rrtype == dns.TypeSOA || rrtype == dns.TypeNSEC || rrtype == dns.TypeNSEC3)
		if !proves && rrtype != dns.TypeRRSIG {
			records = append(records, rr.String())
		}
	}
	return records
}
