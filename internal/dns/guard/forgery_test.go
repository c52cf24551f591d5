package guard

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

// F5028
func TestOnlyARefusedForgeryShowsThatTheResolverValidates(t *testing.T) {
	for story, evasion := range map[string]*dns.Msg{"silence": nil, "a denial": reply("NXDOMAIN"), "a failure from the cache": reply("SERVFAIL")} {
		synctest.Test(t, func(t *testing.T) {
			b, validates := newBench("tld."), false
			z, asked := b.zones[0], map[string]bool{}
			b.client = sourceFunc(func(name string, rrtype uint16) *dns.Msg {
				if asked[name] {
					t.Errorf("%s is asked for twice", name)
				}
				asked[name] = true
				if !validates {
					return evasion
				}
				r := ownRequest(nameOf(name), rrtype)
				r.overTCP = true
				z.forge(r)
				return reply("SERVFAIL")
			})
			expect := func(when string, want error) {
				if err := b.checkValidation(z); !errors.Is(err, want) {
					t.Errorf("%s, %s: %v", story, when, err)
				}
			}
			expect("at the start", errUnproven)
			validates = true
			expect("after a refusal", nil)

			validates = false
			time.Sleep(forgeEvery)
			for range 2 * maxMisses {
				expect("while a sound resolver may have the denial", nil)
				time.Sleep(time.Second)
			}
			time.Sleep(proofLasts)
			expect("after that", errUnproven)
			validates = true
			expect("after another refusal", nil)
		})
	}
}

// F5028: clients may renew the denial as soon as it has expired.
func TestADenialThatHasAnsweredATryIsNotKeptAgain(t *testing.T) {
	b := newBench("tld.")
	b.client = sourceFunc(func(string, uint16) *dns.Msg { return reply("NXDOMAIN") })
	b.checkValidation(b.zones[0])
	b.logSays = reply(append([]string{"AA", "NXDOMAIN", "|"}, nsec("g.tld.", "i.tld. A", "tld.")...)...)
	if ttl := b.get(parentServer, "h.tld.").Ns[0].Header().Ttl; ttl != 0 {
		t.Errorf("the TTL is %d", ttl)
	}
}
