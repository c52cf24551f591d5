package resolver

import (
	"cmp"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A desk takes a DNS server's ordinary questions, as the zone's authoritative server would.
type desk struct {
	resolve  func(name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error)
	log      *slog.Logger // for what may fail with every question
	canaries *canaries
}

func (r *Resolver) newDesk(resolve func(snapshot.Name, uint16, bool) (*dns.Msg, error)) desk {
	return desk{resolve, slog.New(&quiet{Handler: r.config.Log.Handler()}), &r.canaries}
}

func (d desk) ServeDNS(w dns.ResponseWriter, request *dns.Msg) {
	reply, size := d.answer(request), dns.MinMsgSize
	reply.SetRcode(request, reply.Rcode)
	if edns := request.IsEdns0(); edns != nil {
		reply.SetEdns0(dns.DefaultMsgSize, edns.Do())
		size = min(int(edns.UDPSize()), dns.DefaultMsgSize)
	}
	if w.RemoteAddr().Network() == "tcp" {
		size = dns.MaxMsgSize
	}
	reply.Truncate(size)
	w.WriteMsg(reply)
}

func (d desk) answer(request *dns.Msg) (reply *dns.Msg) {
	if rcode := refusalOf(request); rcode != dns.RcodeSuccess {
		return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: rcode}}
	}
	q, edns := request.Question[0], request.IsEdns0()
	name, err := snapshot.ParseName(q.Name)
	if err == nil {
		d.canaries.asked.CompareAndSwap(name, nil, request)
		reply, err = d.resolve(name, q.Qtype, edns != nil && edns.Do())
	}
	if err != nil {
		d.log.Warn("answering SERVFAIL", "name", q.Name, "reason", err)
		return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
	}
	if fromUnbound(request) {
		return forUnbound(reply)
	}
	return reply
}

// refusalOf returns the code for a request that is no ordinary question, or else 0.
func refusalOf(request *dns.Msg) (rcode int) {
	if edns := request.IsEdns0(); edns != nil && edns.Version() != 0 {
		return dns.RcodeBadVers
	}
	if request.Opcode != dns.OpcodeQuery || len(request.Question) != 1 {
		return dns.RcodeRefused
	}
	if q := request.Question[0]; q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR {
		return dns.RcodeRefused
	}
	return dns.RcodeSuccess
}

// answering returns the version from which questions are answered, or nil, and any doubt of it. That lasts
// as a DNS server's own copy would: for the SOA's expire time after transfers have stopped.
func (r *Resolver) answering() (v *version, d *doubt) {
	kept, doubt := r.kept.Load(), r.doubt.Load() // first, since they are cleared once there is a current one
	if v = cmp.Or(r.current.Load(), kept); v == nil && doubt != nil {
		v, d = doubt.stored, doubt
	}
	if v == nil || r.stopped.Load() || time.Since(v.time)-r.config.MaxAge >= time.Duration(v.soa.Expire)*time.Second {
		return nil, nil
	}
	return v, d
}

func (r *Resolver) resolve(name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error) {
	v, doubt := r.answering()
	if v == nil {
		return nil, errors.New(string(r.trouble(r.current.Load())))
	}
	reply, err := r.prover.Answer(v.snapshot, v.shape, name, rrtype, dnssec)
	if err == nil && doubt != nil {
		err = doubt.check(reply, name, rrtype, dnssec)
	}
	return reply, err
}

// canaries are names that are in no cache. A question about one shows whether a DNS server asks here.
type canaries struct {
	asked sync.Map // each has nil until its request arrives
}

// release has ask put a new name of the zone to a DNS server, and returns the request that arrived here meanwhile, or nil.
func (c *canaries) release(v *version, ask func(name string)) *dns.Msg {
	text := v.below("halden-" + rand.Text() + ".")
	name, _ := snapshot.ParseName(text) // one that is too long cannot be asked for either
	c.asked.Store(name, nil)
	ask(text)
	seen, _ := c.asked.LoadAndDelete(name)
	request, _ := seen.(*dns.Msg)
	return request
}
