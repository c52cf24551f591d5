package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// templates returns a folder with the units for further zones.
func templates(t *testing.T) string {
	dir := t.TempDir()
	if out, err := output("./templates", dir); err != nil {
		t.Fatal(out)
	}
	return dir
}

// commandOf returns what systemd would run for a unit, such as halden-light@gov, on the machine in a folder.
func commandOf(t *testing.T, root, name string) string {
	file, instance, further := strings.Cut(name, "@")
	if further {
		file = filepath.Join(templates(t), file+"@")
	}
	unit := strings.NewReplacer("\\\n", "", "/usr/local/bin/", "", "/etc/", root+"/etc/", "/var/lib/", root+"/var/lib/", "%i", instance).Replace(string(must(os.ReadFile(file + ".service"))))
	settings := strings.ReplaceAll(unit, "\nEnvironment=", "\n")
	for _, m := range regexp.MustCompile(`(?m)^EnvironmentFile=-?(.*)`).FindAllStringSubmatch(unit, -1) {
		data, _ := os.ReadFile(m[1])
		settings += string(data)
	}
	last := func(key string) string {
		all := regexp.MustCompile(`(?m)^`+key+`=(.*)`).FindAllStringSubmatch(settings, -1)
		return all[len(all)-1][1]
	}
	return os.Expand(last("ExecStart"), last)
}

// The zones lie within each other, and the first is a light one or a whole copy.
func TestOneDNSServerTakesSeveralZones(t *testing.T) {
	need(t, "unbound", "named", "dig", "ldns-signzone")
	t.Parallel()
	for kind, units := range map[string][]string{
		"unbound": {"halden-resolver", "halden-resolver@tld", "halden-light@other"},
		"bind":    {"halden-light", "halden-resolver@tld", "halden-resolver@_root"},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			root, address := t.TempDir(), testport.Free()
			must(0, os.MkdirAll(root+"/etc/unbound/unbound.conf.d", 0o755))
			if kind == "bind" {
				must(0, os.MkdirAll(root+"/etc/halden", 0o755))
				write(t, root+"/etc/halden/light.env", "LISTEN=127.0.0.153:53\n")
			}
			moved := []string{"127.0.0.1:53 ", address + " ", "127.0.0.153:53", "127.0.0.153:" + portOf(address)}
			var sites []*site
			var anchors string
			for i, apex := range map[string][]string{"unbound": {".", "tld.", "other."}, "bind": {"other.", "tld.", "."}}[kind] {
				s := &site{log: testlog.New(testnet.New(3+i, 3))}
				s.hop = &hop{t: t, kind: kind, apex: apex, dir: t.TempDir(), servers: s.log.Serve(t), address: address, primary: testport.Free(), http: testport.Free()}
				s.key = s.newKey()
				s.publish("first", s.key)
				sites, moved = append(sites, s), append(moved, fmt.Sprint("127.0.0.1:", 5300+i), s.primary, fmt.Sprint("127.0.0.1:", 9530+i), s.http,
					fmt.Sprint("@", 5300+i), "@"+portOf(s.primary), fmt.Sprint("port ", 5300+i), "port "+portOf(s.primary))
				anchors += map[string]string{"unbound": fmt.Sprintf("trust-anchor-file: %q\n", s.key+".key"), "bind": s.anchor()}[kind]
			}
			for _, i := range []int{0, 1, 2, 1, 0} { // a second run changes nothing
				s := sites[i]
				s.run("halden", "setup", "resolver", "--root", root, "--server", s.servers, "--roster-id", s.log.Network.Roster.ID().String(), "--unbound",
					fmt.Sprint("--light=", strings.Contains(units[i], "light")))
			}
			move := strings.NewReplacer(moved...).Replace
			for i, s := range sites {
				command := strings.Replace(commandOf(t, root, units[i]), "halden resolver --roster", "halden resolver --listen 127.0.0.1:5300 --roster", 1) // its default
				s.resolver = start(t, strings.Fields(move(command)+" --max-age 1h")...)
				awaitPort(t, s.http)
			}
			if kind == "bind" {
				runBIND(t, address, "dnssec-validation yes;", anchors+move(string(must(os.ReadFile(root+"/etc/halden/bind.conf")))))
			} else {
				var files string
				for _, file := range must(filepath.Glob(root + "/etc/unbound/unbound.conf.d/*")) {
					files += string(must(os.ReadFile(file)))
				}
				runUnbound(t, address, anchors, move(files))
			}
			for _, s := range sites {
				awaitText(t, "serving "+s.apex, s.ready)
				s.publish("second", s.key)
				awaitText(t, "NOERROR ad 1", func() string { return s.outcome(fmt.Sprintf("q%d.second TXT", questions.Add(1))) })
			}
			sites[0].resolver.stop(syscall.SIGKILL)
			sites[1].publish("third", sites[1].key)
			awaitText(t, "cosigned", sites[1].ask("third"))

			other := testlog.New(testnet.New(7, 5))
			out, err := output("halden", "setup", "resolver", "--root", root, "--server", other.Serve(t), "--zone-name", "tld", "--roster", write(t, root+"/roster", string(other.Network.Roster.Bytes())))
			if err == nil || !strings.Contains(out, "zones/tld/roster.txt is another roster") {
				t.Errorf("a second log for one zone: %v, %s", err, out)
			}
		})
	}
}

func TestOneMachineWitnessesSeveralLogs(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	setUp := func(flags string) string {
		out, _ := output(strings.Fields("halden setup witness ann --country NL --authorities 192.0.2.9:7400 --root " + root + " " + flags)...)
		return out
	}
	line := regexp.MustCompile(`(?m)^witness .*`)
	first := line.FindString(setUp("--address 192.0.2.1:7400"))
	for flags, want := range map[string]string{
		"--instance gov --address 192.0.2.1:7400":                       "has the UDP port 7400",
		"--instance gov --address 192.0.2.1:7401 --http 127.0.0.1:7480": "has the TCP port 7480",
		"--instance ../x --address 192.0.2.1:7401":                      "--instance takes",
	} {
		if out := setUp(flags); !strings.Contains(out, want) {
			t.Errorf("%s: %s", flags, out)
		}
	}
	roster := write(t, root+"/roster", string(testnet.New(4, 3).Roster.Bytes()))
	for i, instance := range []string{"gov", "nl"} {
		out := setUp(fmt.Sprintf("--instance %s --address 192.0.2.1:%d --roster %s", instance, 7401+i, roster))
		if own := line.FindString(out); own == "" || own == first || !strings.Contains(out, "enable --now halden-witness@"+instance) {
			t.Errorf("%s: %s", instance, out)
		}
		command := strings.Fields(commandOf(t, root, "halden-witness@"+instance))
		if config := string(must(os.ReadFile(command[len(command)-1]))); !strings.Contains(config, fmt.Sprint("127.0.0.1:", 7482+i)) {
			t.Errorf("%s has\n%s", instance, config)
		}
	}
	if again := line.FindString(setUp("")); again != first {
		t.Errorf("the first witness is now %q", again)
	}
}
