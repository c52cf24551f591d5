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

func isTransfer(request *dns.Msg) bool {
	return request.Opcode == dns.OpcodeQuery && len(request.Question) == 1 &&
		(request.Question[0].Qtype == dns.TypeAXFR || request.Question[0].Qtype == dns.TypeIXFR)
}

// answer serves a secondary its transfers, and refuses any other request.
func (r *Resolver) answer(w dns.ResponseWriter, request *dns.Msg) {
	if !isTransfer(request) {
		refuse(w, request)
		return
	}
	reply := new(dns.Msg).SetReply(request)
	reply.Compress = true
	v := r.serving()
	records, transfer, rcode := v.answer(request, w.RemoteAddr(), r.served.allRenewed())
	if reply.Rcode = rcode; request.IsEdns0() != nil {
		reply.SetEdns0(1232, false)
	}
	if rcode != dns.RcodeSuccess {
		w.WriteMsg(reply)
		return
	}
	if transfer {
		r.served.begin(v)
		r.sending.Add(1)
		defer r.sending.Add(-1)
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
	if transfer {
		r.served.end(v, request.Question[0].Qtype == dns.TypeIXFR, func() error { return w.WriteMsg(reply) })
	} else {
		w.WriteMsg(reply)
	}
}

// records is what an answer holds, in order.
type records = iter.Seq2[snapshot.Name, snapshot.Record]

// answer returns the records that a request asks of v, which may be nil, and whether
// they transfer the zone. That is by a difference only if the servers' serials are known.
func (v *version) answer(request *dns.Msg, from net.Addr, known bool) (_ records, transfer bool, rcode int) {
	if v == nil {
		return nil, false, dns.RcodeServerFailure
	}
	q, tcp := request.Question[0], from.Network() == "tcp"
	if name, _ := snapshot.ParseName(q.Name); name != v.apex || q.Qclass != dns.ClassINET {
		return nil, false, dns.RcodeRefused
	}
	switch {
	case q.Qtype == dns.TypeIXFR && !tcp:
		return v.onlySOA, false, dns.RcodeSuccess
	case q.Qtype == dns.TypeAXFR && tcp:
		return v.whole, true, dns.RcodeSuccess
	case q.Qtype != dns.TypeIXFR:
		return nil, false, dns.RcodeRefused
	}
	if len(request.Ns) != 1 {
		return nil, false, dns.RcodeFormatError
	}
	theirs, ok := request.Ns[0].(*dns.SOA)
	if !ok {
		return nil, false, dns.RcodeFormatError
	}
	if !zone.Newer(v.soa.Serial, theirs.Serial) {
		return v.onlySOA, false, dns.RcodeSuccess
	}
	if i := slices.IndexFunc(v.bases, func(b base) bool { return b.serial == theirs.Serial }); i >= 0 && known {
		return v.since(v.bases[i].snapshot), true, dns.RcodeSuccess
	}
	return v.whole, true, dns.RcodeSuccess
}

func (v *version) soaIn(s *snapshot.Snapshot) (snapshot.Name, snapshot.Record) {
	records := s.Lookup(v.apex)
	return v.apex, records[slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeSOA })]
}

// body yields a name's records, except the SOA record, which marks the parts of a transfer.
func body(name snapshot.Name, list []snapshot.Record, yield func(snapshot.Name, snapshot.Record) bool) bool {
	for _, r := range list {
		if r.Type != dns.TypeSOA && !yield(name, r) {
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
		if !body(name, list, yield) {
			return
		}
	}
	yield(v.soaIn(v.snapshot))
}

// since yields the difference from an older snapshot as RFC 1995 has it, in one step.
//
// An RRset that differs is removed and added whole. To BIND, "NS a." and "NS A." are
// one record, so removing only the one would take away the other too.
func (v *version) since(old *snapshot.Snapshot) records {
	return func(yield func(snapshot.Name, snapshot.Record) bool) {
		half := func(s *snapshot.Snapshot, pick func(snapshot.Difference) []snapshot.Record) bool {
			if !yield(v.soaIn(s)) {
				return false
			}
			for d := range snapshot.Differences(old, v.snapshot) {
				changed := map[[2]uint16]bool{}
				for _, r := range slices.Concat(d.Removed(), d.Added()) {
					changed[[2]uint16{r.Type, r.Covers()}] = true
				}
				unchanged := func(r snapshot.Record) bool { return !changed[[2]uint16{r.Type, r.Covers()}] }
				if !body(d.Name, slices.DeleteFunc(pick(d), unchanged), yield) {
					return false
				}
			}
			return true
		}
		before := func(d snapshot.Difference) []snapshot.Record { return slices.Clone(d.Old) }
		after := func(d snapshot.Difference) []snapshot.Record { return slices.Clone(d.New) }
		if yield(v.soaIn(v.snapshot)) && half(old, before) && half(v.snapshot, after) {
			yield(v.soaIn(v.snapshot))
		}
	}
}
