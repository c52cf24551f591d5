package stories

import (
	"testing"
)

var everyday = []string{
	"www.bank.tld=true+AD", "www.sub.bank.tld=true+AD", "absent.sub.bank.tld=NXDOMAIN+AD", "large.bank.tld TXT=NOERROR+AD", "bank.tld DS=NOERROR+AD",
	"www.open.tld=true", "www.hosted.tld=true", "direct.tld=true+AD", "absent.tld=NXDOMAIN+AD", "tld SOA=NOERROR+AD",
	// Outside the zone, next to it, and into it.
	"www.example=true", "tld0=NXDOMAIN+AD", "tld DS=NOERROR+AD", "bank.example=true", "www.glued=true",
	// Children on the registry's own server.
	"www.same.tld=true+AD", "up.same.tld=true+AD", "gone.same.tld=NXDOMAIN+AD", "over.same.tld=true+AD", "www.plain.tld=true", "www.alias.tld=true",
	"tld NS=NOERROR+AD", "www.lame.tld=true+AD", "lame.tld DS=NOERROR+AD",
	// A child that names other servers than the registry does.
	"a.moved.tld=true", "moved.tld NS=NOERROR", "b.moved.tld=true", "c.moved.tld=true",
}

func TestEveryday(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		for title, s := range map[string]settings{
			"defaults":              {},
			"whole names":           {wholeNames: true},
			"IPv6":                  {ipv6: true},
			"a stub and an anchor":  {stub: true, anchor: true},
			"random case, a source": {source: secondAddress, more: map[*kind]string{unbound: "use-caps-for-id: yes"}},
		} {
			t.Log(title)
			w.startGuard()
			w.startResolver(s)
			w.expect(everyday...)
			w.awaitReadiness("", "guarding")
		}
	})
}
