package format

import (
	"os"
	"testing"
)

// Roster 2 has another authority key, whose first statement does not extend the log that roster 1 certified.
func TestAForkJustAfterAChangeOfKey(t *testing.T) {
	read := func(name string) []byte { return must(os.ReadFile("testdata/new-key/" + name)) }
	old, next := must(ParseRoster(read("roster-1"))), must(ParseRoster(read("roster-2")))
	if kind, err := next.CheckEvidence(read("fork"), old); kind != "fork" || err != nil {
		t.Errorf("got %q, %v", kind, err)
	}
	if _, err := next.CheckEvidence(read("fork"), nil); err == nil {
		t.Error("it holds without the old roster")
	}
	if _, err := next.CheckEvidence(read("too-few-signers"), old); err == nil {
		t.Error("the old key frames the new one without its witnesses")
	}
}

// Each has a stamp of statement 3, and the certificate of statement 5.
func TestARivalAgainstALaterCertificate(t *testing.T) {
	read := func(name string) []byte { return must(os.ReadFile("testdata/later/" + name)) }
	roster := must(ParseRoster(read("roster")))
	for name, holds := range map[string]bool{"rival": true, "honest": false, "false-frontier": false} {
		if _, err := roster.CheckEvidence(read(name), nil); (err == nil) != holds {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
