package setup

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
)

// An operator gives a resolver its policy by a flag in its unit, and each kind of resolver has its own unit.

var policyInUnit = regexp.MustCompile(`(?m)^\s*([^\s#;].*)?--policy\b`)

// checkKeepsPolicy refuses to move a zone from a unit that has a policy to one that has none.
func (m Machine) checkKeepsPolicy(old, next zonePlan) error {
	if !m.hasPolicy(old) || m.hasPolicy(next) {
		return nil
	}
	return fmt.Errorf("%s has a --policy, which would be lost: add it to the ExecStart of %s too, and run this again", old.unit(), next.unit())
}

// hasPolicy reads a zone's unit, its template, and their drop-ins.
func (m Machine) hasPolicy(z zonePlan) bool {
	root := os.DirFS(m.path("/"))
	for _, dir := range []string{"etc", "lib", "usr/lib", "usr/local/lib"} {
		for _, unit := range []string{z.unit(), strings.TrimSuffix(z.unit(), z.Instance)} {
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
