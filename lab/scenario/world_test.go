package scenario

import (
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

func TestPlacement(t *testing.T) {
	for _, data := range []string{"", sharedData} {
		for rtt, site := range map[string]string{"cities": "London", "clouds": "us-east-1", "none": "London"} {
			t.Run(rtt, func(t *testing.T) {
				if _, err := os.Stat(data); data != "" && err != nil {
					prereq.Missing(t, "the matrices are not in ../shared/data")
				}
				s := mustParse(t, `"network": {"rtt": "`+rtt+`", "continents": {"EU": 2, "OC": 1.5, "SA": 0.5, "AF": 0}, "authority_sites": ["`+site+`"]}`)
				w, err := NewWorld(s, data)
				if err != nil {
					t.Fatal(err)
				}
				got := map[string]int{}
				for node := range s.Witnesses {
					got[w.Site(node).Continent]++
					if far := w.RoundTrip(100, node); w.Site(node).Continent == "OC" && (far > 150*time.Millisecond) == (rtt == "none") {
						t.Errorf("the round trip to %s is %v", w.Site(node).Name, far)
					}
				}
				if want := map[string]int{"EU": 50, "OC": 38, "SA": 12}; !maps.Equal(got, want) {
					t.Errorf("got %v, want %v", got, want)
				}
				if w.Site(102).Name != site || rtt != "none" && w.Delay(100, 102) != insideSite {
					t.Errorf("the last replica is at %s, %v from the first", w.Site(102).Name, w.Delay(100, 102))
				}
			})
		}
	}
	s := mustParse(t, `"network": {"rtt": "cities", "authority_sites": ["London", "Atlantis"]}`)
	if _, err := NewWorld(s, ""); err == nil || !strings.HasPrefix(err.Error(), "network.authority_sites[1]:") {
		t.Errorf("got %v", err)
	}
}

func TestTraffic(t *testing.T) {
	s := mustParse(t, `"changes": {"per_s": 20, "zipf": 1, "bursts": [{"at_s": 5, "delegations": 2000}, {"at_s": 9, "resign": true}]},
		"readers": {"lookups_per_s": 100, "zipf": 1.1}`)
	for _, data := range []string{"", sharedData} {
		zone, source, err := s.FirstZone(data)
		if err != nil && data != "" {
			prereq.Missing(t, "the root zone is not in ../shared/data")
		} else if err != nil {
			t.Fatal(err)
		}
		t.Logf("%s: %d names, %d bytes", source, zone.Len(), zone.Size())
		traffic := NewTraffic(s, zone)
		submissions := traffic.Submissions()
		if !reflect.DeepEqual(submissions, NewTraffic(s, zone).Submissions()) {
			t.Error("one seed gave two loads")
		}
		keys, bytes := map[string]bool{}, 0
		for _, submission := range submissions {
			next, err := zone.Apply(submission.Bytes())
			if err != nil || next.Root() == zone.Root() || keys[submission.Key] {
				t.Fatalf("%s is malformed (%v), repeated or without effect", submission.Key, err)
			}
			zone, keys[submission.Key] = next, true
			if size := len(submission.Bytes()); submission.Burst {
				t.Logf("%s: %d bytes", submission.Key, size)
			} else {
				bytes += size
			}
		}
		changes := len(submissions) - s.Due() - 2
		t.Logf("%d changes of about %d bytes", changes, bytes/changes)
		if changes < 1800 || changes > 2200 {
			t.Errorf("got %d changes, want about 2,000", changes)
		}

		asked, most := map[snapshot.Name]int{}, 0
		for lookup := range traffic.Lookups() {
			asked[lookup.Name]++
			most = max(most, asked[lookup.Name])
		}
		if most < 1500 || most > 1900 { // 10,000 / (the sum of k^-1.1 to 2,000) = 1,693
			t.Errorf("the most popular name was looked up %d times", most)
		}
	}
}
