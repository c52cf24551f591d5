package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

func TestAHeldBackVersionIsAcceptedByItsSerial(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc")
	t.Parallel()
	n, address, secret := startNetwork(t), testport.Free(), base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	listen := []string{testport.Free(), testport.Free(), testport.Free()}
	_, _, reload := startKnotPrimary(t, address, secret, listen, exampleWith(2, "first. TXT whole"))
	replicas := n.followPrimary(address, listen, secret, secret, secret)
	n.awaitAtEachReplica("first.", "whole")
	accept := func(args ...string) string {
		out, _ := onceCurrent(func() (string, error) {
			return output(append([]string{"halden", "primary", "accept", "--config", filepath.Join(n.dir, "authority-0/authority.toml"),
				"--token-file", filepath.Join(n.dir, "token"), "--server", strings.Join(n.urls("authority"), ",")}, args...)...)
		})
		return out
	}
	withoutDelegations := func(serial int, more string) string {
		return strings.SplitAfter(exampleWith(serial, ""), "cosigned\"\n")[0] + more
	}

	reload(withoutDelegations(4, ""))
	awaitText(t, "removes 8 of the 8 delegations", func() string { return replicas[0].log() + replicas[1].log() + replicas[2].log() })
	for want, args := range map[string][]string{
		"the primary has serial 4, and not 3": {"3"},
		"the primary has serial 4, and not 5": {"5", "--or-later"},
		"removes 8 of the 8 delegations":      {"4", "--dry-run"},
	} {
		if out := accept(args...); !strings.Contains(out, want) || !strings.Contains(n.lookup("."), " 2 1800 ") {
			t.Errorf("%v should say %q, and publish nothing:\n%s", args, want, out)
		}
	}
	if out := accept("4"); !strings.Contains(out, "with serial 4 is published in statement") {
		t.Fatal(out)
	}
	reload(withoutDelegations(5, "behind. TXT takedown\n"))
	n.awaitAtEachReplica("behind.", "takedown")

	// F5079, F5080: an edit takes the next serial, and the next version is refused for what only the leader's gate remembers.
	var delegations []string
	for i := range 8 {
		delegations = append(delegations, fmt.Sprintf("d%d. NS ns.example.\n", i))
	}
	reload(withoutDelegations(6, strings.Join(delegations, "")+"sixth. TXT whole\n"))
	n.awaitAtEachReplica("sixth.", "whole")
	n.submit("--force", "remove d0.")
	n.submit("remove d1.", "remove d2.", "remove d3.")
	reload(withoutDelegations(7, "seventh. TXT purged\n"))
	awaitText(t, "average of the last hour", func() string { return accept("7", "--dry-run") })
	awaitText(t, "with serial 7 is published", func() string { return accept("7") })
	n.awaitAtEachReplica("seventh.", "purged")
	n.awaitAtEachReplica(".", " 9 1800 ")
	reload(withoutDelegations(8, "eighth. TXT follows\n"))
	n.awaitAtEachReplica("eighth.", "follows")
}

func TestTheZoneIsExportedAsItWasAcrossAHandover(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	export := func(at string) []string { return []string{"export", "--at", at, "--roster", "roster", n.server()} }
	var dates []string
	for i := range 3 {
		n.halden("submit", "--token-file", "token", n.server(), fmt.Sprintf("replace past. TXT version%d", i))
		n.awaitSigning("ann")
		dates = append(dates, time.Now().Format(time.RFC3339Nano))
		// The statement after this one is stamped after that date.
		n.awaitSigning("ann")
		if i == 0 {
			n.handOver([]string{"ann", "bob"}, "--threshold", "3")
		}
	}
	for i, date := range dates {
		if zone := n.halden(export(date)...); !strings.Contains(zone, fmt.Sprint("version", i)) || strings.Count(zone, "\npast. ") != 1 {
			t.Errorf("the zone of %s is:\n%s", date, zone)
		}
	}
	n.refused("the log began after that date", export("2020-01-01")...)
	n.refused("--at takes a day", export("")...)
}

func TestOrdersAreLoggedByTheirAdministrator(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	n.awaitNewestVersion()
	n.halden("token", "add", "carol", "--admin", n.server())
	asCarol := func(args ...string) []string { return append(args, n.server(), "--token-file", "carol.token") }
	n.halden(asCarol("token", "add", "signer")...)
	n.refused("only the main token can add", asCarol("token", "add", "dave", "--admin")...)
	n.refused("can only submit changes", "roster", "withdraw", n.server(), "--token-file", "signer.token")
	n.await("carol   the whole zone; it may give orders", asCarol("token", "list")...)

	n.save("roster.next", "roster", "next", "roster", "--threshold", "3")
	id := strings.TrimSpace(n.halden(asCarol("roster", "propose", "roster.next")...))
	for _, line := range []string{
		`msg="a token is to be added" token=(main) `,
		`msg="a token is to be added" token=carol `,
		`msg="a roster is to be proposed" token=carol `,
		`generation=2 id="` + id,
		`msg="an operator's request has succeeded" token=carol `,
		`msg="an operator's request has not succeeded" token=carol `,
	} {
		awaitText(t, line, n.hosts["a"].log)
	}

	t.Log("an order whose body is held back until its token is revoked")
	body, rest := io.Pipe()
	order := must(http.NewRequest("POST", n.servers[0]+"/tokens", body))
	text := `{"name": "late", "sha256": "` + base64.StdEncoding.EncodeToString([]byte(strings.Repeat("x", 32))) + `"}`
	order.ContentLength = int64(len(text))
	order.Header.Set("Authorization", "Bearer "+strings.TrimSpace(adapt(t, n.path("carol.token"))))
	clock := must(http.Get(n.servers[0] + "/time"))
	clock.Body.Close()
	order.Header.Set("Halden-Sent", clock.Header.Get("Halden-Time"))
	before := strings.Count(n.hosts["a"].log(), `msg="an operator's request" token=carol`)
	answer := make(chan string, 1)
	go func() {
		response, err := http.DefaultClient.Do(order)
		if err != nil {
			answer <- err.Error()
			return
		}
		defer response.Body.Close()
		answer <- string(must(io.ReadAll(response.Body)))
	}()
	io.WriteString(rest, text[:1])
	awaitText(t, fmt.Sprint(before+1), func() string {
		return fmt.Sprint(strings.Count(n.hosts["a"].log(), `msg="an operator's request" token=carol`))
	})
	n.halden("token", "revoke", "carol", n.server())
	io.WriteString(rest, text[1:])
	rest.Close()
	if said := <-answer; !strings.Contains(said, "a change to the token") || strings.Contains(n.halden("token", "list", n.server()), "late") {
		t.Errorf("it gets: %s", said)
	}
}
