package resolver

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
)

// mirrored returns a log whose statement 1 meets the policy of a resolver with a mirror.
func mirrored(t *testing.T) (*testlog.Log, Config) {
	l := newLog()
	l.Close(0, 4)
	config := configFor(t, l, l.Serve(t))
	config.Policy, config.Mirror = must(cosign.ParsePolicy([]byte("quorum w3\n"))), t.TempDir()
	return l, config
}

// startAfterAChange changes the zone without the witness that the policy names, and returns what a resolver then starts with.
func startAfterAChange(t *testing.T, l *testlog.Log, config Config) *version {
	l.Publish("add unmet. TXT x", "advance .")
	l.Close(0, 3)
	r := must(Open(config))
	defer r.folder.Close()
	defer r.mirror.close()
	defer r.port.Close()
	f := newFollower(r)
	must(0, f.regain(t.Context()))
	if err := f.jump(t.Context(), true); !errors.Is(err, cosign.ErrPolicy) {
		t.Fatal(err)
	}
	return r.serving()
}

func TestWithAMirrorItServesAfterAStartThoughTheZoneHasChanged(t *testing.T) {
	for _, end := range []string{"stopped", "killed"} {
		t.Run(end, func(t *testing.T) {
			l, config := mirrored(t)
			r := run(t, config)
			r.reaches(1)
			r.stores()
			l.Publish("remove a.", "advance .")
			l.Close(0, 4)
			if r.reaches(2); end == "killed" {
				config.Data = r.crash()
			}
			r.stop()
			if v := startAfterAChange(t, l, config); v == nil || v.Number != 2 {
				t.Errorf("it serves %v", v)
			}
		})
	}
}

func TestAMirrorDoesNotVouchForAnOldDisk(t *testing.T) {
	for _, state := range []string{"sound", "takes no write", "lost"} {
		t.Run(state, func(t *testing.T) {
			l, config := mirrored(t)
			r := run(t, config)
			r.reaches(1)
			r.stop()
			backup := oldDiskCopy(t, config.Data)
			if own := must(filepath.Glob(config.Mirror + "/*"))[0]; state == "takes no write" {
				must(0, os.MkdirAll(filepath.Join(own, mirrorFile+".new", "in the way"), 0o700))
			}
			l.Publish("remove a.", "advance .")
			l.Close(0, 4)
			r = run(t, config)
			r.reaches(2)
			r.stop()
			if config.Data = backup; state == "lost" {
				config.Mirror = t.TempDir()
			}
			if v := startAfterAChange(t, l, config); v != nil {
				t.Errorf("it had served statement 2, and now serves %d", v.Number)
			}
		})
	}
}

// F2824: for BIND, a light resolver listens at another address than the whole copy did.
func TestAResolverAtAnotherAddressClearsTheMirrorOfOneThatHasStopped(t *testing.T) {
	for _, second := range []string{"light", "whole", "beside it"} {
		t.Run(second, func(t *testing.T) {
			l, config := mirrored(t)
			r := run(t, config)
			r.reaches(1)
			moved := config
			moved.Data, moved.Listen = t.TempDir(), netip.MustParseAddrPort("127.0.0.153:0")
			if second == "beside it" {
				runLight(t, moved).want(t, "a.", "x")
				if r.stop(); startAfterAChange(t, l, config) == nil {
					t.Error("the mirror of a resolver that ran was cleared")
				}
				return
			}
			r.stop()
			l.Publish("remove a.", "advance .")
			if l.Close(0, 4); second == "light" {
				light := runLight(t, moved)
				light.want(t, "a.", "SERVFAIL") // as for any absent name of an unsigned zone
				light.says(t, "/metrics", "halden_resolver_statement 2")
				light.stop()
			} else {
				r = run(t, moved)
				r.reaches(2)
				r.stop()
			}
			if v := startAfterAChange(t, l, config); v != nil {
				t.Errorf("statement 2 has been served, and now %d is", v.Number)
			}
		})
	}
}
