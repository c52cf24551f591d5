package resolver

import (
	"cmp"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/snapshot"
)

// A desk sends the replies to a DNS server's ordinary questions.
type desk struct {
	*Resolver
	log *slog.Logger // for what may fail with every question
}

func (r *Resolver) newDesk() desk {
	return desk{r, slog.New(&quiet{Handler: r.config.Log.Handler()})}
}

// admit reports whether a question is for the log to answer. If not, it has replied.
func (d desk) admit(q *dnsserver.Query) bool {
	d.canaries.note(q)
	if d.isClosed() || d.fallenBack.Load() && !d.stopped.Load() {
		q.Fail(dns.RcodeRefused, FallbackError)
		return false
	}
	return true
}

// typeToAsk returns the type for which to get the reply that [desk.send] takes.
func (d desk) typeToAsk(q *dnsserver.Query) uint16 {
	if d.config.Signer != nil {
		return localsign.TypeToAsk(q.Type)
	}
	return q.Type
}

// send replies to a question with what the zone says, or with SERVFAIL if that is an error.
func (d desk) send(q *dnsserver.Query, reply *light.Reply, err error) {
	if err == nil && d.config.Signer != nil {
		err = d.config.Signer.Sign(reply, q.Type, q.DNSSEC, time.Now())
	}
	if err != nil {
		d.log.Warn("answering SERVFAIL", "name", q.Name, "reason", err)
		reply = &light.Reply{Rcode: dns.RcodeServerFailure}
	}
	if hasUnboundsMark(q) {
		reply = forUnbound(reply, q.DNSSEC)
	}
	reply.Send(q)
}

// refuse replies to a request that is no ordinary question.
func refuse(w dns.ResponseWriter, request *dns.Msg) {
	reply := new(dns.Msg).SetRcode(request, dns.RcodeRefused)
	if edns := request.IsEdns0(); edns != nil {
		reply.SetEdns0(dns.DefaultMsgSize, edns.Do())
		if edns.Version() != 0 {
			reply.Rcode = dns.RcodeBadVers
		}
	}
	w.WriteMsg(reply)
}

// answerQuery answers from the whole copy.
func (r *Resolver) answerQuery(q *dnsserver.Query) {
	if !r.desk.admit(q) {
		return
	}
	// A secondary refreshes its copy by this question. It must fail when transfers do, or the copy would never expire.
	if q.Type == dns.TypeSOA && !q.DNSSEC && !hasUnboundsMark(q) && r.serving() == nil {
		q.Respond(dns.RcodeServerFailure, false).Send()
		return
	}
	reply, err := r.resolve(q.Name, r.desk.typeToAsk(q), q.DNSSEC)
	r.desk.send(q, reply, err)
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

func (r *Resolver) resolve(name snapshot.Name, rrtype uint16, dnssec bool) (*light.Reply, error) {
	v, doubt := r.answering()
	if v == nil {
		return nil, errors.New(string(r.trouble(r.current.Load())))
	}
	reply, err := r.prover.Reply(v.snapshot, v.shape, name, rrtype)
	if err == nil && doubt != nil {
		err = doubt.check(reply.Message(dnssec), name, rrtype, dnssec)
	}
	return reply, err
}

// canaries are names that are in no cache. A question about one shows whether a DNS server asks here.
type canaries struct {
	asked sync.Map // each has nil until its request arrives
}

const canaryPrefix = "halden-"

// note keeps a question, if it is the first about a canary.
func (c *canaries) note(q *dnsserver.Query) {
	if !strings.HasPrefix(string(q.Name[1:]), canaryPrefix) {
		return
	}
	request := new(dns.Msg)
	if request.Unpack(q.Wire) == nil {
		c.asked.CompareAndSwap(q.Name, nil, request)
	}
}

// release has ask put a new name of the zone to a DNS server, and returns the request that arrived here meanwhile, or nil.
func (c *canaries) release(v *version, ask func(name string)) *dns.Msg {
	text := v.below(canaryPrefix + rand.Text() + ".")
	name, _ := snapshot.ParseName(text) // one that is too long cannot be asked for either
	c.asked.Store(name, nil)
	ask(text)
	seen, _ := c.asked.LoadAndDelete(name)
	request, _ := seen.(*dns.Msg)
	return request
}
