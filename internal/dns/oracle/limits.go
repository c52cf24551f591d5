package oracle

import (
	"fmt"
	"hash/maphash"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// DefaultRate is the passes a second for a client that the registry has not listed.
const DefaultRate = 20

const (
	// A client may save up savedSeconds of its rate, as a resolver needs when it starts.
	savedSeconds = 60
	// Strangers share buckets by a secret hash of their network, so no number of them can fill the memory.
	buckets = 1 << 16
	// All strangers together get strangersPerCore a second, under half of what a core can answer. The rest is left for listed networks.
	strangersPerCore = 2000
)

// Limits ration passes. A client is an IPv4 /24 or an IPv6 /48, unless its network is listed.
type Limits struct {
	listed    []listedNetwork // the narrowest first
	seed      maphash.Seed
	strangers []*rate.Limiter
	together  *rate.Limiter
}

type listedNetwork struct {
	prefix  netip.Prefix
	limiter *rate.Limiter
}

// NewLimits takes the passes a second for a stranger, and the rates of listed networks, such as "192.0.2.0/24=5000".
func NewLimits(perSecond int, listed []string) (*Limits, error) {
	const most = 1_000_000
	if perSecond < 0 || perSecond > most {
		return nil, fmt.Errorf("a rate must be from 0 to %d", most)
	}
	total := strangersPerCore * runtime.GOMAXPROCS(0)
	l := &Limits{seed: maphash.MakeSeed(), strangers: make([]*rate.Limiter, buckets), together: rate.NewLimiter(rate.Limit(total), total)}
	for i := range l.strangers {
		l.strangers[i] = newLimiter(perSecond)
	}
	for _, text := range listed {
		network, number, _ := strings.Cut(text, "=")
		prefix, badPrefix := netip.ParsePrefix(network)
		own, badNumber := strconv.Atoi(number)
		if badPrefix != nil || badNumber != nil || own < 0 || own > most {
			return nil, fmt.Errorf("%q is not a network and its passes a second, such as 192.0.2.0/24=5000", text)
		}
		l.listed = append(l.listed, listedNetwork{prefix, newLimiter(own)})
	}
	slices.SortStableFunc(l.listed, func(a, b listedNetwork) int { return b.prefix.Bits() - a.prefix.Bits() })
	return l, nil
}

func newLimiter(perSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), perSecond*savedSeconds)
}

// take charges a client for one pass, and reports whether it may have that.
func (l *Limits) take(client netip.Addr) bool {
	client, now := client.Unmap().WithZone(""), time.Now()
	for _, n := range l.listed {
		if n.prefix.Contains(client) {
			return n.limiter.AllowN(now, 1)
		}
	}
	bits := 48
	if client.Is4() {
		bits = 24
	}
	network, _ := client.Prefix(bits)
	return l.strangers[maphash.Comparable(l.seed, network)%buckets].AllowN(now, 1) && l.together.AllowN(now, 1)
}
