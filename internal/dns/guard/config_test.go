package guard

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// documented returns the file in the guard's reference.
func documented() string {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("../../../docs/guard.md"))), "```toml\n")
	text, _, _ := strings.Cut(rest, "```")
	return text
}

func TestTheDocumentedFileAsPeopleSaveIt(t *testing.T) {
	want := &Config{User: "unbound", Resolver: DefaultResolver, HTTP: DefaultHTTP, Pass: []string{"192.0.2.53"},
		Flush: []string{"systemctl", "try-restart", "--no-block", "unbound.service"}, Zones: []Zone{{Name: "gov.", Server: "127.0.0.1:5300"}}}
	for _, text := range []string{documented(), "\ufeff" + strings.ReplaceAll(documented(), "\n", "\r\n")} {
		path := filepath.Join(t.TempDir(), "guard.toml")
		os.WriteFile(path, []byte(text), 0o600)
		if have, err := ReadConfig(path); !reflect.DeepEqual(have, want) {
			t.Errorf("%+v, %v", have, err)
		}
	}
}

func TestBadFiles(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`user = "unbound"`, ``, "name the DNS resolver's user"},
		{`user = "unbound"`, `user = "0"`, "not run as root"},
		{`flush =`, `# flush =`, "give the command"},
		{`pass =`, `passes =`, `no setting "passes"`},
		{`192.0.2.53`, `ns.example`, "pass takes addresses"},
		{`192.0.2.53`, `0.0.0.0/0`, "pass takes addresses"},
		{`127.0.0.1:5300`, `192.0.2.1:5300`, "must be a loopback address"},
		{`"gov."`, `"gov.."`, "empty label"},
		{`[[zone]]`, "[[zone]]\nname = \"GOV\"\nserver = \"127.0.0.1:1\"\n[[zone]]", "there twice"},
	} {
		config, err := parseConfig(strings.Replace(documented(), c.old, c.new, 1))
		if err == nil {
			_, err = routingOf(config)
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: %v, want %q", c.new, err, c.want)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(documented())
	f.Fuzz(func(t *testing.T, text string) {
		c, err := parseConfig(text)
		if err != nil {
			return
		}
		// These go into commands of ip and nft.
		for _, prefix := range must(c.passed()) {
			if strings.Trim(prefix.String(), "0123456789abcdef.:/") != "" {
				t.Errorf("%q passes", prefix)
			}
		}
	})
}
