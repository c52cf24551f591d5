package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
)

type resolverFlags struct {
	resolver.Config
	roster, listen, http string
	policy               policyFlag
	onStale, signWith    string
	notify               []string
	light                bool
}

func init() {
	var f resolverFlags
	cmd := &cobra.Command{
		Use:   "resolver",
		Short: "Give the cosigned zone to a DNS resolver on this machine",
		Long: `Follow the log, verify every statement, and serve the zone on loopback by AXFR,
IXFR and NOTIFY, for a resolver that keeps a local copy as in RFC 8806. None of
the servers needs to be trusted, and one good one is enough.

With --light it holds no zone. It answers the resolver's questions as the zone's
authoritative server, each from a proof that it asks the servers for.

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
	listVar(flags, &f.Servers, "server", "the `URL` of a cache, witness or replica (required; may be repeated, the preferred first)")
	flags.StringVar(&f.Data, "data", "", "the `folder` for the snapshot and the place in the log (required)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:5300", "the loopback `address` for zone transfers, or with --light for questions")
	// With it a DNS server takes each change at once, and not at its next refresh: 0.57 to 0.68 s from the acknowledgement
	// to Unbound's answer, on loopback. The time without it was not measured. It is off only because it needs that
	// server's address, so give it wherever there is one. See journal/who-raises-the-serial.md and
	// journal/a-serial-is-not-a-name.md.
	listVar(flags, &f.notify, "notify", "the `address` of a DNS server to tell of each new serial, and to watch (may be repeated; /readyz fails without one)")
	flags.DurationVar(&f.MaxAge, "max-age", resolver.DefaultMaxAge, "stop serving when the newest statement is this old")
	// With "dnssec" the zone resolves however long the log is away. It is off because whoever can cut this machine off
	// from the log for the maximum age then gets round it. Give it where an outage is worse than that. See journal/answering-an-isp.md.
	flags.StringVar(&f.onStale, "on-stale", "servfail", "`what` a guard does once the log has been silent for --max-age: servfail, or dnssec to ask the zone's own servers")
	// With it no key of the registry's can answer for a domain, though no guard runs. It is off because validators further
	// downstream then fail for the zone. Give it in a container, or on another system than Linux. See journal/local-signing.md.
	flags.StringVar(&f.signWith, "sign-with", "", "the `file` of a P-256 key with which to sign all answers, in place of the zone's keys")
	// With it a zone of any size takes under 48 MiB, where a million names take 413 MB. It is off because each question
	// then waits for a server, which sees it, and because some wildcards cannot be proved. Give it where the zone does not
	// fit. See journal/answers-from-proofs.md.
	flags.BoolVar(&f.light, "light", false, "hold no zone, and answer each question from a proof")
	// With it the root takes about 5 MB a day in place of about 110, and 2,880 requests in place of 86,400. It is off because
	// a change then waits as long. Give it on a metered link, or to many machines. See journal/polling.md.
	flags.DurationVar(&f.Every, "every", 0, "ask for news only this often, such as 30s (default: take each statement as it comes)")
	cmd.MarkFlagsMutuallyExclusive("light", "every")
	// It lets monitoring see that the zone is stale, or was not taken. It is off because it opens another port. Give it
	// wherever something watches the resolver. The gain was not measured, and there is no journal entry.
	flags.StringVar(&f.http, "http", "", "the `address` for /metrics and /readyz (default none)")
	flags.StringVar(&f.Guard, "guard", guard.DefaultHTTP, "the `address` at which halden guard serves its /readyz")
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
	if err := f.readAnswering(); err != nil {
		return err
	}
	if f.Pins, err = resolver.ParsePins(os.Getenv(resolver.PinsVariable)); err != nil {
		return err
	}
	if f.Roster, err = config.ReadRoster(f.roster); err != nil {
		return err
	}
	f.Policy = f.policy.Policy
	f.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	f.Mirror, f.Sockets = resolverMirror(f.Log), os.Getenv(resolver.SocketsVariable)
	if err := f.policy.checkWhole(client.Folder(f.Data)); err != nil {
		return err
	}
	r, err := f.open()
	if err != nil {
		return err
	}
	server := &http.Server{Handler: r.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer server.Close()
	if f.http != "" {
		listener, err := net.Listen("tcp", f.http)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		go server.Serve(listener)
	}
	if f.Sockets != "" {
		listener, err := resolver.ListenIn(f.Sockets, resolver.HTTPSocket)
		if err != nil {
			return err
		}
		go server.Serve(listener)
	}
	if !f.light {
		bulk.Use(f.Data)
		go node.LimitGarbage(cmd.Context(), 48<<20)
	}
	return r.Run(cmd.Context())
}

// resolverMirror returns the folder that the environment names, which may be empty for none, or else the default.
func resolverMirror(log *slog.Logger) string {
	if dir, set := os.LookupEnv(config.MirrorVariable); set {
		return dir
	}
	dir, err := resolver.DefaultMirror()
	if err != nil {
		log.Warn("keeping no mirror, so after a restart there are no answers until the log is in reach", "reason", err, "to_keep_one_set", config.MirrorVariable)
		return ""
	}
	return dir
}

// readAnswering takes the flags that say how questions are answered.
func (f *resolverFlags) readAnswering() error {
	f.FallBack = f.onStale == "dnssec"
	switch {
	case !f.FallBack && f.onStale != "servfail":
		return fmt.Errorf("--on-stale takes servfail or dnssec, not %q", f.onStale)
	case f.signWith == "":
		return nil
	case f.FallBack:
		return errors.New("--on-stale dnssec cannot go with --sign-with: a resolver that trusts the local key rejects the zone's own signatures")
	}
	text, err := userfile.Text(f.signWith, 16<<10)
	if err == nil {
		f.Signer, err = localsign.ParseKey(text)
	}
	if err != nil {
		return fmt.Errorf("--sign-with %s: %w", f.signWith, err)
	}
	return nil
}

// A service is either kind of resolver.
type service interface {
	Handler() http.Handler
	Run(context.Context) error
}

// Of the 48 MiB of a light resolver, the pages of the program and of libc take up to 28. Each processor has memory of its own.
const lightHeap, lightProcessors = 16 << 20, 2

func (f *resolverFlags) open() (service, error) {
	if !f.light {
		return resolver.Open(f.Config)
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), lightProcessors))
	runtime.MemProfileRate = 0 // it serves no profile
	debug.SetMemoryLimit(lightHeap + reservedAtStart())
	debug.SetGCPercent(-1) // it has that memory anyway, and collects only to stay within it
	return resolver.OpenLight(f.Config)
}

// reservedAtStart returns the bytes that Go has mapped for its profiler, and for each processor that has run. They count against
// its memory limit, though few are ever touched. On 32 cores they are 2 to 8 MiB, which would leave the heap no room.
func reservedAtStart() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/other:bytes"}, {Name: "/memory/classes/profiling/buckets:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}
