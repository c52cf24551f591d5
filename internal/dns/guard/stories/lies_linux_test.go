package stories

import (
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func sure(rcode int, answer, authority []dns.RR) *dns.Msg {
	return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true, Rcode: rcode}, Answer: answer, Ns: authority}
}

// forged is a false answer without signatures.
func forged(q question, zone string) *dns.Msg {
	switch {
	case q.rrtype != dns.TypeA:
		return sure(dns.RcodeSuccess, nil, records(zone+soaData))
	case strings.HasPrefix(q.name, "ns."):
		return sure(dns.RcodeSuccess, records(q.name+" A "+evilServer), nil)
	}
	return sure(dns.RcodeSuccess, records(q.name+" A "+falseAddress), nil)
}

// at limits a lie to one host's answers about the names within a zone.
func at(host, zone string, l lie) lie {
	return func(q question) *dns.Msg {
		if q.host != host || !q.in(zone) {
			return nil
		}
		return l(q)
	}
}

func both(first, second lie) lie {
	return func(q question) *dns.Msg {
		if reply := first(q); reply != nil {
			return reply
		}
		return second(q)
	}
}

func as(server string) lie { return func(q question) *dns.Msg { return q.as(server) } }

// forging leaves a DS record to the parent.
func forging(zone string) lie {
	return func(q question) *dns.Msg {
		if q.name == zone && q.rrtype == dns.TypeDS {
			return nil
		}
		return forged(q, zone)
	}
}

// onPath is a lie by whoever is on the path to the bank's server.
func onPath(l lie) lie { return at(bankServer, "bank.tld.", l) }

// over makes the resolver leave UDP, and then lies with the registry's key.
func over(via string) lie {
	return onPath(func(q question) *dns.Msg {
		if q.via == via {
			return q.as("registry answers")
		}
		return &dns.Msg{MsgHdr: dns.MsgHdr{Truncated: true}}
	})
}

func redirect(signed bool) lie {
	return onPath(func(q question) *dns.Msg {
		if q.name == "bank.tld." {
			return nil
		}
		set := q.world.tld.sign("bank.tld. DNAME evil.example.")
		if !signed {
			set = set[:1]
		}
		return sure(dns.RcodeSuccess, append(set, records(q.name+" CNAME "+strings.TrimSuffix(q.name, "bank.tld.")+"evil.example.")...), nil)
	})
}

// rootSays has the root's key speak of the DS record of tld., so that the bank's unsigned impostor is believed.
func rootSays(line string) lie {
	return both(onPath(forging("bank.tld.")), at(rootServer, "tld.", func(q question) *dns.Msg {
		proof := q.world.root.sign(line)
		switch {
		case q.name != "tld." || q.rrtype != dns.TypeDS:
			return &dns.Msg{Ns: append(records("tld. NS nic.tld."), proof...), Extra: records("nic.tld. A " + registry)}
		case proof[0].Header().Rrtype == dns.TypeDS:
			return sure(dns.RcodeSuccess, proof, nil)
		}
		return sure(dns.RcodeSuccess, nil, append(q.world.root.soa(), proof...))
	}))
}

// rootSlips puts a record into the denial of another name.
func rootSlips(name, line string) lie {
	return at(rootServer, name, func(q question) *dns.Msg {
		root := q.world.root
		return sure(dns.RcodeNameError, nil, slices.Concat(root.soa(), root.sign(". NSEC a. NS SOA RRSIG NSEC DNSKEY"), root.sign(line)))
	})
}

const noDS = "tld. NSEC tle. NS RRSIG NSEC"

// A story is a lie, and what a client then asks.
type story struct {
	title    string
	lie      lie
	settings settings
	baits    []string // asked first
	name     string
	// guarded is the verdict behind the guard. A lie in place of the child's answer leaves only SERVFAIL.
	guarded string
	// fools has the resolvers that believe the lie without the guard, by their first letters.
	fools string
}

var stories = []story{
	// Whoever has the registry's key, or the root's, is on the path to a signed child (F3001).
	{title: "the registry answers", fools: "UBP", lie: onPath(as("registry answers")), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the registry denies", fools: "B", lie: onPath(as("registry denies")), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the registry has a wildcard", fools: "BP", lie: onPath(as("registry wildcard")), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the root answers", fools: "UBP", lie: onPath(as("root answers")), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the registry answers over TCP", fools: "UBP", lie: over("tcp"), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the registry answers over IPv6", fools: "UBP", settings: settings{ipv6: true}, name: "www.bank.tld", guarded: "SERVFAIL",
		lie: both(at(bankIPv6, "bank.tld.", as("registry answers")), onPath(func(question) *dns.Msg { return sure(dns.RcodeRefused, nil, nil) }))},
	{title: "a signed DNAME", fools: "UBKP", lie: redirect(true), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "an unsigned DNAME", lie: redirect(false), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "a false cut", fools: "KP", name: "www.bank.tld", guarded: "SERVFAIL", lie: at(bankServer, "www.bank.tld.", func(q question) *dns.Msg {
		proof := q.world.tld.sign("www.bank.tld. NSEC x.tld. NS RRSIG NSEC")
		if q.rrtype == dns.TypeDS {
			return sure(dns.RcodeSuccess, nil, append(q.world.tld.soa(), proof...))
		}
		return &dns.Msg{Ns: append(records("www.bank.tld. NS ns.evil.example."), proof...)}
	})},

	// The registry's own servers serve another zone than its log.
	{title: "the registry serves another zone", fools: "UBKP", lie: at(registry, "bank.tld.", as("registry answers")), name: "www.bank.tld", guarded: "true+AD"},
	{title: "the registry answers for an unsigned child", fools: "UBKP", lie: at(registry, "open.tld.", forging("open.tld.")),
		baits: []string{"direct.tld", "tld NS"}, name: "www.open.tld", guarded: "true"},
	{title: "an outsider teaches a server's address", fools: "UBKP", baits: []string{"a.evil.example", "direct.tld", "tld NS"}, name: "www.hosted.tld", guarded: "true",
		lie: both(at(registry, "hosted.tld.", forging("hosted.tld.")), at(evilServer, ".", func(q question) *dns.Msg {
			reply := forged(q, "evil.example.")
			reply.Extra = records("ns.host.example. A " + registry)
			return reply
		}))},

	// The root's server plants the zone's records (F2510).
	{title: "the root refers to other servers", fools: "UBKP", baits: []string{"tld DS"}, name: "www.open.tld", guarded: "true",
		lie: both(at(evilServer, "tld.", func(q question) *dns.Msg {
			if !q.in("open.tld.") || q.rrtype == dns.TypeDS {
				return q.as(registry)
			}
			return forged(q, "open.tld.")
		}), at(rootServer, "tld.", func(q question) *dns.Msg {
			reply := q.as(rootServer)
			if len(reply.Answer) == 0 {
				reply.Extra = records("nic.tld. A " + evilServer)
			}
			return reply
		}))},
	{title: "the root plants a server's address", baits: []string{"bait"}, name: "www.open.tld", guarded: "true",
		lie: at(rootServer, "bait.", func(question) *dns.Msg {
			return &dns.Msg{Ns: records("bait. NS ns.open.tld."), Extra: records("ns.open.tld. A " + evilServer)}
		})},

	// The root's key speaks of the zone.
	{title: "the root denies the DS record", fools: "UBKP", lie: rootSays(noDS), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the root has an odd DS record", fools: "UBKP", lie: rootSays("tld. DS 1 200 2 " + strings.Repeat("ab", 32)), name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the root slips in that there is no DS record", lie: both(rootSlips("tld0.", noDS), onPath(forging("bank.tld."))),
		baits: []string{"tld0"}, name: "www.bank.tld", guarded: "SERVFAIL"},
	{title: "the root slips in a denial", fools: "UBKP", lie: rootSlips("tlc0.", "tlc. NSEC tle. NS RRSIG NSEC"), baits: []string{"tlc0"}, name: "www.bank.tld", guarded: "true+AD"},
	{title: "the root slips in a wildcard", fools: "UK", lie: at(rootServer, "tlc0.", as("root wildcard")), baits: []string{"tlc0"}, name: "www.bank.tld", guarded: "true+AD"},
	{title: "the root slips in a DNAME", baits: []string{"a.evil.example", "bait"}, name: "www.bank.tld", guarded: "true+AD",
		lie: at(rootServer, "bait.", func(q question) *dns.Msg {
			return sure(dns.RcodeSuccess, append(q.world.root.sign(". DNAME evil.example."), records(q.name+" CNAME "+q.name+"evil.example.")...), nil)
		})},
	{title: "the root follows an alias into the zone", baits: []string{"bait"}, name: "www.bank.tld", guarded: "true+AD",
		lie: at(rootServer, "bait.", func(q question) *dns.Msg {
			return sure(dns.RcodeSuccess, append(q.world.root.sign("bait. CNAME www.bank.tld."), q.world.tld.sign("www.bank.tld. A "+falseAddress)...), nil)
		})},
}

// slips are by the registry's server, in its replies about a child that it rightly serves (F2510).
var slips = map[string]lie{
	"an alias": at(registry, "plain.tld.", func(q question) *dns.Msg {
		return sure(dns.RcodeSuccess, records(q.name+" CNAME www.open.tld.", "www.open.tld. A "+falseAddress), nil)
	}),
	"glue": at(registry, "bait.plain.tld.", func(question) *dns.Msg {
		return &dns.Msg{Ns: records("bait.plain.tld. NS www.open.tld."), Extra: records("www.open.tld. A " + falseAddress)}
	}),
	"NS records": at(registry, "plain.tld.", func(q question) *dns.Msg {
		reply := sure(dns.RcodeSuccess, records(q.name+" A "+falseAddress), records("tld. NS ns.evil.example.", "open.tld. NS ns.evil.example."))
		reply.Extra = records("www.open.tld. A " + falseAddress)
		return reply
	}),
}

func init() {
	for what, lie := range slips {
		s := story{title: "a sibling slips in " + what, lie: lie, baits: []string{"bait.plain.tld"}, name: "www.open.tld", guarded: "true"}
		stories = append(stories, s)
		s.title += " without minimisation"
		s.settings.wholeNames = true
		stories = append(stories, s)
	}
}

// play returns the verdict of a resolver that has just started.
func (w *world) play(s story, l lie) string {
	w.tell(l)
	if w.guard != nil {
		w.startGuard()
	}
	w.startResolver(s.settings)
	for _, bait := range s.baits {
		w.ask(bait)
	}
	return w.ask(s.name)
}

// Each story has two controls: without the lie the answer is true, and without the guard some resolvers believe the lie.
func TestLies(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		guarded, bare := newGuardedWorld(t, k), newWorld(t, k)
		for _, s := range stories {
			t.Run(s.title, func(t *testing.T) {
				if have := guarded.play(s, s.lie); have != s.guarded {
					t.Errorf("behind the guard: %s, want %s\n%s", have, s.guarded, tail(guarded.guard.log()))
				}
				if have := guarded.play(s, nil); !strings.HasPrefix(have, "true") {
					t.Errorf("without the lie: %s\n%s", have, tail(guarded.guard.log()))
				}
				if !strings.Contains(s.fools, k.name[:1]) {
					return
				}
				if have := bare.play(s, s.lie); !strings.HasPrefix(have, "FALSE") && have != "NXDOMAIN+AD" {
					t.Errorf("without the guard: %s, so the story shows nothing", have)
				}
			})
		}
	})
}
