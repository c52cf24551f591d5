package application

import (
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

func TestBugJunkKeepsANewcomerFromApplying(t *testing.T) {
	if knownbug.Open(t, "F5506", "other applicants are waiting") {
		return
	}
	var b Book
	for i := range MaxApplicants {
		junk := Application{Line: fmt.Sprint("junk", i), Time: today.UnixMilli()}
		testnet.Must(b.put(Record{Application: junk}, rosters, today))
	}
	_, err := b.Add(signed(newKey("alice.example"), today), rosters, today, always)
	if err != nil {
		t.Error(err)
	}
}
