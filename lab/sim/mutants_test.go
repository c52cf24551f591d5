package sim

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

// The mutants show that the simulator can fail: they were the only sign of one gap in the storms. They are off because
// each needs a build, and the rarest once took ten minutes of a core. CI plays them; do so too after a change to the
// signing rules or the storms. See journal/simulator.md.
var mutantSeeds = flag.Int("mutants", 0, "give the simulator up to this many `seeds` to catch each mutant; 0 skips them")

// A mutant is the product with one safeguard taken out of its source. The change
// exists only in an overlay of the build, so the product needs no switches.
type mutant struct {
	name  string
	with  string // the fault that should expose it, to save playing the other seeds
	shows string // in the violation, so that it is caught for the right reason
	edits []edit
}

// An edit replaces the one match of a pattern in a file of package internal.
type edit struct{ file, pattern, with string }

// returns makes a function return at once.
func returns(file, function, result string) edit {
	return edit{file, `(?m)^func (\(.*\) )?` + function + `\(.*\{$`, "${0}\nreturn " + result}
}

func rule(function string) edit { return returns("protocol/witness/rules.go", function, `""`) }
func startRule(function string) edit {
	return returns("protocol/witness/startrules.go", function, `""`)
}

// unpinned has a vote leave its changes in a draft that nothing keeps.
var unpinned = edit{"protocol/witness/acceptor/pins.go", `(?m)^func \(s \*Drafts\) Pin\(.*\{$`, "${0}\ndefer func() { s.pinned = nil }()"}

const twice = "signed two statements"

var mutants = []mutant{
	{"rule 1: the authority signed it", "forge", "authority never made", []edit{returns("protocol/witness/rules.go", "authoritySigned", "true")}},
	{"rule 1: the stamp is fresh", "", "far from its clock", []edit{rule("stampIsFresh")}},
	{"rule 2: it extends the chain", "fork", "does not extend", []edit{rule("extendsChain")}},
	{"rule 2: it is not published", "", "seen it published", []edit{rule("notPublished")}},
	{"rule 3: the changes give the snapshot", "hidden_change", "do not give its snapshot", []edit{rule("changesGiveSnapshot")}},
	{"rule 4: not far ahead", Thinking, twice, []edit{rule("notFarAhead")}},
	{"rule 4: not far behind", Thinking, twice, []edit{rule("notFarBehind")}},
	{"rule 5: no other statement", "equivocate", twice, []edit{rule("noOtherStatement")}},
	{"rule 5: the record is written", "", "safe on its disk", []edit{returns("protocol/witness/sign.go", "putOnDisk", "nil")}},
	{"rule 5: the record is synced", "", "safe on its disk", []edit{
		{"store/disk/log.go", `writeSectors\(l.files\[l.epoch%2\], l.end, frame\)`, "writeSectors(unsynced{l.files[l.epoch%2], l.name}, l.end, frame)"},
		{"store/disk/log.go", `\z`, `
			type unsynced struct { File; name string }
			func (u unsynced) WriteSectors(p []byte, at int64) error {
				if u.name == "record" { _, err := u.WriteAt(p, at); return err }
				return u.File.WriteSectors(p, at)
			}`},
	}},
	{"a lone replica claims", LastReplica, "nothing was published", []edit{returns("protocol/authority/election/candidacy.go", "standsStill", "false")}},
	{"rule 15: a certificate waits until it is held", Stories, "is not held", []edit{{"protocol/authority/release.go", `return l.Held\(\) && `, "return "}}},
	{"a holder syncs the certificate", Stories, "holds certificate", []edit{{"protocol/witness/certificates/take.go", ` && l.ledger.Sync\(\) == nil`, ""}}},
	{"a vote pins its draft", Stories, "has lost its changes", []edit{unpinned}},
	{"the leader checks a tag", Relayed, "witnesses have", []edit{{"protocol/wire/relaying.go", `return hmac.Equal\(t\[:\], other\[:\]\)`, "return true"}}},
	{"the roster in office", Thinking, "before the handover", []edit{rule("rosterInOffice")}},
	{"start: catch up with the sample", "restamp", "shown it to be published", []edit{{"protocol/witness/startup.go", `if len\(m.Certificate\) > 0 \{`, "if false {"}}},
	{"start: catch up with its own record", Thinking, twice, []edit{startRule("caughtUp")}},
	{"start: wait for the sample", "", "enough of its sample", []edit{startRule("heardFromSample")}},
	{"start: two thirds of it", "", "enough of its sample", []edit{returns("protocol/witness/startrules.go", "sampleSuffices", "answered > 0")}},
	{"start: the addresses of a threshold", "", "addresses of a threshold", []edit{startRule("knowsAThreshold")}},
	{"start: adopt what it reports", "equivocate", "sample had signed another", []edit{startRule("adoptsReported")}},
	{"start: nothing at a disputed number", "equivocate", "sample had signed another", []edit{startRule("noConflictingReports")}},
	{"empty disk: sit out", "wipe", "sat out", []edit{startRule("notSittingOut")}},
	{"empty disk: a certificate from after the start", "wipe", "sat out", []edit{returns("protocol/witness/startrules.go", "stampedAfterStart", "true")}},
	{"empty disk: 15 s after it", "wipe", "sat out", []edit{{"protocol/witness/startrules.go", `sitOutMargin = 3`, "sitOutMargin = 2"}}},
	{"empty disk: two windows past it", "wipe", "sat out", []edit{returns("protocol/witness/startrules.go", "barredAfter", "c.Number")}},
	{"empty disk: not one number less", Thinking, twice, []edit{returns("protocol/witness/startrules.go", "barredAfter", "c.Number + 2*cosign.Window - 1")}},
	{"a seat: a window past its statement", "wipe", "sat out", []edit{returns("protocol/seats/rules.go", "Bar", "statement")}},
	{"a seat: not one number less", Thinking, twice, []edit{returns("protocol/seats/rules.go", "Bar", "statement + cosign.Window - 2")}},
	{"empty disk: again after a handover", Thinking, twice, []edit{returns("protocol/witness/startrules.go", "barIsVoid", "false")}},
}

// A shortcut is a mutant that would make the tick faster, and breaks a promise in a way that storms do not show.
type shortcut struct {
	mutant
	dir, test string // the test that must catch it, and its folder in package internal
}

var shortcuts = []shortcut{
	{dir: "protocol/authority", test: "TestASuccessorGivesNoHeadBeforeWhatItHasAdopted", mutant: mutant{
		name: "shortcut: a new leader gives a head before what it adopted", shows: "as the newest",
		edits: []edit{{"protocol/authority/leader.go", `, given: term.Adopted`, ""}},
	}},
	{dir: "protocol/authority", test: "TestServedCertificatesOutlastEveryReplicasDisk", mutant: mutant{
		name: "shortcut: no hold", shows: "was served, and is on the disks of only",
		edits: []edit{
			{"protocol/authority/publish.go", `r.askToHold\(l, unsafe\)`, ""},
			{"protocol/authority/release.go", `return l.Held\(\) && `, "return "},
		},
	}},
	{dir: "protocol/authority", test: "TestATagForAnOlderDraftCountsForNothing", mutant: mutant{
		name: "shortcut: a tag covers only the signature", shows: "stamped is true",
		edits: []edit{{"protocol/wire/relaying.go", `mac.Write\(m.Statement\)`, "mac.Write(m.Signature[:])"}},
	}},
	{dir: "protocol/witness", test: "TestAFalseCertificateOfItsOwnVoteMovesNoWitness", mutant: mutant{
		name: "shortcut: a pairing for one certificate in four", shows: "without a threshold",
		edits: []edit{{"protocol/witness/certificates/take.go", `if l.env.Crypto.CheckCertificate\(roster, c\) != nil \{`, `
			v := l.config.Candidates.All().Valid(c.Number, c.Root)
			trusted := v != nil && l.config.Candidates.VotedFor(v) && v.Stamp.Checkpoint == c.Checkpoint && c.Number%4 != 0 && roster.CheckClaim(c) == nil
			if !trusted && l.env.Crypto.CheckCertificate(roster, c) != nil {`}},
	}},
	{dir: "protocol/witness", test: "TestASignerKeepsTheChangesWhateverIsLodged", mutant: mutant{
		name: "shortcut: a vote leaves its changes to a draft", shows: "with rivals of its draft it has lost the changes",
		edits: []edit{unpinned, {"protocol/witness/acceptor/drafts.go", `s.pinned = append\(s.pinned, d\)`, "s.pinned = s.kept"}},
	}},
}

// requireCaught runs the shortcut's test on the mutant. Its own package runs it on the product.
func (s shortcut) requireCaught(t *testing.T) {
	t.Parallel()
	dir := filepath.Join("../../internal", s.dir)
	test := exec.CommandContext(t.Context(), s.build(t, "test", "-c", "-vet=off", dir), "-test.run", "^"+s.test+"$")
	test.Dir = dir
	test.Env = append(os.Environ(), "HALDEN_LONG=1")
	output, err := test.CombinedOutput()
	if err == nil || !strings.Contains(string(output), s.shows) {
		t.Fatalf("not caught: %v\n%s", err, output)
	}
	t.Logf("caught by %s", output)
}

// TestMutants shows that the simulator can fail. It builds the lab once for each
// mutant, so it runs only when asked, as CI does:
//
//	go test ./lab/sim -run Mutants -mutants 20000 -v
func TestMutants(t *testing.T) {
	if *mutantSeeds == 0 {
		t.Skip("run with -mutants 20000")
	}
	t.Parallel()
	for _, s := range shortcuts {
		t.Run(s.name, s.requireCaught)
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			// The context ends the program when this test is over.
			lab := exec.CommandContext(t.Context(), m.build(t, "build", "../../cmd/halden-lab"), "simulate", "--with", m.with, "--seeds", fmt.Sprint(*mutantSeeds))
			lab.Env = append(os.Environ(), "GOMAXPROCS=2") // the other mutants run too
			lines := bufio.NewScanner(testnet.Must(lab.StdoutPipe()))
			if err := lab.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { lab.Wait() })
			for lines.Scan() {
				var seed uint64
				if _, err := fmt.Sscanf(lines.Text(), "seed %d:", &seed); err == nil && strings.Contains(lines.Text(), m.shows) {
					t.Log("caught by", lines.Text())
					unchanged, _ := TryWith(seed, m.with, nil)
					requireSound(t, unchanged)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

// build runs a command of go that makes a program.
func (m mutant) build(t *testing.T, command string, args ...string) (program string) {
	program = filepath.Join(t.TempDir(), "mutant")
	if output, err := exec.Command("go", append([]string{command, "-overlay", m.overlay(t), "-o", program}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

func (m mutant) overlay(t *testing.T) (file string) {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range m.edits {
		path := testnet.Must(filepath.Abs(filepath.Join("../../internal", e.file)))
		if replace[path] == "" {
			replace[path] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
			write(t, replace[path], testnet.Must(os.ReadFile(path)))
		}
		source, pattern := testnet.Must(os.ReadFile(replace[path])), regexp.MustCompile(e.pattern)
		if n := len(pattern.FindAll(source, -1)); n != 1 {
			t.Fatalf("%s has %d matches of %s: bring the mutant up to date", e.file, n, e.pattern)
		}
		write(t, replace[path], pattern.ReplaceAll(source, []byte(e.with)))
	}
	file = filepath.Join(dir, "overlay.json")
	write(t, file, testnet.Must(json.Marshal(map[string]any{"Replace": replace})))
	return file
}

func write(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
}
