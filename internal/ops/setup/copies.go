package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/miekg/dns"
)

// A DNS server can load a zone from a file or over HTTP, which no guard sees. If that zone is above a guarded
// one, its key can put any of the guarded zone's names into the copy. Only the server's files show such a copy.

// A zoneLoader is the setting with which a DNS server loads one.
type zoneLoader struct {
	files   []string       // patterns of the files that may have it
	keyword string         // begins it
	name    *regexp.Regexp // finds the zone's name in the text that follows
	source  *regexp.Regexp // matches that text unless the zone comes by transfer, which the guard refuses
}

// BIND has none, since it transfers its copies.
var zoneLoaders = map[string]zoneLoader{
	"unbound": {
		files: []string{"/etc/unbound/unbound.conf", "/etc/unbound/unbound.conf.d/*.conf"}, keyword: "auth-zone:",
		name: regexp.MustCompile(`\bname:\s*["']?([^\s"']+)`), source: regexp.MustCompile(`\b(url|zonefile):`),
	},
	"kresd": {
		files: []string{"/etc/knot-resolver/kresd.conf"}, keyword: "prefill.config",
		name: regexp.MustCompile(`\[\s*["']([^"']+)`), source: regexp.MustCompile(`\burl\b`),
	},
	"pdns": {
		files: []string{"/etc/powerdns/recursor.lua"}, keyword: "zoneToCache",
		name: regexp.MustCompile(`["']([^"']+)`), source: regexp.MustCompile(`^[^,]*,\s*["'](url|file)["']`),
	},
}

// zonesIn returns the zones that a file has the DNS server load.
func (l zoneLoader) zonesIn(text string) (zones []string) {
	for _, setting := range strings.Split(comment.ReplaceAllString(text, " "), l.keyword)[1:] {
		setting, _, _ = strings.Cut(setting, "rpz:") // Unbound's only other clause with those sources
		name := l.name.FindStringSubmatch(setting)
		if name != nil && l.source.MatchString(setting) {
			zones = append(zones, dns.Fqdn(name[1]))
		}
	}
	return zones
}

// comment is one of Unbound's or of Lua's.
var comment = regexp.MustCompile(`(?s:--\[\[.*?\]\])|(?m:(^|\s)(#|--).*)`)

// checkNoCopy refuses a DNS server that loads a zone which is to be guarded, or one above it.
func (m Machine) checkNoCopy(p *plan, z zonePlan) error {
	if p.Observe || z.SignLocally {
		return nil
	}
	loader := zoneLoaders[p.Server]
	for _, pattern := range loader.files {
		paths, _ := filepath.Glob(m.path(pattern)) // a malformed root has no files
		for _, path := range paths {
			if strings.HasPrefix(filepath.Base(path), "halden") { // setup replaces those of earlier releases
				continue
			}
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for _, copied := range loader.zonesIn(string(text)) {
				if dns.IsSubDomain(copied, z.Name) {
					return fmt.Errorf("%s loads a copy of the zone %q, which the guard cannot check, and which can answer for any name in %q: remove it, and run this again", path, copied, z.Name)
				}
			}
		}
	}
	return nil
}
