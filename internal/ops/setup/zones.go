package setup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/deploy"
	"halden.example/halden/snapshot"
)

// A machine's first zone has the plain units, and its files in resolverDir. Each further
// one has an instance of the units that deploy/templates makes, a folder in zonesDir, and the next ports.

const (
	zonesDir = resolverDir + "/zones"
	maxZones = 100 // which keeps BIND's addresses for light resolvers within 127.0.0.153 to .252
)

// A seat is the place of one zone on a resolver's machine.
type seat struct {
	instance string // "" for the first
	index    int    // is added to each port of the first
	roster   cosign.Hash
	apex     snapshot.Name
	kind     *ResolverKind
}

func (s seat) dir() string {
	if s.instance == "" {
		return resolverDir
	}
	return filepath.Join(zonesDir, s.instance)
}

// named returns the seat's version of a unit's or a file's name.
func (s seat) named(name, separator string) string {
	if s.instance == "" {
		return name
	}
	return name + separator + s.instance
}

func (s seat) port() string      { return strconv.Itoa(5300 + s.index) }
func (s seat) http() string      { return fmt.Sprint("127.0.0.1:", 9530+s.index) }
func (s seat) lightHost() string { return fmt.Sprint("127.0.0.", 153+s.index) }

// file returns a DNS server's file, with the seat's addresses for those of the first.
func (s seat) file(shipped func(apex string) []byte) []byte {
	return []byte(strings.NewReplacer("@5300", "@"+s.port(), "port 5300", "port "+s.port(), "127.0.0.153", s.lightHost()).Replace(string(shipped(s.apex.String()))))
}

// What a seat is for is read back from the file for Unbound, which setup always writes.
var (
	zoneInFile = regexp.MustCompile(`(?m)^\s*name: "(.*)"$`)
	portInFile = regexp.MustCompile(`(primary|stub-addr): 127\.0\.0\.1@53(\d\d)`)
)

// seats returns those that have a roster.
func (m Machine) seats() (seats []seat, err error) {
	instances := []string{""}
	further, err := os.ReadDir(m.path(zonesDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range further {
		if entry.IsDir() {
			instances = append(instances, entry.Name())
		}
	}
	for _, instance := range instances {
		s := seat{instance: instance, apex: "\x00", kind: WholeCopy} // as it was before setup wrote that file
		data, err := os.ReadFile(m.path(s.dir() + "/roster.txt"))
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		roster, err := cosign.PeekRoster(data)
		if err != nil {
			return nil, fmt.Errorf("%s/roster.txt: %w", s.dir(), err)
		}
		s.roster = roster.ID()
		file, _ := os.ReadFile(m.path(s.dir() + "/unbound.conf"))
		if zone, port := zoneInFile.FindSubmatch(file), portInFile.FindSubmatch(file); zone != nil && port != nil {
			if s.apex, err = snapshot.ParseName(string(zone[1])); err != nil {
				return nil, fmt.Errorf("%s/unbound.conf: %w", s.dir(), err)
			}
			if s.index, _ = strconv.Atoi(string(port[2])); bytes.Contains(file, []byte(`asks "halden resolver" about`)) {
				s.kind = wholeWithStub
			} else if bytes.Equal(port[1], []byte("stub-addr")) {
				s.kind = Light
			}
		} else if instance != "" {
			continue // a run was cut short, and the next for that zone finishes it
		}
		seats = append(seats, s)
	}
	return seats, nil
}

var plainInstance = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,99}$`)

// seatFor returns the seat that has this zone or this roster, or else a new one, and the others.
func (m Machine) seatFor(roster cosign.Hash, apex snapshot.Name, kind *ResolverKind) (s seat, others []seat, err error) {
	if others, err = m.seats(); err != nil {
		return s, nil, err
	}
	i := slices.IndexFunc(others, func(s seat) bool { return s.apex == apex })
	if i < 0 {
		i = slices.IndexFunc(others, func(s seat) bool { return s.roster == roster })
	}
	if i >= 0 {
		s = others[i]
		others = slices.Delete(others, i, i+1)
	} else if len(others) > 0 {
		if s.instance = strings.TrimSuffix(apex.String(), "."); s.instance == "" {
			s.instance = "_root"
		} else if !plainInstance.MatchString(s.instance) {
			s.instance = fmt.Sprintf("_%.8x", sha256.Sum256([]byte(apex)))
		}
		for s.index = 1; slices.ContainsFunc(others, func(o seat) bool { return o.index == s.index }); s.index++ {
		}
	}
	if kind == WholeCopy && s.kind == wholeWithStub && s.apex == apex {
		kind = wholeWithStub
	}
	if s.roster, s.apex, s.kind = roster, apex, kind; s.index >= maxZones {
		return s, nil, fmt.Errorf("a machine can have %d zones", maxZones)
	}
	return s, others, nil
}

// bindFile returns BIND's one file for all the seats.
func bindFile(seats []seat) []byte {
	var files [][]byte
	for _, s := range slices.SortedFunc(slices.Values(seats), func(a, b seat) int { return a.index - b.index }) {
		files = append(files, s.file(s.kind.bind))
	}
	return deploy.JoinBIND(files...)
}
