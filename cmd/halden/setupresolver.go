package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/setup"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "anchors",
		Short: "Keep the resolver's trust anchors through rollovers",
		Long: `Give this machine's DNS server the cosigned keys of each zone as its trust anchor,
and reload it when they change. New keys are taken only if a trusted key has signed
them, or the zone's parent lists them. "halden setup resolver" starts this.`,
		Example: "  halden anchors",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return setup.Machine{Log: os.Stderr}.KeepAnchors(cmd.Context())
		},
	})
}

func setupResolver(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolver",
		Short: "Have this machine's resolver take a zone from its log, behind the guard",
		Long: `Start halden resolver for the zone of one log, put the guard on the way out of this
machine's DNS server, and restart that server. For a further zone, run it again with
that log's roster. docs/resolver.md is the operator's guide.`,
		Example: `  halden setup resolver --server https://192.0.2.10,http://198.51.100.7:8080 --roster-id $ID
  halden setup resolver --undo`,
		Args: cobra.NoArgs,
	}
	var o setup.ResolverOptions
	trust, flags := addTrustFlags(cmd), cmd.Flags()
	var servers []string
	for _, s := range setup.DNSServers {
		flags.Bool(s.Name, false, fmt.Sprintf("the DNS server is %s (needed only if several are installed)", s.Title))
		servers = append(servers, s.Name)
	}
	flags.StringVar(&o.User, "dns-user", "", "the `user` that the DNS server runs as (default Debian's)")
	listVar(flags, &o.Pass, "pass", "the `address` of a forwarder or primary, which is trusted and not guarded (may be repeated; default as before)")
	flags.StringVar(&o.ZoneName, "zone-name", "", "the `name` of the log's zone: with --root, so that no server is asked; with --undo, the one zone to drop")
	flags.BoolVar(&o.Island, "island", false, "the zone is signed, but its parent has no DS record for it, as in a trial")
	// These four are off by default: the flags of "halden resolver" say why, and when to give them.
	flags.BoolVar(&o.Light, "light", false, "hold no zone, and answer each question from a proof")
	flags.DurationVar(&o.Every, "every", 0, "ask for news only this often, such as 30s (default: take each statement as it comes)")
	flags.BoolVar(&o.SignLocally, "sign-locally", false, "sign the zone's answers with a key of this machine, in place of the guard")
	onStale := flags.String("on-stale", "servfail", "what the zone's names get once the log is stale: `servfail`, or dnssec for the zone's own servers")
	// With it an operator sees what the guard would change before it changes anything. It is off because it then protects
	// nothing. Give it for the first days. See journal/setting-the-guard-up.md.
	flags.BoolVar(&o.Observe, "observe", false, "change no answer, and log each reply that differs from the log")
	undo := flags.Bool("undo", false, "take Halden out of the DNS server's way again")
	cmd.MarkFlagsMutuallyExclusive(servers...)
	cmd.MarkFlagsMutuallyExclusive("light", "every")
	cmd.MarkFlagsMutuallyExclusive("sign-locally", "on-stale")
	cmd.MarkFlagsMutuallyExclusive("server", "undo")
	cmd.MarkFlagsOneRequired("server", "undo")
	cmd.RunE = func(*cobra.Command, []string) error {
		if *undo {
			return m.UndoResolver(o.ZoneName)
		}
		if *onStale != "servfail" && *onStale != "dnssec" {
			return errors.New("--on-stale takes servfail or dnssec")
		}
		o.Trust, o.FallBack = *trust, *onStale == "dnssec"
		for _, name := range servers {
			if chosen, _ := flags.GetBool(name); chosen {
				o.Server = name
			}
		}
		if flags.Changed("pass") && o.Pass == nil {
			o.Pass = []string{}
		}
		ctx := cmd.Context()
		if !signal.Ignored(syscall.SIGHUP) { // unless it runs under nohup, a lost terminal makes it go back, as Ctrl-C does
			var stop func()
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		return m.Resolver(ctx, o)
	}
	return cmd
}
