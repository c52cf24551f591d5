package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// A byHand is a network that is set up and run with the commands in the guides.
// Each node has a folder, which stands for its machine.
type byHand struct {
	t           *testing.T
	dir         string
	hosts       map[string]*host
	authorities []string
	servers     []string // the replicas' URLs
	program     string   // if it is not this tree's halden
	env         []string // further variables for its commands
}

type host struct {
	*process
	name, role, dir, address, http string
}

func (h *host) path(name string) string { return filepath.Join(h.dir, name) }
func (h *host) config() string          { return h.path(h.role + ".toml") }
func (h *host) url() string             { return "http://" + h.http }

func (h *host) status() (s node.WitnessStatus, err error) {
	response, err := http.Get(h.url() + "/status")
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&s)
	return s, err
}

// setUp starts a replica for each letter of replicas, and the named witnesses.
func setUp(t *testing.T, replicas string, threshold int, witnesses ...string) *byHand {
	return setUpWith(t, "", replicas, threshold, witnesses...)
}

func setUpWith(t *testing.T, program, replicas string, threshold int, witnesses ...string) *byHand {
	n := layOut(t, program, replicas, threshold, witnesses...)
	for name := range n.hosts {
		n.start(name)
	}
	n.awaitSigning(witnesses...)
	return n
}

// layOut makes the keys and folders of a network, and starts nothing.
func layOut(t *testing.T, program, replicas string, threshold int, witnesses ...string) *byHand {
	if prereq.Long(t); testing.Short() {
		t.Skip("it runs a network of processes for up to a minute")
	}
	need(t)
	n := &byHand{t: t, dir: t.TempDir(), hosts: map[string]*host{}, program: program}
	for _, name := range replicas {
		n.placeReplica(string(name))
	}
	first := n.hosts[replicas[:1]]
	lines := []string{n.save("authority.line", "keygen", "authority", "halden.example/test", "--dir", first.dir, "--http", first.http,
		"--zone", write(t, n.path("zone"), zone.Example), "--authorities", strings.Join(n.authorities, ","))}
	n.copy(first.path("token"), n.dir)
	for _, name := range witnesses {
		lines = append(lines, n.keygen(name))
	}
	roster := n.save("roster", append([]string{"roster", "build", "--threshold", fmt.Sprint(threshold)}, lines...)...)
	for _, h := range n.hosts {
		if n.copy(roster, h.dir); h.role == "authority" && h != first {
			n.cloneReplica(first, h)
		}
	}
	return n
}

func (n *byHand) path(name string) string { return filepath.Join(n.dir, name) }

func (n *byHand) place(name, role string) *host {
	h := &host{name: name, role: role, dir: n.t.TempDir(), address: testport.Free(), http: testport.Free()}
	n.hosts[name] = h
	return h
}

func (n *byHand) placeReplica(name string) *host {
	h := n.place(name, "authority")
	n.authorities, n.servers = append(n.authorities, h.address), append(n.servers, h.url())
	return h
}

func (n *byHand) cloneReplica(from, to *host) {
	n.copy(from.path("authority.key"), to.dir)
	n.copy(from.path("token"), to.dir)
	c := config.Node{Key: "authority.key", Roster: "roster", Data: "data", Listen: to.address, HTTP: to.http, Authorities: n.authorities}
	n.check(config.Write(to.config(), &config.Replica{Node: c, Token: "token", Zone: n.path("zone")}))
}

// keygen makes a witness, and returns the file of its line.
func (n *byHand) keygen(name string) string {
	h := n.place(name, "witness")
	return n.save(name+".line", "keygen", "witness", name, "--country", "NO", "--dir", h.dir,
		"--address", h.address, "--http", h.http, "--authorities", strings.Join(n.authorities, ","))
}

func (n *byHand) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *byHand) copy(from, to string) {
	n.t.Helper()
	n.check(exec.Command("cp", "-a", from, to).Run())
}

func (n *byHand) start(name string, flags ...string) {
	h := n.hosts[name]
	h.process = start(n.t, append([]string{cmp.Or(n.program, "halden"), h.role, "--config", h.config()}, flags...)...)
}

func (n *byHand) stop(names ...string) {
	for _, name := range names {
		n.hosts[name].stop(syscall.SIGTERM)
	}
}

func (n *byHand) all() []string { return slices.Sorted(maps.Keys(n.hosts)) }

// try runs halden in the network's own folder, which has the first roster and the token.
func (n *byHand) try(args ...string) (stdout, all string, err error) {
	var out, complaints bytes.Buffer
	cmd := exec.Command(cmp.Or(n.program, "halden"), args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = n.dir, &out, &complaints
	cmd.Env = append(os.Environ(), n.env...)
	err = cmd.Run()
	return out.String(), out.String() + complaints.String(), err
}

// halden runs a command that must succeed. Like an operator, it repeats an order if it is told to, as it is when witnesses stall for 10 s.
func (n *byHand) halden(args ...string) (out string) {
	n.t.Helper()
	all, err := repeatWhile(writeapi.ErrNotSafe.Error(), func() (string, error) {
		return onceCurrent(func() (all string, err error) {
			out, all, err = n.try(args...)
			return all, err
		})
	})
	if err != nil {
		n.t.Fatalf("halden %s: %v\n%s", strings.Join(args, " "), err, all)
	}
	return out
}

func (n *byHand) save(file string, args ...string) string {
	n.t.Helper()
	return write(n.t, n.path(file), n.halden(args...))
}

func (n *byHand) refused(because string, args ...string) {
	n.t.Helper()
	var all string
	_, err := onceCurrent(func() (said string, err error) {
		_, all, err = n.try(args...)
		if strings.Contains(all, because) {
			return "", err // a monitor also names a replica that it has passed over, and would not repeat its alarm
		}
		return all, err
	})
	if err == nil || !strings.Contains(all, because) {
		n.t.Fatalf("halden %s should fail with %q: %v\n%s", strings.Join(args, " "), because, err, all)
	}
}

func (n *byHand) await(want string, args ...string) {
	n.t.Helper()
	awaitText(n.t, want, func() string { _, all, _ := n.try(args...); return all })
}

func (n *byHand) server() string        { return "--server=" + strings.Join(n.servers, ",") }
func (n *byHand) as(name string) string { return "--config=" + n.hosts[name].config() }

func (n *byHand) client() *client.Client {
	return must(client.New(client.Config{Roster: must(config.ReadRoster(n.path("roster"))), Servers: n.servers}))
}

// awaitSigning waits until each witness has signed a statement later than the present head.
func (n *byHand) awaitSigning(names ...string) {
	n.t.Helper()
	c := n.client()
	head := func() (number uint64) {
		eventually(n.t, func() error {
			e, err := c.Head(n.t.Context())
			if err == nil {
				number = e.Number
			}
			return err
		})
		return number
	}
	before := head()
	for _, name := range names {
		eventually(n.t, func() error {
			s, err := n.hosts[name].status()
			if err == nil && (s.Signed == 0 || s.HighestSigned <= before || s.Obstacle != "") {
				err = fmt.Errorf("%s does not sign after %d: %+v", name, before, s.Status)
			}
			return err
		})
	}
	eventually(n.t, func() error {
		if head() <= before {
			return fmt.Errorf("the log stays at %d", before)
		}
		return nil
	})
}

// handOver proposes the roster that "halden roster next" makes of args, and has witnesses approve it.
func (n *byHand) handOver(approvers []string, args ...string) {
	n.t.Helper()
	n.approve(n.propose(args...), approvers...)
	n.awaitHandover()
}

func (n *byHand) propose(args ...string) (id string) {
	n.t.Helper()
	fetch := []string{"roster", "fetch", n.server()}
	if n.program == "" {
		// Only the test hands over. The wait for a new statement would give the nodes 6 s to recover from its faults.
		fetch = append(fetch, "--stopped")
	}
	n.save("roster.now", fetch...)
	n.save("roster.next", append([]string{"roster", "next", "roster.now"}, args...)...)
	return strings.TrimSpace(n.halden("roster", "propose", "roster.next", n.server()))
}

func (n *byHand) approve(id string, names ...string) {
	n.t.Helper()
	for _, name := range names {
		n.halden("roster", "approve", id, n.as(name), n.server())
	}
}

func (n *byHand) awaitHandover() {
	n.t.Helper()
	next := must(cosign.PeekRoster(must(os.ReadFile(n.path("roster.next")))))
	n.await(fmt.Sprintf("roster %d is in office", next.Generation), "roster", "proposal", n.server())
}
