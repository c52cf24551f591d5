package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
)

// An internet is a router with a host on each of its links, all in namespaces of their
// own. They belong to one process, and go when that ends.
type internet struct {
	t     *testing.T
	dir   string
	enter []string // runs a command on the router
	links int
}

func newInternet(t *testing.T) *internet {
	need(t, "ip", "nft", "unshare", "nsenter")
	if out, err := output("unshare", "-rnm", "sh", "-ec", "ip link add name one type veth peer name two; ip addr add 2001:db8::1/64 dev one; nft add table inet t"); err != nil {
		prereq.Missing(t, "this machine gives no network namespaces with IPv6 and nftables: %s", out)
	}
	n := &internet{t: t, dir: t.TempDir()}
	hosts := write(t, filepath.Join(n.dir, "hosts"), "127.0.0.1 localhost\n")
	router := start(t, "unshare", "-rnm", "sh", "-ec", "mount -t tmpfs none /run; mount --bind "+hosts+" /etc/hosts; echo ready; exec sleep 900")
	awaitText(t, "ready", router.log)
	n.enter = []string{"nsenter", "--target", fmt.Sprint(router.cmd.Process.Pid), "--user", "--net", "--mount", "--preserve-credentials"}
	n.sh(`echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
		nft add table inet f
		nft add chain inet f pre '{ type filter hook prerouting priority -450; }'
		nft add chain inet f pass '{ type filter hook forward priority 0; }'
		nft add chain inet f nat '{ type nat hook postrouting priority 100; }'`)
	return n
}

// sh runs a script on the router.
func (n *internet) sh(script string, args ...any) {
	n.t.Helper()
	if out, err := output(append(slices.Clone(n.enter), "sh", "-exc", fmt.Sprintf(script, args...))...); err != nil {
		n.t.Fatalf("%v\n%s", err, out)
	}
}

func (n *internet) on(host string, argv ...string) []string {
	return slices.Concat(n.enter, []string{"ip", "netns", "exec", host}, argv)
}

// attach adds a host with those versions of IP, and a name for its addresses.
func (n *internet) attach(host string, versions ...int) config.Site {
	n.links++
	n.sh(`ip netns add %[1]s; ip netns exec %[1]s sh -c 'echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad'
		ip link add name to-%[1]s up type veth peer name eth0 netns %[1]s; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up
		ip -n %[1]s link set eth0 gso_max_segs 1 # packets leave one by one, as on a wire`, host)
	for _, version := range versions {
		prefix, bits := fmt.Sprintf("198.18.%d.", n.links), 24
		if version == 6 {
			prefix, bits = fmt.Sprintf("2001:db8:%d::", n.links), 64
		}
		n.sh(`ip addr add %[2]s1/%[3]d dev to-%[1]s; ip -n %[1]s addr add %[2]s2/%[3]d dev eth0; ip -n %[1]s route add default via %[2]s1
			echo %[2]s2 %[1]s.test >>/etc/hosts`, host, prefix, bits)
	}
	return config.Site{Listen: ":7400", Advertise: host + ".test:7400", HTTP: ":7480"}
}

// narrow drops a host's packets if they are over that size or are fragments, and tells nobody.
func (n *internet) narrow(host string, mtu int) {
	n.sh(`for rule in 'meta l4proto udp meta length gt %[2]d' 'ip frag-off & 0x3fff != 0' 'exthdr frag exists'; do
			nft add rule inet f pre iifname to-%[1]s "$rule" drop
			nft add rule inet f pass oifname to-%[1]s "$rule" drop
		done`, host, mtu)
}

// hide puts a host behind the worst kind of NAT, which picks a new port for each peer.
// It announces the NAT's address, where nothing is forwarded.
func (n *internet) hide(host string) string {
	const public = "198.19.0.1"
	n.sh(`ip addr add %[2]s/32 dev to-%[1]s
		nft add rule inet f nat iifname to-%[1]s snat ip to %[2]s fully-random
		nft add rule inet f pass oifname to-%[1]s ct state != established drop
		nft add chain inet f in '{ type filter hook input priority 0; }'
		nft add rule inet f in ip daddr %[2]s drop
		echo %[2]s nat.test >>/etc/hosts`, host, public)
	return "nat.test:7400"
}

// The threshold is all of the witnesses, so each statement shows that every one has signed.
func TestWitnessesOnRealNetworks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for common, rare := range map[int]int{4: 6, 6: 4} {
		t.Run(fmt.Sprint("among IPv", common), func(t *testing.T) {
			t.Parallel()
			n := newInternet(t)
			plan := config.Plan{Dir: filepath.Join(n.dir, "nodes"), Program: filepath.Join(scratch, "halden")}
			plan.Replica.Zone = must(filepath.Abs("../internal/dns/zone/example.zone"))
			replicas, witnesses := []string{"a", "b", "c"}, []string{"odd", "narrow", "hidden", "ann", "bob", "cat", "dan"}
			for _, host := range replicas {
				plan.Replicas = append(plan.Replicas, n.attach(host, 4, 6))
			}
			for _, host := range witnesses {
				version := common
				if host == "odd" {
					version = rare
				} else if host == "hidden" {
					version = 4
				}
				site := n.attach(host, version)
				if host == "hidden" {
					site.Advertise = n.hide(host)
				}
				plan.Witnesses = append(plan.Witnesses, site)
			}
			n.narrow("narrow", 1280)
			plan.Threshold = len(witnesses)
			nodes := must(config.LayOut(plan))

			for i, host := range replicas {
				start(t, n.on(host, nodes.Replicas[i].Argv...)...)
			}
			running := make([]*process, len(witnesses))
			for i, host := range witnesses {
				running[i] = start(t, n.on(host, nodes.Witnesses[i].Argv...)...)
			}
			await := func(want, host string, args ...string) {
				t.Helper()
				awaitText(t, want, func() string { out, _ := output(n.on(host, append([]string{"halden"}, args...)...)...); return out })
			}
			publish := func(name string, records int) {
				t.Helper()
				var edits strings.Builder
				for i := range records {
					fmt.Fprintf(&edits, "add n%d.%s. TXT \"%s\"\n", i, name, strings.Repeat("x", 200))
				}
				file := write(t, filepath.Join(n.dir, name), edits.String())
				eventually(t, func() error {
					out, err := output(n.on("a", "halden", "submit", "--server", "http://127.0.0.1:7480", "--token-file", nodes.TokenFile, "--file", file)...)
					if err != nil {
						return fmt.Errorf("%w: %s", err, out)
					}
					return nil
				})
				for _, host := range witnesses {
					await("xxxx", host, "lookup", "n0."+name+".", "--roster", nodes.RosterFile, "--server", "http://127.0.0.1:7480")
				}
			}
			publish("small", 10)
			publish("large", 2000)

			t.Log("each of the three starts again, and must hear from its sample")
			for i, host := range witnesses[:3] {
				running[i].stop(syscall.SIGKILL)
				running[i] = start(t, n.on(host, nodes.Witnesses[i].Argv...)...)
			}
			publish("again", 10)

			doctor := func(i int, want string) {
				t.Helper()
				await(want, witnesses[i], "doctor", "--config", nodes.Witnesses[i].Config, "--server", "http://a.test:7480")
			}
			doctor(0, fmt.Sprintf("note  ip        it has only IPv%d", rare))
			doctor(1, "note  mtu       ")
			doctor(2, "note  outside   it has no open port")
			doctor(3, "ok    mtu       ")
			n.narrow("narrow", 1200)
			doctor(1, "FAIL  mtu       ")
		})
	}
}

// F3015, F3016 and F3017. No node is restarted, and the threshold is all of the witnesses.
func TestNodesTakeWhateverPathWorks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newInternet(t)
	plan := config.Plan{Dir: filepath.Join(n.dir, "nodes"), Program: filepath.Join(scratch, "halden")}
	plan.Replica.Zone = must(filepath.Abs("../internal/dns/zone/example.zone"))
	replicas, witnesses := []string{"a", "b", "c"}, []string{"ann", "bob", "cat"}
	for _, host := range replicas {
		plan.Replicas = append(plan.Replicas, n.attach(host, 4, 6))
	}
	for _, host := range witnesses {
		plan.Witnesses = append(plan.Witnesses, n.attach(host, 4, 6))
	}
	plan.Threshold = len(witnesses)
	nodes := must(config.LayOut(plan))
	// The file is mounted, so it must be changed in place.
	rename := func(script string) { n.sh(`hosts=$(sed -E '%s' /etc/hosts); echo "$hosts" >/etc/hosts`, script) }
	publish := func(name string) {
		t.Helper()
		file := write(t, filepath.Join(n.dir, name), "add "+name+". TXT here\n")
		for _, host := range replicas {
			eventually(t, func() error {
				out, err := output(n.on(host, "halden", "submit", "--server", "http://127.0.0.1:7480", "--token-file", nodes.TokenFile, "--file", file)...)
				if err != nil {
					return fmt.Errorf("%w: %s", err, out)
				}
				return nil
			})
		}
	}

	t.Log("each replica is known by the second of its addresses, and ann's firewall lets in only answers")
	for i, host := range replicas {
		n.sh(`ip -n %s addr add 198.18.%d.3/24 dev eth0`, host, i+1)
	}
	rename(`s/^(198.18.[123]).2 /\1.3 /`)
	n.sh(`nft add rule inet f pass oifname to-ann ct state != established drop
		nft add rule inet f pass meta nfproto ipv6 drop`)
	for i, host := range replicas {
		start(t, n.on(host, nodes.Replicas[i].Argv...)...)
	}
	for i, host := range witnesses {
		start(t, n.on(host, nodes.Witnesses[i].Argv...)...)
	}
	publish("floating")

	t.Log("a replica and a witness get new addresses")
	for link, host := range map[int]string{2: "b", 5: "bob"} {
		n.sh(`ip -n %[1]s -4 addr flush dev eth0; ip -n %[1]s addr add 198.18.%[2]d.4/24 dev eth0; ip -n %[1]s route add default via 198.18.%[2]d.1`, host, link)
	}
	rename(`s/^(198.18.[25]).[23] /\1.4 /`)
	publish("renumbered")

	t.Log("IPv6 begins to work, and IPv4 fails")
	n.sh(`nft flush chain inet f pass
		nft add rule inet f pass oifname to-ann ct state != established drop
		nft add rule inet f pass meta nfproto ipv4 drop`)
	publish("six")
}
