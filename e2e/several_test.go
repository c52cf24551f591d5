package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

// templates returns a folder with the units for further zones.
func templates(t *testing.T) string {
	dir := t.TempDir()
	if out, err := output("../deploy/templates", dir); err != nil {
		t.Fatal(out)
	}
	return dir
}

// commandOf returns what systemd would run for a unit, such as halden-light@gov, on the machine in a folder.
func commandOf(t *testing.T, root, name string) string {
	file, instance, further := strings.Cut(name, "@")
	if further {
		file = filepath.Join(templates(t), file+"@")
	} else {
		file = "../deploy/" + file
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
