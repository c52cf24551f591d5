package doctor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/internal/net/transport"
)

func (e *exam) checkReplicas(ctx context.Context) Finding {
	// A replica's own address is for checkProcess.
	addresses := slices.DeleteFunc(slices.Clone(e.config.Authorities), func(a string) bool { return a == e.config.Advertise })
	silent := make([]string, len(addresses))
	var pings sync.WaitGroup
	for i, address := range addresses {
		pings.Go(func() {
			if _, err := transport.Ping(ctx, address); err != nil {
				silent[i] = fmt.Sprintf("%s: %v", address, err)
			}
		})
	}
	pings.Wait()
	silent = slices.DeleteFunc(silent, func(s string) bool { return s == "" })
	if len(silent) == 0 {
		return found(Good, "all %d answer", len(addresses))
	}
	f := found(Note, "%s", strings.Join(silent, "; "))
	if len(silent) == len(addresses) {
		f.Verdict = Bad
	}
	return f.fix("check authorities in the configuration, and that the firewall lets UDP out; or else they are down")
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
	case !e.reach.Answered:
		return found(Bad, "the replica gets no answer at %s", address).
			fix("let UDP in from everywhere at that port, forward it to %s, or correct advertise", e.config.Listen)
	}
	return found(Good, "the replica reaches this witness at %s", address)
}
