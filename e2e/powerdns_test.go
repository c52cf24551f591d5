package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// powerDNSTools are its [rolloverTools].
const powerDNSTools = `
p() { pdnsutil --config-dir=. "$@"; }
generate() {
	p add-zone-key . $3 inactive unpublished $([ $2 = 13 ] && echo ecdsa256 || echo ed25519) | tail -n 1 >$1
	p export-zone-dnskey . $(cat $1) >$1.key
}
publish() { p publish-zone-key . $(cat $1); }
activate() { publish $1; p activate-zone-key . $(cat $1); }
retire() { p deactivate-zone-key . $(cat $1); }
remove() { p remove-zone-key . $(cat $1); }
salt() { p set-nsec3 . "1 0 0 $(echo abcdef01 | cut -c-$((2 * $1)))"; p rectify-zone .; }
sign() { p increase-serial .; pdns_control --config-dir=. notify .; }
`

// powerDNSConfig is filled in as the configurations of [stockPrimaries] are. The keys change faster than its caches would allow.
const powerDNSConfig = `launch=gsqlite3
gsqlite3-database=DIR/db
gsqlite3-dnssec=yes
socket-dir=DIR
local-address=127.0.0.1
local-port=PORT
primary=yes
only-notify=
also-notify=127.0.0.1:NOTIFY
allow-axfr-ips=
security-poll-suffix=
disable-syslog=yes
cache-ttl=0
query-cache-ttl=0
negquery-cache-ttl=0
dnssec-key-cache-ttl=0
zone-metadata-cache-ttl=0
`

// PowerDNS signs as it transfers (F3011). Ed25519 comes last, since its signatures are the same each time.
func TestPowerDNSsRolloversReachAValidatingResolver(t *testing.T) {
	prereq.Long(t)
	need(t, "pdns_server", "pdnsutil", "sqlite3", "unbound", "dig")
	t.Parallel()
	dir := t.TempDir()
	p := &stockPrimary{address: testport.Free(), notify: []string{testport.Free(), testport.Free(), testport.Free()}}
	write(t, filepath.Join(dir, "pdns.conf"), strings.NewReplacer("DIR", dir, "PORT", portOf(p.address), "NOTIFY", portOf(p.notify[0])).Replace(powerDNSConfig))
	write(t, filepath.Join(dir, "zone"), rolloverZone(2))
	shell(t, dir, powerDNSTools+`sqlite3 db </usr/share/pdns-backend-sqlite3/schema/schema.sqlite3.sql
		p load-zone . zone; p set-kind . primary
		p import-tsig-key halden hmac-sha256 `+primarySecret+`; p activate-tsig-key . halden primary
		`+rolloverKeys(15)+"; p rectify-zone .")
	startServer := func() {
		p.process = start(t, "pdns_server", "--config-dir="+dir)
		awaitText(t, "NOERROR", func() string { return dig(p.address, ".", "SOA") })
	}
	startServer()
	p.n = startUnsigned(t, dir)
	p.replicas = p.n.followPrimary(p.address, p.notify, primarySecret, primarySecret, primarySecret)
	p.n.awaitLook(0, 2)

	// It forgets its signatures, so that each replica gets others than those that are published.
	p.stop(syscall.SIGTERM)
	startServer()
	p.killReplicas()
	for i := range p.replicas {
		p.n.awaitLook(i, 2)
	}
	newRollover(t, p).play(dir, powerDNSTools, retireAtOnce)
}
