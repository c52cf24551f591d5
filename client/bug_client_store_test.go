package client_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/knownbug"
)

// Two commands that run at once with one --state, such as "halden follow" and "halden lookup".
// Refusing to open the folder a second time would be right too.
func TestBugASecondProcessTurnsTheMarkBack(t *testing.T) {
	if knownbug.Open(t, "F42") {
		return
	}
	lagging, current := logOf(5), logOf(9)
	current.Publish("remove example.")
	state := client.Folder(t.TempDir())
	open := func(server string) (*client.Client, error) {
		return client.New(client.Config{Roster: network.Roster, Servers: []string{server}, Store: state, Hedge: 20 * time.Millisecond})
	}
	slow := must(open(lagging.Serve(t)))
	quick, err := open(current.Serve(t))
	if err != nil {
		return
	}
	seen := must(quick.Lookup(t.Context(), example))
	if _, err := must(open(lagging.Serve(t))).Lookup(t.Context(), example); !errors.Is(err, client.ErrBehind) {
		t.Fatalf("control: the stored mark does not refuse the lagging server: %v", err)
	}

	slow.Head(t.Context())
	later := must(open(lagging.Serve(t)))
	if answer, err := later.Lookup(t.Context(), example); err == nil {
		t.Errorf("statement %d had shown the name to be gone; a later run with the same folder takes statement %d, and gives %q", seen.Head.Number, answer.Head.Number, answer)
	}
}

// docs/policies.md: "Check the new roster yourself, and make it the client's --roster."
func TestBugPinningTheNextRosterCostsTheMark(t *testing.T) {
	if knownbug.Open(t, "F53") {
		return
	}
	log, state := logOf(3), client.Folder(t.TempDir())
	must(newClient(state, log.Serve(t)).Head(t.Context()))
	log.HandOver(second)
	log.Grow(6)
	c, err := client.New(client.Config{Roster: second.Roster, Servers: []string{log.Serve(t)}, Store: state})
	if err != nil {
		t.Fatalf("the client does not start with the roster that its log was handed to: %v", err)
	}
	if head := must(c.Head(t.Context())); head.Number != 6 {
		t.Errorf("the head is %d", head.Number)
	}
}
