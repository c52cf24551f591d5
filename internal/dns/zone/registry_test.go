package zone

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A registry is an unsigned zone "test." whose registrants do awkward things, from a seed.
type registry struct {
	*rand.Rand
	lines    map[string]bool
	careless bool // a hold removes only the NS records; dnssec-signzone refuses the DS records that stay
}

const testApex snapshot.Name = "\x04test\x00"

func newRegistry(seed uint64, steps int, careless bool) *registry {
	r := &registry{rand.New(rand.NewPCG(seed, 0)), map[string]bool{}, careless}
	for range steps {
		r.step()
	}
	return r
}

func hashOf(name string) string { return dns.HashName(name, dns.SHA1, 0, "") }

// The labels are few, so that names meet: above, below, and at each other's hashes.
var (
	domains = []string{
		"a", "B", "shop", "co", "xn--p1ai", "-", "_tcp", `\000`, `\255\200`, `a\.b`, `a\032b`, `\\`, `\@`, "*a", strings.Repeat("z", 63),
		hashOf("test."), hashOf("a.test."), hashOf("co.test."), hashOf("nowhere."),
	}
	hosts = []string{"ns", "NS2", "co", `\000`, hashOf("test.")}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (r *registry) name() string {
	name := pick(r.Rand, domains...) + ".test."
	for range pick(r.Rand, 0, 0, 0, 1, 1, 2, 3) {
		name = pick(r.Rand, hosts...) + "." + name
	}
	return name
}

// step adds or removes a few records.
func (r *registry) step() {
	add := func(name string, data ...string) {
		for _, d := range data {
			r.lines[name+" 60 "+d] = true
		}
	}
	switch name := r.name(); r.IntN(10) {
	case 0:
		add(name, "NS NS.Example.", `NS a\.\200.example.`)
	case 1:
		host := pick(r.Rand, name, "ns."+name)
		add(name, "NS "+host)
		add(host, "A 192.0.2.1")
	case 2, 3:
		digest := func(size int) string { return strings.Repeat("aB", size) }
		add(name, "NS ns.example.", "DS "+pick(r.Rand, "1 13 2 "+digest(32), "0 5 1 "+digest(20), "65535 200 4 "+digest(48), "7 8 99 "+digest(3)))
	case 4:
		add(name, pick(r.Rand, "A 192.0.2.1", "AAAA 2001:db8::1", "MX 0 Mail.Example.", `TXT "\000\"" ""`, `TYPE65280 \# 1 00`))
	case 5:
		add("*."+pick(r.Rand, name, name, "test."), "TXT any")
	case 6:
		add(pick(r.Rand, "alias.", "www.")+name, "CNAME Other.Example.")
		add("moved."+name, "DNAME Other.Example.")
	default: // as on hold: all records of one name go, and those below it stay
		if len(r.lines) > 0 {
			owner, _, _ := strings.Cut(pick(r.Rand, r.sorted()...), " ")
			if r.careless && r.IntN(2) == 0 {
				owner += " 60 NS"
			}
			maps.DeleteFunc(r.lines, func(line string, _ bool) bool { return strings.HasPrefix(line, owner+" ") })
		}
	}
}

func (r *registry) sorted() []string { return slices.Sorted(maps.Keys(r.lines)) }

func (r *registry) file() string {
	return fmt.Sprintf("test. 60 SOA ns.example. Admin.Example. 1 1800 900 604800 60\ntest. 60 NS ns.example.\n%s\n", strings.Join(r.sorted(), "\n"))
}
