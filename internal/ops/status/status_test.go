package status

import (
	"strings"
	"testing"
)

var cases = []struct{ json, want string }{
	{`{"role":"witness","name":"w","refusals":{"stale":2,"forged":1}}`, "1 forged, 2 stale"},
	{`{"role":"witness","syncs":4,"sync_time_ns":8000000}`, "a sync takes 2ms"},
	{`{"role":"witness","serving":true}`, "All is well."},
	{`{"role":"witness","serving":true,"stopped":true}`, "! It has had no new statement"},
	{`{"role":"witness","serving":true,"stopped":true,"cut_off":true}`, "! It has heard no other node"},
	{`{"role":"witness"}`, "! It serves no readers"},
	{`{"role":"authority","leader":"@a","threshold":7,"witnesses":{"able":9},"serving":true}`, "All is well."},
	{`{"role":"authority","leader":"@a","threshold":7,"witnesses":{"able":9}}`, "! It serves no readers"},
	{`{"role":"witness","obstacle":"not_listed"}`, "! It cannot sign (not_listed): the roster"},
	{`{"role":"witness","clock_offset_ns":-4000000000}`, "! The clock is off"},
	{`{"role":"witness","serving":true,"disk":{"cramped":true},"catchup":{"missing_statements":9}}`, "! The disk has too little room"},
	{`{"role":"witness","evidence":1}`, "! THERE IS PROOF"},
	{`{"role":"witness","name":"\u001b[2J"}`, "witness    ?[2J"},
	{`{"role":"authority","leading":true,"leader":"@a","threshold":7,"witnesses":{"able":9}}`, "+2: 9 witnesses can sign"},
	{`{"role":"authority","leader":"@a","threshold":7,"witnesses":{"able":9}}`, "margin     known only to a leader"},
	{`{"role":"authority","backlog":900,"overdue":300}`, "! Changes are falling behind: 300 of the 900"},
	{`{"role":"authority","leader":"@a","threshold":7,"witnesses":{"able":6}}`, "! Too few witnesses"},
	{`{"role":"authority","counters":{"recent":[{"wait_ms":900},{"wait_ms":0},{"wait_ms":200},{"wait_ms":300}]}}`, "median 300 ms, worst 900 ms of the last 3"},
	{`{"role":"authority","replicas":[{"address":"b:1"}]}`, "! The replica b:1 is out of touch"},
	{`{"role":"authority","leader":"@a","threshold":7,"witnesses":{"able":7}}`, "! There is no margin"},
	{`{"role":"authority","full":{"number":5,"to_stop":["US","DE"],"to_fork":["US"]}}`, "the loss of 2 countries: US DE\nto fork    the authority and 1 country: US"},
	{`{"role":"witness","counted":{"certificates":60,"signed":59,"missed":1}}`, "in 59 of the last hour's 60 full certificates"},
	{`{"role":"witness","counted":{"certificates":60,"signed":50,"missed":10}}`, "! It is not known to be in the full certificates"},
	{`{"role":"witness","counted":{"certificates":60,"signed":60},"counted_age_ns":300000000000}`, "! It is not known to be in the full certificates"},
	{`{"role":"authority","full_overdue":true}`, "! Full certificates are overdue"},
	{`{"role":"authority","order_overdue":true}`, "! An order is not yet safe"},
	{`{"role":"authority","batch":{"waited_ms":301000}}`, "! A large change has waited 301 s"},
	{`{"role":"authority","signatures_expire":"2020-01-02T00:00:00Z"}`, "! In the published zone, some DNSSEC signatures expired at 2020-01-02"},
	{`{"role":"authority","leader":"@a","witnesses":{"able":1},"serving":true,"signatures_expire":"2100-01-02T00:00:00Z"}`, "All is well."},
	{`{"role":"authority","zone_fault":"x"}`, "! The published zone does not verify: x."},
	{`{"role":"authority","unjudged":2}`, "gate       2 changes are being checked"},
	{`{"role":"authority","handover":{"waits_for":["approvals"]}}`, "handover   waits for approvals"},
	{`{"role":"authority","handover":{"advice":"Add a replica."}}`, "! Add a replica."},
	{`{"role":"witness","forgetful":true}`, "! It may have lost drafts or orders"},
	{`{"role":"authority"}`, "! There is no leader"},
	{`{"role":"witness","release":{"name":"v1.2.0","version":6}}`, "release    v1.2.0, protocol 6"},
	{`{"role":"authority","version":5,"may_lack":50,"versions":{"5":70,"6":1900}}`, "protocol   5 is in use; 70 witnesses speak up to 5, 1900 up to 6\nnext       6 waits for 20 more witnesses"},
	{`{"role":"authority","version":5,"versions":{"6":9},"replicas":[{"address":"b:1","release":{"name":"v1","version":5}}]}`, "6 waits for the replica b:1"},
	{`{"role":"authority","replicas":[{"release":{"version":5}},{"release":{"version":7}}]}`, "! The replicas are more than one version apart"},
	{`{"role":"authority","leader":"@a","witnesses":{"able":1},"serving":true,"replicas":[{"in_touch":true,"release":{"version":7}},{"in_touch":true,"release":{"version":9}}]}`, "All is well."},
}

func TestSummarize(t *testing.T) {
	for _, c := range cases {
		if s, err := Summarize([]byte(c.json)); err != nil || !strings.Contains(s.String(), c.want) {
			t.Errorf("%s: want %q, have %v:\n%v", c.json, c.want, err, s)
		}
	}
	if _, err := Summarize([]byte(`{"status":"ok"}`)); err == nil {
		t.Error("some other server passes for a node")
	}
}

func TestReleasesAreListedOldestFirst(t *testing.T) {
	s := new(Summary)
	err := s.AddReleases([]byte(`[{"witness":"a","release":{"name":"v2","version":6}},{"witness":"b"},
		{"witness":"c","release":{"name":"v1","version":5}},{"witness":"d","release":{"name":"v2","version":6}}]`))
	if want := "not heard from: 1\n  b\nv1, protocol 5: 1\n  c\nv2, protocol 6: 2\n  a\n  d\n"; err != nil || !strings.Contains(s.String(), want) {
		t.Errorf("%v:\n%v", err, s)
	}
}

func FuzzSummarize(f *testing.F) {
	for _, c := range cases {
		f.Add([]byte(c.json))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Summarize(data); err == nil && strings.ContainsAny(s.String(), "\x1b\r\a") {
			t.Errorf("control characters in %q", s)
		}
	})
}
