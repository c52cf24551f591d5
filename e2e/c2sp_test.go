package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testport"
)

// Two archives share a stock witness, and one also asks a witness that talks nonsense and one that hangs.
func TestAPolicyCanDemandAStockC2SPWitness(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t, "litewitness", "witnessctl", "ssh-agent", "ssh-add", "ssh-keygen")
	dir := must(os.MkdirTemp("", "c2sp")) // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	run := func(argv ...string) string {
		out, err := output(argv...)
		if err != nil {
			t.Fatalf("%s: %v\n%s", argv, err, out)
		}
		return out
	}
	n, address := startNetwork(t), testport.Free()
	run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", dir+"/key")
	start(t, "ssh-agent", "-D", "-a", dir+"/agent")
	eventually(t, func() error {
		_, err := output("env", "SSH_AUTH_SOCK="+dir+"/agent", "ssh-add", dir+"/key")
		return err
	})
	litewitness := []string{"litewitness", "-name", "witness.example", "-db", dir + "/db", "-ssh-agent", dir + "/agent", "-listen", address,
		"-key", strings.Fields(run("ssh-keygen", "-l", "-f", dir+"/key"))[1]}
	witness := start(t, litewitness...)
	awaitText(t, "listening", witness.log)
	key := regexp.MustCompile(`vkey="?([^"\s]+)`).FindStringSubmatch(witness.log())[1]

	nonsense := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "<html>") }))
	hanging := testlog.Serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	var archives []string
	var last *process
	for _, others := range []string{"", "," + hanging + "," + nonsense} {
		listen := testport.Free()
		archives = append(archives, "http://"+listen)
		last = start(t, "halden", "archive", "--roster", n.roster(), "--server", strings.Join(n.urls("authority"), ","), "--data", t.TempDir(),
			"--http", listen, "--c2sp-witness", "http://"+address+others)
	}
	roster := must(cosign.ParseRoster(must(os.ReadFile(n.roster()))))
	awaitText(t, "must add the log "+roster.Origin+", with the key "+roster.Authority, last.log)
	witness.stop(syscall.SIGINT) // or its database may be locked
	run("witnessctl", "add-log", "-db", dir+"/db", "-origin", roster.Origin)
	run("witnessctl", "add-key", "-db", dir+"/db", "-origin", roster.Origin, "-key", roster.Authority)
	witness = start(t, litewitness...)

	policy := write(t, dir+"/policy", fmt.Sprintf("begin\nwitness stock %s\nquorum stock\nend\n", key))
	lookup := func(name, server string) func() string {
		return func() string {
			out, _ := output("halden", "lookup", name, "--roster", n.roster(), "--server", server, "--policy", policy, "--state", dir+"/state", "--save", dir+"/proof")
			return out
		}
	}
	n.submit("--wait", "add first. TXT cosigned")
	for _, archive := range archives {
		awaitText(t, `"cosigned"`, lookup("first.", archive))
		run("halden", "verify", "--roster", n.roster(), "--policy", policy, dir+"/proof")
	}
	stored := must(client.New(client.Config{Roster: roster, Servers: archives, Store: client.Folder(dir + "/state")})).Mark()
	if err := must(cosign.ParsePolicy(must(os.ReadFile(policy)))).Check(stored); err != nil {
		t.Error("after a restart:", err)
	}
	run("halden", "follow", "--count", "3", "--roster", n.roster(), "--server", n.urls("authority")[0]+","+archives[0], "--policy", policy)

	t.Log("while the witness is away, only those who demand it wait")
	witness.stop(syscall.SIGINT)
	n.submit("--wait", "add second. TXT cosigned")
	awaitText(t, "asks for a cosignature of stock", lookup("second.", archives[1]))
	awaitText(t, `"cosigned"`, func() string {
		out, _ := output("halden", "lookup", "second.", "--roster", n.roster(), "--server", archives[1], "--policy", write(t, dir+"/plain", "begin\nsigners 3\nend\n"))
		return out
	})
	start(t, litewitness...)
	awaitText(t, `"cosigned"`, lookup("second.", archives[1]))
}
