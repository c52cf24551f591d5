package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// F5024
func TestBINDGetsItsOptionOnlyForALightZone(t *testing.T) {
	const path = "/etc/bind/own"
	bind := (&plan{Server: "bind"}).server()
	for _, c := range []struct {
		before, after string
		isLight       bool
	}{
		{"/*\noptions {\n*/\noptions\n{ directory \"//\"; };", "/*\noptions {\n*/\noptions\n{" + bindAsks + " directory \"//\"; };", true},
		{"options {" + bindAsks + "};", "options {" + bindAsks + "};", true},
		{"options {" + bindAsks + "};", "options {};", false},
		{"options { # synth-from-dnssec no;\n};", "options {" + bindAsks + " # synth-from-dnssec no;\n};", true},
		{"options { synth-from-dnssec no; };", "", true},
		{"options { synth-from-dnssec yes; };", "", false},
		{"options { synth-from-dnssec yes; };", "change that setting in " + path, true},
		{"options { a { }; }; view v { synth-from-dnssec no; };", "options {" + bindAsks + " a { }; }; view v { synth-from-dnssec no; };", true},
		{"", "add that to " + bind.config, true},
	} {
		m := Machine{Root: t.TempDir()}
		for name, text := range map[string]string{bind.config: `include "` + path + `";`, path: c.before} {
			os.MkdirAll(filepath.Dir(m.path(name)), 0o755)
			if err := os.WriteFile(m.path(name), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		files := fileSet{}
		err := m.setBINDOptions(bind, []zonePlan{{ZoneOptions: ZoneOptions{Light: c.isLight}}}, files)
		if err == nil && string(files[path]) != c.after || err != nil && (c.after == "" || !strings.HasSuffix(err.Error(), c.after)) {
			t.Errorf("%q becomes %q, %v", c.before, files[path], err)
		}
	}
}
