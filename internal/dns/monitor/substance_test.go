package monitor

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func readExpected(t *testing.T, text string) (Expected, error) {
	path := filepath.Join(t.TempDir(), "expected")
	testnet.Must(0, os.WriteFile(path, []byte(text), 0o644))
	return ReadExpected(path)
}

// play publishes the edits of each step, and compares what a monitor of bank. then reports, whole and light.
func play(t *testing.T, options *Monitor, steps ...struct{ edits, want string }) {
	for _, light := range []bool{false, true} {
		log, m := testlog.New(network), &Monitor{Expected: options.Expected, Signatures: options.Signatures, Light: light}
		m.Client = testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))
		m.Names = []snapshot.Name{"\x04bank\x00"}
		var got []string
		m.Report = func(e Event) {
			if e.Kind == Change || e.Kind == Unexpected {
				got = append(got, fmt.Sprintf("%s -%d+%d, %d unexpected, %d missing", e.Kind, len(e.Removed), len(e.Added)+len(e.Edits), len(e.Unexpected), len(e.Missing)))
			}
		}
		for _, step := range steps {
			got = nil
			log.Publish(strings.Split(step.edits, "; ")...)
			if err := m.Pass(t.Context()); err != nil || strings.Join(got, "; ") != step.want {
				t.Errorf("light %v, after %q: got %q, %v\nwant %q", m.Light, step.edits, got, err, step.want)
			}
		}
	}
}

type step = struct{ edits, want string }

const ds = "DS 1 13 2 1111111111111111111111111111111111111111111111111111111111111111"

func signature(of string, day int) string {
	return fmt.Sprintf("RRSIG %s 13 1 3600 203001%02d000000 20200101000000 1 . AAAA", of, day)
}

func TestTheSignersRoutineWorkIsLeftOut(t *testing.T) {
	first := step{"add bank. NS ns.example.; add bank. " + ds + "; add bank. " + signature("DS", 1) + "; add bank. NSEC c. NS DS RRSIG NSEC", ""}
	play(t, &Monitor{}, first,
		step{"replace bank. " + signature("DS", 2) + "; replace bank. NSEC banker. NS DS RRSIG NSEC; replace www.bank. " + signature("A", 2), ""},
		step{"replace bank. 999999 NS ns.example.; replace bank. " + signature("DS", 3), "change -1+1, 0 unexpected, 0 missing"},
		step{"remove bank. RRSIG", "change -1+0, 0 unexpected, 0 missing"})
	play(t, &Monitor{Signatures: true}, first, step{"replace bank. " + signature("DS", 2), "change -1+1, 0 unexpected, 0 missing"})
}

func TestOnlyDeparturesFromTheExpectedRecordsAreReported(t *testing.T) {
	expected := testnet.Must(readExpected(t, "bank. NS NS.old. ; optional\nbank. 60 IN NS ns.new. ; optional\nbank. "+ds+"\n"))
	play(t, &Monitor{Expected: expected},
		step{"add bank. NS ns.old.", "unexpected -0+0, 0 unexpected, 1 missing"},
		step{"add other. NS ns.old.", ""},
		step{"add bank. " + ds, ""},
		step{"replace bank. 300 NS ns.new.", ""},
		step{"add bank. 300 NS ns.thief.; remove bank. DS", "change -1+1, 1 unexpected, 1 missing"},
		step{"replace bank. NS ns.new.; add bank. " + ds, ""},
		step{"add ns.bank. A 192.0.2.1", "change -0+1, 0 unexpected, 0 missing"},
		step{"remove bank. NS", "change -1+0, 0 unexpected, 0 missing"})
}

func TestAFileOfExpectedRecordsIsReadAsSavedOrRefused(t *testing.T) {
	const clean = "$ORIGIN tld.\nbank NS ns.example. ; optional\n\tNS ns\n"
	want := testnet.Must(readExpected(t, clean))
	if got, err := readExpected(t, "\ufeff"+strings.ReplaceAll(clean, "\n", "\r\n")); !reflect.DeepEqual(got, want) {
		t.Error(got, err)
	}
	for text, want := range map[string]string{
		"": "no records", "bank. NS ns.exa": "cut short", "# ours\n": "begin comments with ;", "bücher. NS a.\n": "xn--", "$INCLUDE other\n": "not allowed", "bank. NS\n": "", "a. SECRET\n": "TTL at line: 1",
	} {
		if _, err := readExpected(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestASpeltNameIsReadBack(t *testing.T) {
	for _, name := range []snapshot.Name{"\x00", "\x04bank\x03tld\x00", "\x07a#;/ .\xff\x01*\x00"} {
		if got, err := ParseName(beforeComment.FindString(Spell(name))); got != name {
			t.Errorf("%v: %v, %v", name, got, err)
		}
	}
}

func TestExpectedRecordsThatWouldBeMisreadOrFillTheMemoryAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "expected")
	for text, want := range map[string]string{"$GENERATE 1-60000 a$. NS x.\n": "$GENERATE", "bank. NS ns.bücher.\n": "xn--"} {
		testnet.Must(0, os.WriteFile(path, []byte(text), 0o600))
		if _, err := ReadExpected(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}
