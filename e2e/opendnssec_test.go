package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// openDNSSECTools are its [rolloverTools]. They play the part of its enforcer, which tells the signer by a file what each key is for.
const openDNSSECTools = `
export SOFTHSM2_CONF=$PWD/hsm.conf
generate() {
	ods-hsmutil -c conf.xml generate t $([ $2 = 13 ] && echo ecdsa 256 || echo rsa 1024) | awk '/successful/ { print $NF }' >$1.id
	flags=$([ $3 = KSK ] && echo 257 || echo 256)
	ods-hsmutil -c conf.xml dnskey $(cat $1.id) . $flags $2 | grep DNSKEY >$1.key
	echo "<Flags>$flags</Flags><Algorithm>$2</Algorithm><Locator>$(cat $1.id)</Locator>" >$1
}
publish() { echo "<Key>$(cat $1)<Publish/></Key>" >$1.use; }
activate() { echo "<Key>$(cat $1)<$(echo $1 | cut -c1)SK/><Publish/></Key>" >$1.use; }
remove() { rm $1.use; }
salt() { echo "<NSEC3><Hash><Algorithm>1</Algorithm><Iterations>0</Iterations><Salt>$(echo abcdef01 | cut -c-$((2 * $1)))</Salt></Hash></NSEC3>" >denial; }
configure() {
	echo "<SignerConfiguration><Zone name='.'><Signatures><Resign>PT2H</Resign><Refresh>PT0S</Refresh><Validity><Default>P14D</Default><Denial>P14D</Denial></Validity>
	<Jitter>PT1H</Jitter><InceptionOffset>PT1H</InceptionOffset></Signatures><Denial>$(cat denial)</Denial><Keys><TTL>PT1S</TTL>$(cat *.use)</Keys>
	<SOA><TTL>PT1S</TTL><Minimum>PT1S</Minimum><Serial>counter</Serial></SOA></Zone></SignerConfiguration>" >sign.xml
}
sign() { configure; ods-signer -s run/opendnssec/engine.sock update .; }
`

// openDNSSECFiles are filled in as the configurations of [stockPrimaries] are.
var openDNSSECFiles = map[string]string{
	"hsm.conf": "directories.tokendir = DIR/tokens\n",
	"denial":   "<NSEC/>",
	"zone":     rolloverZone(2),
	"conf.xml": `<Configuration>
		<RepositoryList><Repository name="t"><Module>/usr/lib/softhsm/libsofthsm2.so</Module><TokenLabel>t</TokenLabel><PIN>1234</PIN></Repository></RepositoryList>
		<Common><PolicyFile>DIR/none</PolicyFile><ZoneListFile>DIR/zones.xml</ZoneListFile></Common>
		<Enforcer><Datastore><SQLite>DIR/db</SQLite></Datastore><WorkingDirectory>DIR</WorkingDirectory></Enforcer>
		<Signer><WorkingDirectory>DIR</WorkingDirectory><WorkerThreads>1</WorkerThreads>
		<Listener><Interface><Address>127.0.0.1</Address><Port>PORT</Port></Interface></Listener></Signer></Configuration>`,
	"zones.xml": `<ZoneList><Zone name="."><Policy>p</Policy><SignerConfiguration>DIR/sign.xml</SignerConfiguration><Adapters>
		<Input><Adapter type="File">DIR/zone</Adapter></Input><Output><Adapter type="DNS">DIR/out.xml</Adapter></Output></Adapters></Zone></ZoneList>`,
	"out.xml": `<Adapter><DNS><TSIG><Name>halden</Name><Algorithm>hmac-sha256</Algorithm><Secret>SECRET</Secret></TSIG><Outbound>
		<ProvideTransfer><Peer><Prefix>127.0.0.1</Prefix><Key>halden</Key></Peer></ProvideTransfer>
		<Notify><Remote><Address>127.0.0.1</Address><Port>NOTIFY</Port><Key>halden</Key></Remote></Notify></Outbound></DNS></Adapter>`,
}

func TestOpenDNSSECsRolloversReachAValidatingResolver(t *testing.T) {
	prereq.Long(t)
	need(t, "ods-signerd", "ods-hsmutil", "softhsm2-util", "unbound", "dig")
	if out, err := output("unshare", "-rm", "true"); err != nil {
		prereq.Missing(t, "this machine gives no mount namespaces: %s", out)
	}
	t.Parallel()
	dir := t.TempDir()
	p := &stockPrimary{address: testport.Free(), notify: []string{testport.Free(), testport.Free(), testport.Free()}}
	for name, text := range openDNSSECFiles {
		write(t, filepath.Join(dir, name), strings.NewReplacer("DIR", dir, "PORT", portOf(p.address), "NOTIFY", portOf(p.notify[0]), "SECRET", primarySecret).Replace(text))
	}
	shell(t, dir, openDNSSECTools+"mkdir -p tokens run/opendnssec; softhsm2-util --init-token --free --label t --pin 1234 --so-pin 1234;"+rolloverKeys(8)+"; configure")
	p.n = startUnsigned(t, dir)
	p.replicas = p.n.followPrimary(p.address, p.notify, primarySecret, primarySecret, primarySecret)
	awaitPort(t, p.notify[0]) // a NOTIFY that is lost holds up the next ones for 15 s
	// Its socket and its process's id have fixed paths, so it gets a /run of its own.
	p.process = start(t, "unshare", "-rm", "sh", "-ec", `mount --bind $0/run /run; SOFTHSM2_CONF=$0/hsm.conf exec ods-signerd -d -vv -c $0/conf.xml`, dir)
	defer p.stop(syscall.SIGKILL) // after SIGTERM it can hang for good
	newRollover(t, p).play(dir, openDNSSECTools, signWithBoth)
}
