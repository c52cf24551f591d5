package primary

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// silenceLimit is how long the primary may take for each message.
const silenceLimit = 10 * time.Second

// transfer returns the primary's zone: by IXFR from old, or by AXFR if that is nil.
//
// Steps name the zone that they start from only by its serial, and the primary may have
// had two zones under that. So their result counts only if its own ZONEMD record vouches
// for it. Otherwise they say only that there is something new, and the whole zone is taken.
// So it is if the answer does not fit old.
func (f *Follower) transfer(ctx context.Context, old *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	apex := f.config.Zone
	request := new(dns.Msg).SetAxfr(apex.String())
	if old != nil {
		soa := zone.SOA(apex, old.Lookup(apex))
		request.SetIxfr(apex.String(), soa.Serial, soa.Ns, soa.Mbox)
	}
	conn, err := (&net.Dialer{Timeout: silenceLimit}).DialContext(ctx, "tcp", f.config.Address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	heard := &recorder{Conn: conn}
	t := dns.Transfer{Conn: &dns.Conn{Conn: heard}, ReadTimeout: silenceLimit, TsigSecret: f.config.Key.secrets()}
	envelopes, err := t.In(f.config.Key.sign(request), "")
	if err != nil {
		return nil, err
	}
	size, received := 0, 0
	for envelope := range envelopes { // to its end, or the library's goroutine would stay
		for _, rr := range envelope.RR {
			size += dns.Len(rr)
		}
		switch {
		case err != nil:
		case envelope.Error != nil:
			err = f.explain(envelope.Error, received)
		case size > 2*snapshot.MaxSize: // an IXFR can hold a zone twice
			err = errors.New("the transfer is larger than any zone may be")
			conn.Close()
		default:
			received += len(envelope.RR)
		}
	}
	if err != nil {
		return nil, err
	}
	rrs, err := heard.answers()
	if err != nil {
		return nil, fmt.Errorf("the transfer is malformed: %w", err)
	}
	next, err := assemble(old, apex, rrs)
	if old != nil && (err != nil || hasSteps(old, rrs) && !zone.MatchesDigest(next)) {
		conn.Close()
		return f.transfer(ctx, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("the transferred zone is bad: %w", err)
	}
	return next, nil
}

// A recorder keeps the messages that the library reads and authenticates, so that the
// records can be taken from them byte for byte.
type recorder struct {
	net.Conn
	read []byte
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.read = append(r.read, p[:n]...)
	return n, err
}

func (r *recorder) answers() (all []dns.RR, err error) {
	for rest := cryptobyte.String(r.read); !rest.Empty(); {
		var message cryptobyte.String
		if !rest.ReadUint16LengthPrefixed(&message) {
			return nil, dns.ErrShortRead
		}
		answers, err := zone.Answers(message)
		if err != nil {
			return nil, err
		}
		all = append(all, answers...)
	}
	return all, nil
}

func (f *Follower) explain(err error, received int) error {
	for _, tsig := range []error{dns.ErrAuth, dns.ErrSig, dns.ErrNoSig, dns.ErrSecret, dns.ErrKeyAlg, dns.ErrTime} {
		if errors.Is(err, tsig) {
			return fmt.Errorf("TSIG failed (%w): check that the primary has the key %s with the same secret, allows it to transfer %v, and has the right time",
				err, f.config.Key.name, f.config.Zone)
		}
	}
	if _, answered := errors.AsType[*dns.Error](err); answered && received == 0 {
		return fmt.Errorf("the primary did not send the zone (%w): check that it has loaded %v", err, f.config.Zone)
	}
	return fmt.Errorf("the transfer broke off after %d records: %w", received, err)
}

// assemble returns the zone that the records of a transfer make. They are one of
//
//	SOA                                           nothing is new since old
//	SOA, records, SOA                             the whole zone
//	SOA, {old SOA, removed, new SOA, added}, SOA  steps from old, as in RFC 1995
func assemble(old *snapshot.Snapshot, apex snapshot.Name, rrs []dns.RR) (*snapshot.Snapshot, error) {
	if len(rrs) == 0 || !isSOA(rrs[0]) {
		return nil, errors.New("it does not start with an SOA record")
	}
	first, last := rrs[0].(*dns.SOA), len(rrs)-1
	if last == 0 && old != nil {
		if have := zone.SOA(apex, old.Lookup(apex)).Serial; have != first.Serial {
			return nil, fmt.Errorf("its serial went from %d to %d without any difference", have, first.Serial)
		}
		return old, nil
	}
	if last == 0 || !dns.IsDuplicate(first, rrs[last]) {
		return nil, errors.New("it does not end with the SOA record that it starts with")
	}
	var next *snapshot.Snapshot
	var err error
	if hasSteps(old, rrs) {
		next, err = applySteps(old, apex, rrs[1:last])
	} else {
		next, err = collect(rrs[:last])
	}
	if err != nil {
		return nil, err
	}
	if got, err := zone.Apex(next); err != nil {
		return nil, err
	} else if got != apex || zone.SOA(apex, next.Lookup(apex)).Serial != first.Serial {
		return nil, fmt.Errorf("it is not the zone %v with serial %d", apex, first.Serial)
	}
	return next, nil
}

func hasSteps(old *snapshot.Snapshot, rrs []dns.RR) bool {
	return old != nil && len(rrs) > 2 && isSOA(rrs[1])
}

func isSOA(rr dns.RR) bool {
	_, ok := rr.(*dns.SOA)
	return ok
}

func collect(rrs []dns.RR) (*snapshot.Snapshot, error) {
	var b zone.Builder
	for _, rr := range rrs {
		if err := b.Add(rr); err != nil {
			return nil, err
		}
	}
	return b.Snapshot()
}

// applySteps applies the steps of an IXFR. It counts the records, to notice an
// edit without effect: then the copy is not what the primary takes it for, or a
// name is over its limit.
func applySteps(old *snapshot.Snapshot, apex snapshot.Name, rrs []dns.RR) (*snapshot.Snapshot, error) {
	var edits []snapshot.Edit
	op, growth := snapshot.Add, 0
	serial := zone.SOA(apex, old.Lookup(apex)).Serial
	for _, rr := range rrs {
		if soa, ok := rr.(*dns.SOA); ok && op == snapshot.Remove {
			op, serial = snapshot.Add, soa.Serial
		} else if ok {
			if op = snapshot.Remove; soa.Serial != serial {
				return nil, fmt.Errorf("a step starts at serial %d, not %d", soa.Serial, serial)
			}
		}
		name, record, err := zone.Record(rr)
		if err != nil {
			return nil, err
		}
		edits = append(edits, snapshot.Edit{Op: op, Name: name, Records: []snapshot.Record{record}})
		if growth++; op == snapshot.Remove {
			growth -= 2
		}
	}
	next, err := zone.Apply(old, edits)
	if err != nil {
		return nil, err
	}
	for d := range snapshot.Differences(old, next) {
		growth -= len(d.New) - len(d.Old)
	}
	if growth != 0 {
		return nil, errors.New("its steps do not fit the zone that they start from")
	}
	return next, nil
}
