package alert

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// recording returns a channel that notes the summaries that it takes, which are all but the refused.
func recording(name string, taken *[]string, refused ...string) Channel {
	return Channel{name, func(_ context.Context, a *saved) error {
		if slices.Contains(refused, a.Summary) {
			return errors.New("refused")
		}
		*taken = append(*taken, a.Summary)
		return nil
	}}
}

func TestAnAlertWaitsForEachChannelAcrossRuns(t *testing.T) {
	folder := t.TempDir()
	var exec, post []string
	testnet.Must(0, testnet.Must(Open(folder, recording("exec", &exec), recording("post", &post))).Add(New(Change, "1", "one"), nil))
	if testnet.Must(Open(folder, recording("exec", &exec), recording("post", &post, "one"))).Flush(t.Context()) == nil {
		t.Error("a failed delivery passes for one")
	}
	for range 2 {
		testnet.Must(0, testnet.Must(Open(folder, recording("exec", &exec), recording("post", &post))).Flush(t.Context()))
	}
	if got := fmt.Sprint(exec, post); got != "[one] [one]" {
		t.Error(got)
	}
}

func TestNoAlertIsLostWithItsChannelOrItsFile(t *testing.T) {
	folder, damaged := t.TempDir(), New(Change, "2", "two")
	var taken []string
	o := testnet.Must(Open(folder, recording("post", nil)))
	testnet.Must(0, errors.Join(o.Add(New(Change, "1", "one"), nil), o.Add(damaged, nil), os.Truncate(filepath.Join(folder, "alerts", damaged.ID+".json"), 9)))
	testnet.Must(0, testnet.Must(Open(folder, recording("exec", &taken))).Flush(t.Context()))
	if slices.Sort(taken); len(taken) != 2 || !strings.Contains(taken[0], damaged.ID+" was damaged") || taken[1] != "one" {
		t.Error(taken)
	}
}

func TestAnAlertThatIsRefusedHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var taken []string
		o := testnet.Must(Open(t.TempDir(), recording("post", &taken, "one")))
		tries := 0
		go o.Run(t.Context(), func(error) { tries++ })
		testnet.Must(0, o.Add(New(Change, "1", "one"), nil))
		time.Sleep(time.Hour)
		testnet.Must(0, o.Add(New(Change, "2", "two"), nil))
		synctest.Wait()
		if count, _ := o.Waiting(); count != 1 || fmt.Sprint(taken) != "[two]" || tries < 60 || tries > 70 {
			t.Errorf("%d wait, after %d tries; %v are taken", count, tries, taken)
		}
	})
}

func TestARedirectIsNoDeliveryAndTheURLStaysSecret(t *testing.T) {
	server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/login" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}))
	for _, url := range []string{server + "/secret", "http://127.0.0.1:1/secret"} {
		err := testnet.Must(Post(url)).send(t.Context(), &saved{json: []byte("{}")})
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Error(err)
		}
	}
}

func TestRecordsStayText(t *testing.T) {
	const edit = "add a\\@b.test. TXT \"<!channel> @all ``` $(touch x) \\\\@ &\""
	a := New(Change, "1", edit)
	inChat := strings.Trim(a.Text, "`\n")
	read := func(line string) string { return fmt.Sprint(testnet.Must(zone.ParseEdits(strings.NewReader(line)))) }
	if strings.ContainsAny(inChat, "<>@`&") || read(inChat) != read(edit) {
		t.Errorf("a chat gets %s", a.Text)
	}
	if got := New(Failing, "", "a\x1b[2Jb\rc").Summary; got != "a?[2Jb?c" {
		t.Errorf("a terminal gets %q", got)
	}

	t.Chdir(t.TempDir())
	t.Setenv(PostVariable, "secret")
	testnet.Must(0, os.WriteFile("page", []byte("#!/bin/sh\n{ printenv HALDEN_SUMMARY HALDEN_POST; cat; } >got\n"), 0o755))
	testnet.Must(0, testnet.Must(Program("./page")).send(t.Context(), &saved{Alert: *a}))
	if got := string(testnet.Must(os.ReadFile("got"))); got != edit+"\n"+edit+"\n" {
		t.Errorf("a program gets %s", got)
	}
}

func TestAProgramThatHangsLeavesNoProcessBehind(t *testing.T) {
	folder := t.TempDir()
	script, pipe := filepath.Join(folder, "hook"), filepath.Join(folder, "pipe")
	testnet.Must(0, errors.Join(syscall.Mkfifo(pipe, 0o600), os.WriteFile(script, []byte("#!/bin/sh\n(echo; exec sleep 90) >\"${0%/*}/pipe\" 2>&1 &\nwait\n"), 0o700)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go testnet.Must(Program(script)).send(ctx, new(saved))
	child := testnet.Must(os.Open(pipe))
	defer child.Close()
	testnet.Must(child.Read(make([]byte, 1)))
	cancel()
	child.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(child); err != nil {
		t.Errorf("the script's child lives on: %v", err)
	}
}
