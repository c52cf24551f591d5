package succession

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

// UsualNotice is the least time that resolvers' operators should get to hear that a log closes.
const UsualNotice = 14 * 24 * time.Hour

// IsClosing reports whether a line closes the log, and is no witness's.
func IsClosing(name string) bool { return !cosign.ClosingTime(name).IsZero() }

// DraftClosing returns the roster that follows present, and closes the log at that time. With zero, it does not close it.
func DraftClosing(present *cosign.Roster, at time.Time) (*cosign.Roster, error) {
	listings := withoutClosing(present.Listings())
	if !at.IsZero() {
		unused, err := config.GenerateWitnessKey(cosign.ClosingName(at), "ZZ")
		if err != nil {
			return nil, err
		}
		listings = append(listings, unused.Listing())
	}
	threshold, err := raiseForClosing(ShareOf(present).Threshold, listings)
	if err != nil {
		return nil, err
	}
	return present.ParseSuccessor(cosign.FormatRoster(present.Origin, present.Generation+1, present.Authority, threshold, listings))
}

func withoutClosing(listings []cosign.Listing) []cosign.Listing {
	return slices.DeleteFunc(slices.Clone(listings), func(l cosign.Listing) bool { return IsClosing(l.Name) })
}

// raiseForClosing returns the threshold of a roster with those lines, given the threshold of its witnesses alone.
//
// Nobody can check that the closing line's keys were thrown away. So the threshold rises by one with that line,
// and a fork takes as many witnesses as before.
func raiseForClosing(threshold int, listings []cosign.Listing) (int, error) {
	witnesses := len(withoutClosing(listings))
	raised := threshold + len(listings) - witnesses
	if raised > threshold && raised > witnesses {
		return 0, errors.New("a closing roster needs one more signature, and this one needs all of its witnesses already: admit another first")
	}
	return raised, nil
}

// DescribeClosing says what next changes about the log's end, or returns "".
func DescribeClosing(old, next *cosign.Roster) string {
	switch was, is := old.ClosesAt(), next.ClosesAt(); {
	case was.Equal(is):
		return ""
	case is.IsZero():
		return "keeps the log open, which was to close at " + was.Format(time.RFC3339)
	default:
		return "CLOSES THE LOG at " + is.Format(time.RFC3339) + ", after which no resolver is protected"
	}
}
