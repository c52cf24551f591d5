package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/deputy"
	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testport"
)

func (n *byHand) awaitNewestVersion() { n.awaitVersion(wire.Version) }

func (n *byHand) awaitVersion(version int) {
	for _, server := range n.servers {
		awaitText(n.t, fmt.Sprintf("\"version\": %d,\n  \"may_lack\"", version), func() string { return fetch(server + "/status") })
	}
}

func (n *byHand) awaitStatus(name, want string) {
	n.t.Helper()
	n.await(want, "status", "--server", n.hosts[name].url())
}

// awaitProposal waits until each witness is in that state with the roster that has the id.
func (n *byHand) awaitProposal(id string, state deputy.State, names ...string) {
	n.t.Helper()
	for _, name := range names {
		eventually(n.t, func() error {
			s, err := n.hosts[name].status()
			if err == nil && (!s.Proposal.Is(state) || s.Proposal.ID != id) {
				err = fmt.Errorf("%s is not %s with %s: %+v", name, state, id, s.Proposal)
			}
			return err
		})
	}
}

// join starts a witness that applies.
func (n *byHand) join(name string) {
	n.t.Helper()
	n.keygen(name)
	n.copy(n.path("roster"), n.hosts[name].dir)
	write(n.t, n.hosts[name].path("roster.now"), fetch(n.servers[0]+"/roster"))
	n.apply(name)
	n.start(name)
}

func (n *byHand) apply(names ...string) {
	n.t.Helper()
	for _, name := range names {
		n.halden("witness", "apply", n.as(name), n.server(), "--contact", "noc@"+name, "--organisation", "The <b>"+name+"</b> \"Co\"", "--hoster", "$(own)")
	}
}

// review has operators review the roster in office, and give standing consent.
func (n *byHand) review(wait string, names ...string) (shown string) {
	n.t.Helper()
	for _, name := range names {
		shown = n.halden("roster", "review", n.as(name), n.server())
		words := strings.Fields(shown)
		n.halden("roster", "consent", words[len(words)-1], "--wait", wait, n.as(name), n.server())
	}
	return shown
}

// admit tries until the replica has heard that the applicants run.
func (n *byHand) admit(args ...string) (id string) {
	n.t.Helper()
	return n.untilProposed(func() []string { return append([]string{"roster", "admit", n.server()}, args...) })
}

func (n *byHand) untilProposed(command func() []string) (id string) {
	n.t.Helper()
	eventually(n.t, func() error {
		out, all, err := n.try(command()...)
		if id = strings.TrimSpace(out); err != nil {
			return fmt.Errorf("%w: %s", err, all)
		}
		return nil
	})
	return id
}

func (n *byHand) awaitGeneration(generation int) {
	n.t.Helper()
	for _, server := range n.servers {
		awaitText(n.t, fmt.Sprintf("\ngeneration %d\n", generation), func() string { return fetch(server + "/roster") })
	}
}

func TestOperatorsAreToldAndTheirApprovalsKept(t *testing.T) {
	t.Parallel()
	n := setUp(t, "ab", 3, "ann", "bob", "cat", "dan")
	n.awaitNewestVersion()
	first := n.propose("--remove", "dan", "--threshold", "2")
	n.copy(n.path("roster.next"), n.path("roster.first"))
	n.awaitProposal(first, deputy.Wanted, "ann", "bob", "cat", "dan")
	n.refused("it removes dan; needs 2 of 3 signatures (now 3 of 4)", "status", "--server", n.hosts["ann"].url())
	awaitText(t, "halden_witness_approval_wanted 1", func() string { return fetch(n.hosts["ann"].url() + "/metrics") })
	awaitText(t, `your approval is wanted: read \"halden roster proposal\"" generation=2 id="`+first, n.hosts["ann"].log)

	n.approve(first, "ann", "bob")
	n.halden("roster", "object", first, n.as("dan"))
	n.awaitProposal(first, deputy.ApprovedByHand, "ann", "bob")
	n.awaitProposal(first, deputy.Objected, "dan")
	awaitText(t, "halden_witness_approval_wanted 0", func() string { return fetch(n.hosts["ann"].url() + "/metrics") })

	t.Log("an amendment")
	n.save("roster.next", "roster", "next", "roster.now", "--threshold", "4")
	n.await("The 2 approvals of "+first+" do not count for this roster", "roster", "propose", "roster.next", n.server())
	n.awaitProposal(strings.TrimSpace(n.halden("roster", "propose", "roster.next", n.server())), deputy.Wanted, "ann", "dan")
	n.await(first+"  approved by 2, no longer proposed", "roster", "approvals", n.server())
	n.await("ann\nbob\n", "roster", "approvals", first, n.server())

	n.halden("roster", "propose", "roster.first", n.server())
	n.approve(first, "cat")
	n.awaitGeneration(2)
	n.await("ann\nbob\ncat\n", "roster", "approvals", first, n.server())
	eventually(t, func() error {
		if s, err := n.hosts["ann"].status(); err != nil || s.Proposal != nil {
			return fmt.Errorf("after the handover: %+v, %v", s.Proposal, err)
		}
		return nil
	})
}

func numbered(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("w", i))
	}
	return names
}

func TestStandingConsentCoversOnlyWhatItShould(t *testing.T) {
	t.Parallel()
	all := numbered(10)
	n := setUp(t, "a", 7, all...)
	n.apply("w1", "w2")
	n.refused("another id", "roster", "consent", "x", n.as("w0"), n.server())
	n.refused("could read a password", "roster", "consent", "x", n.as("w0"), "--server=https://user:secret@nic.example")
	n.review("1s", all[:6]...)
	n.review("1h", "w6")

	t.Log("six consent at once, one later, and three not at all")
	n.join("new1")
	id := n.admit("new1", "--remove", "w9")
	n.awaitProposal(id, deputy.ApprovedByConsent, all[:6]...)
	n.awaitProposal(id, deputy.Wanted, "w7")
	n.awaitProposal(id, deputy.Waiting, "w6")
	n.awaitStatus("w6", "standing consent approves it in")
	n.await("approved by 6 operators (it takes 7)", "roster", "proposal", n.server())
	n.halden("roster", "object", n.as("w6"))
	n.awaitStatus("w6", "is wanted, since you have objected")
	n.review("1s", "w6")
	n.awaitGeneration(2)

	t.Log("a second stranger is one too many, whatever takes office by hand")
	n.join("new2")
	id = n.admit("new2", "--remove", "w8")
	n.awaitProposal(id, deputy.Wanted, all[:7]...)
	n.awaitStatus("w0", "2 of its witnesses are new since your review, and consent covers 1")
	n.approve(id, "w0")

	t.Log("new keys are no strangers, but w0 has approved another roster")
	for _, name := range []string{"w1", "w2"} {
		n.halden("keygen", "next", n.as(name))
		n.restart(name)
	}
	id = n.admit("w1", "w2", "--replace")
	n.awaitProposal(id, deputy.ApprovedByConsent, all[1:7]...)
	n.awaitStatus("w0", "suspended: you have approved another roster by hand")
	n.await("approved by 6 operators (it takes 7)", "roster", "proposal", n.server())
	if shown := n.review("1s", "w0"); !strings.Contains(shown, "roster 2 adds new1; removes w9") {
		t.Errorf("the review shows:\n%s", shown)
	}
	n.approve(id, "w0")
	n.awaitGeneration(3)
	n.awaitSigning("w1", "w2")
}

var weeks = flag.Int("weeks", 4, "how many weekly changes of the roster to play; a year is 52")

// Each half of the time begins with a review. In between, the registry proposes, and no operator in office runs a command.
func TestTheRosterChangesEveryWeekWithTwoReviews(t *testing.T) {
	t.Parallel()
	// Each half brings as many newcomers as consent covers. In the other weeks, a witness leaves or comes back.
	half := *weeks / 2
	newcomers := max(1, half/4)
	size := 10 * newcomers
	mayLeave := newcomers > 1
	if mayLeave {
		size += 10 // whose margin is for the one that is away
	}
	listed := numbered(size)
	n := setUp(t, "abc", config.DefaultThreshold(size), listed...)
	finish, began := n.load(), time.Now()
	n.apply(listed...)
	away := ""
	for week := range 2 * half {
		if week%half == 0 {
			n.review("1s", listed...)
		}
		var args []string
		switch left := half - week%half; {
		case left <= newcomers:
			name := fmt.Sprint("new", week)
			n.join(name)
			args = []string{name, "--remove", listed[0]}
			listed = append(listed[1:], name)
		case away != "":
			args, listed, away = []string{away}, append(listed, away), ""
		case !mayLeave || left == newcomers+1:
			args = []string{"--threshold", fmt.Sprint(config.DefaultThreshold(len(listed)))}
		default:
			away, listed = listed[0], listed[1:]
			args = []string{"--remove", away}
		}
		n.admit(args...)
		n.awaitGeneration(week + 2)
	}
	n.awaitSigning(listed...)
	finish()
	t.Logf("%d handovers among %d witnesses took %v", 2*half, size, time.Since(began).Round(time.Second))
}

// serveDomains stands in for the web servers of some domains, which serve what is in lines. It returns
// the environment in which halden reaches them.
func serveDomains(t *testing.T, lines *sync.Map, names ...string) []string {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	der := must(x509.CreateCertificate(rand.Reader, template, template, public, private))
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		line, _ := lines.Load(r.Host)
		fmt.Fprint(w, line)
	}))
	web.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	web.StartTLS()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		up := must(net.Dial("tcp", web.Listener.Addr().String()))
		defer up.Close()
		down, _, _ := http.NewResponseController(w).Hijack()
		defer down.Close()
		fmt.Fprint(down, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(up, down)
		io.Copy(down, up)
	}))
	t.Cleanup(web.Close)
	t.Cleanup(proxy.Close)
	roots := write(t, filepath.Join(t.TempDir(), "roots"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	return []string{"HTTPS_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy=", "SSL_CERT_FILE=" + roots}
}

func TestTheRegistrySeesWhoAppliesAndWhoIsUnhealthy(t *testing.T) {
	t.Parallel()
	n := setUp(t, "ab", 2, "ann", "bob", "cat")
	var vouches sync.Map
	n.env = serveDomains(t, &vouches, "good.example", "fake.example", "off.example", "far.example")
	n.apply("ann", "bob")
	n.refused("one line of printable text", "witness", "apply", n.as("cat"), n.server(), "--contact", "a\x1b[2J", "--organisation", "o", "--hoster", "h")
	for _, name := range []string{"good.example", "fake.example", "off.example"} {
		n.keygen(name)
		n.copy(n.path("roster"), n.hosts[name].dir)
		n.apply(name)
		vouches.Store(name, string(must(os.ReadFile(n.path(name+".line")))))
	}
	vouches.Store("fake.example", string(must(os.ReadFile(n.path("ann.line")))))
	n.start("good.example")
	n.start("fake.example")

	// far.example is vouched for in another log, and joins this one as its second.
	far := n.place("far.example", "witness")
	root := t.TempDir()
	vouches.Store("far.example", n.halden("setup", "witness", "far.example", "--root", root, "--country", "NL", "--address", "192.0.2.1:7400", "--authorities", "192.0.2.2:7400"))
	id := must(config.ReadRoster(n.path("roster"))).ID().String()
	n.halden("setup", "witness", "--root", root, "--instance", "two", "--address", far.address, "--http", far.http, n.server(), "--roster-id", id,
		"--contact", "noc@far.example", "--organisation", "Far", "--hoster", "own")
	far.dir = filepath.Join(root, "var/lib/halden/witness@two")
	n.start("far.example")

	applicants := func(server string) string {
		var all []registrar.Applicant
		out, said, _ := n.try("roster", "applications", "--json", "--server", server)
		json.Unmarshal([]byte(out), &all)
		for _, a := range all {
			said += fmt.Sprintf("%s %v %v %v; ", a.Name, a.Vouched, a.Running, a.CaughtUp)
		}
		return said
	}
	for _, server := range n.servers { // only one has had each application
		awaitText(t, "fake.example false true false; far.example true true false; good.example true true false; off.example true false false; ", func() string { return applicants(server) })
	}
	n.await(`The <b>good.example</b> "Co"  $(own)  noc@good.example`, "roster", "applications", n.server())
	if public := fetch(n.servers[0]+"/applications") + fetch(n.servers[0]+"/ailments") + fetch(n.servers[0]+"/endorsements"); strings.Contains(public, "noc@") {
		t.Errorf("anyone can read %s", public)
	}
	n.refused("vouches for another line", "roster", "admit", "fake.example", n.server())
	n.refused("does not run", "roster", "admit", "off.example", n.server())
	n.refused("does not run", "roster", "admit", "good.example,off.example", n.server())

	id = n.admit("--all", "--threshold", "4")
	n.refused("another roster is proposed", "roster", "admit", "good.example", "--threshold", "3", n.server())
	awaitText(t, "far.example true true true; good.example true true true; off", func() string { return applicants(n.servers[1]) })
	n.await("+ far.example (NL): its domain vouches for it, by HTTPS, through another of its keys\n", "roster", "proposal", n.server())
	n.approve(id, "ann", "bob")
	n.awaitGeneration(2)
	n.awaitSigning("good.example", "far.example")

	t.Log("two stop, which stops the log; later a replica loses its disk")
	n.hosts["bob"].stop(syscall.SIGKILL)
	n.hosts["cat"].stop(syscall.SIGKILL)
	for _, server := range n.servers {
		eventually(t, func() error {
			var all []registrar.Patient
			out, said, _ := n.try("roster", "health", "--json", "--server", server)
			json.Unmarshal([]byte(out), &all)
			if len(all) != 2 || all[0].Contact != "noc@bob" || all[1].Witness != "cat" || slices.ContainsFunc(all, func(p registrar.Patient) bool { return !strings.Contains(p.Why, "silent") }) {
				return fmt.Errorf("%s says %s", server, said)
			}
			return nil
		})
	}
	n.start("cat")
	n.awaitSigning("cat")
	n.stop("b")
	n.check(os.RemoveAll(n.hosts["b"].path("data")))
	n.start("b")
	n.await("noc@bob", "roster", "health", "--server", n.servers[1])
}

// F5014.
func TestCancellingAProposedClosingWithdrawsIt(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	id := n.untilProposed(func() []string { return []string{"roster", "close", "2099-01-01", n.server()} })
	n.halden("roster", "approve", id, "--close-the-log", n.as("ann"), n.server())
	n.untilProposed(func() []string { return []string{"roster", "close", "--cancel", n.server()} })
	n.refused("no roster is proposed", "roster", "approve", id, "--close-the-log", n.as("bob"), n.server())
}

// F5017. It first applies once it is out of office, so the replica has never seen its application listed.
func TestAdmitAllLeavesOutADroppedFounder(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat.example")
	var vouches sync.Map
	n.env = serveDomains(t, &vouches, "cat.example")
	vouches.Store("cat.example", string(must(os.ReadFile(n.path("cat.example.line")))))
	n.approve(n.admit("--remove", "cat.example", "--threshold", "2"), "ann", "bob")
	n.awaitGeneration(2)
	n.apply("cat.example")
	n.await("Applications: 1.", "roster", "applications", n.server())
	n.await(`"kind":"former"`, "roster", "applications", "--json", n.server())
	n.await(`"running":true`, "roster", "applications", "--json", n.server())
	n.await("would change nothing", "roster", "admit", "--all", n.server())
}

func TestALogClosesOnlyWithConsentByHand(t *testing.T) {
	need(t, "dig")
	t.Parallel()
	all := numbered(10)
	n := setUp(t, "a", 7, all...)
	n.review("1s", all...)
	address, status, data := testport.Free(), testport.Free(), t.TempDir()
	argv := []string{"halden", "resolver", "--roster", n.path("roster"), "--data", data, "--listen", address, "--http", status, n.server()}
	resolver := start(t, argv...)
	closeAt := func(in time.Duration, flags ...string) []string {
		return append([]string{"roster", "close", time.Now().Add(in).Format(time.RFC3339), n.server()}, flags...)
	}
	closeSoon := func() string { // on a slow machine the date may pass before the command has looked at it
		return n.untilProposed(func() []string { return closeAt(5*time.Second, "--short-notice", "--replace") })
	}
	n.refused("under two weeks", closeAt(time.Hour)...)
	n.refused("has passed", closeAt(-time.Hour, "--short-notice")...)

	t.Log("a date passes, and the operators have not approved")
	id := closeSoon()
	n.awaitProposal(id, deputy.Wanted, all...)
	n.awaitStatus("w0", "it CLOSES THE LOG at")
	n.await("which has passed", "roster", "approve", id, n.as("w0"), n.server())
	awaitText(t, "status: NOERROR", func() string { return dig(address, ".", "SOA") })

	t.Log("they approve a date, and then take it back")
	command := closeAt(30*24*time.Hour, "--replace")
	id = n.untilProposed(func() []string { return command })
	n.await(id, command...)
	n.refused("add --close-the-log", "roster", "approve", id, n.as("w0"), n.server())
	agree := func(id string, names ...string) {
		for _, name := range names {
			n.halden("roster", "approve", id, "--close-the-log", n.as(name), n.server())
		}
	}
	agree(id, all[:7]...)
	awaitText(t, "the registry is closing its log", resolver.log)
	n.await("10 of 10 witnesses are healthy, and the log needs 8", "roster", "health", n.server())
	n.approve(strings.TrimSpace(n.halden("roster", "close", "--cancel", n.server())), all[:8]...)
	awaitText(t, "no longer to close", resolver.log)
	n.await("10 of 10 witnesses are healthy, and the log needs 7", "roster", "health", n.server())

	t.Log("it closes, and stops")
	// The command would refuse an approval that a slow machine sends after the date.
	present := must(cosign.ParseRoster([]byte(fetch(n.servers[0] + "/roster"))))
	id = closeSoon()
	for _, name := range all[:7] {
		approval := must(config.ReadWitnessKey(n.hosts[name].path("witness.key"))).Signing.Sign(cosign.ApprovalMessage(present.ID(), must(tlog.ParseHash(id))))
		n.check((&writeapi.Client{Servers: n.servers}).Approve(t.Context(), name, approval))
	}
	awaitText(t, "CLOSED", func() string { return fetch("http://" + status + "/readyz") })
	// The resolver may know of the handover before w0 has any statement of the closing roster.
	n.await("the registry closed its log at", "lookup", "halden.", "--roster", "roster", "--max-age", "1ms", "--server", n.hosts["w0"].url())
	n.stop("a")
	n.await("the registry closed its log at", "lookup", "halden.", "--roster", "roster", "--max-age", "1s", "--server", n.hosts["w0"].url())
	n.stop(all...)
	resolver.stop(syscall.SIGKILL)
	start(t, argv...)
	awaitText(t, "CLOSED", func() string { return fetch("http://" + status + "/readyz") })
	awaitText(t, "EDE: 20", func() string { return dig(address, ".", "SOA") })
}
