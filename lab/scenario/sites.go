package scenario

import (
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"
)

// A Site is a place where nodes stand.
type Site struct {
	Name      string
	Continent string // empty if a matrix does not say
	Country   string // its ISO 3166 code, likewise
	lat, lon  float64
}

// cities and clouds are the sites of the built-in distance model.
var cities = []Site{
	{"Amsterdam", "EU", "NL", 52.4, 4.9}, {"London", "EU", "GB", 51.5, -0.1}, {"Frankfurt", "EU", "DE", 50.1, 8.7},
	{"Paris", "EU", "FR", 48.9, 2.4}, {"Madrid", "EU", "ES", 40.4, -3.7}, {"Milan", "EU", "IT", 45.5, 9.2},
	{"Stockholm", "EU", "SE", 59.3, 18.1}, {"Warsaw", "EU", "PL", 52.2, 21.0}, {"Vienna", "EU", "AT", 48.2, 16.4},
	{"Dublin", "EU", "IE", 53.3, -6.3}, {"Athens", "EU", "GR", 38.0, 23.7}, {"Helsinki", "EU", "FI", 60.2, 24.9},
	{"Lisbon", "EU", "PT", 38.7, -9.1}, {"Zurich", "EU", "CH", 47.4, 8.5}, {"Oslo", "EU", "NO", 59.9, 10.8},
	{"NewYork", "NA", "US", 40.7, -74.0}, {"Washington", "NA", "US", 38.9, -77.0}, {"Toronto", "NA", "CA", 43.7, -79.4},
	{"Chicago", "NA", "US", 41.9, -87.6}, {"Dallas", "NA", "US", 32.8, -96.8}, {"Miami", "NA", "US", 25.8, -80.2},
	{"Denver", "NA", "US", 39.7, -105.0}, {"Seattle", "NA", "US", 47.6, -122.3}, {"SanJose", "NA", "US", 37.3, -121.9},
	{"LosAngeles", "NA", "US", 34.1, -118.2}, {"Mexico", "NA", "MX", 19.4, -99.1}, {"Atlanta", "NA", "US", 33.7, -84.4},
	{"Tokyo", "AS", "JP", 35.7, 139.7}, {"Seoul", "AS", "KR", 37.6, 127.0}, {"Shanghai", "AS", "CN", 31.2, 121.5},
	{"HongKong", "AS", "HK", 22.3, 114.2}, {"Singapore", "AS", "SG", 1.4, 103.8}, {"Jakarta", "AS", "ID", -6.2, 106.8},
	{"Bangkok", "AS", "TH", 13.8, 100.5}, {"NewDelhi", "AS", "IN", 28.6, 77.2}, {"Bangalore", "AS", "IN", 13.0, 77.6},
	{"Dubai", "AS", "AE", 25.2, 55.3}, {"TelAviv", "AS", "IL", 32.1, 34.8}, {"Manila", "AS", "PH", 14.6, 121.0},
	{"SaoPaulo", "SA", "BR", -23.6, -46.6}, {"BuenosAires", "SA", "AR", -34.6, -58.4}, {"Lima", "SA", "PE", -12.0, -77.0},
	{"Bogota", "SA", "CO", 4.7, -74.1}, {"Sydney", "OC", "AU", -33.9, 151.2}, {"Melbourne", "OC", "AU", -37.8, 145.0},
	{"Perth", "OC", "AU", -32.0, 115.9}, {"Auckland", "OC", "NZ", -36.8, 174.8}, {"Johannesburg", "AF", "ZA", -26.2, 28.0},
	{"CapeTown", "AF", "ZA", -33.9, 18.4}, {"Nairobi", "AF", "KE", -1.3, 36.8}, {"Lagos", "AF", "NG", 6.5, 3.4},
	{"Cairo", "AF", "EG", 30.0, 31.2},
}

var clouds = []Site{
	{"eu-central-1", "EU", "DE", 50.1, 8.7}, {"eu-west-1", "EU", "IE", 53.3, -6.3}, {"eu-west-2", "EU", "GB", 51.5, -0.1},
	{"eu-west-3", "EU", "FR", 48.9, 2.4}, {"eu-central-2", "EU", "CH", 47.4, 8.5}, {"eu-north-1", "EU", "SE", 59.3, 18.1},
	{"eu-south-1", "EU", "IT", 45.5, 9.2}, {"eu-south-2", "EU", "ES", 41.6, -0.9}, {"us-east-1", "NA", "US", 39.0, -77.5},
	{"us-east-2", "NA", "US", 40.0, -83.0}, {"us-west-1", "NA", "US", 37.3, -121.9}, {"us-west-2", "NA", "US", 45.8, -119.7},
	{"ca-central-1", "NA", "CA", 45.5, -73.6}, {"ca-west-1", "NA", "CA", 51.0, -114.1}, {"mx-central-1", "NA", "MX", 20.6, -100.4},
	{"sa-east-1", "SA", "BR", -23.6, -46.6}, {"af-south-1", "AF", "ZA", -33.9, 18.4}, {"il-central-1", "AS", "IL", 32.1, 34.8},
	{"me-central-1", "AS", "AE", 25.2, 55.3}, {"me-south-1", "AS", "BH", 26.2, 50.6}, {"ap-east-1", "AS", "HK", 22.3, 114.2},
	{"ap-east-2", "AS", "TW", 25.0, 121.6}, {"ap-northeast-1", "AS", "JP", 35.7, 139.7}, {"ap-northeast-2", "AS", "KR", 37.6, 127.0},
	{"ap-northeast-3", "AS", "JP", 34.7, 135.5}, {"ap-south-1", "AS", "IN", 19.1, 72.9}, {"ap-south-2", "AS", "IN", 17.4, 78.5},
	{"ap-southeast-1", "AS", "SG", 1.4, 103.8}, {"ap-southeast-2", "OC", "AU", -33.9, 151.2}, {"ap-southeast-3", "AS", "ID", -6.2, 106.8},
	{"ap-southeast-4", "OC", "AU", -37.8, 145.0}, {"ap-southeast-5", "AS", "MY", 3.1, 101.7}, {"ap-southeast-7", "AS", "TH", 13.8, 100.5},
}

// A matrix holds round trips in milliseconds. Rows are sources.
type matrix struct {
	sites []Site
	rtt   [][]float64
}

// model guesses round trips from distance: light in fibre covers 100 km and back
// in a millisecond, and cables are about twice as long as the great circle.
func model(sites []Site) *matrix {
	const earthRadius, degree = 6371, math.Pi / 180
	m := &matrix{sites: sites}
	for _, a := range sites {
		row := make([]float64, len(sites))
		for j, b := range sites {
			cos := math.Sin(a.lat*degree)*math.Sin(b.lat*degree) +
				math.Cos(a.lat*degree)*math.Cos(b.lat*degree)*math.Cos((a.lon-b.lon)*degree)
			row[j] = 3 + 2*earthRadius*math.Acos(min(cos, 1))/100
		}
		m.rtt = append(m.rtt, row)
	}
	return m
}

// loadMatrix reads NAME.csv and, if it is there, NAME-sites.csv.
func loadMatrix(dir, name string) (*matrix, error) {
	path := filepath.Join(dir, "rtt", strings.TrimSuffix(name, ".csv"))
	rows, err := readCSV(path + ".csv")
	if err != nil {
		return nil, err
	}
	places, err := readCSV(path + "-sites.csv")
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	return parseMatrix(rows, places)
}

func parseMatrix(rows, places [][]string) (*matrix, error) {
	if len(rows) < 2 || len(rows) != len(rows[0]) {
		return nil, fmt.Errorf("the matrix is not square")
	}
	known := map[string]Site{}
	for _, s := range slices.Concat(cities, clouds) {
		known[s.Name] = s
	}
	if len(places) > 0 {
		column := slices.Index(places[0], "continent")
		if column < 0 {
			return nil, fmt.Errorf("the list of sites has no column named continent")
		}
		for _, place := range places[1:] {
			site := Site{Continent: place[column]}
			if column := slices.Index(places[0], "country"); column >= 0 {
				site.Country = countryCodes()[place[column]]
			}
			known[place[0]] = site
		}
	}
	m := new(matrix)
	for i, row := range rows[1:] {
		if row[0] != rows[0][i+1] {
			return nil, fmt.Errorf("row %d of the matrix is %s, but column %d is %s", i+1, row[0], i+1, rows[0][i+1])
		}
		values := make([]float64, len(row)-1)
		for j, text := range row[1:] {
			v, err := strconv.ParseFloat(text, 64)
			if err != nil || !(v >= 0 && v < 1e6) {
				return nil, fmt.Errorf("%q, from %s to %s, is not a round trip", text, row[0], rows[0][j+1])
			}
			values[j] = v
		}
		m.sites = append(m.sites, Site{Name: row[0], Continent: known[row[0]].Continent, Country: known[row[0]].Country})
		m.rtt = append(m.rtt, values)
	}
	return m, nil
}

// countryCodes finds countries by their English names.
var countryCodes = sync.OnceValue(func() map[string]string {
	codes := map[string]string{"Czech Republic": "CZ", "Hong Kong": "HK", "Turkey": "TR"} // which have other names there
	for _, region := range language.Supported.Regions() {
		if region.IsCountry() && region == region.Canonicalize() && region.M49() != 0 {
			codes[display.English.Regions().Name(region)] = region.String()
		}
	}
	return codes
})

func readCSV(path string) ([][]string, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return csv.NewReader(f).ReadAll()
}
