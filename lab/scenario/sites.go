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
)

// A Site is a place where nodes stand.
type Site struct {
	Name      string
	Continent string // empty if a matrix does not say
	lat, lon  float64
}

// cities and clouds are the sites of the built-in distance model.
var cities = []Site{
	{"Amsterdam", "EU", 52.4, 4.9}, {"London", "EU", 51.5, -0.1}, {"Frankfurt", "EU", 50.1, 8.7},
	{"Paris", "EU", 48.9, 2.4}, {"Madrid", "EU", 40.4, -3.7}, {"Milan", "EU", 45.5, 9.2},
	{"Stockholm", "EU", 59.3, 18.1}, {"Warsaw", "EU", 52.2, 21.0}, {"Vienna", "EU", 48.2, 16.4},
	{"Dublin", "EU", 53.3, -6.3}, {"Athens", "EU", 38.0, 23.7}, {"Helsinki", "EU", 60.2, 24.9},
	{"Lisbon", "EU", 38.7, -9.1}, {"Zurich", "EU", 47.4, 8.5}, {"Oslo", "EU", 59.9, 10.8},
	{"NewYork", "NA", 40.7, -74.0}, {"Washington", "NA", 38.9, -77.0}, {"Toronto", "NA", 43.7, -79.4},
	{"Chicago", "NA", 41.9, -87.6}, {"Dallas", "NA", 32.8, -96.8}, {"Miami", "NA", 25.8, -80.2},
	{"Denver", "NA", 39.7, -105.0}, {"Seattle", "NA", 47.6, -122.3}, {"SanJose", "NA", 37.3, -121.9},
	{"LosAngeles", "NA", 34.1, -118.2}, {"Mexico", "NA", 19.4, -99.1}, {"Atlanta", "NA", 33.7, -84.4},
	{"Tokyo", "AS", 35.7, 139.7}, {"Seoul", "AS", 37.6, 127.0}, {"Shanghai", "AS", 31.2, 121.5},
	{"HongKong", "AS", 22.3, 114.2}, {"Singapore", "AS", 1.4, 103.8}, {"Jakarta", "AS", -6.2, 106.8},
	{"Bangkok", "AS", 13.8, 100.5}, {"NewDelhi", "AS", 28.6, 77.2}, {"Bangalore", "AS", 13.0, 77.6},
	{"Dubai", "AS", 25.2, 55.3}, {"TelAviv", "AS", 32.1, 34.8}, {"Manila", "AS", 14.6, 121.0},
	{"SaoPaulo", "SA", -23.6, -46.6}, {"BuenosAires", "SA", -34.6, -58.4}, {"Lima", "SA", -12.0, -77.0},
	{"Bogota", "SA", 4.7, -74.1}, {"Sydney", "OC", -33.9, 151.2}, {"Melbourne", "OC", -37.8, 145.0},
	{"Perth", "OC", -32.0, 115.9}, {"Auckland", "OC", -36.8, 174.8}, {"Johannesburg", "AF", -26.2, 28.0},
	{"CapeTown", "AF", -33.9, 18.4}, {"Nairobi", "AF", -1.3, 36.8}, {"Lagos", "AF", 6.5, 3.4},
	{"Cairo", "AF", 30.0, 31.2},
}

var clouds = []Site{
	{"eu-central-1", "EU", 50.1, 8.7}, {"eu-west-1", "EU", 53.3, -6.3}, {"eu-west-2", "EU", 51.5, -0.1},
	{"eu-west-3", "EU", 48.9, 2.4}, {"eu-central-2", "EU", 47.4, 8.5}, {"eu-north-1", "EU", 59.3, 18.1},
	{"eu-south-1", "EU", 45.5, 9.2}, {"eu-south-2", "EU", 41.6, -0.9}, {"us-east-1", "NA", 39.0, -77.5},
	{"us-east-2", "NA", 40.0, -83.0}, {"us-west-1", "NA", 37.3, -121.9}, {"us-west-2", "NA", 45.8, -119.7},
	{"ca-central-1", "NA", 45.5, -73.6}, {"ca-west-1", "NA", 51.0, -114.1}, {"mx-central-1", "NA", 20.6, -100.4},
	{"sa-east-1", "SA", -23.6, -46.6}, {"af-south-1", "AF", -33.9, 18.4}, {"il-central-1", "AS", 32.1, 34.8},
	{"me-central-1", "AS", 25.2, 55.3}, {"me-south-1", "AS", 26.2, 50.6}, {"ap-east-1", "AS", 22.3, 114.2},
	{"ap-east-2", "AS", 25.0, 121.6}, {"ap-northeast-1", "AS", 35.7, 139.7}, {"ap-northeast-2", "AS", 37.6, 127.0},
	{"ap-northeast-3", "AS", 34.7, 135.5}, {"ap-south-1", "AS", 19.1, 72.9}, {"ap-south-2", "AS", 17.4, 78.5},
	{"ap-southeast-1", "AS", 1.4, 103.8}, {"ap-southeast-2", "OC", -33.9, 151.2}, {"ap-southeast-3", "AS", -6.2, 106.8},
	{"ap-southeast-4", "OC", -37.8, 145.0}, {"ap-southeast-5", "AS", 3.1, 101.7}, {"ap-southeast-7", "AS", 13.8, 100.5},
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
	continent := map[string]string{}
	for _, s := range slices.Concat(cities, clouds) {
		continent[s.Name] = s.Continent
	}
	if len(places) > 0 {
		column := slices.Index(places[0], "continent")
		if column < 0 {
			return nil, fmt.Errorf("the list of sites has no column named continent")
		}
		for _, place := range places[1:] {
			continent[place[0]] = place[column]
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
		m.sites = append(m.sites, Site{Name: row[0], Continent: continent[row[0]]})
		m.rtt = append(m.rtt, values)
	}
	return m, nil
}

func readCSV(path string) ([][]string, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return csv.NewReader(f).ReadAll()
}
