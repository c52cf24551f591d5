package e2e

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// With builds, both BLS libraries must sign together in one network; there is no figure for that. It is off because it
// needs those programs and an emulator. CI gives it; do so too after a change to package bls. See
// journal/two-libraries-for-one-curve.md.
var builds = flag.String("builds", "", "a folder with halden built without cgo, as linux-amd64 and linux-arm: see .ci/builds")

// replace kills a node of the network. Unless program is empty, it then runs the node
// with that in place of halden.
func (n *network) replace(node int, program ...string) {
	old := &n.nodes[node]
	if err := syscall.Kill(old.Pid, syscall.SIGKILL); err != nil {
		n.t.Fatal(err)
	}
	awaitText(n.t, "refused", func() string { out, _ := output("halden", "status", "--server", old.URL); return out })
	if len(program) > 0 {
		n.restart(node, program...)
	}
}

// restart runs a dead node of the network again.
func (n *network) restart(node int, program ...string) {
	n.nodes[node].Pid = start(n.t, slices.Concat(program, n.nodes[node].Argv[1:])...).cmd.Process.Pid
}

// The nodes of a network, which has three replicas and four witnesses.
const (
	replica0 = iota
	replica1
	replica2
	witness0
	witness1
	witness2
	witness3
)

// Three witnesses are running at each step, and all three must sign. Each takes over
// the files that a build with blst has written.
func TestMixedBuilds(t *testing.T) {
	if *builds == "" {
		t.Skip("it needs -builds: see .ci/builds")
	}
	need(t, "qemu-x86_64", "qemu-arm")
	usual, pure := []string{"halden"}, []string{filepath.Join(*builds, "linux-amd64")}
	old := []string{"qemu-x86_64", "-cpu", "Nehalem", filepath.Join(scratch, "halden")} // of 2008, without ADX
	arm := []string{"qemu-arm", filepath.Join(*builds, "linux-arm")}
	for _, program := range [][]string{pure, old, arm} {
		if out, err := output(append(program, "version")...); err != nil || !strings.Contains(out, "gnark-crypto") {
			t.Fatalf("%s version: %v\n%s", program, err, out)
		}
	}

	n := startNetwork(t)
	publishes := func(text string) {
		t.Helper()
		setAnswer(n, text)
		for _, program := range [][]string{usual, pure, old, arm} {
			awaitText(t, text, func() string {
				out, _ := output(append(program, "lookup", "*.halden.", "--roster", n.roster(), "--server", n.nodes[replica0].URL)...)
				return out
			})
		}
	}
	n.replace(witness0, pure...)
	publishes("pure")
	n.replace(witness1, old...)
	publishes("old")
	n.replace(witness2)
	publishes("pure-old-and-blst")

	n.restart(witness2, arm...)
	n.replace(witness1)
	for _, replica := range []int{replica0, replica1, replica2} {
		n.replace(replica, pure...)
	}
	publishes("pure-arm-and-blst-under-a-pure-leader")
}
