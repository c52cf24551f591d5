package race

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// A field is the processes of a race, which all listen on loopback.
type field struct {
	logs   string
	fail   func(error) // ends the race
	secret string      // of the TSIG key
	at     struct {
		primary, secondary, resolver string
		replicas                     [3]string // for NOTIFY
	}
	players []player
	running sync.WaitGroup
}

// A player is one process.
type player struct {
	role string
	*os.Process
	own *atomic.Int64 // see [Cost.Own]
}

func newField(logs string, fail func(error)) *field {
	f := &field{logs: logs, fail: fail, secret: base64.StdEncoding.EncodeToString([]byte(rand.Text()))}
	for _, address := range []*string{&f.at.primary, &f.at.secondary, &f.at.resolver, &f.at.replicas[0], &f.at.replicas[1], &f.at.replicas[2]} {
		*address = testport.Free()
	}
	return f
}

// start runs a program. If that ends, so does the race.
func (f *field) start(role, name string, argv ...string) error {
	log, err := os.Create(filepath.Join(f.logs, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	f.players = append(f.players, player{role, cmd.Process, new(atomic.Int64)})
	ended := make(chan struct{})
	go f.players[len(f.players)-1].sample(ended)
	f.running.Go(func() {
		defer close(ended)
		err := fmt.Errorf("%s has ended (%v): see %s", name, cmd.Wait(), log.Name())
		if !strings.HasPrefix(role, "knot") {
			err = fmt.Errorf("%w: %w", ErrLost, err)
		}
		f.fail(err)
	})
	return nil
}

func (f *field) stop() {
	for _, p := range f.players {
		_ = p.Kill() // it may have ended
	}
	f.running.Wait()
}

// knot finds one of Knot's programs, which are not in every user's path.
func knot(program string) (string, error) {
	for _, name := range []string{program, "/usr/sbin/" + program} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is missing: install Knot DNS (on Debian, the package knot)", program)
}

// knotConfig is what both Knots have. The journal has room for a re-signing of any zone, so that every update can go by IXFR.
const knotConfig = `server:
  rundir: "%[1]s"
  listen: %[2]s
  udp-workers: 1
  tcp-workers: 4
control:
  listen: "%[3]s"
log:
  - target: stderr
    any: info
database:
  storage: "%[1]s"
  journal-db-max-size: 256G
key:
  - id: race
    algorithm: hmac-sha256
    secret: %[4]s
acl:
  - id: local
    address: 127.0.0.1
    action: [transfer, update]
  - id: keyed
    key: race
    action: [transfer, notify]
template:
  - id: default
    storage: "%[1]s"
    acl: [local, keyed]
    zonefile-sync: -1
    journal-max-usage: 128G
    journal-max-depth: 100000
`

// startKnot runs a Knot with those remotes, which are named r0, r1 and so on.
func (r *race) startKnot(name, address, settings string, remotes ...string) error {
	knotd, err := knot("knotd")
	if err != nil {
		return err
	}
	dir, spell := filepath.Join(r.work, name), strings.NewReplacer(":", "@").Replace
	text := fmt.Sprintf(knotConfig, dir, spell(address), r.socket(name), r.secret) + "remote:\n"
	for i, remote := range remotes {
		text += fmt.Sprintf("  - id: r%d\n    address: %s\n    key: race\n", i, spell(remote))
	}
	file := filepath.Join(dir, "knot.conf")
	if err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(file, []byte(text+settings), 0o600)); err != nil {
		return err
	}
	return r.start("knot "+name, name, knotd, "-c", file)
}

func (r *race) socket(name string) string { return filepath.Join(r.sockets, name) }

func (r *race) startPrimary() error {
	file := filepath.Join(r.work, "first.zone")
	if err := writeZone(file, r.Delegations); err != nil {
		return err
	}
	return r.startKnot("primary", r.at.primary, fmt.Sprintf(`policy:
  - id: registry
    algorithm: ecdsap256sha256
    signing-threads: %d
    nsec3: %t
    nsec3-opt-out: %[2]t
    nsec3-iterations: 0
    nsec3-salt-length: 0
zone:
  - domain: %s
    file: "%s"
    notify: [r0, r1, r2, r3]
    dnssec-signing: on
    dnssec-policy: registry
`, runtime.GOMAXPROCS(0), r.NSEC3, apex, file), append(r.at.replicas[:], r.at.secondary)...)
}

func (r *race) startSecondary() error {
	// On a busy machine the comparison may pause for longer than Knot waits by default.
	settings := fmt.Sprintf("server:\n  tcp-io-timeout: 0\nzone:\n  - domain: %s\n    master: r0\n", apex)
	return r.startKnot("secondary", r.at.secondary, settings, r.at.primary)
}

// signAnew returns once the primary has been told to.
func (r *race) signAnew(ctx context.Context) error {
	knotc, err := knot("knotc")
	if err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, knotc, "-s", r.socket("primary"), "zone-sign", apex).CombinedOutput(); err != nil {
		return fmt.Errorf("knotc zone-sign: %w: %s", err, out)
	}
	return nil
}

// startHalden runs three replicas that follow the primary, the witnesses and a resolver. It returns a replica's URL.
func (r *race) startHalden() (string, error) {
	plan := config.Plan{Dir: filepath.Join(r.work, "nodes"), Program: r.Halden, Origin: "halden.example/race"}
	for i := range r.Replicas + r.Witnesses {
		if site := (config.Site{Listen: testport.Free(), HTTP: testport.Free()}); i < r.Replicas {
			plan.Replicas = append(plan.Replicas, site)
		} else {
			plan.Witnesses = append(plan.Witnesses, site)
		}
	}
	key := filepath.Join(r.work, "tsig.key")
	if err := config.WriteSecret(key, "hmac-sha256:race:"+r.secret); err != nil {
		return "", err
	}
	plan.Replica.Primary = config.Primary{Address: r.at.primary, Zone: apex, Key: key, Notify: r.at.replicas[0], BelieveIXFR: r.BelieveIXFR}
	const mostBytes = 500 // of a delegation
	plan.Replica.ZoneLimitMiB = uint32(max(snapshot.MaxSize, int64(r.Delegations)*mostBytes) >> 20)
	plan.Replica.Profile, plan.Witness.Profile = r.Profile, r.Profile
	network, err := config.LayOut(plan)
	if err != nil {
		return "", err
	}
	resolver := []string{r.Halden, "resolver", "--roster", network.RosterFile, "--data", filepath.Join(r.work, "resolver"), "--listen", r.at.resolver}
	for i, m := range network.Replicas {
		c, err := config.ReadReplica(m.Config)
		if err != nil {
			return "", err
		}
		c.Primary.Notify, resolver = r.at.replicas[i], append(resolver, "--server", m.URL)
		if err := config.Write(m.Config, c); err != nil {
			return "", err
		}
	}
	for _, m := range append(network.Replicas, network.Witnesses...) {
		if err := r.start(m.Role, fmt.Sprintf("%s-%d", m.Role, m.Index), m.Argv...); err != nil {
			return "", err
		}
	}
	return network.Replicas[0].URL, r.start("resolver", "resolver", resolver...)
}
