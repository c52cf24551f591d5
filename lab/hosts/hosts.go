// Package hosts plays a scenario on machines that somebody else owns.
//
// It starts nothing remotely and takes no commands over the network. [LayOut]
// writes plain files, which the owner copies to every host. The owner runs
// [Layout.Serve] on each, and [Layout.Measure] on a client's, and causes the faults
// with their own tools. Afterwards [Pack] makes one small file of each host's
// records, and [Layout.Merge] turns those and the owner's list of faults into the
// same history and report as a run on one machine.
package hosts

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/scenario"
)

// A List describes the machines, as their owner writes it.
type List struct {
	Hosts      []Host      `json:"hosts"`
	RoundTrips []RoundTrip `json:"round_trips,omitempty"` // only for the report's floor
	Port       int         `json:"port"`                  // of a host's first node, UDP and TCP; the others follow
}

// A Host runs some witnesses or some replicas.
type Host struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"` // by default, its name
	Site    string `json:"site,omitempty"`
	Country string `json:"country,omitempty"` // for the roster
	Role    string `json:"role"`              // "witness" or "authority"
}

// A RoundTrip is the time between two sites, or within one.
type RoundTrip struct {
	Between []string        `json:"between"`
	MS      scenario.Millis `json:"ms"`
}

// ReadList reads a list of hosts.
func ReadList(path string) (*List, error) {
	return readFile(path, parseList)
}

func readFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	v, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

func parseList(data []byte) (*List, error) {
	l := &List{Port: 7000}
	if err := scenario.DecodeStrictly(data, l); err != nil {
		return nil, err
	}
	names, sites, roles := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for i, h := range l.Hosts {
		switch {
		case h.Name == "" || names[h.Name]:
			return nil, fmt.Errorf("hosts[%d].name: want a name of its own, not %q", i, h.Name)
		case h.Role != "witness" && h.Role != "authority":
			return nil, fmt.Errorf("hosts[%d].role: want witness or authority, not %q (a client's host need not be listed)", i, h.Role)
		}
		names[h.Name], sites[h.Site], roles[h.Role] = true, true, true
	}
	if len(roles) < 2 {
		return nil, fmt.Errorf("hosts: want at least one of each role, witness and authority")
	}
	for i, r := range l.RoundTrips {
		if len(r.Between) != 2 || !sites[r.Between[0]] || !sites[r.Between[1]] {
			return nil, fmt.Errorf("round_trips[%d].between: want two of the hosts' sites, not %q", i, r.Between)
		}
	}
	return l, nil
}

// A place is where one node runs.
type place struct {
	host Host
	port int
}

// deal gives out a scenario's nodes to the hosts of their role, in turn.
func (l *List) deal(s *scenario.Scenario) (places []place) {
	for i, role := range []string{"witness", "authority"} {
		hosts := slices.DeleteFunc(slices.Clone(l.Hosts), func(h Host) bool { return h.Role != role })
		for j := range []int{s.Witnesses, s.Authorities}[i] {
			places = append(places, place{hosts[j%len(hosts)], l.Port + j/len(hosts)})
		}
	}
	return places
}

func (p place) site() config.Site {
	host, port := cmp.Or(p.host.Address, p.host.Name), strconv.Itoa(p.port)
	site := config.Site{Advertise: net.JoinHostPort(host, port), Listen: "0.0.0.0:" + port, Country: p.host.Country}
	// Pretend hosts share one machine, and must each keep to their own address.
	if ip, err := netip.ParseAddr(host); err == nil && (ip.IsLoopback() || ip.Is6()) {
		site.Listen = site.Advertise
	}
	site.HTTP = site.Listen
	return site
}

// world returns the sites and round trips as the owner stated them.
func (l *List) world(places []place) *scenario.World {
	w, index := new(scenario.World), map[string]int{}
	for _, h := range l.Hosts {
		if _, ok := index[h.Site]; !ok {
			index[h.Site] = len(w.Sites)
			w.Sites = append(w.Sites, scenario.Site{Name: h.Site})
		}
	}
	for range w.Sites {
		w.Delays = append(w.Delays, make([]time.Duration, len(w.Sites)))
	}
	for _, r := range l.RoundTrips {
		a, b := index[r.Between[0]], index[r.Between[1]]
		w.Delays[a][b], w.Delays[b][a] = r.MS.D()/2, r.MS.D()/2
	}
	for _, p := range places {
		w.SiteOf = append(w.SiteOf, index[p.host.Site])
	}
	return w
}
