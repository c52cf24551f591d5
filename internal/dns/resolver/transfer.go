package resolver

import (
	"iter"
	"net"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// messageSize is how far a name can be from the start and still be compressed.
const messageSize = 16 << 10

// answer serves the three requests of a secondary: SOA, AXFR and IXFR.
func (r *Resolver) answer(w dns.ResponseWriter, request *dns.Msg) {
	reply := new(dns.Msg).SetReply(request)
	reply.Compress = true
	records, rcode := r.serving().answer(request, w.RemoteAddr())
	if reply.Rcode = rcode; request.IsEdns0() != nil {
		reply.SetEdns0(1232, false)
	}
	if rcode != dns.RcodeSuccess {
		w.WriteMsg(reply)
		return
	}
	reply.Authoritative = true
	size := 0
	for name, record := range records {
		n := len(name) + 10 + len(record.Data)
		if size += n; size > messageSize && len(reply.Answer) > 0 {
			if w.WriteMsg(reply) != nil {
				w.Close() // the receiver discards a transfer that lacks its closing SOA
				return
			}
			reply.Answer, size = reply.Answer[:0], n
		}
		reply.Answer = append(reply.Answer, zone.Opaque(name, record))
	}
	w.WriteMsg(reply)
}

// records is what an answer holds, in order.
type records = iter.Seq2[snapshot.Name, snapshot.Record]

// answer returns the records that a request asks of v, which may be nil.
func (v *version) answer(request *dns.Msg, from net.Addr) (records, int) {
	if request.Opcode != dns.OpcodeQuery || len(request.Question) != 1 {
		return nil, dns.RcodeRefused
	}
	if v == nil {
		return nil, dns.RcodeServerFailure
	}
	q, tcp := request.Question[0], from.Network() == "tcp"
	if name, _ := snapshot.ParseName(q.Name); name != v.apex || q.Qclass != dns.ClassINET {
		return nil, dns.RcodeRefused
	}
	switch {
	case q.Qtype == dns.TypeSOA, q.Qtype == dns.TypeIXFR && !tcp:
		return v.onlySOA, dns.RcodeSuccess
	case q.Qtype == dns.TypeAXFR && tcp:
		return v.whole, dns.RcodeSuccess
	case q.Qtype != dns.TypeIXFR:
		return nil, dns.RcodeRefused
	}
	if len(request.Ns) != 1 {
		return nil, dns.RcodeFormatError
	}
	theirs, ok := request.Ns[0].(*dns.SOA)
	if !ok {
		return nil, dns.RcodeFormatError
	}
	if !zone.Newer(v.soa.Serial, theirs.Serial) {
		return v.onlySOA, dns.RcodeSuccess
	}
	if i := slices.IndexFunc(v.bases, func(b base) bool { return b.serial == theirs.Serial }); i >= 0 {
		return v.since(v.bases[i].snapshot), dns.RcodeSuccess
	}
	return v.whole, dns.RcodeSuccess
}

func (v *version) soaIn(s *snapshot.Snapshot) (snapshot.Name, snapshot.Record) {
	records := s.Lookup(v.apex)
	return v.apex, records[slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeSOA })]
}

// body yields a name's records, except those that have no place inside a
// transfer: SOA records, which mark its parts, and those of other zones.
func (v *version) body(name snapshot.Name, list []snapshot.Record, yield func(snapshot.Name, snapshot.Record) bool) bool {
	for _, r := range list {
		if r.Type != dns.TypeSOA && name.Within(v.apex) && !yield(name, r) {
			return false
		}
	}
	return true
}

func (v *version) onlySOA(yield func(snapshot.Name, snapshot.Record) bool) {
	yield(v.soaIn(v.snapshot))
}

// whole yields the zone as RFC 5936 has it.
func (v *version) whole(yield func(snapshot.Name, snapshot.Record) bool) {
	if !yield(v.soaIn(v.snapshot)) {
		return
	}
	for name, list := range v.snapshot.All() {
		if !v.body(name, list, yield) {
			return
		}
	}
	yield(v.soaIn(v.snapshot))
}

// since yields the difference from an older snapshot as RFC 1995 has it, in one step.
func (v *version) since(old *snapshot.Snapshot) records {
	return func(yield func(snapshot.Name, snapshot.Record) bool) {
		half := func(s *snapshot.Snapshot, pick func(snapshot.Difference) []snapshot.Record) bool {
			if !yield(v.soaIn(s)) {
				return false
			}
			for d := range snapshot.Differences(old, v.snapshot) {
				if !v.body(d.Name, pick(d), yield) {
					return false
				}
			}
			return true
		}
		if yield(v.soaIn(v.snapshot)) && half(old, snapshot.Difference.Removed) && half(v.snapshot, snapshot.Difference.Added) {
			yield(v.soaIn(v.snapshot))
		}
	}
}
