package resolver

import (
	"errors"
	"strings"
	"testing"

	"halden.example/halden/cosign"
)

// startOnce opens a resolver, and has it ask for the head once.
func startOnce(t *testing.T, config Config) (*running, error) {
	r := &running{Resolver: must(Open(config)), t: t}
	t.Cleanup(func() { r.port.Close(); r.folder.Close() })
	return r, newFollower(r.Resolver).jump(t.Context(), true)
}

func TestAStoredZoneIsServedOnlyIfItMetThePresentPolicy(t *testing.T) {
	for name, before := range map[string]*cosign.Policy{"none": nil, "a weaker one": must(cosign.ParsePolicy([]byte("quorum w0\n")))} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			l.Close(0, 3)
			config := configFor(t, l, l.Serve(t))
			config.Policy = before
			r := run(t, config)
			r.reaches(1)
			r.stop()
			l.Publish()
			l.Close(0, 3)

			config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
			r, err := startOnce(t, config)
			if !errors.Is(err, cosign.ErrPolicy) {
				t.Fatal(err)
			}
			if r.serving() != nil {
				t.Error("it serves a zone that w3 never signed")
			}
		})
	}
}

func TestTheGaugesSayWhyThereIsNoZone(t *testing.T) {
	for gauge, cause := range map[string]struct{ policy, edit string }{
		"policy_unmet": {"quorum w3", "add b. TXT x"},
		"zone_broken":  {"quorum w0", "add x. SOA a. b. 9 9 9 9 9"},
	} {
		l := newLog()
		l.Publish(cause.edit, "advance .")
		l.Close(0, 3)
		config := configFor(t, l, l.Serve(t))
		config.Policy = must(cosign.ParsePolicy([]byte(cause.policy + "\n")))
		r, _ := startOnce(t, config)
		if r.serving() != nil || !strings.Contains(r.get("/metrics"), "\nhalden_resolver_"+gauge+" 1\n") {
			t.Errorf("%s is not 1, and /readyz says %q", gauge, r.get("/readyz"))
		}
	}
}
