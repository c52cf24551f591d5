package compare

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A server is one of the zone's, for the length of one check. Resolvers may ask any of its addresses, so it has answered
// only if all have to which this machine has a route.
type server struct {
	name      string
	addresses []*address

	mu         sync.Mutex
	unanswered int   // about so many names
	problem    error // the last reason for that
}

type address struct {
	netip.AddrPort
	failures atomic.Int32 // in a row
}

const (
	exchangeTimeout = 2 * time.Second
	udpTries        = 2
	udpSize         = 1232
	// An address that has failed so often in a row is asked no more, or it would cost every name its timeout.
	maxFailures = 3
)

// ParseServer reads an address, whose port is 53 unless it has one.
func ParseServer(text string) (netip.AddrPort, error) {
	ip, err := netip.ParseAddr(text)
	if err == nil {
		return netip.AddrPortFrom(ip, 53), nil
	}
	server, err := netip.ParseAddrPort(text)
	if err != nil {
		return server, fmt.Errorf("--dns-server takes an address such as 192.0.2.1 or [2001:db8::1]:53, not %.80q", text)
	}
	return server, nil
}

// findServers returns those that were given, or else the zone's own, as the log lists them.
func (c *Checker) findServers(ctx context.Context, apex snapshot.Name) (servers []*server, _ error) {
	for _, given := range c.Servers {
		servers = append(servers, &server{name: given.String(), addresses: []*address{{AddrPort: given}}})
	}
	if len(servers) > 0 {
		return servers, nil
	}
	p, err := c.prove(ctx, apex)
	if err != nil {
		return nil, err
	}
	records, _ := p.Lookup(apex)
	for _, ns := range ofType(records, dns.TypeNS) {
		ips, err := c.addressesOf(ctx, zone.ServerOf(ns), p.Partial)
		s := &server{name: zone.ServerOf(ns).String(), problem: err}
		for _, ip := range ips {
			s.addresses = append(s.addresses, &address{AddrPort: netip.AddrPortFrom(ip, c.port())})
		}
		servers = append(servers, s)
	}
	if len(servers) == 0 {
		return nil, fmt.Errorf("the log lists no name server for %v: give --dns-server", apex)
	}
	return servers, nil
}

func loggedAddresses(host snapshot.Name, p *snapshot.Partial) (ips []netip.Addr) {
	records, _ := p.Lookup(host)
	for _, r := range slices.Concat(ofType(records, dns.TypeA), ofType(records, dns.TypeAAAA)) {
		ip, _ := netip.AddrFromSlice(r.Data)
		ips = append(ips, ip)
	}
	return ips
}

// addressesOf asks this machine's resolver only if the log has none.
func (c *Checker) addressesOf(ctx context.Context, host snapshot.Name, p *snapshot.Partial) (ips []netip.Addr, err error) {
	ips = loggedAddresses(host, p)
	if len(ips) > 0 {
		return ips, nil
	}
	resolve := net.DefaultResolver.LookupNetIP
	if c.resolve != nil {
		resolve = c.resolve
	}
	ips, err = resolve(ctx, "ip", host.String())
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	return ips, err
}

// hostsChild reports whether the log delegates a name to this very server, which then rightly answers from the child's zone.
// What the DNS says of a name within the zone does not count, since that comes from the servers under test.
func (c *Checker) hostsChild(ctx context.Context, s *server, question rrset, p *snapshot.Partial) bool {
	own, err := loggedReply(p, question.owner, question.rrtype)
	if err != nil || !isReferral(own) {
		return false
	}
	return slices.ContainsFunc(ofType(own.End.Records, dns.TypeNS), func(ns snapshot.Record) bool {
		host := zone.ServerOf(ns)
		if host.String() == s.name {
			return true
		}
		ips := loggedAddresses(host, p)
		if !host.Within(own.Apex) {
			ips, _ = c.addressesOf(ctx, host, p)
		}
		return slices.ContainsFunc(s.addresses, func(a *address) bool { return slices.Contains(ips, a.Addr()) })
	})
}

// An answer is a reply, where it came from, and how it differs from the log.
type answer struct {
	proof.Answer
	*reply
	server *server
	found  []difference
}

// replies are what a server has said to the questions about one name.
type replies struct {
	answers    []*answer
	whole      bool  // some address has answered every question
	unreadable error // of a reply that a resolver may take all the same
}

// askAll asks all of a server's addresses.
func (s *server) askAll(ctx context.Context, questions []rrset) (said replies) {
	answers := make([][]*answer, len(s.addresses))
	failures := make([]error, len(s.addresses))
	var asking sync.WaitGroup
	for i, a := range s.addresses {
		asking.Go(func() { answers[i], failures[i] = a.askAll(ctx, questions) })
	}
	asking.Wait()
	said.answers = slices.Concat(answers...)
	for _, a := range said.answers {
		a.server = s
	}
	said.whole = slices.Contains(failures, nil)

	s.mu.Lock()
	defer s.mu.Unlock()
	complete := said.whole
	for i, err := range failures {
		if err == nil || said.whole && errors.Is(err, errNoRoute) {
			continue
		}
		complete = false
		if err == errGivenUp {
			continue
		}
		s.problem = fmt.Errorf("%w (at %v)", err, s.addresses[i])
		if errors.Is(err, errUnreadable) {
			said.unreadable = s.problem
		}
	}
	if !complete {
		s.unanswered++
	}
	return said
}

var (
	errGivenUp    = errors.New("it is asked no more")
	errNoRoute    = errors.New("this machine has no route to it")
	errUnreadable = errors.New("a reply cannot be read")
)

func (a *address) askAll(ctx context.Context, questions []rrset) (answers []*answer, _ error) {
	for _, question := range questions {
		if a.failures.Load() >= maxFailures {
			return answers, errGivenUp
		}
		message, err := a.ask(ctx, question)
		if errors.Is(err, errNoRoute) { // which takes no time
			return answers, err
		}
		if err != nil {
			a.failures.Add(1)
			return answers, err
		}
		a.failures.Store(0)
		r, err := parseReply(message)
		switch {
		case err != nil:
			return answers, fmt.Errorf("%w: %w", errUnreadable, err)
		case r.rcode != dns.RcodeSuccess && r.rcode != dns.RcodeNameError:
			return answers, fmt.Errorf("it says %s for %v", dns.RcodeToString[r.rcode], question.owner)
		case r.question != question:
			return answers, errors.New("it answers another question")
		}
		answers = append(answers, &answer{Answer: proof.Answer{Server: a.AddrPort, Time: time.Now(), Message: message}, reply: r})
	}
	return answers, nil
}

// ask puts a question as a validating resolver would, and returns the reply as it came.
func (a *address) ask(ctx context.Context, question rrset) (message []byte, err error) {
	query := new(dns.Msg).SetQuestion(question.owner.String(), question.rrtype).SetEdns0(udpSize, true)
	query.RecursionDesired = false
	for range udpTries {
		message, err = a.exchange(ctx, "udp", query)
		if err == nil {
			break
		}
	}
	const truncated = 2
	if err == nil && message[2]&truncated != 0 {
		return a.exchange(ctx, "tcp", query)
	}
	return message, err
}

func (a *address) exchange(ctx context.Context, network string, query *dns.Msg) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	conn, err := (&dns.Client{Net: network, UDPSize: dns.DefaultMsgSize}).DialContext(ctx, a.String())
	if network == "udp" && isUnroutable(err) { // no packet has left, so no server can have said that
		return nil, fmt.Errorf("%w: %w", errNoRoute, err)
	}
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.SetDeadline(time.Now()) })()
	err = conn.WriteMsg(query)
	for err == nil {
		var header dns.Header
		var message []byte
		message, err = conn.ReadMsgHeader(&header)
		if err == nil && header.Id == query.Id {
			return message, nil
		}
	}
	return nil, err
}

func isUnroutable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.ENETUNREACH || errno == syscall.EHOSTUNREACH || errno == syscall.EADDRNOTAVAIL || errno == syscall.EAFNOSUPPORT
}
