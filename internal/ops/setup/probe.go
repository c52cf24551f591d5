package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// probeTries and probePause give a DNS server that has just started the time to find its servers, and to forget a failure.
const probeTries, probePause = 15, time.Second

// slowTries keeps a busy DNS server from passing for one that does not resolve a name.
const slowTries = 3

// persistently calls try until it succeeds, and otherwise returns its last error.
func persistently(ctx context.Context, try func() error) error {
	err := try()
	for n := 1; n < probeTries && err != nil && ctx.Err() == nil; n++ {
		time.Sleep(probePause)
		err = try()
	}
	return err
}

// resolvingNames returns the zones from the root down to apex, as far as the machine's DNS server answers for them now.
func (m Machine) resolvingNames(ctx context.Context, apex snapshot.Name) []string {
	if m.Root != "" {
		return nil
	}
	names := []string{apex.String()}
	for name := apex; name != name.Parent(); name = name.Parent() {
		names = append(names, name.Parent().String())
	}
	slices.Reverse(names)
	for i, name := range names {
		err := resolves(ctx, name)
		for n := 1; n < slowTries && errors.Is(err, os.ErrDeadlineExceeded); n++ {
			err = resolves(ctx, name)
		}
		if err != nil {
			return names[:i]
		}
	}
	return names
}

func resolves(ctx context.Context, name string) error {
	_, err := ask(ctx, "tcp", resolverAddress, name, dns.TypeSOA)
	return err
}

// checkStillResolves is for a DNS server that has been restarted, and so must ask for each name again.
func checkStillResolves(ctx context.Context, s DNSServer, names []string) error {
	for _, name := range names {
		err := persistently(ctx, func() error { return resolves(ctx, name) })
		if err != nil {
			return fmt.Errorf("%s no longer resolves %q: %w\nIf it forwards over TLS, or to another server on this machine, give that address with --pass. "+
				"If a zone above yours is unsigned, or is signed only with SHA-1, give --island. "+
				"For other causes, see: journalctl -u %s -u '%s'", s.Title, name, err, guardUnit, s.unit)
		}
	}
	return nil
}
