package authority_test

import (
	"testing"
)

// Each of these storms is one of 20,000.

func TestAStampedStatementIsNotSkippedForOneThatWasNeverPublished(t *testing.T) {
	playStorms(t, 218000, 1)
}

func TestANewLeaderAsksForAChangeBeforeItGivesThatUp(t *testing.T) { playStorms(t, 208353, 1) }

func TestBugAChangeThatWaitsOutlastsTheTakeoverOfADraft(t *testing.T) {
	playStorms(t, 207336, 1)
}
