package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

const alerts = "../deploy/prometheus/alerts.yml"

func fetch(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestAlertRules(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t, "promtool")
	stories := "../deploy/prometheus/alerts_test.yml"
	for _, argv := range [][]string{{"promtool", "check", "rules", alerts}, {"promtool", "test", "rules", stories}} {
		if out, err := output(argv...); err != nil {
			t.Errorf("%s: %v\n%s", strings.Join(argv, " "), err, out)
		}
	}
	for _, rule := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(alerts))), -1) {
		if !strings.Contains(string(must(os.ReadFile(stories))), `"`+rule[1]+`"`) {
			t.Errorf("%s never fires in %s", rule[1], stories)
		}
	}
}

// scrape returns the metrics of every node, once one of them leads.
func (n *network) scrape() (pages []string) {
	awaitText(n.t, "halden_authority_leading 1", func() string {
		pages = nil
		for _, node := range n.nodes {
			pages = append(pages, fetch(node.URL+"/metrics"))
		}
		return strings.Join(pages, "")
	})
	return pages
}

func TestMetricsAreWellFormed(t *testing.T) {
	t.Parallel()
	need(t, "promtool")
	for _, page := range startNetwork(t).scrape() {
		// promtool reads only its standard input.
		if out, err := output("sh", "-c", `promtool check metrics <"$0"`, write(t, filepath.Join(t.TempDir(), "metrics"), page)); err != nil {
			t.Errorf("%v: %s\n%s", err, out, page)
		}
	}
}

// A rule on a metric that does not exist is valid, and silent for ever.
func TestRulesAndGuideNameRealMetrics(t *testing.T) {
	t.Parallel()
	need(t)
	scraped := strings.Join(startNetwork(t).scrape(), "")
	selector := regexp.MustCompile(`(halden_\w+)(?:\{(\w+)=~?"([^"]+)"\})?`)
	for _, path := range []string{alerts, "../docs/monitoring.md"} {
		for _, m := range selector.FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			name, label, values := m[1], m[2], strings.Split(m[3], "|")
			if label == "" && !regexp.MustCompile(`(?m)^(# TYPE )?`+name+`[ {]`).MatchString(scraped) {
				t.Errorf("%s names %s, which no node serves", path, name)
			}
			for _, value := range values {
				if series := name + "{" + label + `="` + strings.TrimSuffix(value, ".0") + `"}`; label != "" && !strings.Contains(scraped, series) {
					t.Errorf("%s names %s, which no node serves", path, series)
				}
			}
		}
	}
}

func TestAnOutageCanBeSeen(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t)
	n := startNetwork(t)
	status := func(url string) func() string {
		return func() string {
			out, err := output("halden", "status", "--server", url)
			if (err == nil) != strings.Contains(out, "All is well.") {
				t.Errorf("the exit status (%v) contradicts:\n%s", err, out)
			}
			return out
		}
	}
	onEveryReplica := func(path, want string) {
		t.Helper()
		for _, url := range n.urls("authority") {
			awaitText(t, want, func() string { return fetch(url + path) })
		}
	}
	for _, node := range n.nodes {
		awaitText(t, "All is well.", status(node.URL))
		awaitText(t, "ok", func() string { return fetch(node.URL + "/healthz") })
		awaitText(t, "ok", func() string { return fetch(node.URL + "/readyz") })
	}
	awaitText(t, fmt.Sprintf(", protocol %d: 4\n  witness-0\n", wire.Version), func() string {
		out, _ := output("halden", "status", "--releases", "--server", n.nodes[0].URL)
		return out
	})
	onEveryReplica("/", "<title>Halden</title>")
	onEveryReplica("/page/live", `"leading":true`)
	awaitText(t, "halden_authority_margin 1\n", func() string { return strings.Join(n.scrape(), "") })

	// Three of the four must sign.
	witnesses := n.nodes[len(n.nodes)-4:]
	awaitText(t, `"good">Signing`, func() string { return fetch(witnesses[0].URL + "/") })
	for _, w := range witnesses[2:] {
		if err := syscall.Kill(w.Pid, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	onEveryReplica("/page/live", `"states":"ssaa"`)
	awaitText(t, "halden_authority_margin -1\n", func() string { return strings.Join(n.scrape(), "") })
	for _, page := range n.scrape() {
		if strings.Contains(page, "halden_authority_leading 0\n") && strings.Contains(page, "halden_authority_margin") {
			t.Error("a standby gives a margin, which can be a minute old")
		}
	}
	awaitText(t, "has waited", status(n.nodes[0].URL))
	awaitText(t, "halden_witness_pending_alarm 1", func() string { return fetch(witnesses[0].URL + "/metrics") })
	awaitText(t, "has had no certificate", status(witnesses[0].URL))
	awaitText(t, "has had no certificate", func() string { return fetch(witnesses[0].URL + "/") })
	awaitText(t, "Too few witnesses are left: 2 of the 4", n.log)
	awaitText(t, "connection refused", status(witnesses[3].URL))
}

func TestARunningWitnessDeniesNoStatementInAnOutage(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	n.awaitSigning("ann")
	n.stop("a")
	awaitText(t, "no news of the log", func() string { return fetch(n.hosts["ann"].url() + "/statement/1000000") })
}
