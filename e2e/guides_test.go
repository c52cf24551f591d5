package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// These tests take the commands of each recovery from the guides, and run them on nodes that
// "halden setup" has made. Each machine is a folder, and the test stands in for systemd.

// section returns the text under a heading of a guide.
func section(guide, heading string) string {
	_, text, _ := strings.Cut(string(must(os.ReadFile("../docs/"+guide))), "# "+heading+"\n")
	text, _, _ = strings.Cut(text, "\n#")
	return text
}

// commands returns the blocks of shell under a heading.
func commands(guide, heading string) (blocks []string) {
	for _, rest := range strings.Split(section(guide, heading), "```sh\n")[1:] {
		block, _, _ := strings.Cut(rest, "\n```")
		blocks = append(blocks, block)
	}
	return blocks
}

// A guided is a network of replicas and three witnesses, with a threshold of two.
type guided struct {
	*byHand
	env []string // the variables that the guides name
}

// shell runs commands in a machine's folder. To "halden setup", that machine is the root.
func (n *guided) shell(name, script string) string {
	n.t.Helper()
	h := n.hosts[name]
	cmd := exec.Command("bash", "-eo", "pipefail", "-c", `halden() { if [ $1 = setup ]; then set -- "$@" --root $ROOT; fi; command halden "$@"; }`+"\n"+
		strings.ReplaceAll(script, "/root/", n.dir+"/"))
	n.check(os.MkdirAll(h.dir, 0o755))
	cmd.Dir, cmd.Env = h.dir, append(append(os.Environ(), n.env...), "ROOT="+n.path(name))
	out, err := cmd.CombinedOutput()
	if err != nil {
		n.t.Fatalf("on %s, %s: %v\n%s", name, script, err, out)
	}
	return string(out)
}

// follow runs a block of a guide on a machine.
func (n *guided) follow(name, block string) {
	n.t.Helper()
	for line := range strings.Lines(block) {
		words := strings.Fields(line)
		switch {
		case words[0] == "systemctl":
			if n.hosts[name].process != nil {
				n.stop(name)
			}
			if words[1] != "stop" && words[1] != "disable" {
				n.start(name)
			}
		case words[0] == "halden" && words[1] == "authority": // it runs until it is interrupted
			n.hosts[name].process = start(n.t, "bash", "-c", "cd "+n.hosts[name].dir+" && exec "+line)
		default:
			n.shell(name, line)
		}
	}
}

// loseDisk empties a machine, and puts back those files from a backup.
func (n *guided) loseDisk(name string, files ...string) {
	n.stop(name)
	n.shell(name, fmt.Sprintf("tar -c -f /root/backup.tar %s; rm -rf ./*; tar -x -f /root/backup.tar", strings.Join(files, " ")))
}

// setUpAsGuided adds settings to the configuration of every node.
func setUpAsGuided(t *testing.T, replicas, settings string) *guided {
	if prereq.Long(t); testing.Short() {
		t.Skip("it runs a network of processes for up to a minute")
	}
	need(t)
	n := &guided{byHand: &byHand{t: t, dir: t.TempDir(), hosts: map[string]*host{}}}
	for _, name := range replicas {
		n.placeReplica(string(name))
	}
	witnesses := []string{"ann", "bob", "cat"}
	for _, name := range witnesses {
		n.place(name, "witness")
	}
	for name, h := range n.hosts {
		h.dir = n.path(name + "/var/lib/halden/" + h.role)
	}
	authorities := " --authorities " + strings.Join(n.authorities, ",")
	for _, name := range witnesses {
		h := n.hosts[name]
		n.shell(name, fmt.Sprintf("halden setup witness %s --country NL --address %s --http %s%s >/root/%[1]s.line", name, h.address, h.http, authorities))
	}
	write(t, n.path("zone"), zone.Example)
	n.shell("a", "halden setup authority halden.example/root /root/*.line --zone /root/zone --threshold 2 --http "+n.hosts["a"].http+authorities+" >/root/roster")
	write(t, n.hosts["a"].config(), "interval = \"200ms\"\n"+adapt(t, n.hosts["a"].config())+settings)
	for _, name := range replicas[1:] {
		n.exportTo(string(name))
	}
	for _, name := range witnesses {
		n.shell(name, "halden setup witness --roster /root/roster")
		write(t, n.hosts[name].config(), adapt(t, n.hosts[name].config())+settings)
	}
	id := must(cosign.PeekRoster(must(os.ReadFile(n.path("roster"))))).ID()
	n.env = []string{"SERVER=" + n.servers[0], "MIRROR=" + n.hosts["cat"].url(), fmt.Sprint("ID=", id), "EDITOR=true"}
	for name := range n.hosts {
		n.start(name)
	}
	n.awaitSigning(witnesses...)
	return n
}

func (n *guided) exportTo(name string) {
	h := n.hosts[name]
	n.shell(name, fmt.Sprintf("command halden setup export --root /root/a | halden setup replica %s --http %s", h.address, h.http))
}

func withAndWithoutLimits(t *testing.T, test func(t *testing.T, settings string)) {
	t.Parallel()
	_, keep, _ := strings.Cut(section("disks.md", "Keeping less"), "```toml\n")
	keep, _, _ = strings.Cut(keep, "```")
	for name, settings := range map[string]string{"keeping all": "", "with limits": keep} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, settings)
		})
	}
}

func TestTheAuthoritysRecoveriesWorkAsWritten(t *testing.T) {
	withAndWithoutLimits(t, func(t *testing.T, settings string) {
		n, replicas := setUpAsGuided(t, "abc", settings), []string{"a", "b", "c"}
		n.halden("submit", n.server(), "--token-file", n.hosts["a"].path("token"), "--wait", "add before. TXT kept")
		token := func(args ...string) []string {
			return append([]string{"token", n.server(), "--token-file", n.hosts["a"].path("token")}, args...)
		}
		n.halden(token("add", "kept")...)
		n.halden(token("add", "revoked")...)
		n.halden(token("revoke", "revoked")...)

		n.stop(replicas...)
		for _, name := range replicas {
			n.loseDisk(name, "authority.toml", "roster", "token", "authority.key")
			n.follow(name, commands("authority.md", "Lost machines")[0])
		}
		n.awaitSigning("ann", "bob", "cat")
		awaitVotes := func() {
			for _, name := range replicas {
				eventually(t, func() error {
					_, said, _ := n.try("replica", "list", "--server", n.hosts[name].url(), "--token-file", n.hosts["a"].path("token"))
					if strings.Count(said, "  votes") != 2 || !strings.Contains(said, "  leads") {
						return fmt.Errorf("%s says:\n%s", name, said)
					}
					return nil
				})
			}
			n.awaitSigning("ann")
		}
		for _, name := range replicas {
			awaitVotes()
			n.follow(name, commands("authority.md", "New addresses")[0])
			awaitVotes()
			n.follow(name, "systemctl start halden-authority")
		}

		awaitVotes()
		if _, said, _ := n.try(token("list")...); !strings.Contains(said, "kept") || strings.Contains(said, "revoked") || strings.Contains(said, "ballot") {
			t.Errorf("the tokens after the loss:\n%s", said)
		}

		// One loses its disk, keys and all. No replica has the first zone any more.
		n.stop("b")
		n.check(os.RemoveAll(n.path("b")))
		n.exportTo("b")
		n.start("b")
		awaitVotes()
		n.await("kept", "lookup", "before.", "--roster", "roster", "--state", "seen", "--server", n.hosts["b"].url())
	})
}

func TestAWitnesssRecoveriesWorkAsWritten(t *testing.T) {
	withAndWithoutLimits(t, func(t *testing.T, settings string) {
		n := setUpAsGuided(t, "a", settings)
		ann, move, lost := n.hosts["ann"], commands("witness.md", "Move"), "After losing the disk"

		n.follow("ann", move[0])
		n.check(os.RemoveAll(ann.dir))
		n.follow("ann", move[1])
		n.awaitSigning("ann")

		// It fetches the whole log again.
		n.stop("ann")
		n.shell("ann", "rm -rf "+n.quoted("disks.md", "Keeping less", "data/ledger.*")+" "+n.quoted("disks.md", "Keeping less", "data/archive/")+"; cp -a data /root/snapshot")
		n.start("ann")
		n.awaitSigning("ann")

		// Its machine comes back from a snapshot, and boots with nobody in reach.
		n.stop("ann")
		n.shell("ann", "rm -r data; cp -a /root/snapshot data")
		signalOthers := func(s syscall.Signal) {
			for _, name := range []string{"a", "bob", "cat"} {
				n.check(n.hosts[name].cmd.Process.Signal(s))
			}
		}
		signalOthers(syscall.SIGSTOP)
		n.start("ann")
		awaitPort(t, ann.http)
		if s, err := ann.status(); err != nil || s.Signed > 0 || s.Obstacle == "" {
			t.Fatalf("with nobody in reach it is ready to sign: %+v, %v", s, err)
		}
		n.follow("ann", commands("witness.md", lost)[0])
		signalOthers(syscall.SIGCONT)
		n.awaitSigning("ann")

		// With two disks lost the log stops, until an operator ends a sit-out.
		for _, name := range []string{"ann", "bob"} {
			n.loseDisk(name, "witness.key", "witness.toml")
		}
		for _, name := range []string{"ann", "bob"} {
			n.shell(name, n.quoted("witness.md", lost, "halden setup witness --server $SERVER --roster-id $ID"))
			n.start(name)
		}
		n.awaitObstacle("ann", "sitting_out")
		n.follow("ann", commands("witness.md", "In an outage")[0])
		n.awaitSigning("ann", "bob")
	})
}

// In an outage that began with a certificate on its way, a replica gives only what holds for ever.
func TestAWitnessIsSetUpAtAReplicaThatGivesNoHead(t *testing.T) {
	need(t)
	t.Parallel()
	first, second := testnet.New(4, 3), testnet.Generation(2, 4, 3)
	log := testlog.New(first)
	log.Publish()
	log.HandOver(second)
	headless, replica := log.Config(), http.NewServeMux()
	headless.Current = func() bool { return false }
	replica.Handle("/", testlog.Handler(headless))
	replica.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"head": 2, "generation": 2}`) })

	root := t.TempDir()
	if out, err := output("halden", "setup", "witness", "ann", "--root", root, "--country", "NL", "--address", "192.0.2.1:7400",
		"--authorities", "192.0.2.2:7400", "--server", testlog.Serve(t, replica), "--roster-id", first.Roster.ID().String()); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if now := must(os.ReadFile(filepath.Join(root, "var/lib/halden/witness/roster.now"))); string(now) != string(second.Roster.Bytes()) {
		t.Errorf("it takes this for the last roster:\n%s", now)
	}
}

// quoted returns text, which must be in a guide as code.
func (n *guided) quoted(guide, heading, text string) string {
	if !strings.Contains(section(guide, heading), "`"+text+"`") {
		n.t.Fatalf("%s no longer says %q", guide, text)
	}
	return text
}

func TestTheGuidesSayToBackUpNewKeys(t *testing.T) {
	for _, c := range [][3]string{{"witness.md", "New keys", "witness.key.next"}, {"authority.md", "Change the authority's key", "authority.key.next"}} {
		text := section(c[0], c[1])
		if backUp := strings.Index(text, "Back up `"+c[2]+"`"); backUp < 0 || backUp > strings.Index(text, "handover") {
			t.Errorf("%s does not say to back up %s before the handover", c[0], c[2])
		}
	}
}

// "ulimit -f 0" stands for a full disk.
func TestSetupOnAFullDiskChangesNothing(t *testing.T) {
	need(t)
	t.Parallel()
	n := &guided{byHand: &byHand{t: t, dir: t.TempDir(), hosts: map[string]*host{}}}
	for name, role := range map[string]string{"w": "witness", "a": "authority", "b": "authority"} {
		n.hosts[name] = &host{dir: filepath.Join(n.dir, name, "var/lib/halden", role)}
	}
	write(t, n.path("zone"), zone.Example)
	a, b := testport.Free(), testport.Free()
	for _, step := range [][3]string{
		{"w", "halden setup witness w --country NL --address 192.0.2.1:7400 --authorities " + a, "line"},
		{"a", "halden setup authority halden.example/root /root/line --zone /root/zone --authorities " + a + "," + b, "roster"},
		{"b", "command halden setup export --root /root/a | halden setup replica " + b, "out"},
		{"w", "halden setup witness --roster /root/roster", "out"},
		{"w", "halden setup witness --roster /root/roster", "out"},
		{"w", "halden keygen next", "out"},
	} {
		files := func() string { return n.shell(step[0], "find . -type f | sort | xargs -r cksum") }
		before := files()
		if n.shell(step[0], "if (ulimit -f 0; "+step[1]+"); then exit 1; fi"); files() != before {
			t.Fatalf("%s has made\n%sof\n%s", step[1], files(), before)
		}
		n.shell(step[0], step[1]+" >/root/"+step[2])
	}

	// An export has the files that the configuration names.
	n.shell("a", `echo secret >/root/tsig; echo chain >chain.pem; echo key >key.pem
		printf '[primary]\naddress="[::1]:53"\nzone="."\ntsig_key="/root/tsig"\nnotify="[::1]:54"\n[https]\nlisten=":7443"\ncertificate="chain.pem"\nkey="key.pem"\n' >>authority.toml`)
	if got := n.shell("b", "rm *; command halden setup export --root /root/a | halden setup replica "+b+` 2>/dev/null
		cat $(sed -n 's/^ *\(tsig_key\|certificate\|key\) = "\(.*\)"/\2/p' authority.toml | tail -3)`); got != "chain\nkey\nsecret\n" {
		t.Errorf("the new replica has %q", got)
	}
}
