package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/phases"
)

// programs is the folder of the built programs.
type programs string

func build(t testing.TB) programs {
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, ".", "../halden").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return programs(bin)
}

func (p programs) lab(t testing.TB, args ...string) *exec.Cmd {
	if args[0] == "run" || args[0] == "layout" || args[0] == "race" {
		args = append(args, "--halden", filepath.Join(string(p), "halden"))
	}
	return command(t, filepath.Join(string(p), "halden-lab"), args...)
}

func command(t testing.TB, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	return cmd
}

// checked returns the history of a run that broke no promise, but for being on
// time: other tests share this machine.
func checked(t testing.TB, dir string) *history.History {
	h, err := history.Load(filepath.Join(dir, "history"))
	if err != nil {
		t.Fatal(err)
	}
	found, err := history.Check(h)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range found.Violations {
		if v.Promise != history.OnTime {
			t.Error(v)
		}
	}
	return h
}

// checkTable fails if the nodes' timelines have left out a phase, as they would if its messages changed.
func checkTable(t testing.TB, dir string) {
	var saved struct{ Phases phases.Table }
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	if err := json.Unmarshal(data, &saved); err != nil {
		t.Fatal(err)
	}
	if table := &saved.Phases; len(table.Phases) < 13 || len(table.Answers) < 3 || len(table.Leader) < 3 {
		t.Errorf("rows are missing:\n%v", table)
	}
}

// signed reports whether a witness released a piece that was stamped between two times.
func signed(h *history.History, witness history.Node, from, until int64) bool {
	return slices.ContainsFunc(h.Releases, func(r history.Release) bool {
		return r.Witnesses.Has(index(witness)) && from <= r.Time && r.Time < until
	})
}

// certified reports whether a witness is in a certificate that was stamped between two times.
func certified(t testing.TB, h *history.History, witness history.Node, from, until int64) bool {
	roster, err := cosign.ParseRoster([]byte(h.Run.Roster))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(h.Documents, func(d history.Document) bool {
		c, err := cosign.ParseCertificate(roster, d.Data)
		return err == nil && c.Aggregate.Signers.Has(index(witness)) && from <= c.Time && c.Time < until
	})
}

func index(witness history.Node) (i int) {
	fmt.Sscanf(string(witness), "w%d", &i)
	return i
}

func eventually(t testing.TB, what string, done func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// running returns the processes whose arguments name a folder.
func running(dir string) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		var pid int
		fmt.Sscanf(path, "/proc/%d/", &pid)
		if args, _ := os.ReadFile(path); bytes.Contains(args, []byte(dir)) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// The benchmarks play small scenarios with the real programs. Their faults keep to the
// clock, and a slow machine would not get a witness back in time. Run them with -benchtime 1x.

func BenchmarkEveryFault(b *testing.B) {
	p := build(b)
	dir := b.TempDir()
	p.lab(b, "run", "testdata/every-fault.json", "--out", dir, "--force").Run()
	h := checked(b, dir)
	if len(h.Faults) != 10 {
		b.Fatalf("%d faults were applied", len(h.Faults))
	}
	for _, f := range h.Faults[:8] {
		victim := f.Victims[0]
		// A proposal that was only held up is still fresh when it arrives, and is
		// signed then: too late for its certificate.
		from, until, heldUp := f.From+1000, f.Until-2500, f.Do == "pause" || f.Do == "cut" || f.Do == "degrade"
		if certified(b, h, victim, from, until) || !heldUp && signed(h, victim, from, until) {
			b.Errorf("%s signed during its %s", victim, f.Do)
		}
		if f.Do != "wipe" && !signed(h, victim, f.Until, h.Run.End+3000) {
			b.Errorf("after its %s, %s did not sign again", f.Do, victim)
		}
		if f.Do == "wipe" && signed(h, victim, f.Until, f.Until+(cosign.Window-1)*h.Run.Interval) {
			b.Errorf("after its wipe, %s signed within a window", victim)
		}
	}
	if !slices.ContainsFunc(h.Blames, func(b history.Blame) bool { return slices.Contains(b.Witnesses, h.Faults[8].Victims[0]) }) {
		b.Error("the liar was not caught")
	}
	checkTable(b, dir)
	if left := running(dir); len(left) > 0 {
		b.Errorf("processes %v were left", left)
	}
}

func TestNoOrphans(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds both programs")
	}
	p := build(t)
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		dir := t.TempDir()
		lab := p.lab(t, "run", "testdata/every-fault.json", "--witnesses", "4", "--out", dir, "--force")
		if err := lab.Start(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the lab and seven nodes run", func() bool { return len(running(dir)) == 8 })
		lab.Process.Signal(signal)
		lab.Wait()
		eventually(t, "the nodes have ended", func() bool { return len(running(dir)) == 0 })
	}
}

func BenchmarkPretendHosts(b *testing.B) {
	p := build(b)
	dir := b.TempDir()
	at := func(names ...string) string { return filepath.Join(append([]string{dir}, names...)...) }
	must := func(cmd *exec.Cmd) {
		if err := cmd.Run(); err != nil {
			b.Fatal(cmd, err)
		}
	}
	write := func(name string, v any) string {
		data, _ := json.Marshal(v)
		os.WriteFile(at(name), data, 0o644)
		return at(name)
	}
	type object = map[string]any
	names, subnet := []string{"a", "b", "c", "d", "e"}, rand.IntN(256)
	var hosts []object
	for i, name := range names {
		role := map[bool]string{true: "authority", false: "witness"}[i == 0]
		hosts = append(hosts, object{"name": name, "role": role, "address": fmt.Sprintf("127.3.%d.%d", subnet, i+1)})
	}
	must(p.lab(b, "layout", "testdata/every-fault.json", "--witnesses", "8", "--hosts", write("hosts.json", object{"hosts": hosts}), "--out", at("layout")))

	cutPower := func(host string) {
		eventually(b, "a host is off", func() bool {
			pids := running(at("records", host))
			for _, pid := range pids {
				syscall.Kill(pid, syscall.SIGKILL)
			}
			return len(pids) == 0
		})
	}
	for _, host := range names {
		defer cutPower(host)
		must(command(b, at("layout", "start"), host, at("data", host), at("records", host), "--first"))
	}
	measure := p.lab(b, "measure", at("layout"), "--out", at("fetched", "client"))
	if err := measure.Start(); err != nil {
		b.Fatal(err)
	}
	eventually(b, "the run has begun", func() bool { _, err := os.Stat(at("fetched", "client", "now.json")); return err == nil })
	unix := func() float64 { return float64(time.Now().UnixMilli()) / 1000 }
	fault := object{"do": "kill", "hosts": []string{"c"}, "from_unix": unix()}
	cutPower("c")
	time.Sleep(2 * time.Second)
	must(command(b, at("layout", "start"), "c", at("data", "c"), at("records", "c")))
	fault["until_unix"] = unix()
	if err := measure.Wait(); err != nil {
		b.Fatal(err)
	}
	for _, host := range names {
		must(p.lab(b, "pack", at("layout"), "--host", host, "--records", at("records", host), "--out", at("fetched")))
	}
	p.lab(b, "merge", at("layout"), at("fetched"), "--faults", write("faults.json", object{"faults": []object{fault}}), "--out", at("merged")).Run()

	h := checked(b, at("merged"))
	checkTable(b, at("merged"))
	for _, victim := range h.Faults[0].Victims {
		if !signed(h, victim, 0, h.Faults[0].From) || !signed(h, victim, h.Faults[0].Until, h.Run.End+3000) {
			b.Errorf("the record of %s does not span the power cut", victim)
		}
	}
}

func BenchmarkSignedZone(b *testing.B) {
	dir := b.TempDir()
	build(b).lab(b, "run", "testdata/signed.json", "--out", dir, "--force").Run()
	for _, s := range checked(b, dir).Submissions {
		if s.Number == 0 && s.Within == "" {
			b.Errorf("%s was not confirmed", s.Key)
		}
	}
}
