package setup

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

// An operator gives a resolver its policy by a flag in its unit, and each kind of resolver has its own unit.

var policyInUnit = regexp.MustCompile(`(?m)^\s*([^\s#;].*)?--policy\b`)

// checkKeepsPolicy refuses to move a seat from a unit that has a policy to one that has none.
func (m Machine) checkKeepsPolicy(s seat) error {
	seats, err := m.seats()
	i := slices.IndexFunc(seats, func(old seat) bool { return old.instance == s.instance })
	if i < 0 || !m.hasPolicy(seats[i]) || m.hasPolicy(s) {
		return err
	}
	return fmt.Errorf("%s has a --policy, which would be lost: add it to the ExecStart of %s too, and run this again", seats[i].unit(), s.unit())
}

func (s seat) unit() string { return s.named("halden-"+s.kind.role, "@") }

// hasPolicy reads a seat's unit, its template, and their drop-ins.
func (m Machine) hasPolicy(s seat) bool {
	root := os.DirFS(m.path("/"))
	for _, dir := range []string{"etc", "lib", "usr/lib", "usr/local/lib"} {
		for _, unit := range []string{s.unit(), strings.TrimSuffix(s.unit(), s.instance)} {
			file := dir + "/systemd/system/" + unit + ".service"
			dropIns, _ := fs.Glob(root, file+".d/*.conf")
			for _, name := range append(dropIns, file) {
				if text, _ := fs.ReadFile(root, name); policyInUnit.Match(text) {
					return true
				}
			}
		}
	}
	return false
}
