package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// insideSite is how long a packet takes between two nodes of one site.
const insideSite = 500 * time.Microsecond

// A World says where each node stands, and how far apart the sites are.
type World struct {
	Sites  []Site
	SiteOf []int             // by node
	Delays [][]time.Duration // one way, without jitter, by the sites of sender and receiver
	Source string            // where the delays come from, for the report
}

// NewWorld places the nodes of s. If data is empty, the built-in distance model
// stands in for the matrices in data/rtt.
func NewWorld(s *Scenario, data string) (*World, error) {
	m, source, err := s.Network.matrix(data)
	if err != nil {
		return nil, fmt.Errorf("network.rtt: %w", err)
	}
	w := &World{Sites: m.sites, Source: source}
	for i := range m.sites {
		row := make([]time.Duration, len(m.sites))
		if m.rtt != nil {
			for j, rtt := range m.rtt[i] {
				row[j] = Millis(rtt / 2).D()
			}
			row[i] = insideSite
		}
		w.Delays = append(w.Delays, row)
	}
	if err := w.placeWitnesses(s); err != nil {
		return nil, err
	}
	return w, w.placeReplicas(s)
}

func (n *Network) matrix(data string) (m *matrix, source string, err error) {
	switch {
	case n.RTT == "none":
		// Sites still exist, so that a fault can pick a continent.
		return &matrix{sites: cities}, "none", nil
	case data != "":
		m, err = loadMatrix(data, n.RTT)
		return m, "the matrix " + n.RTT, err
	case n.RTT == "cities":
		return model(cities), "the built-in distance model", nil
	case n.RTT == "clouds" || n.RTT == "clouds.csv":
		return model(clouds), "the built-in distance model", nil
	}
	return nil, "", fmt.Errorf("only none, cities and clouds are built in; name the folder that holds rtt/%s.csv with --data", n.RTT)
}

// placeWitnesses gives each continent its exact share, deals that out over its
// sites, and shuffles, so that a place in the roster says nothing of geography.
func (w *World) placeWitnesses(s *Scenario) error {
	rnd := s.rand(placementStream)
	weights := s.Network.Continents
	if len(weights) == 0 {
		weights = map[string]float64{"": 1}
	}
	names := slices.Sorted(maps.Keys(weights))
	var total, sum float64
	for _, name := range names {
		total += weights[name]
	}
	for _, name := range names {
		var sites []int
		for _, i := range rnd.Perm(len(w.Sites)) {
			if name == "" || w.Sites[i].Continent == name {
				sites = append(sites, i)
			}
		}
		if len(sites) == 0 && weights[name] > 0 {
			return fmt.Errorf("network.continents.%s: %s has no site there", name, w.Source)
		}
		sum += weights[name]
		for i := range int(math.Round(sum/total*float64(s.Witnesses))) - len(w.SiteOf) {
			w.SiteOf = append(w.SiteOf, sites[i%len(sites)])
		}
	}
	rnd.Shuffle(len(w.SiteOf), func(i, j int) { w.SiteOf[i], w.SiteOf[j] = w.SiteOf[j], w.SiteOf[i] })
	return nil
}

// BehindNAT reports, by node, which witnesses are hidden by a router.
func (s *Scenario) BehindNAT() []bool {
	hidden := make([]bool, s.Nodes())
	count := int(math.Round(s.Network.NATPercent / 100 * float64(s.Witnesses)))
	for _, node := range s.rand(natStream).Perm(s.Witnesses)[:count] {
		hidden[node] = true
	}
	return hidden
}

// placeReplicas goes round the authority's sites. Without any, all the replicas
// share the matrix's first.
func (w *World) placeReplicas(s *Scenario) error {
	var sites []int
	for i, name := range s.Network.AuthoritySites {
		site := slices.IndexFunc(w.Sites, func(s Site) bool { return s.Name == name })
		if site < 0 && s.Network.RTT != "none" {
			return fmt.Errorf("network.authority_sites[%d]: %s has no site %q; it has, for example, %s",
				i, w.Source, name, w.Sites[0].Name)
		}
		sites = append(sites, max(site, 0))
	}
	if len(sites) == 0 {
		sites = []int{0}
	}
	for i := range s.Authorities {
		w.SiteOf = append(w.SiteOf, sites[i%len(sites)])
	}
	return nil
}

// Site returns the site of a node.
func (w *World) Site(node int) Site { return w.Sites[w.SiteOf[node]] }

// Delay is how long a packet takes from one node to another, without jitter.
func (w *World) Delay(from, to int) time.Duration { return w.Delays[w.SiteOf[from]][w.SiteOf[to]] }

// RoundTrip is the time from one node to another and back, without jitter.
func (w *World) RoundTrip(a, b int) time.Duration { return w.Delay(a, b) + w.Delay(b, a) }

// sortByDistance puts the nodes that are nearest to from first.
func (w *World) sortByDistance(nodes []int, from int) {
	slices.SortStableFunc(nodes, func(a, b int) int {
		return cmp.Compare(w.RoundTrip(from, a), w.RoundTrip(from, b))
	})
}
