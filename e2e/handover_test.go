package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testport"
)

func TestEveryKindOfRosterChangeUnderLoad(t *testing.T) {
	need(t, "dig")
	t.Parallel()
	n := setUp(t, "abc", 4, "ann", "bob", "cat", "dan", "eve", "fay")
	finish, address := n.load(), testport.Free()
	resolver := start(t, "halden", "resolver", "--roster", n.path("roster"), "--data", t.TempDir(), "--listen", address, n.server())
	follow := start(t, "halden", "follow", "--roster", n.path("roster"), n.server())

	t.Log("gus joins, fay leaves, and the threshold rises")
	line := n.keygen("gus")
	n.copy(n.path("roster"), n.hosts["gus"].dir)
	n.start("gus")
	id := n.propose(line, "--remove", "fay", "--threshold", "5")
	n.await("only the proposed roster 2 lists these keys", "doctor", n.as("gus"), n.server())
	n.refused("another id", "roster", "approve", "x"+id, n.as("ann"), n.server())
	n.refused("only its witnesses can approve", "roster", "approve", id, n.as("gus"), n.server())
	n.approve(id, "ann", "bob", "cat", "cat")
	n.await("- fay (NO)\n+ gus (NO): NOT vouched for: the name is no domain\n\n5 of 6 witnesses must sign (was 4 of 6)", "roster", "proposal", n.server())
	n.await("approved by 3 operators (it takes 4)", "roster", "proposal", n.server())
	n.await("dan\neve\nfay\n", "roster", "proposal", "--missing", n.server())
	n.approve(id, "fay")
	n.awaitHandover()
	n.awaitSigning("gus")
	n.await("roster 2 is in office, and does not list these keys", "doctor", n.as("fay"), n.server())
	n.stop("fay")

	t.Log("ann and bob get new keys, without which there is no threshold")
	var lines []string
	for _, name := range []string{"ann", "bob"} {
		lines = append(lines, n.save(name+".line", "keygen", "next", n.as(name)))
		n.restart(name)
	}
	n.handOver([]string{"ann", "bob", "cat", "dan", "gus"}, lines...)
	n.awaitSigning("ann", "bob")
	n.await("destroy the retired ones: mv", "doctor", n.as("ann"), n.server())
	n.restart("cat") // its sample needs ann or bob, whose addresses must now be under their new keys
	n.retireKey("ann")
	n.restart("cat")

	t.Log("the authority gets a new key, while eve is down")
	line = n.save("authority.line", "keygen", "next", n.as("a"))
	n.save("roster.next", "roster", "next", n.save("roster.now", "roster", "fetch", n.server()), line)
	n.refused("first restart each replica", "roster", "propose", "roster.next", n.server())
	n.nextAuthorityKey("a", "b", "c")
	n.stop("eve")
	n.handOver([]string{"ann", "bob", "cat", "dan", "eve"}, line)
	n.awaitSigning("ann", "bob", "cat", "dan", "gus")
	for _, name := range []string{"a", "b", "c"} {
		n.retireKey(name)
	}
	n.start("eve")
	n.awaitSigning("eve")

	t.Log("hal joins, with a first roster that names another authority")
	line = n.keygen("hal")
	n.copy(n.path("roster"), n.hosts["hal"].dir)
	n.start("hal")
	id = n.propose(line, "--threshold", "5")
	n.await(`save the output of "halden roster fetch"`, "doctor", n.as("hal"), n.server())
	n.stop("hal")
	n.copy(n.path("roster.now"), n.hosts["hal"].dir)
	n.start("hal")
	n.approve(id, "ann", "bob", "cat", "dan", "eve")
	n.awaitSigning("hal")

	t.Log("clients that know only the first roster follow")
	n.halden("submit", "--token-file", "token", n.server(), "--wait", `add last. TXT "fifth roster"`)
	n.await("fifth roster", "lookup", "last.", "--roster", "roster", "--server", n.hosts["hal"].url())
	awaitText(t, "fifth roster", func() string { return dig(address, ".", "AXFR") + resolver.log() })
	awaitText(t, "4 handovers", func() string { return fmt.Sprint(strings.Count(follow.log(), "hands over"), " handovers") })
	finish()
}

// restart restarts a node, and waits until it does its share again.
func (n *byHand) restart(name string) {
	n.t.Helper()
	n.stop(name)
	if n.start(name); n.hosts[name].role == "witness" {
		n.awaitSigning(name)
	} else {
		n.await("ok    process", "doctor", n.as(name))
	}
}

// nextAuthorityKey gives the replicas a next key, and returns the file of its line.
func (n *byHand) nextAuthorityKey(replicas ...string) string {
	n.t.Helper()
	line := n.save("authority.line", "keygen", "next", n.as(replicas[0]))
	for i, name := range replicas {
		if i > 0 {
			n.copy(n.hosts[replicas[0]].path("authority.key.next"), n.hosts[name].dir)
		}
		n.restart(name)
	}
	return line
}

func (n *byHand) retireKey(name string) {
	n.t.Helper()
	h := n.hosts[name]
	n.check(os.Rename(h.path(h.role+".key.next"), h.path(h.role+".key")))
	n.restart(name)
}

func TestTheHandoverWaitsForWitnessesToHoldTheirNewKeys(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat", "dan")
	finish := n.load()
	id := n.propose(n.save("ann.line", "keygen", "next", n.as("ann")), n.save("bob.line", "keygen", "next", n.as("bob")))
	n.await("2 of its witnesses are ready (it takes 3)", "roster", "proposal", n.server())
	n.approve(id, "ann", "bob", "cat")
	for range 3 {
		n.awaitSigning("ann", "bob")
	}
	n.await("approved by 3 operators", "roster", "proposal", n.server())
	n.restart("ann")
	n.awaitHandover()
	n.awaitSigning("ann")
	finish()
}

func TestTheAuthorityAloneCannotInstallPuppets(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	// The puppets even have the witnesses' names, and the authority's own key.
	puppets := &byHand{t: t, dir: t.TempDir(), hosts: map[string]*host{}}
	replica := puppets.placeReplica("a")
	lines := []string{puppets.keygen("ann"), puppets.keygen("bob"), puppets.keygen("cat")}
	id := n.propose(lines...)
	n.await("! the 3 with new keys are enough for that", "roster", "proposal", n.server())
	n.refused("someone is taking your place", "roster", "approve", id, n.as("ann"), n.server())

	present, next := must(config.ReadRoster(n.path("roster"))), must(config.ReadRoster(n.path("roster.next")))
	for _, name := range []string{"ann", "bob", "cat"} {
		key := must(config.ReadWitnessKey(puppets.hosts[name].path("witness.key")))
		err := (&writeapi.Client{Servers: n.servers}).Approve(t.Context(), name, key.Signing.Sign(cosign.ApprovalMessage(present.ID(), next.ID())))
		if err == nil || !strings.Contains(err.Error(), "is not "+name+"'s approval") {
			t.Fatalf("the approval of the puppet %s: %v", name, err)
		}
	}
	n.awaitSigning("ann", "bob", "cat")
	n.await("approved by 0 operators", "roster", "proposal", n.server())
	n.halden("roster", "withdraw", n.server())
	n.await("roster 1 is in office, and no other is proposed", "roster", "proposal", n.server())

	// So it runs them without a handover, and they sign whatever it likes.
	roster := puppets.save("roster", append([]string{"roster", "build", n.path("authority.line")}, lines...)...)
	puppets.copy(n.path("zone"), puppets.dir)
	puppets.cloneReplica(n.hosts["a"], replica)
	for name, h := range puppets.hosts {
		puppets.copy(roster, h.dir)
		puppets.start(name)
	}
	puppets.await("cosigned", "lookup", "halden.", "--roster", "roster", puppets.server())
	n.refused("no handover leads on from generation 1", "lookup", "halden.", "--roster", "roster", puppets.server())
}

func TestARetiredRosterCannotExtendTheLog(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	n.stop(n.all()...)
	for name, h := range n.hosts {
		n.copy(h.path("data"), h.path("before"))
		n.start(name)
	}
	n.awaitSigning("ann", "bob", "cat")
	n.handOver([]string{"ann", "bob"}, "--threshold", "3")
	n.awaitSigning("ann", "bob", "cat")
	lookup := []string{"lookup", "halden.", "--roster", "roster", n.server()}
	n.halden(append(lookup, "--state", "seen")...)
	seen := n.head()

	// All the old keys go on from before the handover, until they are past it.
	n.stop(n.all()...)
	for name, h := range n.hosts {
		n.check(os.RemoveAll(h.path("data")))
		n.check(os.Rename(h.path("before"), h.path("data")))
		if len(must(filepath.Glob(h.path("data/record.?")))) > 0 {
			folder := must(disk.OpenFolder(h.path("data")))
			n.check(errors.Join(witness.AcceptCopy(folder), folder.Close())) // or the witness would sit out
		}
		n.start(name)
	}
	for n.awaitSigning("ann"); n.head() <= seen; {
		n.awaitSigning("ann")
	}
	n.halden(lookup...) // a client that never saw the handover cannot tell
	n.refused("no handover leads on from generation 2", append(lookup, "--state", "seen")...)
}
