package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/ops/config"
)

type resolverFlags struct {
	resolver.Config
	roster, listen, http string
	policy               policyFlag
	notify               []string
}

func init() {
	var f resolverFlags
	cmd := &cobra.Command{
		Use:   "resolver",
		Short: "Give the cosigned zone to a DNS resolver on this machine",
		Long: `Follow the log, verify every statement, and serve the zone on loopback by AXFR,
IXFR and NOTIFY, for a resolver that keeps a local copy as in RFC 8806. None of
the servers needs to be trusted, and one good one is enough.

It exits with status 3 if it is shown a valid certificate that only a cheating
authority could have had made, and again at every start on that data folder.
docs/resolver.md is the operator's guide.`,
		Example: `  halden resolver --roster roster.txt --data /var/lib/halden-resolver \
    --server https://cache.example --server https://witness.example --notify 127.0.0.1:53`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.roster, "roster", "", "the `file` of the roster to trust (required)")
	f.policy.addTo(cmd)
	flags.StringSliceVar(&f.Servers, "server", nil, "the `URL` of a cache, witness or replica (required; may be repeated, the preferred first)")
	flags.StringVar(&f.Data, "data", "", "the `folder` for the snapshot and the place in the log (required)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:5300", "the loopback `address` for zone transfers")
	// With it a DNS server takes each change at once, and not at its next refresh: 0.57 to 0.68 s from the acknowledgement
	// to Unbound's answer, on loopback. The time without it was not measured. It is off only because it needs that
	// server's address, so give it wherever there is one. See journal/who-raises-the-serial.md and
	// journal/a-serial-is-not-a-name.md.
	flags.StringSliceVar(&f.notify, "notify", nil, "the `address` of a DNS server to tell of each new serial, and to watch (may be repeated; /readyz fails without one)")
	flags.DurationVar(&f.MaxAge, "max-age", resolver.DefaultMaxAge, "stop serving when the newest statement is this old")
	// It lets monitoring see that the zone is stale, or was not taken. It is off because it opens another port. Give it
	// wherever something watches the resolver. The gain was not measured, and there is no journal entry.
	flags.StringVar(&f.http, "http", "", "the `address` for /metrics and /readyz (default none)")
	for _, name := range []string{"roster", "server", "data"} {
		cmd.MarkFlagRequired(name)
	}
	root.AddCommand(cmd)
}

func (f *resolverFlags) run(cmd *cobra.Command) (err error) {
	defer func() {
		if _, cheated := errors.AsType[*resolver.CheatError](err); cheated {
			err = exitError{statusCheated, err}
		}
	}()
	if f.Listen, err = netip.ParseAddrPort(f.listen); err != nil {
		return fmt.Errorf("--listen takes an address such as 127.0.0.1:5300, not %q", f.listen)
	}
	for _, text := range f.notify {
		target, err := netip.ParseAddrPort(text)
		if err != nil {
			return fmt.Errorf("--notify takes an address such as 127.0.0.1:53, not %q", text)
		}
		f.Notify = append(f.Notify, target)
	}
	if f.Roster, err = config.ReadRoster(f.roster); err != nil {
		return err
	}
	f.Policy, f.Mirror = f.policy.Policy, os.Getenv(config.MirrorVariable)
	f.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	r, err := resolver.Open(f.Config)
	if err != nil {
		return err
	}
	if f.http != "" {
		listener, err := net.Listen("tcp", f.http)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		server := &http.Server{Handler: r.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
		go server.Serve(listener)
		defer server.Close()
	}
	return r.Run(cmd.Context())
}
