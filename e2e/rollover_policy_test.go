package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testport"
)

// With timedRollovers the signers roll their keys by their own policies and clocks. It is off because that takes minutes, and a machine that
// is 5 s late would fail it. Give it after a change to the gate's rules for keys. See journal/rollovers-by-real-signers.md.
var timedRollovers = flag.Bool("timed-rollovers", false, "have Knot and BIND roll their keys by their own policies")

// timedPolicies has for each signer a policy, the script that is run now and then as the parent's part, and scripts that begin rollovers.
var timedPolicies = map[string]struct{ policy, submitted, zsk, ksk, salt, algorithm string }{
	"Knot": {
		"algorithm: ecdsap256sha256, propagation-delay: 5, zone-max-ttl: 1, nsec3: on, nsec3-salt-length: 2",
		"knotc -c CONF zone-ksk-submitted . || :",
		"knotc -c CONF zone-key-rollover . zsk",
		"knotc -c CONF zone-key-rollover . ksk",
		"salt 4; sign",
		"sed -i s/ecdsap256sha256/ed25519/ CONF; knotc -c CONF reload",
	},
	"BIND": {
		`keys { ksk lifetime unlimited algorithm 13; zsk lifetime unlimited algorithm 13; }; nsec3param iterations 0 salt-length 2;
		max-zone-ttl 1; zone-propagation-delay 5; publish-safety 0; retire-safety 0; parent-ds-ttl 1; parent-propagation-delay 1;
		signatures-validity 40; signatures-validity-dnskey 40; signatures-refresh 20; signatures-jitter 0;`,
		`tags() { grep -l "^$1: yes" *.state | xargs grep -l "^GoalState: $2" | xargs -r grep -l "^DSState: $3" | sed 's/.*+0*//; s/.state//'; }
		for tag in $(tags KSK omnipresent rumoured); do grep -q DSPublish K*$tag.state || r dnssec -checkds -key $tag published .; done
		for tag in $(tags KSK hidden unretentive); do grep -q DSRemoved K*$tag.state || r dnssec -checkds -key $tag withdrawn .; done`,
		`r dnssec -rollover -key $(grep -l "^ZSK: yes" *.state | sed 's/.*+0*//; s/.state//') .`,
		`r dnssec -rollover -key $(grep -l "^KSK: yes" *.state | sed 's/.*+0*//; s/.state//') .`,
		"sed -i 's/salt-length 2/salt-length 4/' CONF; r reconfig",
		"sed -i 's/algorithm 13/algorithm 15/g' CONF; r reconfig",
	},
}

func TestRolloversByTheSignersOwnPolicies(t *testing.T) {
	if !*timedRollovers {
		t.Skip("it needs -timed-rollovers")
	}
	need(t, "knotd", "named", "rndc", "unbound", "dig")
	for server, timed := range timedPolicies {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			dir, control := t.TempDir(), testport.Free()
			r := startSigner(t, server, dir, control, timed.policy)
			run := func(script string) {
				shell(t, dir, strings.NewReplacer("CONTROL", portOf(control), "CONF", r.cmd.Args[len(r.cmd.Args)-1]).Replace(rolloverTools[server]+script))
			}
			// The operator of the validator trusts each new key-signing key before the parent has it.
			anchors, unbound, stop := []string(nil), (*process)(nil), func() {}
			defer func() { stop() }()
			trust := func() {
				had := len(anchors)
				for _, key := range regexp.MustCompile(`(?m)^.*\sDNSKEY\s+257 .*$`).FindAllString(r.sidecar.axfr(), -1) {
					if !slices.Contains(anchors, key) {
						anchors = append(anchors, key)
					}
				}
				if len(anchors) > had {
					if stop(); unbound != nil {
						unbound.stop(syscall.SIGTERM)
					}
					unbound = r.startValidator(write(t, filepath.Join(dir, "anchors"), strings.Join(anchors, "\n")+"\n"))
					stop = r.keepAsking()
				}
			}
			settled := regexp.MustCompile(`^(\[\S+ \S+\]) (\[\S+ \S+\]) \[salt\d\]$`)
			var before, last string
			for _, script := range []string{":", timed.zsk, timed.ksk, timed.salt, timed.algorithm} {
				run(script)
				for began, since := time.Now(), time.Now(); ; time.Sleep(time.Second) {
					now := r.signing(func(algorithm uint8, tag uint16) string { return fmt.Sprint(algorithm, "/", tag) })
					if now != last {
						t.Log(time.Now().Format(time.TimeOnly), now)
						last, since = now, time.Now()
					}
					if strings.Contains(now, "/") {
						trust()
						run(timed.submitted)
					}
					if m := settled.FindStringSubmatch(now); m != nil && m[1] == m[2] && now != before && time.Since(since) > 30*time.Second {
						break
					} else if time.Since(began) > 4*time.Minute {
						t.Fatalf("%q does not end", script)
					}
				}
				before = last
			}
			for _, replica := range r.replicas {
				if refusal := regexp.MustCompile(`.*a change is refused.*`).Find(must(os.ReadFile(replica.logFile))); refusal != nil && !strings.Contains(string(refusal), "has changed") {
					t.Errorf("%s", refusal)
				}
			}
		})
	}
}
