package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/guard"
)

func init() {
	var file, owner string
	cmd := &cobra.Command{
		Use:   "guard",
		Short: "Keep a DNS resolver on this machine to the cosigned delegations",
		Long: `Take every packet that a DNS resolver's user sends to port 53. Questions for a
guarded zone are answered by its "halden resolver". Questions for a domain in it
go only to the servers that the cosigned delegation leads to, and no key above
the domain may sign their answers. Other names resolve as before.

It needs Linux, and "halden guard install" first. While it is not running, the
resolver's packets are refused. It exits if its routing is taken away.
"halden setup resolver" sets it up, and docs/guard.md describes its file.`,
		Example: `  halden guard --config /etc/halden/guard.toml`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runGuard(cmd, file) },
	}
	cmd.PersistentFlags().StringVar(&file, "config", guard.DefaultFile, "the guard's `file`")

	install := &cobra.Command{
		Use:   "install",
		Short: "Route the DNS resolver's packets to the guard",
		Long: `Make the device halden0, the routing rules and the nftables table that hold the
DNS resolver's packets to ports 53 and 853. No other user's packets are touched.
If any of them was missing or the file has changed, run its flush command.

It needs root, and the programs ip and nft. It may be repeated.`,
		Example: `  sudo halden guard install --for halden-guard`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return installGuard(cmd, file, owner) },
	}
	install.Flags().StringVar(&owner, "for", "root", "the `user` that the guard runs as")

	remove := &cobra.Command{
		Use:     "remove",
		Short:   "Undo install, so that the DNS resolver's packets go straight out again",
		Example: `  sudo systemctl disable --now halden-guard && sudo halden guard remove`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return guard.Remove(cmd.Context()) },
	}
	cmd.AddCommand(install, remove)
	root.AddCommand(cmd)
}

func installGuard(cmd *cobra.Command, file, owner string) error {
	c, err := guard.ReadConfig(file)
	if err != nil {
		return err
	}
	flushed, err := guard.Install(cmd.Context(), c, owner)
	if err == nil && flushed {
		fmt.Fprintf(cmd.OutOrStdout(), "Routed the packets of %s to the guard, and flushed the DNS resolver.\n", c.User)
	}
	return err
}

// tuneForGuard saves CPU. The guard mostly waits, and its heap is small, so by default it would wake many threads and collect often.
// GOMAXPROCS and GOGC overrule this. See journal/a-guard-on-the-way-out.md.
func tuneForGuard() {
	const processors, garbagePercent = 4, 400
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), processors))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

func runGuard(cmd *cobra.Command, file string) error {
	c, err := guard.ReadConfig(file)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.HTTP)
	if err != nil {
		return fmt.Errorf("%s: http: %w", file, err)
	}
	defer listener.Close()
	tuneForGuard()
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	server, err := guard.Open(cmd.Context(), c, log)
	if err != nil {
		return err
	}
	web := &http.Server{Handler: server.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	go web.Serve(listener)
	defer web.Close()
	doing := "guarding"
	if c.Observe {
		doing = "observing"
	}
	for _, z := range c.Zones {
		log.Info(doing, "zone", z.Name, "user", c.User)
	}
	if err := tellSystemdReady(); err != nil {
		return fmt.Errorf("telling systemd: %w", err)
	}
	return server.Run(cmd.Context())
}

// tellSystemdReady lets the DNS resolver start. PowerDNS gives the root's servers up for a minute if its first packets are refused.
func tellSystemdReady() error {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return nil
	}
	conn, err := net.Dial("unixgram", socket)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write([]byte("READY=1"))
	return err
}
