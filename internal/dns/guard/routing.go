package guard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Two locks hold the resolver's packets. Routing rules send them to a table, whose routes lead to the device while the guard
// has it open, and else nowhere. An nftables table refuses them on any other way out. Network managers flush the first, and
// firewalls the second. Either fails closed, unless another program has rules before ours.
const (
	deviceName    = "halden0"
	rulePriority  = "53"
	routingTable  = "5353"
	firewallTable = "inet halden_guard"
	// packetMark is what the firewall table gives the resolver's packets. If any table changes a packet, the kernel routes it again,
	// and then without its user.
	packetMark = "0x48616c64"
	// lockProbe is a datagram that the firewall table drops, so that a process without privilege can see that table.
	lockProbe = "halden??"
)

// The device's addresses are the source of the resolver's packets, unless it has chosen another. No packet from outside reaches them.
var (
	deviceIPv4 = netip.MustParseAddr("169.254.53.53")
	deviceIPv6 = netip.MustParseAddr("fd68:616c:6465::53")
)

// A family is IPv4 or IPv6.
type family struct {
	flag    string     // of the ip command
	match   string     // its name in nftables
	address netip.Addr // of the device
}

var (
	ipv4 = family{"-4", "ip", deviceIPv4}
	ipv6 = family{"-6", "ip6", deviceIPv6}
)

// families returns those that the kernel has.
func families() []family {
	if _, err := os.Stat("/proc/sys/net/ipv6"); err != nil {
		return []family{ipv4}
	}
	return []family{ipv4, ipv6}
}

// The destinations that may be routed to the guard, as the ip command spells them.
const (
	everywhere  = "default"
	privateIPv6 = "fc00::/7"
	nowhere     = ""
)

// reach returns the destinations of the family that are to be routed to the guard. Packets to the others fail at once,
// as they would without it. Knot Resolver heeds no later error, and would wait for each such server.
func (f family) reach(ctx context.Context) (string, error) {
	if f == ipv4 {
		return everywhere, nil
	}
	reach := nowhere
	addresses, _ := net.InterfaceAddrs()
	for _, a := range addresses {
		prefix, _ := netip.ParsePrefix(a.String())
		switch address := prefix.Addr(); {
		case !address.Is6() || !address.IsGlobalUnicast() || address == deviceIPv6:
		case address.IsPrivate():
			reach = privateIPv6
		default:
			return everywhere, nil
		}
	}
	if reach == nowhere {
		return reach, nil
	}
	routes, err := f.ip(ctx, "route list table all type unicast")
	for line := range strings.Lines(routes) {
		to, _, _ := strings.Cut(line, " ")
		isPublic := to == everywhere || strings.HasPrefix(to, "2") || strings.HasPrefix(to, "3") || strings.HasPrefix(to, "::/")
		if isPublic && !strings.Contains(line, " dev "+deviceName) {
			return everywhere, nil
		}
	}
	return reach, err
}

// routing is what a configuration asks of the kernel.
type routing struct {
	uid      uint32     // of the resolver
	resolver netip.Addr // at which it may ask itself
	pass     []netip.Prefix
	observe  bool

	servers   []netip.AddrPort // of each zone's "halden resolver"
	serverUID uint32
}

func routingOf(c *Config) (*routing, error) {
	uid, err := uidOf(c.User)
	if err != nil {
		return nil, fmt.Errorf("the DNS resolver's user: %w", err)
	}
	if uid == 0 {
		return nil, errors.New("the DNS resolver must have a user of its own, and not run as root")
	}
	resolver, err := netip.ParseAddrPort(cmp.Or(c.Resolver, DefaultResolver))
	if err != nil {
		return nil, err
	}
	r := &routing{uid: uid, resolver: resolver.Addr().Unmap().WithZone(""), observe: c.Observe}
	for _, z := range c.Zones {
		server, err := netip.ParseAddrPort(z.Server)
		if err != nil {
			return nil, err
		}
		r.servers = append(r.servers, server)
	}
	if r.serverUID, err = c.serverUID(); err != nil {
		return nil, fmt.Errorf("server_user: %w", err)
	}
	r.pass, err = c.passed()
	return r, err
}

// selectors returns what the rules of a family match.
func (r *routing) selectors(f family) []string {
	user := fmt.Sprintf("uidrange %d-%[1]d", r.uid)
	// The last two are for the guard's ends of TCP connections, and for the last packets of closed ones, which have no user.
	selectors := []string{user + " dport 53", "oif " + deviceName, "from " + f.address.String()}
	if r.observe {
		return selectors
	}
	return append(selectors, user+" dport 853", "fwmark "+packetMark)
}

func (r *routing) passOf(f family) []netip.Prefix {
	return slices.DeleteFunc(slices.Clone(r.pass), func(p netip.Prefix) bool { return p.Addr().Is4() != f.address.Is4() })
}

// firewall returns the nftables script that replaces the table in one step.
func (r *routing) firewall() string {
	if r.observe {
		return noFirewall
	}
	var exempt, in string
	for _, f := range families() {
		// Packets to this machine's own addresses are never routed to the device. Glue could send the resolver to a forwarder there.
		if r.resolver.Is4() == f.address.Is4() {
			exempt += fmt.Sprintf("oifname \"lo\" %s daddr %v accept\n", f.match, r.resolver)
		}
		in += fmt.Sprintf("%s daddr %v drop\n", f.match, f.address)
		for _, prefix := range r.passOf(f) {
			exempt += fmt.Sprintf("%s daddr %v accept\n", f.match, prefix)
			in += fmt.Sprintf("%s saddr %v accept\n", f.match, prefix)
		}
	}
	return noFirewall + strings.NewReplacer(
		"$TABLE", firewallTable,
		"$DEVICE", strconv.Quote(deviceName),
		"$QUESTIONS", fmt.Sprintf("meta l4proto { tcp, udp } th dport { 53, 853 } meta skuid %d", r.uid),
		"$USER", fmt.Sprint(r.uid),
		"$MARK", packetMark,
		"$PROBE", fmt.Sprintf("udp dport %d udp length %d @th,64,64 0x%x", r.servers[0].Port(), udpHeader+len(lockProbe), lockProbe),
		"$EXEMPT", exempt,
		"$SQUATTERS", r.squatterRules(),
		"$INCOMING", in,
	).Replace(firewallScript)
}

// firewallScript marks and locks after all other tables. Only the chain "leaving" sees the device by which a packet does leave.
// The chain "refuse" comes first because it can tell the resolver at once.
// The last rule is for a resolver with a source address of its own. It works for connected sockets.
const firewallScript = `table $TABLE {
chain exempt {
$EXEMPT}
chain refuse {
jump exempt
oifname $DEVICE th dport 53 accept
meta l4proto tcp reject with tcp reset
reject
}
chain output {
type filter hook output priority filter
$QUESTIONS jump refuse
oifname "lo" $PROBE drop
$SQUATTERS}
chain reroute {
type route hook output priority 2147483647
$QUESTIONS oifname $DEVICE meta mark set $MARK
}
chain leaving {
type filter hook postrouting priority 2147483647
oifname $DEVICE accept
$QUESTIONS jump exempt
$QUESTIONS drop
}
chain input {
type filter hook input priority filter
iifname { "lo", $DEVICE } accept
$INCOMING
udp sport 53 meta skuid $USER drop
}
}
`

// squatterRules silence any other account that listens on a zone's port while "halden resolver" is down.
func (r *routing) squatterRules() (rules string) {
	for _, server := range r.servers {
		f, address := ipv6, server.Addr().Unmap().WithZone("")
		if address.Is4() {
			f = ipv4
		}
		rules += fmt.Sprintf("%s saddr %v meta l4proto { tcp, udp } th sport %d meta skuid != 0 meta skuid != %d drop\n", f.match, address, server.Port(), r.serverUID)
	}
	return rules
}

// noFirewall makes the table first, so that deleting it cannot fail.
const noFirewall = "add table " + firewallTable + "\ndelete table " + firewallTable + "\n"

// run runs a program with some input, and returns its output.
func run(ctx context.Context, input string, command ...string) (string, error) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(out)))
	}
	return string(out), nil
}

// ip runs commands of the ip program, and returns their output.
func (f family) ip(ctx context.Context, commands ...string) (string, error) {
	return run(ctx, strings.Join(commands, "\n")+"\n", "ip", f.flag, "-batch", "-")
}

// listed is what the kernel has of one family.
type listed struct {
	rules  int    // that lead to the table
	closed bool   // the table has its last route, which refuses
	open   string // the destinations of the table's route to the device
	down   bool   // the kernel passes over that route, since no guard has the device open
}

func (f family) list(ctx context.Context) (listed, error) {
	rules, err := f.ip(ctx, "rule list priority "+rulePriority+" table "+routingTable)
	if err != nil || rules == "" {
		return listed{}, err
	}
	routes, err := f.ip(ctx, "route list table "+routingTable)
	if err != nil && !strings.Contains(err.Error(), "does not exist") {
		return listed{}, err
	}
	open := nowhere
	for _, to := range []string{everywhere, privateIPv6} {
		if strings.Contains(routes, to+" dev "+deviceName) {
			open = to
		}
	}
	return listed{
		rules:  strings.Count(rules, "\n"),
		closed: strings.Contains(routes, "prohibit default"),
		open:   open,
		down:   strings.Contains(routes, "linkdown"),
	}, nil
}

// awaitCarrier returns once the kernel has noticed that the device is open, which may take it a second.
func awaitCarrier(ctx context.Context) error {
	for _, f := range families() {
		have, err := f.list(ctx)
		for err == nil && have.down {
			time.Sleep(10 * time.Millisecond)
			have, err = f.list(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// The ways in which the kernel may differ from the configuration.
var (
	errNotInstalled = errors.New(`the guard's routing is not in place: run "halden guard install"`)
	errRulesLost    = fmt.Errorf("%w: rules are missing", errNotInstalled)
	errRouteLost    = fmt.Errorf("%w: the route to its device does not fit the machine's addresses", errNotInstalled)
	errLockLost     = fmt.Errorf("%w: its nftables table is missing", errNotInstalled)
)

// check needs no privilege. Only after errRouteLost is it sure that no packet has gone round the guard: without the
// firewall table, another program's earlier rule may have taken them.
func (r *routing) check(ctx context.Context) error {
	var lesser error
	for _, f := range families() {
		have, err := f.list(ctx)
		if err != nil {
			return err
		}
		reach, err := f.reach(ctx)
		switch {
		case err != nil:
			return err
		case have.rules != len(r.selectors(f)) || have.closed == r.observe:
			return errRulesLost
		case have.open != reach:
			lesser = errRouteLost
		}
	}
	if !r.observe && !r.isLocked() {
		return errLockLost
	}
	return lesser
}

// isLocked sends the probe to a zone's server. No other firewall may drop packets to that, since the guard cannot work without them.
// If no socket can be had, it says yes.
func (r *routing) isLocked() bool {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(r.servers[0]))
	if err != nil {
		return true
	}
	defer conn.Close()
	_, err = conn.Write([]byte(lockProbe))
	return errors.Is(err, syscall.EPERM)
}

// Install routes the resolver's packets to the guard's device, which the user owner may then open. It needs root, and
// may be repeated. It flushes the resolver if the configuration is new, or if packets may have gone round the guard.
func Install(ctx context.Context, c *Config, owner string) (flushed bool, err error) {
	r, err := routingOf(c)
	if err != nil {
		return false, err
	}
	ownerID, err := uidOf(owner)
	if err != nil {
		return false, fmt.Errorf("the guard's user: %w", err)
	}
	if ownerID == r.uid {
		return false, errors.New("the guard and the DNS resolver must have different users")
	}
	// The device's alias says for which configuration the resolver was last flushed, if both locks have held since.
	alias := fmt.Sprintf("halden-%x", sha256.Sum256(fmt.Append(nil, r.uid, c.Pass, c.Observe, c.Zones, ownerID)))[:32]
	link, _ := ipv4.ip(ctx, "link show "+deviceName)
	hasHeld := strings.Contains(link, alias)
	if hasHeld {
		err := r.check(ctx)
		hasHeld = err == nil || errors.Is(err, errRouteLost)
	}
	if !hasHeld && link != "" {
		if _, err := ipv4.ip(ctx, "link set "+deviceName+" alias unflushed"); err != nil {
			return false, err
		}
	}
	if _, err := run(ctx, r.firewall(), "nft", "-f", "-"); err != nil {
		return false, err
	}
	if hasHeld {
		return false, r.openRoutes(ctx)
	}
	if err := r.build(ctx, ownerID); err != nil {
		return false, err
	}
	if _, err := run(ctx, "", c.Flush...); err != nil {
		return false, fmt.Errorf("flushing the DNS resolver: %w", err)
	}
	_, err = ipv4.ip(ctx, "link set "+deviceName+" alias "+alias)
	return true, err
}

// build makes the device, the routes and the rules anew. The firewall table holds the packets meanwhile.
func (r *routing) build(ctx context.Context, owner uint32) error {
	if err := unroute(ctx); err != nil {
		return err
	}
	// No DNS message over UDP needs fragments at this MTU.
	_, err := ipv4.ip(ctx, fmt.Sprintf("tuntap add mode tun name %s user %d", deviceName, owner),
		"link set "+deviceName+" mtu 65535 txqueuelen 8192 up")
	if err != nil {
		return err
	}
	// Replies come from addresses whose routes lead elsewhere, which a strict filter would drop.
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/rp_filter", []byte("2"), 0); err != nil {
		return err
	}
	for _, f := range families() {
		// While no guard has the device open, packets take the next route at once, and the resolver does not wait for timeouts.
		setting := "/proc/sys/net/ipv" + f.flag[1:] + "/conf/" + deviceName + "/ignore_routes_with_linkdown"
		if err := os.WriteFile(setting, []byte("1"), 0); err != nil {
			return err
		}
		var commands []string
		if !r.observe {
			commands = append(commands, "route add prohibit default metric 2 table "+routingTable)
		}
		for _, prefix := range r.passOf(f) {
			commands = append(commands, fmt.Sprintf("route replace throw %v table %s", prefix, routingTable))
		}
		// systemd-networkd removes the rules that it did not make, except the kernel's.
		for _, selector := range r.selectors(f) {
			commands = append(commands, "rule add priority "+rulePriority+" "+selector+" table "+routingTable+" protocol kernel")
		}
		if _, err := f.ip(ctx, commands...); err != nil {
			return err
		}
	}
	return r.openRoutes(ctx)
}

// openRoutes gives each family the route to the device that fits its reach.
func (r *routing) openRoutes(ctx context.Context) error {
	for _, f := range families() {
		if err := f.openRoute(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f family) openRoute(ctx context.Context) error {
	have, err := f.list(ctx)
	if err != nil {
		return err
	}
	reach, err := f.reach(ctx)
	if err != nil || reach == have.open {
		return err
	}
	const way = " dev " + deviceName + " metric 1 table " + routingTable
	if have.open != nowhere {
		_, err = f.ip(ctx, "route delete "+have.open+way, "address flush scope global dev "+deviceName)
	}
	if err != nil || reach == nowhere {
		return err
	}
	if err := f.enableOnDevice(); err != nil {
		return err
	}
	// Other programs must not choose this address as their source.
	shunned := map[family]string{ipv4: "scope link", ipv6: "nodad preferred_lft 0"}[f]
	_, err = f.ip(ctx, "link set "+deviceName+" up", fmt.Sprintf("address replace %v dev %s %s", f.address, deviceName, shunned),
		fmt.Sprintf("route add %s%s src %v", reach, way, f.address))
	return err
}

// enableOnDevice is for a machine on which new devices get no IPv6.
func (f family) enableOnDevice() error {
	if f == ipv4 {
		return nil
	}
	return os.WriteFile("/proc/sys/net/ipv6/conf/"+deviceName+"/disable_ipv6", []byte("0"), 0)
}

// Remove undoes [Install]. It needs root, and may be repeated.
func Remove(ctx context.Context) error {
	if err := unroute(ctx); err != nil {
		return err
	}
	_, err := run(ctx, noFirewall, "nft", "-f", "-")
	return err
}

// unroute removes the rules, the routes and the device.
func unroute(ctx context.Context) error {
	for _, f := range families() {
		have, err := f.list(ctx)
		if err != nil {
			return err
		}
		commands := slices.Repeat([]string{"rule delete priority " + rulePriority + " table " + routingTable}, have.rules)
		// The first route makes the table exist, so that flushing it cannot fail.
		commands = append(commands, "route replace prohibit default metric 2 table "+routingTable, "route flush table "+routingTable)
		if _, err := f.ip(ctx, commands...); err != nil {
			return err
		}
	}
	if _, err := net.InterfaceByName(deviceName); err != nil {
		return nil
	}
	_, err := ipv4.ip(ctx, "link delete "+deviceName)
	return err
}
