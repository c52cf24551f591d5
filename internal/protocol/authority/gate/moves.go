package gate

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// moves has the delegations that a change moves, by their new servers. A batch moves many names to the same few,
// and the rules look at those again whenever other changes have passed it. The zero value is empty.
type moves struct {
	all   []move         // in the order in which they were noted, so that a verdict does not turn on a map's
	place map[string]int // in all, by [move.key]
	count int            // of the names
}

// A move is of some names to one set of servers, all within the zone.
type move struct {
	key     string // the servers' names, one after another
	servers []snapshot.Name
	names   []snapshot.Name
}

// note adds a delegation that has lost a server, unless it has one outside the zone. No change can take that one's address.
func (m *moves) note(d snapshot.Difference, apex snapshot.Name) {
	var key []byte
	var servers []snapshot.Name
	for _, r := range d.New {
		if r.Type != dns.TypeNS {
			continue
		}
		server := zone.ServerOf(r)
		if !server.Within(apex) {
			return
		}
		key = append(key, server...)
		servers = append(servers, server)
	}
	m.add(move{string(key), servers, []snapshot.Name{d.Name}})
}

func (m *moves) add(more move) {
	m.count += len(more.names)
	if i, found := m.place[more.key]; found {
		m.all[i].names = append(m.all[i].names, more.names...)
		return
	}
	if m.place == nil {
		m.place = map[string]int{}
	}
	m.place[more.key] = len(m.all)
	m.all = append(m.all, move{more.key, more.servers, slices.Clip(more.names)})
}

// withoutGlue returns the names of which no new server has an address in s. No other can be cut off, or cut off those that rely on it.
func (m *moves) withoutGlue(s *snapshot.Snapshot) (names []snapshot.Name) {
	hasGlue := func(server snapshot.Name) bool { return hasAddress(s.Lookup(server)) }
	for _, one := range m.all {
		if !slices.ContainsFunc(one.servers, hasGlue) {
			names = append(names, one.names...)
		}
	}
	return names
}
