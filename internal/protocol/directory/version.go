package directory

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// riseAfter is the time for which a new version must have been possible before it is used.
// A replica that has just started hears from the witnesses within [longSilence] and one
// [helloRetry], and liars that keep changing their word get two switches in this time at most.
const riseAfter = 2 * longSilence

// MayLack returns how many witnesses may lack a version that is in use: half of those that
// are still spare when a quarter are gone or lying. That is 50 of 2,000, at a threshold of 1,400.
//
// It is those who lack a version that are counted, and not those who claim it. An honest
// witness that can be asked has said hello, truthfully, and no liar can take that back. So
// whatever 500 liars say, 1,450 of the other 1,500 understand what the leader sends.
func MayLack(r *cosign.Roster) int {
	able := (3*len(r.Witnesses) + 3) / 4
	return max(0, able-r.Threshold) / 2
}

// Versions counts the witnesses that have lately said hello, by the newest version that
// they claim. Claims beyond the one after this release's count as that.
func (s *Server) Versions() map[int]int {
	var counts [wire.Version + 2]int
	now := s.env.Clock.Now()
	for _, e := range s.entries {
		if e.heardLately(now) {
			counts[min(e.release.Version, wire.Version+1)]++
		}
	}
	versions := map[int]int{}
	for version, n := range counts {
		if n > 0 {
			versions[version] = n
		}
	}
	return versions
}

// Common returns the newest version, up to most, that a threshold of the witnesses claim
// and no more than [MayLack] lack. It is never below [wire.Oldest].
func (s *Server) Common(most int) int {
	if most <= wire.Oldest {
		return wire.Oldest
	}
	if have, lack := Speakers(s.Versions(), most); have >= s.roster.Threshold && lack <= MayLack(s.roster) {
		return most
	}
	return s.Common(most - 1)
}

// Speakers returns how many of [Server.Versions] speak a version, and how many do not.
func Speakers(versions map[int]int, version int) (have, lack int) {
	for newest, n := range versions {
		if newest >= version {
			have += n
		} else {
			lack += n
		}
	}
	return have, lack
}

// A Switch holds the version in use. It is kept in no file and in no log, so that there is
// nothing to undo when nodes are rolled back. Its zero value is at [wire.Oldest].
type Switch struct {
	above   int       // the version in use, less wire.Oldest
	risesAt time.Time // zero unless a newer one is possible
	risesTo int       // the newest that has been possible since risesAt was set
}

// InUse returns the version.
func (s *Switch) InUse() int { return wire.Oldest + s.above }

// Follow falls to the version that is possible at once, and rises to one that has been
// possible for [riseAfter]. It reports whether the version has changed.
func (s *Switch) Follow(possible int, now time.Time) bool {
	before := s.InUse()
	switch {
	case possible <= before:
		*s = Switch{above: possible - wire.Oldest}
	case s.risesAt.IsZero():
		s.risesAt, s.risesTo = now.Add(riseAfter), possible
	case now.Before(s.risesAt):
		s.risesTo = min(s.risesTo, possible)
	default:
		*s = Switch{above: min(s.risesTo, possible) - wire.Oldest}
	}
	return s.InUse() != before
}

// A Runner is a witness, and the release that it last said that it runs.
type Runner struct {
	Witness string       `json:"witness"`
	Release wire.Release `json:"release,omitzero"` // zero unless it has lately said hello
}

// Runners lists the witnesses in the roster's order.
func (s *Server) Runners() []Runner {
	runners, now := make([]Runner, len(s.entries)), s.env.Clock.Now()
	for i, e := range s.entries {
		runners[i].Witness = string(e.Peer)
		if e.heardLately(now) {
			runners[i].Release = e.release
		}
	}
	return runners
}
