package stories

import (
	"crypto"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
)

// The mock servers.
const (
	rootServer = "198.51.100.1"
	registry   = "198.51.100.2"
	bankServer = "198.51.100.3"
	bankIPv6   = "2001:db8:53::3"
	hoster     = "198.51.100.4"
	forwarder  = "198.51.100.5"
	evilServer = "198.51.100.66"

	trueAddress  = "192.0.2.1"
	falseAddress = "192.0.2.66"

	soaData = " SOA a.root. h.root. 1 1800 900 604800 3600"
)

// A key is one that dnssec-keygen has made.
type key struct {
	file    string // without its ending
	public  *dns.DNSKEY
	private crypto.Signer
}

func newKey(zone, algorithm string, flags ...string) *key {
	dir := newFolder()
	args := append([]string{"-q", "-K", dir, "-a", algorithm, "-L", "3600"}, flags...)
	file := filepath.Join(dir, strings.TrimSpace(string(must(exec.Command("dnssec-keygen", append(args, zone)...).Output()))))
	content := func(ending string) *strings.Reader {
		return strings.NewReader(string(must(os.ReadFile(file + ending))))
	}
	public := must(dns.ReadRR(content(".key"), file)).(*dns.DNSKEY)
	return &key{file, public, must(public.ReadPrivateKey(content(".private"), file)).(crypto.Signer)}
}

func newKSK(zone string) *key { return newKey(zone, "ECDSAP256SHA256", "-f", "KSK") }

func (k *key) ds() string { return k.public.ToDS(dns.SHA256).String() }

func records(lines ...string) (list []dns.RR) {
	for _, line := range lines {
		list = append(list, must(dns.NewRR(line)))
	}
	return list
}

// sign returns a set of records with its signature.
func (k *key) sign(lines ...string) []dns.RR {
	set, now := records(lines...), uint32(time.Now().Unix())
	sig := &dns.RRSIG{Hdr: dns.RR_Header{Ttl: 3600}, Algorithm: k.public.Algorithm, KeyTag: k.public.KeyTag(), SignerName: k.public.Hdr.Name, Inception: now - 3600, Expiration: now + 86400}
	check(sig.Sign(k.private, set))
	return append(set, sig)
}

func (k *key) soa() []dns.RR { return k.sign(k.public.Hdr.Name + soaData) }

// A zoneFile is a zone on disk.
type zoneFile struct{ apex, path string }

func plainZone(apex string, lines ...string) zoneFile {
	head := []string{"$ORIGIN " + apex, "$TTL 3600", "@" + soaData}
	return zoneFile{apex, write(filepath.Join(newFolder(), "zone"), append(head, lines...)...)}
}

// signedBy returns the zone with the keys' signatures. It must list those keys itself.
func (z zoneFile) signedBy(keys []*key, flags ...string) zoneFile {
	dir := newFolder()
	args := append([]string{"-q", "-P", "-d", dir, "-O", "full", "-o", z.apex, "-f", dir + "/zone"}, flags...)
	args = append(args, z.path)
	for _, k := range keys {
		args = append(args, k.file)
	}
	if out, err := exec.Command("dnssec-signzone", args...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("signing %s: %v\n%s", z.apex, err, out))
	}
	return zoneFile{z.apex, dir + "/zone"}
}

func (k *key) zone(lines ...string) zoneFile {
	return plainZone(k.public.Hdr.Name, append(lines, k.public.String())...).signedBy([]*key{k}, "-z")
}

// An internet is the zones that all tests share, and the NSDs that serve them.
type internet struct {
	backstage *namespace
	root, tld *key
	// tldLines are the records of tld., without its SOA record and keys.
	tldLines          []string
	rootZone, tldZone zoneFile
	grandZone         zoneFile          // a root that holds www.bank.tld. itself
	servers           map[string]string // by host or by the name of a lie, the address of an NSD in backstage
}

var theInternet = sync.OnceValue(func() *internet {
	in := &internet{backstage: newNamespace(lasting), root: newKSK("."), tld: newKSK("tld."), servers: map[string]string{}}
	bank, sub, same, lame := newKSK("bank.tld."), newKSK("sub.bank.tld."), newKSK("same.tld."), newKSK("lame.tld.")
	www, wildcard := "www A "+trueAddress, "* A "+trueAddress
	registryNS, rootNS := []string{"@ NS nic", "nic A " + registry}, []string{"@ NS a.root.", "a.root. A " + rootServer}
	bankGlue := []string{"ns.bank A " + bankServer, "ns.bank AAAA " + bankIPv6}
	with := func(lines []string, more ...string) []string { return append(lines[:len(lines):len(lines)], more...) }

	in.tldLines = with(registryNS, append(bankGlue,
		"direct A "+trueAddress, "a.empty A "+trueAddress, "*.wild A "+falseAddress, "a.b.wild A "+trueAddress, "glue CNAME ns.open",
		"bank NS ns.bank", bank.ds(),
		"same NS nic", same.ds(), // on the registry's server
		"plain NS nic",                              // likewise, and unsigned
		"alias NS registry.example.",                // likewise, under another name
		"lame NS nic", "lame NS ns.bank", lame.ds(), // which the registry's server does not serve
		"open NS ns.open", "ns.open A "+bankServer, // unsigned
		"moved NS ns.bank", // which names another server itself
		"hosted NS ns.host.example.")...)
	in.tldZone = in.tld.zone(in.tldLines...)
	in.rootZone = in.root.zone(with(rootNS, "tld. NS nic.tld.", "nic.tld. A "+registry, in.tld.ds(), "example. NS ns.example.", "ns.example. A "+hoster,
		"glued. NS ns.bank.tld.", "ns.bank.tld. A "+bankServer)...)
	in.grandZone = in.root.zone(with(rootNS, "www.bank.tld. A "+falseAddress)...)
	moved := plainZone("moved.tld.", "@ NS new", "new A "+hoster, wildcard)
	large := make([]string, 20)
	for i := range large {
		large[i] = fmt.Sprintf("large TXT %0250d", i)
	}

	for name, zones := range map[string][]zoneFile{
		rootServer: {in.rootZone},
		registry: {in.tldZone, plainZone("plain.tld.", "@ NS nic.tld.", wildcard), plainZone("alias.tld.", "@ NS registry.example.", wildcard),
			same.zone("@ NS nic.tld.", www, "up CNAME direct.tld.", "gone CNAME absent.tld.", "over CNAME www.bank.tld.")},
		bankServer: {moved, plainZone("open.tld.", "@ NS ns", "ns A "+bankServer, "ns TXT own", www), lame.zone("@ NS nic.tld.", "@ NS ns.bank.tld.", www),
			plainZone("glued.", "@ NS ns.bank.tld.", wildcard),
			bank.zone(with(large, "@ NS ns", "ns A "+bankServer, "ns AAAA "+bankIPv6, www, "* TXT t", "sub NS ns.sub", "ns.sub A "+hoster, sub.ds())...)},
		hoster: {moved, sub.zone("@ NS ns", "ns A "+hoster, www, "other A "+trueAddress), plainZone("hosted.tld.", "@ NS ns.host.example.", wildcard),
			plainZone("example.", "@ NS ns", "ns A "+hoster, "ns.host A "+hoster, "registry A "+registry, www, "*.many A "+trueAddress, "bank CNAME www.bank.tld.",
				"evil NS ns.evil", "ns.evil A "+evilServer),
			plainZone("copy.example.", "@ NS ns.example.", www), plainZone("open.tld.", "@ NS ns.host.example.", wildcard)},

		"registry answers":  {in.tld.zone(with(registryNS, "www.bank A "+falseAddress)...)},
		"registry denies":   {in.tld.zone(with(registryNS, "other.bank A "+falseAddress)...)},
		"registry wildcard": {in.tld.zone(with(registryNS, "*.bank A "+falseAddress)...)},
		"root answers":      {in.grandZone},
		"root wildcard":     {in.root.zone(with(rootNS, "* A "+falseAddress, "tlc. NS a.root.", "tle. NS a.root.")...)},
	} {
		address := fmt.Sprintf("127.0.0.1:%d", 5400+len(in.servers))
		in.servers[name] = address
		startNSD(lasting, in.backstage, []string{address}, zones...)
	}
	in.servers[bankIPv6] = in.servers[bankServer]
	return in
})

func startNSD(o owner, n *namespace, addresses []string, zones ...zoneFile) {
	dir, inMemory := newFolder(), must(os.MkdirTemp(prereq.Memory, "halden-test-")) // see [prereq.MemoryFolder]
	o.Cleanup(func() { os.RemoveAll(inMemory) })
	lines := []string{"remote-control:", "control-enable: no", "server:", `username: ""`, `database: ""`, `pidfile: ""`, `zonelistfile: ""`, `xfrdfile: ""`,
		"xfrdir: " + inMemory, "answer-cookie: yes", "rrl-ratelimit: 0", "rrl-size: 100", "minimal-responses: yes", "tcp-count: 1000", "zonesdir: " + dir}
	for _, address := range addresses {
		lines = append(lines, "ip-address: "+strings.Replace(address, ":", "@", 1))
	}
	for _, z := range zones {
		lines = append(lines, "zone:", fmt.Sprintf("name: %q", z.apex), "zonefile: "+z.path, "provide-xfr: 0.0.0.0/0 NOKEY")
	}
	p := n.start(o, dir, "nsd", "-d", "-c", write(dir+"/nsd.conf", lines...))
	check(p.awaitLog("nsd started"))
}

// exchange puts a question to a server in a namespace.
func exchange(n *namespace, network, address string, q *dns.Msg) (*dns.Msg, error) {
	conn, err := n.connect(network, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	client := dns.Client{Timeout: waitLimit / 3}
	reply, _, err := client.ExchangeWithConn(q, &dns.Conn{Conn: conn})
	return reply, err
}

// A network is a log of one zone, with replicas and witnesses.
type network struct {
	apex, dir string
	backstage *namespace
}

const networkAddress = "127.0.0.1:8080"

func newNetwork(o owner, z zoneFile) *network {
	n := &network{z.apex, newFolder(), newNamespace(o)}
	p := n.backstage.start(o, n.dir, "halden", "dev", "--dir", n.dir+"/net", "--witnesses", "4", "--zone", z.path, "--listen", networkAddress)
	check(p.awaitLog("cosigned"))
	// So that it ends its nodes.
	o.Cleanup(func() {
		p.cmd.Process.Signal(os.Interrupt)
		<-p.ended
	})
	return n
}

// submit makes a change, whatever the gate thinks of it.
func (n *network) submit(args ...string) error {
	_, err := n.backstage.run(append([]string{"halden", "submit", "--server", "http://" + networkAddress, "--token-file", n.dir + "/net/token", "--force"}, args...)...)
	return err
}

var (
	tldNetwork  = sync.OnceValue(func() *network { return newNetwork(lasting, theInternet().tldZone) })
	rootNetwork = sync.OnceValue(func() *network { return newNetwork(lasting, theInternet().rootZone) })
)
