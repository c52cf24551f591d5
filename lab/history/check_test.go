package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

func TestSoundHistory(t *testing.T) {
	h, dir := new(story).tell(), t.TempDir()
	if err := h.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded := testnet.Must(Load(dir))
	if !reflect.DeepEqual(h, loaded) {
		t.Error("the history changed on its way through the disk")
	}
	f := testnet.Must(Check(loaded))
	if len(f.Violations) != 0 || len(f.Waits) != ticks || f.Waits[7] != 200 || f.Published[7] != (Publication{Number: 8, At: at(8) + 200, Signers: 4}) {
		t.Errorf("got %+v", f)
	}
}

func TestFullCertificates(t *testing.T) {
	for want, edit := range map[string]func(s *story, c *cosign.Certificate){
		"":                       func(*story, *cosign.Certificate) {},
		"false full certificate": func(_ *story, c *cosign.Certificate) { c.Aggregate.Signers.Remove(0) },
		"never released":         func(s *story, _ *cosign.Certificate) { s.h.Releases[8].Witnesses.Remove(4) },
		"of statement 8 for 9":   func(s *story, c *cosign.Certificate) { *c = *network.Certify(s.stamps[7].Checkpoint, at(8)) },
		"conflicts":              func(s *story, c *cosign.Certificate) { *c = *network.Certify(s.rival(9).Checkpoint, at(9)) },
	} {
		s := new(story)
		h, stamp := s.tell(), s.stamps[8]
		s.Release(4, 9, stamp.Time, stamp.Statement, stamp.Root)
		c := network.CertifyBy(stamp.Checkpoint, stamp.Time, 0, 5)
		edit(s, c)
		s.Full(Replica(1), at(9)+1300, 9, c.Bytes())
		f := testnet.Must(Check(h))
		if got := fmt.Sprint(f.Violations); !strings.Contains(got, want) || want == "" && got != "[]" {
			t.Errorf("want %q, got %s", want, got)
		}
		if p := f.Published[8]; want == "" && p != (Publication{9, at(9) + 200, 4, at(9) + 1300, 5, 0}) {
			t.Errorf("got %+v", p)
		}
	}
}

func TestLeftOut(t *testing.T) {
	s := new(story)
	h := s.tell()
	for n := uint64(9); n <= 12; n++ {
		s.Full(Replica(0), at(n)+1300, n, network.Certify(s.stamps[n-1].Checkpoint, at(n)).Bytes()) // without w4
	}
	h.Faults = append(h.Faults, Fault{Do: "kill", Victims: []Node{"w4"}, From: at(13)})
	if f := testnet.Must(Check(h)); f.Published[10].LeftOut != 3 || f.Published[11].LeftOut != 0 {
		t.Errorf("got %+v", f.Published[8:12])
	}
}

// Each case plants one fault in a sound history. Those without a promise must
// be let through.
func TestPlanted(t *testing.T) {
	prereq.Long(t)
	only := func(n uint64, f func([]byte) []byte) story {
		return story{changes: func(number uint64, c []byte) []byte {
			if number == n {
				return f(c)
			}
			return c
		}}
	}
	reword := func(f func(*cosign.Statement)) story {
		return story{statement: func(s *cosign.Statement) {
			if s.Number == 9 {
				f(s)
			}
		}}
	}
	backdated := story{stamp: func(s *cosign.Stamp) {
		if s.Number == 9 {
			s.Time -= 6000
		}
	}}
	recertify := func(s *story, h *History, a func(message []byte) cosign.Aggregate) {
		stamp := &s.stamps[8]
		follow(h, 9).Certificate = s.Document(network.Authority.Certify(network.Roster, stamp, a(stamp.Message())).Bytes())
	}
	lie := func(how string, from, until int64, victims ...Node) Fault {
		return Fault{Do: "lie", How: how, From: from, Until: until, Victims: victims}
	}
	waiting := func(h *History, n uint64, size int) {
		h.Submissions = append(h.Submissions, Submission{Key: "burst", Change: make([]byte, size), Sent: at(n), Acked: at(n), Burst: true})
	}
	// drain ends the run 3 s before statement n is due, and makes the rest a wait for its backlog.
	drain := func(n uint64) func(*story, *History) {
		return func(_ *story, h *History) { h.Run.End, h.Run.Drained = at(n)-DeadlineMS, at(ticks)+500 }
	}
	// heldBack keeps one marker out until the last statement.
	heldBack := func(from uint64) story {
		return story{changes: func(n uint64, changes []byte) []byte {
			switch n {
			case from:
				return nil
			case ticks:
				return append(changes, marker(fmt.Sprintf("m%02d", from))...)
			}
			return changes
		}}
	}
	splitAt := func(n uint64) func(*story, *History) {
		return func(s *story, h *History) {
			s.split(n)
			s.prove(n, at(n))
			for i := n - 1; i < ticks; i++ {
				h.Ticks[i].Covered = false
			}
		}
	}
	inheritedAt := func(since int64) func(*story, *History) {
		return func(s *story, h *History) {
			splitAt(ticks-2)(s, h)
			h.Submissions = append(h.Submissions, Submission{Key: "waits", Sent: at(2), Acked: at(2), Inherited: since})
		}
	}
	for _, c := range []struct {
		name    string
		promise Promise
		says    string
		story   story
		plant   func(s *story, h *History)
	}{
		{"one signer short", Threshold, "3 signers", story{}, func(s *story, h *History) {
			recertify(s, h, func(m []byte) cosign.Aggregate { return network.Sign(m, 0, 3) })
		}},
		{"false signer list", Threshold, "not signed by", story{}, func(s *story, h *History) {
			recertify(s, h, func(m []byte) cosign.Aggregate {
				a := network.Sign(m, 0, 3)
				a.Signers.Add(3)
				return a
			})
		}},
		{"signer that released nothing", Threshold, "w2, which never", story{}, func(_ *story, h *History) { h.Releases[8].Witnesses.Remove(2) }},
		{"liar that signed behind its rules", "", "", story{}, func(_ *story, h *History) {
			h.Releases[8].Witnesses.Remove(2)
			h.Faults = append(h.Faults, lie("sign_anything", at(8), at(10), "w2"))
		}},
		{"past liar, and a fast clock at another time", Threshold, "w2, which never", story{}, func(_ *story, h *History) {
			h.Releases[8].Witnesses.Remove(2)
			h.Faults = append(h.Faults, lie("sign_anything", at(1), at(2), "w2"), Fault{Do: "skew", Offset: 7000, From: at(20), Victims: []Node{"r0"}})
		}},
		{"no certificate", Threshold, "without a certificate", story{}, func(_ *story, h *History) { follow(h, 9).Certificate = "" }},
		{"older certificate", Threshold, "certificate of 8", story{}, func(_ *story, h *History) { follow(h, 9).Certificate = follow(h, 8).Certificate }},

		{"witness signs twice", OneStatement, "w1 signed two", story{}, func(s *story, _ *History) {
			s.split(9)
			s.prove(9, at(10))
			s.Release(1, 9, at(20), s.rival(9).Statement, s.rival(9).Root)
		}},
		{"two certificates", OneStatement, "conflicts", story{}, func(s *story, _ *History) {
			s.Read(Read{Kind: Lookup, Error: "refused", Certificate: s.Document(network.Certify(s.rival(9).Checkpoint, at(9)).Bytes())})
		}},
		{"honest authority equivocates", OneStatement, "rival", story{}, func(s *story, h *History) { s.split(9); h.Faults = nil }},
		{"rival before a split", OneStatement, "rival", story{}, func(s *story, h *History) { s.split(9); h.Faults[0].From = at(20) }},
		{"client takes another statement", OneStatement, "another statement", story{}, func(_ *story, h *History) { follow(h, 9).Statement[0]++ }},

		{"change lost", Durable, "not published", only(9, func([]byte) []byte { return nil }), nil},
		{"change lost, though drained", Durable, "nor with no new load", only(9, func([]byte) []byte { return nil }), drain(12)},
		{"change late", OnTime, "is late", heldBack(3), drain(ticks)},
		{"change queued as the run ends", "", "", heldBack(25), func(s *story, h *History) { drain(ticks)(s, h); h.Ticks[24].Covered = false }},
		{"change twice", Durable, "again", only(9, func(c []byte) []byte { return append(c, marker("m03")...) }), nil},
		{"change invented", Durable, "nobody submitted", only(9, func(c []byte) []byte { return append(c, marker("xyz")...) }), nil},
		{"change lost before a split", Durable, "not published", only(9, func([]byte) []byte { return nil }), splitAt(29)},
		{"change lost after a split", "", "", only(9, func([]byte) []byte { return nil }), splitAt(9)},
		{"change invented before a split", Durable, "nobody submitted", only(9, func(c []byte) []byte { return append(c, marker("xyz")...) }), splitAt(10)},
		{"change invented in a split", "", "", only(9, func(c []byte) []byte { return append(c, marker("xyz")...) }), splitAt(9)},
		{"guest's change", "", "", only(9, func(c []byte) []byte { return append(c, guest("g", Guest)...) }), nil},
		{"guest's change twice", Durable, "again", only(9, func(c []byte) []byte { return slices.Concat(c, guest("g", Guest), guest("g", Guest)) }), nil},
		{"guest changes more", Durable, "nobody submitted", only(9, func(c []byte) []byte { return append(c, guest("g", Guest, name)...) }), nil},
		{"change altered", Durable, "not as it was", only(9, func(c []byte) []byte { return bytes.Replace(c, []byte("m09"), []byte("m99"), 1) }), nil},
		{"wrong receipt", Durable, "was said", story{}, func(_ *story, h *History) { h.Submissions[8].Number = 8 }},
		{"statement gone", Durable, "did not serve", story{}, func(s *story, _ *History) { s.Read(Read{Kind: Fetch, Server: "w1", Number: 3, Error: "404"}) }},

		{"gap", InOrder, "10 after 8", story{}, func(_ *story, h *History) { follow(h, 9).Error = "skipped" }},
		{"repeat", InOrder, "8 after 8", story{}, func(_ *story, h *History) { *follow(h, 9) = *follow(h, 8) }},
		{"look-up goes back", InOrder, "went back", story{}, func(_ *story, h *History) { lookup(h, 3).Began, lookup(h, 3).At = at(9), at(9)+1 }},
		{"stale head", InOrder, "old", story{}, func(_ *story, h *History) { h.Run.MaxAge = 100 }},

		{"late", OnTime, "after 3001 ms", story{}, func(_ *story, h *History) { follow(h, 9).At = at(9) + 3001 }},
		{"late in an outage", "", "", story{}, func(_ *story, h *History) { follow(h, 9).At, h.Ticks[8].Covered = at(9)+3001, false }},
		{"never served", OnTime, "never", only(ticks, func([]byte) []byte { return nil }), nil},
		{"stalled", Stalled, "nothing was published", story{}, func(_ *story, h *History) { h.Run.End += 2000 }},
		{"stalled until the load ends", Stalled, "nothing was published", story{}, func(s *story, h *History) {
			drain(ticks)(s, h)
			for i := range h.Reads {
				if h.Reads[i].At > at(20) {
					h.Reads[i].At += 20_000
				}
			}
		}},
		{"a signed change is refused", Refused, "does not verify", story{}, func(_ *story, h *History) { h.Submissions[3].Refused = "it does not verify" }},
		{"a change is kept out until a lie", Durable, "not published", story{}, inheritedAt(0)},
		{"a change waits for a new leader at a lie", "", "", story{}, inheritedAt(at(ticks - 8))},
		{"a batch is kept out", Stalled, "batch", story{}, func(_ *story, h *History) { waiting(h, 13, 1000) }},
		{"a batch is on its way", "", "", story{}, func(_ *story, h *History) { waiting(h, 15, 1000) }},
		{"a large batch is on its way", "", "", story{}, func(_ *story, h *History) { waiting(h, 13, 3<<20) }},
		{"a batch waits out an outage", "", "", story{}, func(_ *story, h *History) {
			waiting(h, 13, 1000)
			h.Ticks[19].Covered = false
		}},
		{"stopped without a majority", "", "", story{}, lastReplica(0)},
		{"stalled with the one replica that is needed", Stalled, "nothing was published", story{}, lastReplica(at(ticks))},
		{"stopped while the last replica regroups", "", "", story{}, lastReplica(at(ticks) + 6000)},
		{"stopped below the threshold", "", "", story{}, func(_ *story, h *History) {
			h.Run.End += 2000
			h.Faults = append(h.Faults, Fault{Do: "kill", From: at(ticks), Victims: []Node{"w0", "w1"}})
		}},

		{"hidden change", NothingHidden, "do not give", reword(func(s *cosign.Statement) { s.Snapshot[0]++ }), nil},
		{"fork", NothingHidden, "does not extend", reword(func(s *cosign.Statement) { s.History[0]++ }), nil},
		{"stale certificate", NothingHidden, "certificate stamped", backdated, nil},
		{"stale piece", NothingHidden, "w3 signed", backdated, nil},
		{"invented record", NothingHidden, "does not have", story{}, func(_ *story, h *History) { lookup(h, 9).Answer = lookup(h, 8).Answer }},
		{"split found in time", "", "", story{}, func(s *story, _ *History) { s.split(9); s.prove(9, at(14)) }},
		{"split found late", NothingHidden, "no evidence", story{}, func(s *story, _ *History) { s.split(9); s.prove(9, at(15)) }},
		{"fork leaves no proof", NothingHidden, "no evidence", story{}, func(_ *story, h *History) {
			h.Faults = append(h.Faults, lie("fork", at(9), at(17), "r0", "r1", "r2"))
		}},
		{"bad evidence", NothingHidden, "does not check", story{}, func(s *story, _ *History) { s.Poll("w1", at(9), evidenceOf(s.stamps[8], s.stamps[8])) }},

		{"honest authority accused", FalseBlame, "was honest", story{}, func(s *story, _ *History) { s.prove(9, at(10)) }},
		{"honest witness blamed", FalseBlame, "w2", story{}, func(s *story, _ *History) { s.Blame(Blame{"r0", at(9), []Node{"w2"}}) }},
		{"liar blamed", "", "", story{}, func(s *story, h *History) {
			s.Blame(Blame{"r0", at(9), []Node{"w2"}})
			h.Faults = append(h.Faults, lie("garbage", at(3), at(4), "w2"))
		}},

		{"entry missing", Incomplete, "from statement 8 to 10", story{}, func(_ *story, h *History) { h.Entries = slices.Delete(h.Entries, 8, 9) }},
		{"no final fetch", Incomplete, "nothing was fetched", story{}, func(_ *story, h *History) { h.Reads = h.Reads[:len(h.Reads)-1] }},
		{"no polls", Incomplete, "no witness was asked", story{}, func(s *story, h *History) { s.split(9); h.Polls = nil }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			h := c.story.tell()
			if c.plant != nil {
				c.plant(&c.story, h)
			}
			got := testnet.Must(Check(h)).Violations
			found := slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == c.promise && strings.Contains(v.Detail, c.says) })
			if c.promise == "" && len(got) != 0 || c.promise != "" && !found {
				t.Errorf("got %v, want %s: %s", got, c.promise, c.says)
			}
		})
	}
}

func FuzzAudit(f *testing.F) {
	hash := cosign.Hash{1}.String()
	f.Add("7 1800000000000 " + hash + " " + hash + "\n7 18")
	f.Fuzz(func(t *testing.T, log string) {
		r := NewRecorder(network.Roster, 3, 1000)
		if r.Audit(0, strings.NewReader(log)) == nil && strings.Contains(log, "\n") && len(r.History().Releases) == 0 {
			t.Error("a whole line was neither recorded nor refused")
		}
	})
}

// FuzzHistory replaces one file of a sound history. The verdict may be anything
// but a crash.
func FuzzHistory(f *testing.F) {
	sound, dir := new(story).tell(), f.TempDir()
	if err := sound.Save(dir); err != nil {
		f.Fatal(err)
	}
	for i, table := range sound.tables() {
		data := testnet.Must(os.ReadFile(filepath.Join(dir, table.name)))
		f.Add(uint8(i), data[:min(len(data), 2000)])
	}
	f.Fuzz(func(t *testing.T, i uint8, data []byte) {
		h := *sound
		tables := h.tables()
		if tables[int(i)%len(tables)].read(bytes.NewReader(data)) == nil {
			testnet.Must(CheckWith(&h, network.Roster, new(fakebls.Crypto)))
		}
	})
}

// lastReplica ends a run with one replica of three, which publishes nothing.
func lastReplica(enoughFrom int64) func(*story, *History) {
	return func(_ *story, h *History) {
		h.Run.End, h.Run.Replicas, h.Run.OneReplicaFrom = h.Run.End+2000, 3, enoughFrom
		h.Faults = append(h.Faults, Fault{Do: "kill", From: at(ticks), Victims: []Node{"r1", "r2"}})
	}
}
