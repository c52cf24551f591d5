package check

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"halden.example/review/format"
	"halden.example/review/record"
)

// A planted case puts one thing in a sound story. There is one for every violation
// that the checker can report. Those without a promise must be let through.
type planted struct {
	name, promise, detail string
	tale                  tale
	plant                 func(*tale)
}

func TestPlanted(t *testing.T) {
	other := format.Sum([]byte("another"))
	rival := func(witnesses byte) Release { return Release{9, at(9), other[:], other[:], []byte{witnesses}} }
	adding := func(key string) tale {
		return tale{payload: func(p []byte) []byte { return append(p, change(key)...) }}
	}
	// Statement 9 has a request of w3's, whose notice is all zeros.
	seated := tale{payload: func(p []byte) []byte {
		block := make([]byte, 7*17)
		copy(block, "seats/v1\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x03")
		return append(p, block...)
	}}
	returnsAndSigns := func(returns, signs int) func(*tale) {
		return func(t *tale) {
			t.strike("wipe", "w3", 1, returns)
			t.Releases[signs-1].Witnesses = []byte{15}
		}
	}
	checkPlanted(t, []planted{
		{"nothing", "", "", tale{}, nil},

		{"too few signers", Threshold, "2 signed", tale{}, func(t *tale) { t.Documents[8].Data = certify(9, t.roots[9], at(9), 0, 1) }},
		{"one signer's piece twice", Threshold, "not that of its signers", tale{}, func(t *tale) { t.Documents[8].Data = certify(9, t.roots[9], at(9), 0, 1, 2, 2) }},
		{"no authority", Threshold, "authority did not sign", tale{}, func(t *tale) {
			t.serve("w1", "/checkpoint", 20, 200, bytes.Replace(t.certificates[20], []byte("log\n20\n"), []byte("log\n21\n"), 1))
		}},
		{"an older certificate", Threshold, "on a certificate of 8", tale{}, func(t *tale) { t.Reads[8].Certificate = t.Reads[7].Certificate }},
		{"a signer that did not sign", Threshold, "released no such", tale{}, func(t *tale) { t.Releases[8].Witnesses = []byte{3} }},
		{"a signer that lied only earlier", Threshold, "released no such", tale{}, func(t *tale) { t.strike("lie", "w2", 1, 2); t.Releases[8].Witnesses = []byte{3} }},

		{"signing twice", OneStatement, "w1 signed two", tale{}, func(t *tale) { t.lie("equivocate", 9); t.Releases = append(t.Releases, rival(2)) }},
		{"signing a fork", OneStatement, "signed a rival", tale{}, func(t *tale) { t.lie("fork", 9); t.Releases = append(t.Releases, rival(8)) }},
		{"signing twice, and lying later", OneStatement, "w1 signed two", tale{}, func(t *tale) {
			t.lie("equivocate", 9)
			t.strike("lie", "w1", 20, 25)
			t.Releases = append(t.Releases, rival(2))
		}},
		{"a short sit-out", OneStatement, "statement 29, while it had to sit out", tale{}, func(t *tale) { t.strike("wipe", "w1", -4, -3) }},
		{"a wipe undone by a rollback", "", "", tale{}, func(t *tale) {
			t.strike("wipe", "w3", 1, 2)
			t.rollBack("w3", 3, 4, 5)
			t.Releases[8].Witnesses = []byte{15}
		}},
		{"a rollback into a sit-out", OneStatement, "statement 29, while", tale{}, func(t *tale) { t.strike("wipe", "w1", -4, -3); t.rollBack("w1", 8, 9, 3) }},
		{"a sit-out before a rollback", OneStatement, "statement 9, while", tale{}, func(t *tale) { t.strike("wipe", "w1", 1, 2); t.rollBack("w1", 20, 21, 25) }},
		{"a whole sit-out", "", "", tale{}, func(t *tale) {
			t.strike("wipe", "w3", -4, -3)
			t.Releases[29].Witnesses = []byte{15}
		}},
		{"a seat", "", "", seated, returnsAndSigns(5, 17)},
		{"a seat that is taken early", OneStatement, "statement 16, while", seated, returnsAndSigns(5, 16)},
		{"a seat from before the wipe", OneStatement, "statement 17, while", seated, returnsAndSigns(10, 17)},
		{"two certificates", OneStatement, "another log", tale{}, func(t *tale) { t.serve("w1", "/certificate/9", 20, 200, certify(9, other, at(9), 1, 2, 3)) }},
		{"two certificates, one refused", OneStatement, "another log", tale{}, func(t *tale) {
			t.Reads = append(t.Reads, Read{Kind: "lookup", Error: "refused", Certificate: t.document(certify(9, other, at(9), 1, 2, 3))})
		}},
		{"two entries", OneStatement, "two statements numbered 9", tale{}, func(t *tale) {
			t.Entries = append(t.Entries, Entry{[]byte(rewrite("snapshot", other)(string(t.Entries[8].Statement))), t.Entries[8].Payload})
		}},
		{"another statement served", OneStatement, "served a statement 4", tale{}, func(t *tale) { t.serve("w1", "/statement/4", 20, 200, t.Entries[2].Statement) }},
		{"another statement accepted", OneStatement, "accepted a statement 9", tale{}, func(t *tale) { t.Reads[8].Statement = other[:] }},

		{"a change lost", Durable, "is lost", tale{}, func(t *tale) { t.post("lost", at(5), 202, "{}") }},
		{"a change lost, though drained", Durable, "is lost", tale{}, func(t *tale) { t.drainFrom(8); t.take("lost", at(5)) }},
		{"a change late", OnTime, "is late", tale{}, func(t *tale) { t.drainFrom(25); t.take("m28", at(5)) }},
		{"a change queued as the run ends", "", "", adding("x"), func(t *tale) { t.drainFrom(8); t.take("x", at(5)) }},
		{"a change never acknowledged", "", "", tale{}, func(t *tale) { t.post("lost", at(5), 503, "") }},
		{"a change twice", Durable, "again in 9", adding("c3"), nil},
		{"a change invented", Durable, "nobody sent", adding("x"), nil},
		{"a change altered", Durable, "not as it was sent", tale{payload: func(p []byte) []byte { return bytes.Replace(p, []byte("\x02c9"), []byte("\x02c0"), 1) }}, nil},
		{"a serial not advanced", Durable, "not as it was sent", adding("x"), func(t *tale) { t.post("x", at(8), 503, ""); t.last().Completed = true }},
		{"a change refused", Durable, "refused the good", tale{}, func(t *tale) { t.post("c3", at(20), 409, "") }},
		{"told to wait", "", "", tale{}, func(t *tale) { t.post("x", at(8), 429, ""); t.last().RetryAfter = "1" }},
		{"told to wait, not how long", Durable, "without Retry-After", tale{}, func(t *tale) { t.post("x", at(8), 429, "") }},
		{"told to wait, and published", Durable, "was refused, and is in statement 9", adding("x"), func(t *tale) { t.post("x", at(8), 429, "") }},
		{"told to wait, then not answered", "", "", adding("x"), func(t *tale) {
			t.post("x", at(9)-300, 0, "")
			t.post("x", at(8), 429, "")
			t.last().RetryAfter = "1"
		}},
		{"a wrong change refused", "", "", tale{}, func(t *tale) { t.post("x", at(8), 422, ""); t.last().Refuse = record.Malformed }},
		{"a wrong change taken", Durable, "took change", tale{}, func(t *tale) { t.post("x", at(8), 202, "{}"); t.last().Refuse = record.Malformed }},
		{"a revoked token's change published", Durable, "was refused, and is in", adding("old\nx"), func(t *tale) {
			t.post("x", at(8), 503, "")
			t.last().Token, t.last().Refuse = "old", record.Revoked
		}},
		{"a named token's change lost", Durable, "is lost", tale{}, func(t *tale) { t.post("c5", at(5), 202, "{}"); t.last().Token = "new" }},
		{"a redirection elsewhere", Durable, "sent a reader", tale{}, func(t *tale) { t.serve("w1", "/statement/3", 20, 307, nil); t.last().Location = "http://a/statement/4" }},
		{"a 404 that may be cached", Caching, "Cache-Control", tale{}, func(t *tale) { t.serve("w1", "/statement/40", 20, 404, nil); t.last().Cache = "max-age=1" }},
		{"a wrong receipt", Durable, "is not in it", tale{}, func(t *tale) { t.post("x", at(20), 200, `{"number": 4}`) }},
		{"two receipts", Durable, "3 and 4", tale{}, func(t *tale) { t.post("c3", at(21), 200, `{"number": 4}`) }},
		{"a wrong receipt, fetched", Durable, "3 and 4", tale{}, func(t *tale) { t.afterthought("", 200, `{"number": 4}`) }},
		{"an empty receipt", Durable, "bad receipt", tale{}, func(t *tale) { t.afterthought("", 200, "{}") }},
		{"a key taken twice", Durable, "another change under", tale{}, func(t *tale) { t.afterthought("remove guest.", 202, "{}") }},
		{"a key refused", "", "", tale{}, func(t *tale) { t.afterthought("remove guest.", 409, "") }},
		{"a signer forgets", Durable, "with 404", tale{}, func(t *tale) { t.serve("w2", "/certificate/3", 20, 404, nil) }},
		{"a signer is cut off", Durable, "with 404", tale{}, func(t *tale) {
			t.serve("w2", "/certificate/3", 20, 404, nil)
			t.Faults = []Fault{{Do: "cut", Victims: []string{"w2"}, From: at(2)}}
		}},
		{"a replica never catches up", Durable, "with 503", tale{}, func(t *tale) { t.serve("r1", "/statement/3", 9, 503, nil); t.serve("r1", "/statement/3", 29, 503, nil) }},
		{"the lab's fetch fails", Durable, "after the run", tale{}, func(t *tale) { t.Reads = append(t.Reads, Read{Kind: "fetch", Error: "404"}) }},
		{"the log has a hole", Durable, "only up to 30", tale{}, func(t *tale) { t.serve("w1", "/checkpoint", 40, 200, certify(40, other, at(40), 0, 1, 2)) }},

		{"a fork", InOrder, "does not extend", tale{statement: rewrite("history", other)}, nil},
		{"a malformed statement", InOrder, "malformed", tale{}, func(t *tale) { t.Entries = append(t.Entries, Entry{Statement: []byte("x")}) }},
		{"a gap", InOrder, "10 after 8", tale{}, func(t *tale) { t.Reads[8].Error = "skipped" }},
		{"a client goes back", InOrder, "resolver went back", tale{}, func(t *tale) { t.lookUp(14, 12, "c12") }},
		{"a server goes back", InOrder, "w1 went back", tale{}, func(t *tale) { t.serve("w1", "/checkpoint", 20, 200, t.certificates[5]) }},
		{"another number", InOrder, "with number 5", tale{}, func(t *tale) { t.serve("w1", "/certificate/6", 20, 200, t.certificates[5]) }},
		{"a bad excerpt", InOrder, "bad excerpt", tale{}, func(t *tale) {
			t.certificates[6] = t.certificates[5]
			t.serve("w1", "/entry/6", 20, 200, t.excerpt(6, nil))
		}},
		{"a change passed over", InOrder, "is not in the log, though", tale{}, func(t *tale) { t.post("passed", at(28), 202, "{}") }},
		{"a change still waiting", "", "", tale{}, func(t *tale) { t.take("last", at(30)) }},
		{"changes swapped", InOrder, "follows one", adding("early"), func(t *tale) { t.post("early", at(3), 202, "{}") }},

		{"a late tick", OnTime, "3001 ms", tale{}, func(t *tale) { t.Reads[8].At = at(9) + 3001 }},
		{"a tick just in time", "", "", tale{}, func(t *tale) { t.Reads[8].At = at(9) + 3000 }},
		{"a tick never served", OnTime, "never", tale{}, func(t *tale) { t.Ticks[8].Marker = "lost" }},
		{"an outage made up", OnTime, "do not bear out", tale{}, func(t *tale) { t.Ticks[8].Covered = false }},
		{"a stall", OnTime, "stalled", tale{}, func(t *tale) { t.Run.End += 10 * second }},
		{"a stall until the load ends", OnTime, "stalled", tale{}, func(t *tale) {
			t.drainFrom(20)
			for i := range t.Reads[9:] {
				t.Reads[9+i].At += 20 * second
			}
			t.Exchanges = nil
		}},

		{"a hidden change", NothingHidden, "do not give its snapshot", tale{statement: rewrite("snapshot", other)}, nil},
		{"another payload", NothingHidden, "another's payload", tale{}, func(t *tale) { t.serve("w1", "/entry/6", 20, 200, t.excerpt(6, change("x"))) }},
		{"another payload alone", NothingHidden, "not that of statement 6", tale{}, func(t *tale) { t.serve("w1", "/payload/6", 20, 200, nil) }},
		{"a signer forgets a payload", Durable, "with 404", tale{}, func(t *tale) { t.serve("w2", "/payload/3", 20, 404, nil) }},
		{"a false answer", NothingHidden, "does not have", tale{}, func(t *tale) { t.lookUp(14, 14, "c13") }},
		{"a false proof", NothingHidden, "bad proof", tale{}, func(t *tale) { t.serve("w1", "/lookup/guest.", 14, 200, t.excerpt(14, proof("c13"))) }},
		{"backdated", NothingHidden, "is dated", tale{}, func(t *tale) { t.Documents[8].Data = certify(9, t.roots[9], at(3), 0, 1, 2) }},
		{"postdated", NothingHidden, "before its time", tale{}, func(t *tale) { t.Documents[8].Data, t.Exchanges = certify(9, t.roots[9], at(15), 0, 1, 2), nil }},
		{"a stale stamp signed", NothingHidden, "stale stamp", tale{}, func(t *tale) { t.Releases = append(t.Releases, Release{9, at(3), nil, t.roots[9][:], []byte{8}}) }},
		{"signing on a full disk", Durable, "despite its full disk", tale{}, func(t *tale) { t.strike("disk_full", "w1", 5, 15) }},
		{"signing by a wrong clock", NothingHidden, "despite its skew", tale{}, func(t *tale) { t.strike("skew", "w1", 5, 15); t.Faults[0].Offset = 6 * second }},
		{"signing by a slow clock", NothingHidden, "despite its skew", tale{}, func(t *tale) { t.strike("skew", "w1", 5, 15); t.Faults[0].Offset = -120 * second }},
		{"empty evidence", NothingHidden, "does not hold", tale{}, func(t *tale) { t.serve("w1", "/evidence", 20, 200, twoStamps(other, other)) }},
		{"framed", NothingHidden, "not told to cheat", tale{}, func(t *tale) { t.serve("w1", "/evidence", 20, 200, twoStamps(other, t.roots[9])) }},
		{"no evidence", NothingHidden, "had no evidence", tale{}, func(t *tale) { t.lie("fork", 9) }},
		{"evidence of another lie", NothingHidden, "had no evidence", tale{}, func(t *tale) {
			t.lie("fork", 19)
			t.Polls = []Poll{{"w1", at(29), []string{t.document(twoStamps(other, t.roots[9]))}}}
		}},
		{"framed before the lie", NothingHidden, "not told to cheat", tale{}, func(t *tale) {
			t.lie("equivocate", 28)
			t.serve("w1", "/evidence", 20, 200, twoStamps(other, t.roots[9]))
		}},
		{"caught", "", "", tale{}, func(t *tale) {
			t.lie("equivocate", 19)
			t.Polls = []Poll{{"w1", at(29), []string{t.document(twoStamps(other, t.roots[9]))}}}
		}},

		{"a full certificate", "", "", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3) }},
		{"a false full certificate", Threshold, "not that of its signers", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3, 3) }},
		{"a full certificate with a stranger", Threshold, "released no such", tale{}, func(t *tale) {
			t.Fulls = []FullRead{{"r0", t.document(certify(9, t.roots[9], at(9), 0, 1, 2, 3)), at(10), 9}}
		}},
		{"another's full certificate", InOrder, "as the full one of 9", tale{}, func(t *tale) { t.serve("r0", "/full/certificate/9", 10, 200, t.certificates[8]) }},
		{"no full certificate", Full, "no replica had", tale{}, func(t *tale) { t.serve("r0", "/full/certificate/9", 10, 404, nil) }},
		{"no full certificate, however often asked for", Full, "no replica had", tale{}, func(t *tale) {
			for n := 10; n <= 15; n++ {
				t.serve("r0", "/full/certificate/9", n, 404, nil)
			}
		}},
		{"a full certificate on asking again", "", "", tale{}, func(t *tale) { t.serve("r0", "/full/certificate/9", 10, 404, nil); t.full(9, 0, 1, 2, 3) }},
		{"a late full certificate", Full, "it came late", tale{}, func(t *tale) {
			t.serve("r0", "/full/certificate/9", 10, 404, nil)
			t.full(9, 0, 1, 2, 3)
			t.last().Began, t.last().Ended = at(16), at(16)+50
		}},
		{"no full certificate in a fail-over", "", "", tale{}, func(t *tale) { t.strike("kill", "r1", 9, 10); t.serve("r0", "/full/certificate/9", 10, 404, nil) }},
		{"no full certificate in an outage", Full, "no replica had", tale{}, func(t *tale) { t.outage(10, 12); t.serve("r0", "/full/certificate/9", 11, 503, nil) }},
		{"no full certificate after an outage", Full, "no replica had", tale{}, func(t *tale) { t.outage(10, 12); t.serve("r0", "/full/certificate/9", 20, 503, nil) }},
		{"a full certificate forgotten", Full, "r1 had no full", tale{}, func(t *tale) { t.full(9, 0, 1, 2, 3); t.serve("r1", "/full/certificate/9", 20, 404, nil) }},
		{"a full certificate that drops a signer", Full, "lacks one of its signers", tale{}, func(t *tale) { t.full(9, 0, 1, 3) }},
		{"a witness kept out", Full, "w3 signed 4 statements", tale{}, func(t *tale) {
			for n := 9; n <= 12; n++ {
				t.full(n, 0, 1, 2)
			}
		}},

		{"a fresh zone", "", "", tale{}, func(t *tale) { t.hold(10, 200, 9); t.hold(11, 200, 11) }},
		{"a zone that nobody signed", LastHop, "no snapshot of the log", tale{}, func(t *tale) { t.hold(10, 503, 9); t.transferred().Body = other[:] }},
		{"an older zone", LastHop, "from statement 9 to 8", tale{}, func(t *tale) { t.hold(10, 200, 9); t.hold(11, 200, 8) }},
		{"a stale zone", "", "", tale{}, func(t *tale) { t.hold(75, 503, 9) }},
		{"ready with a stale zone", LastHop, "no fresh snapshot", tale{}, func(t *tale) { t.hold(75, 200, 9) }},
		{"ready with no zone", LastHop, "no fresh snapshot", tale{}, func(t *tale) { t.hold(10, 200, 9); t.transferred().Status = 0 }},
		{"a policy met", "", "", tale{}, func(t *tale) { t.Policy = policy("signers 4"); t.full(9, 0, 1, 2, 3); t.hold(11, 200, 9) }},
		{"a policy not met", LastHop, "no certificate that meets", tale{}, func(t *tale) { t.Policy = policy("signers 4"); t.full(9, 0, 1, 2, 3); t.hold(11, 200, 10) }},

		{"a handover", "", "", tale{}, func(t *tale) { t.handOver(0, 1, 3) }},
		{"a handover without consent", Consent, "2 signed", tale{}, func(t *tale) { t.handOver(0, 1) }},
		{"another roster", Consent, "not in office", tale{statement: rewrite("roster", other)}, nil},
	})
}

// drainFrom ends the load as a statement is due, and makes the rest a wait for the backlog.
func (t *tale) drainFrom(number int) { t.Run.End, t.Run.Drained = at(number)-deadline, at(length) }

// take has the lab hear that a change is queued.
func (t *tale) take(key string, when int64) {
	t.Submissions = slices.DeleteFunc(t.Submissions, func(s Submission) bool { return s.Key == key })
	t.Submissions = append(t.Submissions, Submission{Key: key, Change: change(key), Sent: when, Acked: when})
}

func checkPlanted(t *testing.T, cases []planted) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if c.tale.tell(); c.plant != nil {
				c.plant(&c.tale)
			}
			r, err := Check(&c.tale.Story)
			if err != nil {
				t.Fatal(err)
			}
			found := slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Promise == c.promise && strings.Contains(v.Detail, c.detail) })
			if !found && (c.promise != "" || len(r.Violations) > 0) {
				t.Errorf("want %q of %q, got %v", c.detail, c.promise, r.Violations)
			}
		})
	}
}

func FuzzAuditLog(f *testing.F) {
	f.Add("9 1800000009000 AAAA AAAA\n9 1800000009000 AAAA AAAB\n")
	f.Fuzz(func(t *testing.T, log string) {
		dir := t.TempDir()
		if os.Mkdir(filepath.Join(dir, "witness-0"), 0o755) != nil || os.WriteFile(filepath.Join(dir, "witness-0", "audit.log"), []byte(log), 0o644) != nil {
			t.Fatal("cannot write the log")
		}
		var s Story
		err := s.loadAudits(dir)
		if err == nil && (len(s.Releases) > 0) != (log != "") || slices.ContainsFunc(s.Releases, func(r Release) bool { return !r.has(0) }) {
			t.Errorf("read %v", s.Releases)
		}
	})
}
