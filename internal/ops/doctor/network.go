package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/protocol/core"
)

func (e *exam) checkReplicas(ctx context.Context) Finding {
	// A replica's own address is for checkProcess.
	addresses := slices.DeleteFunc(slices.Clone(e.config.Authorities), func(a string) bool { return a == e.config.Advertise })
	errs := make([]error, len(addresses))
	var pings sync.WaitGroup
	for i, address := range addresses {
		pings.Go(func() { errs[i] = findReplica(ctx, address) })
	}
	pings.Wait()
	var silent []string
	for i, err := range errs {
		if err != nil {
			silent = append(silent, fmt.Sprintf("%s: %v", addresses[i], err))
		} else {
			e.answering = addresses[i]
		}
	}
	if len(silent) == 0 {
		return found(Good, "all %d answer", len(addresses))
	}
	f := found(Note, "%s", strings.Join(silent, "; "))
	if len(silent) == len(addresses) {
		f.Verdict = Bad
	}
	if errors.Is(errors.Join(errs...), transport.ErrNoRoute) {
		return f.fix("a witness must reach every replica: ask the authority for names with addresses of both IPv4 and IPv6")
	}
	return f.fix("check authorities in the configuration, and that the firewall lets UDP out; or else they are down")
}

// findReplica returns nil if the node at an address is the replica that is named after it.
func findReplica(ctx context.Context, address string) error {
	name, err := transport.NodeAt(ctx, address)
	if err == nil && name != core.Replica(address) {
		return fmt.Errorf("the node there calls itself %q", name)
	}
	return err
}

// checkFamilies names a node that has only one version of IP.
func (e *exam) checkFamilies(ctx context.Context) Finding {
	ipv4, ipv6 := transport.Families(ctx, e.config.Listen)
	has, lacks := "IPv4", "IPv6"
	switch {
	case ipv4 && ipv6:
		return found(Good, "it has both IPv4 and IPv6")
	case ipv6:
		has, lacks = lacks, has
	case !ipv4:
		return found(Skipped, "it has no route to the Internet from %s", e.config.Listen)
	}
	const fix = `if the machine has %s, set listen to ":PORT", and advertise a name with addresses of both kinds`
	if e.isReplica {
		return found(Note, "it has only %s, so it cannot hear witnesses that have only %s", has, lacks).fix(fix, lacks)
	}
	return found(Note, "it has only %s: it signs as usual, but cannot relay for, or pass changes to, witnesses that have only %s", has, lacks).fix(fix, lacks)
}

func (e *exam) checkWidth(ctx context.Context) Finding {
	if e.answering == "" {
		return found(Skipped, "it takes a replica that answers")
	}
	switch width, err := transport.Measure(ctx, e.answering); {
	case err != nil:
		return found(Skipped, "%s: %v", e.answering, err)
	case width == transport.TooNarrow:
		return found(Bad, "small packets get to %s and back, but those of 1,280 bytes do not", e.answering).
			fix("raise the MTU of the link or tunnel to 1,280, or let IP fragments through the firewall")
	case width == transport.Narrow:
		return found(Note, "the path to %s has an MTU under 1,500, but carries 1,280 bytes, which is all that any node needs", e.answering)
	}
	return found(Good, "the path to %s carries 1,500 bytes", e.answering)
}

// awaitHello gives a replica that has only just started time to hear from the witness.
func (e *exam) awaitHello(ctx context.Context) {
	for e.reach.Address == "" && ctx.Err() == nil {
		time.Sleep(250 * time.Millisecond)
		if reach, _, _, err := e.replicas.Reach(ctx, e.name()); err == nil {
			e.reach = &reach
		}
	}
}

func (e *exam) checkOutside(ctx context.Context) Finding {
	address := e.config.Advertise
	switch {
	case e.isReplica:
		return found(Skipped, "run this on another replica, which probes this one")
	case len(e.replicas.Servers) == 0:
		return needsServer
	case e.stranger:
		return found(Skipped, "replicas listen only to witnesses of the present or the proposed roster")
	case e.reach == nil || e.name() == "" || !e.running:
		return found(Skipped, "it takes a running witness, and a replica that answers")
	}
	switch e.awaitHello(ctx); {
	case e.reach.Address == "":
		return found(Bad, "the replica has not heard from %s", e.name()).
			fix("check that the witness has the keys of the roster in office, and look for warnings in its log")
	case e.reach.Address != address:
		return found(Bad, "the witness announces %s, not %s", e.reach.Address, address).fix("restart it, and make sure that no other machine runs these keys")
	case e.reach.Answerer != "" && e.reach.Answerer != e.name():
		return found(Bad, "another node, %q, answers at %s", e.reach.Answerer, address).fix("set advertise to this machine's own address, and restart the witness")
	case e.reach.Answerer == "" && e.reach.Answered:
		return found(Skipped, "some node answers at %s, but the replica's release cannot tell which", address).fix("check that this is the witness's own address")
	case !e.reach.Answered && misdirected(address, e.config.Listen):
		return found(Bad, "the replica gets no answer at %s", address).fix("that is this machine, where the witness listens at %s: correct advertise", e.config.Listen)
	case !e.reach.Answered:
		return found(Note, "it has no open port at %s, as behind a NAT: it signs as usual, but witnesses that it has not called cannot fetch changes or history from it", address).
			fix("to do its full share, let UDP in from everywhere at that port, forward it to %s, or correct advertise", e.config.Listen)
	}
	return found(Good, "the replica reaches this witness at %s", address)
}

// misdirected reports whether advertise is an address of this machine with another port
// than listen's, which no NAT or firewall would explain.
func misdirected(advertise, listen string) bool {
	host, port, _ := net.SplitHostPort(advertise)
	c, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
	if err != nil {
		return false
	}
	c.Close()
	return !strings.HasSuffix(listen, ":"+port)
}
