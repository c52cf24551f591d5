package resolver

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/time/rate"

	"halden.example/halden/internal/dns/dnsserver"
)

// DefaultClientPasses is the [Config.ClientPasses] of "halden resolver", unless it is given another.
const DefaultClientPasses = 10

const (
	// A client may save up its ration for this many seconds.
	rationSeconds = 30
	// maxRations take about 5 MB. A further client takes the place of any other.
	maxRations = 1 << 15
	// A household has one IPv4 address, or an IPv6 network of this length.
	householdBits = 56
)

// rations keep one client of the DNS server from guessing names through it, and from using up its quota at the oracle.
// Only the DNS server sees its clients, so they apply to the questions in which it names one, by RFC 7871.
type rations struct {
	perSecond int // 0 for no limit

	mu sync.Mutex
	of map[netip.Prefix]*rate.Limiter
}

// take reports whether a question's client may have so many more passes, and if so counts them.
func (r *rations) take(q *dnsserver.Query, passes int) bool {
	client := clientOf(q)
	if r.perSecond == 0 || !client.IsValid() || client.Addr().IsLoopback() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.of == nil {
		r.of = map[netip.Prefix]*rate.Limiter{}
	}
	if r.of[client] == nil {
		r.makeRoom()
		r.of[client] = rate.NewLimiter(rate.Limit(r.perSecond), r.perSecond*rationSeconds)
	}
	return r.of[client].AllowN(time.Now(), passes)
}

func (r *rations) makeRoom() {
	for other := range r.of {
		if len(r.of) < maxRations {
			return
		}
		delete(r.of, other)
	}
}

// clientOf returns the network in a question's Client Subnet option, or the zero prefix.
func clientOf(q *dnsserver.Query) netip.Prefix {
	options := cryptobyte.String(q.Options)
	var code uint16
	var data cryptobyte.String
	for options.ReadUint16(&code) && options.ReadUint16LengthPrefixed(&data) {
		if code != dns.EDNS0SUBNET || len(data) < 4 {
			continue
		}
		var bytes [16]byte
		copy(bytes[:], data[4:])
		address, bits := netip.AddrFrom16(bytes), min(int(data[2]), householdBits)
		if binary.BigEndian.Uint16(data) == 1 {
			address, bits = netip.AddrFrom4([4]byte(bytes[:])), min(bits, 32)
		}
		return netip.PrefixFrom(address, bits).Masked()
	}
	return netip.Prefix{}
}
