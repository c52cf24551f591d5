package status

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

func describe(r wire.Release) string {
	if r == (wire.Release{}) {
		return "not heard from"
	}
	return fmt.Sprintf("%s, protocol %d", r.Name, r.Version)
}

// mayMix reports whether replicas of two versions work together: neighbours do, and so do any that this release speaks.
func mayMix(oldest, newest int) bool {
	return newest <= oldest+1 || wire.Oldest <= oldest && newest <= wire.Version
}

// versions says what the replicas and the witnesses run, and what the next version waits for.
func (s *Summary) versions(r authority.Status) {
	var known []int // the replicas' versions
	var waitsFor []string
	for _, replica := range r.Replicas {
		s.line("release", "%s: %s", replica.Address, describe(replica.Release))
		if replica.Release.Version > 0 {
			known = append(known, replica.Release.Version)
		}
		if replica.Release.Version <= r.Version {
			waitsFor = append(waitsFor, "the replica "+replica.Address)
		}
	}
	s.troubleIf(len(known) > 0 && !mayMix(slices.Min(known), slices.Max(known)),
		"The replicas are more than one version apart, and the oldest may be unable to read their log: upgrade it.")
	begun, lack := len(waitsFor) < len(r.Replicas), 0

	var counts []string
	unit := " witnesses speak"
	for _, version := range slices.Sorted(maps.Keys(r.Versions)) {
		counts, unit = append(counts, fmt.Sprintf("%d%s up to %d", r.Versions[version], unit, version)), ""
		if version <= r.Version {
			lack += r.Versions[version]
		} else {
			begun = true
		}
	}
	s.line("protocol", "%d is in use; %s", r.Version, cmp.Or(strings.Join(counts, ", "), "no witness has said hello"))
	if lack > r.MayLack {
		waitsFor = append(waitsFor, fmt.Sprint(lack-r.MayLack, " more witnesses (--releases names them)"))
	}
	if begun && len(waitsFor) > 0 {
		s.line("next", "%d waits for %s", r.Version+1, strings.Join(waitsFor, ", "))
	}
}

// AddReleases adds a replica's answer to GET /releases: the witnesses by release, the oldest first.
func (s *Summary) AddReleases(data []byte) error {
	var runners []directory.Runner
	if json.Unmarshal(data, &runners) != nil || len(runners) == 0 {
		return errors.New("that is not a replica's list of releases")
	}
	witnesses := map[wire.Release][]string{}
	for _, r := range runners {
		witnesses[r.Release] = append(witnesses[r.Release], "  "+r.Witness)
	}
	s.lines = append(s.lines, "", "What the witnesses say that they run:")
	for _, release := range slices.SortedFunc(maps.Keys(witnesses), func(a, b wire.Release) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Name, b.Name))
	}) {
		s.lines = append(s.lines, fmt.Sprintf("%s: %d", describe(release), len(witnesses[release])))
		s.lines = append(s.lines, witnesses[release]...)
	}
	return nil
}
