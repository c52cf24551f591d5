// Package setup puts a node's files where the shipped systemd units expect them, and
// starts it. Keys and a pinned roster are never replaced.
//
// Begin at [Machine], which has a method for each role.
package setup

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
)

// A Machine is where a node is set up.
type Machine struct {
	// Root, unless it is "", is a folder that stands for the root, as when an image is
	// built. Files then belong to the caller, and nothing is started.
	Root string
	Log  io.Writer // hears of each step
	// Instance names the witness or the replica of a further log. It is "" for the machine's first.
	Instance string

	replaced fileSet // unless it is nil, [Machine.put] notes there what each file was at first
}

const (
	serviceUser = "halden"
	// timeout bounds each wait. A node that starts checks a large roster for some seconds.
	timeout = time.Minute
	// workLimit bounds a wait while a resolver says that it is at work on a large zone.
	workLimit = time.Hour
)

// Dir returns the folder of a "witness" or an "authority".
func (m Machine) Dir(role string) string { return m.path("/var/lib/halden/" + role) }

func (m Machine) path(name string) string { return filepath.Join(m.Root, name) }

func (m Machine) say(format string, args ...any) { fmt.Fprintf(m.Log, format+"\n", args...) }

// asService makes a role's folder, and calls write as the user that owns it. Root
// must not follow links there, for the node could have made them.
func (m Machine) asService(role string, write func(dir string) error) (err error) {
	dir := m.Dir(role)
	if err := m.makeDir(dir); err != nil {
		return err
	}
	if m.Root != "" {
		return write(dir)
	}
	owner, err := user.Lookup(serviceUser)
	if err != nil { // the package makes it, but an archive cannot
		if err = m.run("systemd-sysusers"); err == nil {
			owner, err = user.Lookup(serviceUser)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: install halden from its package or its archive", err)
	}
	uid, _ := strconv.Atoi(owner.Uid)
	gid, _ := strconv.Atoi(owner.Gid)
	defer func() { err = errors.Join(err, syscall.Seteuid(0), syscall.Setegid(0)) }()
	if err := errors.Join(os.Lchown(dir, uid, gid), syscall.Setegid(gid), syscall.Seteuid(uid)); err != nil {
		return err
	}
	return write(dir)
}

func (m Machine) makeDir(dir string) error {
	if m.Root == "" && os.Geteuid() != 0 {
		return errors.New(`run this as root; if halden is an alias for another user, write "command halden"`)
	}
	defer syscall.Umask(syscall.Umask(0o022)) // the service must get through to it
	return config.MakeFolder(dir)
}

// run runs a program of the system, unless the machine is only a folder.
func (m Machine) run(argv ...string) error {
	if m.Root != "" {
		return nil
	}
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, out)
	}
	return nil
}

// isRunning reports whether a unit is active. One that is masked, or whose package is gone, is not.
func (m Machine) isRunning(unit string) bool {
	return m.Root == "" && m.run("systemctl", "is-active", unit) == nil
}

// runAll stops at the first program that fails.
func (m Machine) runAll(commands ...[]string) error {
	for _, argv := range commands {
		if err := m.run(argv...); err != nil {
			return err
		}
	}
	return nil
}

// start starts a role's service, now and at every boot, and waits until a URL says
// something that contains one of want.
func (m Machine) start(ctx context.Context, role, url string, want ...string) error {
	unit := "halden-" + role
	if m.Root != "" {
		m.say("The files are in place. On the machine itself, run: systemctl enable --now %s", unit)
		return nil
	}
	if err := errors.Join(m.run("systemctl", "enable", unit), m.run("systemctl", "restart", unit)); err != nil {
		return err
	}
	if err := m.await(ctx, url, want...); err != nil {
		return fmt.Errorf("%s is started, but %w\nIts log may say why: journalctl -u %[1]s", unit, err)
	}
	m.say("%s is running, and will start at boot.", unit)
	return nil
}

// await waits until the answer at url begins with one of some texts. It goes on for as long as that names work, and says which.
func (m Machine) await(ctx context.Context, url string, want ...string) error {
	said, told, began := "nothing", "", time.Now()
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		response, err := (&http.Client{Timeout: timeout}).Get(url)
		if err != nil {
			continue
		}
		body, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		response.Body.Close()
		for _, text := range want {
			if said = strings.TrimSpace(string(body)); strings.HasPrefix(said, text) {
				return nil
			}
		}
		if _, work, busy := strings.Cut(said, resolver.AtWork); busy && time.Since(began) < workLimit {
			if deadline = time.Now().Add(timeout); work != told {
				m.say("It is %s.", work)
				told = work
			}
		}
	}
	return fmt.Errorf("%s says: %s", url, said)
}

// A Trust says which roster to pin: the one in a file, or the one with an id.
type Trust struct {
	File, ID string
	Servers  []string
}

// check finds the slips that would otherwise show as a time-out, or as a roster that no server has.
func (t Trust) check() error {
	if err := config.CheckNoPassword(t.Servers); err != nil {
		return err
	}
	for _, server := range t.Servers {
		if !strings.HasPrefix(strings.ToLower(server), "http://") && !strings.HasPrefix(strings.ToLower(server), "https://") {
			return fmt.Errorf("--server takes a URL that begins with http:// or https://, and not %q", server)
		}
	}
	if id, err := base64.StdEncoding.DecodeString(t.ID); t.ID != "" && (err != nil || len(id) != len(cosign.Hash{})) {
		return fmt.Errorf("%q is no roster's id, which has 44 characters and ends in =", t.ID)
	}
	return nil
}

// roster returns nil if t names none. Servers are not trusted: they only supply the
// file that has the id.
func (t Trust) roster(ctx context.Context) (*cosign.Roster, error) {
	t.ID = strings.TrimSpace(t.ID) // as when it was read from a file with CRLF
	if err := t.check(); err != nil {
		return nil, err
	}
	if t.File != "" {
		data, err := userfile.Exact(t.File, cosign.MaxRoster)
		if err != nil {
			return nil, err
		}
		r, err := cosign.PeekRoster(data)
		if err == nil && t.ID != "" && r.ID().String() != t.ID {
			err = fmt.Errorf("its id is %v", r.ID())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", t.File, err)
		}
		return r, nil
	}
	if t.ID == "" {
		return nil, nil
	}
	errs := []error{errors.New("no server has a roster with that id; check it, and --server")}
	for _, server := range t.Servers {
		r, err := findRoster(ctx, server, t.ID)
		if err == nil {
			return r, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", server, err))
	}
	return nil, errors.Join(errs...)
}

func findRoster(ctx context.Context, server, id string) (*cosign.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout/4)
	defer cancel()
	for generation := 1; ; generation++ {
		data, err := (&writeapi.Client{Servers: []string{server}}).Read(ctx, fmt.Sprint("/roster/", generation))
		if err != nil {
			return nil, fmt.Errorf("generation %d: %w", generation, err)
		}
		if r, err := cosign.PeekRoster(data); err != nil || r.ID().String() == id {
			return r, err
		}
	}
}

// pin writes a roster to a file that has none, or has the same.
func (m Machine) pin(path string, r *cosign.Roster) error {
	if old, err := os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(old) > 0 && !bytes.Equal(old, r.Bytes()) {
		return fmt.Errorf("%s is another roster: if you mean to stop trusting it, move it and the node's data away first", path)
	}
	m.say("Trusting roster %d of %s, with the id %v", r.Generation, r.Origin, r.ID())
	return config.WritePublic(path, r.Bytes())
}

// allOrNone calls write, and if that fails takes away what it has added to dir. Those are
// keys that nobody has seen, and they would stand in the way of the next try.
func allOrNone(dir string, write func() error) error {
	before, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	if err = write(); err != nil {
		after, _ := os.ReadDir(dir)
		for _, e := range after {
			if !slices.ContainsFunc(before, func(old fs.DirEntry) bool { return old.Name() == e.Name() }) {
				os.RemoveAll(filepath.Join(dir, e.Name()))
			}
		}
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
