package check

import (
	"slices"
	"testing"

	"halden.example/review/record"
)

// insist sends a change at two times, and gets the same status at both.
func (t *tale) insist(from, until, status int) {
	for _, n := range []int{from, until} {
		t.post("x", at(n)-400, status, "")
		t.last().RetryAfter = "1"
	}
}

// disown leaves the recorder's changes to the lab.
func (t *tale) disown() {
	t.Exchanges = slices.DeleteFunc(t.Exchanges, func(e record.Exchange) bool {
		if e.Key != "" {
			t.Submissions = append(t.Submissions, Submission{Key: e.Key, Change: change(e.Key)})
		}
		return e.Key != ""
	})
}

func TestPlantedInAnswersThatMustBeCurrent(t *testing.T) {
	cutOff := func(t *tale) { t.strike("cut", "r1", 5, 25) }
	checkPlanted(t, []planted{
		{"an old head", Current, "gave 5 as its head", tale{}, func(t *tale) { t.serve("r1", "/checkpoint", 20, 200, t.certificates[5]) }},
		{"an old head behind a cut", Current, "gave 5 as its head", tale{}, func(t *tale) { cutOff(t); t.serve("r1", "/head", 20, 200, t.excerpt(5, nil)) }},
		{"a head that has only just been passed", Current, "gave 18 as its head", tale{}, func(t *tale) { t.serve("r1", "/checkpoint", 20, 200, t.certificates[18]) }},
		{"the same during an upgrade", "", "", tale{}, func(t *tale) { t.Mixed = true; t.serve("r1", "/checkpoint", 20, 200, t.certificates[18]) }},
		{"404 for what has only just been served", Current, "denied /statement/19", tale{}, func(t *tale) { t.serve("r1", "/statement/19", 20, 404, nil) }},
		{"404 behind a cut", Durable, "with 404", tale{}, func(t *tale) { cutOff(t); t.serve("r1", "/statement/9", 20, 404, nil) }},
		{"404 from a liar", "", "", tale{}, func(t *tale) { t.strike("lie", "w2", 5, 25); t.serve("w2", "/statement/9", 20, 404, nil) }},
		{"a receipt denied", Current, "asked for the receipt", tale{}, func(t *tale) { t.afterthought("", 404, "") }},
		{"a receipt not known yet", "", "", tale{}, func(t *tale) { t.afterthought("", 503, "") }},
		{"a good token refused behind a cut", Durable, "refused the good", tale{}, func(t *tale) {
			cutOff(t)
			t.post("x", at(20), 401, "")
			t.last().Server, t.last().Token = "r1", "new"
		}},
		{"a new token refused", Current, "refused a new token", tale{}, func(t *tale) { t.serve("r1", "/tokens", 20, 409, nil) }},
		{"a receipt for what the replica denies", Current, "after its receipt", tale{}, func(t *tale) {
			t.post("c20", at(20), 200, `{"number": 20}`)
			t.serve("r0", "/certificate/20", 20, 404, nil)
		}},
		{"a receipt from the future", Durable, "only up to 30", tale{}, func(t *tale) { t.post("x", at(30), 200, `{"number": 50}`) }},
		{"a success that is no receipt", Durable, "bad receipt", tale{}, func(t *tale) { t.post("x", at(30), 200, "") }},
	})
}

func TestPlantedInDoubt(t *testing.T) {
	adding := func(keys ...string) tale {
		return tale{payload: func(p []byte) []byte {
			for _, key := range keys {
				p = append(p, change(key)...)
			}
			return p
		}}
	}
	checkPlanted(t, []planted{
		{"confirmed too soon", Confirmed, `"x" was confirmed`, adding("x"), func(t *tale) { t.post("x", at(9)-400, 202, "{}") }},
		{"confirmed too soon during an upgrade", Confirmed, `"x" was confirmed`, adding("x"), func(t *tale) { t.Mixed = true; t.post("x", at(9)-400, 202, "{}") }},
		{"said to the lab to be waiting", "", "", tale{}, func(t *tale) { t.Submissions[8].Number = 0 }},
		{"confirmed to the lab too soon", Durable, "receipt for statement 8", tale{}, func(t *tale) { t.Submissions[8].Number = 8 }},
		{"confirmed in the last moment, and lost", Durable, "is not in it", tale{}, func(t *tale) { t.post("x", at(30), 200, `{"number": 30}`) }},
		{"in doubt, and published", "", "", adding("x"), func(t *tale) { t.post("x", at(8), 504, "") }},
		{"in doubt, and published twice", Durable, "and again in", adding("x", "x"), func(t *tale) { t.post("x", at(8), 504, "") }},
		{"in doubt for a while", "", "", tale{}, func(t *tale) { t.insist(5, 20, 503) }},
		{"in doubt for ever", Progress, "only later ones", tale{}, func(t *tale) { t.insist(1, 31, 503) }},
		{"told to wait, while others go on", "", "", tale{}, func(t *tale) { t.insist(1, 31, 429) }},
		{"all changes blocked", Progress, "none of the recorder's", tale{}, func(t *tale) { t.disown(); t.insist(5, 30, 503) }},
		{"all changes told to wait", Progress, "none of the recorder's", tale{}, func(t *tale) { t.disown(); t.insist(5, 30, 429) }},
	})
}
