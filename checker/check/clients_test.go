package check

import (
	"fmt"
	"slices"
	"testing"

	"halden.example/review/format"
)

// follower adds one that printed each statement up to the last, 1.2 s after its tick.
func (t *tale) follower(lines string, last int) *Client {
	client := Client{Command: "follow", Policy: policy(lines)}
	for n := 1; n <= last; n++ {
		s, _ := format.ParseStatement(t.Entries[n-1].Statement)
		root := t.before[n].Append(format.Leaf(t.Entries[n-1].Statement)).Root()
		client.Lines = append(client.Lines, Line{At: at(n) + 1200, Number: uint64(n), Root: root[:], Snapshot: s.Snapshot[:]})
	}
	t.Clients = append(t.Clients, client)
	t.serve("r0", fmt.Sprint("/entry/", length+1), length, 204, nil)
	return &t.Clients[0]
}

// monitor adds one that reported the change in each statement but one.
func (t *tale) monitor(missed uint64) {
	client := t.follower("", length)
	client.Command, client.Argument = "monitor", "guest."
	client.Lines = slices.DeleteFunc(client.Lines, func(l Line) bool { return l.Number == missed })
	for i := range client.Lines {
		client.Lines[i].Kind = "change"
	}
	client.Lines[0].Kind = "records"
}

// Every first certificate has w0 and w1 of NO, and w2 of SE. It lacks w3 of DK.
func TestPlantedInPolicies(t *testing.T) {
	var cases []planted
	for lines, met := range map[string]bool{
		"signers 3": true, "signers 4": false,
		"countries 2": true, "countries 3": false,
		"signers-without-any-country 1": true, "signers-without-any-country 2": false,
		"quorum w2 # ours": true, "quorum w3": false, "quorum w2; quorum w3": false,
		"group g 2 w1 w2 w3; quorum g": true, "group g all w1 w2 w3; quorum g": false,
		"group g all NO SE; quorum g": true, "group g any DK; quorum g": false,
		"group g 2 NO w0; quorum g": true, "group g 3 NO w0 w3; quorum g": false, "group g all NO gone; quorum g": false,
		"group a 2 NO; group b any DK; group c any a b; quorum c": true, "group a 2 NO; group b any DK; group c 2 a b; quorum c": false,
	} {
		c := planted{name: lines, plant: func(t *tale) { t.follower(lines, length) }}
		if !met {
			c.promise, c.detail = Policies, "before any certificate met"
		}
		cases = append(cases, c)
	}
	checkPlanted(t, cases)
}

func TestPlantedInClients(t *testing.T) {
	rekeyed, without := tale{next: rosterOf(2, 1, 2, 9, 4)}, tale{next: rosterOf(2, 1, 2, 3)}
	checkPlanted(t, []planted{
		{"a follower stands still", "", "", tale{}, func(t *tale) { t.follower("quorum w3", 0) }},
		{"a later certificate vouches", "", "", tale{}, func(t *tale) { t.full(2, 0, 1, 2, 3); t.follower("quorum w3", 2) }},
		{"it vouches only afterwards", Policies, "statement 1 at", tale{}, func(t *tale) { t.full(3, 0, 1, 2, 3); t.follower("quorum w3", 3) }},
		{"a follower does not resume", Policies, "had not printed statement 3", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3); t.follower("quorum w3", 2) }},
		{"a follower skips", InOrder, "in the place of 5", tale{}, func(t *tale) { c := t.follower("", length); c.Lines = slices.Delete(c.Lines, 4, 5) }},
		{"a follower of another log", OneStatement, "printed a statement 5", tale{}, func(t *tale) { t.follower("", length).Lines[4].Root = nil }},
		{"a usurped witness", Policies, "had not approved", rekeyed, func(t *tale) { t.handOver(0, 1, 3); t.follower("quorum w2", 9) }},
		{"a new key, approved", "", "", rekeyed, func(t *tale) { t.handOver(0, 1, 2); t.follower("quorum w2", 0) }},
		{"a witness that has left signs", Consent, "w3 signed after", without, func(t *tale) {
			t.handOver(0, 1, 2)
			t.Audited, t.Releases = true, []Release{{Number: 10, Witnesses: []byte{8}}}
		}},
		{"a monitor", "", "", tale{}, func(t *tale) { t.monitor(0) }},
		{"a monitor misses a change", NothingHidden, "change in statement 5", tale{}, func(t *tale) { t.monitor(5) }},
		{"a silent monitor", NothingHidden, "printed no records", tale{}, func(t *tale) { t.Clients = []Client{{Command: "monitor"}} }},
	})
}
